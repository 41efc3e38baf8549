package io.tidemark.origin.ledger;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** How much each writer has saved, and when. Past the cap, the longest idle is forgotten. */
public final class Activity {
  static final int CAP = 10_000;
  private static final long WINDOW_MILLIS = 10_000;

  /**
   * One writer's counts.
   *
   * @param recent its changes in the window of {@code lastMillis}
   * @param before those in the window before
   */
  public record Tally(
      String name, long changes, long lastMillis, long lastPosition, long recent, long before) {
    private Tally plus(long count, long nowMillis, long position) {
      long passed = nowMillis / WINDOW_MILLIS - lastMillis / WINDOW_MILLIS;
      return new Tally(
          name,
          changes + count,
          nowMillis,
          position,
          count + (passed == 0 ? recent : 0),
          passed == 0 ? before : passed == 1 ? recent : 0);
    }

    /** Changes a second, over a window that ends now. */
    public double rate(long nowMillis) {
      Tally now = plus(0, Math.max(nowMillis, lastMillis), lastPosition);
      double elapsed = (double) (now.lastMillis % WINDOW_MILLIS) / WINDOW_MILLIS;
      return (now.recent + now.before * (1 - elapsed)) * 1000 / WINDOW_MILLIS;
    }

    private void write(FieldWriter out) {
      out.string(1, name).uint(2, changes).uint(3, lastMillis).uint(4, lastPosition);
      out.uint(5, recent).uint(6, before);
    }
  }

  /** The longest idle first. */
  private final SequencedMap<String, Tally> byName = new LinkedHashMap<>();

  void saved(String name, int count, long nowMillis, long position) {
    Tally old = byName.get(name);
    byName.putLast(
        name,
        (old != null ? old : new Tally(name, 0, 0, 0, 0, 0)).plus(count, nowMillis, position));
    if (byName.size() > CAP) {
      byName.pollFirstEntry();
    }
  }

  List<Tally> all() {
    return List.copyOf(byName.values());
  }

  void write(FieldWriter out, int field) {
    out.messages(field, byName.values(), Tally::write);
  }

  static Activity read(FieldReader in, int field) {
    var read = new Activity();
    in.forEach(
        field,
        each ->
            read.byName.put(
                each.string(1),
                new Tally(
                    each.string(1),
                    each.uint(2),
                    each.uint(3),
                    each.uint(4),
                    each.uint(5),
                    each.uint(6))));
    return read;
  }
}
