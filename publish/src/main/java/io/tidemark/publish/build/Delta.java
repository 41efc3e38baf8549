package io.tidemark.publish.build;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Pinned;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One delta in the making, as the origin sees it. Closing it deletes what was not finished. */
final class Delta implements AutoCloseable {
  final long base;
  final Pieces pieces;

  private final Crew crew;
  private final Job job;
  private BuildTotals old = BuildTotals.ZERO;
  private Manifest.@Nullable Table table;
  private DeltaTask.@Nullable Trend trend;

  Delta(Crew crew, long base, Job job) {
    this.crew = crew;
    this.base = base;
    this.job = job;
    pieces = new Pieces(crew, job);
  }

  /** Builds it at a recent position, and says whether it has stayed within the limit. */
  boolean run(Log log, Order order, DeltaTask.Limit limit, boolean witnessed) {
    job.report("waiting for the live table", 0);
    long head = job.await(crew.site().versions().sync());
    long position;
    // The base's totals stand for all the rows that are not read, so its position is the delta's.
    try (Pinned state = crew.pin(base, head, job)) {
      position = state.position();
      old = new BuildTotals(state.rows(), state.rowBytes(), GroupDigests.ofShards(state.shards()));
      var task = new DeltaTask(pieces.id, order, Order.Base.of(base, state), limit, witnessed);
      // Each share would take as long as the whole to find that a rewrite is one.
      crew.eachAfterOne(
          log,
          task,
          job,
          news -> {
            Yield end = news.end();
            if (end != null) {
              pieces.add(end);
              trend = news.trend();
            }
            return end == null || written().whole();
          });
    }
    if (!written().whole() || bytes() > limit.bytes() || difference().rows() > limit.rows()) {
      return false;
    }
    table = totals().describe(order.number(), base, position, crew.site(), job);
    return true;
  }

  /**
   * Whether it is plain that no delta from this base pays beside a snapshot either. The base's
   * takes so much.
   */
  boolean isHopeless(long snapshotBytes) {
    DeltaTask.Trend seen = trend;
    double growth =
        seen == null ? 1 : Math.max(1, 1 + (double) seen.gainedBytes() / Math.max(1, old.bytes()));
    return seen != null
        && seen.replacedRows() > 0.9 * old.rows()
        && seen.bytes() > 1.2 * Build.MAX_DELTA * growth * snapshotBytes;
  }

  private Written written() {
    return pieces.output(0);
  }

  Manifest.Table table() {
    return Objects.requireNonNull(table);
  }

  long position() {
    return table().position();
  }

  BuildTotals totals() {
    return old.plus(written().totals());
  }

  BuildTotals baseTotals() {
    return old;
  }

  Difference difference() {
    return written().difference();
  }

  /** As it travels. */
  long bytes() {
    return written().bytes();
  }

  /** See {@link Witness#gain}. */
  Digest gainUpTo(long later) {
    return crew.sum(new Task.Gain(pieces.id, position(), later), job, Digest::plus);
  }

  /** Makes it durable where it was written. */
  Transfer finish(Cursors cursors) throws IOException {
    return pieces.finish(0, table(), cursors);
  }

  @Override
  public void close() {
    pieces.close();
  }
}
