package io.tidemark.stream.log;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowTest {
  private final Simulation sim = new Simulation(1);

  @Test
  void oneThatOthersReadKeepsFiveSecondsUntilTheyStop() {
    var window = new Window(sim.host("host").clock(), () -> 1);
    window.lend();
    assertThat(batchesKeptAfter(8, window)).isEqualTo(50);
    assertThat(batchesKeptAfter(3, window)).isEqualTo(10);
  }

  @Test
  void butNotPastItsShareOfTheHeap() {
    var window = new Window(sim.host("host").clock(), () -> 1, () -> 1);
    window.lend();
    assertThat(batchesKeptAfter(8, window)).isEqualTo(10);
  }

  /** With ten changes a second. */
  private long batchesKeptAfter(int seconds, Window window) {
    var contents =
        new Batch.Contents(
            List.of(Write.of(List.of(Change.put("key", Map.of("t", "v"))))), Cursors.none(0));
    for (int i = 0; i < 10 * seconds; i++) {
      sim.runFor(ofMillis(101));
      window.append(Batch.of(window.head(), window.chain(), 0, contents));
    }
    return window.head() - window.after();
  }
}
