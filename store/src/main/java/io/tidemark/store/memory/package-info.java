/**
 * Memory outside the heap: one range of addresses, the slabs and blocks in it, and the limits on
 * what a table may take. Only the table's writer allocates and frees.
 */
package io.tidemark.store.memory;
