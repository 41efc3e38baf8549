/**
 * Bytes on the wire and on disk: primitives, numbered fields and compression. An encoder or decoder
 * belongs to one thread. Decoders throw {@link io.tidemark.core.codec.MalformedException} on bad
 * bytes and nothing else.
 */
package io.tidemark.core.codec;
