package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Review;
import io.tidemark.client.Subscriber;
import io.tidemark.client.http.Call;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a standby learns of the clusters before it. Each test begins with two at one build. */
class ChainTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @TempDir Path dir;
  private final List<Process> followers = new ArrayList<>();
  private OneOrigin first;
  private OneOrigin second;

  @BeforeEach
  void start() throws IOException {
    first = new OneOrigin(dir, row("good"));
    second = new OneOrigin(dir.resolve("second"));
    level(second, first);
  }

  @AfterEach
  void stop() throws InterruptedException {
    for (Process follower : followers) {
      follower.destroyForcibly().waitFor();
    }
    second.close();
    first.close();
  }

  @Test
  void onlyTheLastIsStaleWhileTheMiddleOnesRolloutIsHeldUp() throws Exception {
    try (var third = new OneOrigin(dir.resolve("third"))) {
      follow(second, first);
      follow(third, second);
      awaitFresh(third, "good");

      // A cluster's own build, which may never go out, outdates nothing.
      publish(second, "held", "--hold");
      awaitNewProof(third);

      publish(first, "next", "--wait");
      until(() -> second.run("versions").out().contains("queued"));
      awaitNewProof(second);
      until(() -> lagMs(third) > 3000 && lagMs(second) < 1000);
      assertThat(level(second, first).err()).contains("version 3 is not live here yet");

      ok(second.run("rollout", "resume"));
      awaitFresh(third, "next");
      assertThat(level(second, first).err()).doesNotContain("not live");
    }
  }

  @Test
  void aStandbyIsStaleWhileARollbackAtItsPrimaryIsHeldUp() throws Exception {
    publish(first, "bad", "--wait");
    follow(second, first);
    awaitFresh(second, "bad");
    var verdict = new CompletableFuture<Optional<String>>();
    var ready = new AtomicBoolean();
    Review slow = _ -> ready.get() ? verdict.join() : Optional.empty();
    var builder = Subscriber.builder().origins(first.url()).directory(dir.resolve("subscriber"));
    try (Subscriber canary = builder.review(slow).start()) {
      try {
        canary.awaitReady(LIMIT);
        ready.set(true);
        String name = canary.status().node().name();
        until(
            () -> first.call(Call.get("/v1/fleet")).path("subscribers").toString().contains(name));
        ok(first.run("rollback"));
        ok(first.run("rollout", "pause"));
      } finally {
        verdict.complete(Optional.empty());
      }
      until(() -> lagMs(second) > 3000);

      ok(first.run("rollout", "resume"));
      awaitFresh(second, "good");
    }
  }

  @Test
  void aSourceThatIsRetiredAtThePrimaryIsRetiredAtItsStandby() {
    feed(first, 0);
    level(second, first);
    ok(first.run("sources", "retire", "s"));
    level(second, first);
    assertThat(isRetired(second)).isTrue();

    feed(first, 1);
    level(second, first);
    assertThat(isRetired(second)).isFalse();
  }

  @Test
  void aBlockOfItsFeedStillCoversItAfterATakeover() throws IOException {
    declare(first);
    feed(first, 0);
    try (var chained = new OneOrigin(dir.resolve("chained"));
        var later = new OneOrigin(dir.resolve("later"))) {
      level(chained, second);
      ok(first.run("sources", "retire", "s"));
      level(second, first);
      level(chained, second);
      level(later, first);

      for (OneOrigin standby : List.of(second, chained, later)) {
        ok(standby.run("sources", "retire", "tidemark.followed"));
        ok(standby.run("writers", "block", "f"));
        assertThatThrownBy(() -> feed(standby, 1)).hasMessageContaining("blocked");
      }
    }
  }

  @Test
  void soItIsDownAChainThatHadYetToCopyItsLastRecords() throws IOException {
    try (var third = new OneOrigin(dir.resolve("third"))) {
      level(third, second);
      feed(first, 0);
      ok(first.run("sources", "retire", "s"));
      level(second, first);
      level(third, second);
      assertThat(isRetired(third)).isTrue();
    }
  }

  @Test
  void aSourceThatHasMovedToTheStandbyIsNotRetiredThere() {
    feed(first, 0);
    level(second, first);
    try (var _ = new FollowerStandIn(second)) {
      feed(second, 1);
    }
    ok(first.run("sources", "retire", "s"));
    level(second, first);
    assertThat(isRetired(second)).isFalse();
  }

  @Test
  void norIsOneWhoseFeedHasMovedAndReadNothingYet() {
    feed(first, 0);
    level(second, first);
    declare(second);
    ok(first.run("sources", "retire", "s"));
    level(second, first);
    assertThat(isRetired(second)).isFalse();
  }

  @Test
  void aRetiredSourceThatJoinsAFeedAgainIsHandedOver() {
    feed(first, 0);
    ok(first.run("sources", "retire", "s"));
    level(second, first);
    assertThat(isRetired(second)).isTrue();

    declare(first);
    level(second, first);
    ok(second.run("sources", "retire", "tidemark.followed"));
    assertThat(second.call(Call.get("/v1/feeds")).at("/feeds/0/name").asString("")).isEqualTo("f");
  }

  private static void feed(OneOrigin cluster, int offset) {
    cluster.write(
        """
        {"source": "s", "after": %d, "through": %d, "changes": [{"offset": %d, "op": "delete", "key": "x"}]}
        """
            .formatted(offset - 1, offset, offset));
  }

  private static void declare(OneOrigin cluster) {
    byte[] declared = Json.bytes(Json.object("feed", "f", "ends", Map.of("s", -1)));
    cluster.call(Call.post("/v1/feeds/proof").json(declared));
  }

  private static boolean isRetired(OneOrigin cluster) {
    return cluster
        .call(Call.get("/v1/sources"))
        .path("sources")
        .valueStream()
        .filter(source -> source.path("name").asString().equals("s"))
        .findAny()
        .orElseThrow()
        .path("retired")
        .asBoolean(false);
  }

  private static String row(String build) {
    return "{\"key\":\"u\",\"tags\":{\"build\":\"%s\"}}".formatted(build);
  }

  private static Outcome ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
    return outcome;
  }

  private void publish(OneOrigin at, String build, String how) throws IOException {
    Path file = Files.writeString(dir.resolve(build + ".jsonl"), row(build));
    ok(at.run("publish", file, "--at", at.head(), "--force", how));
  }

  private static Outcome level(OneOrigin standby, OneOrigin primary) {
    return ok(standby.run("follow", "--from", primary.url(), "--reload", "--until-end"));
  }

  private void follow(OneOrigin standby, OneOrigin primary) throws IOException {
    List<String> words =
        List.of("follow", "--from", primary.url(), "--origin", standby.url(), "--reload");
    followers.add(Launcher.launch(words, dir.resolve("said-" + followers.size())));
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(LIMIT).until(condition);
  }

  private static void awaitFresh(OneOrigin standby, String build) {
    awaitNewProof(standby);
    until(() -> standby.rows().equals(List.of(row(build))));
    awaitNewProof(standby);
  }

  private static void awaitNewProof(OneOrigin standby) {
    long start = System.nanoTime();
    until(() -> Duration.ofNanos(System.nanoTime() - start).toMillis() > lagMs(standby));
  }

  private static long lagMs(OneOrigin standby) {
    JsonNode lag = standby.call(Call.get("/v1/feeds")).at("/feeds/0/lag_ms");
    return lag.isNumber() ? lag.asLong() : Long.MAX_VALUE;
  }
}
