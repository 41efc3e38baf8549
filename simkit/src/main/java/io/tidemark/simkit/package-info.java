/**
 * A seeded world of hosts, clocks, links and disks, in which protocol logic runs unchanged.
 *
 * <p>Everything happens on the caller's thread, one event at a time, so a seed replays exactly. An
 * exception in any task ends the run. Computing takes no simulated time.
 */
package io.tidemark.simkit;
