package io.tidemark.core.row;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.RowEditor.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/**
 * Applies changes to a packed row without spelling it out. Only the tags that they name become
 * canonical, as a little row for a {@link RowDraft}; the others stay ids and numbers. The commonest
 * changes take a {@link NumberSplicer}'s shorter way. So the changes must {@linkplain Change#sweeps
 * sweep} nothing. Belongs to one thread.
 */
public final class RowSplicer {
  private final RowUnpacker unpacker = new RowUnpacker();
  private final RowPacker packer = new RowPacker();
  private final NumberSplicer numbers = new NumberSplicer();
  private final TagList old = new TagList();
  private final TagList next = new TagList();
  private final Encoder oldText = new Encoder(0);
  private final Encoder nextText = new Encoder(0);
  private final Encoder before = new Encoder(0);
  private final Encoder after = new Encoder(0);
  private final TagCursor tag = new TagCursor();
  private final TreeSet<byte[]> touched = new TreeSet<>(Arrays::compareUnsigned);

  /** For each touched name, its place among the old tags; or if it is new, that place inverted. */
  private int[] places = {};

  /** For each touched name, its id or 0. */
  private int[] touchedIds = {};

  private boolean escapes;
  private boolean onlyNumbers;
  private int anomalies;

  /**
   * Appends the row's new tags; or returns false, if it must be rewritten from its canonical form.
   *
   * @param row has packed tags in this range, and {@link RowLayout#SLACK_BYTES} to spare
   * @throws MalformedException if they are damaged
   */
  public boolean splice(
      byte[] row,
      int from,
      int end,
      List<Change> changes,
      NameTable names,
      RowPacker.Ids ids,
      Encoder out) {
    try {
      return spliceFields(row, from, end, changes, names, ids, out);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a row points outside itself", e);
    }
  }

  private boolean spliceFields(
      byte[] row,
      int from,
      int end,
      List<Change> changes,
      NameTable names,
      RowPacker.Ids ids,
      Encoder out) {
    long header = RowLayout.word(row, from);
    // With every column taken, numbers may be among the text.
    if (RowLayout.columns(header) >= RowLayout.MAX_COLUMNS - 1) {
      return false;
    }
    escapes = RowLayout.escapeBytes(header) > 0;
    anomalies = 0;
    onlyNumbers = !escapes && numbers.splice(row, from, end, changes, names, out);
    if (onlyNumbers) {
      return true;
    }
    // A hot row's counter outgrows its column in every long replay, so no change is applied twice.
    boolean workedOut = !escapes && numbers.hasWorkedOut();
    touched.clear();
    if (workedOut) {
      numbers.spellOutcome(names, touched, after.length(0));
    } else if (!collectNames(changes)) {
      return false;
    }
    unpacker.outline(row, from, end, names, oldText.length(0), old);
    extract(names);
    int roomBytes = RowLayout.MAX_BYTES - RowLayout.canonicalBytes(header) + before.length();
    if (workedOut ? after.length() > roomBytes : !apply(changes, roomBytes)) {
      return false;
    }
    merge(ids);
    return packer.packOutline(next, RowLayout.canonicalBytes(header) + grownBytes(), out);
  }

  /** Spells out what becomes of the touched tags, unless they outgrow this room on the way. */
  private boolean apply(List<Change> changes, int roomBytes) {
    var draft = new RowDraft(before.array(), 0, before.length(), true);
    for (Change change : changes) {
      anomalies += draft.apply(change, null) == Outcome.APPLIED ? 0 : 1;
      if (draft.tagsBytes() > roomBytes) {
        return false;
      }
    }
    draft.writeTo(after.length(0));
    return true;
  }

  private boolean collectNames(List<Change> changes) {
    for (Change change : changes) {
      if (change.op().replaces()) {
        return false;
      }
      byte[] tags = change.tags().encoded();
      for (tag.reset(tags, 0, tags.length); tag.next(); ) {
        touched.add(tag.name());
      }
    }
    return true;
  }

  /** Finds the touched names, and spells out the tags that have them. */
  private void extract(NameTable names) {
    if (places.length < touched.size()) {
      places = new int[2 * touched.size()];
      touchedIds = new int[places.length];
    }
    before.length(0);
    int low = 0;
    int count = 0;
    for (byte[] name : touched) {
      touchedIds[count] = names.find(name, 0, name.length, NameTable.hash(name, 0, name.length));
      int place = find(name, touchedIds[count], low, names);
      places[count++] = place;
      low = place < 0 ? ~place : place + 1;
      if (place >= 0) {
        spell(name, place, old.numbers[place]);
      }
    }
  }

  private void spell(byte[] name, int place, long number) {
    before.bytes(name);
    if (number == Numerals.NONE) {
      int value = old.nameEnd(place);
      before.raw(old.row, value, old.starts[place + 1] - value);
    } else {
      byte[] to = before.reserve(Deadlines.BYTES + 1 + Numerals.ROOM_BYTES);
      before.length(TimedNumbers.print(number, to, before.length()));
    }
  }

  /** By its id if it can, as each step of a search by name costs two cache misses. */
  private int find(byte[] name, int id, int from, NameTable names) {
    for (int place = from; id != 0 && place < old.count; place++) {
      if (old.ids[place] == id) {
        return place;
      }
    }
    int low = from;
    for (int high = old.count; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, name, names);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  private int compare(int place, byte[] name, NameTable names) {
    int id = old.ids[place];
    Decoder.require(
        id == 0 ? escapes : names.has(id), "a row has a name that the dictionary lacks");
    byte[] text = id == 0 ? old.row : names.text;
    int start = id == 0 ? old.nameOffset(place) : names.start(id);
    int end = start + (id == 0 ? old.nameLength(place) : names.length(id));
    Decoder.require(end <= text.length, "a name is damaged");
    return Arrays.compareUnsigned(text, start, end, name, 0, name.length);
  }

  private void merge(RowPacker.Ids ids) {
    next.clear();
    next.reserve(old.count + touched.size());
    nextText.length(0);
    boolean more = tag.reset(after.array(), 0, after.length()).next();
    int copied = 0;
    int count = 0;
    for (byte[] name : touched) {
      int id = touchedIds[count];
      int place = places[count++];
      carry(copied, place < 0 ? ~place : place, ids);
      copied = place < 0 ? ~place : place + 1;
      if (more && tag.compareName(name, 0, name.length) == 0) {
        next.starts[next.count] = nextText.length();
        next.ids[next.count] = id != 0 ? id : ids.of(name, 0, name.length);
        next.numbers[next.count++] = tag.number();
        tag.copyTo(nextText);
        more = tag.next();
      }
    }
    carry(copied, old.count, ids);
    next.starts[next.count] = nextText.length();
    next.row = nextText.array();
  }

  /** A name that was spelled out may have an id by now. */
  private void carry(int from, int to, RowPacker.Ids ids) {
    int shift = nextText.length() - old.starts[from];
    nextText.raw(old.row, old.starts[from], old.starts[to] - old.starts[from]);
    System.arraycopy(old.numbers, from, next.numbers, next.count, to - from);
    int at = next.count;
    for (int place = from; place < to; place++, at++) {
      int id = old.ids[place];
      next.starts[at] = old.starts[place] + shift;
      next.ids[at] = id != 0 ? id : ids.of(old.row, old.nameOffset(place), old.nameLength(place));
    }
    next.count = at;
  }

  /** What the last splice did to the digest of the row of this key. */
  public Digest difference(byte[] key) {
    Digest tags =
        onlyNumbers
            ? numbers.difference()
            : Digest.ofTags(after.array(), 0, after.length())
                .minus(Digest.ofTags(before.array(), 0, before.length()));
    return tags.forKey(key, 0, key.length);
  }

  /** What the last splice did to the row's canonical size. */
  public int grownBytes() {
    return onlyNumbers ? numbers.grownBytes() : after.length() - before.length();
  }

  /** How many of the last splice's changes met a non-number or an overflow. */
  public int anomalies() {
    return anomalies;
  }
}
