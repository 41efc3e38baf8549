package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.SeamStory.At;
import io.tidemark.publish.SeamStory.Tag;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds builds to {@link SeamModel}, with expiring counters, offsets, hourly builds, direct writes,
 * erasures, sweeps and rollbacks together. {@code -Dstories=N -Dfirst=SEED} plays others.
 */
class SeamModelTest {
  private static final int STORIES = Integer.getInteger("stories", 100);
  private static final int FIRST = Integer.getInteger("first", 0);

  @TempDir Path scratch;
  private int stories = STORIES;
  private int servers;

  @Test
  void everyTableIsWhatItsJobsMeant() throws IOException {
    playAll(SeamStory::mixed);
  }

  @Test
  void soIsEveryCounterThatTwoPartitionsFeedLate() throws IOException {
    playAll(SeamStory::crossed);
  }

  @Test
  void soIsEveryTableThatServersBuild() throws IOException {
    servers = 3;
    stories = STORIES / 5;
    playAll(SeamStory::mixed);
  }

  private void playAll(Function<Random, SeamStory> author) throws IOException {
    var outcomes = new TreeMap<String, Integer>();
    var faults = new ArrayList<String>();
    for (int seed = FIRST; seed < FIRST + stories; seed++) {
      SeamStory story = author.apply(new Random(new SplittableRandom(seed).nextLong()));
      try {
        outcomes.merge(playOrAnswer(story), 1, Integer::sum);
      } catch (AssertionError | RuntimeException e) {
        faults.add("seed %d: %s%n%s%n".formatted(seed, e, story));
      }
    }
    System.out.println(outcomes);
    assertThat(faults).isEmpty();
    assertThat(outcomes.get("right")).isGreaterThan(stories * 3 / 4);
  }

  /** Only a crossed counter or a lost past may ask, and the flag must answer. */
  private String playOrAnswer(SeamStory story) throws IOException {
    try {
      return play(story, false);
    } catch (NotAllowedException refusal) {
      assertThat(refusal).hasMessageContaining("--keep-live-counters");
      assertThat(story.byCut || (story.keyed && story.snapshot)).as(refusal.getMessage()).isFalse();
      story.edits =
          story.edits.stream()
              .filter(edit -> !SeamStory.COUNTERS.contains(edit.at().name()))
              .toList();
      // Replacing an hourly build's edit of a counter is a correction too.
      story.hourlies.removeIf(story::hasPassed);
      play(story, true);
      return refusal.code();
    }
  }

  private String play(SeamStory story, boolean keepsLiveCounters) throws IOException {
    Map<At, Tag> table;
    try (var stage = new SeamStage(story, keepsLiveCounters, scratch)) {
      if (servers > 0) {
        stage.origin.servers.divideAmong(servers);
      }
      table = stage.play();
    }
    var model = new SeamModel(story);
    String outcome = "right";
    for (At at : SeamStory.TAGS) {
      Optional<Tag> tag = Optional.ofNullable(table.get(at));
      if (!model.meant(at).contains(tag)) {
        assertThat(model.moot(at)).as("%s, meant to be %s", at, model.meant(at)).contains(tag);
        outcome = "moot";
      }
    }
    return outcome;
  }
}
