package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.DisconnectException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Decodes records that begin with a zero byte and the id of their schema, which it asks of a
 * registry that has Confluent's API. While that cannot answer, it throws what Kafka calls
 * retriable.
 */
public final class SchemaRegistry implements ValueDecoder {
  private static final int HEADER_BYTES = 5;

  /** The codes for no such subject, version and schema. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<Integer, ValueDecoder> decoders = new ConcurrentHashMap<>();
  private final List<String> urls;
  private final @Nullable String authorization;
  private volatile @Nullable Miss lastMiss;

  private record Miss(UnknownSchemaException problem, long atNanos) {}

  /** The login is taken from the properties that Confluent's clients use. */
  public SchemaRegistry(String urls, Properties properties) {
    this.urls =
        Stream.of(urls.split(",", -1)).map(url -> url.strip().replaceFirst("/+$", "")).toList();
    if (!this.urls.stream()
        .allMatch(url -> url.matches("https?://[-.:\\[\\]\\p{Alnum}]+(/[-./\\w]*)?"))) {
      throw new Failure(
          "a schema registry's URL is http://HOST:PORT or https://HOST:PORT. Put a login in --config, as basic.auth.user.info");
    }
    String user = properties.getProperty("basic.auth.user.info");
    String token = properties.getProperty("bearer.auth.token");
    authorization =
        user != null
            ? "Basic " + Base64.getEncoder().encodeToString(user.getBytes(UTF_8))
            : token == null ? null : "Bearer " + token.strip();
  }

  static boolean isFramed(byte[] bytes) {
    return bytes.length >= HEADER_BYTES && bytes[0] == 0;
  }

  @Override
  public byte[] toJson(byte[] bytes) {
    if (!isFramed(bytes)) {
      throw new FormatException("the record does not begin with the id of a schema");
    }
    int id = ByteBuffer.wrap(bytes).getInt(1);
    ValueDecoder decoder = decoders.get(id);
    if (decoder == null) {
      decoder = fetch(id);
      decoders.put(id, decoder);
    }
    return decoder.toJson(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  private ValueDecoder fetch(int id) {
    Miss miss = lastMiss;
    if (id < 0) {
      throw new FormatException("the schema registry has no schema " + id);
    } else if (miss != null
        && miss.problem.id() == id
        && System.nanoTime() - miss.atNanos < TimeUnit.SECONDS.toNanos(1)) {
      throw miss.problem;
    }
    try {
      return download(id);
    } catch (UnknownSchemaException e) {
      lastMiss = new Miss(e, System.nanoTime());
      throw e;
    }
  }

  private ValueDecoder download(int id) {
    String path = "/schemas/ids/" + id;
    JsonNode schema = get(path, id, "schema " + id);
    String type = schema.path("schemaType").asString("AVRO");
    var texts = new LinkedHashMap<String, String>();
    if (type.equals("AVRO")) {
      collect(id, "", schema, "?deleted=true", texts);
    } else if (type.equals("PROTOBUF")) {
      String query = "?format=serialized";
      collect(id, "", get(path + query, id, "schema " + id), query + "&deleted=true", texts);
    }
    try {
      return compile(type, texts);
    } catch (IOException | RuntimeException e) {
      // A schema never changes, so asking again would not help its records.
      return _ -> {
        throw new FormatException(
            "the registry's %s schema %d cannot be used: %s".formatted(type, id, e.getMessage()),
            e);
      };
    }
  }

  private static ValueDecoder compile(String type, Map<String, String> texts) throws IOException {
    return switch (type) {
      case "JSON" -> json -> json;
      case "AVRO" -> new AvroDecoder(List.copyOf(texts.values())).forRegistry();
      case "PROTOBUF" -> {
        var files = new ArrayList<FileDescriptorProto>();
        for (var text : texts.entrySet()) {
          byte[] compiled = Base64.getDecoder().decode(text.getValue());
          files.add(
              FileDescriptorProto.parseFrom(compiled).toBuilder().setName(text.getKey()).build());
        }
        yield new ProtobufFiles(files)::indexedToJson;
      }
      default -> throw new FormatException("its type is unknown");
    };
  }

  /** Adds a schema's text after those of the schemas that it refers to. */
  private void collect(
      int id, String name, JsonNode schema, String query, SequencedMap<String, String> texts) {
    texts.put(name, ""); // Ends a circle of references.
    for (JsonNode reference : schema.path("references")) {
      String other = reference.path("name").asString();
      if (!texts.containsKey(other)) {
        String subject =
            URLEncoder.encode(reference.path("subject").asString(), UTF_8).replace("+", "%20");
        String path = "/subjects/" + subject + "/versions/" + reference.path("version").asInt();
        String what = "%s, to which schema %d refers".formatted(other, id);
        collect(id, other, get(path + query, id, what), query, texts);
      }
    }
    texts.putLast(name, schema.path("schema").asString());
  }

  /** Asks each node in turn for a part of the schema with this id, as one may be behind. */
  private JsonNode get(String path, int id, String what) {
    var problems = new ArrayList<String>();
    for (String url : urls) {
      var request = HttpRequest.newBuilder(URI.create(url + path));
      if (authorization != null) {
        request.header("Authorization", authorization);
      }
      var call = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
      try {
        var response = call.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
        int status = response.statusCode();
        if (status >= 500 || status == 408 || status == 429) {
          problems.add(url + ": HTTP " + status);
          continue;
        }
        JsonNode answer = answer(url + path, status, response.body());
        if (answer.has("schema")) {
          return answer;
        }
      } catch (CompletionException e) {
        call.cancel(true);
        problems.add(url + ": " + e.getCause());
      }
    }
    if (problems.size() < urls.size()) {
      throw new UnknownSchemaException(id, what);
    }
    throw new DisconnectException("no schema registry answers: " + String.join("; ", problems));
  }

  private static JsonNode answer(String url, int status, String body) {
    String problem =
        "%s answers HTTP %d with no schema: check the schema registry's URL and login"
            .formatted(url, status);
    try {
      JsonNode answer = Json.mapper().readTree(body);
      if (answer.has("schema") || NOT_FOUND.contains(answer.path("error_code").asInt(0))) {
        return answer;
      }
    } catch (JacksonException e) {
      throw new Failure(problem, e);
    }
    throw new Failure(problem);
  }
}
