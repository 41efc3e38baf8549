package io.tidemark.server.origin.publish;

import java.util.Map;
import java.util.TreeMap;

/** Checks a build's stamp by looking in the build for the changes on both sides of it. */
record SeamAudit(Log log, LiveRows live, UploadedRows build, Workers workers, Job job) {
  /** The first look reaches this many changes to each side. It confirms most right stamps. */
  private static final long NEAR = 200_000;

  /** The second look, which wrong stamps and unrelated builds need: seven hours at 2,000/s. */
  private static final long FAR = 50_000_000;

  /** The last look, unthinned, around the fit that a thinned sample gave. */
  private static final long CLOSE = 20_000;

  /** How much of a large build the first two looks read. */
  private static final long READ_BYTES = 256 << 20;

  private record Look(boolean confirmed, Map<String, Evidence.Fit> fits) {}

  /** Audits against the log after {@code logAfter}, which the caller holds. */
  Verdict run(Seam seam, long logAfter, long head) {
    int partitions =
        Math.clamp(
            Partitions.COUNT * READ_BYTES / Math.max(1, build.bytes()),
            Partitions.COUNT / 16,
            Partitions.COUNT);
    Stamp stamp = seam.stamp();
    long after = Math.max(logAfter, seam.first() - NEAR);
    long through = Math.min(head, seam.last() + NEAR);
    // Counters need the log up to the live table, which may be hours past the stamp.
    Look look = judge(weigh(stamp, after, through, partitions, through == head));
    if (!look.confirmed() && (after > logAfter || through < head)) {
      Look far =
          judge(weigh(stamp, Math.max(logAfter, seam.first() - FAR), head, partitions, true));
      look = far.fits().isEmpty() && !look.fits().isEmpty() ? look : far;
    }
    var fits = new TreeMap<String, Long>();
    if (!look.fits().isEmpty()) {
      var around =
          look.fits().values().stream().mapToLong(Evidence.Fit::position).summaryStatistics();
      after = Math.max(logAfter, around.getMin() - CLOSE);
      through = Math.min(head, around.getMax() + CLOSE);
      Map<String, Evidence> close = weigh(stamp, after, through, Partitions.COUNT, true);
      look.fits()
          .forEach((axis, rough) -> {
            Evidence evidence = close.get(axis);
            long exact = evidence == null ? rough.place() : evidence.best().place();
            fits.put(axis, exact == stamp.end(axis) ? rough.place() : exact);
          });
    }
    return new Verdict(look.confirmed(), fits);
  }

  private Map<String, Evidence> weigh(
      Stamp stamp, long after, long through, int partitions, boolean counters) {
    var sample = new Sample(partitions);
    log.forEach(
        after,
        through,
        change -> {
          if (change.position() % 4096 == 0) {
            job.report(
                "sampling the log", (double) (change.position() - after) / (through - after));
          }
          sample.add(change);
        });
    if (counters) {
      sample.anchorCounters(live, log, through, job);
    }
    return sample.weigh(build, stamp, workers, job);
  }

  private static Look judge(Map<String, Evidence> axes) {
    var fits = new TreeMap<String, Evidence.Fit>();
    int confirmed = 0;
    int doubted = 0;
    for (var axis : axes.entrySet()) {
      Evidence evidence = axis.getValue();
      Evidence.Fit fit = evidence.best();
      if (evidence.refutesStamp(fit.place())) {
        fits.put(axis.getKey(), fit);
      } else if (evidence.confirmsStamp(fit.place())) {
        confirmed++;
      } else if (!evidence.isThin()) {
        doubted++;
      }
    }
    return new Look(fits.isEmpty() && confirmed > 0 && doubted == 0, fits);
  }
}
