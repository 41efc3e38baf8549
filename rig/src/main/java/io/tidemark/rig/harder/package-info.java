/**
 * The harder target: many tables in three regions, through a rewrite with faults, the loss of every
 * relay and the loss of the leader's region.
 *
 * <p>Every machine runs the same command, and works out its own nodes from the {@link
 * io.tidemark.rig.harder.Plan}. The faults are fixed, and the driver only says when each is due.
 * Each table has a history of its own, which the usual checks judge.
 */
package io.tidemark.rig.harder;
