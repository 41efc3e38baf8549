package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One version and what has become of it.
 *
 * @param rows at the time of publishing, as is {@code rowBytes}
 * @param snapshot its newest; null once it has been cleaned up
 * @param note why it was halted, or why the leader has paused it; otherwise empty
 * @param statusMillis when it took its present status
 */
public record Published(
    long number,
    Terms terms,
    long publishedMillis,
    long rows,
    long rowBytes,
    @Nullable Transfer snapshot,
    List<Transfer> deltas,
    Status status,
    long statusMillis,
    String note) {
  /**
   * A version goes from queued through rolling and live to retired. One that is stopped on the way
   * is halted while some subscribers may serve it, and withdrawn after.
   */
  public enum Status {
    QUEUED,
    ROLLING,
    LIVE,
    RETIRED,
    HALTED,
    WITHDRAWN;

    /** Whether the origins keep the version's table in memory. */
    public boolean inService() {
      return this != RETIRED && this != WITHDRAWN;
    }

    public boolean stopped() {
      return this == HALTED || this == WITHDRAWN;
    }

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  Published with(Status newStatus, long nowMillis, String newNote) {
    return new Published(
        number,
        terms,
        publishedMillis,
        rows,
        rowBytes,
        snapshot,
        deltas,
        newStatus,
        nowMillis,
        newNote);
  }

  Published with(@Nullable Transfer newSnapshot, List<Transfer> newDeltas) {
    return new Published(
        number,
        terms,
        publishedMillis,
        rows,
        rowBytes,
        newSnapshot,
        newDeltas,
        status,
        statusMillis,
        note);
  }

  Published with(Basis basis) {
    return new Published(
        number,
        terms.with(basis),
        publishedMillis,
        rows,
        rowBytes,
        snapshot,
        deltas,
        status,
        statusMillis,
        note);
  }

  void encode(Encoder out) {
    terms.encode(out.varint(number));
    out.varint(publishedMillis).varint(rows).varint(rowBytes).optional(snapshot, Transfer::encode);
    out.list(deltas, Transfer::encode).constant(status).varint(statusMillis).string(note);
  }

  static Published decode(Decoder in) {
    return new Published(
        in.varint(),
        Terms.decode(in),
        in.varint(),
        in.varint(),
        in.varint(),
        in.optional(Transfer::decode),
        in.list(Transfer::decode),
        in.constant(Status.values()),
        in.varint(),
        in.string());
  }
}
