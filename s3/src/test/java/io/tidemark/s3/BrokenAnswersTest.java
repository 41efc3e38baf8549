package io.tidemark.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

@RestoreSystemProperties
class BrokenAnswersTest {
  private final HttpServer store =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  BrokenAnswersTest() throws IOException {}

  @AfterEach
  void stop() {
    store.stop(0);
  }

  private S3Path served(HttpHandler handler) {
    store.createContext("/", handler);
    store.start();
    System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + store.getAddress().getPort());
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "key");
    System.setProperty("aws.secretAccessKey", "secret");
    return (S3Path) S3Path.parse("s3://ads/build").orElseThrow();
  }

  private static void answer(HttpExchange call, int status, String body) throws IOException {
    try (call) {
      call.getRequestBody().readAllBytes();
      call.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      if (!body.isEmpty()) {
        call.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }

  private static void describe(HttpExchange call, String mark) throws IOException {
    call.getResponseHeaders().add("Content-Length", "1");
    call.getResponseHeaders().add("Last-Modified", "Fri, 08 Jan 2027 00:00:00 GMT");
    call.getResponseHeaders().add("x-amz-meta-tidemark-upload", mark);
    answer(call, 200, "");
  }

  /** Its entry has no ETag. */
  private static String page(String key, boolean last) {
    return "<ListBucketResult><IsTruncated>%s</IsTruncated>%s%s</ListBucketResult>"
        .formatted(
            !last,
            last ? "" : "<NextContinuationToken>more</NextContinuationToken>",
            key.isEmpty()
                ? ""
                : "<Contents><Key>build/"
                    + key
                    + "</Key><Size>1</Size><LastModified>2027-01-08T00:00:00Z</LastModified></Contents>");
  }

  private S3Path listing(boolean namesake, String... pages) {
    var asked = new AtomicInteger();
    return served(call -> {
      if (call.getRequestMethod().equals("GET")) {
        answer(call, 200, pages[Math.min(asked.getAndIncrement(), pages.length - 1)]);
      } else if (namesake) {
        describe(call, "other");
      } else {
        answer(call, 404, "");
      }
    });
  }

  private static List<String> files(Path folder) throws IOException {
    try (var all = Files.list(folder)) {
      return all.filter(Files::isRegularFile).map(file -> file.getFileName().toString()).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<ListBucketResult><IsTrunc"})
  void repeatsAPageThatBrokeOff(String cut) throws IOException {
    assertThat(files(listing(false, page("a", false), cut, page("b", true))))
        .containsExactly("a", "b");
  }

  @Test
  void refusesAListingWithNoEnd() {
    assertThatThrownBy(() -> files(listing(false, page("a", false), "")))
        .hasMessageContaining("incomplete");
  }

  @Test
  void findsAFolderBehindAnEmptyPage() {
    assertThat(Files.isDirectory(listing(false, page("", false), page("a", true)))).isTrue();
  }

  @Test
  void refusesAnObjectAndAFolderOfOneName() {
    assertThatThrownBy(() -> Files.size(listing(true, page("a", true))))
        .hasMessageContaining("that of a file");
  }

  @Test
  void failsIfThePartsWereNeverJoined() throws IOException {
    ObjectUpload upload =
        served(
                call -> {
                  call.getResponseHeaders().add("ETag", "\"part\"");
                  call.getResponseHeaders().add("x-amz-server-side-encryption", "aws:kms");
                  answer(
                      call,
                      call.getRequestMethod().equals("HEAD") ? 404 : 200,
                      call.getRequestURI().toString().contains("?uploads")
                          ? "<Result><UploadId>1</UploadId></Result>"
                          : "");
                })
            .upload(true);
    upload.write(new byte[8 << 20]);
    assertThatThrownBy(upload::commit).hasMessageContaining("incomplete");
    upload.end();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tellsItsOwnObjectFromAnothers(boolean own) throws IOException {
    var mark = new AtomicReference<String>();
    ObjectUpload upload =
        served(
                call -> {
                  if (call.getRequestMethod().equals("PUT")) {
                    mark.set(call.getRequestHeaders().getFirst("x-amz-meta-tidemark-upload"));
                    answer(call, 412, "");
                  } else {
                    describe(call, own ? mark.get() : "other");
                  }
                })
            .upload(false);
    if (own) {
      upload.commit();
    } else {
      assertThatThrownBy(upload::commit).hasMessageContaining("another program");
    }
    upload.end();
  }
}
