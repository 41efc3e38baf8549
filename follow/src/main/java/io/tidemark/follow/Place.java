package io.tidemark.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Epoch;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A position of the followed log, and the history that it belongs to. Origins that go back to old
 * copies of their disks keep the log's id, and use its positions again.
 *
 * @param mark the log's chain there, unless that is unknown
 */
record Place(long position, String mark) {
  private static final String CHAIN = "chain-";

  static Place ofChain(long position, @Nullable String chain) {
    return new Place(position, chain == null ? "" : CHAIN + chain);
  }

  /** From the offset and mark of the source that counts the followed log. */
  static Place saved(long position, String mark) {
    return new Place(position, mark.replace(Copy.ALL_WRITERS, ""));
  }

  /** The end of some changes, which is the end of a write. */
  static Place after(List<LoggedChange> changes) {
    return ofChain(changes.getLast().position(), changes.getLast().chain());
  }

  /** A position in the history that the followed cluster has now. */
  static Place find(long position, Upstream upstream, Upstream.Look look) {
    return ofChain(position, upstream.chain(look, position).path("chain").stringValue(null));
  }

  boolean hasChain() {
    return mark.startsWith(CHAIN);
  }

  /**
   * Fails unless the followed log still leads through this place. A mark that the log has dropped
   * passes: the changes after it are then gone too, or there are none.
   *
   * @param look one that began after this place was reached
   * @return the epochs that have begun since
   */
  List<Epoch> require(Upstream upstream, Upstream.Look look) {
    if (look.head() < position) {
      throw lost("ends at position " + look.head());
    }
    JsonNode answer = upstream.chain(look, position);
    if (answer.path("head").asLong() < position) {
      throw lost("has gone back");
    } else if (hasChain()
        && answer.hasNonNull("chain")
        && !mark.equals(CHAIN + answer.path("chain").asString())) {
      throw lost("holds other changes than it did");
    }
    return answer.path("epochs").valueStream().map(each -> Replies.as(Epoch.class, each)).toList();
  }

  private Failure lost(String how) {
    return new Failure(
        "the followed log was copied through position %d, but %s: it has lost saved changes. Only an empty cluster can follow it now"
            .formatted(position, how));
  }
}
