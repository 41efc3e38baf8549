/** One partition's rows and keys in memory. */
package io.tidemark.publish.rows;
