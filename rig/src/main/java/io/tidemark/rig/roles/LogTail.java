package io.tidemark.rig.roles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.workload.Workload;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Reads from the log what no acknowledgement says: the writes' times, and where the sweeps are. */
final class LogTail {
  private static final Logger LOG = LoggerFactory.getLogger(LogTail.class);

  /** The longest lifetime, and then a small table's round of sweeps with time to spare. */
  private static final long QUIET_MICROS = (Workload.LONGEST_TTL_SECONDS + 15) * 1_000_000L;

  /** Without a bound, a tail that has fallen behind would run out of patience at every try. */
  private static final int CHANGES_A_CALL = 3000;

  /** Origins export the log at their lowest priority, which a crowded machine makes very slow. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Origins origins;
  private final Ledger ledger;
  private volatile long movedMicros;
  private volatile boolean stopping;

  LogTail(Origins origins, Ledger ledger) {
    this.origins = origins;
    this.ledger = ledger;
  }

  void start() {
    Thread.ofPlatform().daemon().name("log-tail").start(this::run);
  }

  /** Whether all that can expire has been swept, once writes have ended. */
  boolean isQuiet() {
    return ledger.read() >= ledger.highest() && Event.now() - movedMicros > QUIET_MICROS;
  }

  void stop() {
    stopping = true;
  }

  private void run() {
    while (!stopping) {
      try {
        long most = ledger.read() + CHANGES_A_CALL;
        Call call =
            Call.get("/v1/log")
                .query("through", most < ledger.highest() ? most : null)
                .query("after", ledger.read())
                .query("positions", true)
                .patience(PATIENCE);
        new String(origins.call(call), UTF_8)
            .lines()
            .map(Json.mapper()::readTree)
            .forEach(this::note);
      } catch (UnavailableException | RefusedException e) {
        LOG.info("the log after {} will be asked for again: {}", ledger.read(), e.getMessage());
      }
      Waits.sleep(Duration.ofMillis(500));
    }
  }

  private void note(JsonNode line) {
    movedMicros = Event.now();
    long deadline = line.path("expires").valueStream().mapToLong(JsonNode::asLong).max().orElse(0);
    ledger.logged(
        new Event.Logged(
            movedMicros,
            line.get("position").asLong(),
            line.get("time").asLong(),
            deadline,
            line.has("shards") ? 1 : 0));
  }
}
