package io.tidemark.cli.write;

import io.tidemark.cli.Text;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * A record that waits in a feed during an erasure would bring its row back. So an erasure lets the
 * feeds catch up first. It is saved even if one does not, and the command then fails.
 */
final class Backlogs {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(100);

  interface Erasure<T> {
    T save() throws IOException;
  }

  private final long startNanos = System.nanoTime();
  private final List<String> behind = new ArrayList<>();

  /** Saves an erasure in the table of these origins. */
  <T> T after(Origins origins, Erasure<T> erasure) throws IOException {
    Optional<List<String>> late = await(origins);
    T saved = erasure.save();
    for (String feed : late.orElseGet(() -> lagging(origins, -1))) {
      behind.add("%s of the table %s".formatted(Text.printable(feed), origins.table()));
    }
    return saved;
  }

  void requireNone() {
    if (!behind.isEmpty()) {
      throw new Failure(
          "the input was saved, but earlier records can bring its erased rows back, as these feeds are behind: %s. Once each has caught up or is retired, erase the keys again, under a new --name if you gave one"
              .formatted(String.join(", ", behind)));
    }
  }

  /** The feeds that may not have saved all that they had at the start, if the origins say. */
  private Optional<List<String>> await(Origins origins) {
    try {
      while (true) {
        Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
        List<String> late = lagging(origins, waited.toMillis());
        if (late.isEmpty() || waited.compareTo(PATIENCE) > 0) {
          return Optional.of(late);
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    } catch (UnavailableException | RefusedException e) {
      return Optional.empty(); // The write waits for longer, or says what is wrong.
    }
  }

  private static List<String> lagging(Origins origins, long overMillis) {
    return Replies.tree(origins.call(Call.get("/v1/feeds")))
        .path("feeds")
        .valueStream()
        .filter(
            feed -> !feed.path("lag_ms").isNumber() || feed.path("lag_ms").asLong() > overMillis)
        .map(feed -> feed.path("name").asString())
        .toList();
  }
}
