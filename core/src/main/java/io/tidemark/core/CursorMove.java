package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one batch does to the {@link Cursors}, without its changes.
 *
 * @param offsets the last of each source that wrote; null if it gave none
 * @param sourceless whether it has data with no offset
 */
public record CursorMove(
    Cursors stated,
    Map<String, @Nullable Long> offsets,
    long time,
    boolean hasDeadlines,
    boolean sourceless,
    boolean erases) {
  private static final int DEADLINES = 1;
  private static final int SOURCELESS = 2;
  private static final int ERASES = 4;

  public static CursorMove of(Batch.Contents batch) {
    var offsets = new LinkedHashMap<String, @Nullable Long>();
    long time = 0;
    boolean hasDeadlines = false;
    boolean sourceless = false;
    for (Write write : batch.writes()) {
      time = Math.max(time, write.time());
      hasDeadlines = hasDeadlines || write.hasDeadlines();
      if (write.offsets().isEmpty()) {
        offsets.putIfAbsent(write.source(), null);
        sourceless = sourceless || write.hasData();
      } else {
        offsets.put(write.source(), write.offsets().getLast());
      }
    }
    return new CursorMove(
        batch.stated(), offsets, time, hasDeadlines, sourceless, Write.anyErasure(batch.writes()));
  }

  /** As a batch holds it. Numbered fields may follow the offsets. */
  void encode(Encoder out) {
    out.varint(time);
    out.u8((hasDeadlines ? DEADLINES : 0) | (sourceless ? SOURCELESS : 0) | (erases ? ERASES : 0));
    out.list(
        offsets.entrySet(),
        (each, to) ->
            to.string(each.getKey()).optional(each.getValue(), (last, _) -> to.varint(last)));
    new FieldWriter(out).message(1, stated.statesAny() ? stated : null, Cursors::write);
  }

  /** Reads only the start of what {@link #encode} wrote. */
  static long decodeTime(Decoder in) {
    long time = in.varint();
    Decoder.require(time >= 0 && time <= Long.MAX_VALUE / 1000, "a write's time is out of range");
    return time;
  }

  /** That of a batch which ends at this position. */
  static CursorMove decode(Decoder in, long through) {
    long time = decodeTime(in);
    int flags = in.u8();
    var offsets = new LinkedHashMap<String, @Nullable Long>(2);
    for (int left = in.count(); left > 0; left--) {
      offsets.put(in.string(), in.optional(Decoder::varint));
    }
    Cursors stated =
        in.hasMore() ? Features.checked(in.fields()).optionalMessage(1, Cursors::read) : null;
    return new CursorMove(
        stated == null ? Cursors.none(through) : stated,
        offsets,
        time,
        (flags & DEADLINES) != 0,
        (flags & SOURCELESS) != 0,
        (flags & ERASES) != 0);
  }

  public void write(FieldWriter out) {
    out.message(1, stated::write);
    out.messages(
        2,
        offsets.entrySet(),
        (each, to) -> to.string(1, each.getKey()).optionalUint(2, each.getValue()));
    out.uint(3, time).bool(4, hasDeadlines).bool(5, sourceless).bool(6, erases);
  }

  public static CursorMove read(FieldReader in) {
    var offsets = new LinkedHashMap<String, @Nullable Long>();
    in.forEach(2, each -> offsets.put(each.string(1), each.optionalUint(2)));
    return new CursorMove(
        in.message(1, Cursors::read), offsets, in.uint(3), in.bool(4), in.bool(5), in.bool(6));
  }
}
