package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Decoder;
import io.tidemark.core.FieldReader;
import io.tidemark.core.FieldWriter;
import java.util.List;

/**
 * A version whose chunks have been written.
 *
 * @param deltas from any of {@link VersionHistory#bases}
 */
public record NewVersion(
    long number, Transfer snapshot, List<Transfer> deltas, long rows, long rowBytes, Terms terms) {
  /** Field 7 is reserved for the digest of a version that is committed with no snapshot. */
  void write(FieldWriter out) {
    out.uint(1, number).message(2, snapshot, Transfer::write).messages(3, deltas, Transfer::write);
    out.uint(4, rows).uint(5, rowBytes).message(6, terms, Terms::write);
  }

  static NewVersion read(FieldReader in) {
    return new NewVersion(
        in.uint(1),
        in.message(2, Transfer::read),
        in.messages(3, Transfer::read),
        in.uint(4),
        in.uint(5),
        in.message(6, Terms::read));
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
