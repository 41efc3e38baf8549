package io.tidemark.store;

import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.simkit.Seed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * Readers and scanners race a writer that changes, compacts, switches and expires as fast as it
 * can. Each write moves one unit between two accounts, so any torn or reused read breaks their sum.
 */
class ConcurrentReadsTest {
  private static final List<String> ACCOUNTS = Fixtures.crowdedKeys(24, 3);
  private static final int WRITES = Integer.getInteger("writes", 30_000);

  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private final Table table = new Table(Fixtures.SETTINGS, clock);
  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final BlockingQueue<Scan> scans = new ArrayBlockingQueue<>(2);
  private final AtomicLong checkedViews = new AtomicLong();
  private final AtomicLong expiredViews = new AtomicLong();
  private final Model model = new Model();
  private volatile boolean done;

  @Test
  void everyViewShowsOneWholeState() throws Exception {
    race(Duration.ZERO);
    assertThat(expiredViews).hasValue(0);
  }

  @Test
  void aViewThatExpiresMidReadThrowsRatherThanShowReusedMemory() throws Exception {
    race(Fixtures.SETTINGS.viewLifetime());
  }

  private void race(Duration timePerWrite) throws Exception {
    ACCOUNTS.forEach(
        key -> model.rows.put(key, Map.of("balance", "0", "owner", key, "version", "1")));
    try (table;
        var threads = Executors.newCachedThreadPool()) {
      Fixtures.load(table, model);
      List<Future<?>> readers =
          List.of(
              threads.submit(this::read), threads.submit(this::read), threads.submit(this::scan));
      try {
        for (int i = 0;
            (i < WRITES || checkedViews.get() < 100) && readers.stream().noneMatch(Future::isDone);
            i++) {
          write();
          clock.advance(timePerWrite);
          table.work(50);
          if (i % 200 == 0) {
            refresh();
          }
          if (i % 150 == 0 && scans.remainingCapacity() > 0) {
            scans.add(table.scan());
          }
        }
      } finally {
        done = true;
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private String account() {
    return ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
  }

  private void write() {
    String passing = "passing-" + random.nextInt(8);
    var changes =
        List.of(
            Change.increment(account(), "balance", -1),
            Change.setTags(account(), Map.of("pad", "p".repeat(random.nextInt(300)))),
            random.nextBoolean() ? Fixtures.put(passing, 40) : Change.delete(passing),
            Change.increment(account(), "balance", 1));
    model.apply(changes);
    table.apply(changes, table.position() + changes.size());
  }

  private void refresh() {
    Model base = model.copy();
    long version = table.version() + 1;
    ACCOUNTS.forEach(
        key -> model.apply(List.of(Change.setTags(key, Map.of("version", "" + version)))));
    Stage stage = table.stage(version, table.position());
    if (version % 4 == 0) {
      stage.replace(model.snapshot(0, Shards.COUNT));
    } else {
      stage.overlay(model.deltaFrom(base, 0, Shards.COUNT, random::nextBoolean));
    }
    while (stage.work(5)) {
      write();
    }
    stage.switchOver();
  }

  private void read() {
    TableView view = table.newView();
    long position = 0;
    while (!done) {
      try (TableView open = view.open()) {
        assertThat(open.position()).isGreaterThanOrEqualTo(position);
        position = open.position();
        long sum = 0;
        for (String key : ACCOUNTS) {
          Row row = open.get(bytes(key));
          if (!key.equals(row.tag("owner"))
              || Long.parseLong(row.tag("version")) != open.version()) {
            throw new AssertionError("a view shows another row or version");
          }
          sum += Long.parseLong(row.tag("balance"));
        }
        assertThat(sum).isZero();
        checkedViews.incrementAndGet();
      } catch (ViewExpiredException e) {
        expiredViews.incrementAndGet();
      }
    }
  }

  private Void scan() throws InterruptedException {
    while (!done) {
      try (Scan scan = scans.poll(10, TimeUnit.MILLISECONDS)) {
        if (scan != null) {
          var found = new Model();
          for (RowChunk chunk; (chunk = scan.next()) != null; ) {
            found.add(chunk);
          }
          assertThat(found.digest()).isEqualTo(scan.digest());
          assertThat(
                  ACCOUNTS.stream()
                      .mapToLong(key -> Long.parseLong(found.rows.get(key).get("balance")))
                      .sum())
              .isZero();
        }
      }
    }
    return null;
  }
}
