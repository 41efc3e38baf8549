package io.tidemark.publish.past;

import io.tidemark.api.publish.Reverted;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.work.Job;
import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * A rollback gives its target every logged change, also those that were reverted since, as the
 * target's snapshot may hold them already. One that is meant for a build must not do so unasked.
 */
public record UndoneReverts(BuildSite site, LongSupplier unixMillis) {
  /** Refuses a rollback that would take back a revert which went live, and change the builds. */
  public void check(long target) {
    VersionHistory history = site.versions().history();
    long live = history.live().map(Published::number).orElse(0L);
    long latest = history.latest().map(Published::number).orElse(0L);
    List<Published> kept = VoidChanges.revertsIn(target, history);
    List<Published> undone =
        VoidChanges.revertsIn(live, history).reversed().stream()
            .filter(revert -> !kept.contains(revert))
            .toList();
    if (undone.isEmpty() || builds(target, history).equals(builds(latest, history))) {
      return;
    }
    try (var past = HeldPast.all(site, unixMillis, new Job())) {
      throw new NotAllowedException(
          "undoes_revert",
          "going back to version %d also brings back changes that were reverted since. To do so add --undo-reverts, and once it is live take them back again: %s"
              .formatted(
                  target,
                  undone.stream()
                      .map(revert -> repeat(revert, past.times()))
                      .collect(Collectors.joining("; "))));
    }
  }

  private static List<Published> builds(long version, VersionHistory history) {
    return history.ancestry(version).stream()
        .filter(build -> !VoidChanges.isRevert(build))
        .toList();
  }

  private static String repeat(Published revert, Times times) {
    Reverted changes = VoidChanges.of(revert);
    if (changes.after() < times.eras().getFirst().position()) {
      return "the revert of version %d cannot be repeated, as its changes are older than the kept past"
          .formatted(revert.number());
    }
    return "`tidemark revert --writer '%s' --since %s --until %s%s --wait`"
        .formatted(
            changes.writer().replace("'", "'\\''"),
            Instant.ofEpochSecond(times.savedAt(changes.after() + 1)),
            Instant.ofEpochSecond(times.savedAt(changes.through())),
            changes.overBuilds() ? " --over-builds" : "");
  }
}
