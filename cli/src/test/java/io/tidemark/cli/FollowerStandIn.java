package io.tidemark.cli;

import io.tidemark.client.http.Call;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps saying that a standby is level, as a running follower does, but copies nothing. So a test
 * can write directly there and still choose when each copy is made.
 */
final class FollowerStandIn implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  FollowerStandIn(OneOrigin standby) {
    var _ = timer.scheduleWithFixedDelay(() -> sayLevel(standby), 0, 50, TimeUnit.MILLISECONDS);
  }

  private static void sayLevel(OneOrigin standby) {
    String token = standby.call(Call.post("/v1/feeds/token")).path("token").asString();
    standby.call(
        Call.post("/v1/copies/level").query("token", token).query("through", 0).query("lag_ms", 0));
  }

  @Override
  public void close() {
    timer.close();
  }
}
