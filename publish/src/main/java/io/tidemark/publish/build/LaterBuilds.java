package io.tidemark.publish.build;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.Hold;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What other builds have changed since a job read its version. It is the difference between that
 * version and the base, as the log has done the same to both. Safe on any thread.
 */
final class LaterBuilds implements Closeable {
  private record Value(ByteBuffer bytes, long deadline) {}

  private final StoredChain read;
  private final Divergence divergence;

  /** {@code cut} holds the version that was read. */
  LaterBuilds(BuildSite site, Hold cut, long base, long position, Job job) throws IOException {
    read = StoredChain.at(site, Objects.requireNonNull(cut.chain()), position, job);
    divergence = new Divergence(site, cut.version(), base, job);
  }

  /** Applies it to one partition of the job's build, which stands where the base does. */
  void keep(int partition, Rows next, Rows base, long time) {
    Rows before = read.read(partition, divergence.in(partition));
    List<EncodedRow> changed =
        Stream.concat(
                before.all().stream().filter(row -> !base.has(row)),
                base.all().stream().filter(row -> before.knows(row) && before.get(row) == null))
            .filter(next::knows)
            .toList();
    for (EncodedRow key : changed) {
      EncodedRow old = before.at(key, time);
      EncodedRow later = base.at(key, time);
      EncodedRow own = next.at(key, time);
      Map<ByteBuffer, Value> olds = tags(old);
      Map<ByteBuffer, Value> laters = tags(later);
      if ((old == null) == (later == null) && olds.equals(laters)) {
        continue;
      } else if (later == null || own == null) {
        next.set(key, later);
        continue;
      }
      var merged = new Tags.Builder();
      for (boolean theirs : List.of(false, true)) {
        for (TagCursor tag = (theirs ? later : own).tags(); tag.next(); ) {
          var name = ByteBuffer.wrap(tag.name());
          if (theirs != Objects.equals(olds.get(name), laters.get(name))) {
            merged.put(tag.name(), tag.value(), tag.deadline());
          }
        }
      }
      next.set(key, EncodedRow.of(key.key(), merged.build()));
    }
  }

  private static Map<ByteBuffer, Value> tags(@Nullable EncodedRow row) {
    var tags = new HashMap<ByteBuffer, Value>();
    for (TagCursor tag = row == null ? Tags.EMPTY.cursor() : row.tags(); tag.next(); ) {
      tags.put(
          ByteBuffer.wrap(tag.name()), new Value(ByteBuffer.wrap(tag.value()), tag.deadline()));
    }
    return tags;
  }

  @Override
  public void close() throws IOException {
    divergence.close();
    read.close();
  }
}
