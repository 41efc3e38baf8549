package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Failures;
import io.tidemark.core.Features;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Env;
import io.tidemark.stream.Directory;
import io.tidemark.stream.InsideBatchException;
import io.tidemark.stream.history.History;
import io.tidemark.stream.log.BatchLog;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.LogRanges.Stretch;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which log a node follows, and which catalog of it.
 *
 * <p>Epochs and the hash chain say whether two histories have forked, but not which one goes on. A
 * node gives up what it holds only for a parent with a fresh tick, which proves a working majority
 * of origins behind it. So a relay left on a dead log pulls nobody back. For a log of another id
 * the {@link Directory} must name it too; for another history of the same id, as after a restore,
 * the node's own must have stopped. And a subscriber first reads back what it needs of it.
 *
 * <p>A subscriber's disk changes logs only when its table has. Until then the new log is written
 * under an interim name, and a restart finds the former log and its catalog as they were.
 */
final class Lineage {
  private static final Logger LOG = LoggerFactory.getLogger(Lineage.class);
  private static final long FRESH_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration FIRST_LOOKUP_GAP = Duration.ofMillis(500);
  private static final Duration SEAM_RETRY = Duration.ofSeconds(2);

  /** Who needs to know. */
  interface Listener {
    void onCatalog(Catalog catalog);

    /** The catalog whose nodes are the ones to connect to. */
    void onTree(Catalog catalog);

    /** The log was replaced, so every connection is of no more use. */
    void onReplaced();
  }

  private final Env env;
  private final Role role;
  private final Live live;
  private final BatchLog log;
  private final History history;
  private final CatalogFile file;
  private final Directory directory;
  private final Listener listener;
  private final GapFill gapFill;
  private final int mostLookupDoublings;

  /** The directory's last answer, if this node could not take it as its catalog. */
  private @Nullable Catalog hint;

  private @Nullable Catalog compared;
  private boolean lookingUp;
  private boolean doubting = true;
  private int lookups;
  private long nextLookupNanos;

  /** The catalog had been made by this time. */
  private long catalogNanos;

  private volatile @Nullable String problem;
  private volatile @Nullable FormerLogReader reader;
  private long restoredHead;
  private boolean aside;
  private long asideSinceNanos;
  private int era;

  Lineage(
      Env env,
      Role role,
      Live live,
      BatchLog log,
      History history,
      CatalogFile file,
      Directory directory,
      Listener listener) {
    this.env = env;
    this.role = role;
    this.live = live;
    this.log = log;
    this.history = history;
    this.file = file;
    this.directory = directory;
    this.listener = listener;
    this.gapFill = new GapFill(env.clock(), history);
    this.mostLookupDoublings = role == Role.RELAY ? 1 : 4;
  }

  /**
   * Takes up the catalog and the log that the disk holds, unless the node has started without them
   * meanwhile. Never fails.
   */
  CompletableFuture<Void> restore() {
    return file.load()
        .thenCompose(catalog -> {
          if (catalog.isEmpty() || live.catalog() != null) {
            return CompletableFuture.<Void>completedFuture(null);
          }
          log.become(catalog.get().logId().toString(), true);
          return env.offload(
                  () -> log.lastBlocking().map(last -> new Down.Jump(last.through(), last.chain())))
              .<Void>handle((last, failure) -> {
                if (live.catalog() != null) {
                  return null;
                }
                if (failure == null) {
                  last.ifPresent(end -> live.window().jump(end.position(), end.chain()));
                  restoredHead = live.head();
                } else {
                  log.become(catalog.get().logId().toString(), false);
                }
                announce(catalog.get());
                return null;
              });
        });
  }

  /** Why the directory could not be asked, while that matters. Safe on any thread. */
  @Nullable String problem() {
    return problem;
  }

  void keepFormerFor(FormerLogReader formerReader) {
    reader = formerReader;
  }

  /** Where the log ends that an earlier process left; 0 once that has been given up. */
  long restoredHead() {
    return restoredHead;
  }

  private boolean isBeingRead() {
    FormerLogReader former = reader;
    return former != null && former.isReading();
  }

  /** Whether the reader is short of a gap that a history with this catalog and head may fill. */
  private boolean awaitsGap(Catalog theirs, long theirHead) {
    FormerLogReader former = reader;
    Stretch gap = former == null ? null : log.held().firstGap(former.needsAfter(), restoredHead);
    return gap != null
        && isOfThisLog(theirs)
        && gap.after() >= theirs.logAfter()
        && gap.through() <= theirHead
        && gapFill.awaits(gap);
  }

  /** Leaves the log and the catalog on the disk as they are, and reads no more of them. */
  void setAside() {
    log.setAside();
    // Readers take these from memory, so nothing else would bring them to the disk.
    log.add(live.window().newest(Long.MAX_VALUE));
    aside = true;
    restoredHead = 0;
    asideSinceNanos = env.clock().nanos();
    era++;
    history.forget();
  }

  private void giveUp(Catalog catalog) {
    FormerLogReader former = reader;
    if (former == null) {
      forgetHeld(catalog);
    } else {
      if (restoredHead > 0 && isOfThisLog(catalog)) {
        EpochHistory ofDisk =
            Objects.requireNonNull(live.catalog()).history().reaching(0, restoredHead);
        if (ofDisk.sharedPosition(catalog.history()).orElse(restoredHead) < restoredHead) {
          former.onForked(ofDisk);
        }
      }
      setAside();
    }
  }

  boolean isAside() {
    return aside;
  }

  /** Replaces what was set aside, if anything was, with the log and catalog that are followed. */
  void giveUpFormer() {
    Catalog catalog = live.catalog();
    if (aside && catalog != null) {
      aside = false;
      log.promote(catalog.logId().toString());
      file.saveNextAfter(log::sync);
      file.save(catalog);
    }
  }

  private void resumeDiskIfDue() {
    FormerLogReader former = reader;
    if (aside && former != null && former.provenAsOfNanos() > asideSinceNanos) {
      giveUpFormer();
    }
  }

  boolean isOfThisLog(Catalog theirs) {
    Catalog own = live.catalog();
    return own != null && own.logId().equals(theirs.logId());
  }

  /** Asks the directory at the start, on meeting another log, and now and then while cut off. */
  void review(boolean rooted) {
    resumeDiskIfDue();
    long now = env.clock().nanos();
    boolean fresh = isFresh(live.newestTickNanos());
    if (fresh && hint != null && isOfThisLog(hint)) {
      // Its own history goes on, so the hint came from an origin that was behind.
      hint = null;
      listener.onTree(Objects.requireNonNull(live.catalog()));
    }
    if (!doubting && (rooted || fresh)) {
      // Origins that come and go without a tick are struggling, so the gaps stay long.
      lookups = fresh ? 0 : lookups;
      problem = null;
    } else if (!lookingUp && now >= nextLookupNanos) {
      lookingUp = true;
      Catalog own = live.catalog();
      (own == null ? directory.lookup() : directory.lookup(own.logId()))
          .whenCompleteAsync(this::onLookup, env.loop());
    }
  }

  /** Whether a node with this catalog and head has another log, or another history of this one. */
  boolean hasForked(Catalog theirs, long theirHead, long ownHead) {
    Catalog own = live.catalog();
    return own == null || CatalogOrder.haveForked(own, ownHead, theirs, theirHead);
  }

  /** Whether an earlier catalog was still in force at a time when this node already had its own. */
  boolean isDisprovedBy(Catalog theirs, long inForceNanos) {
    Catalog own = Objects.requireNonNull(live.catalog());
    boolean earlier =
        theirs.revision() < own.revision()
            || (theirs.revision() == own.revision()
                && theirs.history().index() != own.history().index());
    return earlier && inForceNanos > catalogNanos;
  }

  boolean hasCatalogOf(Tick tick) {
    return tick.catalog().index() <= Objects.requireNonNull(live.catalog()).history().index();
  }

  /**
   * Called with a parent's catalog of this history, before anything that came after it is taken.
   */
  void onCatalog(Catalog theirs) {
    if (CatalogOrder.isLater(theirs, Objects.requireNonNull(live.catalog()))) {
      adopt(theirs);
    }
  }

  /**
   * Takes the primary's form of the catalog that this node has: see {@link RelayOffer}. A relay
   * makes its own offer, so of another's it takes only the addresses.
   */
  @SuppressWarnings("ReferenceEquality") // It runs for every frame.
  void onPrimary(Parent primary) {
    Catalog theirs = primary.catalog();
    if (theirs == compared) {
      return;
    }
    compared = theirs;
    Catalog own = Objects.requireNonNull(live.catalog());
    Catalog next =
        role == Role.RELAY && !primary.isRooted()
            ? own.withSources(theirs.nodes(), own.versions(), own.logAfter())
            : theirs;
    if (theirs.revision() == own.revision()
        && theirs.history().index() == own.history().index()
        && !next.hasSourcesOf(own)) {
      adopt(next);
    }
  }

  /** Called when a parent turns out to follow another log, or another history of this one. */
  void onForeign(Parent parent) {
    Catalog theirs = parent.catalog();
    Tick tick = parent.tick();
    long tickNanos = parent.tickNanos();
    boolean named = hint != null && hint.logId().equals(theirs.logId());
    boolean yields = isOfThisLog(theirs) ? tickNanos - live.newestTickNanos() > FRESH_NANOS : named;
    boolean replaced = yields && isFresh(tickNanos);
    if (replaced && tick != null && awaitsGap(theirs, tick.position())) {
      gapFill.offer(parent.node);
    } else if (replaced && !isBeingRead()) {
      LOG.warn(
          "the log was replaced or went back: forgetting log {} at position {}, following log {}",
          Objects.requireNonNull(live.catalog()).logId(),
          live.head(),
          theirs.logId());
      listener.onReplaced();
      live.forget();
      giveUp(theirs);
      hint = null;
      adopt(theirs);
    } else if (!named) {
      doubting = true;
    }
  }

  /**
   * After a jump, checks that what the node held before it is of the same history as what follows.
   */
  void checkSeam(long position, long chain) {
    if (position == 0 || position < live.logAfter()) {
      return;
    }
    int askedIn = era;
    history
        .read(position, position + 1)
        .whenComplete((batches, failure) -> {
          if (era != askedIn) {
            return;
          }
          boolean forked =
              failure == null
                  ? batches.getFirst().after() != position
                      || batches.getFirst().chainBefore() != chain
                  : Failures.cause(failure) instanceof InsideBatchException;
          Catalog followed = Objects.requireNonNull(live.catalog());
          if (forked ? isBeingRead() || awaitsGap(followed, live.head()) : failure != null) {
            env.loop()
                .schedule(
                    env.jitter(SEAM_RETRY),
                    () -> {
                      if (era == askedIn) {
                        checkSeam(position, chain);
                      }
                    });
          } else if (forked) {
            LOG.warn("the log through position {} is of another history: forgetting it", position);
            giveUp(followed);
          }
        });
  }

  /** Ends the checks that are under way. */
  void close() {
    era++;
  }

  private void onLookup(@Nullable Catalog found, @Nullable Throwable failure) {
    lookingUp = false;
    nextLookupNanos =
        env.clock().nanos()
            + env.jitter(
                    FIRST_LOOKUP_GAP.multipliedBy(
                        1L << Math.min(lookups++ / 2, mostLookupDoublings)))
                .toNanos();
    if (found == null) {

      problem =
          "no origin gives the catalog: "
              + (failure == null ? "no answer" : Failures.describe(failure));
      return;
    }
    doubting = directory.isHearsay();
    problem = null;
    if (!Features.missing(found.features()).isEmpty()) {
      // Only its tree is of use, to tell the origins that this node is cut off.
      listener.onTree(found);
      return;
    }
    Catalog own = live.catalog();
    if (own == null) {
      forgetHeld(found);
    }
    boolean sameLog = own == null || isOfThisLog(found);
    hint = null;
    if (own == null || (CatalogOrder.isLater(found, own) && !hasForked(found, 0, live.head()))) {
      adopt(found);
    } else if (sameLog && isFresh(live.newestTickNanos())) {
      listener.onTree(own);
    } else {
      hint = found;
      listener.onTree(found);
    }
  }

  private void forgetHeld(Catalog catalog) {
    era++;
    log.become(catalog.logId().toString(), false);
    history.forget();
    file.saveNextAfter(log::sync);
  }

  private void adopt(Catalog catalog) {
    if (!aside) {
      file.save(catalog);
    }
    announce(catalog);
  }

  private void announce(Catalog catalog) {
    live.catalog(catalog);
    directory.remember(catalog);
    catalogNanos = env.clock().nanos();
    if (hint != null && isOfThisLog(hint)) {
      hint = null;
    }
    listener.onTree(hint == null ? catalog : hint);
    listener.onCatalog(catalog);
  }

  private boolean isFresh(long tickNanos) {
    return env.clock().nanos() - tickNanos < FRESH_NANOS;
  }
}
