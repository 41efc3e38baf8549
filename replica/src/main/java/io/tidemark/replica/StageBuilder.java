package io.tidemark.replica;

import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.Prepared;
import io.tidemark.store.PreparedChunk;
import io.tidemark.store.Stage;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a step's rows into a stage, and replays the log on it, a piece at a time. Of a chain it
 * loads the snapshot, and then each delta at exactly its own position.
 */
final class StageBuilder {
  private static final Logger log = LoggerFactory.getLogger(StageBuilder.class);

  /** So many rows take about 0.1 ms to place, once their code is compiled. */
  static final int FILL_PIECE = 150;

  private static final int MOST_PASSES = 5;

  /** So many chunks may be with workers at once, to be copied. */
  private static final int MOST_COPYING = 6;

  /** Whom it works for. */
  interface Owner {
    /** More can be done. */
    void wake();

    void end(Staging.End how);
  }

  private final ReplicaParts parts;
  private final Step step;
  private final ChainDownload download;
  private final Owner owner;
  private final Replayer replayer;
  private ChunkUnpacker intake;
  private int link;
  private boolean blanked;

  private boolean filling;
  private boolean loaded;
  private int chunksStaged;
  private long forecastBytes = -1;
  private long bytesBefore;

  /** Starts to unpack chunks once it is asked to load. */
  StageBuilder(ReplicaParts parts, Step step, ChainDownload download, Owner owner) {
    this.parts = parts;
    this.step = step;
    this.download = download;
    this.owner = owner;
    replayer = new Replayer(parts, step.commit(), owner::wake);
    intake = unpacker();
    loaded = step.kind() == Step.Kind.ROLLBACK;
  }

  private ChunkUnpacker unpacker() {
    return new ChunkUnpacker(
        parts, download, link, owner::wake, error -> owner.end(Staging.Failed.by(error)));
  }

  /** The link at whose position the stage starts. */
  Manifest.Table startOf(List<Manifest> manifests) {
    return Objects.requireNonNull(
        manifests.stream()
            .filter(each -> !fitsAnywhere(each))
            .findFirst()
            .orElse(manifests.getLast())
            .table());
  }

  /**
   * A rollback's link is empty, and has the old position of the chain that it extends. Only a stage
   * that is checked against each link's digest needs to stand there.
   */
  private boolean fitsAnywhere(Manifest manifest) {
    return step.kind() == Step.Kind.DELTA && Footprint.compactBytes(manifest) == 0;
  }

  /** The manifests have come. */
  void startWith(List<Manifest> manifests) {
    Manifest.Table start = startOf(manifests);
    replayer.startAt(start.chain());
    replayer.cursors().loaded(manifests.getLast().cursors(), false, start.position());
  }

  /**
   * Does one piece of loading, and beside it one of replaying the shards that have come. Tells
   * whether more can follow at once.
   *
   * @param goal how far the whole stage is to be replayed, as far as is known yet
   */
  boolean load(Stage staged, LongSupplier goal) {
    boolean replayed = false;
    if (link == 0 && step.whole() && download.groups().equals(parts.table().groups())) {
      long until =
          replayer.hasAllItsLog() ? 0 : step.deltas().isEmpty() ? goal.getAsLong() : firstDeltaAt();
      if (replayer.hasPass() || replayer.isInPass(staged, until, comingBytes())) {
        replayed = replayer.advancePass(staged, until, false);
      }
    }
    return load(staged) || replayed;
  }

  private long firstDeltaAt() {
    List<Manifest> manifests = download.manifests().resultNow();
    long position = Objects.requireNonNull(manifests.get(1).table()).position();
    if (parts.feed().catalog() == null) {
      return 0;
    }
    return step.kind() == Step.Kind.CHECKPOINT
        ? Math.min(position, parts.feed().heldThrough(startOf(manifests).position()))
        : position;
  }

  /** The memory that the chunks which have yet to be placed will take. */
  private long comingBytes() {
    if (forecastBytes < 0) {
      forecastBytes = Footprint.memoryBytes(download.forecast());
      bytesBefore = parts.table().memoryBytes();
    }
    return Math.max(0, bytesBefore + forecastBytes - parts.table().memoryBytes());
  }

  /** Does one piece of loading, and tells whether another can follow at once. */
  private boolean load(Stage staged) {
    List<Manifest> manifests = download.manifests().resultNow();
    Manifest.Table to = Objects.requireNonNull(manifests.get(link).table());
    boolean anywhere = fitsAnywhere(manifests.get(link));
    if (link > 0 && !anywhere && (staged.position() < to.position() || replayer.hasPass())) {
      return replayToDelta(staged, to.position());
    }
    Decoder.require(
        anywhere || link == 0 || (staged.position() == to.position() && chain() == to.chain()),
        "the log does not lead to its next delta");
    if (!blanked) {
      blanked = true;
      filling = startBlanking(staged);
    }
    int copying = staged.linkCopies();
    if (!filling && copying >= (intake.exhausted() ? 1 : MOST_COPYING)) {
      return false;
    }
    Prepared chunk = filling ? null : intake.poll(staged::isCopying);
    if (chunk != null) {
      start(staged, chunk);
      filling = true;
      return true;
    }
    if (filling) {
      if (awaitsWorkers(staged)) {
        return false;
      }

      filling = staged.fill(FILL_PIECE);
      if (!filling) {
        awaitsWorkers(staged); // A snapshot's chunk may now be copied.
      }

      return true;
    }
    if (!intake.exhausted()) {
      return false;
    }
    finishLink(staged, to);
    return true;
  }

  /** The shards of the groups that it does not load are replaced too, by empty ones. */
  private boolean startBlanking(Stage staged) {
    if (step.derived() || download.groups().isAll()) {
      return false;
    }
    staged.startReplacing(
        parts.table().prepare(new RowChunk(0, Shards.COUNT, new byte[0])),
        shard -> (step.whole() || step.shards().get(shard)) && !download.groups().hasShard(shard));
    return true;
  }

  /** Nothing is planned while a checkpoint loads, so it must not wait for a source. */
  private boolean replayToDelta(Stage staged, long position) {
    if (step.kind() == Step.Kind.CHECKPOINT && parts.feed().catalog() == null) {
      return false;
    }
    Decoder.require(
        step.kind() != Step.Kind.CHECKPOINT
            || parts.feed().heldThrough(staged.position()) >= position,
        "the log between its snapshot and its deltas is not on the disk");
    return replay(staged, position);
  }

  private void start(Stage staged, Prepared chunk) {
    chunksStaged++;
    if (link == 0 && step.kind() != Step.Kind.DELTA) {
      staged.startReplacing(
          chunk, shard -> step.shards().get(shard) && download.groups().hasShard(shard));
    } else if (!(chunk instanceof PreparedChunk delta)) {
      throw new MalformedException("an image is no delta");
    } else if (link > 0) {
      staged.startAmending(delta);
    } else {
      staged.startOverlaying(delta);
    }
  }

  private void finishLink(Stage staged, Manifest.Table to) {
    if (link == 0 && step.whole()) {
      if (!download.isImage(0)) {
        parts.served().costs().loaded(to.rowBytes(), intake.workNanos());
      }
      List<Manifest.Chunk> chunks = download.manifests().resultNow().getFirst().chunks();
      parts
          .served()
          .costs()
          .stored(to.rowBytes(), chunks.stream().mapToLong(Manifest.Chunk::bytes).sum());
    }
    loaded = link == step.deltas().size();
    staged.awaitDeltas(!loaded);
    if (step.whole() && !addsUp(staged, to)) {
      owner.end(link == 0 ? new Staging.Unsound() : new Staging.Mismatched());
    } else if (!loaded) {
      log.info("loaded link {} of {}, at position {}", link + 1, step.describe(), to.position());
      link++;
      intake = unpacker();
    }
  }

  /** A slice of an earlier release's snapshot is checked by the next agreed digest instead. */
  private boolean addsUp(Stage staged, Manifest.Table to) {
    Groups groups = download.groups();
    Digest stated = to.digestOf(groups);
    return stated == null || staged.loadedAs(stated, groups);
  }

  /** Replays some of the log up to a position, and tells whether it could. */
  boolean replay(Stage staged, long goal) {
    return replayer.advance(staged, goal);
  }

  /**
   * Whether a pass of the log is under way, once it has begun one if that is worth it. It may stop
   * anywhere short of the goal, and does not chase one that keeps moving.
   */
  boolean isInPass(Stage staged, long goal) {
    staged.seal();
    return replayer.hasPass()
        || (replayer.passesToGoal() < MOST_PASSES && replayer.isInPass(staged, goal, 0));
  }

  /** Does a piece of that pass, and tells whether another can follow at once. */
  boolean advancePass(Stage staged, long goal) {
    return replayer.advancePass(staged, goal, true);
  }

  boolean hasPass() {
    return replayer.hasPass();
  }

  /** See {@link Replayer#progress}. */
  long progress(Stage staged) {
    return replayer.progress(staged);
  }

  /** The last manifest's, carried on by the log that it has replayed. */
  CursorTracker cursors() {
    return replayer.cursors();
  }

  /** Gives the stage's tasks to workers, and tells whether it must wait for them. */
  boolean awaitsWorkers(Stage staged) {
    long endNanos = parts.env().clock().nanos() + Staging.SLICE_NANOS;
    for (Runnable task; (task = staged.nextTask()) != null; ) {
      CompletableFuture.runAsync(task, parts.budget()::work)
          .whenCompleteAsync(
              (_, error) -> {
                if (error == null) {
                  owner.wake();
                } else {
                  owner.end(Staging.Failed.by(error));
                }
              },
              parts.env().loop());
      // Each may have to start a thread. The rest go with a later piece.
      if (parts.env().clock().nanos() > endNanos) {
        owner.wake();
        break;
      }
    }
    return staged.awaitsTask();
  }

  void close() {
    intake.close();
    replayer.close();
  }

  /** Whether the stage has all its rows. */
  boolean loaded() {
    return loaded;
  }

  boolean isAtFirstLink() {
    return link == 0 && !loaded;
  }

  /** The hash chain at the position to which it has brought the stage. */
  long chain() {
    return replayer.chain();
  }

  /** The size of the log that it has replayed. */
  long logBytes() {
    return replayer.bytes();
  }

  int chunksStaged() {
    return chunksStaged;
  }

  /** Whether it waits for log that cannot be had. */
  boolean lacksLog() {
    return replayer.lacksLog();
  }
}
