package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings back a table that was dropped for a snapshot which then was vetoed, unsound or halted, or
 * did not fit, or lacks its log, and keeps the host from dropping it for the same again and again.
 * The table comes from the disk if that has it, and otherwise from other nodes.
 */
final class FallbackCheckpoint {
  /** Whether the disk could bring the table back. */
  enum State {
    OPEN,
    COMING,
    CLOSED
  }

  /** Where the dropped table is to come from. Each leads to the next once it has failed. */
  private enum Source {
    DISK,
    NETWORK,
    NONE
  }

  /** A snapshot that should have fitted gets another try after this, and twice that, and so on. */
  private static final Duration FIRST_PAUSE = Duration.ofMinutes(2);

  private final ReplicaParts parts;
  private final Table table;
  private final Keeper keeper;
  private Source source = Source.NONE;
  private @Nullable Step taken;
  private List<ChunkId> overflowed = List.of();
  private long overflowedAtNanos;
  private long pauseNanos;

  /** The cap of the last try that did not fit. Other tables or files may leave it more since. */
  private long triedCapBytes;

  /** The least forecast of a snapshot near the cap that did not fit in the table's place. */
  private long tooLargeBytes = Long.MAX_VALUE;

  FallbackCheckpoint(ReplicaParts parts, Keeper keeper) {
    this.parts = parts;
    this.table = parts.table();
    this.keeper = keeper;
  }

  Keeper keeper() {
    return keeper;
  }

  /** Whether the origins offer the table's version. */
  boolean isOffered() {
    Catalog catalog = parts.feed().catalog();
    return catalog != null
        && catalog.version(table.version()).map(Catalog.Version::chain).isPresent();
  }

  /** Has a checkpoint written if there is none that would do. */
  State prepare() {
    if (checkpoint() != null) {
      return State.OPEN;
    }
    return keeper.checkpointSoon() ? State.COMING : State.CLOSED;
  }

  /** The disk's log always trails a table that moves, but the origins then have what it lacks. */
  private @Nullable VersionChain checkpoint() {
    Catalog catalog = parts.feed().catalog();
    VersionChain kept = keeper.checkpointOf(table.version());
    if (parts.served().foreign()) {
      // Its log is set aside for an adoption, but such a table stands still.
      return kept != null && kept.snapshot().position() == table.position() ? kept : null;
    }
    return kept != null && catalog != null && kept.snapshot().position() >= catalog.logAfter()
        ? kept
        : keeper.checkpointOfTable();
  }

  /** Whether this snapshot could fit in the table's place, by its size and by earlier tries. */
  boolean worthTrying(List<ChunkId> manifests, Manifest snapshot) {
    boolean roomier = table.memoryCapBytes() - triedCapBytes > triedCapBytes / 10;
    if (table.hasRoomInstead(snapshot)) {
      return roomier
          || !manifests.equals(overflowed)
          || parts.env().clock().nanos() - overflowedAtNanos > pauseNanos;
    }
    return table.mayHaveRoomInstead(snapshot)
        && (roomier || Footprint.memoryBytes(snapshot) < tooLargeBytes);
  }

  /**
   * The step that restores the dropped table; null if none is due.
   *
   * @param offered the snapshot of its version that other nodes should have, if any
   */
  @Nullable Step step(@Nullable Step offered) {
    VersionChain kept = source == Source.DISK ? checkpoint() : null;
    if (kept == null && isDue()) {
      source = offered == null ? Source.NONE : Source.NETWORK;
    }
    if (kept != null) {
      taken = stepTo(kept).committedIn(parts.served().commit());
    } else {
      taken = isDue() ? offered : null;
    }
    return taken;
  }

  /** The catalog can say nothing of another history's versions. */
  private Step stepTo(VersionChain kept) {
    return parts.served().foreign()
        ? Step.checkpoint(kept.manifests())
        : Step.chain(table.version(), kept);
  }

  boolean isDue() {
    return source != Source.NONE;
  }

  /** Whether this step restores the table from the disk. No other node need have its chunks. */
  boolean is(Step step) {
    return source == Source.DISK && step.equals(taken);
  }

  /** The version that is being loaded may no longer be served. */
  void calledOff() {
    if (!isDue() && parts.state().emptied() && parts.state().readers().warned()) {
      source = Source.DISK;
    }
  }

  /** An emptied table gets nothing more of this step. Tells whether another is to be tried. */
  boolean stalled(Step step) {
    Source before = source;
    if (isDue() && step.equals(taken)) {
      source = source == Source.NETWORK ? Source.NONE : source;
    } else if (parts.state().readers().warned()
        && !parts.hearsOrigins()
        && keeper.checkpointOfTable() != null) {
      source = Source.DISK;
    }
    return source != before;
  }

  void ended(Staging staging, Staging.End end) {
    if (end instanceof Staging.Switched) {
      source = Source.NONE;
    } else if (staging.step().equals(taken)) {
      boolean lost = source == Source.DISK && end instanceof Staging.Failed;
      source = lost ? Source.NETWORK : Source.NONE;
    } else if (parts.state().emptied()
        && (end instanceof Staging.Vetoed || end instanceof Staging.Unsound)) {
      source = Source.DISK;
    } else if (parts.state().emptied()
        && (end instanceof Staging.Cramped || end instanceof Staging.Mismatched)
        && staging.step().whole()) {
      source = Source.DISK;
      pauseNanos =
          staging.step().manifests().equals(overflowed) ? 2 * pauseNanos : FIRST_PAUSE.toNanos();
      overflowed = staging.step().manifests();
      overflowedAtNanos = parts.env().clock().nanos();
      triedCapBytes = table.memoryCapBytes();
      Manifest snapshot = staging.download().forecast();
      if (end instanceof Staging.Cramped && !table.hasRoomInstead(snapshot)) {
        tooLargeBytes = Math.min(tooLargeBytes, Footprint.memoryBytes(snapshot));
      }
    }
  }
}
