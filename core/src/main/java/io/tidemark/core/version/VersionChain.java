package io.tidemark.core.version;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a version is stored: a snapshot, and the deltas that lead from there to it. A reader replays
 * the log up to each delta's position, and then applies that delta. The versions on the way are
 * never served.
 */
public record VersionChain(Transfer snapshot, List<Transfer> deltas) {
  /** A version that would need more deltas is stored as a snapshot. */
  public static final int MAX_DELTAS = 32;

  public VersionChain {
    deltas = List.copyOf(deltas);
  }

  /** That of a version with a snapshot of its own. */
  public VersionChain(Transfer snapshot) {
    this(snapshot, List.of());
  }

  public static @Nullable VersionChain ofNullable(@Nullable Transfer snapshot) {
    return snapshot == null ? null : new VersionChain(snapshot);
  }

  /** The snapshot and then the deltas. Their positions never fall. */
  public List<Transfer> links() {
    return Stream.concat(Stream.of(snapshot), deltas.stream()).toList();
  }

  public List<ChunkId> manifests() {
    return links().stream().map(Transfer::manifest).toList();
  }

  /** The link whose manifest describes the version. */
  public Transfer last() {
    return deltas.isEmpty() ? snapshot : deltas.getLast();
  }

  /** The size of all chunks as they travel. */
  public long bytes() {
    return links().stream().mapToLong(Transfer::bytes).sum();
  }

  /** Whether a delta from its version can follow. */
  public boolean canTake(Transfer delta) {
    return deltas.size() < MAX_DELTAS && last().position() <= delta.position();
  }

  public VersionChain plus(Transfer delta) {
    return new VersionChain(snapshot, Stream.concat(deltas.stream(), Stream.of(delta)).toList());
  }

  /** Starts from a fresh snapshot of a version on the way, unless that is past the next delta. */
  public VersionChain rebased(long version, Transfer fresh) {
    List<Transfer> rest = deltas.stream().dropWhile(delta -> delta.base() != version).toList();
    return rest.isEmpty()
            || fresh.position() > rest.getFirst().position()
            || fresh.position() < snapshot.position()
        ? this
        : new VersionChain(fresh, rest);
  }

  /** Takes two fields of the message that holds it. */
  public static void write(
      @Nullable VersionChain chain, FieldWriter out, int snapshotField, int deltasField) {
    if (chain != null) {
      out.message(snapshotField, chain.snapshot, Transfer::write);
      out.messages(deltasField, chain.deltas, Transfer::write);
    }
  }

  public static @Nullable VersionChain read(FieldReader in, int snapshotField, int deltasField) {
    Transfer snapshot = in.optionalMessage(snapshotField, Transfer::read);
    return snapshot == null
        ? null
        : new VersionChain(snapshot, in.messages(deltasField, Transfer::read));
  }
}
