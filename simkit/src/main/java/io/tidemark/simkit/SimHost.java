package io.tidemark.simkit;

import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A machine that runs one process at a time. Its disk and clock outlive the process. */
public final class SimHost {
  private final Simulation sim;
  private final String name;
  private final SimClock clock;
  private final SimDisk disk;
  private final Adapter adapter;
  private SimProcess process;
  private boolean powered = true;
  private long workerDelayNanos = 200_000;
  private @Nullable Role credentials;

  SimHost(Simulation sim, String name) {
    this.sim = sim;
    this.name = name;
    this.clock = new SimClock(sim);
    this.disk = new SimDisk(sim);
    this.adapter = new Adapter(sim);
    this.process = new SimProcess(sim, this);
  }

  public String name() {
    return name;
  }

  public String address() {
    return name + ":7400";
  }

  /** A new loop in the running process. It stops for good when that process ends. */
  public Env env() {
    if (!isUp()) {
      throw new IllegalStateException(name + " is down: restart it first");
    }
    return process.newEnv();
  }

  public SimDisk disk() {
    return disk;
  }

  public SimClock clock() {
    return clock;
  }

  public boolean isUp() {
    return process.isAlive();
  }

  public boolean isPaused() {
    return process.isPaused();
  }

  /** Ends the process. Peers see its connections close, and unsynced writes survive. */
  public void kill() {
    process.end(true);
  }

  /** Ends the process without a word to its peers, and drops or tears unsynced writes. */
  public void powerLoss() {
    process.end(false);
    powered = false;
    disk.losePower();
  }

  /** Kills the process if it runs, and starts an empty one: call {@link #env} anew. */
  public void restart() {
    kill();
    powered = true;
    process = new SimProcess(sim, this);
  }

  /** Freezes the process with its sockets open. */
  public void pause() {
    process.pause();
  }

  public void resume() {
    process.resume();
  }

  /**
   * From now on the process runs for a millisecond between stalls of up to this long. As when a
   * thread loses its core in mid-turn, it meets its timers before the input that has waited.
   */
  public void starve(Duration longestStall) {
    pause();
    sim.schedule(
        Duration.ofNanos(sim.random().nextLong(longestStall.toNanos())),
        () -> {
          process.putTimersFirst();
          resume();
          sim.schedule(Duration.ofMillis(1), () -> starve(longestStall));
        });
  }

  /** Caps the host's link each way; 0 removes the cap. */
  public SimHost linkRate(long bitsPerSecond) {
    return linkRate(bitsPerSecond, bitsPerSecond);
  }

  public SimHost linkRate(long upBitsPerSecond, long downBitsPerSecond) {
    adapter.rates(upBitsPerSecond, downBitsPerSecond);
    return this;
  }

  /** The longest that a task waits for a worker. */
  public SimHost workerDelay(Duration longest) {
    workerDelayNanos = longest.toNanos();
    return this;
  }

  /** Limits the roles that peers let this host act in, as a certificate does. */
  public SimHost credentials(Role role) {
    credentials = role;
    return this;
  }

  public long bytesSent() {
    return adapter.sentBytes();
  }

  public long bytesReceived() {
    return adapter.receivedBytes();
  }

  /** Resets this host's connections, perhaps in mid-frame. Both ends are told. */
  public void cutLinks() {
    process.cutLinks();
  }

  @Override
  public String toString() {
    return name;
  }

  boolean mayBe(Role role) {
    return credentials == null || credentials == role;
  }

  boolean isPowered() {
    return powered;
  }

  long workerDelayNanos() {
    return workerDelayNanos;
  }

  Adapter adapter() {
    return adapter;
  }

  SimProcess process() {
    return process;
  }
}
