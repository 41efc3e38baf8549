package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.formats.table.TableFile;
import io.tidemark.s3.S3Path;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** An object store that refuses whatever lies outside one folder. */
@RestoreSystemProperties
class NarrowGrantTest {
  private static final String BY_SPARK = "part-00000-0b9c1f0e-52a7-4c1d-9d3e-7f6a5b4c3d2e.parquet";

  private final List<String> keys = new ArrayList<>();
  private HttpServer store;
  private String granted;

  @BeforeEach
  void start() throws IOException {
    store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext("/", this::answer);
    store.start();
    System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + store.getAddress().getPort());
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "key");
    System.setProperty("aws.secretAccessKey", "secret");
    System.setProperty("aws.disableEc2Metadata", "true");
  }

  @AfterEach
  void stop() {
    store.stop(0);
  }

  private void answer(HttpExchange call) throws IOException {
    String query = Objects.requireNonNullElse(call.getRequestURI().getQuery(), "");
    boolean lists = query.contains("list-type");
    String key =
        lists
            ? query.replaceFirst(".*prefix=([^&]*).*", "$1")
            : call.getRequestURI().getPath().substring("/ads/".length());
    try (call) {
      if (!key.startsWith(granted)) {
        call.sendResponseHeaders(403, -1);
      } else if (lists) {
        byte[] page =
            keys.stream()
                .filter(each -> each.startsWith(key))
                .map(each ->
                    "<Contents><Key>%s</Key><Size>4</Size><LastModified>2027-01-08T00:00:00Z</LastModified></Contents>"
                        .formatted(each))
                .collect(
                    Collectors.joining(
                        "",
                        "<ListBucketResult><IsTruncated>false</IsTruncated>",
                        "</ListBucketResult>"))
                .getBytes(UTF_8);
        call.sendResponseHeaders(200, page.length);
        call.getResponseBody().write(page);
      } else if (call.getRequestMethod().equals("GET")) {
        call.getResponseHeaders().add("Content-Range", "bytes 0-3/4");
        call.sendResponseHeaders(206, 4);
        call.getResponseBody().write("PAR1".getBytes(UTF_8));
      } else {
        call.getResponseHeaders().add("Content-Length", "4");
        call.getResponseHeaders().add("Last-Modified", "Fri, 08 Jan 2027 00:00:00 GMT");
        call.sendResponseHeaders(keys.contains(key) ? 200 : 404, -1);
      }
    }
  }

  private List<TableFile> find(String folder, String... names) throws IOException {
    granted = folder + "/";
    List.of(names).forEach(name -> keys.add(granted + name));
    return TableFile.find(List.of(S3Path.parse("s3://ads/" + granted).orElseThrow()), null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/day=5", "t/data", "t/data/day=5/hour=1"})
  void whatMayBeAPieceOfATableIsRefused(String folder) {
    assertThatThrownBy(() -> find(folder, BY_SPARK))
        .hasMessageContainingAll("Delta", "Grant listing", "_SUCCESS");
  }

  @Test
  void unlessAJobHasSucceededThere() throws IOException {
    assertThat(find("t/day=5", "_SUCCESS", BY_SPARK)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"t/day=5, part-0.parquet", "jobs/out, " + BY_SPARK})
  void whatCannotBeOneIsRead(String folder, String name) throws IOException {
    assertThat(find(folder, name)).hasSize(1);
  }
}
