/**
 * What members say to each other beside Raft: the safe start-up, and proposals on their way to the
 * leader. Everything here runs on the consensus loop.
 */
package io.tidemark.server.origin.consensus.peers;
