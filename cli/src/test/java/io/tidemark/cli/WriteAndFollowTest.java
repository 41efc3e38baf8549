package io.tidemark.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
  @ExpectedToFail("a follower is found by its path alone")
  void aCopyOfAFollowedFileIsNotLoaded() throws Exception {
    append(feed, 3);
    followUntil(3);
    origin.run("write", Files.copy(feed, dir.resolve("copy")));
    assertThat(saved()).isEqualTo(3);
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
