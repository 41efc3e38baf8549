/**
 * Which tables a cluster has, and how their entries share one Raft log. Like the ledger, all of it
 * is a pure function of the entries.
 */
@NullMarked
package io.tidemark.origin.directory;

import org.jspecify.annotations.NullMarked;
