package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.CursorMove;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.codec.Decoder;
import io.tidemark.store.Stage;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the log on a stage. A backlog goes in {@linkplain ReplayPass passes}, on workers. The
 * loop itself takes the last few changes, and all of them if the memory cap leaves no room for a
 * pass.
 */
final class Replayer implements ReplayPass.Witness {
  private static final Logger log = LoggerFactory.getLogger(Replayer.class);

  /** A step on the loop has about so many changes that concern the stage. */
  private static final int STEP_CHANGES = 300;

  /** And at most about so many of the log, as each must be looked at. */
  private static final int STEP_LOG_CHANGES = 4000;

  /** The goal moves on during a pass. The loop closes a gap of up to so many least passes. */
  private static final int CLOSING_PASSES = 8;

  /** A pass takes at most this part of the table's memory, but may take so many bytes. */
  private static final int TABLE_SHARE = 8;

  /**
   * For a first load, which has no other version beside it. A second pass must wait for its end.
   */
  private static final int FIRST_TABLE_SHARE = 3;

  private static final long SMALL_PASS_BYTES = 32 << 20;
  private static final long LEAST_PASS_BYTES = 1 << 20;

  private final ReplicaParts parts;
  private final EpochHistory commit;
  private final Runnable wake;
  private final LogReader reader;
  private final CursorTracker cursors;
  private @Nullable ReplayPass pass;
  private boolean closing;
  private int passesToGoal;

  /** A pass that started here took nothing, though the log could be read. */
  private long barrenAt = -1;

  private long chain;
  private long bytes;

  /** {@code commit} is the history of the staged version's commit. */
  Replayer(ReplicaParts parts, EpochHistory commit, Runnable wake) {
    this.parts = parts;
    this.commit = commit;
    this.wake = wake;
    reader = new LogReader(parts.env(), parts.feed(), wake);
    cursors = new CursorTracker(reader);
  }

  /** The stage has this hash chain, and nothing has been replayed. */
  void startAt(long firstChain) {
    chain = firstChain;
  }

  /** Brings the stage closer to a position, and tells whether it could. */
  boolean advance(Stage staged, long goal) {
    staged.seal();
    if (isInPass(staged, goal, 0)) {
      return advancePass(staged, goal, true);
    }
    try {
      return step(staged, goal);
    } finally {
      reader.turn().release();
    }
  }

  /**
   * Whether a pass is under way, once it has begun one if the way to the goal is worth it.
   *
   * @param comingBytes the memory that the stage has yet to take for its chunks
   */
  boolean isInPass(Stage staged, long goal, long comingBytes) {
    long least = parts.settings().passFromChanges() * (closing ? CLOSING_PASSES : 1);
    if (pass != null
        || goal - staged.position() <= least
        || staged.position() == barrenAt
        || reader.failing()) {
      return pass != null;
    }
    long tableBytes = parts.table().memoryBytes() + comingBytes;
    // The rows may grow by as much again, and the table that is served goes on changing too.
    long roomBytes = (parts.table().memoryCapBytes() / 20 * 19 - tableBytes) / 3;
    if (roomBytes >= LEAST_PASS_BYTES) {
      int share = parts.table().loaded() ? TABLE_SHARE : FIRST_TABLE_SHARE;
      long most = Math.min(roomBytes, Math.max(SMALL_PASS_BYTES, tableBytes / share));
      pass =
          new ReplayPass(
              parts, staged.startReplay(), reader, staged.position(), chain, most, this, wake);
    }
    return pass != null;
  }

  /**
   * Does a piece of the pass under way, and tells whether another can follow at once.
   *
   * @param loaded whether the stage has all its chunks, so that the pass may end
   */
  boolean advancePass(Stage staged, long goal, boolean loaded) {
    ReplayPass current = Objects.requireNonNull(pass);
    if (!current.replay().isLinked()) {
      return current.advance(goal);
    }
    reader.turn().release();
    long from = staged.position();
    if (loaded && current.replay().finish(StageBuilder.FILL_PIECE * 8)) {
      pass = null;
      closing = current.reachedGoal();
      passesToGoal += closing ? 1 : 0;
      barrenAt = staged.position() == from && !reader.failing() ? from : -1;
      log.debug("replayed from position {} to {} in one pass", from, staged.position());
      parts.served().costs().replayedOnWorkers(current.replay().changes(), current.workerNanos());
    }
    return loaded;
  }

  private boolean step(Stage staged, long goal) {
    var changes = new ArrayList<Change>();
    var batches = new ArrayList<BatchIndex>();
    var limit = new UnpackLimit(STEP_LOG_CHANGES);
    long through = staged.position();
    long linked = chain;
    for (Batch batch;
        !limit.full()
            && changes.size() < STEP_CHANGES
            && through < goal
            && (batch = reader.next(through)) != null; ) {
      Decoder.require(batch.chainBefore() == linked, "the log does not continue its snapshot");
      Decoder.require(batch.through() <= goal, Staging.OFF_THE_TABLE);
      limit.add(batch);
      batches.add(BatchIndex.of(batch));
      staged.pick(batches.getLast(), changes);
      linked = batch.chain();
      through = batch.through();
    }
    if (!batches.isEmpty()) {
      staged.replay(changes, through);
      batches.forEach(batch -> taken(batch.batch(), batch.move()));
    }
    return !batches.isEmpty();
  }

  @Override
  public boolean admits(CursorMove move) {
    return !Served.partsFrom(commit, move.stated());
  }

  @Override
  public void taken(Batch batch, CursorMove move) {
    chain = batch.chain();
    bytes += batch.packed().length;
    parts.table().timeIsAtLeast(move.time());
    cursors.applied(batch, move);
  }

  /** The hash chain at the position to which it has brought the stage, if it is in no pass. */
  long chain() {
    return chain;
  }

  /** The size of the log that it has read. */
  long bytes() {
    return bytes;
  }

  /** Whichever cursors it was given, carried on by that log. */
  CursorTracker cursors() {
    return cursors;
  }

  /** The stage's position, or one that moves steadily from there while a pass is under way. */
  long progress(Stage staged) {
    return pass == null ? staged.position() : pass.progress();
  }

  /** Whether a pass is under way that no goal can alter any more. */
  boolean hasAllItsLog() {
    return pass != null && !pass.isReading();
  }

  boolean hasPass() {
    return pass != null;
  }

  /** How many passes have ended where their goal then was. */
  int passesToGoal() {
    return passesToGoal;
  }

  /** Whether it waits for log that cannot be had. */
  boolean lacksLog() {
    return reader.failing();
  }

  /** Gives up its turn. It can go on afterwards. */
  void close() {
    reader.turn().leave();
    closing = false;
  }
}
