/**
 * An origin's side of a placed table: it asks the table servers about rows, and puts their answers
 * together. The leader also decides which servers hold each part.
 *
 * <p>One server's word is enough for a check or a read, as one origin's table is. A digest or a
 * snapshot takes a majority of each part's servers. journal/table-servers.md lists the invariants.
 *
 * <p>All of it runs on the table's control loop, unless a class says otherwise.
 */
@NullMarked
package io.tidemark.origin.placed;

import org.jspecify.annotations.NullMarked;
