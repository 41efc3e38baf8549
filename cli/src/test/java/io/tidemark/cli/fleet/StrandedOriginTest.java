package io.tidemark.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An origin without a majority cannot know what the others have saved since. */
class StrandedOriginTest {
  private static int declare(String origin) throws IOException, InterruptedException {
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var request =
          HttpRequest.newBuilder(URI.create(origin + "/v1/feeds/proof"))
              .POST(HttpRequest.BodyPublishers.ofString("{\"feed\": \"f\", \"ends\": {}}"));
      return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void itDoesNotConfirmAFeedThatMayHaveBeenRetired(@TempDir Path dir) throws Exception {
    try (var cluster = new Cluster(dir, 3, Duration.ofHours(1))) {
      String first = cluster.urls().getFirst();
      await().atMost(Cluster.PATIENCE).until(() -> declare(first) == 200);
      assertThat(declare(first)).isEqualTo(200);

      cluster.stop("origin-2");
      cluster.stop("origin-3");

      assertThat(declare(first)).isEqualTo(503);
    }
  }
}
