/** The sums of row hashes by which nodes compare a state, whole or in parts. */
package io.tidemark.core.digest;
