package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourcesTest {
  @TempDir Path dir;

  private static Call write(long after, long through, String identity) {
    return Call.post("/v1/changes")
        .json(
            """
            {"source": "old-0", "identity": "%s", "after": %d, "through": %d, "changes": []}\
            """
                .formatted(identity, after, through)
                .getBytes(UTF_8));
  }

  private static String check(OneOrigin origin) {
    return origin.run("check", "--max-source-silence", "1ms").out();
  }

  @Test
  void aRetiredSourceKeepsItsOffsetAndIdentityAndCountsAgainIfItWrites() throws IOException {
    try (var origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {}}\n")) {
      origin.call(write(-1, 7, "a"));
      await().until(() -> check(origin).contains("old-0"));

      assertThat(origin.run("sources", "retire", "old-1").err()).contains("no source");
      assertThat(origin.run("sources", "retire", "old-0").code()).isZero();

      assertThat(origin.run("sources").out()).contains("offset 7", "retired");
      assertThat(check(origin)).isNotEmpty().doesNotContain("old-0");
      assertThatThrownBy(() -> origin.call(write(-1, 9, "a"))).hasMessageContaining("offset 7");
      assertThatThrownBy(() -> origin.call(write(7, 9, "b"))).hasMessageContaining("identity");
      origin.call(write(7, 9, "a"));
      await().until(() -> check(origin).contains("old-0"));
    }
  }
}
