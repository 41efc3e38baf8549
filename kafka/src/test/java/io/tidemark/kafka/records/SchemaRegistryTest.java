package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SchemaRegistryTest {
  private final Map<String, Object> answers = new ConcurrentHashMap<>();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          Object answer = answers.get(call.getRequestURI().toString());
          try (call) {
            call.sendResponseHeaders(answer == null ? 404 : 200, 0);
            Json.write(
                call.getResponseBody(), answer == null ? Map.of("error_code", 40403) : answer);
          }
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private String decode() {
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var registry = new SchemaRegistry(url + "/a," + url + "/b", new Properties());
    return new String(registry.toJson(new byte[] {0, 0, 0, 0, 1, 2}), UTF_8);
  }

  @Test
  void aNodeThatIsBehindDoesNotHaveTheLastWord() {
    assertThatThrownBy(this::decode).isInstanceOf(UnknownSchemaException.class);
    answers.put("/b/schemas/ids/1", Map.of("schema", "\"long\""));
    assertThat(decode()).isEqualTo("1");
  }

  @Test
  void aDeletedReferenceWithAHyphenInItsNameIsRead() {
    var references = List.of(Map.of("name", "a-b.E", "subject", "e", "version", 1));
    answers.put("/a/schemas/ids/1", Map.of("schema", "\"a-b.E\"", "references", references));
    answers.put(
        "/a/subjects/e/versions/1?deleted=true",
        Map.of("schema", "{\"type\": \"enum\", \"name\": \"a-b.E\", \"symbols\": [\"X\", \"Y\"]}"));
    assertThat(decode()).isEqualTo("\"Y\"");
  }

  @Test
  void aSchemaThatDoesNotCompileCostsOnlyItsRecords() {
    answers.put("/a/schemas/ids/1", Map.of("schema", "\"Nothing\""));
    assertThatThrownBy(this::decode)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("schema 1 cannot be used");
  }
}
