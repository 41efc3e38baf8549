package io.tidemark.peers;

import io.tidemark.rig.workload.Workload;

/**
 * What both peers are given.
 *
 * @param timeoutMillis the silence after which a server counts as dead
 * @param port the first port to use
 */
record Setup(Workload workload, int readers, int timeoutMillis, int port, Servers servers) {
  /** How many servers stand between the leader and the readers. */
  static final int RELAYS = 3;
}
