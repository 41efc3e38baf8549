package io.tidemark.server.status;

import io.tidemark.api.status.Words;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ErasureTimes;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Whatever keeps erased rows on the disks for longer than is promised, or is going to.
 *
 * @param positions how far each relay and subscriber has applied this log, by name
 */
record ErasureDelays(
    Control control, Duration retention, long nowMillis, Map<String, Long> positions) {
  private static final int NAMED = 20;
  private static final String TOO_LONG =
      "erased rows on the disks for over the log's retention and a day";

  /** In words. */
  List<String> all() {
    long allowed = new ErasureTimes(retention).dropped().toMillis();
    var found = new ArrayList<String>();
    for (Hold hold : control.holds().all()) {
      if (hold.kind() != Hold.Kind.READ && age(hold.logAfter(), hold.expiresMillis()) > allowed) {
        found.add(
            hold.kind() == Hold.Kind.CUT
                ? "the cut %s would keep %s: `tidemark cut release` ends it"
                    .formatted(hold.name(), TOO_LONG)
                : "the hold %s, of work under way, would keep %s".formatted(hold.name(), TOO_LONG));
      }
    }
    for (Published version : control.history().inService()) {
      // If it were replaced now, it would be kept for one more retention.
      if (version.snapshot() != null
          && age(version.snapshot().position(), nowMillis + retention.toMillis()) > allowed) {
        found.add(
            "version %d is %s, and its snapshot would keep %s: see `tidemark rollout status`"
                .formatted(version.number(), version.status().word(), TOO_LONG));
      }
    }
    long oldest = age(control.logAfter(), nowMillis);
    if (found.isEmpty() && oldest > allowed) {
      found.add(
          "rows that were erased %s ago are still on the disks, as the log is not being dropped: see the leader's own log"
              .formatted(Words.time(oldest)));
    }
    overdue().ifPresent(found::addFirst);
    return found;
  }

  private Optional<String> overdue() {
    long promised = new ErasureTimes(retention).promised().toMillis();
    List<String> late =
        positions.entrySet().stream()
            .filter(node -> age(node.getValue(), nowMillis) > promised)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    if (late.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "an erasure is overdue, as %s not applied it within the log's retention and a day: %s%s"
            .formatted(
                late.size() == 1 ? "1 node has" : late.size() + " nodes have",
                String.join(", ", late.subList(0, Math.min(NAMED, late.size()))),
                late.size() > NAMED ? ", ..." : ""));
  }

  /** How old, at a time, the first erasure after a position is; 0 if there is none. */
  private long age(long position, long atMillis) {
    return atMillis - control.erasures().firstAfter(position).orElse(atMillis);
  }
}
