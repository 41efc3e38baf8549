package io.tidemark.api.publish;

import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.core.HeapShare;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The rows that an origin has already, as far as it has told the command. An upload sends such a
 * row's print in its place. Safe on any thread.
 *
 * <p>A print is half of a row's hash. The origin checks the sum of the whole hashes, so two rows
 * with one print fail the attempt and never reach a table.
 */
public final class Fingerprints {
  /**
   * A smaller row is parsed sooner than a second print for it is sent. No line is shorter than its
   * row.
   */
  public static final int LINE_FROM_BYTES = 128;

  /** The prints of the first so many partitions show whether the others' are worth working out. */
  public static final int SAMPLED = 8;

  /** They are, once an eighth of so many rows in turn have been known. */
  private static final int WINDOW = 128;

  /** Published ids are kept with the sum of these hashes, so it is part of a stored format. */
  private static final Hasher128 HASHER = Hashing.xxh3_128();

  // With seeds of their own, so that no row, line and deletion can stand in for one another.
  private static final Hasher128 LINES = Hashing.xxh3_128(1);
  private static final Hasher128 DELETIONS = Hashing.xxh3_128(2);

  /** For each partition, a table with a third of its places empty, which is 0. */
  private final AtomicReferenceArray<long[]> tables = new AtomicReferenceArray<>(Partitions.COUNT);

  private final AtomicLong roomBytes;
  private final CompletableFuture<Void> paying = new CompletableFuture<>();
  private int looks;
  private int finds;

  /** Keeps prints in their share of the heap. */
  public Fingerprints() {
    this(HeapShare.FINGERPRINTS.bytes());
  }

  /** Prints only save time, so a partition whose prints do not fit has its rows sent whole. */
  Fingerprints(long roomBytes) {
    this.roomBytes = new AtomicLong(roomBytes);
  }

  /** The hash of a row as it is uploaded. */
  public static Digest hash(byte[] row, int offset, int length) {
    return hash(HASHER, row, offset, length);
  }

  /** The hash of a line of JSON, without its end. */
  public static Digest hashLine(byte[] line, int offset, int length) {
    return hash(LINES, line, offset, length);
  }

  public static Digest hashDeletion(byte[] key) {
    return hash(DELETIONS, key, 0, key.length);
  }

  private static Digest hash(Hasher128 hasher, byte[] bytes, int offset, int length) {
    var hash = hasher.hashBytesTo128Bits(bytes, offset, length);
    return new Digest(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  public static long of(Digest hash) {
    return hash.low();
  }

  /** Encodes the prints of some neighbouring partitions. */
  public static byte[] encode(List<long[]> partitions) {
    var out = new Encoder();
    for (long[] prints : partitions) {
      out.varint(prints.length).reserve(prints.length * Long.BYTES);
      Arrays.stream(prints).forEach(out::i64);
    }
    return out.toBytes();
  }

  /**
   * Takes the partitions from this one on, as {@link #encode} wrote them, and returns the next; or
   * {@link Partitions#COUNT} once it has no room for more.
   */
  public int add(int first, byte[] encoded) {
    int partition = first;
    for (var in = new Decoder(encoded); in.hasMore(); ) {
      Decoder.require(partition < Partitions.COUNT, "too many partitions");
      int count = in.count();
      int places = count + count / 2 + 1;
      if (roomBytes.addAndGet(-(long) Long.BYTES * places) < 0) {
        return Partitions.COUNT;
      }
      var table = new long[places];
      for (int i = 0; i < count; i++) {
        long print = in.i64();
        table[place(table, print)] = print;
      }
      tables.set(partition++, table);
    }
    return partition;
  }

  boolean hasAny(int partition) {
    long[] table = tables.get(partition);
    return table != null && table.length > 1;
  }

  boolean contains(int partition, long print) {
    long[] table = tables.get(partition);
    boolean found = table != null && table[place(table, print)] != 0;
    if (partition < SAMPLED && table != null && !paying.isDone() && count(found)) {
      paying.complete(null);
    }
    return found;
  }

  private synchronized boolean count(boolean found) {
    finds = (looks++ % WINDOW == 0 ? 0 : finds) + (found ? 1 : 0);
    return finds >= WINDOW / 8;
  }

  /** Completes once the {@link #SAMPLED} partitions show that more prints would pay. */
  public CompletableFuture<?> paying() {
    return paying.copy();
  }

  /** Where the print is, or would go. */
  private static int place(long[] table, long print) {
    int at = (int) Math.unsignedMultiplyHigh(print, table.length);
    while (table[at] != 0 && table[at] != print) {
      at = at + 1 == table.length ? 0 : at + 1;
    }
    return at;
  }
}
