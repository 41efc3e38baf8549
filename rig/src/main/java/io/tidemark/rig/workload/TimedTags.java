package io.tidemark.rig.workload;

import io.tidemark.core.row.Deadlines;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** In the models' maps, a deadline follows its tag's value, behind an {@code @}. */
public final class TimedTags {
  private TimedTags() {}

  public static String tag(String value, long deadline) {
    return deadline == Deadlines.NEVER ? value : value + "@" + deadline;
  }

  public static String value(String tag) {
    int at = tag.indexOf('@');
    return at < 0 ? tag : tag.substring(0, at);
  }

  public static long deadline(String tag) {
    int at = tag.indexOf('@');
    return at < 0 ? Deadlines.NEVER : Long.parseLong(tag.substring(at + 1));
  }

  /** A row whose last tag has expired is absent. */
  public static @Nullable Map<String, String> at(@Nullable Map<String, String> row, long time) {
    if (row == null || time == 0 || row.values().stream().allMatch(tag -> deadline(tag) > time)) {
      return row;
    }
    var live = new TreeMap<>(row);
    live.values().removeIf(tag -> deadline(tag) <= time);
    return live.isEmpty() ? null : live;
  }
}
