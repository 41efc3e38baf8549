package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.RefusedException;
import io.tidemark.client.write.Carrier;
import io.tidemark.core.Change;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BookmarkClientTest {
  private static void moveAfterAnUnansweredTry(RefusedException refusal) {
    Carrier carrier =
        (_, _, onDoubt) -> {
          onDoubt.run();
          return CompletableFuture.failedFuture(refusal);
        };
    new BookmarkClient(carrier, Duration.ofMinutes(1), "write/a")
        .move("1", List.of(Change.delete("k")));
  }

  @Test
  void onlyTheLogsRefusalSpeaksForAnUnansweredTry() {
    var ofOneOrigin = RefusedException.of(403, "{\"error\": \"forbidden\"}".getBytes(UTF_8));
    assertThatThrownBy(() -> moveAfterAnUnansweredTry(ofOneOrigin))
        .hasMessageContaining("may or may not be saved");

    var ofTheLog = RefusedException.ofChange(400, "not_a_number", "no", 0);
    assertThatThrownBy(() -> moveAfterAnUnansweredTry(ofTheLog)).isSameAs(ofTheLog);
  }
}
