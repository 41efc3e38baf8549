/**
 * Agreement on one log among up to seven members. {@link io.tidemark.consensus.RaftDriver} joins
 * the state machine in {@code raft} to the files in {@code journal} and to the network, on one
 * loop. See docs/internals/consensus.md.
 */
package io.tidemark.consensus;
