/** A benchmark of the write path alone, from a caller to a majority's disks and back. */
package io.tidemark.rig.writes;
