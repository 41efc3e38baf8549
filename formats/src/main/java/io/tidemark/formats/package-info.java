/**
 * Rows and changes as JSON.
 *
 * <p>Readers start at a value's first token and stop at its last. They refuse what they cannot read
 * exactly, with a {@link io.tidemark.formats.FormatException}; the caller adds the place.
 */
package io.tidemark.formats;
