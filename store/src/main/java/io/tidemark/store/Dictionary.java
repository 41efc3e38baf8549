package io.tidemark.store;

import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.core.row.TagList;
import io.tidemark.core.version.Footprint;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The ids of a table's tag names, for all its versions. Any thread may look names up or offer them.
 *
 * <p>A name is learned when a second row is seen to have it, if there is room. It keeps its id for
 * as long as any image in memory holds that id: see {@link Renewal}. A row may spell out a name
 * that has an id, so a reader must look for both.
 */
final class Dictionary implements Names {
  /** What a name takes beside its text, on average. */
  private static final int ENTRY_BYTES = 24;

  private static final int KEY_BITS = 12;

  /** No two dictionaries share a stamp or an era, so a {@link TagName} may meet any of them. */
  private static final AtomicLong STAMPS = new AtomicLong(1);

  /** The stamp while a name is being added. Nothing may be remembered under it. */
  static final long CHANGING = 0;

  private final ReentrantLock lock = new ReentrantLock();
  private final BitSet taken = new BitSet();
  private int firstFree = 1;
  private volatile NameTable names = new NameTable(63, 1024);
  private volatile long era = STAMPS.getAndIncrement();
  private volatile long stamp = STAMPS.getAndIncrement();
  private volatile long budgetBytes = Footprint.dictionaryBytes(0);

  /** Some bits of names that were seen once, and of their rows' keys. A race costs one sighting. */
  private volatile int[] sightings = new int[1024];

  /** A chunk with one large row would pass for part of a far larger table. */
  volatile long mostTableBytes = Long.MAX_VALUE;

  private volatile long learned;
  private volatile long refused;

  /** Has every id of each row that the caller had found before it asked. */
  NameTable names() {
    return names;
  }

  @Override
  public long era() {
    return era;
  }

  @Override
  public long stamp() {
    return stamp;
  }

  static long newStamp() {
    return STAMPS.getAndIncrement();
  }

  @Override
  public int find(byte[] name, int hash) {
    return names.findChecked(name, 0, name.length, hash);
  }

  @Override
  public void unpack(
      RowUnpacker unpacker, byte[] tags, int length, Encoder out, @Nullable TagList parts) {
    NameTable table = names;
    unpacker.unpackTags(tags, 0, length, table, out, parts);
    if (length > 0) {
      unpacker.requireSoundNames(table);
    }
  }

  /**
   * What it holds at one moment.
   *
   * @param firstFree no lower id is given out until the next era
   */
  record Contents(NameTable names, int firstFree, long era, long stamp) {}

  Contents contents() {
    lock.lock();
    try {
      return new Contents(names, firstFree, era, stamp);
    } finally {
      lock.unlock();
    }
  }

  /** The ids that are taken. */
  BitSet ids() {
    lock.lock();
    try {
      return (BitSet) taken.clone();
    } finally {
      lock.unlock();
    }
  }

  /** Adds a name under the id that another writer gave it, before any other use. */
  void inherit(int id, byte[] name) {
    NameTable table = names.withRoomFor(id, name.length);
    table.add(id, name, 0, name.length);
    names = table;
    taken.set(id);
  }

  /**
   * Takes all these names under their ids, unless it has one under another id, or has given one of
   * the ids to another name. Says whether it did.
   */
  boolean adopt(NameTable others) {
    lock.lock();
    try {
      NameTable merged = names.keeping(_ -> true);
      var added = new BitSet();
      for (int id = 1; id < others.capacity(); id++) {
        if (!others.has(id)) {
          continue;
        }
        int start = others.start(id);
        int own = merged.find(others.text(), start, others.length(id), (int) others.hashOf(id));
        if (own == 0 && !taken.get(id)) {
          merged = merged.withRoomFor(id, others.length(id));
          merged.add(id, others.text(), start, others.length(id));
          added.set(id);
        } else if (own != id) {
          return false;
        }
      }
      taken.or(added);
      replace(merged);
      return true;
    } finally {
      lock.unlock();
    }
  }

  long learned() {
    return learned;
  }

  /** How often a name that recurred found no room. */
  long refused() {
    return refused;
  }

  long memoryBytes() {
    return names.memoryBytes() + (long) Integer.BYTES * sightings.length;
  }

  /** Lets it grow in proportion to a table of this size. */
  void allowFor(long tableBytes) {
    long wanted = Footprint.dictionaryBytes(tableBytes);
    if (wanted > budgetBytes) {
      budgetBytes = wanted;
    }
    int slots =
        Integer.highestOneBit(Math.clamp(Math.min(tableBytes, mostTableBytes) >>> 10, 1, 1 << 18));
    if (slots > sightings.length) {
      sightings = new int[slots];
    }
  }

  /** The id under which the row of this key is to hold the name, or 0 to spell it out. */
  int idFor(byte[] name, int offset, int length, long keyHash) {
    long hash = Shards.hash(name, offset, length);
    int id = names.find(name, offset, length, (int) hash);
    return id != 0 || !recurs(hash, keyHash) ? id : learn(name, offset, length, (int) hash);
  }

  private boolean recurs(long nameHash, long keyHash) {
    int[] seen = sightings;
    int at = (int) nameHash & (seen.length - 1);
    int sighting = (int) (nameHash >>> 32) << KEY_BITS | ((int) keyHash & ((1 << KEY_BITS) - 1));
    if ((seen[at] ^ sighting) >>> KEY_BITS == 0) {
      return seen[at] != sighting;
    }
    seen[at] = sighting;
    return false;
  }

  /** Never waits for the lock: the name will come again. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  private int learn(byte[] name, int offset, int length, int hash) {
    if (length > Limits.TAG_NAME_BYTES || !lock.tryLock()) {
      return 0;
    }
    try {
      int id = names.find(name, offset, length, hash);
      if (id != 0) {
        return id;
      }
      id = taken.nextClearBit(firstFree);
      if (id > NameTable.MAX_ID
          || names.textBytes() + length + (long) ENTRY_BYTES * names.size() > budgetBytes) {
        refused++;
        return 0;
      }
      names = names.withRoomFor(id, length);
      stamp = CHANGING;
      names.add(id, name, offset, length);
      stamp = STAMPS.getAndIncrement();
      taken.set(id);
      firstFree = id + 1;
      learned++;
      return id;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Forgets all names but these, if that frees an eighth of the ids, or else any. Says whether it
   * did.
   */
  boolean keepOnly(BitSet used, boolean any) {
    lock.lock();
    try {
      var unused = (BitSet) taken.clone();
      unused.andNot(used);
      if (any ? unused.isEmpty() : unused.cardinality() * 8 <= taken.cardinality()) {
        return false;
      }
      replace(used::get);
      taken.andNot(unused);
      firstFree = 1;
      return true;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Checks the ids from {@code first} on, at this stride. If one has rotted, all that have lose
   * their names, and stay taken while rows hold them. No row can then be vouched for.
   */
  boolean scrub(int first, int stride) {
    if (first >= names.capacity() || !lock.tryLock()) {
      return true;
    }
    try {
      NameTable table = names;
      for (int id = first; id < table.capacity(); id += stride) {
        if (!table.sound(id)) {
          replace(table::sound);
          return false;
        }
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  private void replace(IntPredicate kept) {
    replace(names.keeping(kept));
  }

  private void replace(NameTable next) {
    names = next;
    era = STAMPS.getAndIncrement();
    stamp = STAMPS.getAndIncrement();
  }
}
