/**
 * The in-memory table: rows off the heap, an index for each shard, views, staging and scans.
 *
 * <p>One thread writes, in numbered <em>steps</em>. A step never changes a row in place: it writes
 * a new image that links to the one before, so a view of an earlier step walks back to its own.
 * What a step replaces is freed once no view or scan can reach it.
 *
 * <p>Nothing off the heap is trusted. Every access is checked against one mapping that is never
 * unmapped, and the allocator keeps its books on the heap, so a rotted byte cannot crash the host.
 */
package io.tidemark.store;
