package io.tidemark.publish.merge;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.Plan;
import io.tidemark.publish.build.Question;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table that took the log in its order, and so shows what expired between two changes. It is
 * the live version, and never a later one, which may yet be vetoed. Safe on any thread.
 */
final class LiveTable implements Closeable {
  private final boolean exists;
  private final boolean copied;
  private final boolean keepsCounters;
  private final boolean jobReadRecords;
  private final JobTime jobTime;

  /** No build had a say in any row up to this position; -1 if that is not known. */
  private final long unbuiltThrough;

  private final EarlierRows earlier;
  private final EarlierRows earlierByLog;

  /** Null if the build's base serves, or nothing expires. */
  private final @Nullable StoredChain stored;

  /** That of its last whole build; null if no counter is to be judged by it alone. */
  private final @Nullable Stamp whole;

  /** Those of the builds of changed rows that it reflects. */
  private final List<Stamp> partial;

  /** The rows that those have changed; null if there are none, or they left no record. */
  private final @Nullable Divergence edited;

  /** {@code base} is the version that the build is compared with, or 0. */
  LiveTable(RowSite site, Plan plan, long base, long position, boolean expiring, Job job)
      throws IOException {
    VersionHistory history = site.versions().history();
    Published live = base == 0 ? null : history.live().orElse(null);
    Seam seam = plan.seam();
    boolean byOffsets = seam.stamp().offsets() != null;
    // The sweeps that follow the last change which a job read say nothing of its time or its rows.
    long start =
        byOffsets && (expiring || plan.isChangedOnly())
            ? Math.min(seam.first(), plan.lead().ask(new Question.Reached(seam), job))
            : seam.first();
    Seam read = new Seam(seam.stamp(), start, seam.fed(), seam.last());
    earlier =
        new EarlierRows(site, plan.isChangedOnly() ? read : seam, EarlierRows.Kind.STORED, job);
    earlierByLog = new EarlierRows(site, seam, EarlierRows.Kind.LOGGED, job);
    copied = plan.descent().copied();
    exists = live != null;
    keepsCounters = plan.descent().keepsLiveCounters();
    jobReadRecords = byOffsets && !plan.isChangedOnly();
    unbuiltThrough =
        exists
            ? history.get(1).map(first -> first.terms().basis()).map(Basis::first).orElse(-1L)
            : Long.MAX_VALUE;
    long last = seam.last() > seam.first() ? seam.last() : start;
    long stamped = expiring && last > site.catalog().logAfter() ? site.log().timeAt(last) : 0;
    jobTime = new JobTime(plan, stamped, site.sources().nowMillis() / 1000, job);
    List<Published> builds = live == null || copied ? List.of() : history.ancestry(live.number());
    whole =
        builds.stream()
            .filter(build -> !build.isChangedOnly())
            .findFirst()
            .flatMap(LiveTable::stamp)
            .orElse(null);
    List<Published> changed =
        builds.stream()
            .takeWhile(build -> build.isChangedOnly() || keptOthers(build))
            .filter(build -> build.isChangedOnly() && mayHoldAny(build, plan.seam()))
            .toList();
    partial = changed.stream().flatMap(build -> stamp(build).stream()).toList();
    List<Transfer> edits =
        changed.stream().flatMap(build -> Stream.ofNullable(build.terms().edits())).toList();
    // A new table may be the cure for a lost one, so it must not wait for that.
    stored =
        expiring
                && live != null
                && live.number() != base
                && live.chain() != null
                && !site.versions().hasLostChain(live.number())
            ? StoredChain.at(site, live.chain(), position, job)
            : null;
    edited =
        expiring && !changed.isEmpty() && edits.size() == changed.size()
            ? new Divergence(site, edits, job)
            : null;
  }

  /** Whether it may have held a change from after the seam's start. */
  private static boolean mayHoldAny(Published build, Seam seam) {
    return stamp(build).filter(own -> own.offsets() != null || own.at() > seam.first()).isPresent();
  }

  /** Whether builds with later stamps had a say in it. */
  private static boolean keptOthers(Published build) {
    Basis basis = build.terms().basis();
    return basis != null && basis.kept() != 0;
  }

  private static Optional<Stamp> stamp(Published build) {
    return Optional.ofNullable(build.terms().basis())
        .map(basis -> new Stamp(basis.at(), basis.offsets()));
  }

  /** Before the first version there is only the log to go by. */
  boolean exists() {
    return exists;
  }

  /** See {@link Plan.Descent#copied}. */
  boolean isCopied() {
    return copied;
  }

  /** Whether there is a live version, or else the whole log to stand for one. */
  boolean isWitness() {
    return exists || earlierByLog.logIsWhole();
  }

  /** Whether the job asks for its value of each counter that can be read in two ways. */
  boolean settlesCounters() {
    return keepsCounters && isWitness();
  }

  /** Whether the log alone gives the rows as they were before this position. */
  boolean logShowsAllBefore(long position) {
    return position <= unbuiltThrough && earlierByLog.logIsWhole();
  }

  /** Whether the job read the sources' records, and not an export. */
  boolean jobReadRecords() {
    return jobReadRecords;
  }

  JobTime jobTime() {
    return jobTime;
  }

  /**
   * Whether it applied a change of this partition itself, so that no job had a say in the result.
   */
  Predicate<Logged> took(int partition) {
    Keys keys = edited == null ? null : edited.in(partition);
    return logged ->
        whole != null
            && whole.lacks(logged)
            && (partial.stream().allMatch(stamp -> stamp.lacks(logged))
                || (keys != null && !keys.contains(EncodedRow.ofKey(logged.change().key()))));
  }

  EarlierRows earlier() {
    return earlier;
  }

  EarlierRows earlierByLog() {
    return earlierByLog;
  }

  /** The rows of at least these keys. */
  Rows read(int partition, Keys keys, @Nullable Rows base, RollForward log) {
    if (stored != null) {
      return stored.read(partition, keys);
    } else if (base != null) {
      return base;
    }
    return log.alone(partition, keys);
  }

  @Override
  public void close() throws IOException {
    if (edited != null) {
      edited.close();
    }
    try (earlier;
        earlierByLog) {
      if (stored != null) {
        stored.close();
      }
    }
  }
}
