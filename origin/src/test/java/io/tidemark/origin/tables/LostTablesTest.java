package io.tidemark.origin.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Lack;
import io.tidemark.core.version.ChunkId;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostTablesTest {
  private static final ChunkId TABLE = ChunkId.of(new byte[1]);
  private static final Map<ChunkId, Lack> WHOLE = Map.of();

  private final LostTables tables = new LostTables();
  private long now;

  private static Map<ChunkId, Lack> lacks(int... chunks) {
    return Map.of(
        TABLE, new Lack(IntStream.of(chunks).collect(BitSet::new, BitSet::set, BitSet::or)));
  }

  private boolean lostAfter(int seconds, List<Map<ChunkId, Lack>> members) {
    return lostAfter(seconds, members, 0);
  }

  private boolean lostAfter(int seconds, List<Map<ChunkId, Lack>> answers, int silent) {
    tables.hear(answers, answers.size() + silent, answers.size() > silent, now);
    now += Duration.ofSeconds(seconds).toNanos();
    tables.hear(answers, answers.size() + silent, answers.size() > silent, now);
    return tables.contains(TABLE);
  }

  @Test
  void aTableIsLostOnlyWhileEveryOriginHasLongLackedTheSamePart() {
    assertThat(lostAfter(60, List.of(lacks(1), lacks(1), WHOLE))).isFalse();
    assertThat(lostAfter(60, List.of(lacks(1, 2), lacks(2, 3), lacks(1, 3)))).isFalse();
    assertThat(lostAfter(5, List.of(lacks(1, 2), lacks(2), lacks()))).isFalse();
    assertThat(lostAfter(2, List.of(lacks(1, 2), lacks(2), lacks()))).isTrue();
    assertThat(lostAfter(0, List.of(lacks(1), lacks(2), lacks()))).isFalse();
    assertThat(lostAfter(7, List.of(lacks()))).isTrue();
  }

  @Test
  void aMajorityDecidesWithoutTheSilentUntilOneReturnsWithTheTable() {
    assertThat(lostAfter(60, List.of(), 3)).isFalse();
    assertThat(lostAfter(60, List.of(lacks(1)), 2)).isFalse();
    assertThat(lostAfter(60, List.of(lacks(1), lacks(1)), 2)).isFalse();
    assertThat(lostAfter(60, List.of(lacks(1), WHOLE), 1)).isFalse();
    assertThat(lostAfter(5, List.of(lacks(1), lacks(1)), 1)).isFalse();
    assertThat(lostAfter(2, List.of(lacks(1), lacks(1)), 1)).isTrue();
    assertThat(lostAfter(0, List.of(lacks(1), lacks(1), WHOLE))).isFalse();
  }
}
