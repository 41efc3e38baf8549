/** Reads a stored version by partition, and rolls tables forward through the log. */
package io.tidemark.publish.roll;
