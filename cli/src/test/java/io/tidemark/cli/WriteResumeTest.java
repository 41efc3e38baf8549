package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.LineMessage;
import io.tidemark.client.http.Call;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.LineService;
import io.tidemark.node.http.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.NumericNode;

class WriteResumeTest extends WriteStory {
  @Test
  void aKilledRunGoesOnFromACopyOfItsInputAndAFinishedOneIsRepeatedOnlyOnRequest()
      throws Exception {
    append(feed, 110_000);
    try (var mute = new MuteOnceSaved()) {
      launch("write", feed, "--name", name, "--origin", mute.url());
      awaitCondition(() -> saved() > 0);
      killAll();
    }
    long before = saved();
    assertThat(before).isLessThan(110_000);

    Outcome again = load(Files.copy(feed, dir.resolve("elsewhere")), "--json");
    assertThat(saved()).isEqualTo(110_000);
    assertThat(again.err()).contains("going on after line " + before);
    assertThat(again.json().path("changes").asLong()).isEqualTo(110_000 - before);

    Outcome unasked = load(feed);
    assertThat(unasked.code()).isZero();
    assertThat(unasked.out()).contains("already saved");
    assertThat(saved()).isEqualTo(110_000);

    assertThat(load(feed, "--again").code()).isZero();
    assertThat(saved()).isEqualTo(220_000);
    assertThat(origin.call(Call.get("/v1/sources")).path("sources")).isEmpty();
  }

  @Test
  void anInterruptedFileWithNoIncrementGoesOnWithNoName() throws Exception {
    line = "{\"op\": \"delete\", \"key\": \"interrupted\"}\n";
    append(feed, 110_000);
    try (var mute = new MuteOnceSaved()) {
      launch("write", feed, "--origin", mute.url());
      awaitCondition(() -> saved() > 0);
      killAll();
    }
    long before = saved();
    assertThat(origin.run("write", feed).err()).contains("going on after line " + before);
    assertThat(saved()).isEqualTo(110_000);

    origin.run("write", feed);
    assertThat(saved()).isEqualTo(220_000);
  }

  @Test
  void aSmallWriteWhoseAnswerWasLostIsNotSavedAgain() throws Exception {
    append(feed, 3);
    try (var mute = new MuteOnceSaved()) {
      Outcome first =
          Outcome.at(mute.url(), "write", feed.toString(), "--name", name, "--timeout", "2s");
      assertThat(first.code()).isEqualTo(1);
    }
    assertThat(saved()).isEqualTo(3);

    Outcome again = load(feed);
    assertThat(saved()).isEqualTo(3);
    assertThat(again.code()).isZero();
    assertThat(again.out()).contains("already saved");
  }

  @Test
  void aRunThatWasCutOffIsNotSavedAgainAfterATakeover() throws Exception {
    append(feed, 3);
    try (var primary = new OneOrigin(dir, "{\"key\": \"k\", \"tags\": {}}\n");
        var standby = new OneOrigin(dir.resolve("standby"))) {
      standby.run("follow", "--from", primary.url(), "--until-end");
      try (var mute = new MuteOnceSaved(primary, 0)) {
        Outcome.at(mute.url(), "write", feed.toString(), "--name", name, "--timeout", "2s");
      }
      standby.run("follow", "--from", primary.url(), "--until-end");
      standby.run("sources", "retire", "tidemark.followed");

      assertThat(standby.run("write", feed, "--name", name).out()).contains("already saved");
      assertThat(standby.head()).isEqualTo(3);
    }
  }

  @Test
  void equalSmallWritesAtOnceAllCountUnderNamesOfTheirOwn() throws Exception {
    append(feed, 1);
    var runs =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> origin.run("write", feed, "--name", UUID.randomUUID()),
                    Thread::startVirtualThread))
            .limit(6)
            .toList();

    assertThat(runs).allSatisfy(run -> assertThat(run.join().code()).isZero());
    assertThat(saved()).isEqualTo(6);
  }

  @Test
  void aSmallFileThatIsWrittenSeveralTimesAtOnceCountsOnce() throws Exception {
    append(feed, 1);
    var runs =
        Stream.generate(
                () -> CompletableFuture.supplyAsync(() -> load(feed), Thread::startVirtualThread))
            .limit(6)
            .toList();

    assertThat(runs.stream().map(CompletableFuture::join).toList())
        .allMatch(run -> run.code() == 0);
    assertThat(saved()).isEqualTo(1);
  }

  @Test
  void aMendedInputGoesOnAfterTheLinesThatWereSavedOnceItIsSaidToBeThat() throws Exception {
    String word = "{\"op\": \"put\", \"key\": \"word\", \"tags\": {\"n\": \"text\"}}\n";
    String refused = "{\"op\": \"increment\", \"key\": \"word\", \"name\": \"n\", \"by\": 1}\n";
    Files.writeString(feed, line.repeat(110_000) + word + refused + line);
    assertThat(load(feed).err()).contains("line 110002");
    long before = saved();
    assertThat(before).isPositive();

    Files.writeString(feed, line + word + line.repeat(109_999));
    assertThat(load(feed).err()).contains("does not start with");
    Files.writeString(feed, line.repeat(110_000) + word + line + line);
    assertThat(load(feed).err()).contains("up to line " + before, "--resume");
    assertThat(saved()).isEqualTo(before);
    assertThat(load(feed, "--resume").code()).isZero();
    assertThat(saved()).isEqualTo(110_003);
    assertThat(load(feed).out()).contains("already saved");
    assertThat(saved()).isEqualTo(110_003);
  }

  @Test
  void aFileThatHasGrownSinceItsRunFinishedIsNotSavedFromItsStart() throws Exception {
    load(append(feed, 2));
    assertThat(load(append(feed, 1)).err()).contains("up to line 2", "--resume");
    assertThat(saved()).isEqualTo(2);

    assertThat(load(feed, "--resume").code()).isZero();
    assertThat(saved()).isEqualTo(3);
    assertThat(load(feed, "--resume").out()).contains("already saved");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void aResumeGoesOnAfterTheLongestRunAtAnyPath() throws Exception {
    load(append(feed, 2));
    Path copy = Files.copy(append(feed, 3), dir.resolve("copy"));
    assertThat(load(copy, "--resume").code()).isZero();
    assertThat(load(append(feed, 4), "--resume").code()).isZero();
    assertThat(saved()).isEqualTo(9);

    assertThat(load(append(copy, 1), "--resume").code()).isOne();
    assertThat(saved()).isEqualTo(9);
  }

  @Test
  void resumesOfSeveralLengthsAtOnceSaveEachLineOnce() throws Exception {
    load(append(feed, 2));
    var copies = new ArrayList<Path>();
    for (int i = 0; i < 4; i++) {
      copies.add(Files.copy(append(feed, 1), dir.resolve("copy" + i)));
    }
    copies.stream()
        .map(copy ->
            CompletableFuture.supplyAsync(() -> load(copy, "--resume"), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(saved()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 110_000})
  void aResumeOfAFileWithNoIncrementRepeatsNoLine(int count) throws Exception {
    line = "{\"op\": \"delete\", \"key\": \"gone\"}\n";
    origin.run("write", append(feed, count));
    assertThat(origin.run("write", append(feed, 1), "--resume").err()).contains("only the new");
    assertThat(saved()).isEqualTo(count);
  }

  @Test
  void aSmallFileThatWasRefusedWholeIsSavedOnceItIsMended() throws Exception {
    String word = "{\"op\": \"put\", \"key\": \"w\", \"tags\": {\"n\": \"text\"}}\n";
    String refused = "{\"op\": \"increment\", \"key\": \"w\", \"name\": \"n\", \"by\": 1}\n";
    assertThat(load(Files.writeString(feed, line + word + refused)).code()).isOne();
    assertThat(load(Files.writeString(feed, line + word)).code()).isZero();
    assertThat(saved()).isEqualTo(2);
  }

  @Test
  void aFollowersLagIsSmallWhileItRunsAndGrowsOnceItIsKilled() throws Exception {
    feed = dir.resolve("lively.jsonl");
    append(feed, 1);
    follow();
    awaitCondition(() -> lag("lively") instanceof NumericNode lag && lag.asLong() < 1000);
    killAll();
    await().atMost(Duration.ofMinutes(1)).until(() -> lag("lively").asLong() > 1500);

    String name = said().replaceAll("(?s).*sources retire (\\S+)`.*", "$1");
    assertThat(origin.run("sources", "retire", name).code()).isZero();
    assertThat(lag("lively").isMissingNode()).isTrue();
  }

  @Test
  void aFollowerThatMayHaveMissedAFileGoesOnOnceItIsToldThatItHasNot() throws Exception {
    Files.writeString(feed, "oops\n");
    origin.run("write", "--follow", feed);
    append(dir.resolve("feed.jsonl.1"), 2);
    Files.writeString(feed, "oops\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("--resume");
    assertThat(saved()).isZero();
    assertThat(origin.run("write", "--follow", feed, "--resume").err()).contains("line 1");
    assertThat(saved()).isEqualTo(2);
  }

  @Test
  void aMistypedPathDeclaresNoFeed() {
    assertThat(origin.run("write", "--follow", dir.resolve("typo.jsonl")).code()).isOne();
    assertThat(lag("typo").isMissingNode()).isTrue();
  }

  private static JsonNode lag(String file) {
    return origin
        .call(Call.get("/v1/feeds"))
        .path("feeds")
        .valueStream()
        .filter(each -> each.path("name").asString().startsWith(file))
        .map(each -> each.path("lag_ms"))
        .findAny()
        .orElse(MissingNode.getInstance());
  }

  @Test
  void aDeadFollowerShowsInCheck() throws Exception {
    feed = dir.resolve("dead.jsonl");
    Files.writeString(feed, line + "oops\n");
    origin.run("write", "--follow", feed);

    await()
        .atMost(Duration.ofSeconds(7))
        .untilAsserted(() -> assertThat(origin.run("check").out()).contains("dead.jsonl"));
  }

  @Test
  void followingGoesOnOnceABadLineIsMendedAndAsksWhenItsPlaceIsGone() throws Exception {
    Files.writeString(feed, line + line + "oops\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("line 3");
    Path mended = Files.writeString(dir.resolve("edited"), line.repeat(3) + "oops\n");
    Files.move(mended, feed, StandardCopyOption.REPLACE_EXISTING);
    assertThat(origin.run("write", "--follow", feed).err()).contains("up to line 2", "--resume");
    assertThat(origin.run("write", "--follow", feed, "--resume").err()).contains("line 4");
    assertThat(saved()).isEqualTo(3);

    Files.writeString(feed, line + "oops\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("up to line 3", "--again");
    assertThat(saved()).isEqualTo(3);
    assertThat(origin.run("write", "--follow", feed, "--name", "new").err()).contains("line 2");
    assertThat(saved()).isEqualTo(4);
  }

  /** Passes calls to the origin, and loses every answer from the first that saved a change. */
  private final class MuteOnceSaved implements LineService, AutoCloseable {
    private final HttpServer server = new HttpServer();
    private final UUID log = UUID.randomUUID();
    private final OneOrigin behind;
    private final long start;

    MuteOnceSaved() throws IOException {
      this(origin, origin.head() - saved());
    }

    MuteOnceSaved(OneOrigin behind, long start) throws IOException {
      this.behind = behind;
      this.start = start;
      server.lines(Permission.WRITE, this);
      String lookup = Bookmark.EARLIER_FOLLOWERS_PATH;
      server.get(
          lookup,
          Permission.WRITE,
          _ -> Response.of(Response.JSON, behind.http().call(Call.get(lookup))));
      server.start();
    }

    @Override
    public LineMessage.Standing standing() {
      return new LineMessage.Standing(log, 1, true);
    }

    @Override
    public CompletableFuture<Response> answer(
        LineMessage.Head head, byte[] body, LongConsumer hold) {
      return CompletableFuture.supplyAsync(
          () -> {
            byte[] answer =
                behind.http().call(Call.post(head.path()).body(head.contentType(), body));
            if (behind.head() > start) {
              throw ApiException.unavailable("the answer was lost");
            }
            return Response.of(Response.BINARY, answer);
          },
          Thread::startVirtualThread);
    }

    String url() {
      return server.url();
    }

    @Override
    public void close() {
      server.close();
    }
  }
}
