package io.tidemark.publish.build;

import io.tidemark.core.version.VersionChain;
import io.tidemark.publish.merge.Divergence;
import io.tidemark.publish.merge.Findings;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a delta from a base, at the base's position.
 *
 * @param witnessed whether to keep a {@link Witness} of it
 */
record DeltaTask(int piece, Order order, Order.Base base, Limit limit, boolean witnessed)
    implements Task<DeltaTask.News> {
  /**
   * What a whole delta is likely to come to.
   *
   * @param replacedRows those of the base that it changes or removes
   * @param gainedBytes the new version's excess over the base, as text
   */
  record Trend(long bytes, long replacedRows, long gainedBytes) {}

  /** With no end, the word that the other shares had better start too. */
  record News(@Nullable Yield end, @Nullable Trend trend) {}

  /**
   * The most that the whole delta may take as it travels, and the most rows that it may name.
   *
   * @param optional whether the version can do without it, and so does if the disks lack the room
   */
  record Limit(long bytes, long rows, boolean optional) {
    /** For a delta that only spares some hosts this chain. */
    static Limit beside(VersionChain chain) {
      return new Limit(
          (long) (Build.MAX_DELTA * chain.bytes()), Long.MAX_VALUE, /* optional= */ true);
    }
  }

  @Override
  public void run(Share share, RowSite site, Job job, Consumer<News> results) throws IOException {
    Plan plan = share.plan(order, site, job);
    if (plan.isChangedOnly()) {
      results.accept(new News(null, null));
    }
    Plan.Kin kin = Objects.requireNonNullElse(plan.kin(), new Plan.Kin(0, null));
    long position = base.position();
    ErasedRows erased = plan.restores() ? ErasedRows.NONE : ErasedRows.at(position, site, job);
    long after = plan.logAfter(erased, site.catalog().logAfter());
    Piece own = share.start(piece, site, order.store());
    News end;
    try (var divergence = new Divergence(site, kin.version(), base.version(), job);
        var fresh =
            new RollForward(
                site, Math.min(after, Objects.requireNonNullElse(kin.position(), after)));
        Findings findings = own.findings(plan, erased, base.version(), position, job)) {
      var pass = new DeltaPass(site, plan, limit, findings, own, job);
      Written delta =
          pass.run(
              share.rowsOf(base),
              position,
              divergence,
              plan.log(fresh, position, job),
              witnessed ? own.witness() : null,
              () -> results.accept(new News(null, null)));
      end = new News(new Yield(List.of(delta), findings.found(), own.edits()), pass.trend());
    }
    results.accept(end);
  }
}
