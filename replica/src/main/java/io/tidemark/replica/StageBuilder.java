package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.core.Digest;
import io.tidemark.core.Groups;
import io.tidemark.core.Manifest;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.store.PreparedChunk;
import io.tidemark.store.Stage;
import java.util.ArrayList;
import java.util.Objects;

/**
 * Puts a step's rows into a stage, and replays the log on it, a piece at a time. Of a chain it
 * loads the snapshot, and then each delta at exactly its own position.
 */
final class StageBuilder {
  // Rows, changes and edits that each take about 0.1 ms, once their code is compiled.
  static final int FILL_PIECE = 150;
  private static final int REPLAY_PIECE = 100;
  private static final int MERGE_PIECE = 15;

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
  private final LogReader reader;
  private ChunkUnpacker intake;
  private int link;
  private boolean blanked;
  private boolean filling;
  private boolean loaded;
  private int chunksStaged;
  private long logBytes;
  private long chain;

  /** Starts to unpack chunks once it is asked to load. */
  StageBuilder(ReplicaParts parts, Step step, ChainDownload download, Owner owner) {
    this.parts = parts;
    this.step = step;
    this.download = download;
    this.owner = owner;
    reader = new LogReader(parts.env(), parts.feed(), owner::wake);
    intake = unpacker();
    loaded = step.kind() == Step.Kind.ROLLBACK;
  }

  private ChunkUnpacker unpacker() {
    return new ChunkUnpacker(
        parts,
        download.link(link),
        download.groups(),
        owner::wake,
        error -> owner.end(Staging.Failed.by(error)));
  }

  /** Does one piece of loading, and tells whether another can follow at once. */
  boolean load(Stage staged) {
    Manifest.Table to = Objects.requireNonNull(download.manifests().resultNow().get(link).table());
    if (link == 0) {
      chain = to.chain();
    } else if (staged.position() < to.position()) {
      return replayToDelta(staged, to.position());
    }
    Decoder.require(
        staged.position() == to.position() && chain == to.chain(),
        "the log does not lead to its next delta");
    if (!blanked) {
      blanked = true;
      filling = startBlanking(staged);
    }
    PreparedChunk chunk = filling ? null : intake.poll();
    if (chunk != null) {
      start(staged, chunk);
    }
    if (filling || chunk != null) {
      filling = staged.fill(FILL_PIECE);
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
    if (parts.feed().catalog() == null) {
      return false;
    }
    Decoder.require(
        step.kind() != Step.Kind.CHECKPOINT
            || parts.feed().heldThrough(staged.position()) >= position,
        "the log between its snapshot and its deltas is not on the disk");
    return replay(staged, position);
  }

  private void start(Stage staged, PreparedChunk chunk) {
    chunksStaged++;
    if (link > 0) {
      staged.startAmending(chunk);
    } else if (step.kind() == Step.Kind.DELTA) {
      staged.startOverlaying(chunk);
    } else {
      staged.startReplacing(
          chunk, shard -> step.shards().get(shard) && download.groups().hasShard(shard));
    }
  }

  private void finishLink(Stage staged, Manifest.Table to) {
    loaded = link == step.deltas().size();
    staged.awaitDeltas(!loaded);
    if (step.whole() && !addsUp(staged, to)) {
      owner.end(link == 0 ? new Staging.Unsound() : new Staging.Mismatched());
    } else if (!loaded) {
      link++;
      intake = unpacker();
    }
  }

  /** A slice of an earlier release's snapshot is checked by the next agreed digest instead. */
  private boolean addsUp(Stage staged, Manifest.Table to) {
    Groups groups = download.groups();
    Digest stated = to.digestOf(groups);
    return stated == null
        || (groups.isAll()
            ? staged.loadedAs(stated)
            : stated.equals(staged.groupDigests().of(groups)));
  }

  /** Replays the batches at hand as one step, so that a hot row is written once for them all. */
  boolean replay(Stage staged, long goal) {
    var changes = new ArrayList<Change>();
    long through = staged.position();
    long linked = chain;
    long bytes = 0;
    for (var slice = new Slice(REPLAY_PIECE); !slice.full() && through < goal; ) {
      Batch batch = reader.next(through);
      if (batch == null) {
        break;
      }
      Decoder.require(batch.chainBefore() == linked, "the log does not continue its snapshot");
      slice.add(batch);
      changes.addAll(batch.changes());
      bytes += batch.packed().length;
      linked = batch.chain();
      through = batch.through();
    }
    if (changes.isEmpty()) {
      return false;
    }
    Decoder.require(through <= goal, Staging.OFF_THE_TABLE);
    staged.replay(changes, through);
    chain = linked;
    logBytes += bytes;
    return true;
  }

  /** Merges some waiting edits into a level stage, and tells whether any are left. */
  boolean merge(Stage staged) {
    return staged.work(MERGE_PIECE);
  }

  /** Whether the stage has all its rows. */
  boolean loaded() {
    return loaded;
  }

  /** The hash chain at the position to which it has brought the stage. */
  long chain() {
    return chain;
  }

  /** The size of the log that it has replayed. */
  long logBytes() {
    return logBytes;
  }

  int chunksStaged() {
    return chunksStaged;
  }

  /** Whether it waits for log that cannot be had. */
  boolean lacksLog() {
    return reader.failing();
  }
}
