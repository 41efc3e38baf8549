package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Health;
import io.tidemark.core.Shards;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which {@link Step} the table needs next, and keeps one {@link Staging} going for it. */
final class Planner {
  private static final Logger log = LoggerFactory.getLogger(Planner.class);
  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final Duration RETRY_MISMATCH = Duration.ofMinutes(10);

  /** How long a transfer that the catalog has replaced may make no progress. */
  private static final Duration STALL = Duration.ofSeconds(15);

  /** What cannot change without a new plan. Prices and stalls can wait for {@link #reconsider}. */
  private record Situation(
      Catalog catalog,
      Target target,
      boolean serving,
      boolean foreign,
      boolean logIsGone,
      Served.Block block,
      boolean diverged,
      boolean searching) {}

  private final Parts parts;
  private final Table table;
  private final Keeper keeper;
  private final Runnable onSwitch;
  private final Leftovers leftovers;
  private final Set<ChunkId> shunned = new HashSet<>();

  private volatile @Nullable Staging staging;
  private @Nullable Situation planned;
  private boolean levelLogged;
  private @Nullable UUID plannedFor;
  private double progress;
  private long progressAtNanos;
  private long vetoed = Health.NONE;
  private long rejected = Health.NONE;
  private long downloaded = Health.NONE;
  private long snapshotLoads;
  private long repairs;
  private String problem = "";

  /** Runs {@code onSwitch} in the same task as each switch. */
  Planner(Parts parts, Keeper keeper, Runnable onSwitch) {
    this.onSwitch = onSwitch;
    this.parts = parts;
    this.table = parts.table();
    this.keeper = keeper;
    this.leftovers = new Leftovers(parts);
  }

  /** Loads the checkpoint before anything else is planned. */
  void restore(ChunkId manifest) {
    Staging restoring = start(Step.checkpoint(manifest));
    restoring.begin(new Pacer(parts.env(), Double.POSITIVE_INFINITY));
    restoring.release();
  }

  /**
   * Starts, keeps or drops the staging.
   *
   * @param serving whether there are reads to protect from the cost of staging
   */
  void plan(Catalog catalog, Target target, boolean serving) {
    if (staging != null && staging.step().kind() == Step.Kind.CHECKPOINT) {
      return;
    }
    Served served = parts.served();
    var now =
        new Situation(
            catalog,
            target,
            serving,
            served.foreign(),
            served.logIsGone(catalog),
            served.block(),
            parts.integrity().diverged(),
            parts.integrity().searching());
    if (!knowsTheDisk(now)) {
      reconsider();
    } else if (!now.equals(planned)) {
      choose(catalog, target, serving);
      planned = now;
    }
    if (staging != null) {
      prompt(staging);
    }
  }

  /** Has the next {@link #plan} choose afresh, though nothing that it watches has changed. */
  void reconsider() {
    planned = null;
  }

  /** After a restart, no route is chosen before it is known what is on the disk already. */
  private boolean knowsTheDisk(Situation now) {
    return now.serving()
        || !table.loaded()
        || leftovers.lookFor(now.target().offered(now.catalog()));
  }

  /** A level stage that waits for its turn follows the table by itself. */
  private void prompt(Staging current) {
    boolean level = current.level() != null;
    if (!level || current.released()) {
      current.wake();
    }
    if (level && !levelLogged) {
      levelLogged = true;
      log.info("staged {} at position {}", describe(current.step()), table.position());
    }
  }

  private void choose(Catalog catalog, Target target, boolean serving) {
    // Version numbers say nothing across logs.
    if (!catalog.logId().equals(plannedFor)) {
      plannedFor = catalog.logId();
      close();
    }
    var routes =
        new Routes(
            target.offered(catalog),
            catalog.logAfter(),
            transfer -> !shunned.contains(transfer.manifest()),
            leftovers::bytesToFetch,
            (after, through) -> parts.served().logBytes(parts.feed().heldThrough(after), through));
    Step needed = needed(catalog, target, routes);
    Step next = needed == null ? ahead(target.coming(catalog), routes) : needed;
    boolean stages =
        needed != null
            || (next != null
                && parts.served().block() != Served.Block.MEMORY_FULL
                && target.stagesAhead(catalog));
    if (staging != null
        && (!suits(staging, next, serving)
            || (staging.begun() && !stages)
            || (staging.released() && needed == null))) {
      log.info(
          "dropped {} at position {}: no longer needed",
          describe(staging.step()),
          table.position());
      close();
    }
    if (next == null) {
      return;
    }
    Staging current = staging == null ? start(next) : staging;
    if (stages) {
      boolean paced = serving && !parts.integrity().diverged();
      double cores = paced ? parts.settings().stagingCores() : Double.POSITIVE_INFINITY;
      current.begin(new Pacer(parts.env(), cores));
    }
    if (needed != null) {
      current.release();
    }
  }

  private @Nullable Step needed(Catalog catalog, Target target, Routes routes) {
    Served served = parts.served();
    if (!table.loaded() || served.foreign()) {
      // A catalog from disk can be older than the checkpoint, and invite it back to a log that is
      // gone. Only a recent tick shows that origins stand behind the invitation.
      return !table.loaded()
              || (target.adopts(catalog) && (staging != null || parts.recentTick() != null))
          ? routes.snapshot(target.wanted(catalog))
          : null;
    }
    long wanted = Math.max(table.version(), target.wanted(catalog));
    long version = wanted == vetoed ? table.version() : wanted;
    if (parts.integrity().diverged()) {
      return repair(catalog, routes, version);
    }
    if (served.logIsGone(catalog)) {
      return routes.snapshot(version);
    }
    if (version == table.version() && table.position() >= parts.feed().head()) {
      return null;
    }
    // Staging would take the very memory that the log is waiting for.
    return served.block() == Served.Block.MEMORY_FULL ? null : route(routes, version);
  }

  private @Nullable Step repair(Catalog catalog, Routes routes, long wanted) {
    Step own = routes.snapshot(table.version());
    BitSet damaged = parts.integrity().damaged();
    if (own == null || parts.served().logIsGone(catalog) || damaged.cardinality() == Shards.COUNT) {
      return routes.snapshot(wanted);
    }
    return parts.integrity().searching()
        ? null
        : Step.repair(table.version(), own.transfer(), damaged);
  }

  /** What can be done now for a version whose turn has not come. */
  private @Nullable Step ahead(long coming, Routes routes) {
    boolean sound = table.loaded() && !parts.served().foreign() && !parts.integrity().diverged();
    return sound && coming > table.version() && coming != vetoed ? route(routes, coming) : null;
  }

  private @Nullable Step route(Routes routes, long version) {
    return routes.from(
        table.version(), table.position(), version, parts.settings().reloadSavesBytes());
  }

  /** Work under way is kept while it leads somewhere, or a moving catalog would starve it. */
  private boolean suits(Staging current, @Nullable Step next, boolean serving) {
    if (next == null) {
      return false;
    }
    Step step = current.step();
    if (step.kind() == next.kind() && step.transfer().equals(next.transfer())) {
      return true;
    }
    boolean leadsThere =
        step.version() == next.version()
            ? step.whole() || step.kind() == next.kind()
            : current.released() && step.whole() && !serving && step.version() < next.version();
    return leadsThere && !stalled(current);
  }

  private boolean stalled(Staging current) {
    long now = parts.env().clock().nanos();
    double done = current.download().progress() + current.chunksStaged();
    if (done > progress || !current.needsSources()) {
      progress = done;
      progressAtNanos = now;
    }
    return done == 0 || now - progressAtNanos > STALL.toNanos();
  }

  private Staging start(Step step) {
    log.info("fetching {}", describe(step));
    var started = new Staging(parts, step, end -> ended(step, end));
    staging = started;
    levelLogged = false;
    progress = 0;
    progressAtNanos = parts.env().clock().nanos();
    keeper.fetching(started.download());
    return started;
  }

  private void ended(Step step, Staging.End end) {
    staging = null;
    reconsider();
    switch (end) {
      case Staging.Switched switched -> switched(step, switched);
      case Staging.Vetoed veto -> {
        vetoed = step.version();
        rejected = step.version();
        trouble("version " + step.version() + " was vetoed: " + veto.reason());
      }
      case Staging.Mismatched _ when step.kind() == Step.Kind.REPAIR ->
          parts.integrity().repairFellShort();
      case Staging.Mismatched _ ->
          shun(
              step,
              step.whole() ? RETRY : RETRY_MISMATCH,
              "its digest does not match the origins'");
      case Staging.Unsound _ -> {
        rejected = step.version() > table.version() ? step.version() : rejected;
        shun(step, RETRY_MISMATCH, "its rows do not match its digest");
      }
      case Staging.Failed failed -> shun(step, RETRY, failed.reason());
    }
    parts.wake().run();
  }

  private void switched(Step step, Staging.Switched switched) {
    log.info(
        "switched to {}: now version {} at position {}",
        describe(step),
        table.version(),
        table.position());
    parts.integrity().replaced(step.shards(), switched.verifiedPosition());
    keeper.switched(step, switched.loaded());
    problem = "";
    if (!switched.sameHistory()) {
      vetoed = Health.NONE;
      rejected = Health.NONE;
      downloaded = Health.NONE;
    }
    snapshotLoads += step.kind() == Step.Kind.SNAPSHOT ? 1 : 0;
    repairs += step.kind() == Step.Kind.REPAIR ? 1 : 0;
    onSwitch.run();
  }

  private void shun(Step step, Duration time, String reason) {
    trouble("could not load " + describe(step) + ": " + reason);
    // The same manifest may still be had from the network.
    if (step.kind() != Step.Kind.CHECKPOINT) {
      ChunkId manifest = step.transfer().manifest();
      shunned.add(manifest);
      parts.env().loop().schedule(parts.env().jitter(time), () -> shunned.remove(manifest));
    }
  }

  private void trouble(String what) {
    log.warn(what);
    problem = what;
  }

  private static String describe(Step step) {
    return switch (step.kind()) {
      case CHECKPOINT -> "the checkpoint";
      case SNAPSHOT -> "the snapshot of version " + step.version();
      case DELTA -> "the delta to version " + step.version();
      case REPAIR -> "a repair of " + step.shards().cardinality() + " shards";
    };
  }

  void close() {
    if (staging != null) {
      staging.close();
      staging = null;
      reconsider();
    }
  }

  /** Re-hashes a shard of a stage that waits for its turn, which may be days away. */
  void scrubStaged(int shard) {
    Staging waiting = staging == null || staging.released() ? null : staging;
    Stage stage = waiting == null ? null : waiting.level();
    if (waiting != null && stage != null && !stage.scrub(shard)) {
      close();
      shun(waiting.step(), RETRY, "its memory was damaged");
    }
  }

  /** Whether a step that switches as soon as it can is under way, or may be about to be chosen. */
  boolean switching() {
    return planned == null || (staging != null && staging.released());
  }

  /** Safe on any thread. */
  @Nullable Staging staging() {
    return staging;
  }

  /** What is being loaded, in words; empty if nothing is. */
  String activity() {
    return staging == null || !staging.released() ? "" : "loading " + describe(staging.step());
  }

  /** Why the last step did not lead to a switch; empty if it did. */
  String problem() {
    return problem;
  }

  long rejected() {
    return rejected;
  }

  /** The newest version whose chunks have all arrived. */
  long downloaded() {
    if (staging != null && staging.download().progress() == 1) {
      downloaded = Math.max(downloaded, staging.step().version());
    }
    return table.loaded() ? Math.max(downloaded, table.version()) : downloaded;
  }

  long snapshotLoads() {
    return snapshotLoads;
  }

  long repairs() {
    return repairs;
  }
}
