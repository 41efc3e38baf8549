package io.tidemark.publish.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.PartitionedBlock;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.HeldRow;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.TagList;
import io.tidemark.publish.rows.EncodedRow;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks the records of the segments of an {@link UploadBlock}. */
final class UploadRecords {
  private static final UploadBlock.Kind[] KINDS = UploadBlock.Kind.values();

  private byte[] records = {};
  private Decoder in = new Decoder(records);
  private @Nullable NameTable names;
  private final Encoder text = new Encoder(0);
  private final TagList parts = new TagList();

  private long textBytes;
  private int file;
  private long line;
  private UploadBlock.Kind kind = UploadBlock.Kind.ROW;
  private @Nullable HeldRow held;
  private @Nullable Digest hash;
  private long print;
  private boolean deletes;

  void reset(byte[] segment, NameTable known) {
    names = known;
    textBytes = 0;
    records = Arrays.copyOf(segment, segment.length + RowLayout.SLACK_BYTES);
    in = new Decoder(records, 0, segment.length);
  }

  boolean next() {
    if (!in.hasMore()) {
      return false;
    }
    file = in.upTo(Integer.MAX_VALUE);
    line = in.varint();
    kind = in.constant(KINDS);
    hash = null;
    print = kind == UploadBlock.Kind.PRINT ? in.i64() : 0;
    held =
        switch (kind) {
          case ROW -> hold(in.count());
          case PRINT -> null;
          case DELETION -> EncodedRow.ofKey(in.bytes()).held();
          case NAMED -> named(in.bytes());
        };
    deletes = kind == UploadBlock.Kind.NAMED && in.bool();
    return true;
  }

  private HeldRow hold(int length) {
    var row = HeldRow.of(records, in.skip(length), length, names);
    textBytes += row.length();
    Decoder.require(textBytes <= PartitionedBlock.SEGMENT_BYTES, "a segment is too large");
    Decoder.require(row.tagsLength() <= Limits.OVERFULL_ROW_BYTES, "a row is too large");
    return row;
  }

  private static HeldRow named(byte[] row) {
    var parts = new Decoder(row);
    parts.skip(parts.count());
    Tags.check(row, parts.offset(), row.length - parts.offset());
    return EncodedRow.of(row, 0, row.length).held();
  }

  /** Whether a merge's line deletes the row that it names. */
  boolean deletes() {
    return deletes;
  }

  UploadBlock.Kind kind() {
    return kind;
  }

  int file() {
    return file;
  }

  long line() {
    return line;
  }

  /** A deletion's has no tags, and a print has none. */
  EncodedRow row() {
    return new EncodedRow(Objects.requireNonNull(held), EncodedRow.Names.SHARED);
  }

  /** Of a row or deletion. Checks the row, as the uploader is not trusted to have done so. */
  Digest hash() {
    if (hash == null) {
      HeldRow row = Objects.requireNonNull(held);
      row.spellChecked(text.length(0), parts);
      hash =
          kind == UploadBlock.Kind.DELETION
              ? Fingerprints.hashDeletion(row.key())
              : Fingerprints.hash(text.array(), 0, text.length());
    }
    return hash;
  }

  long print() {
    return print;
  }
}
