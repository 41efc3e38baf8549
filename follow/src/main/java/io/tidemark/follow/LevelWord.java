package io.tidemark.follow;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * Tells this cluster as of when the followed log is copied. A write that is sent directly here
 * waits for such a word, so that it comes after all that was saved there before it. For one thread.
 */
final class LevelWord {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Upstream upstream;
  private final Origins origins;
  private String token = "";

  /** Whether the last look showed that the followed cluster itself follows a third. */
  private boolean chained = true;

  /** How far it was behind that third, after the token was taken; empty if that is unknown. */
  private OptionalLong lagMillis = OptionalLong.empty();

  LevelWord(Upstream upstream, Origins origins) {
    this.upstream = upstream;
    this.origins = origins;
  }

  /** Comes before the followed cluster is asked where its log ends. */
  void begin() {
    token = Replies.tree(post(Call.post("/v1/feeds/token"))).path("token").asString();
    lagMillis = chained ? upstreamsLag() : OptionalLong.of(0);
  }

  private OptionalLong upstreamsLag() {
    JsonNode lag = upstream.get("/v1/following").path("lag_ms");
    return lag.isNumber() ? OptionalLong.of(lag.asLong()) : OptionalLong.empty();
  }

  /** Comes once the log is copied through that end. */
  void give(Upstream.Look look, long through) {
    boolean asked = chained;
    chained = look.follows();
    if (lagMillis.isPresent() && (asked || !chained)) {
      post(
          Call.post("/v1/copies/level")
              .query("token", token)
              .query("through", through)
              .query("time_ms", look.unixMillis())
              .query("lag_ms", Math.min(lagMillis.getAsLong(), Integer.MAX_VALUE)));
    }
  }

  private byte[] post(Call call) {
    return origins.call(call.patience(PATIENCE));
  }
}
