package io.tidemark.sidecar;

import static io.tidemark.node.Figures.known;

import io.tidemark.client.Subscriber;
import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchEvent;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.core.Failures;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Slice;
import io.tidemark.core.Tags;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.DeadlineJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.net.http.BodyOutput;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.store.NotHeldException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** {@code GET /v1/watch}: a {@link Watch}'s events as JSON Lines. */
final class HttpWatch {
  private static final long WATCH_BYTES = Math.min(HeapShare.WATCHES.bytes() / 8, 128 << 20);

  /** The watches of all a sidecar's tables have one share of its heap. */
  static final int LIMIT = (int) Math.min(HeapShare.WATCHES.bytes() / WATCH_BYTES, 64);

  private static final Duration LOOK = Duration.ofMillis(250);

  private final Subscriber subscriber;
  private final WatchPlaces places;

  HttpWatch(Subscriber subscriber, WatchPlaces places) {
    this.subscriber = subscriber;
    this.places = places;
  }

  void addTo(HttpServer server) {
    server.get("/v1/watch", Permission.READ, this::watch);
  }

  private Response watch(Request request) {
    WatchOptions all = prefixOf(request).memoryBytes(WATCH_BYTES);
    WatchOptions options = request.queryFlag("changes_only") ? all.changesOnly() : all;
    HttpReads.served(subscriber::view).close();
    if (!places.take()) {
      throw ApiException.busy(
          "this subscriber has %d watches open, which is its limit: close one".formatted(LIMIT));
    }
    return Response.streaming(
        Response.JSON_LINES,
        stream -> {
          try (Watch watch = HttpReads.served(() -> subscriber.watch(options))) {
            copy(watch, request, stream);
            if (stream instanceof BodyOutput body) {
              body.finish();
              body.awaitSent(); // The port may close as soon as the place is free.
            }
          } finally {
            places.giveBack();
          }
        });
  }

  private void copy(Watch watch, Request request, OutputStream stream) throws IOException {
    JsonGenerator out = JsonStreams.generator(stream);
    try {
      while (request.isConnected()) {
        places.requireOpen();
        WatchEvent event = watch.poll(Duration.ZERO);
        if (event == null) {
          out.flush();
          stream.flush();
          event = watch.poll(LOOK);
        }
        if (event != null) {
          write(event, out.writeStartObject());
          out.writeEndObject().writeRaw('\n');
        }
      }
    } catch (NotHeldException e) {
      writeError("not_held", e, out);
    } catch (IllegalStateException e) {
      writeError("unavailable", e, out);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static void writeError(String code, Exception cause, JsonGenerator out) {
    out.writeStartObject().writeStringProperty("event", "error").writeStringProperty("error", code);
    out.writeStringProperty("message", Failures.describe(cause));
    out.writeEndObject().writeRaw('\n').flush();
  }

  private void write(WatchEvent event, JsonGenerator out) {
    switch (event) {
      case WatchEvent.Reset reset -> {
        out.writeStringProperty("event", "reset").writeStringProperty("reason", reset.reason());
        Slice slice = subscriber.status().node().slice();
        if (!slice.isWhole()) {
          out.writeStringProperty("slice", slice.toString());
        }
      }
      case WatchEvent.Changed row -> {
        BytesJson.write(out.writeStringProperty("event", "changed").writeName("key"), row.key());
        writeSide("before", row.before(), out);
        writeSide("after", row.after(), out);
      }
      case WatchEvent.Synced state -> {
        out.writeStringProperty("event", "synced").writeNumberProperty("version", state.version());
        out.writeNumberProperty("position", state.position());
        out.writeNumberProperty("time", state.time());
        out.writeName("staleness_ms")
            .writeRawValue(String.valueOf(known(state.staleness().millis())));
      }
      case WatchEvent.Paused paused ->
          out.writeStringProperty("event", "paused").writeStringProperty("reason", paused.reason());
    }
  }

  private static void writeSide(String side, @Nullable Tags tags, JsonGenerator out) {
    if (tags == null) {
      out.writeNullProperty(side);
      return;
    }
    RowJson.writeTags(out.writeName(side), tags);
    if (tags.hasDeadlines()) {
      DeadlineJson.write(
          out.writeName(side + "_expires"), tags.encoded(), 0, tags.encoded().length);
    }
  }

  private static WatchOptions prefixOf(Request request) {
    String text = request.query("prefix");
    String base64 = request.query("prefix_base64");
    if (text != null && base64 != null) {
      throw ApiException.badRequest("give only one of 'prefix' and 'prefix_base64'");
    } else if (text != null && text.indexOf(0xFFFD) >= 0) {
      throw ApiException.badRequest("'prefix' is not UTF-8: give it as 'prefix_base64'");
    }
    try {
      return base64 == null
          ? WatchOptions.prefix(Objects.requireNonNullElse(text, ""))
          : WatchOptions.prefix(Base64.getDecoder().decode(base64));
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest("the prefix cannot be used: " + e.getMessage());
    }
  }
}
