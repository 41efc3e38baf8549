/**
 * The model that every role shares: changes, the batches and history of the log, nodes and their
 * health, and the catalog, each with its one encoding. Applications use its types, so they stay
 * here.
 *
 * <p>Values are immutable and may cross threads; their byte arrays are never written after
 * construction. Builders, editors and cursors belong to one thread. Decoders throw {@link
 * io.tidemark.core.codec.MalformedException} on bad bytes and nothing else.
 */
package io.tidemark.core;
