package io.tidemark.origin.control;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Which version a job has read at a position, for when its cut has ended.
 *
 * @param reach for each of the latest versions, the last position at which a job can have read it:
 *     that of its last cut, or the one before it was replaced. Version 0 stands for no table
 */
public record Tenures(NavigableMap<Long, Long> reach) {
  public static final Tenures NONE = new Tenures(Collections.emptyNavigableMap());

  private static final int KEPT = 1_000;

  /** The oldest version that a job can have read there; empty if only the live one can be. */
  public OptionalLong oldestAt(long position) {
    return reach.entrySet().stream()
        .filter(each -> each.getValue() >= position)
        .mapToLong(Map.Entry::getKey)
        .findFirst();
  }

  /** After a command at this head. */
  Tenures apply(Control before, Control after, long head) {
    Tenures next = this;
    for (Hold hold : before.holds().all()) {
      if (hold.kind() == Hold.Kind.CUT) {
        next = next.with(hold.version(), hold.position());
      }
    }
    return live(before) == live(after) ? next : next.with(live(before), head - 1);
  }

  private static long live(Control control) {
    return control.history().live().map(Published::number).orElse(Hold.NO_VERSION);
  }

  private Tenures with(long version, long position) {
    if (position <= reach.getOrDefault(version, -1L)) {
      return this;
    }
    var next = new TreeMap<>(reach);
    next.put(version, position);
    if (next.size() > KEPT) {
      next.pollFirstEntry();
    }
    return new Tenures(next);
  }

  void write(FieldWriter out) {
    reach.forEach(
        (version, position) -> out.message(1, to -> to.uint(1, version).uint(2, position)));
  }

  static Tenures read(FieldReader in) {
    var reach = new TreeMap<Long, Long>();
    in.forEach(1, each -> reach.put(each.uint(1), each.uint(2)));
    return new Tenures(reach);
  }

  /** As releases up to 0.3.0 stored it. */
  static Tenures decode(Decoder in) {
    var reach = new TreeMap<Long, Long>();
    for (int left = in.count(); left > 0; left--) {
      reach.put(in.varint(), in.varint());
    }
    return new Tenures(reach);
  }
}
