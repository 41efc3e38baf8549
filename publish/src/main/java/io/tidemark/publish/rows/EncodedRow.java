package io.tidemark.publish.rows;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.HeldRow;
import io.tidemark.core.row.RowComparer;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowSplicer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of a table in the making, which is spelled out only if its text is asked for. Rows are
 * equal when their keys are. For one thread at a time.
 */
public final class EncodedRow {
  /** Whose names a packed row uses. */
  public enum Names {
    /** Those of a chunk within the row's partition. */
    OWN,
    /** Those of many partitions: an upload's, or those of a small table's chunk. */
    SHARED,
    /** Those of a table in service, whose text may have rotted since it was hashed. */
    LIVE
  }

  private final HeldRow held;
  private final long hash;
  private final Names names;

  private byte @Nullable [] array;
  private int offset;

  /** The last row that was found to have the same tags. */
  private @Nullable EncodedRow twin;

  public EncodedRow(HeldRow held, Names names) {
    this.held = held;
    this.names = names;
    hash = held.keyHash();
  }

  /** A canonical row inside a larger array. */
  public static EncodedRow of(byte[] array, int offset, int length) {
    var row = new EncodedRow(HeldRow.of(array, offset, length, null), Names.SHARED);
    row.array = array;
    row.offset = offset;
    return row;
  }

  public static EncodedRow of(byte[] key, Tags tags) {
    var out = new Encoder().bytes(key).raw(tags.encoded());
    return of(out.array(), 0, out.length());
  }

  /** A row with no tags, which serves to look others up. */
  public static EncodedRow ofKey(byte[] key) {
    return new EncodedRow(HeldRow.ofKey(key), Names.SHARED);
  }

  public HeldRow held() {
    return held;
  }

  /** As {@link #held}, with names that are fit to be stored. */
  public HeldRow heldSoundly() {
    return names == Names.LIVE ? HeldRow.of(array(), offset, length(), null) : held;
  }

  /** See {@link HeldRow#spliced}. The names of a table in service are not trusted that far. */
  @Nullable EncodedRow spliced(List<Change> changes, RowSplicer splicer, Encoder scratch) {
    HeldRow next = names == Names.LIVE ? null : held.spliced(changes, splicer, scratch);
    return next == null ? null : new EncodedRow(next, names);
  }

  /** The array that has the canonical row. */
  public byte[] array() {
    if (array == null) {
      byte[] text = held.spell(new Encoder(length() + 3 * RowLayout.SLACK_BYTES)).array();
      Decoder.require(
          names != Names.LIVE || Digest.ofRow(text, 0, length()).equals(held.digest()),
          "a name is damaged in this origin's memory");
      array = text;
    }
    return array;
  }

  /** What it takes of the heap, without its objects. */
  int heldBytes() {
    return held.heldBytes() + (array == null || held.heldBytes() + 2 >= length() ? 0 : length());
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return held.length();
  }

  public int tagsOffset() {
    return offset + length() - tagsLength();
  }

  public int tagsLength() {
    return held.tagsLength();
  }

  public TagCursor tags() {
    return new TagCursor().reset(array(), tagsOffset(), tagsLength());
  }

  /** Whether any of its tags has expired by a time. */
  public boolean expiresBy(long time) {
    return time > 0 && earliestDeadline() <= time;
  }

  public long earliestDeadline() {
    return held.mayExpire()
        ? Deadlines.earliest(array(), tagsOffset(), offset + length())
        : Deadlines.NEVER;
  }

  /** The row as it reads at a time; null if its last tag has expired. */
  public @Nullable EncodedRow at(long time) {
    if (!expiresBy(time)) {
      return this;
    }
    byte[] row = Arrays.copyOfRange(array(), offset, offset + length());
    int tags = length() - tagsLength();
    int end = Deadlines.sweep(row, tags, row.length, time);
    return end == tags ? null : of(row, 0, end);
  }

  /** The key's. */
  public long hash() {
    return hash;
  }

  public byte[] key() {
    return held.key();
  }

  /** For a row with the same key. The answer is exact: digests serve only to tell rows apart. */
  @SuppressWarnings("ReferenceEquality")
  public // Equal rows need only have one key.
  boolean sameTags(EncodedRow other, RowComparer comparer) {
    boolean same =
        twin == other
            || (tagsLength() == other.tagsLength()
                && (comparer.packAlike(held, other.held, other.names == Names.OWN)
                    || (held.digest().equals(other.held.digest()) && sameText(other))));
    twin = same ? other : null;
    return same;
  }

  private boolean sameText(EncodedRow other) {
    return Arrays.equals(
        array(), offset, offset + length(), other.array(), other.offset, other.offset + length());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedRow row && hash == row.hash && held.sameKey(row.held);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }
}
