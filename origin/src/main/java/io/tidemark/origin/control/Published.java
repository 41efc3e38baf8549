package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Point;
import io.tidemark.core.VersionId;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.core.version.VersionState;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version and what has become of it.
 *
 * @param commit see {@link VersionId}
 * @param position that at which a rollback or a build of changed rows was made; otherwise 0
 * @param rows at the time of publishing, as is {@code rowBytes}
 * @param chain how it is stored; null once it has been cleaned up
 * @param note why it was halted, or why the leader has paused it; otherwise empty
 * @param statusMillis when it took its present status
 */
public record Published(
    long number,
    Terms terms,
    Point commit,
    long publishedMillis,
    long position,
    long rows,
    long rowBytes,
    @Nullable VersionChain chain,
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

    /** As the catalog states it. */
    VersionState state(boolean rolledBack) {
      return switch (this) {
        case QUEUED -> VersionState.QUEUED;
        case ROLLING -> VersionState.ROLLING;
        case LIVE -> rolledBack ? VersionState.ROLLED_BACK : VersionState.LIVE;
        case RETIRED -> rolledBack ? VersionState.ROLLED_BACK : VersionState.RETIRED;
        case HALTED -> VersionState.HALTED;
        case WITHDRAWN -> VersionState.WITHDRAWN;
      };
    }

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The one that its chain starts from, which may be an earlier version's. */
  public @Nullable Transfer snapshot() {
    return chain == null ? null : chain.snapshot();
  }

  public boolean isChangedOnly() {
    Basis basis = terms.basis();
    return basis != null && basis.isChangedOnly();
  }

  /** Those of its chain. */
  public List<ChunkId> manifests() {
    return chain == null ? List.of() : chain.manifests();
  }

  /** Its deltas, and a rollback's empty one from the version that it restores, while that lasts. */
  List<Transfer> deltasAndLink() {
    long restored = terms.rollbackOf();
    return restored == 0
            || chain == null
            || chain.last().base() != restored
            || deltas.stream().anyMatch(delta -> delta.base() == restored)
        ? deltas
        : Stream.concat(deltas.stream(), Stream.of(chain.last())).toList();
  }

  Published with(Status newStatus, long nowMillis, String newNote) {
    return new Published(
        number,
        terms,
        commit,
        publishedMillis,
        position,
        rows,
        rowBytes,
        chain,
        deltas,
        newStatus,
        nowMillis,
        newNote);
  }

  Published with(@Nullable VersionChain newChain, List<Transfer> newDeltas) {
    return new Published(
        number,
        terms,
        commit,
        publishedMillis,
        position,
        rows,
        rowBytes,
        newChain,
        newDeltas,
        status,
        statusMillis,
        note);
  }

  Published with(Basis basis) {
    return new Published(
        number,
        terms.with(basis),
        commit,
        publishedMillis,
        position,
        rows,
        rowBytes,
        chain,
        deltas,
        status,
        statusMillis,
        note);
  }

  void write(FieldWriter out) {
    out.uint(1, number).message(2, terms, Terms::write).uint(3, publishedMillis);
    out.uint(4, rows).uint(5, rowBytes);
    VersionChain.write(chain, out, 6, 12);
    out.messages(7, deltas, Transfer::write).constant(8, status).uint(9, statusMillis);
    out.string(10, note).message(11, commit::write).uint(13, position);
  }

  static Published read(FieldReader in) {
    return new Published(
        in.uint(1),
        in.message(2, Terms::read),
        in.message(11, Point::read),
        in.uint(3),
        in.uint(13),
        in.uint(4),
        in.uint(5),
        VersionChain.read(in, 6, 12),
        in.messages(7, Transfer::read),
        in.constant(8, Status.values()),
        in.uint(9),
        in.string(10));
  }

  /** As releases up to 0.3.0 stored it. */
  static Published decode(Decoder in) {
    long number = in.varint();
    Terms terms = Terms.decode(in);
    long publishedMillis = in.varint();
    return new Published(
        number,
        terms,
        VersionId.committedAt(publishedMillis),
        publishedMillis,
        0,
        in.varint(),
        in.varint(),
        VersionChain.ofNullable(in.optional(Transfer::decode)),
        in.list(Transfer::decode),
        in.constant(Status.values()),
        in.varint(),
        in.string());
  }
}
