package io.tidemark.consensus.raft;

import io.tidemark.core.Point;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * An entry's name. A log is as good as its last entry, compared by term and then index. The first
 * index is 0, and the first term 1.
 *
 * @param epoch the random number that its leader drew; 0 before release 0.4.0. Members that all go
 *     back to old disks use terms and indexes again, so only this tells their entries apart
 */
public record EntryId(long term, long epoch, long index) implements Comparable<EntryId> {
  /** What comes before the first entry, and so the last entry of an empty log. */
  public static final EntryId NONE = new EntryId(0, -1);

  /** With no epoch. */
  public EntryId(long term, long index) {
    this(term, 0, index);
  }

  public Point point() {
    return new Point(epoch, index);
  }

  /** The epoch plays no part. */
  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBelow(EntryId other) {
    return compareTo(other) < 0;
  }

  public EntryId max(EntryId other) {
    return isBelow(other) ? other : this;
  }

  boolean hasLeaderOf(EntryId other) {
    return term == other.term && epoch == other.epoch;
  }

  public void write(FieldWriter out) {
    out.uint(1, term).fixed(2, epoch).uint(3, index, -1);
  }

  public static EntryId read(FieldReader in) {
    var id = new EntryId(in.uint(1), in.fixed(2), in.uint(3, -1));
    Decoder.require(id.term >= 0 && id.index >= -1, "an entry's place is out of range");
    return id;
  }

  @Override
  public String toString() {
    return "term " + term + " index " + index;
  }
}
