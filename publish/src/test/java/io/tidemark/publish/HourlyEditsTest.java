package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Guess;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.Hold;
import io.tidemark.publish.build.Stamp;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an hourly build changed is judged at its cut, whatever happens before its publish. */
class HourlyEditsTest extends ExpiringStory {
  private Map<String, Tags> read;
  private long cut;

  @BeforeEach
  void fill() throws IOException {
    publishPlain(300);
  }

  private void cutAfter(Change change) {
    write(change);
    Hold hold = origin.hold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    cut = hold.position();
    origin.hold(hold.readMark(), Hold.Kind.READ, cut, Hold.LIVE, Duration.ZERO).join();
    read = live(now);
  }

  private void hourly(Tags row) throws IOException {
    publish(Map.of("u", row), TestOrigin.changedOnly(cut, Set.of(Guess.values())));
  }

  private void hourlyDeletion() throws IOException {
    var listed = new Model(new TreeMap<>());
    listed.rows().put("u", new TreeMap<>());
    origin.publishChanges(listed, new Model(new TreeMap<>()), cut);
    version++;
  }

  private Tags nightly(Tags row) throws IOException {
    read.put("u", row);
    publish(read, Stamp.at(cut));
    return live(now).get("u");
  }

  @Test
  void theRemovalOfACounterAtZeroOverridesTheJobs() throws IOException {
    cutAfter(Change.put("u", Map.of("cap", "0")));
    write(Change.increment("u", "cap", 1));
    hourly(Tags.EMPTY);
    assertThat(nightly(cap(2))).isEqualTo(cap(1));
  }

  @Test
  void soDoesATagThatExpiresBeforeItIsPublished() throws IOException {
    cutAfter(count(5, 5));
    now += 10;
    write(Change.delete("other"));
    hourly(cap(1).withDeadline(now - 1));
    assertThat(nightly(cap(2))).isNull();
  }

  @Test
  void andTheDeletionOfARowThatIsSweptMeanwhile() throws IOException {
    cutAfter(count(5, 5));
    now += 10;
    write(Change.sweepShards(0, Shards.COUNT));
    hourlyDeletion();
    assertThat(nightly(cap(2))).isNull();
  }

  @Test
  void aRowThatIsIgnoredAsErasedLeavesNoEdit() throws IOException {
    write(count(1, 100));
    cutAfter(Change.erase("u"));
    hourly(cap(1));
    var edits = origin.history().live().orElseThrow().terms().edits();
    assertThat(origin.chunks.read(edits.manifest())).noneMatch(chunk -> chunk.cursor().next());
  }

  @Test
  void theDeletionOfARowThatWasAbsentOverridesNothing() throws IOException {
    cutAfter(Change.delete("u"));
    write(Change.increment("u", "cap", 1));
    hourlyDeletion();
    assertThat(nightly(cap(2))).isEqualTo(cap(3));
  }
}
