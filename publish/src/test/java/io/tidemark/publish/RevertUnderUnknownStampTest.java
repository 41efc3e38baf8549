package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.past.Revert;
import io.tidemark.publish.past.Times;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A version with no job's stamp may have any value under an earlier overwrite. */
class RevertUnderUnknownStampTest extends ExpiringStory {
  private long since;

  private static Map<String, Tags> rows(String value) {
    return Map.of("k", Tags.of(Map.of("a", value)));
  }

  private void pass(long seconds) {
    now += seconds;
    origin.nowMillis = 1000 * now;
    write(Change.delete("clock"));
    origin.past = origin.past.trimmed(origin.nowMillis, Duration.ofHours(1), origin.state());
  }

  @BeforeEach
  void spoilTheSecondVersion() throws IOException {
    origin.nowMillis = 1000 * now;
    publish(rows("right"), Stamp.at(0));
    pass(10);
    publish(rows("replaced"), TestOrigin.request(Stamp.at(origin.log.head()), true, false));
    pass(3000);
    since = now;
    pass(10);
    var junk = Change.setTags("k", Map.of("a", "junk"));
    origin.write(List.of(Write.of(List.of(junk)).at(now).by("etl")));
    pass(10);
  }

  private RevertReport revert() throws IOException {
    Times times = Times.of(origin.site, () -> 1000 * now, new Job());
    return new Revert("etl", Set.of(), since, now, false)
        .writeTo(OutputStream.nullOutputStream(), origin.log.head(), times, origin.site, new Job());
  }

  private void assertNamedAndLeft() throws IOException {
    RevertReport report = revert();
    assertThat(report.contestedSamples()).containsExactly(new RevertReport.Place("\"k\"", "\"a\""));
    assertThat(report.rows()).isZero();
  }

  @Test
  void aRollbackToAVersionThatHasLeftThePast() throws IOException {
    new Publisher(origin.site).rebuild(3, new Terms("", 1, false, false), Consent.ASSUMED);
    pass(10);
    assertThat(revert().contested()).isZero();

    pass(1000);
    assertNamedAndLeft();
  }

  @Test
  void rowsWithNoTagsAreNamedToo() throws IOException {
    since = now;
    pass(10);
    origin.write(List.of(Write.of(List.of(Change.put("new", Map.of()))).at(now).by("etl")));
    var copy = Map.of("k", Tags.of(Map.of("a", "junk")), "new", Tags.EMPTY);
    long at = origin.log.head();
    publish(copy, PublishRequest.trusted("", at, null, List.of("line"), null, true, 0));
    pass(10);

    assertThat(revert().contestedSamples())
        .containsExactly(new RevertReport.Place("\"new\"", RevertReport.Place.ROW));
  }

  @Test
  void andOneWhoseOldValueWasWrittenAgainUnlessAnotherWriterOverwritesIt() throws IOException {
    since = now;
    pass(10);
    var again = Change.setTags("k", Map.of("a", "junk"));
    origin.write(List.of(Write.of(List.of(again)).at(now).by("etl")));
    long at = origin.log.head();
    publish(rows("junk"), PublishRequest.trusted("", at, null, List.of("line"), null, true, 0));
    pass(10);

    assertThat(revert().contestedSamples())
        .containsExactly(new RevertReport.Place("\"k\"", "\"a\""));
    write(Change.setTags("k", Map.of("a", "later")));
    assertThat(revert().contested()).isZero();
  }

  @Test
  void aTagThatAnIncrementWouldNotFitIsLeftAndNamed() throws IOException {
    var number = Change.setTags("k", Map.of("a", "1"));
    origin.write(List.of(Write.of(List.of(number)).at(now).by("etl")));
    write(Change.increment("k", "a", 1));
    pass(10);

    assertThat(revert().barredSamples()).containsExactly("\"k\"");
    assertThat(revert().rows()).isZero();
  }

  @Test
  void aCopyOfAnotherClustersVersion() throws IOException {
    long at = origin.log.head();
    publish(rows("junk"), PublishRequest.trusted("", at, null, List.of("line"), null, true, 0));
    pass(10);

    assertNamedAndLeft();
  }
}
