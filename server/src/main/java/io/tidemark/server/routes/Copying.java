package io.tidemark.server.routes;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.write.Copy;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.node.http.Rights;
import io.tidemark.origin.ledger.Feeds;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.RestorePoint;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Only an admin may say that something is a copy from another cluster. The ledger believes that
 * word, and spares a copy the table's blocks, freezes and limits.
 */
final class Copying {
  private Copying() {}

  static void checkWrite(Rights rights, IdempotencyKey claim) {
    if (claim instanceof IdempotencyKey.Copied) {
      rights.requireAdmin("a copy of another cluster's log");
    } else if (claim instanceof IdempotencyKey.Offsets offsets) {
      checkName(rights, offsets.source());
    }
  }

  /** For a source or a feed. Others that start alike are free, as a topic may have such a name. */
  static void checkName(Rights rights, String name) {
    if (name.equals(Copy.SOURCE)
        || name.equals(Feeds.REFUSED)
        || name.startsWith(Copy.MOVED)
        || TakeoverStatus.isOfBareFeed(name)) {
      rights.requireAdmin("the name %s, which is Tidemark's own,".formatted(name));
    }
  }

  /**
   * @param sources those that the table has. A stamp starts any other that it names
   */
  static void checkBuild(
      Rights rights, PublishRequest asked, @Nullable RestorePoint seed, Set<String> sources) {
    if (asked.followed() != null || asked.ageMs() != null || asked.formerReverts() != null) {
      rights.requireAdmin("a copy of another cluster's table, with followed or age_ms,");
    } else if (asked.id().equals(Copy.SEED) || (seed != null && asked.id().equals(seed.id()))) {
      rights.requireAdmin("the id %s, which is for `restore` or `follow`,".formatted(asked.id()));
    } else if (asked.offsets() != null) {
      asked.offsets().keySet().stream()
          .filter(name -> !sources.contains(name))
          .forEach(name -> checkName(rights, name));
    }
  }
}
