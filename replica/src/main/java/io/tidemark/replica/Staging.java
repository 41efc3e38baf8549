package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Loop;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.DivergedException;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableFullException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one {@link Step}: download, stage, replay, check the digest, ask the host, switch.
 *
 * <p>It downloads from the start, and stages once it has been {@linkplain #allow allowed} to, in
 * slices that the budget spaces out. It ends in one {@link End}, unless it is closed first.
 */
final class Staging implements StageBuilder.Owner {
  /** How a staging ends. */
  sealed interface End {}

  /**
   * Reads now show the staged state, which was verified at this position.
   *
   * @param loadedAt the position of the first rows that were loaded
   * @param logBytes the size of the log that was applied on top of what was loaded
   */
  record Switched(long loadedAt, long logBytes, long verifiedPosition, boolean sameHistory)
      implements End {}

  /** The snapshot's rows do not add up to its own digest. */
  record Unsound() implements End {}

  /** The staged state is not the agreed one. Rot in rows that it shares may be the cause. */
  record Mismatched() implements End {}

  /** The served rows that it builds on have rotted, and must be repaired first. */
  record Rotten() implements End {}

  /** {@code answered} is false if the review never came to a verdict. */
  record Vetoed(String reason, boolean answered) implements End {}

  /** The rows do not fit under the memory cap: by a try, or by the manifest's estimate. */
  record Cramped(String reason, boolean tried) implements End {}

  /** Something that may pass got in the way. */
  record Failed(String reason) implements End {
    static Failed by(Throwable error) {
      return new Failed(Failures.describe(error));
    }
  }

  static final String OFF_THE_TABLE = "the log does not lead to the table that this host holds";

  /** Code that runs once a night is many times slower at first, so a slice ends by the clock. */
  static final long SLICE_NANOS = 400_000;

  private static final int MAX_PIECES = 8;
  private static final Duration VIEWS_POLL = Duration.ofMillis(50);

  private final ReplicaParts parts;
  private final Table table;
  private final Step step;

  /** Fixed when it is planned: only a step that was meant to adopt may take the position back. */
  private final boolean sameHistory;

  /** Whether it brings back the rows that were dropped for an adoption, and so changes no state. */
  private final boolean undoesDrop;

  private final ChainDownload download;
  private final Admission admission;
  private final LastServed lastServed;
  private final Room room;

  private final Consumer<End> onEnd;
  private final StageBuilder builder;
  private final ReplayLag lag = new ReplayLag();
  private final Trail trail = new Trail();
  private final long startNanos;

  private Manifest.@Nullable Table target;

  private volatile @Nullable Stage stage;
  private @Nullable CompletableFuture<Optional<String>> review;
  private @Nullable CompletableFuture<Void> noted;
  private Needs.Reach reach = Needs.Reach.DOWNLOAD;
  private boolean merged;
  private boolean outgrown;
  private Loop.@Nullable Timer scheduled;
  private boolean hurried;
  private boolean closed;
  private long loadedAt;
  private long slices;
  private long logBytes;
  private long seenAppliedBytes;

  private long verifiedPosition = Health.NONE;
  private long mismatchPosition = Long.MAX_VALUE;

  Staging(
      ReplicaParts parts,
      Step step,
      Admission admission,
      LastServed lastServed,
      FallbackCheckpoint fallback,
      Outcomes outcomes,
      Drain drain,
      Consumer<End> onEnd) {
    this.parts = parts;
    this.table = parts.table();
    this.step = step;
    this.admission = admission;
    this.lastServed = lastServed;
    this.startNanos = parts.env().clock().nanos();
    this.seenAppliedBytes = parts.served().appliedBytes();
    this.onEnd = onEnd;

    this.undoesDrop = fallback.is(step) && step.kind() == Step.Kind.CHECKPOINT;
    this.sameHistory = continuesServed();

    if (table.loaded() && !sameHistory) {
      parts.feed().setFormerLogAside();
    }
    boolean own = step.kind() == Step.Kind.CHECKPOINT || fallback.is(step);
    var how = own ? Chunks.Fetch.LOCAL : Chunks.Fetch.TABLE;
    Groups groups = step.bringsGroups() ? table.groups() : parts.damage().kept(table.groups());
    download =
        new ChainDownload(parts, step, how, groups, !sameHistory && !outcomes.failedBeside(step));
    builder = new StageBuilder(parts, step, download, this);
    room = new Room(parts, step, download, fallback, outcomes, drain);
    download.manifests().whenCompleteAsync(this::onManifests, parts.env().loop());
  }

  private boolean continuesServed() {
    return table.loaded() && (!parts.served().foreign() || undoesDrop || rebuildsLostState());
  }

  /** Whether it takes a step of an earlier process again, in a history that the origins lack. */
  private boolean rebuildsLostState() {
    Catalog catalog = parts.feed().catalog();
    return lastServed.took(step)
        && catalog != null
        && catalog.logId().equals(parts.served().logId())
        && (step.isLostIn(catalog) || (step.derived() && parts.served().foreign()));
  }

  private boolean leadsToLostVersion() {
    Catalog catalog = parts.feed().catalog();
    return catalog != null
        && lastServed.steps().stream().anyMatch(noted -> noted.isLostIn(catalog));
  }

  private void onManifests(List<Manifest> manifests, @Nullable Throwable error) {
    if (error != null) {
      fail(error);
    } else if (!linkUp(manifests)) {
      end(new Failed("its manifest describes something else"));

    } else {
      target = Objects.requireNonNull(manifests.getLast().table());
      Cursors cursors = manifests.getLast().cursors();
      builder.startWith(manifests);
      table.timeIsAtLeast(cursors == null ? 0 : cursors.time());
      loadedAt = builder.startOf(manifests).position();
      verifiedPosition =
          step.whole() && target.digestOf(table.groups()) != null ? target.position() : Health.NONE;
      wake();
    }
  }

  /** Whether each is based on the version before it. */
  private boolean linkUp(List<Manifest> manifests) {
    if (step.kind() == Step.Kind.ROLLBACK) {
      Manifest.Table described = manifests.getFirst().table();
      return described != null && described.version() == step.version();
    }
    long base = step.transfer().base();
    for (Manifest manifest : manifests) {
      if (manifest.table() == null
          || manifest.table().base() != base
          || !manifest.table().held().hasAll(download.groups())) {
        return false;
      }
      base = manifest.table().version();
    }
    return true;
  }

  /** Lets it go this far. Short of a switch, a finished stage only keeps level. */
  void allow(Needs.Reach further) {
    reach = further;
    wake();
  }

  /** The table has applied batches, and so has the stage if it was level. */
  void onApplied() {
    long applied = parts.served().appliedBytes();
    if (builder.loaded() && stage != null && stage.position() == table.position()) {
      logBytes += applied - seenAppliedBytes;
    }
    seenAppliedBytes = applied;
    lag.onApplied(table.position(), behind());
    if (lag.isOwed()) {
      wake();
    }
    if (stage != null && level() != null) {
      trail.add(parts.served().pointOf(stage, stage.version()));
    }
  }

  /** Has it look for work, once it is begun. */
  @Override
  public void wake() {
    if (scheduled != null && lag.isOwed() && !hurried) {
      scheduled.cancel();
      scheduled = null;
    }
    if (begun() && scheduled == null) {
      hurried = lag.isOwed();
      scheduled =
          hurried
              ? parts.env().loop().schedule(Duration.ZERO, this::slice)
              : parts.budget().later(this::slice);
    }
  }

  private void slice() {
    scheduled = null;
    Manifest.Table to = target;

    if (closed || to == null) {
      return;
    }
    try {
      BooleanSupplier work = () -> pieces(to);
      if (lag.isOwed() ? parts.budget().exempt(work) : parts.budget().charge(work)) {
        wake();
      }
    } catch (TableFullException e) {
      end(new Cramped(Failures.describe(e), true));
    } catch (MalformedException | DivergedException e) {
      fail(e);
    }
  }

  /** Does one slice, and tells whether another can follow at once. */
  private boolean pieces(Manifest.Table to) {
    long end = parts.env().clock().nanos() + SLICE_NANOS;
    for (int pieces = 1; advance(to) && !closed; pieces++) {
      slices += pieces == 1 ? 1 : 0;
      if (pieces == MAX_PIECES || (parts.env().clock().nanos() > end && !lag.isOwed())) {
        return true;
      }
    }
    return false;
  }

  /** Does one piece, and tells whether another can follow at once. */
  private boolean advance(Manifest.Table to) {
    // With a gap in its own log, a table may go on in a history that lacks a step it once took.
    if (sameHistory != continuesServed()
        || (sameHistory && step.commit().forksFrom(parts.served().history()))) {
      end(new Failed("the origins' history changed meanwhile"));
      return false;
    }
    Stage staged = stage;
    if (staged == null) {
      return open(to);
    }
    if (staged.ended()) {
      end(new Failed("the version that it restores has been dropped"));
      return false;
    }
    if (!builder.loaded()) {
      if (room.willOverflow(builder.chunksStaged())) {
        end(new Cramped("it would not fit beside the table under the memory cap", true));
        return false;
      }
      return builder.load(
          staged, () -> Math.max(sameHistory ? table.position() : 0, headway(staged, to)));
    }
    if (sameHistory && staged.position() < table.position()) {
      return catchUp(staged);
    }
    long headway = headway(staged, to);
    if (builder.isInPass(staged, headway)) {
      return builder.advancePass(staged, headway);
    }
    if (!sameHistory && !rolledForward(staged)) {
      return rollForward(staged);
    }
    if (!merged) {
      if (builder.awaitsWorkers(staged)) {
        return false;
      }
      merged = !staged.work(StageBuilder.FILL_PIECE);
      if (staged.equals(parts.previous().stage())) {
        trail.copy(parts.previous().trail(), to.version());
      }
      onApplied();
      if (merged && step.derived()) {
        staged
            .damagedShard()
            .ifPresent(shard -> {
              parts.integrity().scrubNow(shard);
              endOnDamage();
            });
      }
      return true;
    }
    if (!verified(to, staged)) {
      return false;
    }

    if (undoesDrop
        || (released()
            && admission.admits(parts.feed().catalog(), step)
            && reviewed(staged)
            && noted(to))) {
      switchTo(staged, to);
    }
    return false;
  }

  /** How far the stage may go by itself, ahead of any table. */
  private long headway(Stage staged, Manifest.Table to) {
    boolean judged = review != null || noted != null;
    return judged ? 0 : Headway.from(staged.position(), parts, lastServed, step, to);
  }

  /** Makes room for the stage and opens it. Tells whether more can be done at once. */
  private boolean open(Manifest.Table to) {
    long latest =
        step.links().stream()
            .mapToLong(Catalog.Transfer::position)
            .reduce(to.position(), Math::max);
    if (!step.whole() && table.position() < latest) {
      return false;
    }
    if (step.kind() == Step.Kind.ROLLBACK && step.transfer().base() != table.version()) {
      stage =
          parts.previous().version() == step.transfer().base() ? parts.previous().stage() : null;
      if (stage != null) {
        stage.renumber(to.version());
      }
      return stage != null;
    }
    parts.previous().drop("another stage takes its place");
    if (table.folding()) {
      table.work(StageBuilder.FILL_PIECE);
      return true; // What the last stage left behind still counts against the cap.
    }
    if (table.awaitsAttachedViews() || room.awaitsOtherTables()) {
      scheduled = parts.env().loop().schedule(VIEWS_POLL, this::slice);
      return false;
    }
    if (parts.state().emptied()) {
      boolean viewed = table.isHeldByViews();
      if (table.work(StageBuilder.FILL_PIECE)) {
        return true; // The dropped rows are still being freed.
      }
      if (viewed) {
        return false; // Only a try with all the room shows whether it fits.
      }
      table.expireScans();
    } else if (step.kind() == Step.Kind.SNAPSHOT && !hasRoom()) {
      return false;
    }
    stage =
        switch (step.kind()) {
          case CHECKPOINT -> table.stageCheckpoint(to.version(), loadedAt);
          case SNAPSHOT, DELTA -> table.stage(to.version(), loadedAt);
          case ROLLBACK -> table.stage(to.version(), table.position());
          case REPAIR -> room.stageRepair(loadedAt);
        };
    if (stage != null && builder.loaded()) {
      stage.seal(); // It knows no hash chain to replay from, so it must follow the table at once.
    }
    return stage != null;
  }

  private void switchTo(Stage staged, Manifest.Table to) {
    boolean level = sameHistory && staged.position() == table.position();
    long chain = level ? parts.served().chain() : builder.chain();
    parts.integrity().switching(staged);
    parts
        .served()
        .switching(chain, new Resumption(to.logId(), step.commit(), builder.cursors().cursors()));
    if (level && to.version() > table.version() && !parts.state().diverged()) {
      parts.previous().switchTo(staged);
    } else {
      staged.switchOver(!sameHistory);
    }
    stage = null;

    parts.served().switched(to.logId(), chain, sameHistory, step.commit());
    parts.served().cursors().loaded(builder.cursors(), sameHistory, table.position());
    if (step.kind() == Step.Kind.CHECKPOINT && !undoesDrop) {
      parts.served().restored();
    }
    end(new Switched(loadedAt, builder.logBytes() + logBytes, verifiedPosition, sameHistory));
  }

  private void endOnDamage() {
    end(parts.state().diverged() ? new Rotten() : new Failed("its memory was damaged"));
  }

  private boolean hasRoom() {
    Room.Answer answer = room.makeFor(sameHistory, released(), admission);
    if (answer == Room.Answer.TOO_LARGE) {
      end(new Cramped("it would not fit under the memory cap either", false));
    } else if (answer == Room.Answer.NO_WAY_BACK) {
      end(new Cramped(Room.NO_WAY_BACK, false));
    }
    return answer == Room.Answer.GO;
  }

  /** Whether a restart would know of this switch, or the disk has had its chance. */
  private boolean noted(Manifest.Table to) {
    if (noted == null) {
      noted = lastServed.switching(step, to, download);
      noted.thenRun(this::wake);
    }
    return noted.isDone();
  }

  /**
   * Whether a stage that continues no table is recent enough. A table that it replaces would go
   * back in time without that, and a review would judge an old state. A first one catches up
   * unseen.
   */
  private boolean rolledForward(Stage staged) {
    boolean serving = parts.state().hasReaders();
    if (outgrown || (!table.loaded() && (reviewedBefore() || !parts.observer().reviews()))) {
      return true;
    }
    Tick recent = parts.recentTick();
    if (recent != null) {
      return staged.position() >= recent.position();
    }
    boolean waited =
        parts.env().clock().nanos() - startNanos > parts.settings().behindAfter().toNanos();
    return !serving && waited && (builder.lacksLog() || staged.position() >= parts.feed().head());
  }

  private boolean rollForward(Stage staged) {
    try {
      return builder.replay(staged, parts.feed().head());
    } catch (TableFullException e) {
      if (parts.state().hasReaders() && !parts.state().emptied()) {
        throw e;
      }
      outgrown = true; // A host with nothing else serves as far as its cap allows.
      return true;
    }
  }

  /** Whether an earlier process has checked this step, and its host has accepted it. */
  private boolean takenBefore() {
    return step.kind() == Step.Kind.CHECKPOINT || lastServed.took(step);
  }

  /** Whether that review saw all these rows. Groups that come later get a review of their own. */
  private boolean reviewedBefore() {
    return step.kind() == Step.Kind.CHECKPOINT
        || (lastServed.took(step)
            && (lastServed.reviewed().hasAll(table.groups()) || parts.damage().lacksGroups()));
  }

  private boolean catchUp(Stage staged) {
    long from = builder.progress(staged);
    if (!builder.replay(staged, table.position())) {
      return false;
    }

    lag.onReplayed(builder.progress(staged) - from);
    // A stage that starts before a fork is continued by the log of either history.
    Decoder.require(
        staged.position() < table.position() || builder.chain() == parts.served().chain(),
        OFF_THE_TABLE);
    onApplied();
    return true;
  }

  /** Whether the stage may be served. It waits for a digest, and ends on a wrong one. */
  private boolean verified(Manifest.Table to, Stage staged) {
    Integrity integrity = parts.integrity();
    Damage damage = parts.damage();
    // A jump past the table would hide that the origins have lost what it holds.
    if (sameHistory
        && staged.position() > table.position()
        && parts.served().unconfirmed()
        && damage.isNone()
        && !takenBefore()) {
      return false;
    }
    // Nothing is served before the repair that follows has been checked.
    if (step.derived() && damage.lacksGroups()) {
      return true;
    }
    // The agreed digests of its number are those of another table.
    if (rebuildsLostState()) {
      verifiedPosition = integrity.verifiedPosition();
      return true;
    }
    // With nothing replayed it has been checked. And a table that is stuck meets no agreed digest,
    // nor does one that has yet to start and is cut off from the origins.
    if (step.whole()
        && (staged.position() == to.position()
            || !damage.isNone()
            || !parts.served().moving()
            || (admission.isStarting() && parts.feed().nothingFresherInReach()))) {
      return true;
    }
    if (step.kind() == Step.Kind.REPAIR
        && damage.digestsHold()
        && staged.digest().equals(table.digest())) {
      verifiedPosition = integrity.verifiedPosition();
      return true;
    }
    if (room.holdsTable()) {
      end(new Failed("its digest is not the one that the table has kept"));
      return false;
    }
    var comparison = trail.compare(to.version(), parts.feed().agreedDigests(), table.groups());
    if (comparison == null) {
      verifiedPosition = integrity.verifiedPosition();
      if (inService(to.version())) {
        // With no origin in reach, a step that was verified before the restart is trusted. So is
        // one on the way to a lost version, as the table is then held short of any agreed digest.
        return lastServed.took(step) && (parts.recentTick() == null || leadsToLostVersion());
      }
      if (step.kind() == Step.Kind.REPAIR) {
        return damage.digestsHold() || damage.lacksGroups();
      }
      return step.kind() != Step.Kind.DELTA || lastServed.took(step) || soundLink(to, staged);
    }
    if (comparison.matches()) {
      verifiedPosition = comparison.position();
      return true;
    }
    // If the table under a delta is wrong too, repairing that costs less than the whole snapshot.
    mismatchPosition = Math.min(mismatchPosition, comparison.position());
    if (step.kind() == Step.Kind.REPAIR
        || integrity.verifiedPosition() >= mismatchPosition
        || !inService(table.version())) {
      end(new Mismatched());
    }
    return false;
  }

  /** The origins state no digests for a link in a chain, so only its manifest can vouch for it. */
  private boolean soundLink(Manifest.Table to, Stage staged) {
    if (staged.position() != to.position()) {
      return false;
    }
    if (!staged.digest().equals(to.digestOf(table.groups()))) {
      end(new Mismatched());
      return false;
    }
    verifiedPosition = to.position();
    return true;
  }

  private boolean inService(long version) {
    Catalog catalog = parts.feed().catalog();
    return catalog == null
        || version == catalog.live()
        || (catalog.rollout() != null && version == catalog.rollout().version());
  }

  /** Whether the host's review has accepted the version, now or when it first took it. */
  private boolean reviewed(Stage staged) {
    boolean newRows = step.bringsGroups() && parts.damage().lacksGroups();
    if (!newRows && (reviewedBefore() || step.version() == admission.held())) {
      return true;
    }
    if (review == null) {
      if (!table.loaded()) {
        parts.served().keepTime();
      }
      staged.keepViews(true);
      review = parts.observer().review(staged.newView());
      review.whenCompleteAsync((veto, error) -> wake(), parts.env().loop());
    }
    if (!review.isDone()) {
      return false;
    }
    staged.keepViews(false);
    if (review.isCompletedExceptionally()) {
      if (review.exceptionNow() instanceof NoVerdictException e) {
        end(new Vetoed(Objects.requireNonNull(e.getMessage()), false));
      } else {
        fail(review.exceptionNow());
      }
      return false;
    }
    review.resultNow().ifPresent(reason -> end(new Vetoed(reason, true)));
    return review.resultNow().isEmpty();
  }

  private void fail(Throwable error) {
    end(Failed.by(error));
  }

  @Override
  public void end(End how) {
    if (!closed) {
      if (step.kind() == Step.Kind.ROLLBACK && stage != null) {
        parts.previous().drop("it could not be served");
      }
      onEnd.accept(how);
      stop();
      // What was loaded may still be on its way to the disk, where it is to be the checkpoint.
      var kept =
          how instanceof Switched ? download.stored() : CompletableFuture.completedFuture(null);
      kept.whenComplete((_, _) -> download.close());
    }
  }

  void close() {
    stop();
    download.close();
  }

  private void stop() {
    closed = true;
    room.close();
    builder.close();
    if (stage != null) {
      parts.previous().takeBack(stage);
      stage = null;
    }
  }

  /** The stage, while it holds one whole state at the table's position. */
  @Nullable Stage level() {
    return merged
            && !builder.hasPass()
            && stage != null
            && !stage.ended()
            && stage.position() == table.position()
        ? stage
        : null;
  }

  /** Whether the stage is open, and has yet to reach the table. */
  boolean isCatchingUp() {
    return stage != null && level() == null;
  }

  /** Null unless it is open. Other threads may use only what it allows them. */
  @Nullable Stage stage() {
    return stage;
  }

  /** How many changes a loaded stage has yet to replay to reach the table. */
  private long behind() {
    return stage != null && builder.loaded() && sameHistory
        ? Math.max(0, table.position() - builder.progress(stage))
        : 0;
  }

  /** Looks whether the stage is losing ground, and if so says that. Called a few times a second. */
  String problem() {
    lag.note(parts.env().clock().nanos(), behind());
    return lag.problem(step);
  }

  /** The states that the stage has passed while level. */
  Trail trail() {
    return trail;
  }

  Step step() {
    return step;
  }

  Needs.Reach reach() {
    return reach;
  }

  boolean released() {
    return reach == Needs.Reach.SWITCH;
  }

  /** Whether it has gone as far as it is allowed, short of a switch. */
  boolean awaitsItsTurn() {
    return !released() && (begun() ? builder.loaded() : download.progress() == 1);
  }

  /** Whether it is applying another history's log, to take the place of the table. */
  boolean adopting() {
    return builder.loaded() && !sameHistory;
  }

  /** Whether only a snapshot's chunks, and no news of the log, can take it further. */
  boolean awaitsRows() {
    return step.kind() == Step.Kind.SNAPSHOT && builder.isAtFirstLink();
  }

  boolean hasStage() {
    return stage != null;
  }

  boolean begun() {
    return reach != Needs.Reach.DOWNLOAD;
  }

  ChainDownload download() {
    return download;
  }

  /** How many slices of work it has done. */
  long slices() {
    return slices;
  }

  long replayedBytes() {
    return builder.logBytes();
  }

  int chunksStaged() {
    return builder.chunksStaged();
  }

  /** Whether it has chunks to come, or waits for log that cannot be had. */
  boolean needsSources() {
    return stage != null ? !builder.loaded() || builder.lacksLog() : download.progress() < 1;
  }
}
