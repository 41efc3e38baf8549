package io.tidemark.publish.build;

import io.tidemark.core.version.Manifest;
import java.util.List;
import java.util.stream.Stream;

/**
 * What some partitions gave of a snapshot or a delta.
 *
 * @param totals the new version's for a snapshot, and its excess over the base for a link. For a
 *     delta beside a snapshot, the base's size
 * @param whole false if it was given up on the way
 * @param sampledBytes the text of some of the base's rows
 * @param sampledCompactBytes what a node takes for those
 */
record Written(
    List<Manifest.Chunk> chunks,
    BuildTotals totals,
    Difference difference,
    boolean whole,
    long sampledBytes,
    long sampledCompactBytes) {
  Written plus(Written other) {
    return new Written(
        Stream.concat(chunks.stream(), other.chunks.stream()).toList(),
        totals.plus(other.totals),
        difference.plus(other.difference),
        whole && other.whole,
        sampledBytes + other.sampledBytes,
        sampledCompactBytes + other.sampledCompactBytes);
  }

  /** As it travels. */
  long bytes() {
    return chunks.stream().mapToLong(Manifest.Chunk::bytes).sum();
  }

  /** What the base's rows take in a node, as a share of their text. */
  double compactShare() {
    return (double) sampledCompactBytes / Math.max(1, sampledBytes);
  }
}
