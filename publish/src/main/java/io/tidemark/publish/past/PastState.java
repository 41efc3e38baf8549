package io.tidemark.publish.past;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Past;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table as it was at a time, less the keys that have been erased since. */
public record PastState(Times times, long time, long version, VersionChain chain, long position) {
  /** Refuses a time that is not kept. */
  public static PastState at(long asked, Times times) {
    long time = times.checked(asked);
    int index = times.eraAt(time);
    Past.Era era = times.eras().get(index);
    return new PastState(times, time, era.version(), era.chain(), times.positionAt(index, time));
  }

  /** The key's tags; null if it had no row. */
  public @Nullable Tags read(byte[] key, BuildSite site, Job job) throws IOException {
    EncodedRow wanted = EncodedRow.ofKey(key);
    BuildSite own = times.sifted(site, wanted, Stream.of(chain), job);
    var erased = new boolean[1];
    KeyHistory.forEachChange(
        wanted,
        position,
        times.head(),
        own,
        job,
        logged -> erased[0] |= logged.change().op() == Change.Op.ERASE);
    return erased[0]
        ? null
        : KeyHistory.tags(KeyHistory.read(wanted, chain, position, own, job), wanted, time);
  }

  /** Writes the rows as JSON Lines. */
  public void writeTo(OutputStream out, BuildSite site, Job job) throws IOException {
    Set<EncodedRow> erased = erasedSince(site, job);
    try (var table = new StoredChain(site, chain, Chunks.Fetch.TABLE, job)) {
      table.rollTo(position, job);
      site.workers()
          .eachPartition(
              job,
              "exporting",
              Partitions.COUNT,
              table.weight().copies(5),
              partition ->
                  () -> {
                    Rows rows = table.read(partition, null);
                    rows.sweep(_ -> time);
                    return Export.lines(
                        rows.all().stream().filter(row -> !erased.contains(row)).toList());
                  },
              lines -> Export.send(lines, out));
    }
  }

  /** The list of erased keys does not say where in this log each was erased, but the log does. */
  private Set<EncodedRow> erasedSince(BuildSite site, Job job) {
    var keys = new HashSet<EncodedRow>();
    long through = Math.min(times.head(), site.erasures().state().last());
    site.workers().eachStretch(job, site.log(), position, through, this::erasedIn, keys::addAll);
    return keys;
  }

  private List<EncodedRow> erasedIn(List<Batch> batches) {
    var keys = new ArrayList<EncodedRow>();
    for (Batch whole : batches) {
      var batch = BatchIndex.of(whole);
      for (int i = 0; i < batch.size(); i++) {
        if (batch.op(i) == Change.Op.ERASE && batch.position(i) > position) {
          keys.add(EncodedRow.ofKey(batch.change(i).key()));
        }
      }
    }
    return keys;
  }
}
