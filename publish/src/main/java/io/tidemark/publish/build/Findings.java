package io.tidemark.publish.build;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Rolls a new version forward beside its bases, and notes what is amiss in it. Thread-safe. */
public final class Findings {
  private final ErasedRows erased;
  private final AtomicReference<byte @Nullable []> newlyOverfull = new AtomicReference<>();
  private final AtomicReference<@Nullable String> misfit = new AtomicReference<>();

  private final boolean restores;
  private final boolean expiring;
  private volatile boolean sawDeadline;
  private volatile boolean fittedToBase;

  /**
   * @param restores whether the rows are a version's own, and must stay exactly so
   * @param expiring whether the table has ever had a deadline
   */
  Findings(ErasedRows erased, boolean restores, boolean expiring) {
    this.expiring = expiring;
    this.restores = restores;
    this.erased = erased;
  }

  /** Takes one partition of the new version, and then of each base, to the log's end. */
  void roll(int partition, List<Rows> tables, List<Stamp> stamps, RollForward log) {
    Rows next = tables.getFirst();
    List<EncodedRow> overfull = next.all().stream().filter(Misfits::isOverfull).toList();
    Misfits misfits = log.apply(partition, tables, stamps);
    Rows firstBase = tables.size() > 1 ? tables.get(1) : null;
    if (firstBase != null && firstBase.scope() == null) {
      next.widen(firstBase);
    }
    if (!restores) {
      var expiry = new BuildExpiry(next, firstBase == null ? new Rows() : firstBase, log.time());
      if (firstBase != null) {
        misfits.reordered().forEach((key, crossing) -> expiry.fit(key, crossing, expiring));
      }
      expiry.sweep();
      if (expiry.sawDeadline()) {
        sawDeadline = true;
      }
      if (expiry.altered()) {
        fittedToBase = true;
      }
    }
    erased.correct(partition, next, firstBase, log);
    misfit.compareAndSet(null, misfits.first(next, firstBase, erased));
    for (EncodedRow row : overfull) {
      if (Misfits.isOverfull(next.get(row))
          && tables.stream().skip(1).noneMatch(base -> Misfits.isOverfull(base.get(row)))) {
        newlyOverfull.compareAndSet(null, row.key());
      }
    }
  }

  public boolean sawDeadline() {
    return sawDeadline;
  }

  /** Whether the new version would have other rows beside another base, or at another position. */
  boolean fittedToBase() {
    return fittedToBase;
  }

  /** The key of a row that came past the limit and stays so, though no base's is; or null. */
  public byte @Nullable [] newlyOverfull() {
    return newlyOverfull.get();
  }

  /** In words, a logged change that does not fit the new version; or null. */
  public @Nullable String misfit() {
    return misfit.get();
  }
}
