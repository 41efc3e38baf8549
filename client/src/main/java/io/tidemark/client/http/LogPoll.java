package io.tidemark.client.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.write.Submission;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.TableName;
import io.tidemark.net.http.HttpCaller;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Asks all addresses at once which log they hold, since any may have passed to another cluster. */
final class LogPoll {
  private static final Call QUESTION =
      Call.get(Submission.LOG_ID_PATH).patience(Duration.ofSeconds(2));

  private record Vote(URI server, @Nullable UUID log) {}

  private LogPoll() {}

  /**
   * The log that most addresses name, or else all that answer. Null if none names any.
   *
   * @throws UnavailableException if they differ, and no log has a majority
   */
  static @Nullable UUID choose(HttpCaller caller, List<URI> urls, TableName table) {
    var votes = new LinkedBlockingQueue<Vote>();
    for (URI server : urls) {
      Thread.startVirtualThread(() -> {
        UUID log = null;
        try {
          log = ask(caller, server, table);
        } finally {
          votes.add(new Vote(server, log));
        }
      });
    }
    var named = new LinkedHashMap<URI, UUID>();
    try {
      for (int left = urls.size(); left > 0; left--) {
        Vote vote = votes.take();
        if (vote.log != null) {
          named.put(vote.server, vote.log);
          if (2 * Collections.frequency(named.values(), vote.log) > urls.size()) {
            return vote.log;
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("stopped before an answer came", e);
    }
    if (Set.copyOf(named.values()).size() > 1) {
      throw new UnavailableException(
          "the addresses belong to different clusters, with the logs %s: leave out the wrong one, or give --log-id"
              .formatted(named),
          null);
    }
    return named.values().stream().findAny().orElse(null);
  }

  private static @Nullable UUID ask(HttpCaller caller, URI server, TableName table) {
    try (Reply reply = Exchange.send(caller, server, QUESTION.at(table), false)) {
      String text = new String(reply.body().readNBytes(64), US_ASCII);
      return reply.status() == 200 ? UUID.fromString(text.strip()) : null;
    } catch (IOException | RuntimeException e) {
      return null; // The call itself says what is wrong with this address.
    }
  }
}
