package io.tidemark.core;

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
