package io.tidemark.net;

import io.tidemark.core.io.Plane;
import java.util.UUID;

/** The cluster that a node belongs to, named by the id of its log. Safe on any thread. */
final class ClusterIdentity {
  /** Of a node that has yet to learn its log. No random id is zero. */
  static final UUID NONE = new UUID(0, 0);

  private volatile UUID cluster = NONE;

  /** On a shared plane each table's link has a log of its own, and the connection has none. */
  ClusterIdentity on(Plane plane) {
    return plane.isShared() ? new ClusterIdentity() : this;
  }

  UUID cluster() {
    return cluster;
  }

  void join(UUID logId) {
    cluster = logId;
  }
}
