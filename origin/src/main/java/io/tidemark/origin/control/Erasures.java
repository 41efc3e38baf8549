package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Where the erased keys are to be found: in a stored list, and in the log since. It holds no key
 * and no hash, so its size does not grow with theirs.
 *
 * @param list null until the first is stored
 * @param keys how many the list holds
 * @param listedAt a position at which the list is exact
 * @param last the end of the latest batch with an erase or unerase; 0 if this log has none
 * @param spans the stretches of the log that have any, oldest first: all that are retained or not
 *     yet due, and the one before
 */
public record Erasures(
    @Nullable Transfer list, long keys, long listedAt, long last, List<Span> spans) {
  public static final Erasures NONE = new Erasures(null, 0, 0, 0, List.of());

  private static final long SPAN_MILLIS = Duration.ofHours(1).toMillis();

  /**
   * Those up to a position, of which the first was saved at this time and the last within an hour.
   */
  public record Span(long through, long sinceMillis) {}

  /** Whether this log, or one that it starts from, has ever had any. */
  public boolean any() {
    return list != null || last > 0;
  }

  /** Whether the log has some that the list lacks. */
  public boolean unlisted() {
    return last > listedAt;
  }

  /** When the oldest that a state at this position lacks was saved, or up to an hour before. */
  public OptionalLong firstAfter(long position) {
    return spans.stream()
        .filter(span -> span.through() > position)
        .mapToLong(Span::sinceMillis)
        .findFirst();
  }

  /** The end of the last stretch that the log has dropped and that began before a time; or 0. */
  public long lastDue(long position, long beforeMillis) {
    return spans.stream()
        .filter(span -> span.through() <= position && span.sinceMillis() < beforeMillis)
        .mapToLong(Span::through)
        .max()
        .orElse(0);
  }

  /** A position up to which all were saved before this time; or 0. */
  public long savedBefore(long millis) {
    return lastDue(last, millis - SPAN_MILLIS);
  }

  /** The position after which the log must be kept for the list's sake. */
  long logAfter() {
    return unlisted() ? listedAt : Long.MAX_VALUE;
  }

  /** After a batch that has some. */
  Erasures logged(long after, long through, long nowMillis) {
    var next = new ArrayList<>(spans);
    boolean joins = !next.isEmpty() && nowMillis - next.getLast().sinceMillis() < SPAN_MILLIS;
    next.add(new Span(through, joins ? next.removeLast().sinceMillis() : nowMillis));
    return new Erasures(list, keys, unlisted() ? listedAt : after, through, List.copyOf(next));
  }

  /** Whether the list is newer than the one in force. One from a former log comes before all. */
  boolean takes(Transfer next, long head) {
    return next.position() == 0 ? head == 0 && !next.equals(list) : next.position() > listedAt;
  }

  Erasures listed(Transfer next, long nextKeys) {
    return new Erasures(next, nextKeys, next.position(), last, spans);
  }

  /**
   * Of the spans that the log has dropped and that began before a time, keeps only the last. A node
   * that lacks any of them lacks that one.
   */
  Erasures droppedThrough(long position, long beforeMillis) {
    long lastDue = lastDue(position, beforeMillis);
    List<Span> left = spans.stream().filter(span -> span.through() >= lastDue).toList();
    return new Erasures(list, keys, listedAt, last, left);
  }

  void write(FieldWriter out) {
    out.message(1, list, Transfer::write).uint(2, keys).uint(3, listedAt).uint(4, last);
    out.messages(5, spans, (span, to) -> to.uint(1, span.through).uint(2, span.sinceMillis));
  }

  static Erasures read(FieldReader in) {
    return new Erasures(
        in.optionalMessage(1, Transfer::read),
        in.uint(2),
        in.uint(3),
        in.uint(4),
        in.messages(5, each -> new Span(each.uint(1), each.uint(2))));
  }

  /** As releases up to 0.3.0 stored it. */
  static Erasures decode(Decoder in) {
    return new Erasures(
        in.optional(Transfer::decode),
        in.varint(),
        in.varint(),
        in.varint(),
        in.list(each -> new Span(each.varint(), each.varint())));
  }
}
