package io.tidemark.follow;

import io.tidemark.api.write.Copy;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Waits for the followed cluster's continuous feeds. One that has moved here proves nothing more
 * there, and need not: its proof here shows that this log holds all that its sources had.
 */
record FeedWait(Upstream there, Upstream here) {
  private static final Duration POLL = Duration.ofMillis(25);

  /**
   * Returns once each is known to be caught up, in either cluster, to the time of this call. Throws
   * if that says nothing of the live version there, which is the one that is copied.
   */
  void await() throws InterruptedException {
    long start = System.nanoTime();
    while (!areProvedWithin((System.nanoTime() - start) / 1_000_000)) {
      Thread.sleep(POLL);
    }
    // Only now: the proof of a follower there covers a table as soon as it is published.
    Long due = there.dueVersion();
    if (due != null) {
      throw new IllegalStateException(
          "the followed cluster's table is outdated until its version " + due + " is live there");
    }
  }

  private boolean areProvedWithin(long millis) {
    List<JsonNode> late = there.feeds().stream().filter(feed -> !isProved(feed, millis)).toList();
    if (late.isEmpty()) {
      return true;
    }
    var covered = new HashSet<String>();
    here.feeds().stream()
        .filter(feed -> isProved(feed, millis))
        .forEach(feed -> covered.addAll(sources(feed)));
    covered.remove(Copy.SOURCE); // There it counts a third cluster's log.
    return late.stream()
        .map(FeedWait::sources)
        .allMatch(sources -> !sources.isEmpty() && covered.containsAll(sources));
  }

  private static boolean isProved(JsonNode feed, long withinMillis) {
    return feed.path("lag_ms").isNumber() && feed.path("lag_ms").asLong() <= withinMillis;
  }

  private static Set<String> sources(JsonNode feed) {
    return Set.copyOf(feed.path("sources").valueStream().map(JsonNode::asString).toList());
  }
}
