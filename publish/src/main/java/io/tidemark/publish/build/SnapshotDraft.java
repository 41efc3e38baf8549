package io.tidemark.publish.build;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.SmallRows;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.publish.merge.Found;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A draft with a snapshot of its own, and a delta from each base where that pays. */
final class SnapshotDraft implements Draft {
  private final Crew crew;
  private final Job job;
  private final Pieces pieces;
  private final Committer committer;

  /** What the snapshot leads to, and then the delta from each base. */
  private final List<Manifest.Table> tables = new ArrayList<>();

  /**
   * Rolls the rows forward to a recent position, and writes the snapshot and the deltas, but for
   * those from the {@code hopeless} bases.
   */
  static Draft build(Crew crew, Order order, List<Long> bases, Set<Long> hopeless, Job job) {
    var draft = new SnapshotDraft(crew, job);
    var states = new ArrayList<Pinned>();
    try {
      job.report("waiting for the live table", 0);
      var pinned = new ArrayList<Order.Base>();
      for (long base : bases) {
        states.add(crew.pin(base, 0, job));
        pinned.add(Order.Base.of(base, states.getLast()));
      }
      // Past the stamp and every base, so each of them only ever rolls forward.
      draft.write(order, pinned, hopeless, job.await(crew.site().versions().sync()));
      return draft;
    } catch (RuntimeException | Error e) {
      draft.close();
      throw e;
    } finally {
      states.forEach(Pinned::close);
    }
  }

  private SnapshotDraft(Crew crew, Job job) {
    this.crew = crew;
    this.job = job;
    pieces = new Pieces(crew, job);
    committer = Committer.ofBuild(crew.site(), job);
  }

  private void write(Order order, List<Order.Base> bases, Set<Long> hopeless, long position) {
    crew.each(
        new SnapshotTask(pieces.id, order, bases, hopeless, position),
        job,
        news -> {
          Optional.ofNullable(news.instalment())
              .ifPresent(instalment -> committer.sendAhead(instalment, news.rewrite()));
          Optional.ofNullable(news.end()).ifPresent(pieces::add);
        });
    Stream.concat(Stream.of(0L), bases.stream().map(Order.Base::version))
        .forEach(base ->
            tables.add(totals().describe(order.number(), base, position, crew.site(), job)));
  }

  private BuildTotals totals() {
    return pieces.output(0).totals();
  }

  /** Whether a delta is whole, and small enough to publish. */
  private boolean pays(int index) {
    return pieces.output(index).whole()
        && pieces.output(index).bytes() <= Build.MAX_DELTA * pieces.output(0).bytes();
  }

  @Override
  public Found found() {
    return pieces.found();
  }

  @Override
  public Measures measures() {
    long position = tables.getFirst().position();
    var snapshot = new Manifest(tables.getFirst(), pieces.output(0).chunks());
    long compact = Footprint.compactBytes(snapshot);
    if (tables.size() == 1) {
      Difference all = pieces.output(0).difference();
      return new Measures(
          position,
          totals(),
          BuildTotals.ZERO,
          all,
          snapshot.bytes(),
          0,
          compact,
          0,
          SmallRows.in(snapshot));
    }
    Written delta = pieces.output(1);
    return new Measures(
        position,
        totals(),
        delta.totals(),
        delta.difference(),
        snapshot.bytes(),
        pays(1) ? delta.bytes() : 0,
        compact,
        // By a sample, as the base's rows may be of quite another kind.
        Math.round(delta.totals().bytes() * delta.compactShare()),
        SmallRows.in(snapshot));
  }

  @Override
  public Published commit(Terms terms, @Nullable Premises premises) throws IOException {
    Cursors cursors = committer.cursorsAfter(terms, premises);
    var transfers = new ArrayList<Transfer>();
    for (int i = 0; i < tables.size(); i++) {
      if (i == 0 || pays(i)) {
        transfers.add(pieces.finish(i, tables.get(i), cursors));
      }
    }
    Manifest.Table table = tables.getFirst();
    var version =
        new NewVersion(
            table.version(),
            transfers.getFirst(),
            List.copyOf(transfers.subList(1, transfers.size())),
            table.rows(),
            table.rowBytes(),
            terms,
            terms.rollbackOf() == 0 ? 0 : table.position(),
            null);
    version = pieces.withEdits(version, tables.size() > 1 ? tables.get(1) : null, cursors);
    committer.replicate(version);
    crew.dismiss();
    job.report("loading it at the leader", 0);
    job.awaitTable(
        crew.site().versions().preload(table.version(), table.position()), table.rowBytes());
    return committer.commit(version, premises);
  }

  @Override
  public void close() {
    committer.close();
    pieces.close();
  }
}
