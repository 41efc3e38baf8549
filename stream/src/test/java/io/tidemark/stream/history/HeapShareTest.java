package io.tidemark.stream.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Window;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapShareTest {
  private final Simulation sim = new Simulation(1);
  private final Env env = sim.host("node").env();
  private final Batch large = new Batch(0, 1, 0, 7, 0, new byte[2 << 20]);

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "100, 1"})
  void aQuietTableKeepsItsLastWriteOnlyWithinItsShare(int tables, long heldAfter) {
    Window window =
        StreamSettings.defaults()
            .sharingHeap(tables, 256 << 20)
            .newWindow(env.clock(), Role.SUBSCRIBER);
    window.append(large);
    window.trim();
    assertThat(window.after()).isZero();

    sim.runFor(ofSeconds(2));
    window.trim();
    assertThat(window.after()).isEqualTo(heldAfter);
    assertThat(window.chain()).isEqualTo(7);
  }

  @Test
  void aStretchPastTheShareStaysOnlyWhileItIsRead() {
    var cache = new LogRangeCache(env.loop(), () -> 1000, () -> 1000);
    cache.put(List.of(large));
    for (int i = 0; i < 10; i++) {
      sim.runFor(ofMillis(300));
      assertThat(cache.read(0, 1)).hasSize(1);
    }
    sim.runFor(ofSeconds(2));
    assertThat(cache.read(0, 1)).isEmpty();
  }
}
