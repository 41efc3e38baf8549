package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Rollout;
import io.tidemark.core.Catalog.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which versions a replica is meant to hold. */
sealed interface Target {
  /** The version to serve now; 0 if there is none. */
  long wanted(Catalog catalog);

  /** The version to download ahead of its turn; 0 if there is none. */
  long coming(Catalog catalog);

  /** Whether the coming version is also to be staged, and kept level until its turn. */
  boolean stagesAhead(Catalog catalog);

  /** What may be loaded. */
  List<Version> offered(Catalog catalog);

  /** Whether another history may be given up for this catalog's. */
  boolean adopts(Catalog catalog);

  /** A subscriber's: whichever version the rollout gives its name. */
  record ByRollout(String name) implements Target {
    /** As much of the fleet as one wave adds. */
    private static final double AHEAD_SHARE = 0.3;

    @Override
    public long wanted(Catalog catalog) {
      return catalog.versionFor(name);
    }

    @Override
    public long coming(Catalog catalog) {
      return catalog.rollout() == null ? 0 : catalog.rollout().version();
    }

    /** Not before the canaries have passed, in case staging the version is what does harm. */
    @Override
    public boolean stagesAhead(Catalog catalog) {
      Rollout now = catalog.rollout();
      return now != null
          && now.share() > 0
          && new Rollout(now.version(), List.of(), now.share() + AHEAD_SHARE).reaches(name);
    }

    @Override
    public List<Version> offered(Catalog catalog) {
      return catalog.versions();
    }

    @Override
    public boolean adopts(Catalog catalog) {
      return catalog.adopts(name);
    }
  }

  /** An origin's: the versions that it names itself, which no catalog need list yet. */
  record Pinned(Version served, @Nullable Version next) implements Target {
    @Override
    public long wanted(Catalog catalog) {
      return served.number();
    }

    @Override
    public long coming(Catalog catalog) {
      return next == null ? 0 : next.number();
    }

    @Override
    public boolean stagesAhead(Catalog catalog) {
      return true;
    }

    @Override
    public List<Version> offered(Catalog catalog) {
      return next == null ? List.of(served) : List.of(served, next);
    }

    @Override
    public boolean adopts(Catalog catalog) {
      return false;
    }
  }
}
