package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class AdoptionWavesTest {
  @Test
  void onlyItsOwnWaveWaitsForAHostThatCannotLoadTheTable() {
    var story = new Story(100);
    story.actors.values().forEach(actor -> actor.logId = new UUID(9, 9));
    story.refresh();
    story.apply(new Command.Adopt(0, 1));
    Story.Actor stuck =
        story.actors.values().stream()
            .filter(actor -> story.catalog().adopts(actor.node.name()))
            .findFirst()
            .orElseThrow();
    stuck.stuck = true;

    story.run(Story.SETTINGS.patience().minusSeconds(5));
    assertThat(story.catalog().adoptShare()).isEqualTo(Wave.share(1));
    story.run(Story.INTERVAL.multipliedBy(4));
    assertThat(story.everServed(1)).hasSize(99);

    story.run(Duration.ofMinutes(30));
    stuck.stuck = false;
    story.run(Story.INTERVAL);
    assertThat(story.everServed(1)).as("the door stays open for it").hasSize(100);
  }
}
