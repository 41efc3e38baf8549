package io.tidemark.client.write;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which origin to ask: the leader, unless it has just failed us. Safe on any thread. */
final class Route {
  private static final long AVOID_NANOS = Duration.ofSeconds(30).toNanos();

  private final List<URI> urls;
  private final Map<URI, Long> failedAtNanos = new HashMap<>();
  private int current;

  Route(List<URI> urls) {
    this.urls = urls;
  }

  /** Null if all are excluded. */
  synchronized @Nullable URI bestBut(Set<URI> excluded) {
    for (int step = 0; step < urls.size(); step++) {
      URI url = urls.get((current + step) % urls.size());
      if (!excluded.contains(url)) {
        return url;
      }
    }
    return null;
  }

  /** The origin has failed, or its answer is overdue. */
  synchronized void avoid(URI origin) {
    failedAtNanos.put(origin, System.nanoTime());
    if (urls.get(current).equals(origin)) {
      current = (current + 1) % urls.size();
    }
  }

  /** An answer counts for this even if it came too late to be used. */
  synchronized void answered(URI origin) {
    failedAtNanos.remove(origin);
  }

  /** A leader that has just failed us, or whose URL we were not given, may be out of our reach. */
  synchronized void follow(URI answered, @Nullable String leader) {
    current =
        urls.indexOf(
            urls.stream()
                .filter(url -> url.toString().equals(leader) && !isAvoided(url))
                .findAny()
                .orElse(answered));
  }

  private boolean isAvoided(URI origin) {
    Long failed = failedAtNanos.get(origin);
    return failed != null && System.nanoTime() - failed < AVOID_NANOS;
  }
}
