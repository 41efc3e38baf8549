package io.tidemark.publish.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorsTest {
  @ParameterizedTest
  @ValueSource(longs = {1_800_000_000_000L, 1_800_000_000_500L})
  void aWriteThatWasSentWithATtlIsKnownAgain(long millis) {
    Write sent =
        Write.of(
            List.of(
                Change.increment("u", "cap", 1).withTtl(Duration.ofHours(1)), Change.delete("v")));
    Write saved = sent.savedAt(millis);
    var writer = Cursors.Writer.of("w", 7, Write.fingerprint(List.of(sent)));

    var authors =
        new Authors(new Batch.Contents(List.of(saved), new Cursors(2, List.of(), List.of(writer))));

    assertThat(authors.of(saved)).isEqualTo(writer);
  }
}
