package io.tidemark.api.erasure;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that have been erased up to one position of a log. Of each it has only a keyed hash, the
 * position of its latest erasure, which is 0 for one that came from a former log, and whether an
 * unerase has lifted that. Immutable.
 */
public final class ErasureList {
  /** In place of a position: the key is not erased. */
  public static final long NOT_ERASED = -1;

  /** Starts the id of a seed that brings a list and no table. */
  public static final String SEED_PREFIX = "erasures-";

  /** As many as one array holds. */
  public static final int MAX_KEYS = 700_000_000;

  private static final int OLD_FORMAT = 1;
  private static final int FORMAT = 2;
  private static final int SECRET_BYTES = 32;
  private static final int HEADER_BYTES = 1 + 16 + 8 + SECRET_BYTES + 16 + 8 + 8;
  private static final int LONGS = 3;
  private static final int LONGS_AT_ONCE = 1 << 13;

  /**
   * A key's erasure at a position.
   *
   * @param lifted builds may bring its row again, but a backup from before it may not
   */
  public record Entry(KeyHash hash, long position, boolean lifted) {
    /** An erase, or with {@link #NOT_ERASED} an unerase, which lifts the key's erasure if any. */
    public Entry(KeyHash hash, long position) {
      this(hash, position, false);
    }
  }

  /** Says that a standby's list has every erasure of the log that it follows, up to a position. */
  public record Followed(UUID logId, long through) {}

  private static final Followed NO_LOG = new Followed(new UUID(0, 0), 0);

  private final UUID logId;
  private final long position;
  private final byte[] secret;
  private final Followed followed;
  private final ErasureHistory erasureHistory;

  /** Three longs each, in the order of their hashes. A lifted one has its position's complement. */
  private final long[] entries;

  private final int standing;

  /**
   * Where each of some equal ranges of hashes starts. They hold a few entries each, so a look-up
   * misses the cache once or twice, where halving would a dozen times.
   */
  private final int[] starts;

  private ErasureList(
      UUID logId,
      long position,
      byte[] secret,
      Followed followed,
      ErasureHistory erasureHistory,
      long[] entries) {
    this.logId = logId;
    this.position = position;
    this.secret = secret;
    this.followed = followed;
    this.erasureHistory = erasureHistory;
    this.entries = entries;
    starts = new int[count() / 2 + 2];
    int lifted = 0;
    for (int i = 0; i < entries.length; i += LONGS) {
      starts[bucketOf(entries[i]) + 1]++;
      lifted += entries[i + 2] < 0 ? 1 : 0;
    }
    standing = count() - lifted;
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
  }

  /** With a new secret. */
  public static ErasureList empty(UUID logId) {
    var secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return new ErasureList(
        logId, 0, secret, NO_LOG, ErasureHistory.from(0, Withheld.NONE), new long[0]);
  }

  public UUID logId() {
    return logId;
  }

  public long position() {
    return position;
  }

  public @Nullable Followed followed() {
    return followed.equals(NO_LOG) ? null : followed;
  }

  /** The same list, as that of a standby. */
  public ErasureList following(Followed other) {
    return new ErasureList(logId, position, secret, other, erasureHistory, entries);
  }

  public ErasureList notFollowing() {
    return following(NO_LOG);
  }

  public ErasureHistory erasureHistory() {
    return erasureHistory;
  }

  /** Only its secret, and what it withholds. */
  public ErasureList withoutKeys() {
    return new ErasureList(
        logId, 0, secret, NO_LOG, ErasureHistory.from(0, erasureHistory.withheld()), new long[0]);
  }

  public ErasureList with(ErasureHistory other) {
    return new ErasureList(logId, position, secret, followed, other, entries);
  }

  /** How many keys stand erased. */
  public int size() {
    return standing;
  }

  private int count() {
    return entries.length / LONGS;
  }

  public KeyHash.Hasher hasher() {
    return new KeyHash.Hasher(secret);
  }

  /** Whether a key has the same hash in both. */
  public boolean sharesSecret(ErasureList other) {
    return MessageDigest.isEqual(secret, other.secret);
  }

  /** The lifted ones too. */
  public Stream<Entry> entries() {
    return IntStream.range(0, count()).mapToObj(this::entry);
  }

  /** The key's latest erasure, lifted or not. */
  public @Nullable Entry find(KeyHash hash) {
    int place = placeOf(hash);
    return place < count() && hash(place).equals(hash) ? entry(place) : null;
  }

  /** The position at which the key was erased, or {@link #NOT_ERASED} if it does not stand so. */
  public long erasedAt(KeyHash hash) {
    Entry entry = find(hash);
    return entry == null || entry.lifted() ? NOT_ERASED : entry.position();
  }

  private Entry entry(int place) {
    long stored = entries[LONGS * place + 2];
    return new Entry(hash(place), stored < 0 ? ~stored : stored, stored < 0);
  }

  private static long stored(long position, boolean lifted) {
    return lifted ? ~position : position;
  }

  private KeyHash hash(int place) {
    return new KeyHash(entries[LONGS * place], entries[LONGS * place + 1]);
  }

  /** The first place whose hash is not lower. */
  private int placeOf(KeyHash hash) {
    int bucket = bucketOf(hash.high());
    int place = starts[bucket];
    while (place < starts[bucket + 1] && hash(place).compareTo(hash) < 0) {
      place++;
    }
    return place;
  }

  private int bucketOf(long high) {
    return (int) Math.unsignedMultiplyHigh(high, starts.length - 1);
  }

  /** The list at a later position, after these updates in their order. */
  public ErasureList with(List<Entry> updates, long laterPosition) {
    if (updates.isEmpty()) {
      return new ErasureList(logId, laterPosition, secret, followed, erasureHistory, entries);
    }
    var sorted = new ArrayList<>(updates);
    sorted.sort(Comparator.comparing(Entry::hash));
    var merged = new long[Math.multiplyExact(LONGS, count() + sorted.size())];
    int length = 0;
    int copied = 0;
    for (int i = 0; i < sorted.size(); ) {
      KeyHash hash = sorted.get(i).hash();
      int place = placeOf(hash);
      System.arraycopy(entries, LONGS * copied, merged, length, LONGS * (place - copied));
      length += LONGS * (place - copied);
      Entry entry = find(hash);
      copied = entry == null ? place : place + 1;
      for (; i < sorted.size() && sorted.get(i).hash().equals(hash); i++) {
        if (sorted.get(i).position() != NOT_ERASED) {
          entry = sorted.get(i);
        } else if (entry != null) {
          entry = new Entry(hash, entry.position(), true);
        }
      }
      if (entry != null) {
        merged[length++] = hash.high();
        merged[length++] = hash.low();
        merged[length++] = stored(entry.position(), entry.lifted());
      }
    }
    int rest = entries.length - LONGS * copied;
    System.arraycopy(entries, LONGS * copied, merged, length, rest);
    length += rest;
    return new ErasureList(
        logId,
        laterPosition,
        secret,
        followed,
        erasureHistory,
        length == merged.length ? merged : Arrays.copyOf(merged, length));
  }

  /** The same keys at the start of another log, each with the position that it is given there. */
  public ErasureList carriedTo(UUID otherLog, LongUnaryOperator positions) {
    long[] carried = entries.clone();
    for (int i = 0; i < count(); i++) {
      Entry entry = entry(i);
      carried[LONGS * i + 2] = stored(positions.applyAsLong(entry.position()), entry.lifted());
    }
    return new ErasureList(
        otherLog, 0, secret, NO_LOG, ErasureHistory.from(0, erasureHistory.withheld()), carried);
  }

  /**
   * Writes the format, log id, position, secret, followed log, count, entries, annals and a
   * CRC-32C.
   */
  public void writeTo(OutputStream out) throws IOException {
    var checked = new CheckedOutputStream(out, new CRC32C());
    var header = new Encoder().u8(FORMAT).uuid(logId).i64(position).raw(secret);
    checked.write(header.uuid(followed.logId()).i64(followed.through()).i64(count()).toBytes());
    var buffer = ByteBuffer.allocate(Long.BYTES * LONGS_AT_ONCE);
    for (int from = 0; from < entries.length; from += LONGS_AT_ONCE) {
      int count = Math.min(LONGS_AT_ONCE, entries.length - from);
      buffer.asLongBuffer().put(entries, from, count);
      checked.write(buffer.array(), 0, Long.BYTES * count);
    }
    var rest = new Encoder();
    erasureHistory.encode(rest);
    checked.write(new Encoder().i64(rest.length()).toBytes());
    checked.write(rest.array(), 0, rest.length());
    out.write(new Encoder().i64(checked.getChecksum().getValue()).toBytes());
  }

  /**
   * Reads a list that is all that the stream holds.
   *
   * @throws io.tidemark.core.codec.MalformedException if it is damaged or cut short
   */
  public static ErasureList read(InputStream stream) throws IOException {
    var checked = new CheckedInputStream(stream, new CRC32C());
    var header = new Decoder(checked.readNBytes(HEADER_BYTES));
    boolean old = header.format("list of erasures", OLD_FORMAT, FORMAT) == OLD_FORMAT;
    UUID logId = header.uuid();
    long position = header.i64();
    byte[] secret = header.raw(SECRET_BYTES);
    var followed = new Followed(header.uuid(), header.i64());
    long size = header.i64();
    Decoder.require(size >= 0 && size <= MAX_KEYS, "a list of erasures has an impossible length");
    // Grown as the bytes come, so that a false length takes no memory.
    var entries = new long[(int) Math.min(LONGS * size, 1 << 22)];
    var buffer = ByteBuffer.allocate(Long.BYTES * LONGS_AT_ONCE);
    for (int from = 0; from < LONGS * size; from += LONGS_AT_ONCE) {
      int count = (int) Math.min(LONGS_AT_ONCE, LONGS * size - from);
      int read = checked.readNBytes(buffer.array(), 0, Long.BYTES * count);
      Decoder.require(read == Long.BYTES * count, "a list of erasures is cut short");
      if (from == entries.length) {
        entries = Arrays.copyOf(entries, (int) Math.min(LONGS * size, 4L * from));
      }
      buffer.asLongBuffer().get(entries, from, count);
    }
    long restBytes = old ? 0 : Decoder.whole(checked.readNBytes(Long.BYTES), Decoder::i64);
    Decoder.require(
        restBytes >= 0 && restBytes < Integer.MAX_VALUE, "a list of erasures is damaged");
    byte[] rest = checked.readNBytes((int) restBytes);
    long sum = Decoder.whole(stream.readNBytes(Long.BYTES + 1), Decoder::i64);
    Decoder.require(sum == checked.getChecksum().getValue(), "a list of erasures is damaged");
    ErasureHistory erasureHistory =
        old
            ? ErasureHistory.from(position, Withheld.NONE)
            : ErasureHistory.decode(new Decoder(rest));
    var list = new ErasureList(logId, position, secret, followed, erasureHistory, entries);
    for (int i = 1; i < size; i++) {
      Decoder.require(
          list.hash(i - 1).compareTo(list.hash(i)) < 0, "a list of erasures is out of order");
    }
    return list;
  }
}
