package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One file meets both forms of {@code write}, or one form in several pods. */
@Timeout(120)
class WriteAndFollowTest extends WriteStory {
  private static Outcome inPod(String pod, Object... args) {
    return Outcome.of(
        Map.of("TIDEMARK_ORIGIN", origin.url(), "TIDEMARK_NAME", pod),
        Stream.of(args).map(Object::toString).toArray(String[]::new));
  }

  private void followUntil(long count) throws Exception {
    follow();
    awaitSaved(count);
    killAll();
  }

  @Test
  void aFileThatWasLoadedIsFollowedFromWhereTheLoadEnded() throws Exception {
    origin.run("write", append(feed, 20_000));
    // The bad line ends each follower that gets so far.
    Files.writeString(feed, line.repeat(20_002) + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("up to 20000", "--resume");
    assertThat(saved()).isEqualTo(20_000);

    assertThat(origin.run("write", "--follow", feed, "--resume").err()).contains("line 20003");
    assertThat(origin.run("write", "--follow", feed).err()).contains("line 20003");
    assertThat(saved()).isEqualTo(20_002);
  }

  @Test
  void otherLinesAtAPathThatWasLoadedAreFollowedWithNoQuestion() throws Exception {
    origin.run("write", append(feed, 2));
    Files.writeString(feed, line.replace("\"n\"", "\"m\"") + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("line 2");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void aFollowedFileIsLoadedOnlyOnRequestEvenOnceItIsRotated() throws Exception {
    Path before = append(dir.resolve("feed.jsonl.2"), 1);
    age(before, 60);
    append(feed, 3);
    followUntil(3);
    assertThat(origin.run("write", append(feed, 1)).err()).contains("--follow", "--again");
    Path rotated = Files.move(feed, dir.resolve("feed-2027-01-05.jsonl"));
    assertThat(origin.run("write", rotated).err()).contains("--follow", "--again");
    assertThat(saved()).isEqualTo(3);

    assertThat(origin.run("write", before).code()).isZero();
    assertThat(origin.run("write", rotated, "--again").code()).isZero();
    assertThat(saved()).isEqualTo(8);
  }

  @Test
  void aFileThatIsFollowedThroughALinkIsLoadedOnlyOnRequest() throws Exception {
    Path data = Files.createDirectory(dir.resolve("data"));
    Path first = append(data.resolve("out.jsonl"), 3);
    Files.createSymbolicLink(feed, first);
    follow();
    awaitSaved(3);
    assertThat(origin.run("write", first).err()).contains("a link to", "--again");

    line = line.replace("\"n\"", "\"m\"");
    Path next = append(data.resolve("next.jsonl"), 2);
    Files.move(Files.createSymbolicLink(dir.resolve("new"), next), feed, ATOMIC_MOVE);
    awaitSaved(5);
    append(next, 1); // It has told of the new target by the time that it reads again.
    awaitSaved(6);
    assertThat(origin.run("write", next).err()).contains("a link to", "--again");
    assertThat(saved()).isEqualTo(6);

    line = line.replace("\"m\"", "\"o\"");
    assertThat(origin.run("write", append(data.resolve("out.jsonl.1"), 1)).code()).isZero();
  }

  @Test
  void soIsALinkToAFollowedFile() throws Exception {
    append(feed, 3);
    followUntil(3);
    Path link = Files.createSymbolicLink(dir.resolve("link"), feed);
    assertThat(origin.run("write", link).err()).contains("--follow", "--again");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void aCopyOfAFollowedFileIsNotLoaded() throws Exception {
    append(feed, 3);
    followUntil(3);
    origin.run("write", Files.copy(feed, dir.resolve("copy")));
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void norIsAHardLinkThatHasGrown() throws Exception {
    append(feed, 3);
    followUntil(3);
    Path link = Files.createLink(dir.resolve("link"), append(feed, 2));
    assertThat(origin.run("write", link).err()).contains("up to 3", "--again");
    assertThat(origin.run("write", "--follow", link).err()).contains("up to 3", "--again");
    assertThat(saved()).isEqualTo(3);
  }

  private String varied(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(by -> line.replace(": 1}", ": " + by + "}"))
        .collect(joining());
  }

  private String pipe(String input, String... flags) throws Exception {
    var words = new ArrayList<>(List.of("write", "--origin", origin.url()));
    words.addAll(List.of(flags));
    Process write = Launcher.launch(words, dir.resolve("piped"));
    try (var in = write.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    write.waitFor();
    return Files.readString(dir.resolve("piped"));
  }

  @Test
  void norACopyThatIsShorterOrLongerOrPiped() throws Exception {
    Files.writeString(feed, varied(0, 100));
    followUntil(100);
    for (int lines : List.of(20, 99, 1000)) {
      Path copy = Files.writeString(dir.resolve("copy"), varied(0, lines));
      assertThat(origin.run("write", copy).err()).contains("--follow", "--again");
      assertThat(origin.run("write", "--follow", copy).err()).contains("--follow", "--again");
    }
    assertThat(pipe(varied(0, 100))).contains("up to 100");
    assertThat(pipe(varied(0, 100), "--follow")).contains("--again");
    assertThat(saved()).isEqualTo(100);

    pipe(varied(0, 100), "--again");
    assertThat(saved()).isEqualTo(200);
  }

  @Test
  void norOneWithLateIncrementsOrATwinOrThatComesLate() throws Exception {
    String put =
        "{\"op\": \"put\", \"key\": \"p%d\", \"tags\": {\"a\": \"" + "x".repeat(100_000) + "\"}}\n";
    String text =
        line.replace("\"increment\"", "\"delete\"").replaceAll(", \"name.*}", "}")
            + IntStream.range(0, 7).mapToObj(put::formatted).collect(joining())
            + varied(0, 20);
    Files.writeString(feed, text);
    followUntil(28);
    Path twin =
        Files.writeString(
            dir.resolve("twin"),
            text.lines().findFirst().orElseThrow() + "\n" + varied(50, 70) + "bad\n");
    assertThat(origin.run("write", "--follow", twin).err()).contains("line 22");

    Path copy = Files.writeString(dir.resolve("copy"), text + put.formatted(8).repeat(9));
    assertThat(origin.run("write", copy).err()).contains("up to 28");
    assertThat(origin.run("write", "--follow", copy).err()).contains("up to 28");

    Path late = Files.createFile(dir.resolve("late"));
    launch("write", "--follow", late, "--origin", origin.url());
    awaitCondition(() -> said().contains("first line"));
    Files.writeString(
        late,
        varied(50, 70).transform(rest -> text.lines().findFirst().orElseThrow() + "\n" + rest));
    await().atMost(Duration.ofMinutes(1)).until(() -> said().contains("--again"));
    assertThat(saved()).isEqualTo(49);
  }

  @Test
  void inputThatOnlyStartsLikeAFollowedFileIsSaved() throws Exception {
    append(feed, 1);
    followUntil(1);
    pipe(line);
    origin.run("write", "--follow", Files.writeString(dir.resolve("other"), line + "bad\n"));
    origin.run("write", Files.writeString(dir.resolve("job"), line + varied(2, 21)));
    assertThat(saved()).isEqualTo(23);
  }

  @Test
  @ExpectedToFail("it is just like a script's command, which is meant each time")
  void aFewAlikeLinesOfAFollowedFileAreNotSavedFromAPipe() throws Exception {
    append(feed, 3);
    followUntil(3);
    pipe(Files.readString(feed));
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  @ExpectedToFail("a followed file is known by its start")
  void norItsLastLines() throws Exception {
    Files.writeString(feed, varied(0, 100));
    followUntil(100);
    pipe(varied(90, 100));
    assertThat(saved()).isEqualTo(100);
  }

  @Test
  void aLinksNewTargetThatNoFollowerHasSeenIsNotSavedTwice() throws Exception {
    Path data = Files.createDirectory(dir.resolve("data"));
    Files.createSymbolicLink(feed, append(data.resolve("out.jsonl"), 3));
    followUntil(3);
    line = line.replace("\"n\"", "\"m\"");
    Path next = append(data.resolve("next.jsonl"), 2);
    Files.move(Files.createSymbolicLink(dir.resolve("new"), next), feed, ATOMIC_MOVE);
    origin.run("write", next);
    Files.writeString(next, line.repeat(2) + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("Put that file back");
    assertThat(saved()).isEqualTo(5);
  }

  @Test
  void aNodesNameDoesNotMakeAnInputNew() throws Exception {
    assertThat(inPod("pod-0", "write", append(feed, 2)).code()).isZero();
    assertThat(inPod("pod-1", "write", feed).err()).contains("--again");
    assertThat(saved()).isEqualTo(2);
    assertThat(inPod("pod-1", "write", feed, "--name", "other").code()).isZero();
    assertThat(saved()).isEqualTo(4);
  }

  @Test
  void aFollowerTakesTheVariableOnlyForABookmarkThatItHasUnderIt() throws Exception {
    Files.writeString(feed, line + "bad\n");
    assertThat(inPod("a", "write", "--follow", feed, "--name", "a").err()).contains("line 2");
    assertThat(inPod("a", "write", "--follow", feed).err()).contains("line 2");
    assertThat(inPod("b", "write", "--follow", feed).err()).contains("TIDEMARK_NAME");
    assertThat(saved()).isEqualTo(1);
    assertThat(inPod("b", "write", "--follow", feed, "--name", "").err()).contains("line 2");
    assertThat(saved()).isEqualTo(2);
  }
}
