/**
 * The log as one node holds it: the head and a recent window in memory, and stretches on disk.
 *
 * <p>Batches never overlap, so holding a position means holding its whole batch. A read after a
 * position starts with the batch that contains the next one. The disk may have gaps: damage is cut
 * out when it is found, and whoever needs the gap fetches it again.
 */
package io.tidemark.stream.log;
