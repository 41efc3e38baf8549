package io.tidemark.core.io;

/**
 * The protocols that share a node's one listening port, each on connections of its own.
 *
 * <p>Release 0.1 knows five, and hangs up on a sixth without stating its format. So those on which
 * a node first meets another stay among the first five.
 */
public enum Plane {
  /** Live batches and ticks down, status up. */
  STREAM,
  /** Requests for stretches of the log. */
  HISTORY,
  /** Manifests and chunks. */
  BULK,
  /** Between origins only: Raft and its safe start. */
  RAFT,
  /** Between origins only: the fleet's status and the replication of chunks. */
  CONTROL,
  /** Between origins only: forwarded proposals, and the time. */
  CONSENSUS,
  // Each of these carries the links of every table but the default one: see SharedConnection.
  SHARED_STREAM,
  SHARED_HISTORY,
  SHARED_BULK,
  SHARED_CONTROL,
  /** From a table server to an origin, which asks about rows. */
  ROWS,
  SHARED_ROWS;

  /** The plane whose links this one carries, which is itself unless it is shared. */
  public Plane carried() {
    return switch (this) {
      case SHARED_STREAM -> STREAM;
      case SHARED_HISTORY -> HISTORY;
      case SHARED_BULK -> BULK;
      case SHARED_CONTROL -> CONTROL;
      case SHARED_ROWS -> ROWS;
      case STREAM, HISTORY, BULK, RAFT, CONTROL, CONSENSUS, ROWS -> this;
    };
  }

  public boolean isShared() {
    return carried() != this;
  }
}
