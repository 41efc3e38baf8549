package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every host is restarted just before a publish. */
class DeployBeforeRolloutTest {
  private static final Duration PAUSE = Duration.ofSeconds(4);

  private final Story story = new Story(200);

  private void deployAndPublish(boolean orderly) {
    story.refresh();
    story.actors.values().forEach(host -> host.leaving = orderly);
    story.run(Duration.ofSeconds(1));
    for (Story.Actor host : story.actors.values()) {
      host.leaving = false;
      host.incarnation++;
    }
    story.run(PAUSE);
    story.publish();
    story.runUntil(() -> !story.catalog().rollout().canaries().isEmpty());
  }

  private void crashAllButTheCanaries() {
    List<String> canaries = story.catalog().rollout().canaries();
    for (int round = 0; round < 100; round++) {
      story.run(PAUSE);
      story.everServed(2).stream()
          .filter(name -> !canaries.contains(name))
          .forEach(name -> story.actors.get(name).incarnation++);
    }
  }

  @Test
  void aGoodBuildGoesOut() {
    deployAndPublish(true);
    story.run(Story.INTERVAL.multipliedBy(7));
    assertThat(story.catalog().live()).isEqualTo(2);
  }

  @Test
  void aBuildThatCrashesItsHostsStopsAtTheFirstWave() {
    deployAndPublish(true);
    crashAllButTheCanaries();
    assertThat(story.catalog().live()).isOne();
    assertThat(story.catalog().rollout().share()).isEqualTo(Wave.share(1));
  }

  @Test
  @ExpectedToFail("a kill looks like the first crash of a run that the build did not start")
  void alsoIfTheyWereKilled() {
    deployAndPublish(false);
    crashAllButTheCanaries();
    assertThat(story.catalog().live()).isOne();
  }
}
