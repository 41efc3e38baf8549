package io.tidemark.server.origin.publish;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which changes a table reflects.
 *
 * @param at the last position that it reflects; with offsets, only of changes that have no source
 * @param offsets for each source the last offset that it reflects; null to go by position alone
 */
record Stamp(long at, @Nullable Map<String, Long> offsets) {
  /** Stands for the axis of positions, where a source's name stands for that of its offsets. */
  static final String POSITIONS = "";

  /** The offset of a source of which a table holds nothing. */
  static final long NOTHING = -1;

  static Stamp at(long position) {
    return new Stamp(position, null);
  }

  boolean lacks(Logged change) {
    return place(change) > end(axis(change));
  }

  /** The axis along which this stamp measures a change. */
  String axis(Logged change) {
    return offsets == null ? POSITIONS : change.source();
  }

  long place(Logged change) {
    return offsets == null ? change.position() : change.offset();
  }

  /** The last place on an axis that the table reflects. */
  long end(String axis) {
    return offsets == null || axis.equals(POSITIONS) ? at : offsets.getOrDefault(axis, NOTHING);
  }
}
