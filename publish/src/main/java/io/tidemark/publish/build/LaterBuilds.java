package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link Edits} of the builds that a job has not seen. Safe on any thread. */
final class LaterBuilds implements AutoCloseable {
  record Value(ByteBuffer bytes, long deadline) {}

  /** What they did to one row. */
  private static final class Edit {
    private final Set<ByteBuffer> names = new HashSet<>();
    private boolean whole;
  }

  private final List<StoredChunks<DeltaChunk>> records;

  LaterBuilds(BuildSite site, List<Transfer> edits, Job job) {
    records =
        edits.stream()
            .map(each ->
                new StoredChunks<>(
                    site, each.manifest(), Chunks.Fetch.TABLE, job, DeltaChunk::unpack))
            .toList();
  }

  /**
   * Applies their edits to one partition of the job's build, which stands where the base does.
   *
   * @param built the keys that the job gave a row
   * @return the keys of the merged rows that are past the limit
   */
  List<EncodedRow> keep(int partition, Keys built, Rows next, Rows base, long time) {
    var edits = new HashMap<EncodedRow, Edit>();
    DeltaChunk.Visitor collect =
        (entry, row) -> {
          Edit edit = edits.computeIfAbsent(EncodedRow.ofKey(row.key()), _ -> new Edit());
          edit.whole |= entry.kind() == RowChunk.Kind.TOMBSTONE;
          edit.names.addAll(tags(row).keySet());
        };
    records.forEach(
        stored -> stored.read(partition).forEach(chunk -> chunk.forEach(partition, collect)));
    edits.forEach((key, edit) -> {
      if (next.knows(key)) {
        next.set(
            key,
            edit.whole || !built.contains(key)
                ? base.get(key)
                : merged(key, next.at(key, time), base.at(key, time), edit.names));
      }
    });
    return edits.keySet().stream().filter(key -> Misfits.isOverfull(next.get(key))).toList();
  }

  /** The job's row, with these tags as the later row has them. */
  private static @Nullable EncodedRow merged(
      EncodedRow key, @Nullable EncodedRow own, @Nullable EncodedRow later, Set<ByteBuffer> names) {
    Map<ByteBuffer, Value> tags = tags(own);
    tags.keySet().removeAll(names);
    tags(later)
        .forEach((name, value) -> {
          if (names.contains(name)) {
            tags.put(name, value);
          }
        });
    if (tags.isEmpty() && (own == null || later == null)) {
      return tags(later).isEmpty() ? later : null;
    }
    var merged = new Tags.Builder();
    tags.forEach((name, value) ->
        merged.put(Counters.bytes(name), Counters.bytes(value.bytes), value.deadline));
    return EncodedRow.of(key.key(), merged.build());
  }

  static Map<ByteBuffer, Value> tags(@Nullable EncodedRow row) {
    var tags = new HashMap<ByteBuffer, Value>();
    for (TagCursor tag = row == null ? Tags.EMPTY.cursor() : row.tags(); tag.next(); ) {
      tags.put(
          ByteBuffer.wrap(tag.name()), new Value(ByteBuffer.wrap(tag.value()), tag.deadline()));
    }
    return tags;
  }

  @Override
  public void close() {
    records.forEach(StoredChunks::close);
  }
}
