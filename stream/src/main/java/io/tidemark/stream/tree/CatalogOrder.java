package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;

/** Compares two nodes' catalogs, either of which an earlier release may have left on a disk. */
final class CatalogOrder {
  private CatalogOrder() {}

  /** Whether nodes with these catalogs and heads have two logs, or two histories of one. */
  static boolean haveForked(Catalog one, long oneHead, Catalog other, long otherHead) {
    if (!one.logId().equals(other.logId())) {
      return true;
    }
    // Asked for every frame. One leader writes one log.
    if (one.history().hasIndex()
        && other.history().hasIndex()
        && one.history().head().epoch() == other.history().head().epoch()) {
      return false;
    }
    return one.history().reaching(0, oneHead).forksFrom(other.history().reaching(0, otherHead))
        || wasLostBeforeUpgrade(one, oneHead, other)
        || (one.history().hasIndex() && wasLostBeforeUpgrade(other, otherHead, one));
  }

  /** Of two that have not forked. An earlier release's revision may have been used again. */
  static boolean isLater(Catalog one, Catalog than) {
    return one.history().hasIndex() == than.history().hasIndex()
        ? one.revision() > than.revision()
        : one.history().hasIndex();
  }

  /** With no epochs, it is known by its versions, and must end where the first epoch begins. */
  private static boolean wasLostBeforeUpgrade(Catalog old, long oldHead, Catalog since) {
    return !old.history().hasIndex()
        && (since.history().epochs().stream()
                .anyMatch(epoch -> epoch.firstIndex() > 0 && epoch.after() < oldHead)
            || old.versions().stream()
                .anyMatch(each -> since.hasLost(each.number(), old.history().upTo(each.commit()))));
  }
}
