package io.tidemark.publish.build;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.SmallRows;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.merge.Found;
import io.tidemark.publish.roll.StoredChunks;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A draft with no snapshot: a delta that extends its base's chain, and costs what has changed. */
final class ChainDraft implements Draft {
  private static final Logger LOG = LoggerFactory.getLogger(ChainDraft.class);

  /** Past this share of the rows or bytes, staging a delta is slower than loading a snapshot. */
  private static final double MAX_SHARE = 0.25;

  private final BuildSite site;
  private final Crew crew;
  private final Order order;
  private final Job job;
  private final VersionChain chain;
  private final Manifest snapshot;

  /** The link, and then the deltas from halted versions. */
  private final List<Delta> deltas = new ArrayList<>();

  /**
   * Null if the version needs a snapshot. {@code onHopeless} then hears of a base from which no
   * delta pays.
   */
  static @Nullable Draft build(
      Crew crew, Log log, Order order, List<Long> bases, LongConsumer onHopeless, Job job) {
    BuildSite site = crew.site();
    Published base =
        bases.isEmpty() ? null : site.versions().history().get(bases.getFirst()).orElse(null);
    // Behind a queue the origins stage nothing before its commit, so no witness could check it.
    if (base == null
        || base.chain() == null
        || base.status() == Published.Status.QUEUED
        || !site.versions().canExtend(base.number())) {
      return null;
    }
    Manifest snapshot;
    try {
      snapshot = StoredChunks.manifest(site, base.chain().snapshot().manifest(), job);
    } catch (RuntimeException e) {
      LOG.debug("the base's snapshot cannot be read, and a new one is the cure", e);
      return null;
    }
    var draft = new ChainDraft(crew, order, base.chain(), snapshot, job);
    boolean pays = false;
    try {
      pays = draft.write(log, bases, base.rows());
      if (!pays && draft.deltas.getFirst().isHopeless(snapshot.bytes())) {
        onHopeless.accept(base.number());
      }
      return pays ? draft : null;
    } finally {
      if (!pays) {
        draft.close();
      }
    }
  }

  private ChainDraft(Crew crew, Order order, VersionChain chain, Manifest snapshot, Job job) {
    this.crew = crew;
    site = crew.site();
    this.order = order;
    this.chain = chain;
    this.snapshot = snapshot;
    this.job = job;
  }

  private boolean write(Log log, List<Long> bases, long baseRows) {
    deltas.add(new Delta(crew, bases.getFirst(), job));
    var limit =
        new DeltaTask.Limit(
            (long) (MAX_SHARE * snapshot.bytes()),
            (long) (MAX_SHARE * baseRows),
            /* optional= */ false);
    if (!deltas.getFirst().run(log, order, limit, order.store())) {
      return false;
    }
    for (long halted : bases.subList(1, bases.size())) {
      deltas.add(new Delta(crew, halted, job));
      if (!deltas.getLast().run(log, order, DeltaTask.Limit.beside(chain), false)
          || found().fittedToBase()
          || deltas.getLast().pieces.found().fittedToBase()) {
        deltas.removeLast().close();
      }
    }
    return true;
  }

  @Override
  public Found found() {
    return deltas.getFirst().pieces.found();
  }

  @Override
  public Measures measures() {
    Delta link = deltas.getFirst();
    double compact =
        (double) Footprint.compactBytes(snapshot)
            / Math.max(1, Objects.requireNonNull(snapshot.table()).rowBytes());
    return new Measures(
        link.position(),
        link.totals(),
        link.baseTotals(),
        link.difference(),
        chain.bytes() + link.bytes(),
        link.bytes(),
        Math.round(compact * link.totals().bytes()),
        Math.round(compact * link.baseTotals().bytes()),
        SmallRows.in(snapshot));
  }

  @Override
  public Published commit(Terms terms, @Nullable Premises premises) throws IOException {
    try (var committer = Committer.ofBuild(site, job)) {
      Cursors cursors = committer.cursorsAfter(terms, premises);
      var transfers = new ArrayList<Transfer>();
      for (Delta delta : deltas) {
        transfers.add(delta.finish(cursors));
      }
      BuildTotals totals = deltas.getFirst().totals();
      var version =
          new NewVersion(
              order.number(),
              transfers.getFirst(),
              transfers,
              totals.rows(),
              totals.bytes(),
              terms);
      version = deltas.getFirst().pieces.withEdits(version, deltas.getFirst().table(), cursors);
      committer.replicate(version);
      job.report("staging it at a majority", 0);
      Versions.Staged staged = awaitStaged(version);
      Digest expected = expected(staged);
      if (!expected.equals(staged.next().digest())) {
        LOG.error("the origins have staged {}, but its rows add up to {}", staged.next(), expected);
        committer.withdraw();
        throw new IOException("nothing was published: the delta does not lead to the build's rows");
      }
      crew.dismiss();
      return committer.commit(version.witnessed(staged.next()), premises);
    }
  }

  private Versions.Staged awaitStaged(NewVersion version) {
    var staged = site.versions().staged(version.number(), version.link());
    try {
      return job.awaitTable(staged, version.rowBytes());
    } finally {
      staged.cancel(false);
    }
  }

  private Digest expected(Versions.Staged staged) {
    Delta link = deltas.getFirst();
    return staged
        .base()
        .plus(link.totals().minus(link.baseTotals()).digest())
        .plus(link.gainUpTo(staged.next().position()));
  }

  @Override
  public void close() {
    deltas.forEach(Delta::close);
  }
}
