package io.tidemark.replica;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.VersionId;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers how steps ended: what is not to be tried again for now, and what to report. */
final class Outcomes {
  private static final Logger log = LoggerFactory.getLogger(Outcomes.class);
  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final Duration RETRY_MISMATCH = Duration.ofMinutes(10);

  private final ReplicaParts parts;
  private final Table table;
  private final Drain drain;
  private final Set<List<Transfer>> shunned = new HashSet<>();
  private final Set<List<Transfer>> failed = new HashSet<>();
  private final Set<List<Transfer>> triedBeside = new HashSet<>();
  private final Set<Long> tooLarge = new HashSet<>();

  /** Deltas that lacked room. They stay out of the way of the snapshot, however long that takes. */
  private final List<List<Transfer>> passedOver = new ArrayList<>();

  /** The versions that did not fit beside the table, with the cap that it had then. */
  private final Map<Long, Long> crowdedOut = new HashMap<>();

  private @Nullable VersionId rejected;
  private long snapshotLoads;
  private long repairs;
  private boolean repairCrowdedOut;
  private String problem = "";

  Outcomes(ReplicaParts parts, Drain drain) {
    this.drain = drain;
    this.parts = parts;
    this.table = parts.table();
  }

  void note(Step step, Staging.End end) {
    switch (end) {
      case Staging.Switched switched -> switched(step, switched);
      case Staging.Vetoed veto -> {
        log.warn("version {} was vetoed: {}", step.version(), veto.reason());
        problem = "";
      }
      case Staging.Mismatched _
          when step.kind() == Step.Kind.REPAIR -> {} // Other shards are wrong too.
      case Staging.Mismatched _ ->
          shun(
              step,
              step.whole() ? RETRY : RETRY_MISMATCH,
              "its digest does not match the origins'");
      case Staging.Rotten _ -> log.warn("dropped {}: the table has rotted", step.describe());
      case Staging.Unsound _ -> {
        rejected = step.version() > table.version() ? step.id() : rejected;
        shun(step, RETRY_MISMATCH, "its rows do not match its digest");
      }
      case Staging.Cramped cramped -> cramped(step, cramped);
      case Staging.Failed failed -> shun(step, RETRY, failed.reason());
    }
  }

  /** On a host that may drain, a delta or a first snapshot that lacks room only shows the way. */
  private void cramped(Step step, Staging.Cramped cramped) {
    boolean snapshot = step.kind() == Step.Kind.SNAPSHOT;
    boolean leadsToDrain =
        cramped.tried()
            && drain.isAllowed()
            && (snapshot ? !failedBeside(step) : step.kind() == Step.Kind.DELTA)
            && table.loaded()
            && !parts.state().emptied()
            && step.version() != table.version();
    tooLarge.add(step.version());
    repairCrowdedOut |= step.kind() == Step.Kind.REPAIR;
    if (snapshot && cramped.tried()) {
      crowdedOut.put(step.version(), table.memoryCapBytes());
    }
    if (!leadsToDrain) {
      shun(step, RETRY, cramped.reason());
      return;
    }
    log.info("dropped {}: {}", step.describe(), cramped.reason());
    triedBeside.add(step.links());
    if (!snapshot) {
      passedOver.add(step.links());
    }
  }

  /** No other way is open, so the deltas that lacked room get another try in a while. */
  void noWayLeft() {
    passedOver.forEach(links -> avoid(links, RETRY));
    passedOver.clear();
  }

  private void switched(Step step, Staging.Switched switched) {
    log.info(
        "switched to {}: now version {} at position {}",
        step.describe(),
        table.version(),
        table.position());
    problem = "";
    failed.clear();
    triedBeside.clear();
    passedOver.clear();
    tooLarge.clear();
    crowdedOut.clear();
    repairCrowdedOut = false;
    if (!switched.sameHistory()) {
      rejected = null;
    }
    snapshotLoads += step.kind() == Step.Kind.SNAPSHOT ? 1 : 0;
    repairs += step.kind() == Step.Kind.REPAIR && !parts.damage().lacksGroups() ? 1 : 0;
  }

  private void shun(Step step, Duration time, String reason) {
    trouble("could not load " + step.describe() + ": " + reason);
    // The same manifest may still be had from the network.
    if (step.kind() != Step.Kind.CHECKPOINT) {
      failed.add(step.links());
      avoid(step.links(), time);
    }
  }

  private void avoid(List<Transfer> links, Duration time) {
    shunned.add(links);
    parts.env().loop().schedule(parts.env().jitter(time), () -> shunned.remove(links));
  }

  private void trouble(String what) {
    log.warn(what);
    problem = what;
  }

  /** Whether a step that loads just these may be tried. */
  boolean usable(List<Transfer> links) {
    return !shunned.contains(links) && !passedOver.contains(links);
  }

  /** Whether a step that loads the same has failed since the last switch. */
  boolean failedBefore(Step step) {
    return failed.contains(step.links());
  }

  boolean anyFailed() {
    return !failed.isEmpty();
  }

  /** Whether a step that loads the same has lacked room, which was to lead to a drain. */
  boolean wasTriedBeside(Step step) {
    return triedBeside.contains(step.links());
  }

  boolean failedToFit(long version) {
    return tooLarge.contains(version);
  }

  /** Whether such a step did not fit beside the table, and other tables have freed little since. */
  boolean failedBeside(Step step) {
    long capBytes = crowdedOut.getOrDefault(step.version(), 0L);
    return step.kind() == Step.Kind.REPAIR
        ? repairCrowdedOut
        : table.memoryCapBytes() - capBytes <= capBytes / 10;
  }

  /** Why the last step did not lead to a switch; empty if it did. */
  String problem() {
    return problem;
  }

  @Nullable VersionId rejected() {
    return rejected;
  }

  long snapshotLoads() {
    return snapshotLoads;
  }

  long repairs() {
    return repairs;
  }
}
