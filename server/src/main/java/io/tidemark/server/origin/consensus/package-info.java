/**
 * The origins' agreement on one log.
 *
 * <p>{@link io.tidemark.server.origin.consensus.Consensus} is the one entry point. {@code ledger}
 * is the replicated state, {@code raft} adapts Ratis to it, {@code peers} is what members say to
 * each other beside Raft, and {@code writes} carries a write from HTTP to a Raft entry.
 *
 * <p>Three threads matter: the loop that routes proposals, the leader's proposer, and Ratis's
 * applier. Nothing leaves for the stream until it is committed.
 */
package io.tidemark.server.origin.consensus;
