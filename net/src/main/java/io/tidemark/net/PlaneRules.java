package io.tidemark.net;

import io.tidemark.core.Limits;
import io.tidemark.core.io.Plane;
import io.tidemark.net.tls.Grant;
import java.util.Set;

/**
 * What the transport enforces on a plane, whatever its protocol does.
 *
 * @param callers the roles that may open a connection
 * @param servers the roles that may accept one
 * @param requestBytes the largest frame from the caller
 * @param replyBytes the largest frame to the caller
 * @param unsentBytes how much the kernel may hold that it has not yet put on the wire. Kept small,
 *     so that a sender sees a slow peer in its own queue, and can still change its mind
 */
record PlaneRules(
    Set<Grant> callers, Set<Grant> servers, int requestBytes, int replyBytes, long unsentBytes) {
  private static final Set<Grant> ORIGINS = Set.of(Grant.ORIGIN);
  private static final int LOG_BYTES = 2 * Limits.BATCH_BYTES;
  private static final int CHUNK_BYTES = Limits.CHUNK_BYTES + (4 << 20);

  /** On these a node learns which log another holds, so each protocol judges its guests itself. */
  static boolean takesGuests(Plane plane) {
    return plane == Plane.STREAM || plane == Plane.RAFT;
  }

  /** On these a parent has its children, which may come by the thousand. */
  static boolean takesCrowds(Plane plane) {
    return plane.carried() == Plane.STREAM || plane.carried() == Plane.HISTORY;
  }

  /** What the kernel holds of one table's bytes, another's must wait behind. */
  private PlaneRules shared() {
    return new PlaneRules(callers, servers, requestBytes, replyBytes, 16 << 10);
  }

  static PlaneRules of(Plane plane) {
    return switch (plane) {
      case STREAM -> new PlaneRules(Grant.NODES, Grant.PARENTS, 16 << 20, LOG_BYTES, 256 << 10);
      // A subscriber may stand in. The caller checks that it has reached the node that it meant to.
      case HISTORY -> new PlaneRules(Grant.NODES, Grant.NODES, 1 << 20, LOG_BYTES, 64 << 10);
      case BULK -> new PlaneRules(Grant.NODES, Grant.NODES, CHUNK_BYTES, CHUNK_BYTES, 64 << 10);
      case CONSENSUS, CONTROL, RAFT ->
          new PlaneRules(ORIGINS, ORIGINS, LOG_BYTES, LOG_BYTES, 256 << 10);
      case ROWS ->
          new PlaneRules(Set.of(Grant.TABLE_SERVER), ORIGINS, CHUNK_BYTES, LOG_BYTES, 256 << 10);
      case SHARED_STREAM, SHARED_HISTORY, SHARED_BULK, SHARED_CONTROL, SHARED_ROWS ->
          of(plane.carried()).shared();
    };
  }
}
