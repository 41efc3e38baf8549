package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A batch's writes without their changes. It spells each writer's name once, and takes the sources'
 * names and last offsets from the batch's {@link CursorMove}.
 */
final class BatchOutline {
  private record Sender(String source, String writer) {}

  private final List<WriteHead> heads = new ArrayList<>();

  // By a change's place in the whole batch.
  private final WriteHead[] headAt;
  private final long[] offsetAt;

  static byte[] encode(List<Write> writes, CursorMove move) {
    var sources = new HashMap<String, Integer>();
    move.offsets().keySet().forEach(source -> sources.put(source, sources.size()));
    var senders = new HashMap<Sender, Integer>();
    var out = new Encoder(32 + 4 * writes.size());
    for (Write write : writes) {
      Integer known =
          senders.putIfAbsent(new Sender(write.source(), write.writer()), senders.size());
      out.varint(known == null ? 0 : known + 1);
      if (known == null) {
        out.varint(sources.getOrDefault(write.source(), 0));
        out.optional(
            write.writer().equals(write.source()) ? null : write.writer(),
            (writer, to) -> to.string(writer));
      }
      out.varint(write.changes().size()).signed(write.gap());
      long previous = lastOffset(move.offsets(), write.source());
      for (long offset : write.offsets()) {
        out.signed(offset - previous);
        previous = offset;
      }
    }
    return out.toBytes();
  }

  /** Reads that of the batch with so many changes after this position. */
  BatchOutline(Decoder in, long after, int count, CursorMove move) {
    headAt = new WriteHead[count];
    offsetAt = new long[count];
    List<String> sources = List.copyOf(move.offsets().keySet());
    var senders = new ArrayList<Sender>(1);
    int place = 0;
    while (in.hasMore()) {
      int known = in.upTo(senders.size());
      if (known == 0) {
        String source = sources.get(in.upTo(sources.size() - 1));
        senders.add(new Sender(source, in.bool() ? in.string() : source));
      }
      Sender sender = known == 0 ? senders.getLast() : senders.get(known - 1);
      int end = place + in.upTo(count - place);
      long gap = in.signed();
      long offset = lastOffset(move.offsets(), sender.source);
      for (int i = place; i < end; i++) {
        offset += sender.source.isEmpty() ? 0 : in.signed();
        offsetAt[i] = offset;
      }
      long first = end > place ? offsetAt[place] : -1;
      heads.add(
          new WriteHead(
              sender.source, sender.writer, gap, after + place + 1, end - place, first, offset));
      Arrays.fill(headAt, place, end, heads.getLast());
      place = end;
    }
    Decoder.require(place == count, "batch has the wrong count");
  }

  private static long lastOffset(Map<String, @Nullable Long> offsets, String source) {
    Long last = offsets.get(source);
    return last == null ? -1 : last;
  }

  List<WriteHead> heads() {
    return heads;
  }

  WriteHead headAt(int place) {
    return headAt[place];
  }

  long offsetAt(int place) {
    return offsetAt[place];
  }

  /** The writes, given all of the batch's changes. */
  List<Write> writes(List<Change> changes) {
    var writes = new ArrayList<Write>(heads.size());
    int place = 0;
    for (WriteHead head : heads) {
      int end = place + head.count();
      List<Long> offsets =
          head.source().isEmpty()
              ? List.of()
              : Arrays.stream(offsetAt, place, end).boxed().toList();
      writes.add(
          new Write(
              changes.subList(place, end), head.source(), offsets, head.gap(), head.writer()));
      place = end;
    }
    return writes;
  }
}
