/**
 * Runs the production stream, bulk, replica and store code under seeded faults, in one thread.
 *
 * <p>Raft is the one part that is not the real thing: {@code Council} stands for a log that a
 * majority always agrees on, and each origin feeds it to the real origin's feed. Invariants are
 * checked after every event; then every fault is healed and the fleet must converge.
 */
package io.tidemark.rig.sim;
