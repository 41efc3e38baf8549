package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nights large enough for every check to have an opinion, with topics that share their tags. */
class UnevenLagTest {
  private static final int KEYS = 1500;
  private static final List<String> SOURCES = List.of("tags-0", "tags-1", "optouts-0", "");

  @TempDir Path scratch;

  private SplittableRandom random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4)).map(n -> n + Long.getLong("seed", 0));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aWarehouseThatOnlyCopiesIsNeverRefusedAndChangesNothing(long seed) throws IOException {
    random = new SplittableRandom(seed);
    Model first = Model.empty();
    IntStream.range(0, KEYS)
        .forEach(key -> first.row("u" + key).putAll(Map.of("home", "x".repeat(60), "t0", "1")));
    try (var origin = new TestOrigin(scratch)) {
      List<Logged> log = origin.log.changes;
      origin.publish(first, TestOrigin.request(Stamp.at(0), Set.of()));
      int sources = random.nextInt(3, 5);
      var reached = new HashMap<String, Long>();
      for (int night = 2; night <= 4; night++) {
        for (int left = 300; left > 0; left--) {
          String source = SOURCES.get(random.nextInt(sources));
          List<Change> changes =
              Stream.generate(this::change).limit(random.nextInt(1, 10)).toList();
          origin.write(
              List.of(
                  source.isEmpty() ? Write.of(changes) : origin.log.from(source, changes, random)));
        }
        // The warehouse has no direct writes, and lags on each topic by up to all that is new.
        var offsets = new HashMap<String, Long>();
        origin.log.sources.forEach((source, stands) -> {
          reached.put(source, random.nextLong(reached.getOrDefault(source, -1L), stands + 1));
          offsets.put(source, reached.get(source));
        });
        Predicate<Logged> read =
            change -> change.offset() <= offsets.getOrDefault(change.source(), -1L);

        origin.publish(first.after(log, read), TestOrigin.request(new Stamp(0, offsets), Set.of()));

        assertThat(origin.table(night).digest()).isEqualTo(first.after(log, _ -> true).digest());
      }
    }
  }

  private Change change() {
    String key = "u" + random.nextInt(random.nextBoolean() ? 20 : KEYS);
    String name = "t" + random.nextInt(3);
    String value = Integer.toString(random.nextInt(random.nextBoolean() ? 2 : 1_000_000));
    return switch (random.nextInt(20)) {
      case 0 -> Change.put(key, Map.of(name, value));
      case 1 -> Change.delete(key);
      case 2, 3 -> Change.removeTags(key, name);
      case 4, 5, 6, 7, 8, 9, 10, 11 -> Change.setTags(key, Map.of(name, value));
      default -> Change.increment(key, name, random.nextInt(1, 3));
    };
  }
}
