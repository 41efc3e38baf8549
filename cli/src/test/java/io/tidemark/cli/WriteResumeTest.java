package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.NumericNode;

class WriteResumeTest extends WriteStory {
  @Test
  void aKilledRunGoesOnFromACopyOfItsInputAndAFinishedOneIsRepeatedOnlyOnRequest()
      throws Exception {
    append(feed, 110_000);
    try (var mute = new MuteOnceSaved()) {
      launch("write", feed, "--origin", mute.url());
      awaitCondition(() -> saved() > 0);
      killAll();
    }
    long before = saved();
    assertThat(before).isLessThan(110_000);

    Outcome again = origin.run("write", Files.copy(feed, dir.resolve("elsewhere")), "--json");
    assertThat(saved()).isEqualTo(110_000);
    assertThat(again.err()).contains("going on after line " + before);
    assertThat(again.json().path("changes").asLong()).isEqualTo(110_000 - before);

    Outcome unasked = origin.run("write", feed);
    assertThat(unasked.code()).isEqualTo(1);
    assertThat(unasked.err()).contains("--again");
    assertThat(saved()).isEqualTo(110_000);

    assertThat(origin.run("write", feed, "--again").code()).isZero();
    assertThat(saved()).isEqualTo(220_000);
    assertThat(origin.call(Call.get("/v1/sources")).path("sources")).isEmpty();
  }

  @Test
  void aSmallWriteWhoseAnswerWasLostIsNotSavedAgain() throws Exception {
    append(feed, 3);
    try (var mute = new MuteOnceSaved()) {
      Outcome first = Outcome.at(mute.url(), "write", feed.toString(), "--timeout", "2s");
      assertThat(first.code()).isEqualTo(1);
    }
    assertThat(saved()).isEqualTo(3);

    Outcome again = origin.run("write", feed);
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
        Outcome.at(mute.url(), "write", feed.toString(), "--timeout", "2s");
      }
      standby.run("follow", "--from", primary.url(), "--until-end");
      standby.run("sources", "retire", "tidemark.followed");

      assertThat(standby.run("write", feed).out()).contains("already saved");
      assertThat(standby.head()).isEqualTo(3);
    }
  }

  @Test
  void equalSmallWritesAtOnceAllCount() throws Exception {
    append(feed, 1);
    var runs =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> origin.run("write", feed, "--again"), Thread::startVirtualThread))
            .limit(6)
            .toList();

    assertThat(runs).allSatisfy(run -> assertThat(run.join().code()).isZero());
    assertThat(saved()).isEqualTo(6);
  }

  @Test
  void aSmallFileThatIsWrittenSeveralTimesAtOnceCountsOnce() throws Exception {
    append(feed, 1);
    var runs =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> origin.run("write", feed), Thread::startVirtualThread))
            .limit(6)
            .toList();

    assertThat(runs.stream().map(CompletableFuture::join).toList())
        .anyMatch(run -> run.code() == 0)
        .allMatch(run -> run.code() == 0 || run.err().contains("--again"));
    assertThat(saved()).isEqualTo(1);
  }

  @Test
  void aMendedInputGoesOnAfterTheLinesThatWereSavedOnceItIsSaidToBeThat() throws Exception {
    String word = "{\"op\": \"put\", \"key\": \"word\", \"tags\": {\"n\": \"text\"}}\n";
    String refused = "{\"op\": \"increment\", \"key\": \"word\", \"name\": \"n\", \"by\": 1}\n";
    Files.writeString(feed, line.repeat(110_000) + word + refused + line);
    assertThat(origin.run("write", feed).err()).contains("line 110002");
    long before = saved();
    assertThat(before).isPositive();

    Files.writeString(feed, line + word + line.repeat(109_999));
    assertThat(origin.run("write", feed).err()).contains("differs later");
    Files.writeString(feed, line.repeat(110_000) + word + line + line);
    assertThat(origin.run("write", feed).err()).contains("up to " + before, "--resume");
    assertThat(saved()).isEqualTo(before);
    assertThat(origin.run("write", feed, "--resume").code()).isZero();
    assertThat(saved()).isEqualTo(110_003);
    assertThat(origin.run("write", feed).err()).contains("--again");
    assertThat(saved()).isEqualTo(110_003);
  }

  @Test
  void aFileThatHasGrownSinceItsRunFinishedIsNotSavedFromItsStart() throws Exception {
    origin.run("write", append(feed, 2));
    assertThat(origin.run("write", append(feed, 1)).err()).contains("up to 2", "--resume");
    assertThat(saved()).isEqualTo(2);

    assertThat(origin.run("write", feed, "--resume").code()).isZero();
    assertThat(saved()).isEqualTo(3);
    assertThat(origin.run("write", feed, "--resume").code()).isOne();
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void aResumeGoesOnAfterTheLongestRunAtAnyPath() throws Exception {
    origin.run("write", append(feed, 2));
    Path copy = Files.copy(append(feed, 3), dir.resolve("copy"));
    assertThat(origin.run("write", copy, "--resume").code()).isZero();
    assertThat(origin.run("write", append(feed, 4), "--resume").code()).isZero();
    assertThat(saved()).isEqualTo(9);

    assertThat(origin.run("write", append(copy, 1), "--resume").code()).isOne();
    assertThat(saved()).isEqualTo(9);
  }

  @Test
  void theFirstBytesOfAResumedFileAreRepeatedOnlyOnRequestAndLeaveItsPlace() throws Exception {
    origin.run("write", append(feed, 2));
    Path first = Files.copy(feed, dir.resolve("first"));
    origin.run("write", append(feed, 3), "--resume");
    assertThat(origin.run("write", first).err()).contains("--again");
    assertThat(origin.run("write", first, "--again").code()).isZero();
    assertThat(saved()).isEqualTo(7);

    assertThat(origin.run("write", append(feed, 1), "--resume").code()).isZero();
    assertThat(saved()).isEqualTo(8);
  }

  @Test
  void resumesOfSeveralLengthsAtOnceSaveEachLineOnce() throws Exception {
    origin.run("write", append(feed, 2));
    var copies = new ArrayList<Path>();
    for (int i = 0; i < 4; i++) {
      copies.add(Files.copy(append(feed, 1), dir.resolve("copy" + i)));
    }
    copies.stream()
        .map(copy ->
            CompletableFuture.supplyAsync(
                () -> origin.run("write", copy, "--resume"), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(saved()).isEqualTo(6);
  }

  @Test
  void filesThatShareOnlyTheirFirstLineAreAllSaved() throws Exception {
    for (int day = 0; day < 8; day++) {
      Path file =
          Files.write(
              append(dir.resolve("day" + day), 1), increments(19, day), StandardOpenOption.APPEND);
      assertThat(origin.run("write", file).code()).isZero();
    }
    assertThat(saved()).isEqualTo(160);
  }

  private List<String> increments(int count, int seed) {
    var random = new SplittableRandom(seed);
    return random
        .ints(count, 2, count < 100 ? 1000 : 12)
        .mapToObj(by -> line.strip().replace(": 1}", ": " + by + "}"))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 9, 31, 40, 3000})
  void anEditedFileIsAQuestionAndTheNextFileAtItsPathIsNot(int count) throws Exception {
    assertThat(origin.run("write", Files.write(feed, increments(count, 1))).code()).isZero();
    for (int edited : List.of(0, count / 2, count - 1)) {
      List<String> lines = increments(count, 1);
      lines.set(edited, line.strip());
      assertThat(origin.run("write", Files.write(feed, lines)).err()).contains("edited");
      if (edited > 0) {
        Path copy = Files.write(dir.resolve("copy"), lines);
        assertThat(origin.run("write", copy).err()).contains("edited");
      }
    }
    assertThat(saved()).isEqualTo(count);

    assertThat(origin.run("write", Files.write(feed, increments(count, 2))).code()).isZero();
    assertThat(saved()).isEqualTo(2L * count);
  }

  @Test
  void soIsAnEditedFileOfFewIncrements() throws Exception {
    int count = 6;
    List<String> lines = increments(count, 1);
    origin.run("write", Files.write(feed, lines));
    lines.set(count - 1, line.strip());
    origin.run("write", Files.write(feed, lines));

    assertThat(saved()).isEqualTo(count);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 300})
  void andOneOfTwoCountersWithOneLineChangedRemovedOrPutIn(int count) throws Exception {
    var random = new SplittableRandom(count);
    List<String> two = increments(2, 1);
    List<String> lines = random.ints(count, 0, 2).mapToObj(two::get).toList();
    origin.run("write", Files.write(feed, lines));
    for (int at : List.of(0, count / 2, count - 1)) {
      for (int edit = 0; edit < 3; edit++) {
        var edited = new ArrayList<>(lines);
        if (edit != 0) {
          edited.remove(at);
        }
        if (edit != 1) {
          edited.add(at, line.strip());
        }
        assertThat(origin.run("write", Files.write(feed, edited)).err()).contains("--again");
      }
    }
    assertThat(saved()).isEqualTo(count);
  }

  @Test
  void soIsALongFileOfFewCountersWithOneEditInAThousand() throws Exception {
    List<String> lines = increments(20_000, 1);
    origin.run("write", Files.write(feed, lines));
    for (int i = 500; i < lines.size(); i += 1000) {
      lines.set(i, line.strip());
    }
    assertThat(origin.run("write", Files.write(feed, lines)).err()).contains("edited");
  }

  @Test
  @ExpectedToFail("a job's next file of one counter differs as little")
  void soIsALongFileOfOneCounterWithTwoEdits() throws Exception {
    origin.run("write", append(feed, 90));
    var lines = new ArrayList<>(Collections.nCopies(88, line.strip()));
    lines.addAll(40, increments(2, 1));
    origin.run("write", Files.write(feed, lines));

    assertThat(saved()).isEqualTo(90);
  }

  @Test
  void aLongerFileThatSharesOnlyItsFirstLineWithATinyOneIsSaved() throws Exception {
    origin.run("write", Files.write(append(feed, 1), increments(1, 1), StandardOpenOption.APPEND));
    Files.write(Files.writeString(feed, line), increments(4, 2), StandardOpenOption.APPEND);
    assertThat(origin.run("write", feed).code()).isZero();
  }

  @Test
  @ExpectedToFail("a job's next file may share as much with the last")
  void aFileWithManyEditsIsAQuestion() throws Exception {
    List<String> lines = increments(90, 1);
    origin.run("write", Files.write(feed, lines));
    for (int i = 5; i < 90; i += 10) {
      lines.set(i, line.strip());
    }
    origin.run("write", Files.write(feed, lines));

    assertThat(saved()).isEqualTo(90);
  }

  @Test
  @ExpectedToFail("a job's next file of so few lines may differ as little")
  void soIsAShortFileWithTwoEdits() throws Exception {
    List<String> lines = increments(6, 1);
    origin.run("write", Files.write(feed, lines));
    lines.set(1, line.strip());
    lines.set(4, line.strip());
    origin.run("write", Files.write(feed, lines));

    assertThat(saved()).isEqualTo(6);
  }

  @Test
  @ExpectedToFail("any long file may hold a few lines of an earlier one")
  void aFileThatHasAFinishedOneAsASmallPartIsAQuestion() throws Exception {
    origin.run("write", Files.write(dir.resolve("small"), increments(10, 1)));
    List<String> lines = increments(90, 2);
    lines.addAll(40, increments(10, 1));
    origin.run("write", Files.write(feed, lines));

    assertThat(saved()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 500, 5000})
  void aJobsNextFileOfFewDifferentLinesIsSaved(int count) throws Exception {
    var random = new SplittableRandom(count);
    for (int day = 0; day < 6; day++) {
      var events = new ArrayList<String>();
      var table = new ArrayList<String>();
      for (int i = 0; i < count; i++) {
        events.add(line.strip().replace("\"n\"", "\"e%d\"".formatted(random.nextInt(4))));
        String by = ": %d}".formatted(random.nextInt(5) > 0 ? 1 : 2);
        table.add(line.strip().replace("\"n\"", "\"t%d\"".formatted(i)).replace(": 1}", by));
      }
      origin.run("write", Files.write(feed, events));
      origin.run("write", Files.write(dir.resolve("table" + day), table));
    }
    assertThat(saved()).isEqualTo(12L * count);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 80})
  void aFileThatJoinsTwoFinishedOnesIsNotResumedAfterTheFirst(int second) throws Exception {
    List<String> week = increments(95, 1);
    origin.run("write", Files.write(dir.resolve("monday"), week));
    origin.run("write", Files.write(dir.resolve("tuesday"), increments(second, 2)));
    week.addAll(increments(second, 2));
    week.addAll(increments(10, 3));

    assertThat(origin.run("write", Files.write(feed, week)).err()).contains("joined");
    assertThat(origin.run("write", feed, "--resume").err()).contains("joined");
    assertThat(saved()).isEqualTo(95 + second);
  }

  @Test
  @ExpectedToFail("a job's next file may share as much with the last")
  void aSmallPartOfAFinishedFileIsAQuestion() throws Exception {
    origin.run("write", Files.write(feed, increments(90, 1)));
    origin.run("write", Files.write(feed, increments(90, 1).subList(40, 60)));

    assertThat(saved()).isEqualTo(90);
  }

  @Test
  @ExpectedToFail("it is just like the last one, edited")
  void aJobsNextFileThatDiffersInOneLineIsSaved() throws Exception {
    List<String> lines = increments(90, 1);
    origin.run("write", Files.write(dir.resolve("monday"), lines));
    lines.set(40, line.strip());

    assertThat(origin.run("write", Files.write(dir.resolve("tuesday"), lines)).code()).isZero();
  }

  @Test
  void aFinishedFileWhoseLinesWereReorderedIsAQuestion() throws Exception {
    origin.run("write", Files.write(feed, increments(90, 1)));
    for (Path path : List.of(feed, dir.resolve("sorted"))) {
      Files.write(path, increments(90, 1).reversed());
      assertThat(origin.run("write", path).err()).contains("reordered");
    }
    assertThat(saved()).isEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 20, 90, 2000})
  void soIsACopyAtAnotherPathWithAnotherFirstChange(int count) throws Exception {
    origin.run("write", Files.write(feed, increments(count, 1)));
    List<String> lines = increments(count, 1);
    lines.set(0, line.strip());
    Path copy = dir.resolve("copy");
    assertThat(origin.run("write", Files.write(copy, lines)).err()).contains("edited");
    lines.removeFirst();
    lines.addAll(increments(count / 2, 2));
    assertThat(origin.run("write", Files.write(copy, lines)).err()).contains("edited");
    assertThat(saved()).isEqualTo(count);
  }

  private Path withTags(List<String> increments, int day) throws IOException {
    String tags =
        "{\"op\": \"set_tags\", \"key\": \"u\", \"tags\": {\"day\": \"%d\"}}".formatted(day);
    return Files.write(feed, increments.stream().map(each -> each + "\n" + tags).toList());
  }

  @Test
  void aFileWithAnEditAfterEachIncrementIsAQuestion() throws Exception {
    origin.run("write", withTags(increments(90, 1), 1));
    assertThat(origin.run("write", withTags(increments(90, 1), 2)).err()).contains("edited");
    assertThat(saved()).isEqualTo(180);
  }

  @Test
  void aJobsNextFileThatCountsItsLinesInOneTotalIsNot() throws Exception {
    for (int day = 1; day < 4; day++) {
      Path file = withTags(Collections.nCopies(90, line.strip()), day);
      assertThat(origin.run("write", file).code()).isZero();
    }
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
  void aFileAtAnotherPathThatSharesOneStretchIsSaved() throws Exception {
    for (int day = 1; day < 5; day++) {
      List<String> lines = increments(90, day);
      lines.addAll(40, increments(15, 0));
      assertThat(origin.run("write", Files.write(dir.resolve("day" + day), lines)).code()).isZero();
    }
  }

  @Test
  @ExpectedToFail("it is like a job's next file, which counts many of the same keys in a new order")
  void aFinishedFileThatWasBothReorderedAndChangedIsAQuestion() throws Exception {
    origin.run("write", Files.write(feed, increments(90, 1)));
    origin.run("write", Files.write(feed, increments(91, 1).reversed()));

    assertThat(saved()).isEqualTo(90);
  }

  @Test
  void aSmallFileThatWasRefusedWholeIsSavedOnceItIsMended() throws Exception {
    String word = "{\"op\": \"put\", \"key\": \"w\", \"tags\": {\"n\": \"text\"}}\n";
    String refused = "{\"op\": \"increment\", \"key\": \"w\", \"name\": \"n\", \"by\": 1}\n";
    assertThat(origin.run("write", Files.writeString(feed, line + word + refused)).code()).isOne();
    assertThat(origin.run("write", Files.writeString(feed, line + word)).code()).isZero();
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
    assertThat(origin.run("write", "--follow", feed).err()).contains("line 4");
    assertThat(saved()).isEqualTo(3);

    Files.writeString(feed, line + "oops\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("--name");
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
