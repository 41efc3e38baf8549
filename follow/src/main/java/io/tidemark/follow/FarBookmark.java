package io.tidemark.follow;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.Receipt;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.core.Decoder;
import io.tidemark.transfer.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A cluster's bookmark, which is read once and then moved. */
final class FarBookmark {
  private static final Duration RETRY = Duration.ofMinutes(1);

  private final Origins cluster;
  private final String name;
  private long seq;
  private @Nullable String note;

  FarBookmark(Upstream upstream, String name) {
    cluster = upstream.origins();
    this.name = name;
    Bookmark now = read(cluster, name);
    seq = now.seq();
    note = now.note();
  }

  /** Empty if it is finished or unknown. */
  String note() {
    return Objects.requireNonNullElse(note, Bookmark.FINISHED);
  }

  /** Saves the changes and the note together. */
  Receipt move(String next, List<Change> changes) {
    return move(Follows.of(note), next, changes);
  }

  /** Gives the file up to the other cluster. */
  void handOver(String next) {
    move(Follows.HANDOVER, next, List.of());
  }

  private Receipt move(Follows follows, String next, List<Change> changes) {
    Decoder answer = send(cluster, name, seq + 1, follows, next, changes);
    if (!answer.bool()) {
      throw new Failure(
          "another process is moving the followed cluster's bookmark %s: stop it, and run this again"
              .formatted(name));
    }
    seq++;
    note = next;
    return Receipt.decode(answer);
  }

  static Bookmark read(Origins cluster, String name) {
    Decoder answer = send(cluster, name, 0, Follows.of(null), "", List.of());
    Decoder.require(!answer.bool(), "a write numbered 0 was saved");
    return Bookmark.decode(answer);
  }

  private static Decoder send(
      Origins cluster, String name, long seq, Follows follows, String note, List<Change> changes) {
    long sender = ThreadLocalRandom.current().nextLong();
    byte[] body =
        new BookmarkedWrite(name, seq, follows, note, sender, Erased.ASK, changes).toBytes();
    return new Decoder(
        cluster.call(Call.post(BookmarkedWrite.PATH).body(Call.BINARY, body).retryFor(RETRY)));
  }
}
