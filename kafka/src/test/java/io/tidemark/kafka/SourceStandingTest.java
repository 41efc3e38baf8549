package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Epochs;
import io.tidemark.formats.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceStandingTest {
  /** As origins without release-5 list a source, with no notes of elections. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a stamp created it, 70, 2, '', '', true",
    "a connector has asked about it, 70, 2, id, " + Epochs.ADRIFT + ", true",
    "a connector has accepted it, 70, 2, id, '', false",
    "it has gone on, 71, 2, id, " + Epochs.ADRIFT + ", false",
    "no build started it, 70, 0, '', '', false"
  })
  void aStampIsUncheckedUntilAConnectorAcceptsIt(
      String story, long offset, long startedBy, String identity, String mark, boolean unchecked) {
    String answer =
        """
        {"sources": [{"name": "t-0", "offset": %d, "started_at": 70, "started_by": %d, "identity": "%s", "mark": "%s"}]}
        """
            .formatted(offset, startedBy, identity, mark);
    assertThat(ConnectorSourceStatus.ofAll(Json.mapper().readTree(answer)).get("t-0").isUnchecked())
        .as(story)
        .isEqualTo(unchecked);
  }
}
