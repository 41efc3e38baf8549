package io.tidemark.server.origin.consensus.raft;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** A run of one member's entries, from where its log parts from another's. */
public final class Tail {
  private final EntryId previous;
  private final List<LogEntryProto> entries;

  /**
   * @param previous the entry before the first, or {@link EntryId#NONE} at the start of the log
   */
  Tail(EntryId previous, List<LogEntryProto> entries) {
    this.previous = previous;
    this.entries = entries;
  }

  List<LogEntryProto> entries() {
    return entries;
  }

  EntryId last() {
    return entries.isEmpty() ? previous : EntryId.of(entries.getLast());
  }

  /**
   * Whether it joins the log without a gap, and leaves it with a later last entry. Only then is
   * every committed entry of that log sure to be kept.
   */
  boolean improves(Outline log) {
    EntryId before = previous;
    for (LogEntryProto entry : entries) {
      if (entry.getIndex() != before.nextIndex() || entry.getTerm() < before.term()) {
        return false;
      }
      before = EntryId.of(entry);
    }
    return (previous.equals(EntryId.NONE) || log.holds(previous))
        && last().compareTo(log.last()) > 0;
  }

  public void encode(Encoder out) {
    previous.encode(out);
    out.list(entries, (entry, to) -> to.bytes(entry.toByteArray()));
  }

  public static Tail decode(Decoder in) {
    return new Tail(EntryId.decode(in), in.list(Tail::entry));
  }

  private static LogEntryProto entry(Decoder in) {
    try {
      return LogEntryProto.parseFrom(in.bytes());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("not a Raft entry: " + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return entries.size() + " entries through " + last();
  }
}
