package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.version.Manifest;
import io.tidemark.stream.Feed;

/**
 * Says how far a table that nobody can read yet may be replayed while it is still a stage, which is
 * several times quicker. {@link Served} takes over wherever the log has more to tell than rows:
 * near the head, where ticks and digests are checked, and wherever histories may part.
 */
final class Headway {
  private Headway() {}

  /** The position to which the stage of this step may go from where it stands. */
  static long from(
      long position, ReplicaParts parts, LastServed lastServed, Step step, Manifest.Table to) {
    Feed feed = parts.feed();
    Catalog catalog = feed.catalog();
    boolean unread =
        !parts.table().loaded()
            || (parts.state().emptied()
                && !parts.served().foreign()
                && to.version() > parts.table().version()
                && position > parts.table().position());
    if (!unread
        || !step.whole()
        || parts.damage().lacksGroups()
        || catalog == null
        || !catalog.logId().equals(to.logId())
        || (parts.served().goesByCatalog() && catalog.hasLost(to.version(), step.commit()))
        || lastServed.steps().stream().anyMatch(noted -> noted.isLostIn(catalog))) {
      return position;
    }
    boolean ownLogOnly =
        step.kind() == Step.Kind.CHECKPOINT && !logIsTheOnlyWay(parts, catalog, to);
    long end = ownLogOnly ? feed.heldThrough(position) : feed.head();
    // See Planner.followThrough.
    long link =
        catalog.versions().stream()
            .filter(version -> version.chain() == null)
            .flatMap(version -> version.deltas().stream())
            .filter(delta -> delta.base() == to.version() && delta.position() >= position)
            .mapToLong(Catalog.Transfer::position)
            .reduce(Long.MAX_VALUE, Math::min);
    return Math.max(position, Math.min(link, end) - parts.settings().passFromChanges());
  }

  /** Nothing is planned while a checkpoint loads, so it fetches only log that any plan would. */
  private static boolean logIsTheOnlyWay(ReplicaParts parts, Catalog catalog, Manifest.Table to) {
    long held = parts.feed().heldThrough(to.position());
    return parts.recentTick() != null
        && catalog.rollout() == null
        && catalog.live() == to.version()
        && catalog
            .version(to.version())
            .map(Catalog.Version::chain)
            .filter(chain -> chain.snapshot().position() <= held)
            .isPresent();
  }
}
