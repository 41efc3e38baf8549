/**
 * How a writer talks to the origins. Not part of the public API: the origins share the encodings.
 */
package io.tidemark.client.write;
