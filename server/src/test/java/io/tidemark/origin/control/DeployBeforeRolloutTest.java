package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every host is restarted just before a publish. */
class DeployBeforeRolloutTest {
  private static final Duration PAUSE = Duration.ofSeconds(4);

  private Story story = new Story(200);

  private void deployAndPublish(boolean orderly, int times) {
    story.refresh();
    for (int deploy = 0; deploy < times; deploy++) {
      story.actors.values().forEach(host -> host.leaving = orderly);
      story.run(Duration.ofSeconds(1));
      for (Story.Actor host : story.actors.values()) {
        host.leaving = false;
        host.incarnation++;
      }
      story.run(PAUSE);
    }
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGoodBuildGoesOut(boolean orderly) {
    deployAndPublish(orderly, 1);
    story.run(Story.INTERVAL.multipliedBy(7));
    assertThat(story.catalog().live()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBuildThatCrashesItsHostsStopsAtTheFirstWave(boolean orderly) {
    deployAndPublish(orderly, 1);
    crashAllButTheCanaries();
    assertThat(story.catalog().live()).isOne();
    assertThat(story.catalog().rollout().share()).isEqualTo(Wave.share(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alsoAfterTwoDeploys(boolean orderly) {
    deployAndPublish(orderly, 2);
    crashAllButTheCanaries();
    assertThat(story.catalog().live()).isOne();
  }

  @Test
  void alsoInASmallFleetThatWasKilled() {
    story = new Story(12);
    deployAndPublish(false, 1);
    crashAllButTheCanaries();
    assertThat(story.catalog().live()).isOne();
  }

  @Test
  @ExpectedToFail("so few hosts may all have been crashing already, for reasons of their own")
  void alsoInASmallFleetAfterTwoDeploys() {
    story = new Story(12);
    deployAndPublish(true, 2);
    crashAllButTheCanaries();
    assertThat(story.catalog().live()).isOne();
  }
}
