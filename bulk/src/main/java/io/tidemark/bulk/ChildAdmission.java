package io.tidemark.bulk;

import io.tidemark.core.Node;
import io.tidemark.core.Pace;
import io.tidemark.core.Role;
import java.time.Duration;

/** Lets children start at a pace, and keeps a crowd of subscribers away from an origin. */
final class ChildAdmission {
  private static final int MAX_CHILDREN = 8192;
  private static final int MAX_SUBSCRIBERS_PAST_RELAYS = 4;
  private static final Duration LONGEST_WAIT = Duration.ofMillis(500);
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** A place after a wait, or a refusal with the time to try again. */
  record Verdict(boolean admitted, Duration delay) {}

  private final SwarmHost site;
  private final Pace loads;
  private int children;
  private int subscribers;

  ChildAdmission(SwarmHost site) {
    this.site = site;
    this.loads = new Pace(site.settings.loadsPerSecond(), Duration.ofMillis(20));
  }

  /** An admitted child holds its place until {@link #left}. */
  Verdict admit(BulkMessage.Join join) {
    boolean subscriber = join.node().role() == Role.SUBSCRIBER;
    boolean pastRelays =
        subscriber
            && site.self.role().isRoot()
            && site.tree().stream()
                .anyMatch(node ->
                    node.role() == Role.RELAY
                        && (node.sameRegion(site.self) || !join.node().sameRegion(site.self)));
    if (children >= MAX_CHILDREN || (pastRelays && subscribers >= MAX_SUBSCRIBERS_PAST_RELAYS)) {
      return new Verdict(false, RETRY);
    }
    Duration wait = Duration.ZERO;
    if (subscriber && join.needsManifest()) {
      wait = Duration.ofNanos(loads.waitNanos(site.now()));
      if (wait.compareTo(LONGEST_WAIT) > 0) {
        return new Verdict(false, wait);
      }
      loads.spend(1, site.now());
    }
    children++;
    subscribers += subscriber ? 1 : 0;
    return new Verdict(true, wait);
  }

  void left(Node child) {
    children--;
    subscribers -= child.role() == Role.SUBSCRIBER ? 1 : 0;
  }
}
