package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code epoch} in the JSON answer to a write. */
class ReceiptEpochTest {
  @TempDir Path root;

  @Test
  void everyOriginNamesTheEpochInWhichAWriteWasFirstSaved() throws Exception {
    try (var cluster = TestCluster.started(root, 3)) {
      String first = epoch(cluster.write("a", "w", 1, "x"));
      cluster.lead(cluster.followers().getFirst());

      assertThat(epoch(cluster.write("a", "w", 2, "y"))).isNotEqualTo(first);
      for (String name : cluster.running()) {
        assertThat(epoch(cluster.write(name, "w", 1, "x"))).isEqualTo(first);
      }
    }
  }

  @Test
  void aSourceIsToldTooAndAnEmptyLogHasNone() throws Exception {
    try (var cluster = TestCluster.started(root, 1)) {
      assertThat(cluster.write("a", "w", 1).json().get("epoch").isNull()).isTrue();

      var saved =
          cluster.post(
              "a",
              "{'source':'s','after':-1,'through':1,'changes':[{'op':'delete','key':'k','offset':1}]}");

      long id = cluster.member("a").consensus.cursors(0).epochs().getLast().id();
      assertThat(HexFormat.fromHexDigitsToLong(epoch(saved))).isEqualTo(id);
    }
  }

  @Test
  void aLostWriteThatIsSavedAgainAtItsPositionHasAnotherEpoch() throws Exception {
    try (var cluster = TestCluster.started(root, 1)) {
      cluster.write("a", "w", 1, "kept").positions();
      cluster.stop("a");
      TestCluster.copy(cluster.folder("a"), root.resolve("copy"));
      var lost = cluster.startAll().write("a", "w", 2, "lost");
      cluster.stop("a");
      cluster.wipe("a");
      TestCluster.copy(root.resolve("copy"), cluster.folder("a"));

      var again = cluster.startAll().write("a", "w", 2, "lost");

      assertThat(again.positions()).isEqualTo(lost.positions());
      assertThat(epoch(again)).isNotEqualTo(epoch(lost));
    }
  }

  private static String epoch(TestCluster.Answer answer) {
    String epoch = answer.json().path("epoch").asString("");
    assertThat(epoch).as("%s", answer).matches("[0-9a-f]{16}");
    return epoch;
  }
}
