package io.tidemark.publish.build;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Cursors;
import io.tidemark.core.Footprint;
import io.tidemark.core.Manifest;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A draft with a snapshot of its own, and a delta from each base where that pays. */
final class SnapshotDraft implements Draft {
  private final BuildSite site;
  private final Job job;
  private final long number;
  private final long position;
  private final Findings findings;
  private final Build build;
  private final Committer committer;
  private final DiskBudget room;

  /** The snapshot's, and then that of the delta from each base. */
  private final List<Manifest> manifests = new ArrayList<>();

  /** Rolls the rows forward to a recent position, and writes the snapshot and the deltas. */
  static Draft build(BuildSite site, Plan plan, List<Long> bases, Job job) throws IOException {
    var scans = new ArrayList<Scan>();
    try {
      job.report("waiting for the live table", 0);
      for (long base : bases) {
        scans.add(job.await(site.versions().scan(base, 0), Scan::close));
      }
      // Past the stamp and every scan, so each of them only ever rolls forward.
      long position = job.await(site.versions().sync());
      return new SnapshotDraft(site, plan, bases, scans, position, job);
    } finally {
      scans.forEach(Scan::close);
    }
  }

  private SnapshotDraft(
      BuildSite site, Plan plan, List<Long> bases, List<Scan> scans, long position, Job job)
      throws IOException {
    this.site = site;
    this.job = job;
    this.position = position;
    number = plan.number();
    var inputs = new ArrayList<>(List.of(new Build.Input(plan.rows(), plan.seam().stamp())));
    scans.forEach(
        scan -> inputs.add(new Build.Input(new ScannedRows(scan), Stamp.at(scan.position()))));
    var erased = ErasedRows.at(position, plan.restores() ? plan.seam().first() : 0, site, job);
    long dropped = site.catalog().logAfter();
    boolean goesByLog =
        scans.isEmpty()
            && (erased.any()
                || (plan.seam().stamp().offsets() != null
                    && site.sources().cursors().hasDeadlines()));
    long first = goesByLog ? dropped : plan.logAfter(erased, dropped);
    long after = scans.stream().mapToLong(Scan::position).reduce(first, Math::min);
    findings =
        new Findings(site, plan, erased, bases.isEmpty() ? 0 : bases.getFirst(), position, job);
    build = new Build(inputs, findings, plan.store() ? site.chunks() : null);
    committer = new Committer(site, job);
    room = new DiskBudget(site, plan.store());
    try (findings;
        var fresh = new RollForward(site, after)) {
      RollForward log = plan.log(fresh, position, job);
      build.run(log, site.workers(), room, job, committer::sendAhead);
      for (int i = 0; i < inputs.size(); i++) {
        long base = i == 0 ? 0 : bases.get(i - 1);
        manifests.add(
            build.output(i).manifest(build.totals(0).describe(number, base, position, site, job)));
      }
      room.check(manifests.stream().mapToLong(Manifest::bytes).sum());
    } catch (IOException | RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  @Override
  public Findings findings() {
    return findings;
  }

  @Override
  public Measures measures() {
    BuildTotals totals = build.totals(0);
    Manifest snapshot = manifests.getFirst();
    long compact = Footprint.compactBytes(snapshot);
    if (manifests.size() == 1) {
      var all = new Difference(totals.rows(), 0, 0, totals.bytes());
      return new Measures(position, totals, BuildTotals.ZERO, all, snapshot.bytes(), 0, compact, 0);
    }
    return new Measures(
        position,
        totals,
        build.totals(1),
        build.difference(1),
        snapshot.bytes(),
        build.pays(1) ? manifests.get(1).bytes() : 0,
        compact,
        // By a sample, as the base's rows may be of quite another kind.
        Math.round(build.totals(1).bytes() * build.compactShare(1)));
  }

  @Override
  public Published commit(Terms terms, @Nullable Premises premises) throws IOException {
    Cursors cursors = committer.cursorsAfter(terms, premises);
    var transfers = new ArrayList<Transfer>();
    for (int i = 0; i < manifests.size(); i++) {
      if (i == 0 || build.pays(i)) {
        transfers.add(build.output(i).finish(manifests.get(i), cursors));
      }
    }
    List<Transfer> deltas = List.copyOf(transfers.subList(1, transfers.size()));
    BuildTotals totals = build.totals(0);
    var version =
        new NewVersion(
            number,
            transfers.getFirst(),
            deltas,
            totals.rows(),
            totals.bytes(),
            terms,
            terms.rollbackOf() == 0 ? 0 : position,
            null);
    Edits edits = findings.edits();
    version = edits == null ? version : edits.finish(version, manifests.get(1));
    room.keep();
    committer.replicate(version);
    job.report("loading it at the leader", 0);
    job.awaitTable(site.versions().preload(number, position), totals.bytes());
    return committer.commit(version, premises);
  }

  @Override
  public void close() {
    room.close();
    committer.close();
    build.close();
    Optional.ofNullable(findings.edits()).ifPresent(Edits::close);
  }
}
