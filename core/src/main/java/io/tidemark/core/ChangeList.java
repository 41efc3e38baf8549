package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.Arrays;
import java.util.List;

/**
 * The end of a {@link GroupedLayout}: changes in log order, behind their times. The times are runs,
 * counted back from the latest of the whole batch. Reading it finds each change and decodes none.
 */
final class ChangeList {
  /** Stands for a sweep's group, as it goes to all. */
  static final byte EVERY_GROUP = Groups.COUNT;

  private final byte[] raw;
  private final long latest;
  private final int[] starts;
  final long[] times;
  final long[] keyHashes;
  final byte[] groups;

  static void encode(List<Write> writes, long latest, Encoder out) {
    var times = new long[Write.count(writes)];
    int place = 0;
    for (Write write : writes) {
      Arrays.fill(times, place, place += write.changes().size(), write.time());
    }
    encodeTimes(times, times.length, latest, out);
    for (Write write : writes) {
      write.changes().forEach(change -> change.encodeSaved(out));
    }
  }

  private static void encodeTimes(long[] times, int count, long latest, Encoder out) {
    out.varint(count);
    for (int from = 0, to = 0; from < count; from = to) {
      while (to < count && times[to] == times[from]) {
        to++;
      }
      out.varint(count - to).varint(latest - times[from]);
    }
  }

  /**
   * Reads to the end, and adds each change to the tree. All must be of the groups that are held.
   */
  ChangeList(Decoder in, long latest, Groups held, GroupTree tree) {
    this.raw = in.array();
    this.latest = latest;
    int count = in.count();
    Decoder.require(count <= in.remaining() / Change.MIN_BYTES, "cut off");
    starts = new int[count + 1];
    times = new long[count];
    keyHashes = new long[count];
    groups = new byte[count];
    for (int from = 0, to; from < count; from = to) {
      to = count - in.upTo(count - from - 1);
      long age = in.varint();
      Decoder.require(age >= 0 && age <= latest, "a write's time is out of range");
      Arrays.fill(times, from, to, latest - age);
    }
    starts[0] = in.offset();
    for (int i = 0; i < count; i++) {
      Change.Op op = Change.opOfSaved(in.u8());
      int keyBytes = in.count();
      keyHashes[i] = Shards.hash(raw, in.skip(keyBytes), keyBytes);
      Change.skipAfterKey(op, in);
      starts[i + 1] = in.offset();
      groups[i] =
          op == Change.Op.SWEEP ? EVERY_GROUP : (byte) Shards.groupOf(Shards.of(keyHashes[i]));
      Decoder.require(isIn(groups[i], held), "a change of another group");
      long leaves = groups[i] == EVERY_GROUP ? held.bits() : 1L << groups[i];
      tree.add(leaves, Shards.hash(raw, starts[i], bytes(i)), times[i]);
    }
    Decoder.require(!in.hasMore(), "bytes left over");
  }

  static boolean isIn(byte group, Groups wanted) {
    return group == EVERY_GROUP || (wanted.bits() >>> group & 1) != 0;
  }

  int size() {
    return groups.length;
  }

  int bytes(int i) {
    return starts[i + 1] - starts[i];
  }

  Change.Op op(int i) {
    return Change.opOfSaved(raw[starts[i]]);
  }

  Change decode(int i) {
    return Change.decodeAt(times[i], new Decoder(raw, starts[i], bytes(i)));
  }

  void copy(int i, Encoder out) {
    out.raw(raw, starts[i], bytes(i));
  }

  /** Writes the list of only these groups. */
  void cut(Groups wanted, Encoder out) {
    var kept = new long[size()];
    int count = 0;
    for (int i = 0; i < size(); i++) {
      if (isIn(groups[i], wanted)) {
        kept[count++] = times[i];
      }
    }
    encodeTimes(kept, count, latest, out);
    for (int i = 0; i < size(); i++) {
      if (isIn(groups[i], wanted)) {
        copy(i, out);
      }
    }
  }
}
