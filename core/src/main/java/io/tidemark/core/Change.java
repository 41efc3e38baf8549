package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.Utf8;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.Made;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operation on one row. Text arguments stand for their UTF-8 bytes. A change keeps the arrays it
 * is given, so callers must not write to them afterwards.
 *
 * <p>The factories throw {@link IllegalArgumentException} past the limits on keys, names and rows.
 *
 * @param tags the tags to put or set; for the other operations the names, with empty values, but
 *     see {@link Made}. The deadline of an increment's tag applies only if it creates the tag
 * @param by what an increment adds; a sweep's shards; otherwise 0
 * @param time the Unix second of its write, by which expired tags count as absent. Until it is
 *     saved, 0. A change's encoding and equality leave it out
 * @param ttl the seconds that its tags are to last from when it is saved, or 0. The log holds none:
 *     see {@link #countedFrom}
 * @param exact whether it is a saved increment that follows {@code ExactSum}. Those that were saved
 *     before {@link Features#RELEASE_5} take any other value for 0, and saturate. Only {@link
 *     #encodeSaved} keeps it, and equality leaves it out
 * @param made the unsigned Unix second that {@link #madeAt} was given, for a ttl that is given
 *     afterwards; otherwise 0. A change's encoding and equality leave it out
 */
public record Change(
    Op op, byte[] key, Tags tags, long by, long time, long ttl, boolean exact, int made) {
  /** What a change does. */
  public enum Op {
    PUT,
    DELETE,
    SET_TAGS,
    REMOVE_TAGS,
    INCREMENT,
    ERASE,
    UNERASE,
    /** Frees the expired tags of some shards. It has no key, and only the origins make one. */
    SWEEP;

    /**
     * The operation that does the same to the row: an erasure deletes it, and ending one removes no
     * tags.
     */
    public Op effect() {
      return this == ERASE ? DELETE : this == UNERASE || this == SWEEP ? REMOVE_TAGS : this;
    }

    /** Whether nothing is left of the row as it was. */
    public boolean replaces() {
      return this == PUT || effect() == DELETE;
    }

    /** Whether it gives the tags that it names a value. */
    public boolean setsTags() {
      return this == PUT || this == SET_TAGS || this == INCREMENT;
    }

    /** Whether it can bring an erased key's data back, by itself or through a later build. */
    public boolean bringsData() {
      return setsTags() || this == UNERASE;
    }

    private boolean hasNumber() {
      return this == INCREMENT || this == SWEEP;
    }

    /** Whether it changes the list of erased keys. */
    public boolean isListed() {
      return this == ERASE || this == UNERASE;
    }
  }

  /** The least that an encoded change takes. */
  static final int MIN_BYTES = 3;

  private static final Op[] OPS = Op.values();
  private static final byte[] NO_VALUE = {};

  /** Added to an encoded operation that a ttl follows. */
  private static final int WITH_TTL = 64;

  /** Added to a saved increment that is exact. */
  private static final int EXACT = 32;

  public Change {
    Limits.check("a key", key.length, Limits.KEY_BYTES);
    Limits.check("a row", savedBytes(tags, ttl), Limits.ROW_BYTES);
    if (op.isListed() && tags.encoded().length > 0) {
      throw new IllegalArgumentException("an erasure names no tags");
    }
  }

  public Change(Op op, byte[] key, Tags tags, long by, long time, long ttl, boolean exact) {
    this(op, key, tags, by, time, ttl, exact, 0);
  }

  public Change(Op op, byte[] key, Tags tags, long by, long time, long ttl) {
    this(op, key, tags, by, time, ttl, false);
  }

  public Change(Op op, byte[] key, Tags tags, long by, long time) {
    this(op, key, tags, by, time, 0);
  }

  public Change(Op op, byte[] key, Tags tags, long by) {
    this(op, key, tags, by, 0);
  }

  /** The same change, as part of a write that was saved at this Unix second. */
  public Change at(long writeTime) {
    return writeTime == time ? this : new Change(op, key, tags, by, writeTime, ttl, exact);
  }

  /** The same change, which is exact if it is an increment. */
  public Change exactly() {
    return op == Op.INCREMENT ? new Change(op, key, tags, by, time, ttl, true) : this;
  }

  /** What a saved change does to only these of its tags, by this operation. */
  public Change part(Op as, Tags some) {
    return new Change(as, key, some, by, time, 0, exact);
  }

  /**
   * The same put, {@code setTags} or increment, whose tags last this long from when it is saved, or
   * was {@linkplain #madeAt made}, rounded up to a second. An increment gives a deadline only to a
   * tag that it creates.
   *
   * @throws IllegalArgumentException if it sets no tags or has deadlines, or the time is not
   *     positive
   */
  public Change withTtl(Duration lifetime) {
    long seconds =
        Math.min(lifetime.getSeconds(), Deadlines.LATEST) + Integer.signum(lifetime.getNano());
    String problem = ttlProblem(op, tags, seconds);
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
    requireATag();
    var lasting = new Change(op, key, tags, by, time, seconds, false, made);
    return made == 0 ? lasting : lasting.countedFrom(1000 * Integer.toUnsignedLong(made));
  }

  private static @Nullable String ttlProblem(Op op, Tags tags, long seconds) {
    if (!op.setsTags()) {
      return "only put, set_tags and increment take a ttl";
    } else if (seconds < 1) {
      return "a ttl must be more than zero";
    } else if (seconds > Deadlines.LONGEST_TTL) {
      return "a ttl must be at most 50 years";
    }
    return tags.hasDeadlines() ? "give a change either ttl or expires, not both" : null;
  }

  /**
   * The same put, {@code setTags} or increment, whose tags are gone from this time on, rounded up
   * to a second.
   *
   * @throws IllegalArgumentException if it sets no tags, or the time is not from 1970 to 2106
   */
  public Change withDeadline(Instant deadline) {
    if (!op.setsTags()) {
      throw new IllegalArgumentException("only put, set_tags and increment take a deadline");
    }
    requireATag();
    return expiringAt(deadline.getEpochSecond() + Integer.signum(deadline.getNano()));
  }

  /**
   * The same change, as made at this time, from which any ttl then counts. If it is an increment
   * that is sent again after a restore, it counts in the window of that time.
   *
   * @throws IllegalArgumentException if the time is not from 1970 to 2106, or it has another
   */
  public Change madeAt(Instant made) {
    long seconds = made.getEpochSecond();
    if (seconds < 1 || seconds > Deadlines.LATEST) {
      throw new IllegalArgumentException("made must be in Unix seconds, from 1970 to 2106");
    } else if (this.made != 0 && this.made != (int) seconds) {
      throw new IllegalArgumentException("the change already says when it was made");
    }
    Tags dated = Made.at(countedFrom(1000 * seconds), seconds).tags;
    return new Change(op, key, dated, by, time, 0, exact, (int) seconds);
  }

  private void requireATag() {
    if (tags.equals(Tags.EMPTY)) {
      throw new IllegalArgumentException(
          "the change has a ttl or a deadline but no tag, and only tags expire: give it a tag");
    }
  }

  private Change expiringAt(long seconds) {
    return new Change(op, key, tags.withDeadline(seconds), by, time, 0, exact, made);
  }

  /** The same with any ttl turned into deadlines. */
  public Change countedFrom(long unixMillis) {
    return ttl == 0
        ? this
        : expiringAt(Math.clamp(Math.ceilDiv(unixMillis, 1000) + ttl, 1, Deadlines.LATEST));
  }

  /** The size of tags once a ttl has become their deadlines. */
  private static int savedBytes(Tags tags, long ttl) {
    int bytes = tags.encoded().length;
    if (ttl != 0) {
      for (TagCursor tag = tags.cursor(); tag.next(); ) {
        bytes += Deadlines.BYTES;
      }
    }
    return bytes;
  }

  /** Does {@link #sweep} to every row of these shards, with its write's time as the horizon. */
  public static Change sweepShards(int first, int end) {
    return new Change(Op.SWEEP, NO_VALUE, Tags.EMPTY, (long) end << Shards.BITS | first);
  }

  /** Of a {@link Op#SWEEP}. */
  public int firstShard() {
    return (int) by & (Shards.COUNT - 1);
  }

  /** The shard after the last of a {@link Op#SWEEP}. */
  public int endShard() {
    return Math.clamp(by >> Shards.BITS, firstShard(), Shards.COUNT);
  }

  /** Drops a row's tags that have expired by the horizon, and the row if those were its last. */
  public static Change sweep(byte[] key, long horizon) {
    return new Change(Op.REMOVE_TAGS, key, Tags.EMPTY, 0, horizon);
  }

  /**
   * Whether it also drops the expired tags that it does not name. Every change that can leave a row
   * with no live tag does so, which tells a row that was emptied from one that expired.
   */
  public boolean sweeps() {
    return time > 0
        && (op == Op.REMOVE_TAGS
            || (op == Op.SET_TAGS && tags.encoded().length == 0)
            || earliestDeadline() <= time);
  }

  public long earliestDeadline() {
    return Deadlines.earliest(tags.encoded(), 0, tags.encoded().length);
  }

  /** Replaces the row. */
  public static Change put(byte[] key, Tags tags) {
    return new Change(Op.PUT, key, tags, 0);
  }

  public static Change put(String key, Map<String, String> tags) {
    return put(Utf8.bytes(key), Tags.of(tags));
  }

  /** Removes the row, if there is one. */
  public static Change delete(byte[] key) {
    return new Change(Op.DELETE, key, Tags.EMPTY, 0);
  }

  public static Change delete(String key) {
    return delete(Utf8.bytes(key));
  }

  /**
   * Removes the row for good. Until {@link #unerase}, it holds only what is logged after this,
   * whatever a build or a rollback has for it.
   */
  public static Change erase(byte[] key) {
    return new Change(Op.ERASE, key, Tags.EMPTY, 0);
  }

  public static Change erase(String key) {
    return erase(Utf8.bytes(key));
  }

  /** Lets later builds bring a row for the key again. The row stays as it is. */
  public static Change unerase(byte[] key) {
    return new Change(Op.UNERASE, key, Tags.EMPTY, 0);
  }

  public static Change unerase(String key) {
    return unerase(Utf8.bytes(key));
  }

  /** Sets these tags and keeps the others, creating the row if it is missing. */
  public static Change setTags(byte[] key, Tags tags) {
    return new Change(Op.SET_TAGS, key, tags, 0);
  }

  public static Change setTags(String key, Map<String, String> tags) {
    return setTags(Utf8.bytes(key), Tags.of(tags));
  }

  /** Removes these tags. A row that loses its last tag still exists. */
  public static Change removeTags(byte[] key, List<byte[]> names) {
    return new Change(Op.REMOVE_TAGS, key, named(names), 0);
  }

  public static Change removeTags(String key, String... names) {
    return removeTags(Utf8.bytes(key), Arrays.stream(names).map(name -> Utf8.bytes(name)).toList());
  }

  /** Adds to a signed 64-bit decimal counter. A missing row or tag counts as 0. */
  public static Change increment(byte[] key, byte[] name, long by) {
    return new Change(Op.INCREMENT, key, named(List.of(name)), by);
  }

  public static Change increment(String key, String name, long by) {
    return increment(Utf8.bytes(key), Utf8.bytes(name), by);
  }

  private static Tags named(List<byte[]> names) {
    var builder = new Tags.Builder();
    names.forEach(name -> builder.put(name, NO_VALUE));
    return builder.build();
  }

  /** An upper bound on the encoded size. The limit on a write's bytes counts this. */
  public int size() {
    return key.length + savedBytes(tags, ttl) + (op.hasNumber() ? 17 : 7) + (ttl == 0 ? 0 : 5);
  }

  /** As a writer sends it. */
  public void encode(Encoder out) {
    encode(out, 0);
  }

  /** As the log holds it, but for its time. */
  public void encodeSaved(Encoder out) {
    encode(out, exact ? EXACT : 0);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the operations is part of the format.
  private void encode(Encoder out, int marks) {
    out.u8(op.ordinal() + marks + (ttl == 0 ? 0 : WITH_TTL)).bytes(key).bytes(tags.encoded());
    if (op.hasNumber()) {
      out.varint(by);
    }
    if (ttl != 0) {
      out.varint(ttl);
    }
  }

  /** From the first byte of a saved change. */
  static Op opOfSaved(int code) {
    int ordinal = code & ~EXACT;
    Decoder.require(ordinal < OPS.length, "an unknown operation");
    return OPS[ordinal];
  }

  /** Steps over the rest of a saved change. */
  static void skipAfterKey(Op op, Decoder in) {
    in.skip(in.count());
    if (op.hasNumber()) {
      in.varint();
    }
  }

  public static Change decode(Decoder in) {
    return decodeAt(0, in);
  }

  /** One of a write that was saved at this Unix second. */
  public static Change decodeAt(long time, Decoder in) {
    int code = in.u8();
    int ordinal = code & ~(WITH_TTL | EXACT);
    boolean exact = (code & EXACT) != 0;
    Decoder.require(
        ordinal < OPS.length && (!exact || OPS[ordinal] == Op.INCREMENT), "an unknown operation");
    Op op = OPS[ordinal];
    byte[] key = in.raw(in.upTo(Limits.KEY_BYTES));
    Tags tags = Tags.fromEncoded(in.raw(in.upTo(Limits.ROW_BYTES)));
    Decoder.require(!op.isListed() || tags.encoded().length == 0, "an erasure names no tags");
    Decoder.require(op.setsTags() || !tags.hasDeadlines(), "a deadline for a tag that is not set");
    if (op == Op.INCREMENT) {
      var names = tags.cursor();
      Decoder.require(names.next() && !names.next(), "an increment names one tag");
    }
    long by = op.hasNumber() ? in.varint() : 0;
    long ttl = code < WITH_TTL ? 0 : in.varint();
    Decoder.require(
        code < WITH_TTL
            || (ttlProblem(op, tags, ttl) == null && savedBytes(tags, ttl) <= Limits.ROW_BYTES),
        "a ttl that its change cannot have");
    return new Change(op, key, tags, by, time, ttl, exact);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Change change
        && op == change.op
        && by == change.by
        && ttl == change.ttl
        && Arrays.equals(key, change.key)
        && tags.equals(change.tags);
  }

  @Override
  public int hashCode() {
    return Objects.hash(op, Arrays.hashCode(key), tags, by, ttl);
  }

  /** Gives only the operation, as row contents must stay out of logs. */
  @Override
  public String toString() {
    return "Change[" + op + "]";
  }
}
