package io.tidemark.publish.log;

import io.tidemark.api.publish.PublishRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which changes a table reflects.
 *
 * @param at the last position that it reflects; with offsets, only of changes that have no source
 * @param offsets for each source the last offset that it reflects; null to go by position alone
 */
public record Stamp(long at, @Nullable Map<String, Long> offsets) {
  /** Stands for the axis of positions, where a source's name stands for that of its offsets. */
  public static final String POSITIONS = "";

  /** The offset of a source of which a table holds nothing. */
  public static final long NOTHING = PublishRequest.NOTHING;

  public static Stamp of(PublishRequest request) {
    return new Stamp(request.at(), request.offsets());
  }

  public static Stamp at(long position) {
    return new Stamp(position, null);
  }

  public boolean lacks(Logged change) {
    return place(change) > end(axis(change));
  }

  /** The axis along which this stamp measures a change. */
  public String axis(Logged change) {
    return offsets == null ? POSITIONS : change.source();
  }

  public long place(Logged change) {
    return offsets == null ? change.position() : change.offset();
  }

  /** The last place on an axis that the table reflects. */
  public long end(String axis) {
    return offsets == null || axis.equals(POSITIONS) ? at : offsets.getOrDefault(axis, NOTHING);
  }
}
