package io.tidemark.api.erasure;

import java.util.HashMap;
import java.util.Map;

/**
 * What a log that starts from a list must keep from the feeds that were behind its erasures. That
 * holds also for the erasures that its first table reflects.
 */
public final class BacklogScreens {
  private record Reach(String source, long end) {}

  private BacklogScreens() {}

  public static Withheld of(ErasureList list) {
    var found = new HashMap<Reach, Map<KeyHash, Map<String, Long>>>();
    list.entries()
        .forEach(key -> {
          ErasureWatch watch = list.erasureHistory().watchOn(key);
          if (watch != null) {
            Map<String, Long> later = watch.seen().keys().getOrDefault(key.hash(), Map.of());
            ends(watch, key.position(), later)
                .forEach((source, end) ->
                    found
                        .computeIfAbsent(new Reach(source, end), _ -> new HashMap<>())
                        .put(key.hash(), later));
          }
        });
    return new Withheld(
        found.entrySet().stream()
            .map(each -> Screen.ofBacklog(each.getKey().source, each.getKey().end, each.getValue()))
            .toList());
  }

  /** By source, the end of the backlog that may hold older changes to one key. */
  private static Map<String, Long> ends(
      ErasureWatch watch, long erasedAt, Map<String, Long> later) {
    var ends = new HashMap<String, Long>();
    Screen.leftOutBy(later)
        .forEach(source -> ends.put(source, watch.seen().through().getOrDefault(source, -1L)));
    watch
        .backlogs()
        .forEach((source, backlog) -> {
          if (erasedAt > backlog.passed()) {
            ends.merge(source, backlog.end(), Math::max);
          }
        });
    return ends;
  }
}
