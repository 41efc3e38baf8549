package io.tidemark.publish.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Workers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyIndexTest {
  private static final int STRETCH = 10_000;
  private static final int KEYS = 20_000;

  @TempDir private Path scratch;
  @AutoClose private final Workers workers = new Workers(2);

  private final class Indexed implements Log {
    final TreeMap<Long, Batch> batches = new TreeMap<>();
    final List<Logged> changes = new ArrayList<>();
    final AtomicInteger changesRead = new AtomicInteger();
    final OffsetIndex index = new OffsetIndex(this, workers, changes::size, scratch, STRETCH);
    long after;

    Indexed fill(Random random) {
      batches.clear();
      changes.clear();
      for (long chain = Batch.FIRST_CHAIN; changes.size() < 8.5 * STRETCH; ) {
        int count = random.nextInt(400) == 0 ? STRETCH + 7 : random.nextInt(1, 90);
        List<Change> own =
            random.nextInt(200) == 0
                ? List.of(Change.sweepShards(0, 1))
                : Stream.generate(() -> delete(random.nextInt(KEYS))).limit(count).toList();
        Batch batch = Batch.of(changes.size(), chain, 0, List.of(Write.of(own)));
        chain = batch.chain();
        batches.put(batch.through(), batch);
        own.forEach(change -> changes.add(logged(changes.size() + 1, change)));
      }
      return this;
    }

    Indexed follow() {
      for (int i = 0; i < 9; i++) {
        index.follow();
      }
      return this;
    }

    List<Long> positions(long from, long to, LongPredicate keys) {
      var found = new ArrayList<Long>();
      this.<List<Logged>>read(
          workers,
          new Job(),
          new Range(from, to, keys),
          Entries::toList,
          some -> some.forEach(one -> found.add(one.position())));
      return found;
    }

    void assertReadsRight(Random random) {
      for (int i = 0; i < 20; i++) {
        long from = random.nextBoolean() ? random.nextInt(8) * STRETCH : random.nextInt(80_000);
        long to = random.nextLong(from, changes.size() + 1);
        LongPredicate keys = some(random, 1 << random.nextInt(8)).and(hash -> hash % 5 != 0);
        assertThat(positions(from, to, keys))
            .containsExactlyElementsOf(
                changes.subList((int) from, (int) to).stream()
                    .filter(one -> one.isSweep() || keys.test(one.keyHash()))
                    .map(Logged::position)
                    .toList());
      }
    }

    @Override
    public long timeAt(long position) {
      return Log.readTime(this, position);
    }

    @Override
    public long after() {
      return after;
    }

    @Override
    public OffsetIndex offsets() {
      return index;
    }

    @Override
    public Iterator<Batch> batches(long from, long through) {
      return batches.tailMap(from, false).values().stream()
          .peek(batch -> changesRead.addAndGet(Math.min(90, batch.count())))
          .iterator();
    }
  }

  private static Change delete(int key) {
    return Change.delete("k" + key);
  }

  private static Logged logged(long position, Change change) {
    return new Logged(position, "", position, false, change);
  }

  private static LongPredicate some(Random random, int count) {
    var keys = new KeyFilter(count);
    random.ints(count, 0, KEYS).forEach(key -> keys.add(logged(0, delete(key)).keyHash()));
    return keys.predicate();
  }

  @Test
  void itGivesExactlyTheChangesOfSomeKeysAndEverySweep() {
    for (int seed = 0; seed < 4; seed++) {
      var random = new Random(seed);
      new Indexed().fill(random).follow().assertReadsRight(random);
    }
  }

  @Test
  void oneKeyNeedsFewOfTheBatches() {
    var random = new Random(1);
    Indexed log = new Indexed().fill(random).follow();
    log.changesRead.set(0);
    log.positions(STRETCH, 8 * STRETCH, _ -> false);
    int all = log.changesRead.getAndSet(0);

    log.positions(STRETCH, 8 * STRETCH, some(random, 1));
    assertThat(log.changesRead).hasValueLessThan(all / 3);
  }

  @Test
  void aDamagedIndexOrOneOfAnotherHistoryIsPassedOver() throws IOException {
    var random = new Random(2);
    Indexed log = new Indexed().fill(random).follow();
    Files.write(scratch.resolve("keys-30000"), "x".repeat(4 * STRETCH).getBytes(UTF_8));
    Files.delete(scratch.resolve("keys-50000"));
    log.assertReadsRight(random);

    log.fill(random).assertReadsRight(random);
  }

  @Test
  void itLeavesTheDiskWithTheLog() {
    Indexed log = new Indexed().fill(new Random(3)).follow();
    log.after = 6 * STRETCH + 1;
    log.follow();
    assertThat(scratch.toFile().list()).containsExactly("keys-80000");
  }
}
