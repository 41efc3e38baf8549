package io.tidemark.publish.build;

import io.tidemark.core.version.Manifest;
import io.tidemark.publish.merge.BuildEdits;
import io.tidemark.publish.merge.Found;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one pass over some partitions gave.
 *
 * @param outputs by the indexes that its {@link Piece} gives them
 * @param edits the chunks of its {@link BuildEdits}, if it records any
 */
record Yield(List<Written> outputs, Found found, @Nullable List<Manifest.Chunk> edits) {
  Yield plus(Yield other) {
    return new Yield(
        IntStream.range(0, outputs.size())
            .mapToObj(i -> outputs.get(i).plus(other.outputs.get(i)))
            .toList(),
        found.plus(other.found),
        edits == null || other.edits == null
            ? null
            : Stream.concat(edits.stream(), other.edits.stream()).toList());
  }
}
