package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Published.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides how much log, and which old snapshots and deltas, the origins keep. */
final class Retention {
  /** Retired versions that keep their snapshot, for rollbacks. */
  private static final int RESTORABLE = 2;

  /**
   * Retired versions that keep their deltas, for subscribers that missed some nights. Up to a
   * chain's length do while all are smaller than the snapshot, which costs a host a second table's
   * memory.
   */
  private static final int CHAINED = 3;

  /**
   * Where few changes come, the log may never pass a build's edits. Old ones get this much room.
   */
  private static final long OLD_EDITS_BYTES = 64 << 20;

  private Retention() {}

  static Control sweep(Control control, Command.Sweep sweep, long nowMillis) {
    Holds holds = control.holds().without(hold -> hold.expiresMillis() <= nowMillis);
    long needed = needed(control.releases(), holds, nowMillis - sweep.retentionMillis());
    Past past =
        control
            .past()
            .trimmed(nowMillis, Duration.ofMillis(sweep.retentionMillis()), control.erasures());
    needed = Math.min(needed, Math.min(past.logAfter(), control.erasures().logAfter()));
    long logAfter = Math.max(control.logAfter(), Math.min(sweep.oldThrough(), needed));
    // A publish may name any position, while the log can only begin where a batch does.
    for (Hold hold : holds.all()) {
      if (hold.kind() == Hold.Kind.PUBLISH && hold.logAfter() <= logAfter) {
        logAfter = control.logAfter();
      }
    }
    VersionHistory history = trim(control.history(), logAfter, sweep.smallDeltas());
    long oldMillis =
        holds.all().stream()
            .filter(hold -> hold.kind() == Hold.Kind.CUT)
            .mapToLong(Hold::takenMillis)
            .reduce(nowMillis - sweep.retentionMillis(), Math::min);
    var releases = new Releases(trimEdits(history, logAfter, oldMillis), control.releases().wave());
    Duration promised = new ErasureTimes(Duration.ofMillis(sweep.retentionMillis())).promised();
    return new Control(
        control.roster(),
        releases,
        holds,
        logAfter,
        control.adoption(),
        control.erasures().droppedThrough(logAfter, nowMillis - promised.toMillis()),
        past);
  }

  /** The lowest position after which something still needs the log. */
  private static long needed(Releases releases, Holds holds, long oldMillis) {
    long needed = holds.all().stream().mapToLong(Hold::logAfter).min().orElse(Long.MAX_VALUE);
    Wave wave = releases.wave();
    boolean moving = wave != null && !wave.held() && !wave.paused();
    for (Published version : releases.history().inService()) {
      needed = Math.min(needed, position(version.snapshot()));
      // A rollout that stands still may do so for ever, so its deltas are left to age out.
      if (moving && version.status() == Status.ROLLING) {
        for (Transfer delta : version.deltas()) {
          needed = Math.min(needed, delta.position());
        }
      }
    }
    // The previous version can be restored for one retention period after it was replaced.
    return Math.min(
        needed,
        releases
            .history()
            .newest(version -> version.status() == Status.RETIRED)
            .filter(version -> version.statusMillis() > oldMillis)
            .map(version -> position(version.snapshot()))
            .orElse(Long.MAX_VALUE));
  }

  private static long position(@Nullable Transfer snapshot) {
    return snapshot == null ? Long.MAX_VALUE : snapshot.position();
  }

  private static VersionHistory trim(VersionHistory history, long logAfter, long smallDeltas) {
    var trimmed = new ArrayList<Published>();
    int retired = 0;
    int withdrawn = 0;
    long spareBytes = history.live().map(Published::snapshot).map(Transfer::bytes).orElse(0L);
    for (Published version : history.all().reversed()) {
      boolean keepSnapshot = position(version.snapshot()) >= logAfter;
      boolean keepDeltas = !version.status().stopped();
      if (version.status() == Status.RETIRED) {
        keepSnapshot &= ++retired <= RESTORABLE;
        spareBytes -= version.deltasAndLink().stream().mapToLong(Transfer::bytes).sum();
        keepDeltas = retired <= CHAINED || (retired <= smallDeltas && spareBytes > 0);
      } else if (version.status() == Status.WITHDRAWN) {
        keepSnapshot &= ++withdrawn == 1 && retired < RESTORABLE;
      }
      List<Transfer> all =
          version.status() == Status.RETIRED ? version.deltasAndLink() : version.deltas();
      List<Transfer> deltas =
          keepDeltas
              ? all.stream().filter(delta -> delta.position() >= logAfter).toList()
              : List.of();
      trimmed.add(version.with(keepSnapshot ? version.chain() : null, deltas));
    }
    return new VersionHistory(List.copyOf(trimmed.reversed()));
  }

  /** Only a build that lacks changes from before some edits needs them, and so needs that log. */
  private static VersionHistory trimEdits(VersionHistory history, long logAfter, long oldMillis) {
    var trimmed = new ArrayList<Published>();
    long oldBytes = 0;
    for (Published version : history.all().reversed()) {
      Basis basis = version.terms().basis();
      Transfer edits = version.terms().edits();
      oldBytes += edits != null && version.publishedMillis() < oldMillis ? edits.bytes() : 0;
      boolean ends = edits != null && (edits.position() < logAfter || oldBytes > OLD_EDITS_BYTES);
      trimmed.add(basis != null && ends ? version.with(basis.withEdits(null)) : version);
    }
    return new VersionHistory(List.copyOf(trimmed.reversed()));
  }
}
