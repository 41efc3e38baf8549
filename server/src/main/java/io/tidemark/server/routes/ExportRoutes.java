package io.tidemark.server.routes;

import io.tidemark.core.HeapShare;
import io.tidemark.formats.CountedLines;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.ReadJson;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.Provenance;
import io.tidemark.publish.RevertedInput;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Chains;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.export.KeySearch;
import io.tidemark.publish.export.LogExport;
import io.tidemark.publish.past.HeldPast;
import io.tidemark.publish.past.PastState;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.ScratchRoom;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives a pipeline the rows at a cut, and the changes in a range. Searches stored tables. */
public final class ExportRoutes {
  private static final int OPEN_EXPORTS = 4;

  /** An export has at least one task under way, which takes a part of this. */
  private static final long HEAP_BYTES_AN_EXPORT = 32 << 20;

  /** For all tables together. One table's exports leave another all of its room. */
  private static final Semaphore ROOM_ON_THE_HEAP =
      new Semaphore(
          Math.clamp(
              HeapShare.BUILDS.bytes() / HEAP_BYTES_AN_EXPORT,
              2 * OPEN_EXPORTS,
              Integer.MAX_VALUE));

  interface Writing {
    void run(OutputStream out, Job job) throws IOException;
  }

  private final BuildSite site;
  private final LongSupplier unixMillis;
  private final Semaphore room = new Semaphore(OPEN_EXPORTS);
  private final Semaphore searching = new Semaphore(1);

  public ExportRoutes(BuildSite site, LongSupplier unixMillis) {
    this.unixMillis = unixMillis;
    this.site = site;
  }

  public void register(HttpServer http) {
    http.get("/v1/export", Permission.PUBLISH, this::rows);
    http.get("/v1/log", Permission.PUBLISH, this::changes);
    http.get("/v1/chain", Permission.PUBLISH, this::chain);
    http.post("/v1/versions/search", Permission.READ, this::search);
  }

  private Response search(Request request) throws IOException {
    var search = new KeySearch(ReadJson.query(request).keys());
    ControlAnswers.await(site.versions().sync());
    if (!searching.tryAcquire()) {
      throw ApiException.busy("this origin is searching its versions already");
    }
    try (ScratchRoom.Claim claim = site.room().scratch().open()) {
      Job job = Job.forReader(request::isConnected, claim);
      return Response.json(Json.object("version", search.newestWithAny(site, job)));
    } catch (RuntimeException e) {
      throw Errors.explain(e);
    } finally {
      searching.release();
    }
  }

  private Response rows(Request request) {
    if (request.query("at_time") != null) {
      return pastRows(request);
    }
    long position = request.queryLong("at");
    try {
      long head = ControlAnswers.await(site.versions().sync());
      read(request, position, head);
      Export export = Export.at(position, head, request.query("cut"), site.versions());
      markRead(request, position, export.version());
      return stream(request, (out, job) -> export.writeTo(out, site, job))
          .withHeader("Tidemark-Version", Long.toString(export.version()));
    } catch (NotAllowedException e) {
      throw Errors.explain(e);
    }
  }

  private Response pastRows(Request request) {
    long time = request.queryLong("at_time");
    read(request, 0, ControlAnswers.await(site.versions().sync()));
    return stream(
        request,
        (out, job) -> {
          try (var past = HeldPast.at(time, site, unixMillis, job)) {
            PastState.at(time, past.times()).writeTo(out, site, job);
          }
        });
  }

  private Response changes(Request request) {
    long after = request.queryLong("after");
    long head = ControlAnswers.await(site.versions().sync());
    long through = request.queryLong("through", Math.max(after, head));
    if (through < after) {
      throw ApiException.badRequest("the range ends before it starts");
    }
    read(request, through, head);
    checked(() -> Provenance.checkPoint(request.query("after_point"), site));
    checked(() -> Provenance.checkChain(after, request.query("after_chain"), head, site));
    boolean writes = request.queryFlag("writes");
    List<Published> reverts =
        writes || request.queryFlag("copy") ? List.of() : revertsForJob(request, after, through);
    markRead(request, through, Hold.NO_VERSION);
    var export = new LogExport(after, through, request.queryFlag("positions"), writes, reverts);
    return stream(request, (out, job) -> export.writeTo(out, head, site, job));
  }

  /** Those whose changes a job is not given. */
  private List<Published> revertsForJob(Request request, long after, long through) {
    RevertedInput input = RevertedInput.of(site.versions());
    List<Published> reverts = input.revertsAt(request.query("cut"), through);
    if (request.query("after_point") != null || request.query("after_chain") != null) {
      checked(() -> input.checkContinues(request.query("after_cut"), after, reverts));
    }
    return reverts;
  }

  /** A standby or a backup makes a copy, from which no job builds. */
  private void markRead(Request request, long position, long version) {
    if (!request.queryFlag("copy")) {
      new CutRoutes(site).markRead(position, version, request.query("cut"));
    }
  }

  private Response chain(Request request) {
    long position = request.queryLong("at");
    long head = ControlAnswers.await(site.versions().sync());
    return Response.json(
        Json.object(
            "log_id",
            site.catalog().logId().toString(),
            "head",
            head,
            "chain",
            position < 0 || position > head ? null : chainAt(position, head, site),
            "epochs",
            site.sources().history().epochs().stream()
                .filter(epoch -> epoch.after() >= position && epoch.after() < head)
                .toList()));
  }

  /** The chain at a position that was the head just now; null if it is no longer known. */
  static @Nullable String chainAt(long head, BuildSite site) {
    return chainAt(head, head, site);
  }

  private static @Nullable String chainAt(long position, long head, BuildSite site) {
    try {
      return Chains.text(position, head, site);
    } catch (RuntimeException e) {
      throw Errors.explain(e);
    }
  }

  /** Admits a read up to a position, which must be in this history if it came from a stamp file. */
  void read(Request request, long position, long head) {
    if (request.isHttp10() && !request.queryFlag(CountedLines.FLAG)) {
      throw ApiException.badRequest(
          "over HTTP/1.0 an answer that is cut off would pass for whole: have the proxy speak HTTP/1.1 (in nginx, proxy_http_version 1.1), or add count=true and check the last line");
    }
    checked(() -> {
      Provenance.checkLog(request.query("log_id"), site);
      Provenance.checkPoint(request.query("point"), site);
      Provenance.checkChain(position, request.query("chain"), head, site);
    });
  }

  private static void checked(Runnable check) {
    try {
      check.run();
    } catch (RuntimeException e) {
      throw Errors.explain(e);
    }
  }

  Response stream(Request request, Writing writing) {
    if (!request.queryFlag(CountedLines.FLAG)) {
      return admit(request, writing);
    }
    Writing counting =
        (out, job) -> {
          var lines = new CountedLines.Sender(out);
          writing.run(lines, job);
          lines.finish();
        };
    return admit(request, counting);
  }

  private Response admit(Request request, Writing writing) {
    return Response.streaming(
        Response.JSON_LINES,
        out -> {
          if (!room.tryAcquire()) {
            throw ApiException.busy("this origin is serving " + OPEN_EXPORTS + " exports already");
          }
          if (!ROOM_ON_THE_HEAP.tryAcquire()) {
            room.release();
            throw ApiException.busy("this origin is serving as many exports as its memory allows");
          }
          try (ScratchRoom.Claim claim = site.room().scratch().open()) {
            writing.run(out, Job.forReader(request::isConnected, claim));
          } catch (IOException | RuntimeException e) {
            throw Errors.explain(e);
          } finally {
            ROOM_ON_THE_HEAP.release();
            room.release();
          }
        });
  }
}
