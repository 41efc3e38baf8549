package io.tidemark.core.row;

import static io.tidemark.core.codec.Decoder.require;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row as it was found: canonical, or packed under some table of names. It can be hashed, compared
 * and put into a chunk without being spelled out, which would cost more than all three. The arrays
 * that it points into must not change. Safe on any thread.
 */
public final class HeldRow {
  private static final ThreadLocal<RowUnpacker> UNPACKERS =
      ThreadLocal.withInitial(RowUnpacker::new);
  private static final ThreadLocal<RowHasher> HASHERS = ThreadLocal.withInitial(RowHasher::new);

  /** Numbers have at most 16 digits. */
  private static final long TOO_LARGE = 10_000_000_000_000_000L;

  final byte[] keys;
  final int key;
  final int keyLength;
  final byte[] tags;
  final int from;
  final int end;

  /** Null if the tags are canonical. */
  final @Nullable NameTable names;

  private final int tagsLength;

  /** Kept here, as a pass that asks only this would miss the cache for each row. */
  private final boolean mayExpire;

  /** Two threads may both work it out. */
  @Nullable Digest digest;

  HeldRow(
      byte[] keys,
      int key,
      int keyLength,
      byte[] tags,
      int from,
      int end,
      @Nullable NameTable names) {
    this.keys = keys;
    this.key = key;
    this.keyLength = keyLength;
    this.tags = tags;
    this.end = end;
    boolean plain = names != null && from < end && tags[from] == RowLayout.PLAIN;
    this.from = plain ? from + 1 : from;
    this.names = plain || from == end ? null : names;
    tagsLength =
        this.names == null ? end - this.from : RowLayout.canonicalBytes(RowLayout.word(tags, from));
    mayExpire = this.names == null || (RowLayout.word(tags, from) & RowLayout.TIMED) != 0;
  }

  /**
   * Holds an encoded row.
   *
   * @param names null if it is canonical; otherwise {@link RowLayout#SLACK_BYTES} must follow it
   */
  public static HeldRow of(byte[] row, int offset, int length, @Nullable NameTable names) {
    var in = new Decoder(row, offset, length);
    int keyLength = in.upTo(Limits.KEY_BYTES);
    int key = in.skip(keyLength);
    return new HeldRow(row, key, keyLength, row, in.offset(), offset + length, names);
  }

  /** A row with no tags. */
  public static HeldRow ofKey(byte[] key) {
    return new HeldRow(key, 0, key.length, key, 0, 0, null);
  }

  public long keyHash() {
    return Shards.hash(keys, key, keyLength);
  }

  public byte[] key() {
    return Arrays.copyOfRange(keys, key, key + keyLength);
  }

  public boolean sameKey(HeldRow other) {
    return Arrays.equals(
        keys, key, key + keyLength, other.keys, other.key, other.key + other.keyLength);
  }

  /** False if no tag has a deadline, where that shows without spelling it out. */
  public boolean mayExpire() {
    return mayExpire;
  }

  /** The size of the canonical tags. */
  public int tagsLength() {
    return tagsLength;
  }

  /** The size of the key and the tags as they are held. */
  public int heldBytes() {
    return keyLength + end - from;
  }

  /** The size of the canonical row. */
  public int length() {
    return RowLayout.prefixBytes(keyLength) + keyLength + tagsLength();
  }

  /** What {@link Digest#ofRow} gives for the canonical row. */
  public Digest digest() {
    Digest known = digest;
    if (known == null) {
      Digest sum =
          names == null
              ? Digest.ofTags(tags, from, end)
              : HASHERS.get().ofTags(tags, from, end, names);
      known = sum.asRow(keys, key, keyLength);
      digest = known;
    }
    return known;
  }

  /**
   * The row after some changes, still packed under its names. Null if it is not packed, or a change
   * goes amiss or needs the whole of its text: a {@link RowEditor} takes those.
   */
  public @Nullable HeldRow spliced(List<Change> changes, RowSplicer splicer, Encoder scratch) {
    NameTable table = names;
    if (table == null || maySweep(changes)) {
      return null;
    }
    RowPacker.Ids ids =
        (name, at, size) -> table.find(name, at, size, NameTable.hash(name, at, size));
    if (!splicer.splice(tags, from, end, changes, table, ids, scratch.length(0))
        || splicer.anomalies() > 0) {
      return null;
    }
    byte[] packed = Arrays.copyOf(scratch.array(), scratch.length() + RowLayout.SLACK_BYTES);
    return new HeldRow(keys, key, keyLength, packed, 0, scratch.length(), table);
  }

  /** Whether the changes may drop a tag that has expired, which takes a deadline. */
  private boolean maySweep(List<Change> changes) {
    long horizon = 0;
    long earliest = mayExpire ? 1 : Deadlines.NEVER;
    for (Change change : changes) {
      horizon = change.sweeps() ? Math.max(horizon, change.time()) : horizon;
    }
    for (int i = 0; horizon > 0 && i < changes.size(); i++) {
      earliest = Math.min(earliest, changes.get(i).earliestDeadline());
    }
    return earliest <= horizon;
  }

  /** Appends the canonical row. */
  public Encoder spell(Encoder out) {
    return spellTags(out.bytes(keys, key, keyLength), null);
  }

  Encoder spellTags(Encoder out, @Nullable TagList parts) {
    if (names == null) {
      return out.raw(tags, from, end - from);
    }
    UNPACKERS.get().unpackTags(tags, from, end, names, out, parts);
    return out;
  }

  /**
   * As {@link #spell}, for a row from outside, whose packed bytes may then be passed on.
   *
   * @param scratch is overwritten
   * @throws MalformedException if it is no row, or would not hash as its text does
   */
  public Encoder spellChecked(Encoder out, TagList scratch) {
    scratch.clear();
    int start = out.bytes(keys, key, keyLength).length();
    // Only a number with a deadline must be held against its text.
    spellTags(out, mayExpire() ? scratch : null);
    Tags.check(out.array(), start, out.length() - start);
    require(mayExpire() || UNPACKERS.get().numbersAreBelow(TOO_LARGE), "a number is too long");
    for (int tag = 0; tag < scratch.count; tag++) {
      long number = scratch.numbers[tag];
      if (TimedNumbers.isTimed(number)) {
        require(
            number == scratch.parse(tag, scratch.starts[tag + 1]), "a deadline is out of range");
      } else {
        require(
            number == Numerals.NONE || Math.abs(number >> 4) < TOO_LARGE, "a number is too long");
      }
    }
    return out;
  }
}
