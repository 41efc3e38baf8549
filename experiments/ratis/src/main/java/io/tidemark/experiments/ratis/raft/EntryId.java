package io.tidemark.experiments.ratis.raft;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** A Raft entry's place. A log is as good as its last entry, compared by term and then index. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The last entry of an empty log, as Ratis states it in a request for votes. */
  public static final EntryId NONE = new EntryId(0, 0);

  static EntryId of(@Nullable TermIndex entry) {
    return entry == null ? NONE : new EntryId(entry.getTerm(), entry.getIndex());
  }

  static EntryId of(LogEntryProto entry) {
    return new EntryId(entry.getTerm(), entry.getIndex());
  }

  /** The index of the entry that would follow. The first of a log is 0. */
  long nextIndex() {
    return equals(NONE) ? 0 : index + 1;
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public EntryId max(EntryId other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public void encode(Encoder out) {
    out.varint(term).varint(index);
  }

  public static EntryId decode(Decoder in) {
    return new EntryId(in.varint(), in.varint());
  }

  @Override
  public String toString() {
    return "term " + term + " index " + index;
  }
}
