package io.tidemark.consensus.raft;

/** What a member's other work asks its peers to bear with. Nothing safe rests on it. */
public enum Strain {
  NONE,

  /** Its threads may wait for a core, so a short silence does not show that it has stopped. */
  BUSY,

  /** It is also finding how much its link carries, and gives up other traffic if that is late. */
  SHEDDING
}
