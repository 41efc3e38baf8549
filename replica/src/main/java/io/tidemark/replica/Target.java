package io.tidemark.replica;

import io.tidemark.core.Catalog;

/** Which version a replica is meant to hold. */
sealed interface Target {
  /** The version to serve now; 0 if there is none. */
  long wanted(Catalog catalog);

  /** The version to download ahead of its wave; 0 if there is none. */
  long coming(Catalog catalog);

  /** Whether another history may be given up for this catalog's. */
  boolean adopts(Catalog catalog);

  /** A subscriber's: whichever version the rollout gives its name. */
  record ByRollout(String name) implements Target {
    @Override
    public long wanted(Catalog catalog) {
      return catalog.versionFor(name);
    }

    @Override
    public long coming(Catalog catalog) {
      return catalog.rollout() == null ? 0 : catalog.rollout().version();
    }

    @Override
    public boolean adopts(Catalog catalog) {
      return catalog.adopts(name);
    }
  }

  /** An origin's: one version for good. */
  record Pinned(long version) implements Target {
    @Override
    public long wanted(Catalog catalog) {
      return version;
    }

    @Override
    public long coming(Catalog catalog) {
      return 0;
    }

    @Override
    public boolean adopts(Catalog catalog) {
      return false;
    }
  }
}
