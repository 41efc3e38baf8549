/**
 * Tidemark's public API: a {@link io.tidemark.client.Subscriber} reads the table from this
 * process's memory, and a {@code Writer} saves changes. Both are safe on any thread and run only
 * daemon threads.
 */
package io.tidemark.client;
