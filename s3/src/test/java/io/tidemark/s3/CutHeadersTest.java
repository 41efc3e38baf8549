package io.tidemark.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** A store's connection closes after any byte of an answer's headers. */
@RestoreSystemProperties
class CutHeadersTest {
  private static final String OBJECT = "0123456789abcdef";
  private static final String FACTS =
      "Connection: close\r\nLast-Modified: Fri, 08 Jan 2027 00:00:00 GMT\r\nContent-Length: 16\r\nETag: \"tag\"\r\n";
  private static final String HEAD = "HTTP/1.1 200 OK\r\n" + FACTS + "\r\n";
  private static final String RANGE =
      "HTTP/1.1 206 Partial\r\n" + FACTS + "Content-Range: bytes 0-15/16\r\n\r\n" + OBJECT;
  private static final String LISTING =
      "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";

  private final ServerSocket store = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicInteger cutsLeft = new AtomicInteger();
  private volatile String cutAnswer = "";
  private volatile int cutAt;
  private Path folder;

  CutHeadersTest() throws IOException {}

  @BeforeEach
  void start() {
    System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + store.getLocalPort());
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "key");
    System.setProperty("aws.secretAccessKey", "secret");
    folder = S3Path.parse("s3://ads/build").orElseThrow();
    Thread.startVirtualThread(this::serve);
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
  }

  private void serve() {
    while (!store.isClosed()) {
      try (Socket call = store.accept()) {
        var lines = new BufferedReader(new InputStreamReader(call.getInputStream(), UTF_8)).lines();
        String request = String.join("\n", lines.takeWhile(line -> !line.isEmpty()).toList());
        String answer =
            request.startsWith("HEAD") ? HEAD : request.contains("list-type") ? LISTING : RANGE;
        boolean cut = answer.equals(cutAnswer) && cutsLeft.getAndDecrement() > 0;
        call.getOutputStream().write((cut ? answer.substring(0, cutAt) : answer).getBytes(UTF_8));
      } catch (IOException closed) {
        // By the test's end, or by a caller that gave this answer up.
      }
    }
  }

  private String read(String answer, int at, int times) throws IOException {
    cutAnswer = answer;
    cutAt = at;
    cutsLeft.set(times);
    return Files.readString(folder.resolve("cut-at-" + at));
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {HEAD, RANGE})
  void oneCutAnywhereIsAskedAgain(String answer) throws IOException {
    for (int at = 0; at <= answer.indexOf("\r\n\r\n") + 4; at++) {
      assertThat(read(answer, at, 1)).as(answer.substring(0, at)).isEqualTo(OBJECT);
    }
  }

  @Test
  void aSizeThatIsAlwaysCutIsRefused() {
    assertThatThrownBy(() -> read(HEAD, HEAD.indexOf("16") + 1, 100))
        .hasMessageContaining("incomplete");
  }
}
