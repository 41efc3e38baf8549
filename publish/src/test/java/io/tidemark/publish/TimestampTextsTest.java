package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.publish.build.TimestampTexts;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A feed's write waits until each of its tags has an answer, and a map brings ever new tags. */
class TimestampTextsTest {
  private static final int TAGS = 300;

  @TempDir Path scratch;

  private TestOrigin origin;
  private TimestampTexts texts;

  @BeforeEach
  void start() {
    origin = new TestOrigin(scratch);
    texts = new TimestampTexts(origin.site);
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private void publish(List<Integer> withText) throws IOException {
    Model table = Model.empty();
    for (int n = 0; n < TAGS; n++) {
      table.row("u" + n).put("seg" + n, "1799000000000");
    }
    withText.forEach(n -> table.row("text" + n).put("seg" + n, "2027-01-03T18:13:20Z"));
    origin.publish(table, TestOrigin.request(Stamp.at(0), true, false));
  }

  /** After one answer, all must be there at once, although no chunk can be read any more. */
  private void assertOnePassFinds(List<Integer> withText) {
    assertThat(texts.areIn("absent").join()).isFalse();
    origin.chunks.neverComes = (_, _) -> true;
    for (int n = 0; n < TAGS; n++) {
      assertThat(texts.areIn("seg" + n)).as("seg" + n).isCompletedWithValue(withText.contains(n));
    }
    origin.chunks.neverComes = (_, _) -> false;
  }

  @Test
  void onePassOverEachVersionAnswersForEveryTag() throws IOException {
    for (List<Integer> withText : List.of(List.of(7, 299), List.of(8))) {
      publish(withText);
      assertOnePassFinds(withText);
    }
  }
}
