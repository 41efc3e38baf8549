package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.tidemark.cli.KilledAgent.Moment;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.replica.Staleness;
import io.tidemark.simkit.Seed;
import io.tidemark.store.ReaderProcess;
import io.tidemark.store.ViewExpiredException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Kills real agents during changes, refreshes, rollbacks and their own takeovers, under attached
 * readers in Java and C. {@code -Dkills}, {@code -Dagents} and {@code -Drows} make it longer.
 *
 * <p>Write number w adds one to a counter, and gives row w mod {@link #ROWS} the tag w.
 */
class AgentNightsTest extends AgentStory {
  private static final int ROWS = Integer.getInteger("rows", 50_000);
  private static final int KILLS = Integer.getInteger("kills", 10);
  private static final int AGENTS = Integer.getInteger("agents", 1);
  private static final int KILLS_PER_VERSION = 3 * AGENTS;
  private static final Duration TEN_KILLS = Duration.ofMinutes(3);

  /** What a view showed. Unknown staleness is -1. */
  private record Seen(long version, long position, long stalenessMillis, List<String> rows) {}

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final Map<Long, Long> savedNanos = new ConcurrentHashMap<>();

  /** For each version, the one whose build it holds. */
  private final Map<Long, Long> builds = new ConcurrentHashMap<>();

  private final Map<String, Integer> tally = new ConcurrentHashMap<>();
  private final AtomicInteger kills = new AtomicInteger();
  private final List<KilledAgent> killed = new ArrayList<>();
  private volatile long published;
  private volatile boolean over;

  /** Versions come while the agents die, so these may miss some. */
  @Test
  @Timeout(value = 1, unit = TimeUnit.DAYS) // Its own limit grows with the number of kills.
  void noReadFailsIsWrongOrUnderstatesItsAge() {
    assertTimeoutPreemptively(
        TEN_KILLS.multipliedBy(Math.ceilDiv(KILLS, 10 * AGENTS)),
        () ->
            underReaders(
                AGENTS,
                agents -> {
                  var story = new ArrayList<Callable<Void>>(List.of(this::changeVersions));
                  for (KilledAgent agent : agents) {
                    SplittableRandom own = random.split();
                    story.add(() -> kill(agent, own));
                  }
                  return story;
                }));
  }

  @Test
  void eachSuccessorCatchesUpAndEndsTheRollout() throws Exception {
    underReaders(1, agents -> List.of(() -> killInTurn(agents.getFirst())));
  }

  private void underReaders(int count, Function<List<KilledAgent>, List<Callable<Void>>> story)
      throws Exception {
    publish();
    var threads = Executors.newCachedThreadPool();
    try (var spared = new KilledAgent("spared", origin, dir, shared)) {
      var tasks = new ExecutorCompletionService<Void>(threads);
      for (int number = 0; number < count; number++) {
        var agent = new KilledAgent("agent-" + number, origin, dir, shared);
        killed.add(agent);
        Path built = Files.createDirectories(dir.resolve("built"));
        var inC = new ReaderProcess(ReaderProcess.Language.C, built, agent.shared);
        agent.reach(Moment.FOLLOWING);
        tasks.submit(() -> readInJava(agent));
        tasks.submit(() -> readInC(inC));
      }
      tasks.submit(this::write);
      List<Callable<Void>> parts = story.apply(killed);
      parts.forEach(tasks::submit);
      for (int ended = 0; ended < parts.size(); ended++) {
        tasks.take().get();
      }
      for (KilledAgent agent : killed) {
        awaitCurrent(agent);
      }
      awaitCurrent(spared);
      over = true;
      for (int ended = 0; ended < 2 * count + 1; ended++) {
        tasks.take().get();
      }
      System.out.printf("%s, and %d unharmed%n", progress(), spared.fileBytes());
      // In a few versions, the spared agent may not have met its own peak.
      long slack = Math.max(published < 10 ? 10 << 20 : 0, spared.fileBytes() / 5);
      for (KilledAgent agent : killed) {
        assertThat(agent.fileBytes()).isLessThanOrEqualTo(spared.fileBytes() + slack);
      }
    } finally {
      over = true;
      threads.close();
      killed.forEach(KilledAgent::close);
    }
  }

  private String progress() throws IOException {
    var sizes = new ArrayList<Long>();
    for (KilledAgent agent : killed) {
      sizes.add(agent.fileBytes());
    }
    return "%d versions; %s; files of %s bytes".formatted(published, new TreeMap<>(tally), sizes);
  }

  private Void kill(KilledAgent agent, SplittableRandom own) throws Exception {
    for (int kill; !over && (kill = kills.getAndIncrement()) < KILLS; ) {
      if (agent.reach(Moment.values()[kill % Moment.values().length]) == Moment.FOLLOWING) {
        awaitCurrent(agent);
        count("caught up");
      }
      replace(agent, own);
      if (kill % 100 == 99) {
        System.out.println(progress());
      }
    }
    return null;
  }

  private Void killInTurn(KilledAgent agent) throws Exception {
    for (int kill = 0; kill < 8 && !over; kill++) {
      if (kill % 4 == 1) {
        publish();
      } else if (kill % 4 == 2) {
        rollBack();
      }
      replace(agent, random);
      if (kill % 4 == 3) {
        agent.reach(Moment.TAKING_OVER);
      } else {
        awaitCurrent(agent);
        awaitLive();
      }
    }
    return null;
  }

  private void replace(KilledAgent agent, SplittableRandom own) throws Exception {
    Thread.sleep(own.nextInt(1 << own.nextInt(11)));
    count("killed while " + agent.replace());
  }

  private void count(String what) {
    tally.merge(what, 1, Integer::sum);
  }

  private void awaitCurrent(KilledAgent agent) throws Exception {
    long version = published;
    try (Subscriber reader = Subscriber.attach(agent.shared)) {
      reader.awaitPosition(origin.head(), LIMIT);
      await().atMost(LIMIT).until(() -> reader.status().health().version() >= version);
    }
  }

  private void awaitLive() {
    await()
        .atMost(LIMIT)
        .until(() ->
            over || origin.run("status", "--json").json().path("version").asInt() == published);
  }

  private Void changeVersions() throws Exception {
    while (!over && kills.get() < KILLS) {
      int next = Math.min(KILLS, kills.get() + KILLS_PER_VERSION);
      if (builds.size() % 2 == 1) {
        publish();
      } else {
        rollBack();
      }
      awaitLive();
      await().atMost(LIMIT.multipliedBy(3)).until(() -> over || kills.get() >= next);
    }
    return null;
  }

  private void rollBack() {
    long version = builds.size() + 1L;
    builds.put(version, builds.get(version - 2));
    run("rollback");
    published = version;
  }

  /** A tenth of the rows name the build, and every other one is too large for a bucket. */
  private static Map<String, String> row(int row, long build, long writes) {
    var tags = new TreeMap<>(Map.of("v", "" + (row % 10 == 0 ? build : row)));
    long last = writes - Math.floorMod(writes - row, ROWS);
    if (last > 0) {
      tags.put("w", "" + last);
    }
    if (row % 2 == 0) {
      tags.put("text", ("of row " + row).repeat(50));
    }
    return tags;
  }

  private void publish() throws IOException {
    long version = builds.size() + 1L;
    builds.put(version, version);
    long cut = run("cut", "--json").json().path("position").asLong();
    var lines = new ArrayList<>(List.of("{'key': 'count', 'tags': {'n': %d}}".formatted(cut / 2)));
    for (int row = 0; row < ROWS; row++) {
      var tags = new ArrayList<String>();
      row(row, version, cut / 2)
          .forEach((name, value) -> tags.add("'" + name + "': '" + value + "'"));
      lines.add("{'key': 'row-" + row + "', 'tags': {" + String.join(", ", tags) + "}}");
    }
    run("publish", lines(String.join("\n", lines)), "--at", cut);
    published = version;
  }

  private Void write() {
    try (Writer writer = Writer.connect(List.of(origin.url()))) {
      for (long number = 1; !over; number++) {
        var changes =
            List.of(
                Change.increment("count", "n", 1),
                Change.setTags("row-" + number % ROWS, Map.of("w", "" + number)));
        savedNanos.put(writer.write(changes).join().last(), System.nanoTime());
        LockSupport.parkNanos(2_000_000);
      }
    }
    return null;
  }

  private Void readInJava(KilledAgent agent) {
    try (Subscriber reader = Subscriber.attach(agent.shared)) {
      return check(
          "Java",
          50_000,
          row -> {
            try (View view = reader.view()) {
              List<String> rows =
                  List.of(
                      ReaderProcess.show(view.get("count").tags()),
                      ReaderProcess.show(view.get("row-" + row).tags()));
              Staleness age = view.staleness();
              return new Seen(
                  view.version(), view.position(), age.known() ? age.millis() : -1, rows);
            } catch (ViewExpiredException e) {
              return null;
            }
          });
    }
  }

  private Void readInC(ReaderProcess reader) throws IOException {
    try (reader) {
      reader.ask("attach", "default").ok();
      return check(
          "C",
          2_000_000,
          row -> {
            var state = reader.ask("open");
            var rows = reader.ask("batch", "count", "row-" + row);
            return rows.status().equals("expired")
                ? null
                : new Seen(
                    state.number(0), state.number(1), reader.ask("staleness").number(0), rows.ok());
          });
    }
  }

  /** The reader gives null for a view that expired. */
  private Void check(String language, long pauseNanos, IntFunction<Seen> reader) {
    var last = new Seen(0, 0, 0, List.of());
    for (int turn = 0; !over; turn++, LockSupport.parkNanos(pauseNanos)) {
      // Every other read is of the row that is about to change.
      int row = (int) ((turn % 2 == 0 ? turn / 2 : last.position / 2 + 1) % ROWS);
      long openedNanos = System.nanoTime();
      Seen seen = reader.apply(row);
      count(language + (seen == null ? " expired" : " views"));
      if (seen == null) {
        assertThat(System.nanoTime() - openedNanos).isGreaterThan(1_000_000_000);
        continue;
      }
      assertThat(seen.version).isGreaterThanOrEqualTo(last.version);
      assertThat(seen.position).isGreaterThanOrEqualTo(last.position).isEven();
      assertThat(seen.rows)
          .as("%s at %d/%d", language, seen.version, seen.position)
          .containsExactly(
              ReaderProcess.show(Tags.of(Map.of("n", "" + seen.position / 2))),
              ReaderProcess.show(Tags.of(row(row, builds.get(seen.version), seen.position / 2))));
      long lateMillis =
          (openedNanos - savedNanos.getOrDefault(seen.position + 2, openedNanos)) / 1_000_000;
      if (seen.stalenessMillis < 0) {
        count(language + " unsure");
      } else {
        assertThat(seen.stalenessMillis).as(language).isGreaterThanOrEqualTo(lateMillis);
      }
      last = seen;
    }
    return null;
  }
}
