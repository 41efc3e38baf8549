/** A Raft group for each table, up to the commit of an entry. See journal/tables.md. */
@NullMarked
package io.tidemark.experiments.groups;

import org.jspecify.annotations.NullMarked;
