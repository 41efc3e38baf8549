package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Hold;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log puts a bad change over a job that lacks it, and its revert has only the older value. */
class BuildAfterRevertTest extends ExpiringStory {
  private static final Tags YES = Tags.of(Map.of("consent", "yes"));
  private static final Tags NO = Tags.of(Map.of("consent", "no"));

  private Map<String, Tags> job;

  @BeforeEach
  void fill() throws IOException {
    publishPlain(300);
    feed("feed", Change.put("u", YES.toMap()));
    job = live(now);
    job.put("u", NO);
  }

  private long cut() {
    Hold hold = origin.hold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    origin.hold(hold.readMark(), Hold.Kind.READ, hold.position(), Hold.LIVE, Duration.ZERO).join();
    return hold.position();
  }

  private Reverted spoil(String tag) {
    return spoil(Change.setTags("u", Map.of(tag, "junk")));
  }

  private Reverted spoil(Change change) {
    long before = origin.log.head();
    origin.write(List.of(Write.of(List.of(change)).at(now).by("etl")));
    return new Reverted("etl", Set.of(), before, origin.log.head(), false);
  }

  private void revert(Reverted changes) throws IOException {
    var request = TestOrigin.changedOnly(origin.log.head(), Set.of(Guess.values()));
    publish(Map.of("u", YES), request.reverting(changes));
  }

  /** A stamp by offsets that has all of the feed, up to a record from after the revert. */
  private Stamp warehouse(long position) {
    feed("feed", Change.delete("nobody"));
    return new Stamp(position, Map.of("feed", origin.log.sources.get("feed")));
  }

  @Test
  void aJobFromBeforeTheChangesIsRefusedUnlessItAcceptsTheRevertsValues() throws IOException {
    Stamp stamp = Stamp.at(cut());
    revert(spoil("consent"));

    assertThatThrownBy(() -> publish(job, stamp))
        .hasMessageContainingAll("version 2 reverted", "\"u\"", "--force=revert");
    job.put("new", NO);
    publish(job, TestOrigin.request(stamp, Set.of(Guess.REVERT)));
    assertThat(live(now)).containsEntry("u", YES).containsEntry("new", NO);
  }

  @Test
  void aJobThatReadThemKeepsTheRevert() throws IOException {
    Reverted changes = spoil("other");
    Stamp stamp = Stamp.at(cut());
    revert(changes);

    job.put("u", Tags.of(Map.of("consent", "no", "other", "junk")));
    publish(job, stamp);
    assertThat(live(now)).containsEntry("u", NO);
  }

  @Test
  void aLaterJobThatLacksDirectWritesIsRefusedUntilItsPositionPassesThem() throws IOException {
    Reverted changes = spoil("consent");
    revert(changes);

    assertThatThrownBy(() -> publish(job, warehouse(0))).hasMessageContaining("--force=revert");
    publish(job, warehouse(changes.through()));
    assertThat(live(now)).containsEntry("u", NO);
  }

  @Test
  void alsoForATagThatIsNewInARowWhichTheyReplaced() throws IOException {
    revert(spoil(Change.delete("u")));
    job.put("u", Tags.of(Map.of("score", "1")));

    assertThatThrownBy(() -> publish(job, warehouse(0))).hasMessageContaining("--force=revert");
  }

  @Test
  void andForARowThatTheRevertDeleted() throws IOException {
    Reverted changes = spoil(Change.put("new", YES.toMap()));
    var request = TestOrigin.changedOnly(origin.log.head(), Set.of(Guess.values()));
    publish(Map.of(), Set.of("new"), request.reverting(changes));
    job.put("new", NO);

    assertThatThrownBy(() -> publish(job, warehouse(0))).hasMessageContaining("--force=revert");
  }

  @Test
  void aRevertThatChangedNoRowRefusesBothKindsOfJob() throws IOException {
    Stamp stamp = Stamp.at(cut());
    Reverted changes = spoil(Change.setTags("u", YES.toMap()));
    var request = TestOrigin.changedOnly(origin.log.head(), Set.of(Guess.values()));
    publish(Map.of(), request.reverting(changes));

    assertThatThrownBy(() -> publish(job, stamp)).hasMessageContaining("--force=revert");
    assertThatThrownBy(() -> publish(job, warehouse(0))).hasMessageContaining("--force=revert");
  }

  @Test
  void butNotForATagOnWhichItHasNoWord() throws IOException {
    revert(spoil("other"));

    publish(job, warehouse(0));
    assertThat(live(now)).containsEntry("u", NO);
  }
}
