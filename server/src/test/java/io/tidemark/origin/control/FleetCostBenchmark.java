package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.formats.Json;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.server.status.StatusAssembler;
import io.tidemark.stream.Report;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Prints the CPU that a pretend fleet costs an origin. Runs only when named with {@code -Dtest}.
 */
class FleetCostBenchmark {
  private static final int ROUNDS = 100;

  @Test
  void duringARollout() {
    for (int size : List.of(1_000, 5_000, 20_000)) {
      var story = new Story(size);
      var random = new Random(size);
      story.actors.values().forEach(actor -> actor.stalenessMillis = random.nextInt(200));
      story.refresh();
      story.publish();
      story.runUntil(() -> story.catalog().rollout().share() > 0.5);
      List<Report> reports =
          story.watch.survey().sightings().values().stream().map(Sighting::report).toList();
      List<Decider> deciders =
          Decider.all(
              Story.SETTINGS,
              story::wallMillis,
              _ -> 0,
              _ -> true,
              _ -> OptionalLong.of(0),
              story.state::catalogHistory,
              story.state::features,
              story.drained);
      var everyone = new StatusAssembler.Query(size, Duration.ofDays(1), Duration.ofDays(1));
      Supplier<FleetStatus> status = () -> story.observer().status(everyone).orElseThrow();
      assertThat(status.get().totals().live()).isEqualTo(size);

      System.out.printf(
          "%,d subscribers: share reports %.1f ms (%,d B), decide %.1f ms, totals %.1f ms, whole JSON %.1f ms (%,d B), Raft snapshot %,d B%n",
          size,
          millis(() -> story.watch.hear(FieldReader.of(encode(reports)).messages(1, Report::read))),
          encode(reports).length,
          millis(() ->
              deciders.forEach(
                  one -> one.decide(story.control(), Story.LOG, story.watch.survey()))),
          millis(() -> story.observer().status(StatusAssembler.Query.TOTALS)),
          millis(() -> Json.bytes(status.get())),
          Json.bytes(status.get()).length,
          story.state.snapshot().length);
    }
  }

  private static byte[] encode(List<Report> reports) {
    return FieldWriter.toBytes(out -> out.messages(1, reports, Report::write));
  }

  /** The thread's mean CPU time, after as many rounds to warm up. */
  private static double millis(Runnable work) {
    long start = 0;
    for (int round = -ROUNDS; round < ROUNDS; round++) {
      if (round == 0) {
        start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      }
      work.run();
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e6 / ROUNDS;
  }
}
