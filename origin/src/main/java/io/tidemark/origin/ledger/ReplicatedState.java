package io.tidemark.origin.ledger;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Point;
import io.tidemark.core.Restriction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * State that the origins keep alike beside the log. It is deterministic: it reads no table, clock
 * or disk. The calls never overlap, and must not block.
 */
public interface ReplicatedState {
  /**
   * What every member knows as it applies one command.
   *
   * @param index the Raft entry's; it never falls, and commands in one entry share it
   * @param head the position of the last saved change
   * @param wallMillis the leader's wall clock when it proposed the command; it never falls
   * @param history that of the entry
   * @param unixMillis the time by which tags expire
   */
  record Context(
      UUID logId,
      long index,
      long head,
      long wallMillis,
      Gate gate,
      EpochHistory history,
      long unixMillis) {
    public Context(
        UUID logId, long index, long head, long wallMillis, Gate gate, EpochHistory history) {
      this(logId, index, head, wallMillis, gate, history, wallMillis);
    }

    public Context(UUID logId, long index, long head, long wallMillis) {
      this(logId, index, head, wallMillis, Gate.OPEN, EpochHistory.NONE);
    }

    /** The entry's point; {@link Point#NONE} if an earlier release wrote it. */
    public Point point() {
      return history.head();
    }
  }

  /**
   * Applies a command, perhaps for the second time, and returns its answer. It throws only if this
   * build lacks a feature that the command needs.
   */
  byte[] apply(byte[] command, Context context);

  /** Notes that an epoch begins, before anything else of its first entry is applied. */
  default void epochBegan(EpochHistory history) {}

  /** See {@link io.tidemark.core.Tick#catalog}. */
  default Point catalogPoint() {
    return Point.NONE;
  }

  /** Notes that the batch from this position to the head has an erase or unerase. */
  default void erased(long after, Context context) {}

  /** Notes that Unix time has moved against the ledger's, before that entry's writes. */
  default void downtimeCounted(Context context) {}

  /** Whether it has noted a doubt of the time that has not ended. */
  default boolean doubtsTime() {
    return false;
  }

  /** Notes that a doubt of the time begins or ends, before that entry's writes. */
  default void timeDoubted(boolean inDoubt, Context context) {}

  /** See {@link io.tidemark.core.source.Cursors#lastErasure}. */
  default @Nullable Long lastErasure() {
    return null;
  }

  /** See {@link Proposal.Ticketed}. */
  default boolean isTicketOpen(String ticket, long nowMillis) {
    return true;
  }

  /** A ticket, and the command that ends it. */
  record OpenTicket(String name, long untilMillis, byte[] end) {}

  /** Safe on any thread. */
  default List<OpenTicket> openTickets(long nowMillis) {
    return List.of();
  }

  /** Safe on any thread. */
  default boolean takesCut(byte[] command) {
    return false;
  }

  /** Whether it publishes a followed cluster's table. Safe on any thread. */
  default boolean commitsCopy(byte[] command) {
    return false;
  }

  default boolean hasVersions() {
    return false;
  }

  /**
   * What is remembered of one version's stamp.
   *
   * @param build the version whose table it has, which is an earlier one for a rollback
   * @param offsets that build's; null if it has none
   * @param unknown whether release 0.1 published it, which kept no stamps
   */
  record Stamped(
      long version, long build, @Nullable Map<String, Long> offsets, boolean unknown, String id) {
    boolean names(String source) {
      return offsets != null && offsets.containsKey(source);
    }
  }

  /** Oldest first. Their stamps are whole until this release has published a build. */
  default List<Stamped> versions() {
    return List.of();
  }

  /** {@link CapturedState#NO_VERSION} if none is live. */
  default long liveVersion() {
    return CapturedState.NO_VERSION;
  }

  /** How long ago the live table was built; null if there is none. */
  default @Nullable Long liveAgeMillis(long nowMillis) {
    return null;
  }

  /** The build whose table is live; {@link Long#MAX_VALUE} if none is. */
  default long liveBuild() {
    return Long.MAX_VALUE;
  }

  /** The names of the {@link io.tidemark.core.Features} that the log has enabled. */
  default List<String> features() {
    return List.of();
  }

  /** What operators have stopped. Safe on any thread. */
  default List<Restriction> restrictions() {
    return List.of();
  }

  byte[] snapshot();

  /** Replaces the whole state with a {@link #snapshot()}, perhaps another member's. */
  void restore(byte[] snapshot);

  /** The position after which every member must hold the log. */
  long logAfter();

  /** The position after which the tables in service are replayed from their snapshots. */
  default long replaysAfter() {
    return logAfter();
  }
}
