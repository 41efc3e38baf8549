package io.tidemark.rig.fleet;

import io.tidemark.net.FileTrees;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Host;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Crashed;
import io.tidemark.rig.history.Event.Fault;
import io.tidemark.rig.history.Event.Healed;
import io.tidemark.rig.history.Event.Stalled;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.roles.HeldTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster through all its lives. Faults and their ends go into the driver's
 * trace, and so does any exit that the rig did not cause. One thread at a time may steer it.
 */
public final class Member {

  /** What a member runs. */
  public enum Kind {
    ORIGIN,
    RELAY,
    TABLE_SERVER,
    SIDECAR,
    /** {@code rig subscriber}, which keeps its own trace and has no HTTP port. */
    EMBEDDED;

    /** The role, as commands and traces spell it. */
    String role() {
      return this == SIDECAR || this == EMBEDDED
          ? Trace.SUBSCRIBER
          : name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * What stays the same through a member's lives.
   *
   * @param flags those that others of its kind lack
   * @param tables a subscriber's, unless it holds just the layout's workload
   */
  public record Place(
      Kind kind,
      String name,
      String zone,
      Host host,
      Path dir,
      List<String> flags,
      List<HeldTable> tables) {}

  /** One run of the process. */
  record Incarnation(Process process, AtomicBoolean ending) {
    boolean running() {
      return process.isAlive() && !ending.get();
    }
  }

  private final Place place;
  private final Cluster cluster;
  private volatile @Nullable Incarnation life;
  private volatile boolean frozen;
  private volatile boolean recovering;
  private volatile boolean spared;

  Member(Place place, Cluster cluster) {
    this.place = place;
    this.cluster = cluster;
  }

  public Place place() {
    return place;
  }

  public String name() {
    return place.name();
  }

  /** Has it run with the product's own JVM flags, and declares that no fault is to end it. */
  public void spare() {
    spared = true;
  }

  public boolean isSpared() {
    return spared;
  }

  public boolean alive() {
    Incarnation now = life;
    return now != null && now.process().isAlive();
  }

  /** Whether it is alive and not frozen. */
  public boolean running() {
    return alive() && !frozen;
  }

  /** Tells from now on whether the process that it has now is still running. */
  public BooleanSupplier thisLife() {
    return Objects.requireNonNull(life)::running;
  }

  public long pid() {
    return Objects.requireNonNull(life).process().pid();
  }

  /** Records the start of a fault that is done to it by other means. */
  public void note(String fault) {
    cluster.note(new Fault(Event.now(), name(), fault));
  }

  /** Ends the process as a crash would. */
  public void kill() {
    note("kill");
    end(Process::destroyForcibly);
  }

  /** Asks the process to leave cleanly, and waits until it has. */
  public void stop() {
    note("stop");
    end(Process::destroy);
  }

  public void freeze() throws IOException {
    note("freeze");
    Commands.signal(pid(), "STOP");
    frozen = true;
  }

  /** Moves an embedded subscriber to the {@link Cores} for those that recover, or back. */
  void recovering(boolean now) throws IOException {
    if (place.kind() == Kind.EMBEDDED && recovering != now) {
      recovering = now;
      if (cluster.cores().struck() != null) {
        takeCores();
      }
    }
  }

  void takeCores() throws IOException {
    if (alive()) {
      cluster.cores().move(pid(), recovering);
    }
  }

  /** Empties the folder of a member that is down. */
  public void wipe() throws IOException {
    FileTrees.delete(place.dir());
  }

  /** Ends its faults: wakes it if it is frozen, and starts it if it is down. */
  public void heal() throws IOException {
    cluster.note(new Healed(Event.now(), name()));
    if (!alive()) {
      start();
    } else if (frozen) {
      Commands.signal(pid(), "CONT");
    }
    frozen = false;
  }

  /** Declares that this life may end by itself, as an origin's may on a damaged disk. */
  public void excuseExit() {
    Objects.requireNonNull(life).ending().set(true);
  }

  /** Excludes {@link #end}, so that an interrupted run cannot miss a process that is starting. */
  synchronized void start() throws IOException {
    var started = new Incarnation(cluster.launch(place, recovering, spared), new AtomicBoolean());
    life = started;
    started
        .process()
        .onExit()
        .thenAccept(process -> {
          if (process.exitValue() != 0 && !started.ending().get()) {
            cluster.note(new Crashed(Event.now(), name()));
          }
        });
    cluster.observe(place, started);
  }

  /** As {@link #end}, without the wait. */
  synchronized void signal(Consumer<Process> how) {
    Incarnation now = life;
    if (now != null) {
      now.ending().set(true);
      how.accept(now.process());
    }
  }

  synchronized void end(Consumer<Process> how) {
    Incarnation now = life;
    if (now == null) {
      return;
    }
    signal(how);
    if (now.process()
        .onExit()
        .completeOnTimeout(now.process(), 30, TimeUnit.SECONDS)
        .join()
        .isAlive()) {
      cluster.note(new Stalled(Event.now(), name() + " did not leave within 30 s of SIGTERM"));
      now.process().destroyForcibly().onExit().join();
    }
  }
}
