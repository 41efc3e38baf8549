package io.tidemark.publish.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OffsetSearchTest {
  @TempDir private Path scratch;
  @AutoClose private final Workers workers = new Workers(2);

  /** Three sources, the last of them nearly idle, with direct writes and erasures between. */
  private final class Indexed implements Log {
    final TreeMap<Long, Batch> batches = new TreeMap<>();
    final List<Logged> changes = new ArrayList<>();
    final Map<String, Long> lastChanges = new HashMap<>();
    final AtomicInteger batchesRead = new AtomicInteger();
    final OffsetIndex index = new OffsetIndex(this, workers, changes::size, scratch, 40);

    Indexed fill(Random random, int writes) {
      batches.clear();
      changes.clear();
      lastChanges.clear();
      long chain = Batch.FIRST_CHAIN;
      for (int i = 0; i < writes; i++) {
        int kind = random.nextInt(100);
        String source = kind < 10 ? "" : kind < 12 ? "c" : kind < 50 ? "b" : "a";
        Change change = kind < 5 ? Change.erase("k") : Change.delete("k");
        long previous = lastChanges.getOrDefault(source, source.isEmpty() ? 0L : -1L);
        long first = source.isEmpty() ? changes.size() + 1 : previous + random.nextInt(1, 4);
        List<Long> places = LongStream.range(first, first + random.nextInt(1, 8)).boxed().toList();
        var write =
            new Write(
                places.stream().map(_ -> change).toList(),
                source,
                source.isEmpty() ? List.of() : places,
                first - 1 - previous);
        Batch batch = Batch.of(changes.size(), chain, 0, List.of(write));
        chain = batch.chain();
        batches.put(batch.through(), batch);
        places.forEach(
            at -> changes.add(new Logged(changes.size() + 1, source, at, false, change)));
        if (kind >= 5) {
          lastChanges.put(source, places.getLast());
        }
      }
      return this;
    }

    Seam locate(Stamp stamp) {
      long head = changes.size();
      return Seam.locate(stamp, this, 0, head, new Seam.Known(head, lastChanges), 0, new Job());
    }

    @Override
    public long timeAt(long position) {
      return Log.readTime(this, position);
    }

    @Override
    public long after() {
      return 0;
    }

    @Override
    public OffsetIndex offsets() {
      return index;
    }

    @Override
    public Iterator<Batch> batches(long after, long through) {
      return batches.tailMap(after, false).values().stream()
          .peek(_ -> batchesRead.incrementAndGet())
          .iterator();
    }
  }

  /** One index serves all the logs in turn, as it must if a log that had forked is mended. */
  @Test
  void theIndexFindsWhatReadingEveryChangeWould() {
    var log = new Indexed();
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      log.fill(random, 300);
      var offsets = new HashMap<String, Long>();
      for (String source : List.of("a", "b", "c")) {
        offsets.put(source, random.nextLong(-1, log.lastChanges.getOrDefault(source, -1L) + 1));
      }
      var stamp = new Stamp(random.nextLong(log.changes.size() + 1), offsets);
      long first = log.changes.size();
      long fed = first;
      long last = 0;
      for (Logged one : log.changes) {
        if (!stamp.lacks(one)) {
          last = one.position();
        } else if (!one.change().op().isListed()) {
          first = Math.min(first, one.position() - 1);
          fed = one.source().isEmpty() ? fed : Math.min(fed, one.position() - 1);
        }
      }

      assertThat(log.locate(stamp))
          .as("seed %d", seed)
          .isEqualTo(new Seam(stamp, first, fed, Math.max(first, last)));
    }
  }

  @Test
  void aLogThatIsIndexedIsReadOnlyAtTheSeam() {
    var log = new Indexed().fill(new Random(1), 5_000);
    var stamp = new Stamp(100, Map.of("a", 100L, "b", 100L, "c", 1L));
    Seam seam = log.locate(stamp);
    log.batchesRead.set(0);

    assertThat(log.locate(stamp)).isEqualTo(seam);
    assertThat(log.batchesRead).hasValueLessThan(100);
  }
}
