/**
 * The model that every role shares: rows, changes and how they apply, batches, digests, manifests
 * and the catalog, each with its one encoding.
 *
 * <p>Values are immutable and may cross threads; their byte arrays are never written after
 * construction. Builders, editors and cursors belong to one thread. Decoders throw {@link
 * io.tidemark.core.MalformedException} on bad bytes and nothing else.
 */
package io.tidemark.core;
