/**
 * Log that is older than the live window, and shard digests: asked for on connections of their own,
 * so that they never queue ahead of live frames.
 *
 * <p>A node looks in memory, then on disk, then asks upstream, once for all who wait. A parent
 * paces its answers, and a relay sends children that are far behind to sealed log in the bulk
 * plane.
 */
package io.tidemark.stream.history;
