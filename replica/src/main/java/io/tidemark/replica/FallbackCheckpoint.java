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
 * did not fit, and keeps the host from dropping it for the same again and again.
 */
final class FallbackCheckpoint {
  /** Whether the disk could bring the table back. */
  enum State {
    OPEN,
    COMING,
    CLOSED
  }

  /** A snapshot that should have fitted gets another try after this, and twice that, and so on. */
  private static final Duration FIRST_PAUSE = Duration.ofMinutes(2);

  private final ReplicaParts parts;
  private final Table table;
  private final Keeper keeper;
  private boolean due;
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

  /** The step that restores the dropped table; null if none is due. */
  @Nullable Step step() {
    VersionChain kept = due ? checkpoint() : null;
    taken = kept == null ? null : stepTo(kept).committedIn(parts.served().commit());
    return taken;
  }

  /** The catalog can say nothing of another history's versions. */
  private Step stepTo(VersionChain kept) {
    return parts.served().foreign()
        ? Step.checkpoint(kept.manifests())
        : Step.chain(table.version(), kept);
  }

  boolean isDue() {
    return due;
  }

  /** Whether this step restores the table. No other node need have its chunks. */
  boolean is(Step step) {
    return due && step.equals(taken);
  }

  /** The version that is being loaded may no longer be served. */
  void calledOff() {
    due |= parts.state().emptied() && parts.state().readers().warned();
  }

  void ended(Staging staging, Staging.End end) {
    if (end instanceof Staging.Switched || staging.step().equals(taken)) {
      due = false;
    } else if (parts.state().emptied()
        && (end instanceof Staging.Vetoed || end instanceof Staging.Unsound)) {
      due = true;
    } else if (parts.state().emptied()
        && end instanceof Staging.Cramped
        && staging.step().whole()) {
      due = true;
      pauseNanos =
          staging.step().manifests().equals(overflowed) ? 2 * pauseNanos : FIRST_PAUSE.toNanos();
      overflowed = staging.step().manifests();
      overflowedAtNanos = parts.env().clock().nanos();
      triedCapBytes = table.memoryCapBytes();
      Manifest snapshot = staging.download().forecast();
      if (!table.hasRoomInstead(snapshot)) {
        tooLargeBytes = Math.min(tooLargeBytes, Footprint.memoryBytes(snapshot));
      }
    }
  }
}
