package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.version.VersionChain;
import io.tidemark.store.Table;
import java.util.BitSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which {@link Step} the table needs next: a load, a repair, a refresh, or none. */
final class Needs {
  /** How far a step is to be taken for now. */
  enum Reach {
    DOWNLOAD,
    STAGE,
    SWITCH
  }

  record Need(Step step, Reach reach) {}

  private final ReplicaParts parts;
  private final Table table;
  private final Outcomes outcomes;
  private final Admission admission;
  private final Keeper keeper;
  private final LastServed lastServed;
  private final DeltasOnDisk leftovers;
  private final FallbackCheckpoint fallback;
  private final HeadStart headStart;

  /** The served version's snapshot, as last offered. The origins keep it for rollbacks. */
  private @Nullable Step lastOwn;

  Needs(
      ReplicaParts parts,
      Outcomes outcomes,
      Admission admission,
      Keeper keeper,
      FallbackCheckpoint fallback) {
    this.fallback = fallback;
    this.admission = admission;
    this.parts = parts;
    this.table = parts.table();
    this.outcomes = outcomes;
    this.keeper = keeper;
    this.lastServed = keeper.lastServed();
    this.leftovers = new DeltasOnDisk(parts);
    this.headStart = new HeadStart(parts, admission);
  }

  /** See {@link HeadStart#abandon}. */
  void abandonHeadStart(long version) {
    headStart.abandon(version);
  }

  /** After a restart, no route is chosen before it is known what is on the disk already. */
  boolean knowsTheDisk(Catalog catalog, Target target) {
    return !table.loaded() || leftovers.lookFor(target.offered(catalog));
  }

  /**
   * Null if following the log is all that can be done.
   *
   * @param staging the step that is being carried out already, if any
   */
  @Nullable Need next(Catalog catalog, Target target, @Nullable Staging staging) {
    Step back = parts.served().foreign() ? fallback.step(null) : null;
    if (back != null) {
      return new Need(back, Reach.SWITCH);
    }
    boolean underWay = staging != null;
    var routes =
        new RoutePlanner(
            target.offered(catalog),
            catalog.history(),
            catalog.logAfter(),
            outcomes::usable,
            (version, delta) -> passable(catalog, version, delta),
            outcomes::failedToFit,
            leftovers::bytesToFetch,
            (after, through) -> parts.served().logBytes(parts.feed().heldThrough(after), through));
    Step own =
        table.loaded() && !parts.served().foreign() ? routes.snapshot(table.version()) : null;
    lastOwn = own == null ? lastOwn : own;
    // With no source, the catalog on the disk may be older than what was last served.
    Step needed = parts.feed().upstream() == null ? retake(catalog) : null;
    needed =
        needed != null ? needed : ifAdmitted(catalog, needed(catalog, target, routes, underWay));
    // If the origins offer nothing that it can take, a restart still rebuilds what it last served.
    needed = needed != null ? needed : retake(catalog);
    if (needed != null) {
      Need instead =
          table.loaded() || lastServed.took(needed)
              ? null
              : headStart.insteadOf(needed, catalog, target, routes, staging);
      return instead != null ? instead : new Need(needed, Reach.SWITCH);
    }
    Step ahead = ahead(catalog, target.coming(catalog), routes);
    if (ahead == null) {
      return null;
    }
    boolean stages =
        parts.served().block() != Served.Block.MEMORY_FULL && target.stagesAhead(catalog);
    return new Need(ahead, stages ? Reach.STAGE : Reach.DOWNLOAD);
  }

  /** The next of the steps that an earlier process took. */
  private @Nullable Step retake(Catalog catalog) {
    Step next = ifAdmitted(catalog, lastServed.nextStep());
    return next != null && outcomes.usable(next.links()) && !parts.state().diverged() ? next : null;
  }

  private @Nullable Step ifAdmitted(Catalog catalog, @Nullable Step step) {
    return step != null && admission.admits(catalog, step) ? step : null;
  }

  /** The newest offered version that the host may take; the one that it holds if there is none. */
  private long goal(Catalog catalog, Target target) {
    long held = admission.held();
    // Only a host that already serves the undone version waits for the rollback's waves.
    boolean waits = parts.state().admitted() && held == catalog.live();
    long rollback = catalog.undoesLive() && !waits ? target.coming(catalog) : 0;
    return LongStream.of(target.wanted(catalog), rollback, catalog.live())
        .filter(version -> version > 0 && admission.admits(catalog, version))
        .max()
        .orElse(held);
  }

  /**
   * Whether a chain may lead through a version. The origins state no digests for one that is out of
   * service, so it can be checked only at its delta's own position, against the manifest. A table
   * that is not served yet waits there; one that is served must stand there by itself.
   */
  private boolean passable(Catalog catalog, Catalog.Version link, Catalog.Transfer delta) {
    boolean checkable =
        link.chain() != null
            || lastServed.took(Step.delta(link.number(), delta))
            || (parts.state().admitted()
                ? table.position() == delta.position() && parts.feed().head() == delta.position()
                : table.position() <= delta.position());
    return checkable
        && admission.admits(catalog, link.number())
        && !outcomes.failedToFit(link.number());
  }

  private @Nullable Step needed(
      Catalog catalog, Target target, RoutePlanner routes, boolean underWay) {
    Served served = parts.served();
    long version = goal(catalog, target);
    if (!table.loaded()) {
      return target.startsAt(catalog, version) ? routes.snapshot(version) : null;
    }
    if (served.foreign()) {
      // A catalog from disk can be older than the checkpoint, and invite it back to a log that is
      // gone. Only a recent tick shows that origins stand behind the invitation.
      return served.isInvited(catalog, target) && (underWay || parts.recentTick() != null)
          ? routes.snapshot(version)
          : null;
    }
    if (parts.state().diverged()) {
      Step back = ifAdmitted(catalog, fallback.step(wayBack(catalog)));
      back = back != null ? back : deltaOfOverlap(catalog);
      return back != null ? back : repair(catalog, routes, version);
    }
    if (served.logIsGone(catalog)) {
      return routes.snapshot(version);
    }
    if (version == table.version() && table.position() >= parts.feed().head()) {
      return null;
    }
    if (served.block() == Served.Block.MEMORY_FULL) {
      return pastThePeak(routes.snapshot(version));
    }
    // A delta waits for a digest from the origins, while a snapshot brings its own.
    Step cheapest = route(routes, version);
    boolean cannotWait = !admission.admitsTable() || delaysStart(cheapest);
    return cannotWait && parts.feed().nothingFresherInReach() ? routes.snapshot(version) : cheapest;
  }

  /** No host downloads a version that was undone. */
  private @Nullable Step wayBack(Catalog catalog) {
    return catalog.state(table.version()).undone()
        ? null
        : offeredOwn(catalog).filter(own -> outcomes.usable(own.links())).findFirst().orElse(null);
  }

  /** The snapshots of the table's version that it has heard of, and that the log leads on from. */
  private Stream<Step> offeredOwn(Catalog catalog) {
    return Stream.concat(Stream.ofNullable(lastOwn), Stream.ofNullable(lastServed.offered()))
        .filter(
            own -> own.version() == table.version() && own.commit().equals(parts.served().commit()))
        .filter(own -> own.transfer().position() >= catalog.logAfter());
  }

  /** What is kept of another slice goes on to the version that was served, before it is widened. */
  private @Nullable Step deltaOfOverlap(Catalog catalog) {
    Damage damage = parts.damage();
    if (!damage.lacksGroups() || damage.covers(table.groups()) || !parts.served().moving()) {
      return null;
    }
    Step next = ifAdmitted(catalog, lastServed.nextStep());
    return next != null
            && next.derived()
            && outcomes.usable(next.links())
            && next.transfer().position() >= catalog.logAfter()
        ? next
        : null;
  }

  /** Whether the host is starting, and this is a delta that no earlier process has checked. */
  private boolean delaysStart(@Nullable Step step) {
    return admission.isStarting() && step != null && step.derived() && !lastServed.took(step);
  }

  /** The log leads through a table that does not fit, so only a later snapshot can help. */
  private @Nullable Step pastThePeak(@Nullable Step snapshot) {
    return snapshot != null
            && (snapshot.version() != table.version()
                || snapshot.transfer().position() > table.position())
        ? snapshot
        : null;
  }

  private @Nullable Step repair(Catalog catalog, RoutePlanner routes, long wanted) {
    Step own = routes.snapshot(table.version());
    BitSet damaged = parts.damage().shards();
    boolean cramped = wanted > table.version() && outcomes.failedToFit(table.version());
    // A repair waits for a digest from the origins, while a snapshot brings its own.
    boolean cannotWait = parts.damage().lacksGroups() && parts.feed().nothingFresherInReach();
    if (own == null
        || cramped
        || !admission.admitsTable()
        || parts.served().logIsGone(catalog)
        || parts.damage().covers(table.groups())
        || cannotWait) {
      Step whole = routes.snapshot(wanted);
      return whole != null || own != null ? whole : ofRetired(catalog, damaged);
    }
    return parts.damage().searching() ? null : repairFrom(own.asChain(), damaged);
  }

  /** No catalog offers a retired version's snapshot. */
  private @Nullable Step ofRetired(Catalog catalog, BitSet damaged) {
    VersionChain kept =
        Stream.concat(
                Stream.ofNullable(keeper.checkpointOf(table.version())),
                offeredOwn(catalog).map(Step::asChain))
            .filter(chain -> outcomes.usable(chain.links()))
            .findFirst()
            .orElse(null);
    Damage damage = parts.damage();
    // A change that meets rot is dropped, so the digest may differ though the checkpoint is right.
    boolean located =
        !damage.lacksGroups() && !damage.searching() && !damage.covers(table.groups());
    return kept != null && (damage.digestsHold() || located) ? repairFrom(kept, damaged) : null;
  }

  private Step repairFrom(VersionChain chain, BitSet damaged) {
    return Step.repair(table.version(), chain, damaged).committedIn(parts.served().commit());
  }

  /** What can be done now for a version whose turn has not come. */
  private @Nullable Step ahead(Catalog catalog, long coming, RoutePlanner routes) {
    boolean sound = table.loaded() && !parts.served().foreign() && !parts.state().diverged();
    return sound && coming > table.version() && admission.mayPrepare(catalog, coming)
        ? route(routes, coming)
        : null;
  }

  private @Nullable Step route(RoutePlanner routes, long version) {
    long kept = parts.previous().version();
    if (kept != 0 && !keeper.reaches(kept)) {
      // A restart could not repeat a switch back to that version, so a delta is worth its download.
      Step loaded = routes.from(table.version(), 0, table.position(), version, this::reloadMargin);
      if (loaded != null && loaded.derived()) {
        return loaded;
      }
    }
    return routes.from(table.version(), kept, table.position(), version, this::reloadMargin);
  }

  /** A reload costs the time of loading, and saves that of replaying up to its snapshot. */
  private long reloadMargin(long snapshotAt) {
    Costs costs = parts.served().costs();
    double savedNanos =
        costs.replayNanos(parts.served().ownChanges(table.position(), snapshotAt))
            - costs.loadNanos(table.rowBytes());
    return parts.settings().reloadSavesBytes() - Costs.bytesDownloadedIn(Math.max(0, savedNanos));
  }
}
