package io.tidemark.consensus.raft;

/** A member's part in a term whose leader it knows. */
sealed interface RaftRole permits RaftFollower, Leader {
  /** Sends what the inputs since the last call have made due. */
  void flush();
}
