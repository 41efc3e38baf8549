package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** What the store's tests share. */
final class Fixtures {
  static final TableSettings SETTINGS = new TableSettings(4L << 30, Duration.ofSeconds(10));

  /** A clock that moves only when told to. */
  static final class ManualClock implements Clock {
    private final AtomicLong nanos = new AtomicLong();

    void advance(Duration time) {
      nanos.addAndGet(time.toNanos());
    }

    @Override
    public long nanos() {
      return nanos.get();
    }

    @Override
    public long wallMillis() {
      return 0;
    }
  }

  private Fixtures() {}

  static Table load(Table table, Model model) {
    Stage stage = table.stage(table.version() + 1, table.position());
    stage.replace(model.snapshot(0, Shards.COUNT));
    stage.switchOver();
    return table;
  }

  static Table emptyTable(TableSettings settings, Clock clock) {
    return load(new Table(settings, clock), new Model());
  }

  static void apply(Table table, Change... changes) {
    table.apply(List.of(changes), table.position() + changes.length);
  }

  static void settle(Table table) {
    for (int rounds = 0; table.work(1000); rounds++) {
      assertThat(rounds).as("background work comes to an end").isLessThan(100_000);
    }
  }

  static Change put(String key, int bytes) {
    return Change.put(key, Map.of("v", "x".repeat(bytes)));
  }

  /** Keys that all fall into the first few shards, so that their indexes fill and grow. */
  static List<String> crowdedKeys(int count, int shards) {
    var keys = new ArrayList<String>();
    for (int i = 0; keys.size() < count; i++) {
      if (Model.shard("c" + i) < shards) {
        keys.add("c" + i);
      }
    }
    return keys;
  }
}
