/**
 * Chunks on disk, and the swarm that moves them. {@link io.tidemark.bulk.Bulk} is the way in.
 *
 * <p>Each manifest in use has a {@code Swarm} with connections of its own: to {@code Parents}, to
 * {@code Peers} and to {@code Children}. Its {@code Holdings} know what is here and what is wanted,
 * and its {@code Puller} chooses what to request from whom. All swarms of a node share one {@code
 * Intake} and one {@code Uploader}, which keep the queues on its link short.
 *
 * <p>A chunk is hashed when it arrives, and checked again whenever it is read from disk. Nothing
 * that a node knows about others is durable, and no failure ends a download.
 *
 * <p>{@code ChunkStore}, {@code ChunkFile} and {@code ManifestWriter} block, and run on workers.
 * Everything else belongs to the bulk loop.
 */
package io.tidemark.bulk;
