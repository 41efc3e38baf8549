package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.Receipt;
import io.tidemark.client.write.Carrier;
import io.tidemark.core.Change;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EarlierRunsTest {
  private static final int LINES = 20;

  private final Map<String, String> notes = new HashMap<>();

  /** Origins with a single client. */
  private final Carrier carrier =
      (call, _, _) -> {
        var write = BookmarkedWrite.fromBytes(call.bytes());
        var answer = new Encoder().bool(write.seq() > 0);
        if (write.seq() > 0) {
          assertThat(write.note().length()).isLessThanOrEqualTo(Bookmark.NOTE_BYTES);
          notes.put(write.name(), write.note());
          new Receipt(0, 0, List.of()).encode(answer);
        } else {
          new Bookmark(0, notes.get(write.name()), 0, false, false).encode(answer);
        }
        return CompletableFuture.completedFuture(answer.toBytes());
      };

  private EarlierRuns of(int run, boolean reversed) throws IOException {
    try (var input = new Spool()) {
      for (int line = 1; line <= LINES; line++) {
        input.add(line, Change.increment("k" + run, "n", reversed ? LINES + 1 - line : line));
      }
      return new RunIndex("", name -> new Marker(carrier, Duration.ofMinutes(1), name))
          .earlier(input, Path.of(run + "-" + reversed));
    }
  }

  @Test
  void eachOfTheLastThousandIsFoundByItsChangesAlone() throws IOException {
    for (int run = 0; run < 1200; run++) {
      of(run, false).add("write/" + run, null);
    }
    for (int run = 0; run < 1200; run++) {
      assertThat(of(run, true).list())
          .extracting(EarlierRuns.Earlier::bookmark)
          .isEqualTo(run < 200 ? List.of() : List.of("write/" + run));
    }
    assertThat(notes).hasSizeLessThan(1300);
  }
}
