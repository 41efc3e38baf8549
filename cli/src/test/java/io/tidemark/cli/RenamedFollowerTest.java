package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A followed file is met again under another {@code --name}, or by another path. */
@Timeout(120)
class RenamedFollowerTest extends WriteStory {
  /** Gives the file that many lines, and a bad one that ends a follower which gets so far. */
  private String follow(Path file, int lines, String as, String... flags) throws IOException {
    Files.writeString(file, line.repeat(lines) + "bad\n");
    Stream<Object> words =
        Stream.of("write", "--follow", file, "--name", as.isEmpty() ? "" : name + as);
    return origin.run(Stream.concat(words, Stream.of(flags)).toArray()).err();
  }

  private void assertGoesOnAfterOneAnswer(Path file, int lines, String as) throws IOException {
    long before = saved();
    assertThat(follow(file, lines, as)).contains("up to line " + before, "--resume", "--again");
    assertThat(saved()).isEqualTo(before);
    follow(file, lines, as, "--resume");
    assertThat(follow(file, lines, as)).contains("line " + (lines + 1) + ":");
    assertThat(saved()).isEqualTo(lines);
  }

  @ParameterizedTest(name = "names {index}")
  @CsvSource({"'',a", "a,''", "a,b"})
  void anotherNameIsAQuestionAndSoIsTheWayBack(String first, String second) throws IOException {
    follow(feed, 3, first);
    assertGoesOnAfterOneAnswer(feed, 5, second);
    assertGoesOnAfterOneAnswer(feed, 6, first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsALink(boolean hard) throws IOException {
    follow(feed, 3, "");
    Path link = dir.resolve("link");
    assertGoesOnAfterOneAnswer(
        hard ? Files.createLink(link, feed) : Files.createSymbolicLink(link, feed), 5, "");
  }

  @Test
  void soIsAFolderThatWasMovedAfterARotation() throws IOException {
    Path before = Files.createDirectory(dir.resolve("before"));
    follow(before.resolve("feed"), 3, "");
    Files.move(Files.writeString(before.resolve("feed"), line.repeat(4)), before.resolve("feed.1"));
    Path moved = Files.move(before, dir.resolve("after")).resolve("feed");

    assertThat(follow(moved, 2, "")).contains("up to line 3", "--resume");
    follow(moved, 2, "", "--resume");
    assertThat(saved()).isEqualTo(6);
  }

  @Test
  void soIsAnotherNameAfterUnreadLinesWereCompressed() throws IOException {
    line += line.replace("\"n\"", "\"m\"");
    follow(feed, 1, "");
    line += "{\"op\": \"delete\", \"key\": \"unread\"}\n";
    try (var out = new GZIPOutputStream(Files.newOutputStream(dir.resolve("feed.jsonl.1.gz")))) {
      out.write(line.getBytes(StandardCharsets.UTF_8));
    }
    assertThat(follow(feed, 0, "a")).contains("up to line 2", "--resume");
  }

  @Test
  void soIsACopyUnderTheSameName() throws IOException {
    line += line.replace("\"n\"", "\"m\"");
    follow(feed, 1, "a");
    assertThat(follow(dir.resolve("copy"), 1, "a")).contains("up to line 2", "--again");
    assertThat(saved()).isEqualTo(2);
    follow(dir.resolve("copy"), 1, "a", "--again");
    assertThat(follow(feed, 1, "a")).contains("line 3:");
    assertThat(saved()).isEqualTo(4);
  }

  @Test
  void anotherFileUnderTheSameNameIsNot() throws IOException {
    follow(feed, 3, "a");
    follow(dir.resolve("other"), 4, "a");
    follow(feed, 5, "a");
    assertThat(saved()).isEqualTo(9);
  }

  @Test
  void aPathThatIsFollowedUnderOneNameIsNotLoadedUnderAnother() throws IOException {
    follow(feed, 3, "host");
    assertThat(load(Files.writeString(feed, line.repeat(4))).err()).contains("--follow", "--again");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void norIsTheTargetOfAFollowedLink() throws IOException {
    Path target = Files.createFile(Files.createDirectory(dir.resolve("data")).resolve("out"));
    follow(Files.createSymbolicLink(feed, target), 3, "");
    assertThat(load(Files.writeString(target, line.repeat(4))).err()).contains("--follow");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void norIsItsNextFileWhileTheFollowerIsDown() throws IOException {
    follow(feed, 3, "");
    Files.move(feed, dir.resolve("feed.jsonl.1"));
    assertThat(load(append(feed, 2)).err()).contains("--follow", "--again");
    assertThat(saved()).isEqualTo(3);
  }
}
