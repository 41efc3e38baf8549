package io.tidemark.server.sidecar;

import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.core.Failures;
import io.tidemark.core.Limits;
import io.tidemark.core.RowChunk;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.server.http.ApiException;
import io.tidemark.server.http.Json;
import io.tidemark.server.http.Request;
import io.tidemark.server.http.Response;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.TableRow;
import io.tidemark.store.ViewExpiredException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** {@code POST /v1/read} and {@code GET /v1/dump}. */
final class HttpReads {
  private static final int MAX_KEYS = 100_000;
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  /** An answer is built before it is sent, so that a slow caller pins no view. */
  private static final int MAX_ANSWER_BYTES = 64 << 20;

  private static final String SHAPE = "the body must be {\"keys\": [...]}";

  private final Subscriber subscriber;

  HttpReads(Subscriber subscriber) {
    this.subscriber = subscriber;
  }

  Response read(Request request) throws IOException {
    List<byte[]> keys = keys(request.bytes(MAX_REQUEST_BYTES));
    return Response.of(Response.JSON, served(() -> answer(keys)));
  }

  private static List<byte[]> keys(byte[] body) {
    try {
      return JsonStreams.whole(body, 0, body.length, HttpReads::keys);
    } catch (IllegalArgumentException | JacksonException e) {
      throw ApiException.badRequest(JsonStreams.explain(e));
    }
  }

  private static List<byte[]> keys(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, SHAPE);
    if (!"keys".equals(in.nextName()) || in.nextToken() != JsonToken.START_ARRAY) {
      throw new IllegalArgumentException(SHAPE);
    }
    var keys = new ArrayList<byte[]>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      if (keys.size() == MAX_KEYS) {
        throw new IllegalArgumentException("a read takes at most " + MAX_KEYS + " keys");
      }
      keys.add(BytesJson.read(in, "a key"));
      Limits.check("a key", keys.getLast().length, Limits.KEY_BYTES);
    }
    in.nextToken();
    JsonStreams.expect(in, JsonToken.END_OBJECT, SHAPE);
    return keys;
  }

  private byte[] answer(List<byte[]> keys) {
    var bytes = new ByteArrayOutputStream();
    try (View view = subscriber.view();
        JsonGenerator out = JsonStreams.generator(bytes)) {
      out.writeStartObject();
      out.writeNumberProperty("version", view.version())
          .writeNumberProperty("position", view.position());
      long staleness = view.staleness().millis();
      out.writeName("staleness_ms").writeRawValue(String.valueOf(SidecarNode.known(staleness)));
      out.writeArrayPropertyStart("rows");
      for (byte[] key : keys) {
        TableRow row = view.get(key);
        if (row == null) {
          out.writeNull();
        } else {
          RowJson.writeTags(out, row.tags());
        }
        if (bytes.size() > MAX_ANSWER_BYTES) {
          throw new ApiException(
              413, "too_large", "these rows come to over 64 MiB; ask for fewer at a time");
        }
      }
      out.writeEndArray().writeEndObject().writeRaw('\n');
    }
    return bytes.toByteArray();
  }

  Response dump() {
    Scan scan = served(subscriber::scan);
    return Response.streaming(
        Response.JSON_LINES,
        stream -> {
          try (scan) {
            stream.write(
                Json.bytes(
                    Json.object(
                        "version",
                        scan.version(),
                        "position",
                        scan.position(),
                        "rows",
                        scan.rows())));
            JsonGenerator out = JsonStreams.generator(stream);
            for (RowChunk chunk = scan.next(); chunk != null; chunk = scan.next()) {
              for (var row = chunk.cursor(); row.next(); ) {
                RowJson.writeRow(out, chunk.entries(), row.rowOffset(), row.rowLength());
                out.writeRaw('\n');
              }
            }
            out.flush();
          }
        });
  }

  private static <T> T served(Supplier<T> read) {
    try {
      return read.get();
    } catch (NotReadyException e) {
      throw new ApiException(503, "not_ready", Failures.describe(e));
    } catch (DivergedException e) {
      throw new ApiException(503, "diverged", Failures.describe(e));
    } catch (ViewExpiredException e) {
      throw ApiException.unavailable(Failures.describe(e));
    }
  }
}
