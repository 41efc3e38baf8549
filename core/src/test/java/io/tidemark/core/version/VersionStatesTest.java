package io.tidemark.core.version;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Catalog;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionStatesTest {
  @Test
  void eachVersionKeepsItsStateThroughRunsAndBytes() {
    for (long seed = 1; seed <= 200; seed++) {
      var random = new SplittableRandom(seed);
      var model = new HashMap<Long, VersionState>();
      for (int i = 0; i < 30; i++) {
        model.put(
            random.nextLong(1, 25), VersionState.values()[random.nextInt(1 + (int) seed % 8)]);
      }
      VersionStates read = throughBytes(VersionStates.of(model));
      for (long version = 0; version <= 26; version++) {
        assertThat(read.get(version))
            .as("seed %d, version %d", seed, version)
            .isEqualTo(model.getOrDefault(version, VersionState.UNKNOWN));
      }
    }
  }

  @Test
  void aThousandOrdinaryNightsAreOneRun() {
    var nights = new HashMap<Long, VersionState>();
    LongStream.rangeClosed(1, 1000).forEach(night -> nights.put(night, VersionState.RETIRED));
    assertThat(VersionStates.of(nights).runs()).hasSize(1);
  }

  @Test
  void runsThatOverlapAreRefused() {
    var runs =
        List.of(
            new VersionStates.Run(1, 3, VersionState.RETIRED),
            new VersionStates.Run(3, 3, VersionState.LIVE));
    assertThatThrownBy(() -> throughBytes(new VersionStates(runs)))
        .isInstanceOf(MalformedException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          #format | listed | live | rolling | undone | the states of versions 1 to 5
          3 | 3 4   | 3 | 4 | 0 | RETIRED RETIRED LIVE ROLLING UNKNOWN
          3 | 2 3 4 | 3 | 4 | 3 | UNKNOWN RETIRED ROLLED_BACK ROLLING UNKNOWN
          3 | 5     | 5 | 0 | 2 | UNKNOWN ROLLED_BACK RETIRED RETIRED LIVE
          3 | 1 2 4 | 1 | 4 | 0 | LIVE HALTED WITHDRAWN ROLLING UNKNOWN
          2 | 2 4 5 | 4 | 0 | 0 | UNKNOWN RETIRED UNKNOWN LIVE HALTED
          1 | 1 2   | 1 | 2 | 0 | LIVE ROLLING UNKNOWN UNKNOWN UNKNOWN
          """)
  void aCatalogOfAnEarlierReleaseGivesTheStatesThatItShows(
      int format, String listed, long live, long rolling, long undone, String expected) {
    var out = new Encoder().u8(format).uuid(new UUID(1, 2)).varint(9).varint(0);
    out.list(
        List.of(listed.split(" ")),
        (number, to) -> {
          to.varint(Long.parseLong(number)).bool(false).varint(0);
          if (format == 3) {
            to.varint(0);
          }
        });
    out.varint(live).bool(rolling != 0);
    if (rolling != 0) {
      out.varint(rolling).varint(0).i64(0);
    }
    out.varint(0).i64(0);
    if (format == 3) {
      out.varint(undone);
    }

    Catalog catalog = Catalog.fromBytes(out.toBytes());

    assertThat(
            LongStream.rangeClosed(1, 5)
                .mapToObj(v -> catalog.state(v).name())
                .collect(joining(" ")))
        .isEqualTo(expected);
  }

  private static VersionStates throughBytes(VersionStates states) {
    return VersionStates.read(FieldReader.of(FieldWriter.toBytes(states::write)));
  }
}
