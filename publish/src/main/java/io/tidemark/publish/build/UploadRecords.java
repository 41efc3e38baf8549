package io.tidemark.publish.build;

import io.tidemark.api.publish.Block;
import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Decoder;
import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.HeldRow;
import io.tidemark.core.Limits;
import io.tidemark.core.NameTable;
import io.tidemark.core.RowLayout;
import io.tidemark.core.TagList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Walks the records of one segment of an {@link UploadBlock}. */
final class UploadRecords {
  private final byte[] records;
  private final Decoder in;
  private final NameTable names;
  private final Encoder text = new Encoder(0);
  private final TagList parts = new TagList();

  private long textBytes;
  private int file;
  private long line;
  private @Nullable EncodedRow row;
  private Digest hash = Digest.ZERO;
  private long print;

  UploadRecords(byte[] segment, NameTable names) {
    this.names = names;
    records = Arrays.copyOf(segment, segment.length + RowLayout.SLACK_BYTES);
    in = new Decoder(records, 0, segment.length);
  }

  boolean next() {
    if (!in.hasMore()) {
      return false;
    }
    file = in.upTo(Integer.MAX_VALUE);
    line = in.varint();
    int length = in.count();
    row = length == 0 ? null : unpack(in.skip(length), length);
    print = length == 0 ? in.i64() : 0;
    return true;
  }

  /** Checks the row, as the uploader is not trusted to have done so. */
  private EncodedRow unpack(int offset, int length) {
    var held = HeldRow.of(records, offset, length, names);
    textBytes += held.length();
    Decoder.require(textBytes <= Block.SEGMENT_BYTES, "a segment is too large");
    Decoder.require(held.tagsLength() <= Limits.OVERFULL_ROW_BYTES, "a row is too large");
    held.spellChecked(text.length(0), parts);
    hash = Fingerprints.hash(text.array(), 0, text.length());
    return new EncodedRow(held, EncodedRow.Names.SHARED);
  }

  int file() {
    return file;
  }

  long line() {
    return line;
  }

  /** Null if a print stands for it. */
  @Nullable EncodedRow row() {
    return row;
  }

  /** The row's, if there is one. */
  Digest hash() {
    return hash;
  }

  long print() {
    return print;
  }
}
