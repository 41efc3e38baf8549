package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.StateDigest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A version whose chunks have been written.
 *
 * @param link its snapshot, or else the delta by which it extends the chain of that delta's base
 * @param deltas from any of {@link VersionHistory#bases}
 * @param position see {@link Published#position}
 * @param witness for a build with no snapshot: a digest that was worked out from its whole rows,
 *     and that a majority of the origins then reached by the delta
 */
public record NewVersion(
    long number,
    Transfer link,
    List<Transfer> deltas,
    long rows,
    long rowBytes,
    Terms terms,
    long position,
    @Nullable StateDigest witness) {
  public NewVersion(
      long number, Transfer link, List<Transfer> deltas, long rows, long rowBytes, Terms terms) {
    this(number, link, deltas, rows, rowBytes, terms, 0, null);
  }

  public NewVersion witnessed(StateDigest digest) {
    return new NewVersion(number, link, deltas, rows, rowBytes, terms, position, digest);
  }

  /** See {@link Basis#edits}. */
  public NewVersion withEdits(Transfer edits) {
    Terms edited = terms.with(Objects.requireNonNull(terms.basis()).withEdits(edits));
    return new NewVersion(number, link, deltas, rows, rowBytes, edited, edits.position(), witness);
  }

  void write(FieldWriter out) {
    out.uint(1, number).message(2, link, Transfer::write).messages(3, deltas, Transfer::write);
    out.uint(4, rows).uint(5, rowBytes).message(6, terms, Terms::write);
    out.message(7, witness, StateDigest::write).uint(8, position);
  }

  static NewVersion read(FieldReader in) {
    return new NewVersion(
        in.uint(1),
        in.message(2, Transfer::read),
        in.messages(3, Transfer::read),
        in.uint(4),
        in.uint(5),
        in.message(6, Terms::read),
        in.uint(8),
        in.optionalMessage(7, StateDigest::read));
  }

  /** As releases up to 0.3.0 stored it. */
  static NewVersion decode(Decoder in) {
    return new NewVersion(
        in.varint(),
        Transfer.decode(in),
        in.list(Transfer::decode),
        in.varint(),
        in.varint(),
        Terms.decode(in));
  }
}
