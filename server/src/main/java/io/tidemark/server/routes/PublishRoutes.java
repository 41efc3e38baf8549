package io.tidemark.server.routes;

import io.tidemark.api.publish.Block;
import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.core.Features;
import io.tidemark.core.MalformedException;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RefusedException;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.StandbyState;
import io.tidemark.publish.Preparation;
import io.tidemark.publish.Provenance;
import io.tidemark.publish.Publication;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Job;
import io.tidemark.publish.build.OffsetIndex;
import java.io.IOException;
import java.io.OutputStream;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishing over HTTP. The first request stays open and streams events as JSON Lines: the upload's
 * name, progress, and last a result or an error. The rows come beside it, in parallel requests.
 * When that connection ends, so does the publish, though its rows are kept a while for a retry. The
 * end may go unseen, so an event asks the command to confirm the commit, under a ticket.
 */
public final class PublishRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(PublishRoutes.class);
  private static final String DIGEST = "[0-9a-f]{32}";
  private static final int OPEN_UPLOADS = 4;
  private static final int REQUEST_BYTES = 16 << 20;
  private static final Duration EVENT_INTERVAL = Duration.ofMillis(250);
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(20);
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(10);

  private static final Duration RESUMABLE = Duration.ofMinutes(10);

  /** Long enough for the command to open a ticket through an election. */
  private static final Duration CONFIRMS_WITHIN = Duration.ofSeconds(30);

  /** The longest that a request waits for prints, or for the attempt before it to stop. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Upload(
      Publication publication,
      List<String> files,
      Job job,
      CompletableFuture<Sent> sentRows,
      AtomicLong heardNanos,
      AtomicBoolean withdrawn,
      CompletableFuture<Boolean> ended) {}

  /** One attempt of a command, from before it has an upload. */
  private record Run(Job job, CompletableFuture<Boolean> ended) {}

  private interface Intake {
    void add(Publication publication, byte[] bytes) throws IOException;
  }

  private record Sent(long rows, String digest, @Nullable String excess) {}

  private final BuildSite site;
  private volatile BooleanSupplier takesNoBuilds = () -> false;
  private final Preparation preparation;
  private final Map<String, Upload> uploads = new ConcurrentHashMap<>();
  private final Map<String, Run> latestBySeries = new ConcurrentHashMap<>();
  private final Interrupted interrupted = new Interrupted(RESUMABLE);
  private final Semaphore room = new Semaphore(OPEN_UPLOADS);

  /** Two builds at once would want the same version number. */
  private final Semaphore turn = new Semaphore(1, true);

  public PublishRoutes(BuildSite site) {
    this.site = site;
    preparation = new Preparation(site);
  }

  public void register(HttpServer http, BooleanSupplier leads, Supplier<StandbyState> standby) {
    http.post(
        "/v1/publish",
        Permission.PUBLISH,
        request -> start(request, leads.getAsBoolean(), standby));
    http.post(
        "/v1/cuts/{cut}/prepare",
        Permission.PUBLISH,
        request -> prepare(request, leads.getAsBoolean()));
    http.get("/v1/publish/{upload}/prints", Permission.PUBLISH, this::prints);
    http.post(
        "/v1/publish/{upload}/names",
        Permission.PUBLISH,
        request -> take(request, Publication::addNames));
    http.post(
        "/v1/publish/{upload}/rows",
        Permission.PUBLISH,
        request -> take(request, Publication::add));
    http.post("/v1/publish/{upload}/end", Permission.PUBLISH, this::end);
    http.post("/v1/publish/{upload}/commit", Permission.PUBLISH, this::confirm);
    http.delete("/v1/publish/{upload}", Permission.PUBLISH, this::withdraw);
  }

  /** Refuses a publish whenever this holds. */
  public void refuseWhile(BooleanSupplier condition) {
    takesNoBuilds = condition;
  }

  public void cancelAll() {
    uploads.values().forEach(upload -> upload.job().cancel());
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

  private Response start(Request request, boolean leads, Supplier<StandbyState> standby)
      throws IOException {
    checkFollower(request, leads);
    PublishRequest asked =
        Json.mapper().readValue(request.stream(REQUEST_BYTES), PublishRequest.class);
    if (asked == null) {
      throw ApiException.badRequest("the body must be a JSON object");
    } else if (request.queryFlag("prepared") && !preparation.has(asked.cut())) {
      throw ApiException.unavailable("this origin has not prepared that cut");
    }
    ControlAnswers.await(site.versions().sync());
    Optional<Published> earlier = site.versions().history().withId(asked.id());
    if (earlier.isPresent() && !asked.dryRun()) {
      return retry(earlier.get(), asked, request.query("digest"));
    }
    Outcome.Refused takenOver = asked.followed() == null ? null : standby.get().refusalToCopy();
    if (takenOver != null) {
      throw WriteRoutes.error(takenOver);
    } else if (takesNoBuilds.getAsBoolean()) {
      throw new ApiException(
          409, "no_builds", "this table was created with --no-builds, and changes only by writes");
    }
    return Response.streaming(Response.JSON_LINES, out -> serve(asked, request, out));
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
  private static Response retry(Published earlier, PublishRequest asked, @Nullable String digest) {
    try {
      Provenance.checkRetry(earlier, asked, digest);
    } catch (RefusedException e) {
      throw Errors.explain(e);
    }
    boolean settled = digest != null || earlier.terms().basis() == null;
    return Response.of(
        Response.JSON_LINES,
        Json.bytes(
            settled ? Json.object("earlier", earlier.number()) : Json.object("wants", "digest")));
  }

  private void serve(PublishRequest asked, Request request, OutputStream out) throws IOException {
    if (!request.queryFlag("confirms")) {
      throw ApiException.badRequest(
          "this `publish` is too old to confirm its commit: upgrade the command");
    }
    Consent consent = Consent.within(CONFIRMS_WITHIN);
    Run run = begin(request.query("series"), new Job(consent, sender(request, site)));
    if (!room.tryAcquire()) {
      run.ended().complete(true);
      throw ApiException.busy("this origin is taking " + OPEN_UPLOADS + " publishes already");
    }
    Job job = run.job();
    String name = UUID.randomUUID().toString();
    Publication publication;
    try {
      publication =
          new Publication(site, asked, job, () -> interrupted.take(asked.files()), preparation);
    } catch (IOException | RuntimeException e) {
      room.release();
      run.ended().complete(true);
      throw Errors.explain(e);
    }
    var upload =
        new Upload(
            publication,
            asked.files(),
            job,
            new CompletableFuture<>(),
            new AtomicLong(System.nanoTime()),
            new AtomicBoolean(),
            run.ended());
    uploads.put(name, upload);
    job.report("uploading", 0);
    var last = new CompletableFuture<Object>();
    // Not a virtual thread: the audit computes for seconds, and would keep requests off a carrier.
    Thread.ofPlatform().name("publish").daemon().start(() -> work(name, upload, last::complete));
    try {
      send(
          out,
          Json.object(
              "upload",
              name,
              "last_silence_ms",
              LastSilence.MILLIS,
              "prints_first",
              publication.resumes() || preparation.isDone(asked.cut()),
              "names",
              publication.nameCount()));
      int put = 0;
      while (request.isConnected()) {
        CompletableFuture<?> next = consent.nextQuestion();
        int question = consent.question();
        if (question > put) {
          send(out, Json.object("step", job.progress().step(), "share", 0, "confirm", question));
          put = question;
        }
        CompletableFuture.anyOf(last, next)
            .completeOnTimeout(false, EVENT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
            .join();
        if (last.isDone()) {
          send(out, last.join());
          return;
        }
        send(out, job.progress());
      }
    } finally {
      job.cancel();
    }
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

  private static void send(OutputStream out, Object event) throws IOException {
    out.write(Json.bytes(event));
    out.flush();
  }

  /** Does the publish, cleans up, and gives the last event. Only the first that it gives counts. */
  private void work(String name, Upload upload, Consumer<Object> last) {
    try (Publication publication = upload.publication()) {
      try {
        PublishResult result = publish(upload);
        LOG.info("publish done: {}; {}", result, upload.job().times());
        // Deleting a large spill takes seconds, which the publisher need not wait for.
        last.accept(Json.object("result", result));
      } catch (CancellationException e) {
        if (!upload.withdrawn().get()) {
          interrupted.keep(upload.files(), publication.interrupt());
        }
        throw e;
      }
    } catch (Exception | Error e) {
      ApiException error = Errors.explain(e);
      // The message may quote a key.
      LOG.info("publish ended with an error: {}", error.code());
      var event =
          Json.object(
              "status", error.status(), "error", error.code(), "message", error.getMessage());
      if (e instanceof WrongStampException wrong) {
        event.putAll(wrong.fields());
      }
      last.accept(event);
    } finally {
      uploads.remove(name);
      room.release();
      upload.ended().complete(true);
    }
  }

  private PublishResult publish(Upload upload)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    Sent sent = awaitRows(upload);
    while (!turn.tryAcquire(EVENT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      upload.job().report("waiting for another publish", 0);
    }
    try {
      return upload.publication().finish(sent.rows(), sent.digest(), sent.excess());
    } finally {
      turn.release();
    }
  }

  private static Sent awaitRows(Upload upload)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    while (true) {
      try {
        return upload.sentRows().get(FLUSH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        upload.job().check();
        upload.publication().flush();
        if (System.nanoTime() - upload.heardNanos().get() > LONGEST_SILENCE.toNanos()) {
          throw e;
        }
      }
    }
  }

  private Response prints(Request request) {
    long from = request.queryLong("from");
    if (from < 0 || from >= Partitions.COUNT) {
      throw ApiException.badRequest("there is no partition " + from);
    }
    return Response.of(Response.BINARY, upload(request).publication().prints((int) from, PATIENCE));
  }

  private Response take(Request request, Intake intake) throws IOException {
    Upload upload = upload(request);
    byte[] slice = request.bytes(Block.MAX_BYTES);
    upload.heardNanos().set(System.nanoTime());
    try {
      intake.add(upload.publication(), slice);
    } catch (MalformedException e) {
      throw ApiException.badRequest(
          "these are not rows as this release sends them: " + e.getMessage());
    } catch (IOException | RefusedException e) {
      upload.sentRows().completeExceptionally(e);
      throw Errors.explain(e);
    }
    return Response.json(Map.of());
  }

  private Response end(Request request) {
    String digest = request.query("digest");
    String excess = request.query("excess");
    if (digest == null || !digest.matches(DIGEST) || (excess != null && !excess.matches(DIGEST))) {
      throw ApiException.badRequest("the rows' digest is missing: use this release's command");
    }
    upload(request).sentRows().complete(new Sent(request.queryLong("rows"), digest, excess));
    return Response.json(Map.of());
  }

  /** Safe to repeat. The events tell what became of it. */
  private Response confirm(Request request) {
    String ticket = TicketRoutes.of(request);
    Upload upload = uploads.get(request.pathParameter("upload"));
    if (upload != null) {
      upload.job().consent().give(ticket);
    }
    return Response.json(Map.of());
  }

  private Response withdraw(Request request) {
    upload(request).withdrawn().set(true);
    return Response.json(Map.of());
  }

  private Upload upload(Request request) {
    Upload upload = uploads.get(request.pathParameter("upload"));
    if (upload == null || upload.sentRows().isDone()) {
      throw ApiException.unavailable(
          "this origin has no such upload open: start the publish again");
    }
    return upload;
  }
}
