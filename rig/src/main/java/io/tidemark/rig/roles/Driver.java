package io.tidemark.rig.roles;

import io.tidemark.client.UnavailableException;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Phase;
import io.tidemark.rig.history.Event.Run;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.model.State;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The cluster's users in one process: the traffic, the pipeline and the operator who waits. */
public final class Driver implements AutoCloseable {
  /**
   * What a run is made of.
   *
   * @param mayLose how many subscribers the script may go on without
   * @param work the folder for built tables
   * @param patience how long any one thing may take before the run is given up
   * @param subscriberMbit the cap on a subscriber's link, or 0
   */
  public record Settings(
      Workload workload,
      int rate,
      int subscribers,
      int mayLose,
      int subscriberMbit,
      Path work,
      Duration patience) {}

  /** How long to wait for the last subscribers, when they may have been lost. */
  private static final long STRAGGLER_MICROS = 30_000_000;

  private final Settings settings;
  private final Recorder recorder;
  private final Origins origins;
  private final Writer writer;
  private final Ledger ledger;
  private final Load load;
  private final LogTail tail;
  private final Pipeline pipeline;
  private final Thread meter;
  private final long startMicros = Event.now();

  public Driver(Settings settings, Target target, Recorder recorder) throws IOException {
    this(settings, target, recorder, null);
  }

  /** With no outlet, the traffic goes through the Java writer. */
  public Driver(Settings settings, Target target, Recorder recorder, @Nullable Outlet outlet)
      throws IOException {
    this.settings = settings;
    this.recorder = recorder;
    Workload workload = settings.workload();
    recorder.add(
        new Run(
            startMicros,
            workload.seed(),
            workload.rows(),
            workload.shape().name(),
            settings.subscribers(),
            settings.subscriberMbit()));
    origins = new Origins(target.urls(), target.credentials()).table(target.table());
    writer = target.writer().timeout(settings.patience()).connect();
    ledger = new Ledger(workload, recorder);
    tail = new LogTail(origins, ledger);
    load = new Load(outlet == null ? Outlet.of(writer) : outlet, ledger, settings.rate());
    pipeline = new Pipeline(target, origins, ledger, settings.work(), settings.patience());
    // A driver that waits for a core sends late, which counts against freshness.
    meter = ShortageMeter.follow(ProcessHandle.current().pid(), recorder::add);
  }

  public Ledger ledger() {
    return ledger;
  }

  public Pipeline pipeline() {
    return pipeline;
  }

  /** Sets the changes a second, and returns the rate before. */
  public int rate(int changesPerSecond) {
    return load.rate(changesPerSecond);
  }

  /** Sets whether changes fall due one by one at random times. */
  public void atRandom(boolean value) {
    load.atRandom(value);
  }

  /** How long the run has lasted. */
  public Duration elapsed() {
    return Duration.ofMillis((Event.now() - startMicros) / 1000);
  }

  /** Waits until the origins know of every subscriber, then starts the traffic. */
  public void start() {
    awaitJoined();
    startTraffic();
  }

  public void awaitJoined() {
    awaitFleet("join", subscriber -> !state(subscriber).equals("silent"));
  }

  /** The log must still be empty, and is held from its start. */
  public void startTraffic() {
    pipeline.cutEmptyLog();
    load.start();
    if (settings.workload().expiring()) {
      tail.start();
    }
  }

  public void phase(String name) {
    recorder.add(new Phase(Event.now(), name));
  }

  /** Waits until every subscriber serves the newest version, with all that is acknowledged now. */
  public void awaitLevel() {
    long version = ledger.version();
    long position = ledger.highest();
    awaitFleet(
        "serve " + new State(version, position),
        subscriber ->
            state(subscriber).equals("live")
                && subscriber.path("version").asLong(0) >= version
                && subscriber.path("position").asLong(0) >= position);
  }

  /** Stops the traffic, and tells the subscribers to record their tables and leave. */
  public void finish() {
    awaitLevel();
    phase("finish");
    drain();
    awaitLog(tail::isQuiet);
    load.markEnd();
    drain();
    awaitLog(() -> ledger.read() >= ledger.highest());
    tail.stop();
  }

  private void awaitLog(BooleanSupplier done) {
    if (settings.workload().expiring() && !Waits.until(settings.patience(), done)) {
      throw ledger.stall("the log could not be read, or its sweeps did not end");
    }
  }

  private void drain() {
    if (!load.stop(settings.patience())) {
      throw ledger.stall("writes were left unanswered");
    }
  }

  private void awaitFleet(String goal, Predicate<JsonNode> done) {
    var tooFewMicros = new AtomicLong(Event.now());
    var obstacle = new AtomicReference<String>();
    BooleanSupplier reached =
        () -> {
          try {
            JsonNode all =
                Json.mapper()
                    .readTree(
                        origins.call(
                            Call.get("/v1/fleet")
                                .query("current", true)
                                .patience(Duration.ofSeconds(1))))
                    .path("subscribers");
            long count = all.valueStream().filter(done).count();
            obstacle.set(
                count
                    + " did; of the rest: "
                    + all.valueStream().filter(done.negate()).limit(3).toList());
            // A list of a thousand subscribers is dear enough to disturb what we measure.
            Waits.sleep(Duration.ofMillis(all.size()));
            if (count < settings.subscribers() - settings.mayLose()) {
              tooFewMicros.set(Event.now());
            }
            return count >= settings.subscribers()
                || Event.now() - tooFewMicros.get() > STRAGGLER_MICROS;
          } catch (UnavailableException e) {
            obstacle.set(String.valueOf(e.getMessage()));
            return false;
          }
        };
    if (!Waits.until(settings.patience(), reached)) {
      throw ledger.stall(
          "waited for "
              + settings.subscribers()
              + " subscribers to "
              + goal
              + ": "
              + obstacle.get());
    }
  }

  private static String state(JsonNode subscriber) {
    return subscriber.path("state").asString("");
  }

  @Override
  public void close() {
    meter.interrupt();
    tail.stop();
    load.stop(Duration.ZERO);
    writer.close();
    origins.close();
  }
}
