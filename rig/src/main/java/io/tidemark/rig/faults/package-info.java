/**
 * Seeded rounds of faults against real processes. A seed fixes which faults strike whom and in what
 * order; the timing within the cluster is real, and so differs from run to run.
 */
package io.tidemark.rig.faults;
