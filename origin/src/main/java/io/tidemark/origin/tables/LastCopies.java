package io.tidemark.origin.tables;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where an origin finds what is damaged on every origin. Relays and subscribers hold the tables. No
 * other node holds the list of erased keys, so each origin stores that twice.
 */
public final class LastCopies {
  private static final Logger LOG = LoggerFactory.getLogger(LastCopies.class);

  private final Env env;
  private final Bulk bulk;
  private final Supplier<Control> control;
  private @Nullable ChunkId copied;
  private long copiedNanos;
  private boolean copying;

  public LastCopies(Env env, Bulk bulk, Supplier<Control> control) {
    this.env = env;
    this.bulk = bulk;
    this.control = control;
    bulk.lastResorts(this::holders);
  }

  private List<Node> holders() {
    return control.get().roster().nodes().values().stream()
        .filter(node -> node.role() != Role.ORIGIN && !node.address().isEmpty())
        .sorted(Comparator.comparing(node -> node.role() != Role.RELAY))
        .toList();
  }

  /**
   * Compares the list's copies if it is new or damaged, and now and then. Called on the loop, and
   * only with a state that has caught up.
   */
  public void tendList() {
    Transfer list = control.get().erasures().list();
    if (list == null || copying) {
      return;
    }
    ChunkId id = list.manifest();
    if (!id.equals(copied)
        || bulk.isIncomplete(id)
        || env.clock().nanos() - copiedNanos > ChunkScrubber.REST.toNanos()) {
      copying = true;
      bulk.keepTwice(id)
          .whenCompleteAsync(
              (both, failure) -> {
                if (failure != null) {
                  LOG.debug("could not copy the list of erased keys", failure);
                }
                copying = false;
                copied = failure == null && both ? id : null;
                copiedNanos = env.clock().nanos();
              },
              env.loop());
    }
  }
}
