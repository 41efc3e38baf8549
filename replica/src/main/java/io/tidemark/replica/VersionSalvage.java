package io.tidemark.replica;

import io.tidemark.core.Catalog;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a restart rebuild a version that the origins have lost, though its own log has a gap before
 * that version. The origins' log fills the gap as far as the two histories share it. The table must
 * then go no further in their history, as no delta of the lost one could be applied to it.
 *
 * <p>If the version cannot be rebuilt, the host awaits adoption all the same, as its disk may have
 * the last copy of that version's chunks and of the log that followed.
 */
final class VersionSalvage {
  private static final Logger log = LoggerFactory.getLogger(VersionSalvage.class);

  /** After this long beside working origins, log or chunks are missing that nobody has. */
  private static final Duration STALL = Duration.ofSeconds(30);

  private final ReplicaParts parts;
  private final LastServed lastServed;
  private final Admission admission;
  private double progress = -1;
  private long progressAtNanos;
  private boolean givenUp;

  VersionSalvage(ReplicaParts parts, LastServed lastServed, Admission admission) {
    this.parts = parts;
    this.lastServed = lastServed;
    this.admission = admission;
  }

  /** Puts the way to a lost version before all else if it is open, and drops it if it is not. */
  Needs.@Nullable Need amend(
      Needs.@Nullable Need need, Catalog catalog, @Nullable Staging staging) {
    Step lost = firstLost(catalog);
    Step next = lastServed.nextStep();
    if (lost == null || next == null) {
      return need;
    }
    if (!givenUp && (isBeyondReach(lost, catalog) || stalled(staging))) {
      givenUp = true;
      parts.served().strandBefore(lost);
      parts.wake().run();
      log.warn("the origins have lost version {}, and this disk cannot rebuild it", lost.version());
      return null;
    }
    if (followThrough(catalog).isPresent()) {
      return new Needs.Need(next, Needs.Reach.SWITCH);
    }
    return givenUp && need != null && need.step().equals(lost) ? null : need;
  }

  /** Where the histories part, for as long as a lost version is being rebuilt from before that. */
  OptionalLong followThrough(Catalog catalog) {
    Step lost = givenUp ? null : firstLost(catalog);
    return lost == null
        ? OptionalLong.empty()
        : sharedPosition(lost, catalog).stream()
            .filter(shared -> parts.table().position() <= shared)
            .filter(_ -> !needsLostLog(lost, catalog) || !parts.served().replayingOwnLog())
            .findAny();
  }

  private boolean isBeyondReach(Step lost, Catalog catalog) {
    return needsLostLog(lost, catalog) && !parts.served().replayingOwnLog();
  }

  private static boolean needsLostLog(Step lost, Catalog catalog) {
    return !lost.whole()
        && sharedPosition(lost, catalog).orElse(Long.MAX_VALUE) < lost.transfer().position();
  }

  /** The first noted step that is lost, if a sound table of the origins' history could take it. */
  private @Nullable Step firstLost(Catalog catalog) {
    Step next = lastServed.nextStep();
    if (next == null || admission.held() == 0 || parts.state().diverged()) {
      return null;
    }
    return lastServed.steps().stream()
        .filter(step -> step.version() >= next.version() && step.isLostIn(catalog))
        .findFirst()
        .filter(step -> admission.admits(catalog, next) && admission.admits(catalog, step))
        .orElse(null);
  }

  private static OptionalLong sharedPosition(Step lost, Catalog catalog) {
    return lost.commit().reaching(0, Long.MAX_VALUE).sharedPosition(catalog.history());
  }

  private boolean stalled(@Nullable Staging staging) {
    long now = parts.env().clock().nanos();
    double done =
        parts.table().position()
            + (staging == null ? 0 : staging.download().progress() + staging.slices());
    if (done != progress || parts.recentTick() == null) {
      progress = done;
      progressAtNanos = now;
    }
    return now - progressAtNanos > STALL.toNanos();
  }
}
