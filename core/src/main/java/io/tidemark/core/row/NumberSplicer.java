package io.tidemark.core.row;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The short way through a {@link RowSplicer}, for a few tags whose names have ids and whose values,
 * before and after, are numbers that fit the row's columns. It spells nothing out and makes no
 * draft. It declines every case in which a {@link RowDraft} has anything to decide, such as an
 * overflow. Belongs to one thread.
 */
final class NumberSplicer {
  /** Touched tags are found by a plain search. */
  private static final int MAX_TAGS = 96;

  /** In place of a number: the row has no such tag. Its scale is one that no number has. */
  private static final long ABSENT = Long.MAX_VALUE;

  /** No {@linkplain Numerals number} has more digits. */
  private static final long MAX_COUNT = 9_999_999_999_999_999L;

  /** A tag that the changes name. */
  private static final class Touched {
    int id;
    long nameHash;
    int nameLength;

    /** Its place among the old tags; or if it is new, that place inverted. */
    int place;

    long before;
    long after;
  }

  private final RowPatch patch = new RowPatch();
  private final TagList old = new TagList();
  private final TagCursor tag = new TagCursor();
  private final Touched[] touched = new Touched[MAX_TAGS];
  private final byte[] printed = new byte[Deadlines.BYTES + 1 + Numerals.ROOM_BYTES];
  private int count;
  private int grownBytes;
  private boolean workedOut;

  NumberSplicer() {
    Arrays.setAll(touched, _ -> new Touched());
  }

  /** Appends the new tags of a row that has no escapes, or declines. */
  boolean splice(
      byte[] row, int from, int end, List<Change> changes, NameTable names, Encoder out) {
    patch.open(row, from, end, old, MAX_TAGS);
    count = 0;
    workedOut = false;
    for (int i = 0; i < changes.size(); i++) {
      if (!take(changes.get(i), names)) {
        return false;
      }
    }
    order(names);
    workedOut = true;
    grownBytes = 0;
    for (int i = 0; i < count; i++) {
      Touched next = touched[i];
      grownBytes += bytes(next, next.after) - bytes(next, next.before);
      if (next.after == ABSENT) {
        patch.remove(next.place);
      } else if (!patch.set(next.place, next.id, next.after)) {
        return false;
      }
    }
    int canonicalBytes = RowLayout.canonicalBytes(RowLayout.word(row, from)) + grownBytes;
    return canonicalBytes <= RowLayout.MAX_BYTES && patch.write(canonicalBytes, out);
  }

  /** Whether the last splice found each tag's new value, though they may not fit the row. */
  boolean hasWorkedOut() {
    return workedOut;
  }

  /** Gives the names of the tags that it has worked out, and spells those that are left. */
  void spellOutcome(NameTable names, Collection<byte[]> touchedNames, Encoder tags) {
    for (int i = 0; i < count; i++) {
      int start = names.start(touched[i].id);
      byte[] name = Arrays.copyOfRange(names.text, start, start + touched[i].nameLength);
      touchedNames.add(name);
      if (touched[i].after != ABSENT) {
        byte[] to = tags.bytes(name).reserve(printed.length);
        tags.length(TimedNumbers.print(touched[i].after, to, tags.length()));
      }
    }
  }

  private boolean take(Change change, NameTable names) {
    Change.Op op = change.op();
    if (op.replaces()) {
      return false;
    }
    byte[] tags = change.tags().encoded();
    for (tag.reset(tags, 0, tags.length); tag.next(); ) {
      if (count == MAX_TAGS) {
        return false;
      }
      Touched named = touch(names);
      if (named.id == 0 || named.before == Numerals.NONE) {
        return false;
      }
      named.after =
          switch (op) {
            case SET_TAGS -> tag.number();
            case INCREMENT -> incremented(named.after, change);
            default -> ABSENT;
          };
      if (named.after == Numerals.NONE) {
        return false;
      }
    }
    return true;
  }

  private long incremented(long number, Change change) {
    long deadline = TimedNumbers.deadline(number);
    return number == ABSENT || deadline <= Made.windowTime(change)
        ? TimedNumbers.of(sum(0, change.by()), tag.deadline())
        : TimedNumbers.of(sum(TimedNumbers.numeral(number), change.by()), deadline);
  }

  /** Terms that overflow together leave a sum that is far out of range. */
  private static long sum(long counter, long by) {
    long sum = (counter >> 4) + by;
    return counter != Numerals.NONE && (counter & 15) == 0 && -MAX_COUNT <= sum && sum <= MAX_COUNT
        ? sum << 4
        : Numerals.NONE;
  }

  /** The entry for the name at the cursor. */
  private Touched touch(NameTable names) {
    long hash = Digest.ofName(tag.array(), tag.nameOffset(), tag.nameLength());
    int id = names.find(tag.array(), tag.nameOffset(), tag.nameLength(), (int) hash);
    for (int i = 0; i < count; i++) {
      if (touched[i].id == id) {
        return touched[i];
      }
    }
    Touched fresh = touched[count++];
    fresh.id = id;
    fresh.nameHash = hash;
    fresh.nameLength = tag.nameLength();
    fresh.place = placeOf(id);
    fresh.before = fresh.place < 0 ? ABSENT : patch.number(fresh.place);
    fresh.after = fresh.before;
    return fresh;
  }

  private int placeOf(int id) {
    int[] ids = old.ids;
    for (int place = 0; place < old.count; place++) {
      if (ids[place] == id) {
        return place;
      }
    }
    return -1;
  }

  /** Finds the places of new tags, drops those that came to nothing, and sorts the rest by name. */
  private void order(NameTable names) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      Touched next = touched[i];
      if (next.before == ABSENT && next.after == ABSENT) {
        continue;
      }
      if (next.before == ABSENT) {
        next.place = ~firstAfter(next.id, names);
      }
      int at = kept++;
      touched[i] = touched[at];
      for (; at > 0 && precedes(next, touched[at - 1], names); at--) {
        touched[at] = touched[at - 1];
      }
      touched[at] = next;
    }
    count = kept;
  }

  private static boolean precedes(Touched one, Touched other, NameTable names) {
    int order = rank(one.place) - rank(other.place);
    return (order != 0 ? order : compare(one.id, other.id, names)) < 0;
  }

  /** A new tag comes just before the old one whose place it has. */
  private static int rank(int place) {
    return place < 0 ? 2 * ~place : 2 * place + 1;
  }

  private int firstAfter(int id, NameTable names) {
    int low = 0;
    for (int high = old.count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(old.ids[middle], id, names) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int compare(int one, int other, NameTable names) {
    Decoder.require(names.has(one), "a row has a name that the dictionary lacks");
    return names.compare(one, other);
  }

  /** The canonical size of the tag with this value. */
  private int bytes(Touched named, long number) {
    return number == ABSENT
        ? 0
        : RowLayout.prefixBytes(named.nameLength)
            + named.nameLength
            + TimedNumbers.print(number, printed, 0);
  }

  /** What the last splice did to the sum of the row's tags. */
  Digest difference() {
    var sum = new Digest(grownBytes >> 31, grownBytes);
    for (int i = 0; i < count; i++) {
      sum = sum.plus(hash(touched[i], touched[i].after)).minus(hash(touched[i], touched[i].before));
    }
    return sum;
  }

  private static Digest hash(Touched named, long number) {
    long value = number == ABSENT ? 0 : Digest.ofNumber(number);
    return new Digest(Math.unsignedMultiplyHigh(named.nameHash, value), named.nameHash * value);
  }

  int grownBytes() {
    return grownBytes;
  }
}
