package io.tidemark.store;

import io.tidemark.core.Limits;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.NameTable;
import io.tidemark.store.memory.Block;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Names to look for in one pass over a row, and what {@link Row#match} last found of them. A name
 * is known by its index in the list that the matcher was made from.
 *
 * <p>Make one for each thread and keep it: it is good for any version and table, and matching
 * allocates nothing. Its results are copies, which outlive the view.
 */
public final class TagMatcher {
  private static final byte MISSING = -2;

  final TagName[] names;

  /** The names under their indexes plus one, for rows that spell them out. */
  private final NameTable spelled;

  /** A bit for each name's length and ending, which turns most others away unhashed. */
  private final long[] endings = new long[64];

  private final byte[] candidate;

  /** Pairs of an id and its name's index, probed linearly. So sparse that a miss takes one look. */
  private final int[] byId;

  /** Set at the low bits of each id, and at 0. Few other ids get past it. */
  final byte[] sieve;

  private final int shift;
  private final int[] ids;
  private int unresolved;
  private long stamp = -1;
  private long era = -1;

  private final int[] found;
  private final long[] digits;
  private final byte[] scales;
  private final long[] deadlines;
  private boolean timed;
  private int count;

  private TagMatcher(List<TagName> list) {
    if (list.size() > NameTable.MAX_ID) {
      throw new IllegalArgumentException("a matcher takes at most " + NameTable.MAX_ID + " names");
    }
    names = list.toArray(new TagName[0]);
    spelled = new NameTable(names.length, list.stream().mapToInt(it -> it.bytes.length + 2).sum());
    for (int index = 0; index < names.length; index++) {
      byte[] name = names[index].bytes;
      if (spelled.find(name, 0, name.length, names[index].hash) != 0) {
        throw new IllegalArgumentException("the name " + names[index] + " is given twice");
      }
      spelled.add(index + 1, name, 0, name.length);
      int last = name.length - 1;
      int ending = last < 1 ? 0 : ending(name.length, name[last - 1] & 0xFF, name[last] & 0xFF);
      endings[ending >>> 6] |= 1L << ending;
    }
    candidate = new byte[Limits.TAG_NAME_BYTES];
    int slots = Math.max(Math.min(32 * names.length, 4096), 2 * names.length);
    byId = new int[4 * Integer.highestOneBit(slots + 1)];
    shift = Integer.numberOfLeadingZeros(byId.length) + 2;
    sieve = new byte[Integer.highestOneBit(Math.clamp(512L * names.length, 1, 1 << 16))];
    ids = new int[names.length];
    found = new int[names.length];
    digits = new long[names.length];
    deadlines = new long[names.length];
    scales = new byte[names.length];
    Arrays.fill(scales, MISSING);
  }

  /**
   * A matcher for these names.
   *
   * @throws IllegalArgumentException if a name is given twice
   */
  public static TagMatcher of(List<TagName> names) {
    return new TagMatcher(names);
  }

  /** As {@link #of(List)}, for the names' UTF-8 bytes. */
  public static TagMatcher of(String... names) {
    return new TagMatcher(Arrays.stream(names).map(TagName::of).toList());
  }

  /** How many of the names the row had. */
  public int count() {
    return count;
  }

  /** The index of one of the {@link #count} names that the row had, in no particular order. */
  public int found(int which) {
    return found[Objects.checkIndex(which, count)];
  }

  public boolean has(int index) {
    return scales[index] != MISSING;
  }

  /** As {@link Row#number}, for the name at this index. */
  public long number(int index, long otherwise) {
    return scales[index] == 0 ? digits[index] : otherwise;
  }

  /** As {@link Row#decimal}, for the name at this index. */
  public double decimal(int index, double otherwise) {
    return scales[index] >= 0 ? FoundValue.toDouble(digits[index], scales[index]) : otherwise;
  }

  /** As {@link Row#deadline}, for the name at this index. */
  public long deadline(int index) {
    return has(index) ? deadlines[index] : Row.ABSENT;
  }

  /** Forgets the names found that have expired by the view's time. */
  void hideExpired(TableView view) {
    if (!timed) {
      return;
    }
    long time = view.time();
    for (int which = count - 1; which >= 0; which--) {
      if (deadlines[found[which]] <= time) {
        scales[found[which]] = MISSING;
        found[which] = found[--count];
      }
    }
  }

  void clear() {
    timed = false;
    while (count > 0) {
      scales[found[--count]] = MISSING;
    }
  }

  /** Catches up with the dictionary, for rows that were found before this call. */
  void resolve(Names dictionary) {
    long newStamp = dictionary.stamp();
    long newEra = dictionary.era();
    if (newEra != era || (unresolved != 0 && newStamp != stamp)) {
      resolve(dictionary, newStamp, newEra);
    }
  }

  private void resolve(Names dictionary, long newStamp, long newEra) {
    if (newEra != era) {
      Arrays.fill(byId, 0);
      Arrays.fill(ids, 0);
      Arrays.fill(sieve, (byte) 0);
      sieve[0] = 1;
      // Should a name fail to resolve, no ids of the era before are left.
      era = -1;
      unresolved = names.length;
    }
    for (int index = 0; index < names.length; index++) {
      int id = ids[index] == 0 ? names[index].id(dictionary) : 0;
      if (id != 0) {
        ids[index] = id;
        sieve[id & (sieve.length - 1)] = 1;
        int at = home(id);
        while (byId[at] != 0) {
          at = (at + 2) & (byId.length - 1);
        }
        byId[at] = id;
        byId[at + 1] = index;
        unresolved--;
      }
    }
    stamp = newStamp == Dictionary.CHANGING ? -1 : newStamp;
    era = newEra;
  }

  private int home(int id) {
    return (id * 0x9E3779B1) >>> shift << 1;
  }

  /** The index of the name with this id, or -1. */
  int indexOf(int id) {
    for (int at = home(id); byId[at] != 0; at = (at + 2) & (byId.length - 1)) {
      if (byId[at] == id) {
        return byId[at + 1];
      }
    }
    return -1;
  }

  /** The index of the name at this address, or -1. */
  int indexOf(long name, int length) {
    long last = name + length - 1;
    int ending = length < 2 ? 0 : ending(length, Block.u8(last - 1), Block.u8(last));
    if ((endings[ending >>> 6] & 1L << ending) == 0 || length > candidate.length) {
      return -1;
    }
    Block.read(name, candidate, 0, length);
    return spelled.find(candidate, 0, length, NameTable.hash(candidate, 0, length)) - 1;
  }

  private static int ending(int length, int lastButOne, int last) {
    return ((length << 16 | lastButOne << 8 | last) * 0x9E3779B1) >>> 20;
  }

  void add(int index, FoundValue value) {
    if (scales[index] == MISSING) {
      value.parse();
      found[count++] = index;
      digits[index] = value.digits;
      deadlines[index] = value.deadline;
      timed |= value.deadline != Deadlines.NEVER;
      scales[index] = (byte) value.scale;
    }
  }
}
