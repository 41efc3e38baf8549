/**
 * How an attached reader scans: the agent pins the state, which so outlasts any view, and sends its
 * shards over a Unix socket in the shared folder. Not part of the public API.
 *
 * <p>A scan is one connection, and has one thread in the agent.
 */
@NullMarked
package io.tidemark.client.scan;

import org.jspecify.annotations.NullMarked;
