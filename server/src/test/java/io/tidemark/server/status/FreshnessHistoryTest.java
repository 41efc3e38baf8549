package io.tidemark.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.origin.control.Story;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FreshnessHistoryTest {
  @Test
  void aSampleHasTheTotalsOfTheWholeStatus() {
    var story = new Story(12);
    story.add("relay", Role.RELAY);
    story.refresh();
    var random = new Random(1);
    var liveCounts = new HashSet<Integer>();
    for (int second = 0; second < 400; second++) {
      List<Story.Actor> actors = List.copyOf(story.actors.values());
      Story.Actor one = actors.get(random.nextInt(actors.size()));
      switch (random.nextInt(8)) {
        case 0 -> one.silent = random.nextInt(3) == 0;
        case 1 -> one.leaving = random.nextInt(4) == 0;
        case 2 -> one.appliesThrough = random.nextInt(3) == 0 ? story.head : Long.MAX_VALUE;
        case 3 -> one.state = random.nextInt(3) == 0 ? Health.State.BEHIND : Health.State.LIVE;
        case 4 -> story.actors.put("twin", twinOf(one, second));
        default -> one.stalenessMillis = random.nextInt(900);
      }
      if (second % 100 == 99) {
        story.newLeader();
      }
      story.run(Duration.ofSeconds(1));

      var history = new FreshnessHistory(story.observer());
      history.sample();
      FleetStatus.Totals totals =
          story.observer().status(StatusAssembler.Query.TOTALS).orElseThrow().totals();
      FreshnessHistory.Sample sample = history.samples().getFirst();
      assertThat(sample.subscribers()).isEqualTo(totals.subscribers());
      assertThat(sample.live()).isEqualTo(totals.live());
      assertThat(sample.reportedMs()).isEqualTo(totals.reportedMs());
      liveCounts.add(sample.live());
    }
    assertThat(liveCounts).hasSizeGreaterThan(3);
  }

  private static Story.Actor twinOf(Story.Actor first, int number) {
    var twin = new Story.Actor(first.node);
    twin.place = number % 2;
    twin.incarnation = 2L + number;
    return twin;
  }
}
