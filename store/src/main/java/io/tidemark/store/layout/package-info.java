/**
 * How rows lie in blocks: a shard's index, its buckets of small rows, the pages of a large row, and
 * their checksums. The readers in other languages follow the same layout.
 */
package io.tidemark.store.layout;
