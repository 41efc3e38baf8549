/**
 * The seam between a nightly build and the log: cuts, exports, publishing and rollbacks.
 *
 * <p>All of them rest on one step, {@link io.tidemark.publish.roll.RollForward}: a table takes
 * exactly the changes that its stamp says it lacks, in log order. Tables and log are spilled to
 * disk by partition, so memory does not grow with either. Any origin that is caught up can do the
 * work, and nothing is visible to anyone until the one commit at its end.
 *
 * <p>Each piece of work is led by one blocking thread, which hands partitions to shared workers.
 */
package io.tidemark.publish;
