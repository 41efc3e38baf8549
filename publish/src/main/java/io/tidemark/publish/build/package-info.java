/**
 * Makes a version: divides the work into shares, writes the snapshot and deltas, and commits them.
 * Blocks; the work is led by one thread.
 */
package io.tidemark.publish.build;
