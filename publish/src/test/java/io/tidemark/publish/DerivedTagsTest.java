package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.RevertReport;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.past.Revert;
import io.tidemark.publish.past.Times;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DerivedTagsTest extends ExpiringStory {
  @Test
  @ExpectedToFail(
      value = "nothing shows which tags a job worked out from which",
      withExceptions = AssertionError.class)
  void aRevertNamesATagThatAJobWorkedOutFromTheWritersValue() throws IOException {
    origin.nowMillis = 1000 * now;
    publish(Map.of("u", Tags.of(Map.of("age", "40", "band", "adult"))), Stamp.at(0));
    var junk = Change.setTags("u", Map.of("age", "4"));
    origin.write(List.of(Write.of(List.of(junk)).at(++now).by("etl")));
    publish(Map.of("u", Tags.of(Map.of("age", "4", "band", "child"))), Stamp.at(origin.log.head()));

    Times times = Times.of(origin.site, () -> 1000 * now, new Job());
    RevertReport report =
        new Revert("etl", Set.of(), now, now, false)
            .writeTo(
                OutputStream.nullOutputStream(), origin.log.head(), times, origin.site, new Job());

    assertThat(report.contestedSamples()).contains(new RevertReport.Place("\"u\"", "\"band\""));
  }
}
