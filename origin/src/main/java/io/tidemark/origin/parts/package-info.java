/**
 * A table server's side of a placed table, and the messages between it and the origins. It runs an
 * origin's own table code for each part that it holds, answers questions, and decides nothing.
 *
 * <p>Its rows follow from hashed chunks and the chained log, so an old or empty disk makes it late
 * and never wrong. journal/table-servers.md lists the invariants.
 *
 * <p>Rows change on the stream's loop. Links and chunks are tended on the control loop.
 */
@NullMarked
package io.tidemark.origin.parts;

import org.jspecify.annotations.NullMarked;
