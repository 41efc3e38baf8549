/**
 * The history checker: one named check for each promise, in {@link io.tidemark.rig.check.Promise}.
 * A check sees only what clients sent and got back, and which faults were injected.
 */
package io.tidemark.rig.check;
