package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.HeapShare;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.SharedEnvs;
import io.tidemark.core.io.Turn;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogReaderTest {
  private final Env node = new Simulation(1).host("node").env();
  private final Env env = new SharedEnvs(node).open(new TableName("t")).env(node);
  private final WholeLog feed = new WholeLog();
  private final LogReader reader = new LogReader(env, feed, () -> {});

  @BeforeEach
  void saveTwoBatchesOfSome100Kilobytes() {
    for (int i = 0; i < 2; i++) {
      String noise =
          new Random(i).longs(12_000).mapToObj(Long::toHexString).collect(Collectors.joining());
      feed.save(List.of(Change.put("k", Map.of("a", noise))));
    }
  }

  private void haveTablesWait(long count) {
    for (int i = 0; i <= count; i++) {
      new Turn(env, Turn.Work.UNPACK_LOG, () -> {}).take();
    }
  }

  private Batch secondIfAtHand() {
    assertThat(reader.next(0)).isEqualTo(feed.log.getFirst());
    return reader.nextIf(1, _ -> true);
  }

  @Test
  void oneOfManyTablesKeepsOnlyItsShareOfARead() {
    haveTablesWait(HeapShare.LOG_OPENING.bytes() / 100_000);

    assertThat(secondIfAtHand()).isNull();
    assertThat(reader.next(1)).isEqualTo(feed.log.getLast());
  }

  @Test
  void oneOfAFewKeepsAllOfIt() {
    haveTablesWait(2);

    assertThat(secondIfAtHand()).isEqualTo(feed.log.getLast());
  }
}
