package io.tidemark.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** One server plays the store, and the endpoint that gives a pod its role. */
@RestoreSystemProperties
class ChosenCredentialsTest {
  private static final String PROFILES =
      """
      [profile keys]
      aws_access_key_id = PROFILE
      aws_secret_access_key = secret
      [profile ended]
      credential_process = false
      [profile regional]
      region = eu-west-1
      """;

  private final List<String> signatures = new CopyOnWriteArrayList<>();
  @TempDir Path dir;
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/role",
        call -> {
          try (call) {
            call.sendResponseHeaders(200, 0);
            call.getResponseBody()
                .write(
                    "{\"AccessKeyId\": \"POD\", \"SecretAccessKey\": \"secret\", \"Expiration\": \"2099-01-01T00:00:00Z\"}"
                        .getBytes(UTF_8));
          }
        });
    server.createContext(
        "/ads",
        call -> {
          try (call) {
            signatures.add(call.getRequestHeaders().getFirst("Authorization"));
            call.sendResponseHeaders(204, -1);
          }
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.endpointUrl", url);
    System.setProperty("aws.containerCredentialsFullUri", url + "/role");
    System.setProperty("aws.region", "us-east-1");
    System.setProperty(
        "aws.configFile", Files.writeString(dir.resolve("config"), PROFILES).toString());
    System.setProperty("aws.sharedCredentialsFile", dir.resolve("none").toString());
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private static void send() throws IOException {
    new Bucket("ads").call("k", s3 -> s3.deleteObject(ask -> ask.bucket("ads").key("k")));
  }

  @ParameterizedTest
  @CsvSource({"keys, PROFILE", "regional, POD"})
  void aProfileThatNamesCredentialsGivesThem(String profile, String key) throws IOException {
    System.setProperty("aws.profile", profile);
    send();
    assertThat(signatures).singleElement().asString().contains("Credential=" + key);
  }

  @ParameterizedTest
  @CsvSource({
    "aws.profile, ended, the AWS profile ended gave no credentials",
    "aws.profile, misspelt, no AWS profile misspelt",
    "aws.webIdentityTokenFile, no-such-file, the web identity gave no credentials"
  })
  void oneThatFailsIsNotReplacedByThePodsRole(String setting, String value, String message) {
    System.setProperty(setting, value);
    assertThatThrownBy(ChosenCredentialsTest::send).hasMessageContaining(message);
    assertThat(signatures).isEmpty();
  }
}
