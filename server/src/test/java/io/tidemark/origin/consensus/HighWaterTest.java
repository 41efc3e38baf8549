package io.tidemark.origin.consensus;

import static io.tidemark.origin.consensus.TestCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tidemark.net.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** A journal that is lost or cut short, where {@code log/} cannot show it. */
class HighWaterTest {
  @TempDir Path root;

  private static void assertRefuses(TestMember member, String words) {
    soon().until(() -> member.consensus.failed().isDone() || member.consensus.caughtUp());
    assertThatThrownBy(() -> member.consensus.failed().getNow(null)).hasMessageContaining(words);
    assertThat(member.consensus.caughtUp()).isFalse();
  }

  private static void putBack(Path kept, TestCluster cluster) throws IOException {
    FileTrees.delete(cluster.journal("a"));
    TestCluster.copy(kept, cluster.journal("a"));
  }

  @Test
  @Execution(CONCURRENT)
  void aLoneOriginWithAnEmptyLogRefusesALostOrOlderJournal() throws Exception {
    try (var cluster = TestCluster.started(root, 1)) {
      cluster.member("a").consensus.propose("first".getBytes(UTF_8)).join();
      cluster.stop("a");
      TestCluster.copy(cluster.journal("a"), root.resolve("older"));
      cluster.startAll().member("a").consensus.propose("second".getBytes(UTF_8)).join();
      cluster.kill("a");
      Files.move(cluster.journal("a"), root.resolve("whole"));

      for (int start = 0; start < 2; start++) {
        assertRefuses(cluster.start("a"), "this folder holds data of log");
        cluster.stop("a");
      }
      putBack(root.resolve("older"), cluster);
      for (int start = 0; start < 2; start++) {
        assertRefuses(cluster.start("a"), "but this origin had saved entry");
        cluster.stop("a");
      }
      putBack(root.resolve("whole"), cluster);
      assertThat(cluster.startAll().member("a").commands).containsExactly("first", "second");
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aFolderOfAFormerClusterJoinsNoNewOneAndKeepsItsLog() throws Exception {
    try (var cluster = TestCluster.started(root, 3)) {
      cluster.write("a", "w", 1, "old").positions();
      cluster.awaitLog(List.of("old"));
      soon().until(() -> Files.exists(cluster.folder("c").resolve("member/high-water")));
      cluster.stop("a", "b", "c");
      Path former = Files.move(cluster.folder("c"), root.resolve("former"));
      cluster.wipe("a");
      cluster.wipe("b");
      cluster.startAll().write("a", "w", 1, "new", "newer").positions();
      cluster.lead("a").stop("c");
      cluster.wipe("c");
      Files.move(former, cluster.folder("c"));
      FileTrees.delete(cluster.journal("c"));

      TestMember member = cluster.start("c");
      assertRefuses(member, "this folder holds data of log");
      assertThat(member.feed.batches(0, 1).next().changes().getFirst().key())
          .asString(UTF_8)
          .isEqualTo("old");
    }
  }
}
