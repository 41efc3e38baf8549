package io.tidemark.server.routes;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Features;
import io.tidemark.core.digest.Digest;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.publish.Preparation;
import io.tidemark.publish.Provenance;
import io.tidemark.publish.Publication;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Crew;
import io.tidemark.publish.build.SentRows;
import io.tidemark.publish.log.OffsetIndex;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishing over HTTP. The first request stays open and streams events as JSON Lines: the upload's
 * name, progress, and last a result or an error. The rows come beside it, in parallel requests, or
 * go to the table servers that it names. When that connection ends, so does the publish, though its
 * rows are kept a while for a retry. The end may go unseen, so an event asks the command to confirm
 * the commit, under a ticket.
 */
public final class PublishRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(PublishRoutes.class);
  private static final String DIGEST = "[0-9a-f]{32}";
  private static final int OPEN_UPLOADS = 4;
  private static final int REQUEST_BYTES = 16 << 20;

  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(20);
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(10);

  private static final Duration RESUMABLE = Duration.ofMinutes(10);

  /** Long enough for the command to open a ticket through an election. */
  private static final Duration CONFIRMS_WITHIN = Duration.ofSeconds(30);

  /** The longest that a request waits for the attempt before it to stop. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Upload(Party party, Publication publication) {}

  /** One attempt of a command, from before it has an upload. */
  private record Run(Job job, CompletableFuture<Boolean> ended) {}

  private final BuildSite site;
  private volatile BooleanSupplier takesNoBuilds = () -> false;
  private final Preparation preparation;
  private final Map<String, Upload> uploads = new ConcurrentHashMap<>();
  private final Map<String, Run> latestBySeries = new ConcurrentHashMap<>();
  private final Map<String, Party> partiesById = new ConcurrentHashMap<>();
  private final Interrupted interrupted = new Interrupted(RESUMABLE);
  private final Semaphore room = new Semaphore(OPEN_UPLOADS);

  /** Two builds at once would want the same version number. */
  private final Semaphore turn = new Semaphore(1, true);

  public PublishRoutes(BuildSite site) {
    this.site = site;
    preparation = new Preparation(site);
  }

  public void register(HttpServer http, Consensus consensus) {
    http.post("/v1/publish", Permission.PUBLISH, request -> start(request, consensus, false));
    http.post(RevertReport.PATH, Permission.ADMIN, request -> start(request, consensus, true));
    http.post(
        "/v1/cuts/{cut}/prepare",
        Permission.PUBLISH,
        request -> prepare(request, consensus.isLeader()));
    new IntakeRoutes(
            name -> open(name).map(upload -> upload.publication().crew().intake()).orElse(null),
            (name, failure) ->
                open(name).ifPresent(upload -> upload.party().sent.completeExceptionally(failure)))
        .register(http);
    http.post("/v1/publish/{upload}/end", Permission.PUBLISH, this::end);
    http.post("/v1/publish/{upload}/commit", Permission.PUBLISH, this::confirm);
    http.delete("/v1/publish/{upload}", Permission.PUBLISH, this::withdraw);
  }

  /** Refuses a publish whenever this holds. */
  public void refuseWhile(BooleanSupplier condition) {
    takesNoBuilds = condition;
  }

  public void cancelAll() {
    uploads.values().forEach(upload -> upload.party().job.cancel());
    interrupted.close();
    try {
      preparation.close();
    } catch (IOException e) {
      LOG.debug("the prints stay until the scratch folder is emptied", e);
    }
  }

  /** Lets go of the prints of a cut that has ended, and indexes new log. For a chore. */
  public void tidy() throws IOException {
    preparation.dropIfEnded();
    OffsetIndex offsets = site.log().offsets();
    try {
      if (offsets != null) {
        offsets.follow();
      }
    } catch (RuntimeException e) {
      LOG.debug("a stretch of the log is left to be indexed by the build that needs it", e);
    }
  }

  private static void checkFollower(Request request, boolean leads) {
    if (leads && request.queryFlag("follower")) {
      throw ApiException.unavailable("this origin leads, and a follower was asked for");
    }
  }

  private Response prepare(Request request, boolean leads) throws IOException {
    checkFollower(request, leads);
    ControlAnswers.await(site.versions().sync());
    preparation.start(
        site.versions().holds().stream()
            .filter(hold ->
                hold.kind() == Hold.Kind.CUT && hold.name().equals(request.pathParameter("cut")))
            .findAny()
            .orElseThrow(() -> new ApiException(404, "no_such_cut", "no cut has that name")));
    return Response.json(Map.of());
  }

  private Response start(Request request, Consensus consensus, boolean reverts) throws IOException {
    BooleanSupplier leads = consensus::isLeader;
    checkFollower(request, leads.getAsBoolean());
    long parts = request.queryLong("parts", 1);
    long uploader = request.queryLong("uploader", 0);
    if (uploader < 0 || uploader >= parts || parts > PublishRequest.MAX_PARTS) {
      throw ApiException.badRequest("there is no such part");
    } else if (parts > 1 && !leads.getAsBoolean()) {
      throw ApiException.unavailable("the parts of a build meet at the leader");
    }
    PublishRequest sent =
        Json.mapper().readValue(request.stream(REQUEST_BYTES), PublishRequest.class);
    if (sent == null) {
      throw ApiException.badRequest("the body must be a JSON object");
    }
    PublishRequest asked =
        request.queryFlag("force_reverted") ? sent.forcing(Guess.REVERTED) : sent;
    if (asked.reverts() != reverts) {
      throw ApiException.badRequest("a revert, and nothing else, is sent to " + RevertReport.PATH);
    } else if (reverts && !site.catalog().features().contains(Features.RELEASE_5)) {
      throw new ApiException(409, "feature_disabled", "a revert needs the feature release-5");
    } else if (request.queryFlag("prepared") && !preparation.has(asked.cut())) {
      throw ApiException.unavailable("this origin has not prepared that cut");
    }
    ControlAnswers.await(site.versions().sync());
    Copying.checkBuild(
        request.rights(), asked, consensus.seed(), site.sources().offsets().keySet());
    Optional<Published> earlier = site.versions().history().withId(asked.id());
    if (earlier.isPresent() && !asked.dryRun()) {
      return retry(earlier.get(), asked, (int) uploader, (int) parts, request.query("digest"));
    } else if (request.queryFlag("only_asks")) {
      return Response.json(Map.of());
    }
    Outcome.Refused takenOver =
        asked.followed() == null ? null : consensus.standby().refusalToCopy();
    if (takenOver != null) {
      throw WriteRoutes.error(takenOver);
    } else if (takesNoBuilds.getAsBoolean()
        && !reverts
        && !(asked.followed() != null && site.sources().offsets().containsKey(Copy.SOURCE))) {
      throw new ApiException(
          409, "no_builds", "this table was created with --no-builds, and changes only by writes");
    } else if (parts > 1 && !site.catalog().features().contains(Features.RELEASE_5)) {
      throw new ApiException(
          409,
          "parts_too_early",
          "--part works once every node runs this release: see `tidemark status`");
    } else if (!request.queryFlag("confirms")) {
      throw ApiException.badRequest(
          "this `publish` is too old to confirm its commit: upgrade the command");
    } else if (site.remote().isPlaced() && !request.queryFlag("divides")) {
      throw ApiException.badRequest(
          "this `publish` is too old to send rows to table servers: upgrade the command");
    }
    var member = new Party.Member(asked, request.query("series"), sender(request, site));
    return Response.streaming(
        Response.JSON_LINES,
        out -> {
          Party party = join((int) uploader, (int) parts, member);
          try {
            new PublishEvents(site, party, (int) uploader, request, out, HungDisk.of(consensus))
                .stream(asked, leads);
          } finally {
            party.leave((int) uploader, member);
            if (party.isOver()) {
              partiesById.remove(asked.id(), party);
            }
          }
        });
  }

  /**
   * Stops the attempt before this one, which its command has given up on. The command names the
   * series, as it may never have heard the name of that attempt's upload.
   */
  private Run begin(@Nullable String series, Job job) {
    var run = new Run(job, new CompletableFuture<>());
    if (series != null) {
      Run before = latestBySeries.put(series, run);
      run.ended().thenRun(() -> latestBySeries.remove(series, run));
      if (before != null) {
        before.job().cancel();
        before.ended().completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join();
      }
    }
    return run;
  }

  /** Names the version that has the id, or first asks for the digest that shows a true retry. */
  private static Response retry(
      Published earlier, PublishRequest asked, int uploader, int parts, @Nullable String digest) {
    try {
      if (parts == 1) {
        Provenance.checkRetry(earlier, asked, digest);
      } else {
        Provenance.checkRetryOfPart(
            earlier,
            asked,
            uploader,
            parts,
            digest != null && digest.matches(DIGEST) ? Digest.parse(digest) : null);
      }
    } catch (NotAllowedException e) {
      throw Errors.explain(e);
    }
    boolean settled =
        (digest != null && digest.matches(DIGEST))
            || earlier.terms().basis() == null
            || Provenance.comparesLines(earlier, asked);
    return Response.of(
        Response.JSON_LINES,
        Json.bytes(
            settled ? Json.object("earlier", earlier.number()) : Json.object("wants", "digest")));
  }

  /** Finds the member's party, or makes one, which starts its build once it is whole. */
  private Party join(int uploader, int parts, Party.Member member) {
    Supplier<Party> fresh =
        () -> {
          var party = new Party(parts, new Job(Consent.within(CONFIRMS_WITHIN), member.sender()));
          String series = parts == 1 ? member.series() : member.asked().id();
          // Not a virtual thread: the audit computes for seconds, and would keep requests off a
          // carrier.
          party.whole.thenRunAsync(
              () -> work(party, begin(series, party.job)),
              Thread.ofPlatform().name("publish").daemon()::start);
          party.admits(uploader, parts, member);
          return party;
        };
    return parts == 1
        ? fresh.get()
        : partiesById.compute(
            member.asked().id(),
            (_, known) ->
                known != null && known.admits(uploader, parts, member) ? known : fresh.get());
  }

  /** The name in its certificate, or else the one that it gives. */
  static String sender(Request request, BuildSite site) {
    String given = request.query("writer");
    if (!site.catalog().features().contains(Features.RELEASE_5)) {
      return "";
    }
    return !request.caller().isEmpty() || given == null
        ? request.caller()
        : WriteBody.checkedName("writer", given);
  }

  /** Does the publish, cleans up, and gives the last event. Only the first that it gives counts. */
  private void work(Party party, Run run) {
    String name = UUID.randomUUID().toString();
    boolean admitted = room.tryAcquire();
    try {
      if (!admitted) {
        throw ApiException.busy("this origin is taking " + OPEN_UPLOADS + " publishes already");
      }
      PublishRequest asked = party.request();
      var start =
          new Intake.Head(
              () -> interrupted.take(asked.files()),
              // A part's digest must be that of its rows, and not of their lines.
              () -> party.size() == 1 ? preparation.share(asked.cut()) : null);
      try (var publication = new Publication(site, asked, party.senders(), party.job, start)) {
        uploads.put(name, new Upload(party, publication));
        party.job.report("uploading", 0);
        party.opened.complete(opening(name, publication.crew(), asked));
        publish(party, publication, asked);
      }
    } catch (Exception | Error e) {
      party.opened.completeExceptionally(e);
      ApiException error =
          e instanceof CancellationException && party.withdrawn() >= 0
              ? new ApiException(
                  409,
                  "part_failed",
                  "nothing was published: the command of part %d has failed"
                      .formatted(party.withdrawn() + 1))
              : Errors.explain(e);
      // The message may quote a key.
      LOG.info(
          "publish ended with an error: {}; while {}, after {}",
          error.code(),
          party.job.progress().step(),
          party.job.times());
      var event = PublishEvents.failure(error);
      if (e instanceof WrongStampException wrong) {
        event.putAll(wrong.fields());
      }
      party.last.complete(event);
    } finally {
      uploads.remove(name);
      if (admitted) {
        room.release();
      }
      run.ended().complete(true);
    }
  }

  /** The event that says where the rows go. */
  private Map<String, @Nullable Object> opening(String name, Crew crew, PublishRequest asked) {
    Intake here = crew.intake();
    boolean takesNamed = site.catalog().features().contains(Features.RELEASE_5_1);
    return here != null
        ? Json.object(
            "upload",
            name,
            "takes_named",
            takesNamed,
            "prints_first",
            here.resumes() || preparation.isDone(asked.cut()),
            "names",
            here.nameCount())
        : Json.object(
            "upload",
            name,
            "takes_named",
            takesNamed,
            "servers",
            crew.servers().stream()
                .map(builder ->
                    Json.object(
                        "url",
                        builder.server().http(),
                        "upload",
                        crew.nameOf(builder),
                        "groups",
                        builder.groups().numbers()))
                .toList());
  }

  private void publish(Party party, Publication publication, PublishRequest asked)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    try {
      List<SentRows.Sums> sent = awaitRows(party, publication.crew());
      // Deleting a large spill takes seconds, which the publisher need not wait for.
      party.last.complete(build(party.job, publication, sent));
    } catch (CancellationException e) {
      Intake here = publication.crew().intake();
      if (here != null && party.withdrawn() < 0) {
        Optional.ofNullable(here.interrupt())
            .ifPresent(rows -> interrupted.keep(asked.files(), rows));
      }
      throw e;
    }
  }

  private Object build(Job job, Publication publication, List<SentRows.Sums> sent)
      throws IOException, InterruptedException {
    while (!turn.tryAcquire(PublishEvents.INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      job.report("waiting for another publish", 0);
    }
    try {
      PublishResult result = publication.finish(sent);
      LOG.info("publish done: {}; {}", result, job.times());
      return Json.object("result", result);
    } finally {
      turn.release();
    }
  }

  private static List<SentRows.Sums> awaitRows(Party party, Crew crew)
      throws InterruptedException, ExecutionException, TimeoutException {
    long bytes = 0;
    for (long heardNanos = System.nanoTime(); ; ) {
      try {
        return party.sent.get(FLUSH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        party.job.check();
        Optional.ofNullable(crew.intake()).ifPresent(Intake::flush);
        if (crew.uploadedBytes() > bytes) {
          bytes = crew.uploadedBytes();
          heardNanos = System.nanoTime();
        } else if (System.nanoTime() - heardNanos > LONGEST_SILENCE.toNanos()) {
          throw e;
        }
      }
    }
  }

  private Response end(Request request) {
    String digest = request.query("digest");
    String excess = request.query("excess");
    if (digest == null || !digest.matches(DIGEST) || (excess != null && !excess.matches(DIGEST))) {
      throw ApiException.badRequest("the rows' digest is missing: use this release's command");
    }
    party(request)
        .end(
            uploader(request),
            new SentRows.Sums(
                request.queryLong("rows"),
                Digest.parse(digest),
                excess == null ? null : Digest.parse(excess)));
    return Response.json(Map.of());
  }

  /** Safe to repeat. The events tell what became of it. */
  private Response confirm(Request request) {
    String ticket = TicketRoutes.of(request);
    Upload upload = uploads.get(request.pathParameter("upload"));
    if (upload != null) {
      upload.party().job.consent().give(ticket);
    }
    return Response.json(Map.of());
  }

  private Response withdraw(Request request) {
    party(request).withdraw(uploader(request));
    return Response.json(Map.of());
  }

  private static int uploader(Request request) {
    return Math.clamp(request.queryLong("uploader", 0), 0, PublishRequest.MAX_PARTS);
  }

  private Optional<Upload> open(String name) {
    return Optional.ofNullable(uploads.get(name)).filter(upload -> !upload.party().sent.isDone());
  }

  private Party party(Request request) {
    return open(request.pathParameter("upload")).orElseThrow(IntakeRoutes::noSuchUpload).party();
  }
}
