package io.tidemark.origin.control;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.Published.Status;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second process reports under a subscriber's name. Place 0 is the first one's folder. */
class SharedNameTest {
  private final Story story = new Story(4);
  private final Story.Actor first = story.actors.get("sub-0");

  @BeforeEach
  void serve() {
    story.refresh();
    story.run(ofSeconds(5));
  }

  private Story.Actor second(long place) {
    var second = new Story.Actor(first.node);
    second.incarnation = 2;
    second.version = 1;
    second.place = place;
    story.actors.put("second", second);
    return second;
  }

  @ParameterizedTest(name = "place {0}, the first runs: {1}")
  @CsvSource({"0,true", "1,true", "0,false", "1,false"})
  void itsVetoCountsOnlyIfTheFirstIsGone(long place, boolean runs) {
    first.silent = !runs;
    second(place).vetoes = 2;
    story.publish();
    story.run(ofMinutes(30));
    assertThat(story.version(2).status()).isEqualTo(runs ? Status.LIVE : Status.HALTED);
  }

  @ParameterizedTest(name = "place {0}")
  @ValueSource(longs = {0, 1})
  void theFirstKeepsItsVeto(long place) {
    second(place);
    first.vetoes = 2;
    story.run(ofSeconds(10));
    story.publish();
    story.run(ofMinutes(30));
    assertThat(story.version(2).status()).isEqualTo(Status.HALTED);
  }

  @ParameterizedTest(name = "the first runs: {0}")
  @ValueSource(booleans = {true, false})
  void itsDepartureCountsOnlyIfTheFirstIsGone(boolean runs) {
    first.silent = !runs;
    Story.Actor second = second(0);
    second.leaving = true;
    for (int step = 0; step < 40; step++) {
      story.run(Duration.ofMillis(250));
      second.silent = true;
      assertThat(isCounted() || !runs).isTrue();
    }
    assertThat(isCounted()).isEqualTo(runs);
  }

  @ParameterizedTest(name = "place {0}, it stops cleanly: {1}, the first runs: {2}")
  @CsvSource({
    "0,true,false", "1,true,false", "0,false,false", "1,false,false",
    "0,true,true", "1,true,true", "0,false,true", "1,false,true"
  })
  void aVetoInItsLastReportCountsOnlyIfTheFirstIsGone(long place, boolean leaves, boolean runs) {
    story.actors.values().forEach(each -> each.stuck = true);
    story.publish();
    story.run(ofSeconds(5));
    first.silent = !runs;
    Story.Actor second = second(place);
    second.rejected = 2;
    second.leaving = leaves;
    story.run(ofSeconds(1));
    second.silent = true;
    story.run(ofSeconds(4));
    story.actors.values().forEach(each -> each.stuck = false);
    story.run(ofMinutes(30));
    assertThat(story.version(2).status()).isEqualTo(runs ? Status.LIVE : Status.HALTED);
  }

  private boolean isCounted() {
    return story.control().roster().nodes().containsKey("sub-0");
  }
}
