package io.tidemark.origin.control;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The stretches of the past whose changes were dated by a clock that lacked an outage, oldest
 * first. Only the last may be open. There are none before the feature {@code release-5-1}.
 */
public record DoubtedTimes(List<Span> spans) {
  public static final DoubtedTimes NONE = new DoubtedTimes(List.of());

  /** No date in a stretch this short is far wrong, as the past goes by seconds. */
  private static final long SLIP_MILLIS = 2000;

  private static final int MOST_SPANS = 100;
  private static final long OPEN = Long.MAX_VALUE;

  /**
   * The changes between two positions were saved between two Unix times, later than their dates.
   */
  public record Span(long after, long through, long fromMillis, long toMillis) {
    public boolean isOpen() {
      return toMillis == OPEN;
    }

    private void write(FieldWriter out) {
      out.uint(1, after).uint(2, through).uint(3, fromMillis).uint(4, toMillis);
    }

    private static Span read(FieldReader in) {
      return new Span(in.uint(1), in.uint(2), in.uint(3), in.uint(4));
    }
  }

  public boolean isOpen() {
    return !spans.isEmpty() && spans.getLast().isOpen();
  }

  DoubtedTimes begun(long head, long unixMillis) {
    var next = new ArrayList<>(spans);
    if (next.size() == MOST_SPANS) {
      Span first = next.removeFirst();
      Span second = next.getFirst();
      next.set(0, new Span(first.after, second.through, first.fromMillis, second.toMillis));
    }
    next.add(new Span(head, OPEN, unixMillis, OPEN));
    return new DoubtedTimes(List.copyOf(next));
  }

  /**
   * Ends the open one. It is forgotten if nothing can have been dated wrongly.
   *
   * @param changedMillis when the live version last changed
   */
  DoubtedTimes ended(long head, long unixMillis, long changedMillis) {
    var next = new ArrayList<>(spans);
    Span open = next.removeLast();
    if (unixMillis - open.fromMillis > SLIP_MILLIS
        && (head > open.after || changedMillis >= open.fromMillis)) {
      next.add(new Span(open.after, head, open.fromMillis, unixMillis));
    }
    return new DoubtedTimes(List.copyOf(next));
  }

  DoubtedTimes since(long unixMillis) {
    return new DoubtedTimes(spans.stream().filter(span -> span.toMillis > unixMillis).toList());
  }

  /** The one that leaves open what had been saved by the end of a Unix second. */
  public Optional<Span> at(long second) {
    return spans.stream()
        .filter(span -> span.fromMillis / 1000 <= second && second < span.toMillis / 1000)
        .findFirst();
  }

  void write(FieldWriter out, int field) {
    out.messages(field, spans, Span::write);
  }

  static DoubtedTimes read(FieldReader in, int field) {
    return new DoubtedTimes(in.messages(field, Span::read));
  }
}
