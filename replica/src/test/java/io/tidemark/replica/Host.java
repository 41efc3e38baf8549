package io.tidemark.replica;

import static java.time.Duration.ofSeconds;

import io.tidemark.core.Groups;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Env;
import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.SharedTables;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A subscriber's replica beside {@link Versions}. It keeps its checkpoint across restarts. */
final class Host implements AutoCloseable {
  private final Simulation sim;
  private final SimHost host;
  private final Versions versions;
  TableSettings table = TableSettings.defaults();

  /** As on a machine of eight cores or more, whichever runs the test. */
  ReplicaSettings settings = ReplicaSettings.defaults().withStagingCores(4);

  Observer observer = Observer.NONE;

  /** What the budget is charged for each piece of background work. */
  Duration pieceCost = Duration.ZERO;

  /** The processor time that applying a step of a backlog takes. */
  Duration stepCost = Duration.ZERO;

  /** How far the replica's clock moves with each reading, so that a slice of work can run out. */
  long nanosPerReading;

  Groups groups = Groups.ALL;
  Replica replica;
  Checkpoints checkpoints;

  /** Makes it an agent. */
  Path sharedFile;

  /** Where the log that its disk must keep begins. */
  long keepsLogAfter = -1;

  Host(Simulation sim, Versions versions) {
    this.sim = sim;
    this.host = sim.host("subscriber");
    this.versions = versions;
    sim.every(Duration.ofMillis(100), this::permitAnyDrain);
  }

  /** Starts a process in the place of any other, and runs until it serves. */
  void start() {
    if (replica != null) {
      sim.runUntil(replica.close()::isDone, ofSeconds(5));
    }
    launch();
    sim.runUntil(replica::ready, ofSeconds(60));
  }

  /** Starts a process where none is running. */
  void launch() {
    launch(new Pacer(costly(versions.env, () -> pieceCost), settings.stagingCores()));
  }

  /** The same for one of several tables. */
  void launch(StagingAccount shared) {
    launch(new Pacer(versions.env, settings.stagingCores(), shared));
  }

  private void launch(Pacer pacer) {
    Env env = versions.env;
    Table rows = open(env.clock());
    rows.holdGroups(groups);
    replica =
        new Replica(
            costly(env, () -> stepCost),
            versions.feed,
            versions.chunks,
            rows,
            settings,
            pacer,
            observer,
            new Target.ByRollout("s"),
            new Errands(),
            parts ->
                checkpoints =
                    new Checkpoints(
                        parts,
                        host.disk(),
                        after -> keepsLogAfter = after,
                        () -> CompletableFuture.completedFuture(null)));
  }

  SimDisk disk() {
    return host.disk();
  }

  private void permitAnyDrain() {
    long request = replica == null ? 0 : replica.health().drainRequest();
    if (request != 0 && !versions.feed.catalog.permits().contains(request)) {
      versions.feed.catalog = versions.feed.catalog.withPermits(List.of(request));
    }
  }

  private Table open(Clock clock) {
    try {
      return sharedFile == null
          ? new Table(table, clock)
          : SharedTables.open(sharedFile, groups.bits(), table, clock, _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Env costly(Env env, Supplier<Duration> cost) {
    var clock =
        new Clock() {
          private long ranNanos;
          private long readNanos;

          @Override
          public long nanos() {
            readNanos += nanosPerReading;
            return env.clock().nanos() + readNanos;
          }

          @Override
          public long threadNanos() {
            ranNanos += cost.get().toNanos();
            return ranNanos;
          }

          @Override
          public long wallMillis() {
            return 0;
          }
        };
    return new Env(clock, env.loop(), env.workers(), env.network(), env.random());
  }

  /** Runs until it has the latest version at the head, and checks every row. */
  void assertLevel() {
    long version = versions.latest().number();
    sim.runUntil(
        () ->
            replica.table().version() == version
                && replica.table().position() == versions.feed.head(),
        ofSeconds(30));
    sim.runFor(ofSeconds(1));
    versions.assertShows(replica.table(), version);
  }

  @Override
  public void close() {
    if (replica != null) {
      replica.table().close();
    }
  }
}
