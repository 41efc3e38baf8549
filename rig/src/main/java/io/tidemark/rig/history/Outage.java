package io.tidemark.rig.history;

/**
 * The time for which a node was under a fault.
 *
 * @param untilMicros {@link Long#MAX_VALUE} if it was never healed
 */
public record Outage(String node, String kind, long fromMicros, long untilMicros) {
  /** Stands for all nodes, when a fault leaves nobody a healthy path. */
  public static final String EVERYONE = "*";

  /** The kind of fault that changes a byte in a subscriber's memory. */
  public static final String ROT = "rot";

  public boolean covers(long micros) {
    return fromMicros <= micros && micros <= untilMicros;
  }
}
