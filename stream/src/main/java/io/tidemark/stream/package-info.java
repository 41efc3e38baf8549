/**
 * The stream: batches and ticks down a tree, reports up it, and older log on request.
 *
 * <p>{@link io.tidemark.stream.OriginFeed} is the root, {@link io.tidemark.stream.Relay} an inner
 * node and {@link io.tidemark.stream.Follower} a leaf. Each is put together from the same parts:
 * {@code log} holds batches, {@code tree} moves the live head, {@code history} fills the gaps. All
 * state lives on the stream's loop unless a class says otherwise.
 */
package io.tidemark.stream;
