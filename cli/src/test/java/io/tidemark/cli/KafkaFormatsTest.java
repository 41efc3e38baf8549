package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Topics that were not written for Tidemark. The records' bytes are all ASCII, so text holds them.
 */
class KafkaFormatsTest extends WithKafka {
  private static final String AVRO =
      """
      {"type": "record", "name": "Seen", "fields": [{"name": "user", "type": "long"}, {"name": "times", "type": "int"}]}
      """;
  private static final AtomicInteger outages = new AtomicInteger();
  private static HttpServer registry;

  @BeforeAll
  static void startRegistry() throws IOException {
    var references = List.of(Map.of("name", "id.proto", "subject", "ads/id", "version", 3));
    String id = "syntax: 'proto3' message_type { name: 'Id' }";
    String seen =
        """
        syntax: 'proto3' dependency: 'id.proto' message_type { name: 'Seen' field { name: 'user' number: 1 type: TYPE_INT64 }
        field { name: 'times' number: 2 type: TYPE_INT32 } field { name: 'id' number: 3 type_name: 'Id' } }
        """;
    Map<String, Object> answers =
        Map.of(
            "/schemas/ids/1", Map.of("schema", AVRO),
            "/schemas/ids/2", Map.of("schemaType", "PROTOBUF", "schema", "syntax = ..."),
            "/schemas/ids/2?format=serialized",
                Map.of("schema", compiled(seen), "references", references),
            "/subjects/ads%2Fid/versions/3?format=serialized&deleted=true",
                Map.of("schema", compiled(id)),
            "/schemas/ids/3", Map.of("schemaType", "JSON", "schema", "{}"));
    registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        call -> {
          Object answer = answers.get(call.getRequestURI().toString());
          int status = answer == null ? 404 : 200;
          if (!"Basic YTpi".equals(call.getRequestHeaders().getFirst("Authorization"))) {
            status = 401;
          } else if (outages.getAndDecrement() > 0) {
            status = 503;
          }
          try (call) {
            call.sendResponseHeaders(status, 0);
            Json.write(
                call.getResponseBody(),
                status == 200 ? answer : Map.of("error_code", status * 100 + 3));
          }
        });
    registry.start();
  }

  private static byte[] compiled(String file) throws IOException {
    return TextFormat.parse(file, FileDescriptorProto.class).toByteArray();
  }

  @AfterAll
  static void stopRegistry() {
    registry.stop(0);
  }

  private static String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  private static String mapping(String topic) throws IOException {
    return file(
        topic + ".json",
        """
        {"op": "increment", "key": "%s-${user}", "name": "n", "by": "${times}"}
        """
            .formatted(topic));
  }

  private static String[] withRegistry(String... more) throws IOException {
    String url = "http://127.0.0.1:" + registry.getAddress().getPort();
    String login = file("login", "basic.auth.user.info=a:b\n");
    return Stream.concat(Stream.of(more), Stream.of("--schema-registry", url, "--config", login))
        .toArray(String[]::new);
  }

  private static void awaitCount(String key, long count) {
    await()
        .atMost(LIMIT)
        .untilAsserted(() ->
            assertThat(origin.run("get", key, "--json").out()).contains("\"n\":\"" + count + "\""));
  }

  @Test
  void eachFormatIsSavedOnceThroughAnOutageOfTheRegistry() throws Exception {
    send(
        "mixed",
        "\0\0\0\0\1\16\2",
        "\0\0\0\0\2\0\10\7\20\12",
        "\0\0\0\0\3{\"user\": 7, \"times\": 100}",
        "\0\0\0\0\11x");
    String[] flags = withRegistry("--mapping", mapping("mixed"));
    Outcome dry = ingestToEnd("mixed", withRegistry("--mapping", mapping("mixed"), "--dry-run"));
    assertThat(dry.code()).isOne();
    assertThat(dry.out())
        .as(dry.err())
        .contains(
            "offset 0: {\"user\":7,\"times\":1}",
            "\"key\":\"mixed-7\"",
            "has no schema 9",
            "3 of 4 records");
    assertThat(source("mixed-0").isMissingNode()).isTrue();
    assertThat(ingestToEnd("mixed", Arrays.copyOf(flags, flags.length - 2)).err())
        .contains("HTTP 401");

    succeed(arguments("mixed", "--start-at", "earliest").toArray());
    outages.set(5);
    Outcome load = ingestToEnd("mixed", flags);

    assertThat(load.out()).as(load.err()).contains("Saved 3 changes and set aside 1");
    awaitCount("mixed-7", 111);
    assertThat(setAside("mixed-0").getFirst().get("error").asString()).isEqualTo("undecodable");
    try (var writer = Writer.connect(List.of(origin.url()))) {
      writer.write(Change.erase("anyone")).join();
    }
    await()
        .atMost(LIMIT)
        .until(() -> setAside("mixed-0").stream().noneMatch(record -> record.has("value")));
  }

  @Test
  void aTopicOfAnotherFormatStopsTheConnectorBeforeItsRecords() throws Exception {
    send("bare", Collections.nCopies(50, "\16\2").toArray(String[]::new));
    assertThat(ingestToEnd("bare").err()).contains("almost none", "offset 0 of partition 0");
    assertThat(source("bare-0").isMissingNode()).isTrue();
    succeed(arguments("bare", "--start-at", "earliest").toArray());
    Outcome placed = ingestToEnd("bare");
    assertThat(placed.code()).isOne();
    assertThat(placed.err()).contains("almost none");
    assertThat(setAside("bare-0")).isEmpty();

    Outcome load =
        ingestToEnd(
            "bare", "--schema", file("seen.avsc", "\uFEFF" + AVRO), "--mapping", mapping("bare"));

    assertThat(load.out()).as(load.err()).contains("Saved 50 changes and set aside 0");
    awaitCount("bare-7", 50);
  }

  @Test
  void aRunOfBadRecordsStopsTheConnectorOnlyIfItOutnumbersTheGoodOnes() throws Exception {
    Outcome load = ingestRunOfJunk("burst", 100, 30);
    assertThat(load.out()).as(load.err()).contains("Saved 200 changes and set aside 30");
    assertThat(ingestRunOfJunk("flood", 20, 100).err()).contains("almost none");
  }

  private Outcome ingestRunOfJunk(String topic, int goodOnEachSide, int junk) throws Exception {
    String good = "{\"op\":\"increment\",\"key\":\"runs\",\"name\":\"n\",\"by\":1}";
    var values = new ArrayList<>(Collections.nCopies(2 * goodOnEachSide, good));
    values.addAll(goodOnEachSide, Collections.nCopies(junk, "junk"));
    send(topic, values.toArray(String[]::new));
    succeed(arguments(topic, "--start-at", "earliest").toArray());
    return ingestToEnd(topic, "--config", file(topic, "max.poll.records=10"));
  }

  @Test
  void anErasureTakesTheCopyOfARecordWhoseKeyTheMappingMakes() throws Exception {
    send(
        "made",
        "{\"user\": 4711, \"more\": 1}",
        "{\"uid\": 4711, \"times\": 1}",
        "{\"user\": 4712, \"more\": 5}");
    succeed(arguments("made", "--start-at", "earliest").toArray());
    Outcome load = ingestToEnd("made", "--mapping", mapping("made"));
    assertThat(load.out()).as(load.err()).contains("set aside 3");

    try (var writer = Writer.connect(List.of(origin.url()))) {
      writer.write(Change.erase("made-4711")).join();
    }

    await()
        .atMost(LIMIT)
        .untilAsserted(() ->
            assertThat(setAside("made-0"))
                .extracting(record -> record.has("value"))
                .containsExactly(false, false, true));
    String mended = Files.readString(Path.of(mapping("made"))).replace("times", "more");
    JsonNode kept = setAside("made-0").getLast();
    succeed("set-aside", "replay", kept.get("id"), "--mapping", file("mended.json", mended));
    awaitCount("made-4712", 5);
  }

  @Test
  void oneMappingDoesNotReplayAllOfSeveralTopics() throws Exception {
    for (String topic : List.of("left", "right")) {
      send(topic, "{\"user\": 1, \"more\": 1}");
      succeed(arguments(topic, "--start-at", "earliest").toArray());
      assertThat(ingestToEnd(topic, "--mapping", mapping(topic)).out()).contains("set aside 1");
    }
    Outcome replay = origin.run("set-aside", "replay", "--all", "--mapping", mapping("left"));
    assertThat(replay.err()).contains("several feeds");
    assertThat(setAside("right-0")).hasSize(1);
  }

  /** Reads "user,times", and with the property {@code lenient}, "user;times" too. */
  public static final class Pairs implements Deserializer<Map<String, String>> {
    private String separator = ",";

    @Override
    public void configure(Map<String, ?> properties, boolean isKey) {
      separator = properties.containsKey("lenient") ? "[,;]" : ",";
    }

    @Override
    public Map<String, String> deserialize(String topic, byte[] value) {
      String[] parts = new String(value, UTF_8).split(separator, -1);
      return Map.of("user", parts[0], parts[1].startsWith("+") ? "more" : "times", parts[1]);
    }
  }

  @Test
  void aDecoderThatThrowsCostsOneRecordAndReplayUsesItToo() throws Exception {
    send("own", "7,1", "7;10", "7,+100", "7,1000");
    String decoder = "--decoder=" + Pairs.class.getName();
    Outcome load = ingestToEnd("own", decoder, "--mapping", mapping("own"));
    assertThat(load.out()).as(load.err()).contains("Saved 2 changes and set aside 2");
    List<JsonNode> aside = setAside("own-0");
    assertThat(aside.getLast().get("value").asString()).contains("\"more\":\"+100\"");

    succeed(
        "set-aside",
        "replay",
        aside.getFirst().get("id"),
        decoder,
        "--mapping",
        mapping("own"),
        "--config",
        file("lenient", "lenient=1"));
    String mended = Files.readString(Path.of(mapping("own"))).replace("times", "more");
    succeed(
        "set-aside",
        "replay",
        aside.getLast().get("id"),
        decoder,
        "--mapping",
        file("mended", mended));

    awaitCount("own-7", 1111);
  }

  @Test
  void aTombstoneOfAnUnknownRowCanBeReplayedUntilAnyErasure() throws Exception {
    try (var producer = producer("unkeyed", 1, Map.of())) {
      producer.send(new ProducerRecord<>("unkeyed", "1", null)).get();
      producer.send(new ProducerRecord<>("unkeyed", "2", null)).get();
    }
    succeed(arguments("unkeyed", "--start-at", "earliest").toArray());
    assertThat(ingestToEnd("unkeyed", "--mapping", mapping("unkeyed")).out()).contains("aside 2");
    String byKey = file("by-key", "{\"op\": \"delete\", \"key\": \"unkeyed-${@key}\"}");
    JsonNode id = setAside("unkeyed-0").getFirst().get("id");
    assertThat(origin.run("set-aside", "replay", id, "--tombstones", "delete").code()).isOne();
    succeed("set-aside", "replay", id, "--tombstones", "delete", "--mapping", byKey);
    assertThat(origin.log().getLast().get("key").asString()).isEqualTo("unkeyed-1");

    try (var writer = Writer.connect(List.of(origin.url()))) {
      writer.write(Change.erase("unkeyed-2")).join();
    }

    await().atMost(LIMIT).until(() -> !setAside("unkeyed-0").getFirst().has("key"));
  }
}
