package io.tidemark.follow;

import io.tidemark.core.source.TakeoverStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a takeover would have to know at each position of the copy. The followed cluster tells only
 * its present standings. One may have ended through changes that are not copied yet, such as a
 * replay or a feed's last records, so it holds here until they are. For one thread.
 */
final class TakeoverStatuses {
  private List<TakeoverStatus> held;

  /** As of a position through which every replay is copied, or counted in what is held. */
  private List<Upstream.Source> passed;

  /** Takes what this cluster has saved of the followed one. */
  TakeoverStatuses(List<TakeoverStatus> saved, List<Upstream.Source> sources) {
    held = saved;
    passed = sources;
  }

  /**
   * @param look one whose head the copy is on its way to
   * @param later the sources that the present standings were made of
   */
  List<TakeoverStatus> take(
      Upstream.Look look, List<Upstream.Source> later, List<TakeoverStatus> present, long through) {
    var all = new TreeMap<String, TakeoverStatus>();
    present.forEach(each -> all.put(each.source(), each));
    if (through >= look.head()) {
      passed = look.sources();
    } else {
      held.forEach(each -> countAtLeast(all, each.source(), each.unresolved()));
    }
    look.sources().forEach(each -> countAtLeast(all, each.name(), each.unresolved()));
    for (Upstream.Source each : later) {
      if (hasReplayAhead(each)) {
        countAtLeast(all, each.name(), 1);
      }
      if (each.position() > through) {
        keepFeed(all, each.name());
      }
    }
    held = List.copyOf(all.values());
    return held;
  }

  /** Of a record that was set aside and replayed between two looks, so that neither counts it. */
  private boolean hasReplayAhead(Upstream.Source source) {
    var replayed = source.past().replayed();
    return replayed != null
        && passed.stream()
            .filter(each -> each.name().equals(source.name()))
            .noneMatch(each ->
                replayed.through() <= each.offset() || replayed.equals(each.past().replayed()));
  }

  private void keepFeed(Map<String, TakeoverStatus> all, String name) {
    TakeoverStatus now = all.getOrDefault(name, TakeoverStatus.none(name));
    for (TakeoverStatus was : held) {
      if (was.source().equals(name) && now.feed().isEmpty() && !was.feed().isEmpty()) {
        all.put(
            name,
            new TakeoverStatus(name, was.feed(), now.unresolved(), now.startedBy(), now.floor()));
      }
    }
  }

  private static void countAtLeast(Map<String, TakeoverStatus> all, String name, long unresolved) {
    TakeoverStatus now = all.getOrDefault(name, TakeoverStatus.none(name));
    if (now.unresolved() < unresolved) {
      all.put(name, new TakeoverStatus(name, now.feed(), unresolved, now.startedBy(), now.floor()));
    }
  }
}
