package io.tidemark.follow;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Encoder;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.WholeLines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A position of the followed log, and the history that it belongs to. Origins that go back to old
 * copies of their disks keep the log's id, and use its positions again.
 *
 * @param mark the log's chain there. A release before 0.3.0 gives none, so it is then a count and a
 *     hash of the last changes. Empty if neither is known
 */
record Place(long position, String mark) {
  private static final String CHAIN = "chain-";
  private static final String LAST = "last-";
  private static final int LAST_CHANGES = 64;
  private static final int LAST_BYTES = 64 << 10;

  static Place ofChain(long position, @Nullable String chain) {
    return new Place(position, chain == null ? "" : CHAIN + chain);
  }

  /** The end of some changes. */
  static Place after(List<LoggedChange> changes) {
    LoggedChange last = changes.getLast();
    if (last.chain() != null) {
      return ofChain(last.position(), last.chain());
    }
    int count = 0;
    for (int bytes = 0; count < Math.min(changes.size(), LAST_CHANGES) && bytes < LAST_BYTES; ) {
      bytes += changes.get(changes.size() - ++count).change().size();
    }
    return new Place(
        last.position(), hash(changes.subList(changes.size() - count, changes.size())));
  }

  private static String hash(List<LoggedChange> changes) {
    var bytes = new Encoder();
    changes.forEach(each -> each.change().encode(bytes.string(each.source()).i64(each.offset())));
    long hash = Hashing.xxh3_64().hashBytesToLong(bytes.toBytes());
    return LAST + changes.size() + "-" + Long.toHexString(hash);
  }

  /** A position in the history that the followed cluster has now. */
  static Place find(long position, Upstream upstream, Upstream.Look look) throws IOException {
    JsonNode answer = upstream.chain(look, position);
    if (answer != null) {
      return ofChain(position, answer.path("chain").stringValue(null));
    }
    List<LoggedChange> last =
        lastChanges(Math.min(position, LAST_CHANGES), position, upstream, look);
    return last.isEmpty() ? new Place(position, "") : after(last);
  }

  /** Empty if the log has dropped them. */
  private static List<LoggedChange> lastChanges(
      long count, long through, Upstream upstream, Upstream.Look look) throws IOException {
    var changes = new ArrayList<LoggedChange>();
    try (Reply log = upstream.log(look, through - count, through)) {
      LoggedChange.forEach(WholeLines.exactly(count, log.body()), changes::add);
    } catch (RefusedException e) {
      if (!e.code().equals("log_gone")) {
        throw e;
      }
    }
    return changes;
  }

  /**
   * Fails unless the followed log still leads through this place. A mark that the log has dropped
   * passes: the changes after it are then gone too, or there are none.
   *
   * @param look one that began after this place was reached
   */
  void require(Upstream upstream, Upstream.Look look) throws IOException {
    if (look.head() < position) {
      throw lost("ends at position " + look.head());
    }
    String now = mark;
    if (mark.startsWith(CHAIN)) {
      JsonNode answer = upstream.chain(look, position);
      if (answer == null || answer.path("head").asLong() < position) {
        throw lost("has gone back");
      }
      now = answer.hasNonNull("chain") ? CHAIN + answer.path("chain").asString() : mark;
    } else if (mark.startsWith(LAST)) {
      int count = Integer.parseInt(mark, LAST.length(), mark.lastIndexOf('-'), 10);
      List<LoggedChange> last = lastChanges(count, position, upstream, look);
      now = last.isEmpty() ? mark : hash(last);
    }
    if (!now.equals(mark)) {
      throw lost("holds other changes than it did");
    }
  }

  private Failure lost(String how) {
    return new Failure(
        "the followed log was copied through position %d, but %s: it has lost saved changes. Only an empty cluster can follow it now"
            .formatted(position, how));
  }
}
