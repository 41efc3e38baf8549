package io.tidemark.publish.build;

import io.tidemark.core.version.ChunkId;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.merge.Findings;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rolls a build and its bases forward to a position, and writes its snapshot and a delta from each
 * that is not hopeless.
 */
record SnapshotTask(
    int piece, Order order, List<Order.Base> bases, Set<Long> hopeless, long position)
    implements Task<SnapshotTask.News> {
  /** An instalment of the snapshot and whether it is of a rewrite, or last the yield. */
  record News(@Nullable ChunkId instalment, boolean rewrite, @Nullable Yield end) {}

  @Override
  public void run(Share share, RowSite site, Job job, Consumer<News> results) throws IOException {
    Plan plan = share.plan(order, site, job);
    var inputs = new ArrayList<>(List.of(new Build.Input(plan.rows(), plan.seam().stamp())));
    bases.forEach(
        base -> inputs.add(new Build.Input(share.rowsOf(base), Stamp.at(base.position()))));
    var erased = ErasedRows.at(position, plan.restores() ? plan.seam().first() : 0, site, job);
    long dropped = site.catalog().logAfter();
    boolean goesByLog =
        bases.isEmpty()
            && (erased.any()
                || (plan.seam().stamp().offsets() != null && site.sources().hasDeadlines()));
    long first = goesByLog ? dropped : plan.logAfter(erased, dropped);
    long after = bases.stream().mapToLong(Order.Base::position).reduce(first, Math::min);
    Piece own = share.start(piece, site, order.store());
    Yield end;
    try (Findings findings =
            own.findings(
                plan, erased, bases.isEmpty() ? 0 : bases.getFirst().version(), position, job);
        var fresh = new RollForward(site, after)) {
      var build = new Build(site, inputs, findings, own);
      IntStream.range(0, bases.size())
          .filter(i -> hopeless.contains(bases.get(i).version()))
          .forEach(i -> build.abandon(1 + i));
      List<Written> written =
          build.run(
              plan.log(fresh, position, job),
              job,
              (instalment, rewrite) -> results.accept(new News(instalment, rewrite, null)));
      end = new Yield(written, findings.found(), own.edits());
    }
    results.accept(new News(null, false, end));
  }
}
