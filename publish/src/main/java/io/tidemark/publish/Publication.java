package io.tidemark.publish;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.Merged;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.core.Features;
import io.tidemark.core.Restriction;
import io.tidemark.core.Shards;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.audit.AuditVerdict;
import io.tidemark.publish.audit.Rivals;
import io.tidemark.publish.audit.SeamAudit;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Crew;
import io.tidemark.publish.build.Draft;
import io.tidemark.publish.build.ErasedRows;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.build.Order;
import io.tidemark.publish.build.SentRows;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.SiftedLog;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.merge.Descent;
import io.tidemark.publish.merge.Found;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One publish, from its stamp through its upload and checks to its commit. */
public final class Publication implements AutoCloseable {
  /**
   * Another publish or a rollback may take the version's number, which the chunks' manifests name.
   */
  static final int ATTEMPTS = 3;

  private final BuildSite site;
  private final PublishRequest request;
  private final Application application;

  private final Job job;
  private final LogLease lease;
  private final Crew crew;
  private final Seam.Known known;

  /**
   * Refuses a stamp that cannot be used before any rows are sent.
   *
   * @param request lists each uploader's files in turn
   * @param senders each uploader's name, as {@link Job#sender} has it
   */
  public Publication(
      BuildSite site, PublishRequest request, List<String> senders, Job job, Intake.Head start)
      throws IOException {
    this.site = site;
    this.request = request;

    this.job = job;
    lease = new LogLease(site, job);
    long head;
    try {
      // In this order, whatever a source sends later lies after the position that was checked.
      head = job.await(site.versions().sync());
      Provenance.checkLog(request.logId(), site);
      Provenance.checkPoint(request.point(), site);
      Provenance.checkCut(request, site);
      Provenance.checkTyped(request, site.versions());
      Provenance.checkChain(request.at(), request.chain(), head, site);
      known = new Seam.Known(head, site.lastChanges().get());
      Map<String, Long> standing = site.sources().offsets();
      Seam.check(Stamp.of(request), lease.after(), head, standing);
      application = new Application(site, request, standing, senders);
      application.trial(head, null, job);
      application.checkBase(site.versions().history());
      var _ =
          RevertedInput.of(site.versions())
              .check(request, request.offsets() == null ? request.at() : head, recordsInput());
      crew = new Crew(site, start, job);
    } catch (IOException | RuntimeException e) {
      lease.close();
      throw e;
    }
    try {
      crew.open(senders.size(), request.changedOnly(), head, own -> locate(head, own).first());
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Those who take the rows. */
  public Crew crew() {
    return crew;
  }

  private boolean recordsInput() {
    return site.catalog().features().contains(Features.RELEASE_5_1);
  }

  private Seam locate(long head, Job own) {
    long givenUp = DirectWrites.givenUp(request, site.versions().history());
    return Seam.locate(Stamp.of(request), site.log(), lease.after(), head, known, givenUp, own);
  }

  /** Checks the build, and unless this is a dry run, publishes it. */
  public PublishResult finish(List<SentRows.Sums> uploads) throws IOException {
    SentRows.Sums sent = uploads.stream().reduce(SentRows.Sums::plus).orElseThrow();
    long sentRows = sent.rows();
    Long expected = request.expectRows();
    if (expected != null && expected != sentRows) {
      throw new NotAllowedException(
          "unexpected_rows",
          "the table has %d rows, not the %d expected: a part may be missing"
              .formatted(sentRows, expected));
    }
    var rows = new SentRows(crew, request.files(), sent, request.changedOnly(), job);
    String files = rows.digest().toString();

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
            null,
            uploads.size() == 1
                ? Stream.ofNullable(request.merged()).map(Merged::lines).toList()
                : uploads.stream().map(each -> each.digest().low()).toList(),
            recordsInput() ? Objects.requireNonNullElse(request.cut(), "") : null,
            List.of());
    VersionHistory history = site.versions().history();

    LaterVersionsCheck lineage = lineage(seam, history);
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
    Job auditJob = job.branch();
    CompletableFuture<String> audit =
        CompletableFuture.supplyAsync(
            () ->
                request.forces(Guess.SEAM)
                    ? "forced"
                    : audit(rows, log, rivals, !lineage.kept().isEmpty(), from, head, auditJob),
            task -> Thread.ofPlatform().name("seam-audit").daemon().start(task));
    try {
      for (int attempt = 1; ; attempt++) {
        try {
          return build(rows, log, seam, basis, audit);
        } catch (NotAllowedException e) {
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
      SentRows rows, Log log, Rivals rivals, boolean keeps, long near, long head, Job own) {
    Predicate<byte[]> ignored =
        ErasedRows.at(head, site, own)
            .test()
            .or(revertedKeys(request.changedOnly() ? near : lease.after(), own));
    AuditVerdict verdict =
        new SeamAudit(log, anchor(), rows, ignored, site.workers(), own)
            .run(rivals, lease.after(), head);
    if (verdict.wrong()) {
      // That word would also drop the changes of the kept builds.
      throw new WrongStampException(
          verdict, keeps && verdict.guess() == Guess.OLDER ? Guess.SEAM : verdict.guess());
    }
    // The changes next to the stamp may all be to rows that were left out.
    return verdict.confirmed() && !request.changedOnly() ? "confirmed" : "could_not_tell";
  }

  /** The keys with void changes after a position, and a few others. No build shows those. */
  private Predicate<byte[]> revertedKeys(long after, Job own) {
    VersionHistory history = site.versions().history();
    List<Published> reverts =
        VoidChanges.revertsIn(history.latest().map(Published::number).orElse(0L), history);
    var keys =
        new KeyFilter(
            reverts.stream()
                .map(VoidChanges::of)
                .mapToLong(each -> Math.max(0, each.through() - Math.max(after, each.after())))
                .sum());
    var _ = new VoidChanges(reverts, after, keys, site, own);
    return key -> keys.mayContain(Shards.hash(key, 0, key.length));
  }

  private LaterVersionsCheck lineage(Seam seam, VersionHistory history) {
    Set<ChunkId> lost =
        history.all().stream()
            .flatMap(version -> Stream.ofNullable(version.terms().edits()))
            .map(edits -> edits.manifest())
            .filter(site.versions()::isLost)
            .collect(Collectors.toSet());
    return new LaterVersionsCheck(
        request,
        seam.reached(site.log(), lease.after()),
        seam.first(),
        history,
        site.versions().holds(),
        site.versions().tenures(),
        lost);
  }

  private PublishResult build(
      SentRows rows, Log log, Seam seam, Basis basis, CompletableFuture<String> audit)
      throws IOException {
    job.await(site.versions().sync());
    VersionHistory history = site.versions().history();
    long base = history.latest().map(Published::number).orElse(0L);
    application.checkBase(history);
    List<Long> vouched =
        new RevertedInput(history, site.versions().holds(), site.versions().tenures())
            .check(request, seam.first(), !basis.isUnchecked());
    var lineage = lineage(seam, history);
    var descent =
        new Descent(
            lineage.kept(),
            request.ageMs() != null,
            request.expiredBy(),
            request.keepsLiveCounters(),
            // A copy stands where it was taken.
            request.ageMs() != null
                ? List.of()
                : lineage.reverts().stream().map(Published::number).toList());
    var order =
        new Order(
            history.next(),
            site.erasures().state().any() ? seam.pastErasures(site.log(), lease.after()) : seam,
            request.changedOnly() ? base : 0,
            null,
            !request.dryRun(),
            descent);
    // Kept builds have keys of their own.
    try (Draft draft =
        Draft.build(
            crew, descent.kept().isEmpty() ? log : site.log(), order, history.bases(false), job)) {
      rows.checkArrived(job);
      // The upload does not show the rows that were sent as prints, or left as they are.
      Intake.checkLimit(draft.measures().totals().bytes());
      Restriction limit =
          Restriction.find(site.catalog().policy().restrictions(), Restriction.Kind.SIZE);
      // A table that another cluster has served is taken as it is, and so is a revert.
      if (limit != null
          && request.ageMs() == null
          && !request.reverts()
          && draft.measures().growsPast(limit.maxBytes())) {
        throw new NotAllowedException(limit.kind().code(), limit.refusal());
      }
      EncodedRow overfull = draft.found().newlyOverfull();
      if (overfull != null && !request.forces(Guess.SIZE)) {
        rows.refuseAsTooLarge(overfull, job);
      }
      String misfit = draft.found().misfit();
      if (misfit != null) {
        throw new NotAllowedException("change_does_not_fit", misfit);
      }
      if (!request.forces(Guess.WINDOW)) {
        checkWindows(draft.found());
      }
      var likeness = new Likeness(draft.measures(), base);
      if (base != 0 && !request.forces(Guess.TABLE)) {
        likeness.checkKeys();
        likeness.checkNames(rows, site.live(), job);
      }
      job.report("auditing the seam", 0);
      String verdict;
      try {
        verdict = job.awaitWork(audit);
      } catch (WrongStampException e) {
        // A cut's own stamp needs no correcting, and this names the version that it would undo.
        if (e.isBehind() && request.cut() != null) {
          lineage.check(basis);
        }
        throw e;
      }
      if (!request.changedOnly() && request.checksParts()) {
        likeness.checkParts(basis.parts(), history, draft.found().lapsed());
      }
      lineage.check(basis);
      if (base != 0 && !request.forces(Guess.SIZE)) {
        likeness.checkSize(draft.found().lapsed());
      }
      // Another table has other tags.
      if (base != 0 && !request.forces(Guess.CONTENT) && !request.forces(Guess.TABLE)) {
        ContentCheck.run(draft.measures(), rows.count(), request, lease.after(), site, job);
      }

      if (request.dryRun() || application.hasOtherSenders()) {
        application.trial(draft.measures().position(), basis.files(), job);
      }
      boolean warehouse = request.offsets() != null && basis.isWhole();
      long needless =
          warehouse ? DirectWrites.pastReverted(seam.first(), history, site, job) : seam.first();
      String notice = DirectWrites.notice(request, Math.max(lease.after(), needless), site);
      Basis recorded =
          lineage
              .recorded(warehouse ? basis.reflecting(Math.min(needless, seam.fed())) : basis)
              .vouching(basis.isUnchecked() ? List.of() : vouched);
      Long version = request.dryRun() ? null : application.commit(draft, recorded);
      return draft.measures().result(version, base, verdict, rows.uploadedBytes(), notice);
    }
  }

  private static void checkWindows(Found findings) {
    Found.Ambiguous row = findings.ambiguous();
    if (row == null) {
      return;
    }
    String keep = "If the job corrects no counters, add --keep-live-counters";
    throw switch (row.why()) {
      case PAST ->
          new NotAllowedException(
              "window_unknown",
              "the row %s has a counter that may have expired, and the origins no longer have the row as it was before the changes that the build lacks. So they cannot tell what the job corrected or dropped from what expired. %s. Otherwise hold a cut from before the job's offsets, or to apply those changes to the build's row as it is, add %s"
                  .formatted(row.key(), keep, Guess.WINDOW.flag()));
      case WINDOW ->
          new NotAllowedException(
              "window_unknown",
              "the row %s has a counter of which the build lacks one increment and includes a later one, and the job's window is not the log's. So the origins cannot tell a correction from a late record. %s. Otherwise build from a cut, or to take the difference for a correction, add %s"
                  .formatted(row.key(), keep, Guess.WINDOW.flag()));
      case DELETION ->
          new NotAllowedException(
              "expiry_unknown",
              "the build deletes the row %s, which the log has written since the stamp, and the origins no longer have it as the job read it. So they cannot tell whether the job dropped it as expired, which would leave a nightly build's tags in it. Build again from a `cut --stamp`. If the job drops no expired rows, add --expired-by 0, or to take it for a deletion in any case, add %s"
                  .formatted(row.key(), Guess.WINDOW.flag()));
      case REMOVAL ->
          new NotAllowedException(
              "expiry_unknown",
              "the build may leave out a tag of the row %s that has expired since its stamp. The origins cannot tell whether the job removed it, which a nightly build must keep, or dropped it as expired. Give the Unix second by which the job dropped expired tags as --expired-by, or 0 if it drops none"
                  .formatted(row.key()));
      case BARE ->
          new NotAllowedException(
              "expiry_unknown",
              "the row %s is left with no tags by a --changed-only build of release 0.4.1, which this build keeps. That release did not record whether it removed the last tag or gave it a deadline, so the origins cannot tell if the row is empty or absent. Build again from a new cut or later offsets, or to leave such rows out, add %s"
                  .formatted(row.key(), Guess.WINDOW.flag()));
      case EXPIRY ->
          new NotAllowedException(
              "expiry_unknown",
              "the build leaves out the row %s or one of its counters, which has since expired for the job but not in the log. The origins cannot tell whether the job dropped it on purpose. %s. Otherwise give the Unix second by which it dropped expired tags as --expired-by, or 0 if it dropped none or went by the time of its stamp"
                  .formatted(row.key(), keep));
    };
  }

  @Override
  public void close() {
    lease.close();
    crew.close();
  }
}
