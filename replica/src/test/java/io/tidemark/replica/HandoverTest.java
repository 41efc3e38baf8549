package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.Simulation;
import io.tidemark.store.Scan;
import io.tidemark.store.Table;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverTest {
  @ParameterizedTest(name = "its caller times out while it opens: {0}")
  @ValueSource(booleans = {true, false})
  void aScanStaysOpenOnlyIfItsCallerGetsIt(boolean timesOut) {
    ReplicaParts parts = new WholeLog().parts(new Simulation(1).host("subscriber"));
    try (Table table = parts.table()) {
      WholeLog.loadEmpty(table, parts.served());
      var loop = new ArrayList<Runnable>();
      var waiting = new ArrayList<CompletableFuture<Scan>>();
      waiting.add(
          ScanRequest.of(
              () -> {
                if (timesOut) {
                  waiting.getFirst().completeExceptionally(new TimeoutException());
                }
                return table.scan();
              },
              scan -> scan,
              loop::add));
      loop.forEach(Runnable::run);
      assertThat(table.isScanned()).isEqualTo(!timesOut);
    }
  }
}
