package io.tidemark.publish.merge;

import io.tidemark.formats.BytesJson;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.ErasedRows;
import io.tidemark.publish.build.Plan;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.merge.Found.Ambiguous;
import io.tidemark.publish.roll.CrossedChanges;
import io.tidemark.publish.roll.Misfits;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Rolls a new version forward beside its bases, and notes what is amiss in it. Thread-safe. */
public final class Findings implements Closeable {

  private final ErasedRows erased;
  private final AtomicReference<@Nullable EncodedRow> newlyOverfull = new AtomicReference<>();
  private final AtomicReference<@Nullable String> misfit = new AtomicReference<>();
  private final AtomicReference<@Nullable Ambiguous> ambiguous = new AtomicReference<>();
  private final AtomicReference<Weight> lapsed = new AtomicReference<>(Weight.NONE);
  private final Stamp stamp;
  private final LiveTable live;
  private final @Nullable LaterBuilds later;
  private final @Nullable BuildEdits edits;
  private final VoidChanges voids;
  private final boolean restores;
  private final boolean expiring;
  private final boolean timeHeld;
  private volatile boolean sawDeadline;
  private volatile boolean fittedToBase;

  /** {@code base} is the first version that the plan is compared with at the position, or 0. */
  public Findings(RowSite site, Plan plan, ErasedRows erased, long base, long position, Job job)
      throws IOException {
    this.erased = erased;
    stamp = plan.seam().stamp();
    restores = plan.restores();
    expiring = !restores && site.sources().hasDeadlines();
    timeHeld = expiring && site.sources().isTimeHeld();
    live = new LiveTable(site, plan, base, position, expiring, job);
    List<Descent.Kept> kept = plan.descent().kept();
    try {
      VersionHistory history = site.versions().history();
      List<Published> reverts =
          plan.descent().reverts().stream().map(each -> history.get(each).orElseThrow()).toList();
      voids = new VoidChanges(reverts, plan.seam().first(), null, site, job);
      later = kept.isEmpty() ? null : new LaterBuilds(site, kept, reverts, stamp, position, job);
      edits =
          plan.isChangedOnly() && plan.store()
              ? new BuildEdits(site, plan.rows(), live, erased, expiring)
              : null;
    } catch (IOException | RuntimeException e) {
      live.close();
      throw e;
    }
  }

  /** The changes that the new version goes without. */
  public VoidChanges voids() {
    return voids;
  }

  /** Takes one partition of the new version, and then of each base, to the log's end. */
  public void roll(int partition, List<Rows> tables, List<Stamp> stamps, RollForward whole) {
    // The bases stand past every void change, so only the job's rows lose any.
    RollForward log = whole.without(voids);
    Rows next = tables.getFirst();
    var overfull = new ArrayList<>(next.all().stream().filter(Misfits::isOverfull).toList());
    Counters counters =
        expiring
            ? new Counters(
                log.stretch(partition, next.scope()), stamps.getFirst(), next, live, partition)
            : null;
    Keys built = Keys.of(later == null && edits == null ? List.of() : next.all());
    Keys named = next.scope();
    LaterBuilds.Part kept = later == null ? null : later.read(partition, built, log);
    Misfits misfits = log.apply(partition, tables, stamps);
    Rows firstBase = tables.size() > 1 ? tables.get(1) : null;
    var crossings = new HashMap<>(misfits.reordered());
    crossings.keySet().removeIf(key -> !next.knows(key));
    if (counters == null) {
      crossings.forEach((key, crossing) -> {
        if (crossing.isLeftOut()) {
          next.set(key, null);
        }
      });
    } else {
      Keys keys = Keys.of(crossings.keySet());
      counters.addKeys(keys);
      if (!keys.isEmpty()) {
        fittedToBase = true;
      }
      Rows liveRows = live.read(partition, keys, firstBase, log);
      Map<EncodedRow, Ambiguity> found =
          counters.settle(
              liveRows, log.time(), (key, name) -> kept != null && kept.supplies(key, name));
      settleLeftOut(partition, next, liveRows, crossings, log, found);
      found.keySet().removeIf(key -> kept != null && kept.supplies(key));
      found.forEach(this::doubt);
    }
    if (firstBase != null && firstBase.scope() == null) {
      next.widen(firstBase);
    }
    if (later != null && kept != null && firstBase != null) {
      overfull.addAll(
          later.keep(partition, kept, next, firstBase, log, key -> doubt(key, Ambiguity.BARE)));
      fittedToBase = true;
    }
    if (!restores) {
      var expiry = new BuildExpiry(next, firstBase == null ? new Rows() : firstBase, log.time());
      if (timeHeld) {
        expiry.keepDropped(live.jobTime());
      }
      expiry.sweep();
      lapsed.accumulateAndGet(expiry.lapsedBy(live.jobTime().now(0)), Weight::plus);
      if (expiry.sawDeadline()) {
        sawDeadline = true;
      }
      if (expiry.altered()) {
        fittedToBase = true;
      }
    }
    erased.correct(partition, next, firstBase, log);
    if (edits != null) {
      edits.note(
          partition,
          Objects.requireNonNull(named),
          built,
          Objects.requireNonNull(firstBase),
          next,
          log,
          this::doubt);
    }
    if (restores) {
      if (firstBase != null) {
        misfit.compareAndSet(null, MisfitRows.summedText(next, firstBase, log.time()));
        newlyOverfull.compareAndSet(null, MisfitRows.overfull(next, firstBase, log.time()));
      }
      return;
    }
    misfit.compareAndSet(null, misfits.first(next, firstBase, erased));
    for (EncodedRow row : overfull) {
      if (Misfits.isOverfull(next.get(row))
          && tables.stream().skip(1).noneMatch(base -> Misfits.isOverfull(base.get(row)))) {
        newlyOverfull.compareAndSet(null, EncodedRow.ofKey(row.key()));
      }
    }
  }

  /** An erased row is absent in any case, and its key is not to be shown. */
  private void doubt(EncodedRow key, Ambiguity why) {
    if (ambiguous.get() == null && !erased.test().test(key.key())) {
      ambiguous.compareAndSet(null, new Ambiguous(BytesJson.quote(key.key()), why));
    }
  }

  /** Decides which rows the job left out on purpose, and brings the ambiguities into line. */
  private void settleLeftOut(
      int partition,
      Rows next,
      Rows liveRows,
      Map<EncodedRow, CrossedChanges> crossings,
      RollForward log,
      Map<EncodedRow, Ambiguity> found) {
    JobTime jobTime = live.jobTime();
    var expiry = new BuildExpiry(next, liveRows, log.time());
    var leftOut = new LeftOutRows(partition, log, stamp, jobTime);
    crossings.forEach((key, crossing) -> leftOut.consider(key, crossing, liveRows.get(key)));
    Set<EncodedRow> unknown = leftOut.retrace(live);
    crossings.forEach((key, crossing) -> {
      if (unknown.contains(key) && live.settlesCounters()) {
        next.set(key, liveRows.get(key));
        return;
      } else if (leftOut.staysOut(key)) {
        next.set(key, null);
        found.remove(key);
      } else {
        if (live.exists()) {
          expiry.fit(key);
        }
        if (!live.settlesCounters()
            && leftOut.outlives(key, jobTime.atLeast())
            && crossing.holdsIncrementOf(next.at(key, jobTime.now(log.time())))) {
          found.putIfAbsent(key, Ambiguity.EXPIRY);
        }
      }
      if (unknown.contains(key)) {
        found.put(key, Ambiguity.PAST);
      }
    });
  }

  public Found found() {
    return new Found(
        ambiguous.get(),
        Objects.requireNonNull(lapsed.get()),
        sawDeadline,
        fittedToBase,
        newlyOverfull.get(),
        misfit.get());
  }

  /** Null unless a build of changed rows is being stored. The caller closes them. */
  public @Nullable BuildEdits edits() {
    return edits;
  }

  /** Ends the rolling. What it has noted can still be read. */
  @Override
  public void close() throws IOException {
    try (live) {
      if (later != null) {
        later.close();
      }
    }
  }
}
