package io.tidemark.stream.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.StreamSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The logs of many tables, on a disk that writes nothing. */
class BacklogTest {
  private static final long HEAP = Runtime.getRuntime().maxMemory();
  private static final int TABLES = (int) (HEAP >> 24);
  private static final byte[] CHANGES = new byte[256 << 10];

  private final SimHost host = new Simulation(1).host("node");
  private final StreamSettings settings = StreamSettings.defaults().sharingHeap(TABLES, HEAP);
  private final List<BatchLog> logs = new ArrayList<>();

  @AfterEach
  void empty() {
    logs.forEach(log -> log.become("none", false));
  }

  /** Offers a new log so many batches, and returns the bytes that it has queued. */
  private long offer(int batches, boolean durable) {
    var log = new BatchLog(host.env(), host.disk(), settings, durable);
    logs.add(log);
    IntStream.range(0, batches).forEach(i -> log.add(List.of(new Batch(i, 1, 0, 0, 0, CHANGES))));
    return IntStream.range(0, batches).filter(log::isQueued).count() * CHANGES.length;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyShareOneBoundInWhichEachHasAShareOfItsOwn(boolean durable) {
    assertThat(offer(60, durable)).as("the only busy table").isEqualTo(60L * CHANGES.length);
    assertThat(IntStream.range(2, TABLES).mapToLong(_ -> offer(60, durable)).sum())
        .isLessThan(HEAP / 3);
    assertThat(offer(4, durable)).as("a quiet table").isEqualTo(4L * CHANGES.length);
  }
}
