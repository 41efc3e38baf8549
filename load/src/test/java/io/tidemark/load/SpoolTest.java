package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Input of many blocks, which are parsed side by side. */
class SpoolTest {
  private final List<String> lines =
      new ArrayList<>(
          IntStream.rangeClosed(1, 100_000)
              .mapToObj("{\"op\":\"delete\",\"key\":\"%d\"}"::formatted)
              .toList());

  private void fill(Spool spool) throws IOException {
    spool.fill(new ByteArrayInputStream(String.join("\n", lines).getBytes(UTF_8)));
  }

  @Test
  void linesKeepTheirOrderAndNumbers() throws IOException {
    var replayed = new ArrayList<Sender.Line>();
    try (var spool = new Spool()) {
      fill(spool);
      spool.replay((line, change) -> replayed.add(new Sender.Line(line, change)));
    }
    assertThat(replayed)
        .isEqualTo(
            IntStream.rangeClosed(1, lines.size())
                .mapToObj(line -> new Sender.Line(line, Change.delete(String.valueOf(line))))
                .toList());
  }

  @Test
  void theFirstOfSeveralFaultsIsNamed() throws IOException {
    lines.set(49_999, "{");
    lines.set(59_999, "{");
    lines.set(69_999, "{}\r".repeat(300_000));
    try (var spool = new Spool()) {
      assertThatThrownBy(() -> fill(spool)).hasMessageStartingWith("line 50000:");
    }
  }
}
