package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.fleet.Continuity;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.store.Scan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions and holds, as publishing sees them. Safe on any thread.
 *
 * <p>Plain getters show what this origin has applied; {@link #sync} brings that up to date. Futures
 * fail with a {@link NotAllowedException} if the state does not allow the request, and with another
 * exception, in a bounded time, if no majority answers. Their effects show in the getters.
 */
public interface Versions extends VersionView {
  /**
   * The code with which the commit of a first version is refused for now, and may be tried again.
   */
  String NOT_LOADED = "not_loaded";

  /** The code of the refusal to wait for what no origin has whole. */
  String TABLE_LOST = "table_lost";

  /** Waits until this origin has applied all that was saved before the call; gives the head. */
  CompletableFuture<Long> sync();

  /**
   * Takes a hold, or renews the one of that name, which keeps its position.
   *
   * @param position from where to keep the log, or {@link Hold#HEAD}; refused if it is dropped
   * @param version whose chain to keep too, with the log since: a number, {@link Hold#LIVE} or
   *     {@link Hold#NO_VERSION}
   */
  CompletableFuture<Hold> hold(
      String name, Hold.Kind kind, long position, long version, Duration lifetime);

  /**
   * Takes or renews a {@link Hold.Kind#PUBLISH} hold for work that reads these manifests. An open
   * download keeps them only at its own node, which for a placed table does not have them.
   */
  default CompletableFuture<Hold> holdForWork(
      String name, long position, List<ChunkId> read, Duration lifetime) {
    return hold(name, Hold.Kind.PUBLISH, position, Hold.NO_VERSION, lifetime);
  }

  /**
   * Takes or renews a hold for a reader of stored chains, which delays neither a move nor the
   * dropping of the log before them.
   */
  default CompletableFuture<Hold> holdChains(
      String name, long position, List<ChunkId> read, Duration lifetime) {
    return holdForWork(name, position, read, lifetime);
  }

  /** What a majority would have free above its reserve if no reader were using the disk. */
  default long lastingSpareBytes() {
    return spareBytes();
  }

  /** Whether the origins keep these manifests for some other reason than a hold of work. */
  default boolean keeps(List<ChunkId> manifests) {
    return true;
  }

  /** Ends a hold, if there is one of that name. */
  CompletableFuture<Void> release(String name);

  Tenures tenures();

  Past past();

  /** See {@link AdoptionState#openedMillis}. */
  long adoptedMillis();

  Continuity continuity();

  /** The least time for which the log is kept. */
  Duration logRetention();

  /**
   * Whether a new version may be stored as this one's chain and a delta. That takes a chain that is
   * whole and has room, and whose snapshot holds no row that is due to leave the disks.
   */
  boolean canExtend(long version);

  /** Whether there is no other origin to mend this one's chunks from. */
  default boolean isAlone() {
    return false;
  }

  /** Whether a {@link #scan} of it need not wait for a load. A retired version may be kept too. */
  boolean isInMemory(long version);

  /** Whether it is in memory, and every change that it has taken there has fitted its row. */
  default boolean isKnownToFit(long version) {
    return false;
  }

  /**
   * The exact state of a version at or past a position, once it is loaded here and a majority of
   * the origins has the same digest for it. The caller closes it. For a retired version that no
   * majority keeps, it is soon refused with {@code version_moved}.
   */
  CompletableFuture<Scan> scan(long version, long atLeast);

  /** The digests of a version that has yet to commit, and of its base, at one position. */
  record Staged(StateDigest next, Digest base) {}

  /**
   * Completes once a majority has reached the same state by a replicated delta from this base. It
   * renews the delta's hold until then, so a caller that gives up cancels it.
   */
  CompletableFuture<Staged> staged(long number, Transfer delta);

  /**
   * Completes once a majority has these manifests and their chunks on disk, where they stay for ten
   * minutes unless committed. Keep their writers open until then.
   *
   * @param base the version whose chain the first of them extends, which is kept and awaited too
   */
  CompletableFuture<Void> replicate(Shipment shipment, List<ChunkId> manifests, long base);

  /** The same for a version's whole chain, its deltas and its edits. */
  default CompletableFuture<Void> replicate(Shipment shipment, NewVersion version) {
    long base = version.link().base();
    return replicate(
        base != 0 && version.terms().rollbackOf() != 0 ? shipment.forRollback() : shipment,
        Stream.of(
                Stream.of(version.link()),
                version.deltas().stream(),
                Stream.ofNullable(version.terms().edits()))
            .flatMap(each -> each)
            .map(Transfer::manifest)
            .distinct()
            .toList(),
        base);
  }

  default CompletableFuture<Void> replicate(Shipment shipment, List<ChunkId> manifests) {
    return replicate(shipment, manifests, Hold.NO_VERSION);
  }

  /**
   * Has the other origins start on a snapshot that is still being written.
   *
   * @param instalments all so far; none to let go of them
   */
  CompletableFuture<?> sendAhead(Shipment shipment, List<ChunkId> instalments);

  /**
   * The shipment under which only this process loads a build, so that one which kills it reaches no
   * other origin's memory. The same one for a placed table, which no origin loads.
   */
  Shipment onTrialHere(Shipment shipment);

  /**
   * Completes once this origin has loaded a version that was replicated on trial, or is not to load
   * it before its commit. A caller that gives up cancels it.
   */
  CompletableFuture<?> tried(long number, Transfer link);

  /**
   * Completes once a replicated version, built at this position, can commit without holding up
   * writes. The first one is live at once, and increments wait until the leader has it in memory.
   */
  CompletableFuture<?> preload(long number, long position);

  /**
   * Publishes a replicated version. Gives the earlier one if its id has been used. Refused with the
   * code {@code version_moved} unless its number is {@link VersionHistory#next()}.
   *
   * @param premises judged in the same entry; null for a rollback
   * @param ticket must be open in that entry, unless it is null
   */
  CompletableFuture<Published> commit(
      NewVersion version, @Nullable Premises premises, @Nullable String ticket);

  /** Fails as the commit of such a build would now, and changes nothing. */
  CompletableFuture<?> trial(Terms terms, Premises premises);
}
