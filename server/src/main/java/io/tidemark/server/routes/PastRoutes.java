package io.tidemark.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.RevertReport;
import io.tidemark.api.write.Bookmark;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Tags;
import io.tidemark.formats.DeadlineJson;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.ReadJson;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HeldAnswer;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.ledger.Activity;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.build.VersionDiff;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.past.HeldPast;
import io.tidemark.publish.past.KeyHistory;
import io.tidemark.publish.past.PastState;
import io.tidemark.publish.past.Revert;
import io.tidemark.publish.past.Times;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.ScratchRoom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Explains a key, reads it as it was, compares versions, and gives the rows of a revert. */
public final class PastRoutes {
  private static final int OPEN_LOOKUPS = 4;
  private static final int USUAL_ENTRIES = 200;
  private static final int MOST_ENTRIES = 10_000;

  private interface Lookup {
    void write(byte[] key, Times times, Job job, JsonGenerator out) throws IOException;
  }

  private final BuildSite site;
  private final Consensus member;
  private final ExportRoutes exports;
  private final Semaphore room = new Semaphore(OPEN_LOOKUPS);

  public PastRoutes(BuildSite site, Consensus member, ExportRoutes exports) {
    this.site = site;
    this.member = member;
    this.exports = exports;
  }

  public void register(HttpServer http) {
    http.post("/v1/history", Permission.READ, this::history);
    http.post("/v1/history/read", Permission.READ, this::readAsItWas);
    http.get("/v1/diff", Permission.PUBLISH, this::diff);
    http.get(RevertReport.PATH, Permission.ADMIN, this::revert);
  }

  /** The key is in the body, which no proxy logs. */
  private Response lookUp(Request request, Function<Job, HeldPast> hold, Lookup lookup)
      throws IOException {
    List<byte[]> keys = ReadJson.query(request).keys();
    if (keys.size() != 1) {
      throw ApiException.badRequest("give exactly one key");
    } else if (!room.tryAcquire()) {
      throw ApiException.busy(
          "this origin is looking up the past of " + OPEN_LOOKUPS + " keys already");
    }
    var bytes = new HeldAnswer(request);
    try (ScratchRoom.Claim scratch = site.room().scratch().open()) {
      Job job = Job.forReader(request::isConnected, scratch);
      LookupRoom.OF_THIS_PROCESS.run(() -> {
        try (HeldPast past = hold.apply(job);
            JsonGenerator out = JsonStreams.generator(bytes)) {
          lookup.write(keys.getFirst(), past.times(), job, out.writeStartObject());
          out.writeEndObject().writeRaw('\n');
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      });
    } catch (RuntimeException e) {
      throw Errors.explain(e);
    } finally {
      room.release();
    }
    return bytes.toResponse(Response.JSON);
  }

  private Response readAsItWas(Request request) throws IOException {
    long time = request.queryLong("at_time");
    return lookUp(
        request,
        job -> HeldPast.at(time, site, member::unixMillis, job),
        (key, times, job, out) -> {
          PastState state = PastState.at(time, times);
          out.writeNumberProperty("version", state.version())
              .writeNumberProperty("position", state.position())
              .writeNumberProperty("time", state.time());
          writeTags(out, "tags", "expires", state.read(key, site, job));
        });
  }

  private Response history(Request request) throws IOException {
    Long since = request.query("since") == null ? null : request.queryLong("since");
    String tag = request.query("tag");
    long limit = request.queryLong("limit", USUAL_ENTRIES);
    if (limit < 1 || limit > MOST_ENTRIES) {
      throw ApiException.badRequest("limit runs from 1 to " + MOST_ENTRIES);
    }
    return lookUp(
        request,
        job -> HeldPast.all(site, member::unixMillis, job),
        (key, times, job, out) -> {
          var history = new KeyHistory(key, tag == null ? null : tag.getBytes(UTF_8), (int) limit);
          history.read(since, times, site, job);
          out.writeNumberProperty("earliest", times.earliest())
              .writeNumberProperty("left_out", history.leftOut());
          out.writeArrayPropertyStart("entries");
          history.entries().forEach(entry -> write(entry, times, out));
          out.writeEndArray();
        });
  }

  private void write(KeyHistory.Entry entry, Times times, JsonGenerator out) {
    out.writeStartObject()
        .writeNumberProperty("time", entry.time())
        .writeNumberProperty("position", entry.position())
        .writeNumberProperty("version", entry.version());
    if (times.doubts().at(entry.time()).isPresent()) {
      out.writeBooleanProperty("time_in_doubt", true);
    }
    Logged logged = entry.change();
    String writer;
    if (logged == null) {
      Terms terms =
          site.versions()
              .history()
              .get(entry.version())
              .map(Published::terms)
              .orElse(new Terms("", 0, false, false));
      out.writeStringProperty(
          "op",
          terms.rollbackOf() != 0 ? "rollback" : terms.reverted() != null ? "revert" : "build");
      writer = terms.publisher();
    } else {
      out.writeStringProperty("op", logged.change().op().name().toLowerCase(Locale.ROOT));
      if (!logged.source().isEmpty()) {
        out.writeStringProperty("source", logged.source())
            .writeNumberProperty("offset", logged.offset());
      }
      writer = writerAt(logged.position());
    }
    out.writeStringProperty("writer", writer.isEmpty() ? null : writer);
    writeTags(out, "before", "before_expires", entry.before());
    writeTags(out, "after", "after_expires", entry.after());
    out.writeEndObject();
  }

  private String writerAt(long position) {
    return BatchIndex.of(site.log().range(position - 1, position).next()).writes().stream()
        .filter(write -> write.firstPosition() <= position)
        .toList()
        .getLast()
        .writer();
  }

  private static void writeTags(
      JsonGenerator out, String name, String deadlines, @Nullable Tags tags) {
    if (tags == null) {
      out.writeNullProperty(name);
      return;
    }
    RowJson.writeTags(out.writeName(name), tags);
    if (tags.hasDeadlines()) {
      DeadlineJson.write(out.writeName(deadlines), tags.encoded(), 0, tags.encoded().length);
    }
  }

  private Response diff(Request request) {
    long from = request.queryLong("from");
    long to = request.queryLong("to");
    return exports.stream(
        request,
        (out, job) ->
            out.write(Json.bytes(VersionDiff.of(from, to, member.unixMillis() / 1000, site, job))));
  }

  /** A followed file's lines have no source, so its feed's name stands for its follower's. */
  private String nameInLog(String writer) {
    return member.activity().stream()
        .map(Activity.Tally::name)
        .filter(name -> Bookmark.isOfFeed(name, writer))
        .findAny()
        .orElse(writer);
  }

  private Response revert(Request request) {
    String writer = request.query("writer");
    long at = request.queryLong("at");
    long head = ControlAnswers.await(site.versions().sync());
    if (writer == null || at < 0 || at > head) {
      throw ApiException.badRequest("give a writer, and as `at` the position of a cut");
    }
    exports.read(request, at, head);
    var revert =
        new Revert(
            nameInLog(writer),
            member.proofs().sourcesOfFeed(writer),
            request.queryLong("since"),
            request.queryLong("until", Long.MAX_VALUE),
            request.queryFlag("over_builds"));
    if (revert.since() < 0 || revert.until() < revert.since()) {
      throw ApiException.badRequest("the period ends before it starts");
    }
    return exports.stream(
        request,
        (out, job) -> {
          // An earlier revert's changes may be older than the past.
          try (var _ = LogLease.forExport(site, 0, List.of(), job);
              var past = HeldPast.all(site, member::unixMillis, job)) {
            past.times().requireSure(revert.until());
            RevertReport report = revert.writeTo(out, at, past.times(), site, job);
            out.write(Json.bytes(Map.of("revert", report)));
          }
        });
  }
}
