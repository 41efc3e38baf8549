package io.tidemark.publish.build;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Cursors;
import io.tidemark.core.Manifest;
import io.tidemark.origin.control.Entrance;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RefusedException;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A version that has been built but not committed. Closing it first leaves nothing behind. */
public final class Draft implements AutoCloseable {
  private final BuildSite site;
  private final Job job;
  private final long number;
  private final List<Long> bases;
  private final long position;
  private final Build build;
  private final PrefetchAnnouncer announcer;
  private final List<Manifest> manifests = new ArrayList<>();

  /**
   * What to build: some rows, where they stand in the log, and the versions to compare with.
   *
   * @param sorted the log since the seam, as far as the caller has sorted it already
   */
  public record Plan(
      long number,
      RowSource rows,
      Seam seam,
      List<Long> bases,
      boolean store,
      @Nullable RollForward sorted) {}

  /** Rolls the rows forward to a recent position, and writes the snapshot and the deltas. */
  public static Draft build(BuildSite site, Plan plan, Job job) throws IOException {
    var scans = new ArrayList<Scan>();
    try {
      job.report("waiting for the live table", 0);
      for (long base : plan.bases()) {
        scans.add(job.await(site.versions().scan(base), Scan::close));
      }
      // Past the stamp and every scan, so each of them only ever rolls forward.
      long position = job.await(site.versions().sync());
      return new Draft(site, plan, scans, position, job);
    } finally {
      scans.forEach(Scan::close);
    }
  }

  private Draft(BuildSite site, Plan plan, List<Scan> scans, long position, Job job)
      throws IOException {
    this.site = site;
    this.job = job;
    this.position = position;
    number = plan.number();
    bases = plan.bases();
    var inputs = new ArrayList<>(List.of(new Build.Input(plan.rows(), plan.seam().stamp())));
    scans.forEach(
        scan -> inputs.add(new Build.Input(new ScannedRows(scan), Stamp.at(scan.position()))));
    // A version's snapshot was corrected when it was built.
    long settled = plan.rows() instanceof StoredSnapshot ? plan.seam().stamp().at() : 0;
    var erased = ErasedRows.at(position, settled, site, job);
    long logAfter = site.catalog().logAfter();
    // A seam leaves out erasures that have no source. One that was lifted is in the log alone.
    boolean lifted =
        plan.seam().stamp().offsets() != null
            && erased.anyLiftedAfter(Math.max(logAfter, plan.seam().stamp().at()));
    long first = lifted || (scans.isEmpty() && erased.any()) ? logAfter : plan.seam().first();
    long after = scans.stream().mapToLong(Scan::position).reduce(first, Math::min);
    long chain =
        Chains.at(position, site, job)
            .orElseThrow(
                () -> new IllegalStateException("this origin's log lacks position " + position));
    build = new Build(inputs, erased, plan.store() ? site.chunks() : null);
    RollForward sorted = plan.sorted();
    announcer = new PrefetchAnnouncer(site.versions());
    try (var fresh = new RollForward(site, after)) {
      RollForward log = sorted != null && sorted.suits(after, position) ? sorted : fresh;
      log.extend(position, job);
      DiskBudget room = DiskBudget.now(site);
      build.run(log, site.workers(), room, job, announcer::add);
      UUID logId = site.catalog().logId();
      BuildTotals totals = totals();
      for (int i = 0; i < inputs.size(); i++) {
        long base = i == 0 ? 0 : bases.get(i - 1);
        var table =
            new Manifest.Table(
                logId,
                number,
                base,
                position,
                chain,
                totals.digest(),
                totals.rows(),
                totals.bytes());
        manifests.add(build.output(i).manifest(table));
      }
      room.check(manifests.stream().mapToLong(Manifest::bytes).sum());
    } catch (IOException | RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  public long position() {
    return position;
  }

  public long givenRows() {
    return build.givenRows();
  }

  /** See {@link Build#newlyOverfull()}. */
  public byte @Nullable [] newlyOverfull() {
    return build.newlyOverfull();
  }

  /** See {@link Build#misfit()}. */
  public @Nullable String misfit() {
    return build.misfit();
  }

  public BuildTotals totals() {
    return build.totals(0);
  }

  public BuildTotals totalsOf(long base) {
    return build.totals(indexOf(base));
  }

  public Difference differenceFrom(long base) {
    return build.difference(indexOf(base));
  }

  /** What the new version's rows take as a node holds them. */
  long compactBytes() {
    return manifests.getFirst().chunks().stream().mapToLong(Manifest.Chunk::rawBytes).sum();
  }

  /** What some of the new version's rows take as a node holds them, at the rate of all. */
  long compact(long rowBytes) {
    return Math.round((double) rowBytes * compactBytes() / Math.max(1, totals().bytes()));
  }

  /** As {@link #compactBytes}, by a sample: the base's rows may be of quite another kind. */
  long compactBytesOf(long base) {
    return Math.round(totalsOf(base).bytes() * build.compactShare(indexOf(base)));
  }

  long snapshotBytes() {
    return manifests.getFirst().bytes();
  }

  /** 0 if there is no delta from this base, as it would be too large. */
  long deltaBytes(long base) {
    return build.pays(indexOf(base)) ? manifests.get(indexOf(base)).bytes() : 0;
  }

  private int indexOf(long base) {
    return 1 + Objects.checkIndex(bases.indexOf(base), bases.size());
  }

  /** Makes the chunks durable on a majority, and publishes the version on its caller's word. */
  public Published commit(Terms terms, @Nullable Premises premises) throws IOException {
    job.report("syncing its chunks", 0);
    // A subscriber can be backed up as soon as it serves the table, before any batch tells of it.
    VersionHistory history = site.versions().history();
    Cursors cursors =
        site.sources()
            .cursorsAfter(gate -> new Entrance(history, gate).admit(terms, premises))
            .withBuilt(site.sources().builtMillis(terms.rollbackOf()) - terms.ageMillis());
    var transfers = new ArrayList<Transfer>();
    for (int i = 0; i < manifests.size(); i++) {
      var manifest = new Manifest(manifests.get(i).table(), manifests.get(i).chunks(), cursors);
      if (i == 0 || build.pays(i)) {
        long base = Objects.requireNonNull(manifest.table()).base();
        transfers.add(
            new Transfer(build.output(i).finish(manifest), base, position, manifest.bytes()));
      }
    }
    job.report("copying it to a majority", 0);
    job.await(announcer.replicate(transfers.stream().map(Transfer::manifest).toList()));
    job.report("loading it at the leader", 0);
    job.await(site.versions().preload(number, position));
    job.report("committing", 0);
    List<Transfer> deltas = List.copyOf(transfers.subList(1, transfers.size()));
    var version =
        new NewVersion(
            number, transfers.getFirst(), deltas, totals().rows(), totals().bytes(), terms);
    while (true) {
      String ticket = job.awaitConsent();
      try {
        return job.await(site.versions().commit(version, premises, ticket));
      } catch (RefusedException e) {
        // A caller that is still there can open another.
        if (ticket == null || !e.code().equals(Proposal.Ticketed.LATE.reason().code())) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    announcer.close();
    build.close();
  }
}
