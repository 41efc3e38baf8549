package io.tidemark.publish.upload;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.TagCursor;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One {@link BuiltRows#look} at an upload's rows, where they are. */
final class UploadLook {
  private record Read(List<EncodedRow> keys, Rows rows) {}

  private int referenceTags;

  void run(
      UploadedRows build,
      Collection<EncodedRow> keys,
      int sampled,
      Workers workers,
      Job job,
      Consumer<BuiltRows.Seen> results) {
    var wanted = new TreeMap<Integer, List<EncodedRow>>();
    keys.forEach(
        key -> wanted.computeIfAbsent(Partitions.of(key.hash()), _ -> new ArrayList<>()).add(key));
    workers.<Read>eachPartition(
        job,
        "auditing the seam",
        List.copyOf(wanted.keySet()),
        () -> build.weight().copies(2),
        partition ->
            () -> {
              List<EncodedRow> own = Objects.requireNonNull(wanted.get(partition));
              return new Read(
                  own, build.read(partition, partition < sampled ? null : Keys.of(own)));
            },
        read ->
            results.accept(
                new BuiltRows.Seen(
                    read.keys().stream().map(read.rows()::get).filter(Objects::nonNull).toList(),
                    read.keys().stream().filter(key -> !read.rows().knows(key)).toList(),
                    references(read.rows()))));
  }

  private List<EncodedRow> references(Rows rows) {
    var taken = new ArrayList<EncodedRow>();
    for (var all = rows.all().iterator();
        all.hasNext() && referenceTags < BuiltRows.REFERENCE_TAGS;
        referenceTags++) {
      taken.add(all.next());
      for (TagCursor tag = taken.getLast().tags(); tag.next(); ) {
        referenceTags++;
      }
    }
    return taken;
  }
}
