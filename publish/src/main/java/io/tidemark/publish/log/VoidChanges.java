package io.tidemark.publish.log;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Batch;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.work.Job;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The changes that some reverts have taken back. The log still has them, and every stored table
 * takes them as it takes any other, so they are void only in the versions that descend from those
 * reverts. Safe on any thread.
 */
public final class VoidChanges {
  private final List<Suspects> all;

  /** Finds those after a position. {@code keys} takes theirs. */
  public VoidChanges(
      List<Published> reverts, long after, @Nullable KeyFilter keys, RowSite site, Job job) {
    all =
        reverts.stream()
            .map(VoidChanges::of)
            .filter(changes -> changes.through() > after)
            .map(changes -> new Suspects(changes, after, keys, site, job))
            .toList();
  }

  /** The reverts that stand in a version, newest first. */
  public static List<Published> revertsIn(long version, VersionHistory history) {
    return history.ancestry(version).stream().filter(VoidChanges::isRevert).toList();
  }

  public static boolean isRevert(Published version) {
    return version.terms().reverted() != null;
  }

  public static Reverted of(Published revert) {
    return Objects.requireNonNull(revert.terms().reverted());
  }

  /** The position up to which every direct write after this one is void; itself if none is. */
  public long pastDirectWrites(long after, Log log, Job job) {
    long[] end = {all.stream().mapToLong(changes -> changes.through).reduce(after, Math::max)};
    long reached = after;
    for (var batches = log.range(after, end[0]); reached < end[0]; job.check()) {
      Batch batch = batches.next();
      reached = batch.through();
      Placed.forEach(
          batch,
          write -> {
            for (int i = 0; write.axis().isEmpty() && i < write.count(); i++) {
              long position = write.position(i);
              if (position > after && !write.needsNoPlace(i) && !has(position)) {
                end[0] = Math.min(end[0], position - 1);
              }
            }
          });
    }
    return end[0];
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  public boolean has(long position) {
    for (Suspects changes : all) {
      if (changes.has(position)) {
        return true;
      }
    }
    return false;
  }
}
