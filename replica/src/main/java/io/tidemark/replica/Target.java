package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.fleet.HeldState;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Which versions a replica is meant to hold. */
sealed interface Target {
  /** The version to serve now; 0 if there is none. */
  long wanted(Catalog catalog);

  /** The verdict on a version, given what is known to a host of each name. */
  Verdict verdict(long version, Function<String, Verdict.Evidence> known);

  /**
   * The version that its host still reads from a subscription that failed; 0 if there is none.
   *
   * @param catalog that of the history in question, unless that is the host's own
   */
  default long inherited(@Nullable Catalog catalog) {
    return 0;
  }

  /** The version to download ahead of its turn; 0 if there is none. */
  long coming(Catalog catalog);

  /** Whether the coming version is also to be staged, and kept level until its turn. */
  boolean stagesAhead(Catalog catalog);

  /** What may be loaded. */
  List<Version> offered(Catalog catalog);

  /** Whether this state may be given up for the catalog's. */
  boolean adopts(Catalog catalog, HeldState held);

  /** Whether readers of a file that was not taken over have a later version of this history. */
  default boolean takesReadersBack(@Nullable Catalog catalog, long version) {
    return false;
  }

  /** Whether a replica with no table may load this version. */
  default boolean startsAt(Catalog catalog, long version) {
    return true;
  }

  /** A subscriber's: whichever version the rollout gives its name. */
  record ByRollout(String name, @Nullable Predecessor former, @Nullable Displaced displaced)
      implements Target {
    ByRollout(String name) {
      this(name, null, null);
    }

    /** A table that the host could not be shown would only take the room of the one that it has. */
    @Override
    public boolean startsAt(Catalog catalog, long version) {
      if (displaced != null && displaced.awaitsAdoption(catalog, this)) {
        return false;
      }
      return former == null
          || former.leadsTo(catalog, version)
          || (former.isForeignTo(catalog) && former.isInvited(catalog, this));
    }

    @Override
    public boolean takesReadersBack(@Nullable Catalog catalog, long version) {
      return displaced != null
          && catalog != null
          && !displaced.isForeignTo(catalog)
          && version < displaced.version();
    }

    @Override
    public long wanted(Catalog catalog) {
      return catalog.versionFor(name);
    }

    @Override
    public Verdict verdict(long version, Function<String, Verdict.Evidence> known) {
      return Verdict.of(version, known.apply(name));
    }

    @Override
    public long inherited(@Nullable Catalog catalog) {
      return former == null || (catalog != null && former.isForeignTo(catalog))
          ? 0
          : former.health.version();
    }

    @Override
    public long coming(Catalog catalog) {
      return catalog.rollout() == null ? 0 : catalog.rollout().version();
    }

    @Override
    public boolean stagesAhead(Catalog catalog) {
      return catalog.rollout() != null && catalog.rollout().stages(name);
    }

    @Override
    public List<Version> offered(Catalog catalog) {
      return catalog.versions();
    }

    @Override
    public boolean adopts(Catalog catalog, HeldState held) {
      return catalog.invites(name, held);
    }
  }

  /** An origin's: the versions that it names itself, which no catalog need list yet. */
  record Pinned(Version served, @Nullable Version next) implements Target {
    @Override
    public long wanted(Catalog catalog) {
      return served.number();
    }

    @Override
    public Verdict verdict(long version, Function<String, Verdict.Evidence> known) {
      return version <= served.number() ? Verdict.SERVE : Verdict.KEEP;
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
    public boolean adopts(Catalog catalog, HeldState held) {
      return false;
    }
  }
}
