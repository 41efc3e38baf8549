package io.tidemark.publish.audit;

import io.tidemark.api.publish.Partitions;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Looks for the place at which a sample of the log agrees best with a build. It needs a few dozen
 * telling rows, but no hint of where to look.
 *
 * @param trusted whether the stamp is the cut that a build would be expected to have read
 */
record Search(SeamAudit audit, boolean trusted) {
  /** The second look, which wrong stamps and unrelated builds need: seven hours at 2,000/s. */
  private static final long FAR = 50_000_000;

  /** The last look, unthinned, around the fit that a thinned sample gave. */
  private static final long CLOSE = 20_000;

  /**
   * What the search found.
   *
   * @param near whether the build stands at the stamp, or within a few dozen rows of it
   * @param fits for each axis on which the stamp is plainly wrong, the place that fits
   * @param beforeRemovals on other axes, the place after which the build undoes removals
   */
  record Result(boolean near, Map<String, Long> fits, Map<String, Evidence.Fit> beforeRemovals) {}

  private record Look(
      boolean confirmed,
      Map<Strand, Evidence.Fit> fits,
      Map<String, Evidence.Fit> beforeRemovals) {}

  Result run(Seam seam, long logAfter, long head) {
    int partitions = audit.partitions();
    Stamp stamp = seam.stamp();
    long after = Math.max(logAfter, seam.first() - SeamAudit.NEAR);
    long through = Math.min(head, seam.last() + SeamAudit.NEAR);
    // Counters need the log up to the live table, which may be hours past the stamp.
    Look look = judge(weigh(stamp, after, through, partitions, through == head), after == logAfter);
    if (!look.confirmed() && (after > logAfter || through < head)) {
      Look far =
          judge(weigh(stamp, Math.max(logAfter, seam.first() - FAR), head, partitions, true), true);
      look = far.fits().isEmpty() && !look.fits().isEmpty() ? look : far;
    }
    var fits = new TreeMap<String, Long>();
    if (!look.fits().isEmpty()) {
      var around =
          look.fits().values().stream().mapToLong(Evidence.Fit::position).summaryStatistics();
      after = Math.max(logAfter, around.getMin() - CLOSE);
      through = Math.min(head, around.getMax() + CLOSE);
      Map<Strand, Evidence> close = weigh(stamp, after, through, Partitions.COUNT, true);
      look.fits()
          .forEach((strand, rough) -> fits.put(strand.axis(), exact(strand, rough, close, stamp)));
    }
    return new Result(look.confirmed(), fits, look.beforeRemovals());
  }

  /**
   * Counters add precision to set values, but set values that were computed afresh only mislead.
   */
  private static long exact(
      Strand strand, Evidence.Fit rough, Map<Strand, Evidence> close, Stamp stamp) {
    long end = stamp.end(strand.axis());
    var both = new Evidence(end, strand.counters());
    close.forEach((other, evidence) -> {
      if (other.equals(strand) || other.equals(new Strand(strand.axis(), true))) {
        both.addAll(evidence);
      }
    });
    long place = both.best().place();
    return place == end ? rough.place() : place;
  }

  private Map<Strand, Evidence> weigh(
      Stamp stamp, long after, long through, int partitions, boolean counters) {
    var sample = new Sample(partitions);
    audit.read(after, through, audit.build().mayKnow().and(sample::wants), sample::add);
    sample.drop(audit.erased());
    if (counters) {
      sample.anchorCounters(audit, through);
    }
    return sample.weigh(audit.build(), stamp, audit.workers(), audit.job());
  }

  private Look judge(Map<Strand, Evidence> strands, boolean sawAll) {
    var fits = new HashMap<Strand, Evidence.Fit>();
    var beforeRemovals = new HashMap<String, Evidence.Fit>();
    var best = new HashMap<Strand, Evidence.Fit>();
    var dropped = new DroppedTags();
    strands.forEach((strand, evidence) -> {
      Evidence.Fit fit = evidence.best();
      best.put(strand, fit);
      evidence.tell(dropped, trusted ? Long.MAX_VALUE : fit.place());
    });
    var confirmed = new HashSet<String>();
    var doubted = new HashSet<String>();
    strands.forEach((strand, evidence) -> {
      Evidence.Fit fit = Objects.requireNonNull(best.get(strand));
      if (!strand.counters() && evidence.undoesRemovals(fit.place())) {
        beforeRemovals.put(strand.axis(), fit);
      }
      if (evidence.refutesStamp(fit.place(), dropped)) {
        fits.put(strand, fit);
      } else if (evidence.confirmsStamp(fit.place())) {
        confirmed.add(strand.axis());
      } else if (evidence.leavesDoubt(fit.place(), sawAll)) {
        doubted.add(strand.axis());
      }
    });
    fits.keySet()
        .removeIf(
            strand -> strand.counters() && fits.containsKey(new Strand(strand.axis(), false)));
    return new Look(
        fits.isEmpty() && !confirmed.isEmpty() && confirmed.containsAll(doubted),
        fits,
        beforeRemovals);
  }
}
