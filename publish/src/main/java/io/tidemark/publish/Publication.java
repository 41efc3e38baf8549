package io.tidemark.publish;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.UploadNames;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Digest;
import io.tidemark.core.Limits;
import io.tidemark.core.Restriction;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RefusedException;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.audit.Rivals;
import io.tidemark.publish.audit.SeamAudit;
import io.tidemark.publish.audit.Verdict;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.build.Baseline;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.BuildTotals;
import io.tidemark.publish.build.Draft;
import io.tidemark.publish.build.ErasedRows;
import io.tidemark.publish.build.Findings;
import io.tidemark.publish.build.Job;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.build.Log;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.build.Plan;
import io.tidemark.publish.build.Received;
import io.tidemark.publish.build.Seam;
import io.tidemark.publish.build.SiftedLog;
import io.tidemark.publish.build.Spill;
import io.tidemark.publish.build.Stamp;
import io.tidemark.publish.build.UploadedRows;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One publish, from its stamp through its upload and checks to its commit. */
public final class Publication implements Closeable {
  /**
   * Another publish or a rollback may take the version's number, which the chunks' manifests name.
   */
  static final int ATTEMPTS = 3;

  /** Kept free beyond what the snapshot will take, so that a publish never stops writes. */
  private static final long SPARE_DISK_BYTES = 256 << 20;

  private final BuildSite site;
  private final PublishRequest request;
  private final Job job;
  private final LogLease lease;
  private final Received received;
  private final Seam.Known known;
  private final Application application;
  private final Groundwork groundwork;
  private final AtomicLong uploadedBytes = new AtomicLong();
  private final ReadWriteLock intake = new ReentrantReadWriteLock();
  private boolean interrupted;

  /** Refuses a stamp that cannot be used before any rows are sent. */
  public Publication(BuildSite site, PublishRequest request, Job job) throws IOException {
    this(site, request, job, () -> null, new Preparation(site));
  }

  /** {@code earlier} may hand over what {@link #interrupt} gave. It is not asked on a refusal. */
  public Publication(
      BuildSite site,
      PublishRequest request,
      Job job,
      Supplier<@Nullable Received> earlier,
      Preparation preparation)
      throws IOException {
    this.site = site;
    this.request = request;
    this.job = job;
    lease = new LogLease(site, job);
    try {
      // In this order, whatever a source sends later lies after the position that was checked.
      long head = job.await(site.versions().sync());
      Provenance.checkLog(request.logId(), site);
      Provenance.checkPoint(request.point(), site);
      Provenance.checkCut(request, site);
      Provenance.checkTyped(request, site.versions());
      Provenance.checkChain(request.at(), request.chain(), head, site);
      known = new Seam.Known(head, site.lastChanges().get());
      Map<String, Long> standing = site.sources().offsets();
      Seam.check(Stamp.of(request), lease.after(), head, standing);
      application = new Application(site, request, standing, job.sender());
      application.trial(head, null, job);
      application.checkBase(site.versions().history());
      Received kept = earlier.get();
      received = kept == null ? new Received(new Spill(site.scratch())) : kept;
      received.spill().startAgain();
      groundwork =
          new Groundwork(
              site,
              received,
              // Which keys a build of changed rows needs is known only once they have all come.
              request.changedOnly() ? 0 : head,
              own -> locate(head, own),
              position -> baseline(position, preparation));
    } catch (IOException | RuntimeException e) {
      lease.close();
      throw e;
    }
  }

  private @Nullable Baseline baseline(long position, Preparation preparation) throws IOException {
    if (request.changedOnly()) {
      return null;
    }
    Baseline prepared = preparation.share(request.cut());
    return prepared != null
        ? prepared
        : Baseline.start(site, position, /* withLines= */ false, job);
  }

  private Seam locate(long head, Job own) {
    long givenUp = DirectWrites.givenUp(request, site.versions().history());
    return Seam.locate(Stamp.of(request), site.log(), lease.after(), head, known, givenUp, own);
  }

  /**
   * The encoded {@link Fingerprints} of some partitions from this one on, or of none if none is
   * ready in time. Safe on any thread.
   */
  public byte[] prints(int partition, Duration patience) {
    return Fingerprints.encode(groundwork.prints(partition, patience));
  }

  /** Whether it has the rows of an earlier attempt. */
  public boolean resumes() {
    return received.spill().earlierRawBytes() > 0;
  }

  /** Takes one slice of an {@link UploadBlock}. Safe on any thread. */
  public void add(byte[] slice) throws IOException {
    long needed = 2 * uploadedBytes.addAndGet(slice.length) + SPARE_DISK_BYTES;
    if (site.scratch().toFile().getUsableSpace() < needed) {
      throw new IOException("this origin's disk has too little room for the build");
    }
    take(slice, received.spill()::append);
    checkLimit(received.spill().rawBytes());
  }

  private static void checkLimit(long rowBytes) {
    if (rowBytes > Limits.TABLE_BYTES) {
      throw new RefusedException(
          "table_too_large",
          "a table's rows may take at most %d GB: split it into several tables"
              .formatted(Limits.TABLE_BYTES / 1_000_000_000));
    }
  }

  /** Takes the next list of {@link UploadNames}. Safe on any thread. */
  public void addNames(byte[] list) throws IOException {
    take(list, received::addNames);
  }

  /** How many ids of names are in use, which an earlier attempt may have sent. */
  public int nameCount() {
    return received.nameCount();
  }

  private interface Taker {
    void take(byte[] bytes) throws IOException;
  }

  private void take(byte[] bytes, Taker taker) throws IOException {
    intake.readLock().lock();
    try {
      if (interrupted) {
        throw new IOException("this attempt has ended");
      }
      taker.take(bytes);
    } finally {
      intake.readLock().unlock();
    }
  }

  /** Ends the work, and gives up the rows that have come, for a retry. The caller closes them. */
  public Received interrupt() throws IOException {
    groundwork.close();
    intake.writeLock().lock();
    try {
      interrupted = true;
    } finally {
      intake.writeLock().unlock();
    }
    return received;
  }

  /** For the leading thread to call often while the rows arrive. */
  public void flush() throws IOException {
    received.spill().flush();
  }

  /**
   * Checks the build, and unless this is a dry run, publishes it.
   *
   * @param sent the sum of the hashes of what was sent
   * @param excess see {@link UploadBlock#excess}; null from a command of 0.4.1
   */
  public PublishResult finish(long sentRows, String sent, @Nullable String excess)
      throws IOException {
    Long expected = request.expectRows();
    if (expected != null && expected != sentRows) {
      throw new RefusedException(
          "unexpected_rows",
          "the table has %d rows, not the %d expected: a part may be missing"
              .formatted(sentRows, expected));
    }
    groundwork.finish(job);
    var rows =
        new UploadedRows(
            groundwork.known(),
            request.files(),
            sentRows,
            request.changedOnly(),
            excess == null ? null : Digest.parse(excess));
    String files = rows.ofRows(Digest.parse(sent), site.workers(), job).toString();
    long head = job.await(site.versions().sync());
    Seam seam = locate(head, job);
    var basis =
        new Basis(
            request.at(),
            request.offsets(),
            request.changedOnly() ? Basis.CHANGED_ONLY : seam.first(),
            files,
            request.ageMs() == null ? request.files().size() : 0,
            request.expectRows() != null,
            0,
            0,
            null);
    VersionHistory history = site.versions().history();

    Lineage lineage = lineage(seam, history);
    var rivals =
        new Rivals(
            seam,
            request.logId() != null,
            files,
            lineage.beforeKept(),
            site.versions().holds(),
            request.force());
    long audited = request.forces(Guess.SEAM) ? 0 : SeamAudit.NEAR;
    long from = Math.max(lease.after(), seam.first() - audited);
    Log log =
        request.changedOnly() ? SiftedLog.of(site, rows.mayKnow(), from, head, job) : site.log();
    // The audit is mostly one thread's work, so it runs beside the build.
    var auditJob = new Job();
    CompletableFuture<String> audit =
        CompletableFuture.supplyAsync(
            () ->
                request.forces(Guess.SEAM)
                    ? "forced"
                    : audit(rows, log, rivals, !lineage.kept().isEmpty(), head, auditJob),
            task -> Thread.ofPlatform().name("seam-audit").daemon().start(task));
    try {
      for (int attempt = 1; ; attempt++) {
        try {
          return build(rows, log, sentRows, seam, basis, audit);
        } catch (RefusedException e) {
          if (e.code().equals(Versions.TABLE_LOST)) {
            // If it was a kept build's edits, this names that build.
            lineage(seam, site.versions().history()).check(basis);
          }
          if (!e.code().equals("version_moved") || attempt == ATTEMPTS) {
            throw e;
          }
        }
      }
    } finally {
      auditJob.cancel();
      audit.handle((_, _) -> true).join();
    }
  }

  /**
   * The table from which the audit counts back. There is none while the live one lacks records that
   * the build has and the log never had.
   */
  private LiveRows anchor() {
    long live = site.versions().history().live().map(Published::number).orElse(0L);
    boolean lacking =
        request.offsets() != null
            && site.sources().cursors().sources().stream()
                .anyMatch(source -> !source.holders().include(live));
    return lacking ? (_, _, _, _) -> null : site.live();
  }

  private String audit(
      UploadedRows rows, Log log, Rivals rivals, boolean keeps, long head, Job own) {
    var erased = ErasedRows.at(head, site, own);
    Verdict verdict =
        new SeamAudit(log, anchor(), rows, erased.test(), site.workers(), own)
            .run(rivals, lease.after(), head);
    if (verdict.wrong()) {
      // That word would also drop the changes of the kept builds.
      throw new WrongStampException(
          verdict, keeps && verdict.guess() == Guess.OLDER ? Guess.SEAM : verdict.guess());
    }
    // The changes next to the stamp may all be to rows that were left out.
    return verdict.confirmed() && !request.changedOnly() ? "confirmed" : "could_not_tell";
  }

  private Lineage lineage(Seam seam, VersionHistory history) {
    Set<ChunkId> lost =
        history.all().stream()
            .flatMap(version -> Stream.ofNullable(version.terms().edits()))
            .map(edits -> edits.manifest())
            .filter(site.versions()::isLost)
            .collect(Collectors.toSet());
    return new Lineage(
        request,
        seam.reached(site.log(), lease.after()),
        seam.first(),
        history,
        site.versions().holds(),
        site.versions().tenures(),
        lost);
  }

  private PublishResult build(
      UploadedRows rows,
      Log log,
      long sentRows,
      Seam seam,
      Basis basis,
      CompletableFuture<String> audit)
      throws IOException {
    job.await(site.versions().sync());
    VersionHistory history = site.versions().history();
    long base = history.latest().map(Published::number).orElse(0L);
    application.checkBase(history);
    var lineage = lineage(seam, history);
    var descent =
        new Plan.Descent(
            lineage.kept(),
            request.ageMs() != null,
            request.expiredBy(),
            request.keepsLiveCounters());
    Baseline baseline = groundwork.known().baseline();
    Plan.Kin kin =
        request.changedOnly() ? new Plan.Kin(base, null) : baseline == null ? null : baseline.kin();
    var plan =
        new Plan(
            history.next(),
            rows,
            site.erasures().state().any() ? seam.pastErasures(site.log(), lease.after()) : seam,
            kin,
            /* restores= */ false,
            !request.dryRun(),
            groundwork.log(),
            descent);
    // Kept builds have keys of their own.
    BuildSite own = descent.kept().isEmpty() ? site.with(log) : site;
    try (Draft draft = Draft.build(own, plan, history.bases(false), job)) {
      BuildTotals arrived = rows.totals();
      if (arrived.rows() != sentRows) {
        throw new IOException(sentRows + " rows were sent, but " + arrived.rows() + " arrived");
      } else if (!rows.addUpTo(Digest.parse(basis.files()))) {
        throw new IOException("the rows that arrived are not those that were read");
      }
      // The upload does not show the rows that were sent as prints, or left as they are.
      checkLimit(draft.measures().totals().bytes());
      Restriction limit =
          Restriction.find(site.catalog().policy().restrictions(), Restriction.Kind.SIZE);
      // A table that another cluster has served is taken as it is.
      if (limit != null
          && request.ageMs() == null
          && draft.measures().growsPast(limit.maxBytes())) {
        throw new RefusedException(limit.kind().code(), limit.refusal());
      }
      byte[] overfull = draft.findings().newlyOverfull();
      if (overfull != null && !request.forces(Guess.SIZE)) {
        throw rows.tooLarge(overfull);
      }
      String misfit = draft.findings().misfit();
      if (misfit != null) {
        throw new RefusedException("change_does_not_fit", misfit);
      }
      if (!request.forces(Guess.WINDOW)) {
        checkWindows(draft.findings());
      }
      var likeness = new Likeness(draft.measures(), base);
      if (base != 0 && !request.forces(Guess.TABLE)) {
        likeness.checkKeys();
        likeness.checkNames(rows, site.live(), job);
      }
      job.report("auditing the seam", 0);
      String verdict = job.awaitWork(audit);
      if (!request.changedOnly() && request.checksParts()) {
        likeness.checkParts(basis.parts(), history, draft.findings().lapsed());
      }
      lineage.check(basis);
      if (base != 0 && !request.forces(Guess.SIZE)) {
        likeness.checkSize(draft.findings().lapsed());
      }

      if (request.dryRun()) {
        application.trial(draft.measures().position(), basis.files(), job);
      }
      String notice = DirectWrites.notice(request, lease.after(), site);
      long oldestKept = lineage.oldestKept();
      Long version =
          request.dryRun()
              ? null
              : application.commit(draft, basis.keeping(oldestKept, oldestKept == 0 ? 0 : base));
      return draft.measures().result(version, base, verdict, uploadedBytes.get(), notice);
    }
  }

  private static void checkWindows(Findings findings) {
    Findings.Ambiguous row = findings.ambiguous();
    if (row == null) {
      return;
    }
    String keep = "If the job corrects no counters, add --keep-live-counters";
    throw switch (row.why()) {
      case PAST ->
          new RefusedException(
              "window_unknown",
              "the row %s has a counter that may have expired, and the origins no longer have the row as it was before the changes that the build lacks. So they cannot tell what the job corrected or dropped from what expired. %s. Otherwise hold a cut from before the job's offsets, or to apply those changes to the build's row as it is, add %s"
                  .formatted(row.key(), keep, Guess.WINDOW.flag()));
      case WINDOW ->
          new RefusedException(
              "window_unknown",
              "the row %s has a counter of which the build lacks one increment and includes a later one, and the job's window is not the log's. So the origins cannot tell a correction from a late record. %s. Otherwise build from a cut, or to take the difference for a correction, add %s"
                  .formatted(row.key(), keep, Guess.WINDOW.flag()));
      case DELETION ->
          new RefusedException(
              "expiry_unknown",
              "the build deletes the row %s, which the log has written since the stamp, and the origins no longer have it as the job read it. So they cannot tell whether the job dropped it as expired, which would leave a nightly build's tags in it. Build again from a `cut --stamp`. If the job drops no expired rows, add --expired-by 0, or to take it for a deletion in any case, add %s"
                  .formatted(row.key(), Guess.WINDOW.flag()));
      case BARE ->
          new RefusedException(
              "expiry_unknown",
              "the row %s is left with no tags by a --changed-only build of release 0.4.1, which this build keeps. That release did not record whether it removed the last tag or gave it a deadline, so the origins cannot tell if the row is empty or absent. Build again from a new cut or later offsets, or to leave such rows out, add %s"
                  .formatted(row.key(), Guess.WINDOW.flag()));
      case EXPIRY ->
          new RefusedException(
              "expiry_unknown",
              "the build leaves out the row %s or one of its counters, which has since expired for the job but not in the log. The origins cannot tell whether the job dropped it on purpose. %s. Otherwise give the Unix second by which it dropped expired tags as --expired-by, or 0 if it dropped none or went by the time of its stamp"
                  .formatted(row.key(), keep));
    };
  }

  @Override
  public void close() throws IOException {
    lease.close();
    if (!interrupted) {
      try (received) {
        groundwork.close();
      }
    }
  }
}
