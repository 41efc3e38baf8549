package io.tidemark.publish;

import io.tidemark.origin.control.Hold;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.upload.Baseline;
import io.tidemark.publish.work.Job;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The prints of the latest cut that a job has announced here, which are worked out while that job
 * runs. They go when the cut does, as they hold its keys and chunks. Thread-safe.
 */
public final class Preparation implements Closeable {
  private record Prepared(Hold cut, Baseline baseline) {}

  private final BuildSite site;
  private @Nullable Prepared prepared;

  public Preparation(BuildSite site) {
    this.site = site;
  }

  /** Starts on a cut, in place of the one before. */
  public void start(Hold cut) throws IOException {
    // Which server of a placed table builds a group is settled only when the publish starts.
    Baseline baseline =
        site.remote().isPlaced()
            ? null
            : Baseline.start(site, cut.position(), /* withLines= */ true, new Job());
    if (baseline != null) {
      baseline.want();
    }
    replace(_ -> true, baseline == null ? null : new Prepared(cut, baseline));
  }

  /** Whether a build of the cut with this name would find its prints here. */
  public synchronized boolean has(@Nullable String cut) {
    return prepared != null && prepared.cut().name().equals(cut);
  }

  /** Whether all of them are ready. */
  public synchronized boolean isDone(@Nullable String cut) {
    return prepared != null && has(cut) && prepared.baseline().isWhole();
  }

  /** The caller closes it. Null unless it {@link #has} the cut. */
  public synchronized @Nullable Baseline share(@Nullable String cut) {
    return prepared != null && has(cut) ? prepared.baseline().share() : null;
  }

  /** For a chore to call often. It may wait for the disk. */
  public void dropIfEnded() throws IOException {
    replace(
        cut -> site.versions().holds().stream().noneMatch(hold -> hold.name().equals(cut.name())),
        null);
  }

  private void replace(Predicate<Hold> ended, @Nullable Prepared next) throws IOException {
    Prepared old;
    synchronized (this) {
      old = prepared;
      if (old != null && !ended.test(old.cut())) {
        return;
      }
      prepared = next;
    }
    if (old != null) {
      old.baseline().close();
    }
  }

  @Override
  public void close() throws IOException {
    replace(_ -> true, null);
  }
}
