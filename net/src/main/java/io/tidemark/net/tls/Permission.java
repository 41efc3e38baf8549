package io.tidemark.net.tls;

import java.util.Set;

/** What a caller needs for a request. Without credentials on a node, everyone has them all. */
public enum Permission {
  /** Needs no certificate: probes of life and readiness. */
  OPEN(Grant.values()),
  /** Status, metrics and the catalog: no row is shown. */
  OBSERVE(Grant.values()),
  /** Rows and changes. Nodes and pipelines hold the whole table anyway. */
  READ(
      Grant.READ,
      Grant.PUBLISH,
      Grant.ADMIN,
      Grant.SUBSCRIBER,
      Grant.RELAY,
      Grant.TABLE_SERVER,
      Grant.ORIGIN),
  /** Saving changes. Here and below, an origin passes on requests that it has checked. */
  WRITE(Grant.WRITE, Grant.ADMIN, Grant.ORIGIN),
  /** Cuts and new versions. */
  PUBLISH(Grant.PUBLISH, Grant.ADMIN, Grant.ORIGIN),
  /** Steering rollouts, rolling back, forgetting and adopting. */
  ADMIN(Grant.ADMIN, Grant.ORIGIN),
  /** Saying what is on a table server's disk. */
  SERVE(Grant.TABLE_SERVER, Grant.ADMIN, Grant.ORIGIN);

  @SuppressWarnings("ImmutableEnumChecker") // Set.of makes an immutable set.
  private final Set<Grant> holders;

  Permission(Grant... holders) {
    this.holders = Set.of(holders);
  }

  /** The roles that have this permission. */
  public Set<Grant> holders() {
    return holders;
  }
}
