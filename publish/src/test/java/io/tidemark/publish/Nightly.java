package io.tidemark.publish;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * An origin with seeded traffic and a nightly job. Each seed has its own size and mix of changes.
 */
final class Nightly implements AutoCloseable {
  /** What the job does to the rows that it read. */
  enum Work {
    COPY,
    /** Changes a tag in a tenth of the rows, and drops a few rows. */
    CHURN,
    /** Computes every tag but the counters afresh. */
    RECOMPUTE,
    /** Computes the counters afresh too. */
    RECOMPUTE_ALL,
    /** Drops the values that were set more than a short while ago. */
    EXPIRE,
    /** Drops the tag that a burst of changes sets just before each cut. */
    DROP,
    /** Takes a tenth off every counter. */
    DECAY,
    /** Rewrites the busiest rows, and brings back some deleted ones. */
    MEDDLE
  }

  private static final int SOURCES = 4;

  final SplittableRandom random;
  final TestOrigin origin;
  final Work work;
  final int rows;

  /** The share of changes that have no source. */
  double sourceless = 1;

  private final int[] weights;
  private final boolean keyed;
  private Model built = Model.empty();
  private Stamp builtAt = Stamp.at(0);
  private long clock = 1_000_000;

  Nightly(long seed, Work work, Path scratch) throws IOException {
    this.work = work;
    random = new SplittableRandom(seed);
    rows = random.nextInt(1_500, 4_000);
    keyed = random.nextBoolean();
    // Sets, flags, counters, hot counters, removals, deletes and puts. Each may be absent.
    weights =
        IntStream.of(50, 15, 30, 15, 15, 4, 4)
            .map(most -> random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(most))
            .toArray();
    weights[0] += IntStream.of(weights).sum() < 10 ? 10 : 0;
    origin = new TestOrigin(scratch);
    IntStream.range(0, rows).forEach(n -> built.row("u" + n).putAll(row()));
    origin.publish(built, TestOrigin.request(builtAt, false, false));
  }

  private Map<String, String> row() {
    return Map.of(
        "seen", Integer.toString(random.nextInt(1_000)), "t0", value(), "t1", value(), "flag", "0");
  }

  /** Values grow with time, as expiry times do. */
  String value() {
    return Long.toString(clock += random.nextInt(1, 20));
  }

  String key() {
    double draw = random.nextDouble();
    return "u" + (int) (draw * draw * rows);
  }

  Change hot() {
    return Change.increment("hot" + random.nextInt(5), "seen", random.nextInt(1, 4));
  }

  Change any() {
    int kind = 0;
    for (int draw = random.nextInt(IntStream.of(weights).sum()); (draw -= weights[kind]) >= 0; ) {
      kind++;
    }
    return switch (kind) {
      case 0 -> Change.setTags(key(), Map.of("t" + random.nextInt(6), value()));
      case 1 -> Change.setTags(key(), Map.of("flag", Integer.toString(random.nextInt(2))));
      case 2 -> Change.increment(key(), "seen", 1);
      case 3 -> hot();
      case 4 -> Change.removeTags(key(), "t" + random.nextInt(6));
      case 5 -> Change.delete("u" + random.nextInt(rows));
      default -> Change.put("u" + random.nextInt(rows), row());
    };
  }

  void write(int count, Supplier<Change> changes) {
    origin.write(IntStream.range(0, count).mapToObj(_ -> route(changes.get())).toList());
  }

  private Write route(Change change) {
    if (random.nextDouble() < sourceless) {
      return Write.of(List.of(change));
    }
    int spread = keyed ? Arrays.hashCode(change.key()) : random.nextInt();
    return from("p" + Math.floorMod(spread, SOURCES), change);
  }

  Write from(String source, Change change) {
    long offset = origin.log.sources.merge(source, 0L, (old, _) -> old + 1);
    return new Write(List.of(change), source, List.of(offset));
  }

  /** The traffic up to a cut. */
  void day() {
    write(random.nextInt(500, 3_000), this::any);
    if (work == Work.DROP) {
      write(random.nextInt(50, 400), () -> Change.setTags(key(), Map.of("campaign", value())));
    }
  }

  long head() {
    return origin.log.head();
  }

  Stamp cut(boolean read) {
    Hold cut =
        origin
            .hold("cut-" + origin.holds.size(), Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO)
            .join();
    if (read) {
      origin.hold(cut.readMark(), Hold.Kind.READ, cut.position(), Hold.NO_VERSION, Duration.ZERO);
    }
    return Stamp.at(cut.position());
  }

  /**
   * The stamp of a warehouse that has each source up to about the head, and the rest up to here.
   */
  Stamp offsets(long at) {
    var offsets = new HashMap<String, Long>();
    origin.log.sources.forEach((source, last) ->
        offsets.put(
            source,
            Math.max(
                builtAt.offsets() == null ? -1 : builtAt.end(source), last - random.nextInt(30))));
    return new Stamp(at, offsets);
  }

  /** What the job makes of the last build and the changes up to a stamp. */
  Model build(Stamp stamp) {
    Predicate<Logged> fresh = change -> builtAt.lacks(change) && !stamp.lacks(change);
    Model next = built.after(origin.log.changes, fresh);
    long recent = clock - 4_000;
    for (int n = 0; n < rows + 5; n++) {
      String key = n < rows ? "u" + n : "hot" + (n - rows);
      Map<String, String> tags = next.rows().get(key);
      if (tags == null && work == Work.MEDDLE && random.nextInt(3) == 0) {
        next.row(key).putAll(row());
      } else if (tags != null && work == Work.CHURN && random.nextInt(200) == 0) {
        next.rows().remove(key);
      } else if (tags != null) {
        rework(tags, n, recent);
      }
    }
    return next;
  }

  private void rework(Map<String, String> tags, int number, long recent) {
    boolean rewrite =
        work == Work.RECOMPUTE
            || work == Work.RECOMPUTE_ALL
            || (work == Work.MEDDLE && number < 100);
    if (rewrite) {
      tags.keySet().retainAll(work == Work.RECOMPUTE ? List.of("seen") : List.of());
      row().forEach(tags::putIfAbsent);
      tags.put("flag", Integer.toString(random.nextInt(2)));
    } else if (work == Work.CHURN && random.nextInt(10) == 0) {
      tags.put("t" + random.nextInt(6), value());
    } else if (work == Work.EXPIRE) {
      tags.entrySet()
          .removeIf(
              tag -> tag.getKey().matches("t[1-5]") && Long.parseLong(tag.getValue()) < recent);
    } else if (work == Work.DROP) {
      tags.remove("campaign");
    } else if (work == Work.DECAY) {
      tags.computeIfPresent("seen", (_, seen) -> Long.toString(Long.parseLong(seen) * 9 / 10));
    }
  }

  /** Publishes a night's build with no checks, after so many more changes. */
  void publish(Stamp stamp, int later) throws IOException {
    built = build(stamp);
    builtAt = stamp;
    if (later > 0) {
      write(later, this::any);
    }
    origin.publish(built, TestOrigin.request(stamp, true, false));
  }

  /** The verdict of a dry run with every check but that on size, or "refused" and why. */
  String check(Model build, Stamp stamp) throws IOException {
    try {
      return origin.publish(build, TestOrigin.dryRun(stamp)).seam();
    } catch (WrongStampException | NotAllowedException e) {
      return "refused: " + e.getMessage();
    }
  }

  @Override
  public void close() {
    origin.close();
  }
}
