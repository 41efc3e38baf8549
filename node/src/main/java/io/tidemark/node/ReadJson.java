package io.tidemark.node;

import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import io.tidemark.formats.BytesJson;
import io.tidemark.formats.DeadlineJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowJson;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HeldAnswer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.store.Row;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The request and the answer of {@code POST /v1/read}, which subscribers and origins share. */
public final class ReadJson {
  private static final int MAX_KEYS = 100_000;
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  /** An answer is built before it is sent, so that a slow caller pins no view. */
  private static final int MAX_ANSWER_BYTES = 64 << 20;

  /** What a parsed key costs beside its bytes. */
  private static final int KEY_OVERHEAD_BYTES = 24;

  private static final String SHAPE = "the body must be {\"keys\": [...]}";

  /** So many rows are still in the cache when their turn comes. */
  private static final int KEYS_AT_ONCE = 32;

  /** What a request asks for. */
  public record Query(List<byte[]> keys, boolean expires) {}

  private ReadJson() {}

  public static Query query(Request request) throws IOException {
    byte[] body = request.bytes(MAX_REQUEST_BYTES);
    try {
      Query query = JsonStreams.whole(body, 0, body.length, ReadJson::query);
      request.hold(body.length + (long) query.keys.size() * KEY_OVERHEAD_BYTES);
      return query;
    } catch (IllegalArgumentException | JacksonException e) {
      throw ApiException.badRequest(JsonStreams.explain(e));
    }
  }

  private static Query query(JsonParser in) {
    JsonStreams.expect(in, JsonToken.START_OBJECT, SHAPE);
    List<byte[]> keys = null;
    boolean expires = false;
    for (String field; (field = in.nextName()) != null; ) {
      JsonToken token = in.nextToken();
      if (field.equals("keys") && keys == null && token == JsonToken.START_ARRAY) {
        keys = keys(in);
      } else if (field.equals("expires") && token.isBoolean()) {
        expires = token == JsonToken.VALUE_TRUE;
      } else {
        throw new IllegalArgumentException(SHAPE);
      }
    }
    if (keys == null) {
      throw new IllegalArgumentException(SHAPE);
    }
    return new Query(keys, expires);
  }

  private static List<byte[]> keys(JsonParser in) {
    var keys = new ArrayList<byte[]>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      if (keys.size() == MAX_KEYS) {
        throw new IllegalArgumentException("a read takes at most " + MAX_KEYS + " keys");
      }
      keys.add(BytesJson.read(in, "a key"));
      Limits.check("a key", keys.getLast().length, Limits.KEY_BYTES);
    }

    return keys;
  }

  /** The staleness is null if it is unknown. */
  public static Response answer(
      Request request,
      long version,
      long position,
      @Nullable Long stalenessMillis,
      LongSupplier time,
      Query query,
      Function<List<byte[]>, List<@Nullable Row>> rows) {
    return answerWithTags(
        request, version, position, stalenessMillis, time, query, rows.andThen(ReadJson::tagsOf));
  }

  /** Each row is copied only when its turn comes. */
  private static List<@Nullable Tags> tagsOf(List<@Nullable Row> rows) {
    return new AbstractList<@Nullable Tags>() {
      @Override
      public @Nullable Tags get(int index) {
        Row row = rows.get(index);
        return row == null ? null : row.tags();
      }

      @Override
      public int size() {
        return rows.size();
      }
    };
  }

  /** The same, from rows that have been copied. */
  public static Response answerWithTags(
      Request request,
      long version,
      long position,
      @Nullable Long stalenessMillis,
      LongSupplier time,
      Query query,
      Function<List<byte[]>, List<@Nullable Tags>> rows) {
    var bytes = new HeldAnswer(request);
    try (JsonGenerator out = JsonStreams.generator(bytes)) {
      out.writeStartObject();
      out.writeNumberProperty("version", version).writeNumberProperty("position", position);
      out.writeName("staleness_ms").writeRawValue(String.valueOf(stalenessMillis));
      if (query.expires) {
        out.writeNumberProperty("time", time.getAsLong());
      }
      out.writeArrayPropertyStart("rows");
      writeRows(out, bytes, query.keys, rows, tags -> RowJson.writeTags(out, tags));
      if (query.expires) {
        out.writeEndArray().writeArrayPropertyStart("expires");
        writeRows(
            out,
            bytes,
            query.keys,
            rows,
            tags -> DeadlineJson.write(out, tags.encoded(), 0, tags.encoded().length));
      }
      out.writeEndArray().writeEndObject().writeRaw('\n');
    }
    return bytes.toResponse(Response.JSON);
  }

  private static void writeRows(
      JsonGenerator out,
      HeldAnswer bytes,
      List<byte[]> keys,
      Function<List<byte[]>, List<@Nullable Tags>> rows,
      Consumer<Tags> writer) {
    List<@Nullable Tags> found = List.of();
    for (int i = 0; i < keys.size(); i++) {
      if (i % KEYS_AT_ONCE == 0) {
        found = rows.apply(keys.subList(i, Math.min(i + KEYS_AT_ONCE, keys.size())));
      }
      Tags row = found.get(i % KEYS_AT_ONCE);
      if (row == null) {
        out.writeNull();
      } else {
        writer.accept(row);
      }
      if (bytes.size() > MAX_ANSWER_BYTES) {
        throw new ApiException(
            413, "too_large", "these rows come to over 64 MiB; ask for fewer at a time");
      }
    }
  }
}
