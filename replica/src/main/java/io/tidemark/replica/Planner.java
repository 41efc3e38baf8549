package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one {@link Staging} going, for the step that {@link Needs} names. */
final class Planner {
  private static final Logger log = LoggerFactory.getLogger(Planner.class);

  /** How long a transfer may make no progress, if there is another to turn to. */
  private static final Duration STALL = Duration.ofSeconds(15);

  /** What cannot change without a new plan. Prices and stalls can wait for {@link #reconsider}. */
  private record Situation(
      Catalog catalog,
      Target target,
      boolean serving,
      boolean confirmed,
      boolean foreign,
      boolean logIsGone,
      Served.Block block,
      boolean diverged,
      boolean searching) {}

  private final ReplicaParts parts;
  private final Table table;
  private final Keeper keeper;
  private final Runnable onSwitch;
  private final Outcomes outcomes;
  private final Admission admission;
  private final Needs needs;
  private final FallbackCheckpoint fallback;
  private final Drain drain;
  private final VersionSalvage salvage;

  private volatile @Nullable Staging staging;
  private @Nullable Situation planned;
  private @Nullable Catalog routedBy;
  private boolean levelLogged;
  private boolean invited;
  private @Nullable UUID plannedFor;
  private double progress;
  private long progressAtNanos;
  private long downloaded = Health.NONE;

  /** Runs {@code onSwitch} in the same task as each switch. */
  Planner(ReplicaParts parts, Keeper keeper, Target target, Runnable onSwitch) {
    this.onSwitch = onSwitch;
    this.parts = parts;
    this.table = parts.table();
    this.keeper = keeper;
    this.drain = new Drain(parts, target);
    this.outcomes = new Outcomes(parts, drain);
    this.admission = new Admission(parts, keeper.lastServed(), target);
    this.fallback = new FallbackCheckpoint(parts, keeper);
    this.salvage = new VersionSalvage(parts, keeper.lastServed(), admission);
    this.needs = new Needs(parts, outcomes, admission, keeper, fallback);
  }

  /** Loads the checkpoint before anything else is planned. */
  void restore(Step checkpoint) {
    parts.lifecycle().restoring(checkpoint.shards());
    start(checkpoint).allow(Needs.Reach.SWITCH);
  }

  /** Loads what it can of a step before there is a catalog. Only a plan lets it switch. */
  void startAhead(Step step) {
    start(step).allow(Needs.Reach.STAGE);
  }

  /** Starts, keeps or drops the staging. */
  void plan(Catalog catalog, Target target) {
    if (staging != null && staging.step().kind() == Step.Kind.CHECKPOINT) {
      staging.wake();
      return;
    }
    invited = parts.served().isInvited(catalog, target);
    admission.update(catalog, target);
    boolean serving = parts.state().admitted();
    Served served = parts.served();
    var now =
        new Situation(
            catalog,
            target,
            serving,
            admission.confirmed(),
            served.foreign(),
            served.logIsGone(catalog),
            served.block(),
            parts.state().diverged(),
            parts.damage().searching());
    if (!serving && !needs.knowsTheDisk(catalog, target)) {
      reconsider();
    } else if (!now.equals(planned)) {
      choose(catalog, target);
      planned = now;
      routedBy = catalog;
    }
    if (staging != null) {
      prompt(staging);
    }
  }

  /**
   * How far the table may follow the log. One that is not served yet stops where a link of its
   * chain can be checked, and until the route is chosen, where any link could be. It stands still
   * while a later snapshot is loaded. Any table that is on its way to a lost version stops where
   * the histories part.
   */
  long followThrough() {
    Catalog catalog = parts.feed().catalog();
    if (catalog == null) {
      return Long.MAX_VALUE;
    }
    OptionalLong shared = salvage.followThrough(catalog);
    if (shared.isPresent() || parts.state().admitted() || parts.feed().upstream() == null) {
      return shared.orElse(Long.MAX_VALUE);
    }
    // A step of several deltas opens only past the last, so it must not stop the table at the
    // first.
    Staging current = staging;
    if (current != null && isAboutToBePassed(current)) {
      return table.position();
    }
    return catalog.versions().stream()
        .filter(version -> version.chain() == null)
        .flatMap(version -> version.deltas().stream())
        .filter(delta -> delta.base() == table.version() && delta.position() >= table.position())
        .filter(delta ->
            !catalog.equals(routedBy)
                || (current != null && current.step().links().equals(List.of(delta))))
        .mapToLong(Catalog.Transfer::position)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether nobody reads the table, and a snapshot that lies past it will take its place. */
  private boolean isAboutToBePassed(Staging current) {
    return current.released()
        && current.step().kind() == Step.Kind.SNAPSHOT
        && current.step().asChain().last().position() > table.position()
        && !parts.state().hasReaders()
        && !parts.served().foreign()
        && !parts.served().unconfirmed();
  }

  /** Whether it has nothing under way, and has seen this catalog. */
  boolean idle(@Nullable Catalog catalog) {
    return staging == null && planned != null && planned.catalog().equals(catalog);
  }

  /** Whether it has seen this catalog, and the step under way has yet to get all its rows. */
  boolean awaitsRows(@Nullable Catalog catalog) {
    Staging current = staging;
    return current != null
        && current.awaitsRows()
        && planned != null
        && planned.catalog().equals(catalog);
  }

  /** Whether an adoption had reached it when it last chose. */
  boolean invited() {
    return invited;
  }

  /** Has the next {@link #plan} choose afresh, though nothing that it watches has changed. */
  void reconsider() {
    planned = null;
  }

  /** A level stage that waits for its turn follows the table by itself. */
  private void prompt(Staging current) {
    boolean level = current.level() != null;
    if (!level || current.released()) {
      current.wake();
    }
    if (level && !levelLogged) {
      levelLogged = true;
      log.info("staged {} at position {}", current.step().describe(), table.position());
      if (!needsChunks(current)) {
        current.download().close();
      }
    }
  }

  /** An open download keeps its chunks on the disk, with any rows that were erased since. */
  private boolean needsChunks(Staging current) {
    return current.level() == null || keeper.keepsDownloads();
  }

  private void choose(Catalog catalog, Target target) {
    // Version numbers say nothing across logs.
    if (plannedFor != null && !catalog.logId().equals(plannedFor)) {
      close();
    }
    plannedFor = catalog.logId();
    if (staging != null && !admission.admits(catalog, staging.step())) {
      fallback.calledOff();
    }
    if (staging != null) {
      turnIfStalled(staging);
    }
    Needs.Need need = salvage.amend(needs.next(catalog, target, staging), catalog, staging);
    if (staging != null && (need == null || !suits(staging, need, catalog))) {
      log.info(
          "dropped {} at position {}: no longer needed",
          staging.step().describe(),
          table.position());
      downloaded = staging.step().isLostIn(catalog) ? Health.NONE : downloaded;
      close();
    }
    if (need == null) {
      // A delta that is tried again would take the disk that was freed for the snapshot.
      if (!keeper.isMakingRoom()) {
        outcomes.noWayLeft();
      }
      return;
    }
    (staging == null ? start(need.step()) : staging).allow(need.reach());
  }

  /** A host that has no rows does not wait for one table if it can have another. */
  private void turnIfStalled(Staging current) {
    TableState state = parts.state();
    if (!table.loaded() && !current.released() && standsStill(current)) {
      needs.abandonHeadStart(current.step().version());
    } else if ((state.readers().warned() || state.emptied())
        && standsStill(current)
        && state.emptied()
        && fallback.stalled(current.step())) {
      log.info("dropped {}: no source gives the rest", current.step().describe());
      close();
    }
  }

  /** Work under way is kept while it leads somewhere, or a moving catalog would starve it. */
  private boolean suits(Staging current, Needs.Need need, Catalog catalog) {
    if (need.reach().compareTo(current.reach()) < 0) {
      return false;
    }
    Step next = need.step();
    Step step = current.step();
    if (step.isRivalOf(next)) {
      return false;
    }
    if (step.kind() == next.kind() && step.links().equals(next.links())) {
      return true;
    }
    // Its turn may never come, and no disk may keep a table that is older than the origins' log.
    if ((!current.released() || drain.isWaiting())
        && needsChunks(current)
        && step.transfer().position() < catalog.logAfter()) {
      return false;
    }
    // A host is not let in before it has its wave's version, which owes nothing to this one.
    if (!table.loaded()
        && next.version() > step.version()
        && HeadStart.isRewrite(catalog, next.version())) {
      return false;
    }
    boolean leadsThere =
        step.version() == next.version()
            ? step.whole() || step.kind() == next.kind() || isAsGoodAsDone(current)
            : current.released()
                && step.whole()
                && (step.version() < next.version() || next.kind() == Step.Kind.DELTA)
                && (step.version() > table.version() || !parts.state().admitted())
                && admission.admits(catalog, step);
    return leadsThere && !stalled(current);
  }

  /** Whether it holds the version beside a table that can carry it to an agreed digest. */
  private boolean isAsGoodAsDone(Staging current) {
    return current.level() != null
        && admission.admitsTable()
        && parts.served().moving()
        && !parts.feed().nothingFresherInReach()
        && !parts.state().diverged();
  }

  private boolean stalled(Staging current) {
    return standsStill(current) || progress == 0;
  }

  private boolean standsStill(Staging current) {
    long now = parts.env().clock().nanos();
    double done = current.download().progress() + current.chunksStaged() + current.replayedBytes();
    if (done > progress || !current.needsSources()) {
      progress = done;
      progressAtNanos = now;
    }
    return now - progressAtNanos > STALL.toNanos();
  }

  private Staging start(Step step) {
    log.info("fetching {}", step.describe());
    var started =
        new Staging(
            parts,
            step,
            admission,
            keeper.lastServed(),
            fallback,
            outcomes,
            drain,
            end -> ended(step, end));
    staging = started;
    levelLogged = false;
    progress = 0;
    progressAtNanos = parts.env().clock().nanos();
    keeper.fetching(started.download());
    return started;
  }

  private void ended(Step step, Staging.End end) {
    fallback.ended(Objects.requireNonNull(staging), end);
    staging = null;
    reconsider();
    outcomes.note(step, end);
    if (end instanceof Staging.Vetoed veto) {
      admission.veto(step.id(), veto);
    } else if (end instanceof Staging.Switched switched) {
      routedBy = null;
      parts.integrity().replaced(step.shards(), switched.verifiedPosition());
      keeper.switched(step, switched);
      downloaded = switched.sameHistory() ? downloaded : Health.NONE;
      onSwitch.run();
    } else if (end instanceof Staging.Mismatched && step.kind() == Step.Kind.REPAIR) {
      // It did not lead to the agreed digest, so other shards are wrong too.
      parts.lifecycle().compared(Damage.Mismatch.UNLOCATED);
    }
    parts.wake().run();
  }

  void close() {
    if (staging != null) {
      staging.close();
      staging = null;
      reconsider();
    }
  }

  /** The table has applied batches. */
  void onApplied() {
    parts.previous().onApplied();
    if (staging != null) {
      staging.onApplied();
    }
  }

  /** Re-hashes a shard of a stage that waits for its turn, which may be days away. */
  void scrubStaged(int shard) {
    parts.previous().scrub(shard);
    Staging waiting = staging == null || staging.released() ? null : staging;
    Stage stage = waiting == null ? null : waiting.level();
    if (waiting != null && stage != null && !stage.scrub(shard)) {
      close();
      outcomes.note(waiting.step(), new Staging.Failed("its memory was damaged"));
    }
  }

  /** Whether a step that switches as soon as it can is under way, or may be about to be chosen. */
  boolean switching() {
    return planned == null || (staging != null && staging.released());
  }

  /** Whether the step under way repeats one that has failed, or follows a drain that has. */
  boolean retrying() {
    if (staging == null) {
      return false;
    }
    return parts.state().emptied()
        ? outcomes.anyFailed()
        : outcomes.failedBefore(staging.step())
            || (staging.hasStage() && outcomes.wasTriedBeside(staging.step()));
  }

  /** Safe on any thread. */
  @Nullable Staging staging() {
    return staging;
  }

  /**
   * Where the origins should keep its log from. A step that only waits for its turn asks for none.
   */
  long loadingAt() {
    Staging current = staging;
    if (current == null || !current.step().needsOriginsLog()) {
      return Health.NONE;
    }
    boolean done = current.begun() ? current.level() != null : current.download().progress() == 1;
    return (done && !current.released()) || drain.isWaiting()
        ? Health.NONE
        : current.step().transfer().position();
  }

  /** Whether lack of memory keeps the table where it is, and nothing is being tried about that. */
  boolean isStranded(Catalog catalog, Target target) {
    Served served = parts.served();
    return (staging == null || !staging.begun())
        && !fallback.isDue()
        && (served.block() == Served.Block.MEMORY_FULL
            || (outcomes.failedToFit(target.wanted(catalog))
                && (served.logIsGone(catalog) || parts.state().emptied())));
  }

  /** What is being loaded, in words; empty if nothing is. */
  String activity() {
    if (staging == null || drain.isWaiting() || (!staging.released() && table.loaded())) {
      return "";
    }
    return "loading "
        + staging.step().describe()
        + (staging.released() ? "" : ", to serve it once its wave starts");
  }

  /** The newest version whose chunks have all arrived. */
  long downloaded() {
    if (staging != null && staging.download().progress() == 1) {
      downloaded = Math.max(downloaded, staging.step().version());
    }
    return table.loaded() ? Math.max(downloaded, table.version()) : downloaded;
  }

  Drain drain() {
    return drain;
  }

  Admission admission() {
    return admission;
  }

  Outcomes outcomes() {
    return outcomes;
  }
}
