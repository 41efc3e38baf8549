package io.tidemark.sidecar;

import static io.tidemark.node.Figures.known;

import io.tidemark.client.Capture;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.core.Failures;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Slice;
import io.tidemark.formats.Json;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.ReadJson;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.ViewExpiredException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/** {@code POST /v1/read} and {@code GET /v1/dump}. */
final class HttpReads {
  private final Subscriber subscriber;

  HttpReads(Subscriber subscriber) {
    this.subscriber = subscriber;
  }

  void addTo(HttpServer server) {
    server.post("/v1/read", Permission.READ, this::read);
    server.get("/v1/dump", Permission.READ, this::dump);
  }

  private Response read(Request request) throws IOException {
    ReadJson.Query query = ReadJson.query(request);
    return served(() -> answer(request, query));
  }

  private Response answer(Request request, ReadJson.Query query) {
    try (View view = subscriber.view()) {
      Long staleness = known(view.staleness().millis());
      return ReadJson.answer(
          request, view.version(), view.position(), staleness, view::time, query, view::getAll);
    }
  }

  /** With {@code ?cursors}, the first line has all that a backup needs. */
  private Response dump(Request request) {
    boolean withCursors = request.queryFlag("cursors");
    request.holdStream();
    Capture capture;
    Scan scan;
    Long staleness;
    // The captured state is no older than a view that was opened before it.
    try (View before = served(subscriber::view)) {
      capture = withCursors ? served(subscriber::capture) : null;
      scan = capture == null ? served(subscriber::scan) : capture.scan();
      staleness = known(before.staleness().millis());
    }

    var header =
        Json.object("version", scan.version(), "position", scan.position(), "rows", scan.rows());
    header.put("staleness_ms", staleness);
    header.put("time", scan.time());
    Slice slice = subscriber.status().node().slice();
    if (!slice.isWhole()) {
      header.put("slice", slice.toString());
    }
    if (capture != null) {
      if (capture.cursors() == null) {
        scan.close();
        throw new ApiException(
            503,
            "no_cursors",
            "this subscriber does not know the sources' offsets at its position: it has not caught up since it loaded its table, or release 0.1 wrote that table. Try another");
      }
      Long built = capture.cursors().builtMillis();
      header.put("log_id", capture.logId().toString());
      header.put("age_ms", built == null ? null : Math.max(0, System.currentTimeMillis() - built));
      header.put("cursors", capture.cursors());
      header.put("history", subscriber.status().health().history());
    }
    return Response.streaming(
        Response.JSON_LINES,
        stream -> {
          try (scan) {
            stream.write(Json.bytes(header));
            JsonGenerator out = JsonStreams.generator(stream);
            for (RowChunk chunk = scan.next(); chunk != null; ) {
              // Unpacking takes as long as printing and sending. More threads would crowd the host.
              var next =
                  CompletableFuture.supplyAsync(
                      () -> Optional.ofNullable(scan.next()), Thread::startVirtualThread);
              print(chunk, out);
              chunk = Failures.join(next).orElse(null);
            }
            out.flush();
          }
        });
  }

  private static void print(RowChunk chunk, JsonGenerator out) {
    for (var row = chunk.cursor(); row.next(); ) {
      RowJson.writeRow(out, chunk.entries(), row.rowOffset(), row.rowLength());
      out.writeRaw('\n');
    }
  }

  static <T> T served(Supplier<T> read) {
    try {
      return read.get();
    } catch (NotHeldException e) {
      throw new ApiException(421, "not_held", Failures.describe(e));
    } catch (NotReadyException e) {
      throw new ApiException(503, "not_ready", Failures.describe(e));
    } catch (DivergedException e) {
      throw new ApiException(503, "diverged", Failures.describe(e));
    } catch (ViewExpiredException e) {
      throw ApiException.unavailable(Failures.describe(e));
    }
  }
}
