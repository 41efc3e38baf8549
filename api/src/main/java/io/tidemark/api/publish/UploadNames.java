package io.tidemark.api.publish;

import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowPacker;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * The ids by which an upload's rows name their tags, given out as the names are first met. Names
 * for which no room is left are spelled out. Safe on any thread.
 *
 * <p>They travel in lists: the first one's id, and then each name behind its length. The origin
 * gets a name before any row that uses it, so it can read whatever part of an upload has come.
 *
 * <p>A name is recognised by 47 bits of a hash, since comparing its text costs every tag two more
 * cache misses. Should two names agree in those, the origin finds that the rows' hashes do not add
 * up, as with two rows of one {@linkplain Prints print}. Each attempt seeds the hash anew.
 */
public final class UploadNames {
  /** The commonest names are met first, and wider ids would cost every tag. */
  private static final int MAX_NAMES = (1 << 17) - 1;

  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  /** The most text that one attempt sends. */
  public static final int TEXT_BYTES = 4 << 20;

  private final int taken;
  private final Consumer<byte[]> sender;
  private final ReentrantLock sending = new ReentrantLock();

  private final long seed = ThreadLocalRandom.current().nextLong() | 1;

  /**
   * Ids under the upper bits of their names' hashes, probed linearly and at most a quarter full. It
   * grows with the names: at its full size from the start, every tag missed the cache.
   */
  private volatile long[] slots = new long[1024];

  /** The names in the order of their ids, each behind its length. */
  private final Encoder text = new Encoder();

  private int count;
  private volatile boolean full;
  private int sent;
  private int sentBytes;

  /**
   * Starts with no names.
   *
   * @param taken how many ids earlier attempts have used
   * @param sender returns once the origin has a list
   */
  public UploadNames(int taken, Consumer<byte[]> sender) {
    this.taken = taken;
    this.sender = sender;
  }

  /** Names that are all spelled out. */
  public static UploadNames none() {
    return new UploadNames(NameTable.MAX_ID, _ -> {});
  }

  /** One thread's way to the ids. It looks a row's names up together, so cache misses overlap. */
  final class Finder implements RowPacker.Ids {
    private final TagCursor tag = new TagCursor();
    private long[] hashes = new long[64];
    private int next;

    /** Java has no prefetch instruction, and drops loads whose result goes nowhere. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    /** Prepares to be asked for the names of these tags, in their order. */
    Finder start(byte[] tags, int from, int end) {
      int names = 0;
      for (tag.reset(tags, from, end - from <= RowLayout.MAX_BYTES ? end - from : 0);
          tag.next(); ) {
        if (names == hashes.length) {
          hashes = Arrays.copyOf(hashes, 2 * names);
        }
        hashes[names++] = Digest.ofName(tags, tag.nameOffset(), tag.nameLength());
      }
      long[] table = slots;
      long sum = 0;
      for (int i = 0; i < names; i++) {
        sum += table[home(table, seeded(hashes[i]))];
      }
      prefetched = sum;
      next = 0;
      return this;
    }

    /** The {@link Digest#ofName} of each of those names. */
    long[] hashes() {
      return hashes;
    }

    @Override
    public int of(byte[] name, int offset, int length) {
      long hash = seeded(hashes[next++]);
      int id = find(hash);
      id = id != 0 || full ? id : add(name, offset, length, hash);
      return id == 0 ? 0 : taken + id;
    }
  }

  private long seeded(long nameHash) {
    return (nameHash * seed) & ~(long) MAX_NAMES;
  }

  private int find(long hash) {
    long[] table = slots;
    for (int at = home(table, hash); ; at = (at + 1) & (table.length - 1)) {
      long slot = (long) SLOTS.getAcquire(table, at);
      if (slot == 0 || (slot & ~(long) MAX_NAMES) == hash) {
        return (int) slot & MAX_NAMES;
      }
    }
  }

  private static int home(long[] table, long hash) {
    return (int) (hash >>> Integer.SIZE) & (table.length - 1);
  }

  private synchronized int add(byte[] name, int offset, int length, long hash) {
    int id = find(hash);
    full |=
        count == Math.min(MAX_NAMES, NameTable.MAX_ID - taken)
            || text.length() + length + 2 > TEXT_BYTES;
    if (id == 0 && !full) {
      id = ++count;
      text.bytes(name, offset, length);
      if (4 * count > slots.length) {
        var larger = new long[2 * slots.length];
        Arrays.stream(slots).filter(slot -> slot != 0).forEach(slot -> insert(larger, slot));
        slots = larger;
      }
      insert(slots, hash | id);
    }
    return id;
  }

  private static void insert(long[] table, long slot) {
    int at = home(table, slot);
    while (table[at] != 0) {
      at = (at + 1) & (table.length - 1);
    }
    SLOTS.setRelease(table, at, slot);
  }

  /** Returns once the origin has every name that has an id. */
  void send() {
    sending.lock();
    try {
      int last;
      byte[] names;
      synchronized (this) {
        last = count;
        names = Arrays.copyOfRange(text.array(), sentBytes, text.length());
      }
      if (last > sent) {
        sender.accept(new Encoder().varint(taken + sent + 1).raw(names).toBytes());
        sent = last;
        sentBytes += names.length;
      }
    } finally {
      sending.unlock();
    }
  }
}
