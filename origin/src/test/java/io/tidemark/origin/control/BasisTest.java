package io.tidemark.origin.control;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Point;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BasisTest {
  /** A commit as 0.1.0 wrote it into the Raft log. */
  private static final String RELEASED =
      "0104074bf5122f344554c53bde2ebb8cd2b7e3d1600ad631c385a5d7cce23c7785459a00a2076400023c056e69676874000001";

  @Test
  void aVersionFromBeforeBasesHasNone() {
    var commit = (Command.Commit) Command.fromBytes(HexFormat.of().parseHex(RELEASED));
    assertThat(commit.version().terms()).isEqualTo(new Terms("night", 0, false, true, null));
  }

  private static Map<String, Long> stamp(long version) {
    return IntStream.range(0, 100)
        .boxed()
        .collect(toMap(i -> "s" + i, i -> i == 0 ? 100 - version : version));
  }

  private static Published version(long number, Terms terms, Published.Status status) {
    return new Published(number, terms, Point.NONE, 0, 0, 0, 0, null, List.of(), status, 0, "");
  }

  @Test
  void buildsThatCannotReturnKeepOnlyWhatTellsTheirStampAndTheHighestOffsets() {
    VersionHistory history = VersionHistory.EMPTY;
    for (long number = 1; number <= 50; number++) {
      var terms = new Terms("", 0, false, false, new Basis(0, stamp(number), 0, ""));
      history = history.add(version(number, terms, Published.Status.RETIRED), 0).folded();
      if (number == 10) {
        history = history.replace(version(number, terms, Published.Status.LIVE));
      }
    }
    history = history.replace(history.get(10).orElseThrow().with(Published.Status.RETIRED, 0, ""));
    history =
        history
            .add(version(51, new Terms("", 10, false, false), Published.Status.LIVE), 0)
            .folded();

    for (Published version : history.all().subList(0, 49)) {
      Basis basis = version.terms().basis();
      assertThat(basis.hasStamp(0, stamp(version.number()))).isTrue();
      assertThat(basis.hasStamp(0, stamp(version.number() + 1))).isFalse();
      assertThat(basis.hasStamp(0, null)).isFalse();
      assertThat(basis.offsets())
          .containsEntry("s0", 100 - version.number())
          .hasSize(version.number() == 10 ? 100 : 2);
    }
    assertThat(history.get(50).orElseThrow().terms().basis().offsets())
        .containsAllEntriesOf(stamp(50));
  }

  @Test
  void theHistoryKeepsARevertAndAllSinceWhileTheLogHasItsChanges() {
    var revert =
        new Terms(
            "",
            0,
            false,
            false,
            null,
            0,
            "",
            new Reverted("etl", Set.of(), 4, 9, false, Map.of("a", 3L)),
            null);
    assertThat(Terms.read(FieldReader.of(FieldWriter.toBytes(revert::write)))).isEqualTo(revert);
    var build = new Terms("", 0, false, false);
    VersionHistory history = VersionHistory.EMPTY;
    for (long number = 1; number <= 1_100; number++) {
      history =
          history.add(version(number, number == 3 ? revert : build, Published.Status.RETIRED), 8);
    }
    assertThat(history.all().getFirst().number()).isEqualTo(3);
    assertThat(history.all()).hasSize(1_098);

    history = history.add(version(1_101, build, Published.Status.LIVE), 9);
    assertThat(history.all().getFirst().number()).isEqualTo(102);
  }

  @Test
  void aBasisIsStoredWithItsVersion() {
    var terms =
        new Terms("night", 0, true, true, new Basis(5, Map.of("a", 930L, "b", -1L), 3, "ab"));
    assertThat(Terms.read(FieldReader.of(FieldWriter.toBytes(terms::write)))).isEqualTo(terms);
  }
}
