/**
 * A table as mapped immutable files, each under an overlay of changed rows on the heap. Compaction
 * rewrites the file with the largest overlay whenever all overlays pass a share of the table.
 *
 * <p>It lost to the off-heap store: see journal/store.md. It has no staging and no scrub, which
 * could only add to its costs. Run it with {@code bin/rig reads day --store mapped}.
 */
package io.tidemark.experiments.mapped;
