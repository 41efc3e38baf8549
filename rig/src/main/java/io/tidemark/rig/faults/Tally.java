package io.tidemark.rig.faults;

import io.tidemark.rig.check.Evidence;
import io.tidemark.rig.history.Event.Read;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What all the campaigns of a run have done. Any thread may add to it. */
final class Tally {
  private final Map<FaultKind, Integer> faults = new EnumMap<>(FaultKind.class);
  private final List<Duration> recoveries = new ArrayList<>();
  private int replacedDisks;
  private int failedClusters;
  private long reads;
  private long changes;

  synchronized void injected(List<FaultKind> kinds) {
    kinds.forEach(kind -> faults.merge(kind, 1, Integer::sum));
  }

  synchronized void recovered(Duration afterHealing) {
    recoveries.add(afterHealing);
  }

  synchronized void replacedDisk() {
    replacedDisks++;
  }

  synchronized void checked(Evidence evidence) {
    reads += evidence.history().all(Read.class).size();
    changes += evidence.model().log().head();
  }

  synchronized void failed() {
    failedClusters++;
  }

  synchronized boolean passed() {
    return failedClusters == 0;
  }

  /** Two lines, the second of figures. */
  synchronized String summary() {
    Collections.sort(recoveries);
    long median = recoveries.isEmpty() ? 0 : recoveries.get(recoveries.size() / 2).toMillis();
    long worst = recoveries.isEmpty() ? 0 : recoveries.getLast().toMillis();
    return "Faults: %s%nresult=%s rounds=%d failed_clusters=%d changes=%d reads=%d level_median_ms=%d level_worst_ms=%d origin_disks_replaced=%d"
        .formatted(
            faults,
            passed() ? "pass" : "fail",
            recoveries.size(),
            failedClusters,
            changes,
            reads,
            median,
            worst,
            replacedDisks);
  }
}
