package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Erased;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import io.tidemark.load.BookmarkClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    load(append(feed, 20_000));
    // The bad line ends each follower that gets so far.
    Files.writeString(feed, line.repeat(20_002) + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("up to 20000", "--resume");
    assertThat(saved()).isEqualTo(20_000);

    assertThat(origin.run("write", "--follow", feed, "--resume").err()).contains("line 20003");
    assertThat(origin.run("write", "--follow", feed).err()).contains("line 20003");
    assertThat(saved()).isEqualTo(20_002);
  }

  @Test
  void aFileWithNoIncrementsIsNotSavedByBothEither() throws Exception {
    line = "{\"op\": \"delete\", \"key\": \"k\"}\n";
    load(append(feed, 2));
    Files.writeString(feed, line.repeat(3) + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("up to 2", "--resume");
    origin.run("write", "--follow", feed, "--resume");
    Files.writeString(feed, line.repeat(3));
    assertThat(origin.run("write", feed, "--name", name + "2").err()).contains("--follow");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void aFollowerStopsWhenALinkedFolderMovesOnAndAsksAboutACopyThere() throws Exception {
    line += line.replace("\"n\"", "\"m\"");
    Path current =
        Files.createSymbolicLink(
            dir.resolve("current"), Files.createDirectory(dir.resolve("first")));
    feed = append(current.resolve("feed.jsonl"), 1);
    var follower =
        CompletableFuture.supplyAsync(
            () -> origin.run("write", "--follow", feed), Thread.ofVirtual()::start);
    await().atMost(Duration.ofMinutes(1)).until(() -> saved() == 2);
    Path second = Files.createDirectory(dir.resolve("second"));
    Files.copy(feed, second.resolve("feed.jsonl"));
    Files.move(Files.createSymbolicLink(dir.resolve("next"), second), current, ATOMIC_MOVE);

    assertThat(follower.get().err()).contains("now leads to", "sources retire");
    assertThat(origin.run("write", "--follow", feed).err()).contains("up to line 2", "--resume");
    assertThat(saved()).isEqualTo(2);
  }

  /** Points the link "current" at this folder, and returns the feed's path through it. */
  private Path release(String folder) throws IOException {
    Path link = dir.resolve("current");
    Files.deleteIfExists(link);
    return Files.createSymbolicLink(link, Files.createDirectories(dir.resolve(folder)))
        .resolve("feed");
  }

  @Test
  void aCopyBehindAMovedLinkIgnoresALeftFlagAndNeedsOneAnswer() throws Exception {
    line += line.replace("\"n\"", "\"m\"");
    for (String folder : new String[] {"first", "second"}) {
      feed = Files.writeString(release(folder), line + "bad\n");
      origin.run("write", "--follow", feed, "--again");
      assertThat(saved()).isEqualTo(2);
    }
    origin.run("write", "--follow", Files.writeString(feed, line + line + "bad\n"), "--resume");
    assertThat(saved()).isEqualTo(4);
  }

  @Test
  void aLinkThatMovedDuringAnOutageAsksAboutTheOldFilesRest() throws Exception {
    origin.run("write", "--follow", Files.writeString(release("first one"), line + "bad\n"));
    feed = Files.writeString(release("second"), line.replace("\"n\"", "\"m\"") + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("first one", "has more");
    assertThat(saved()).isEqualTo(1);
    origin.run("write", "--follow", feed, "--resume");
    assertThat(saved()).isEqualTo(2);
    assertThat(origin.run("write", "--follow", feed).err()).doesNotContain("has more");
  }

  @Test
  void noFlagSkipsLinesOfTheNewFileBeforeThatWasAsked() throws Exception {
    origin.run("write", "--follow", Files.writeString(release("first"), line + "bad\n"));
    feed = Files.createFile(release("second"));
    assertThat(origin.run("write", "--follow", feed).err()).contains("has more");
    Files.writeString(feed, line + line + "bad\n");
    assertThat(origin.run("write", "--follow", feed, "--resume").err())
        .contains("no copy", "--again");
    assertThat(saved()).isEqualTo(1);
    origin.run("write", "--follow", feed, "--again");
    assertThat(saved()).isEqualTo(3);
  }

  @ParameterizedTest(name = "removed {index}")
  @ValueSource(booleans = {false, true})
  void aCopyFromBeforeTheOldFilesLastLineIsAQuestion(boolean removed) throws Exception {
    String copied = line + line.replace("\"n\"", "\"m\"");
    String own = line.replace("\"n\"", "\"new\"") + "bad\n";
    feed = Files.writeString(release("first"), copied + line.replace("\"n\"", "\"old\""));
    followUntil(3);
    if (removed) {
      Files.delete(feed);
    }
    Files.writeString(release("second"), copied + own);
    assertThat(origin.run("write", "--follow", feed).err()).contains("no copy", "--again");
    assertThat(saved()).isEqualTo(3);
    origin.run("write", "--follow", feed, "--resume");
    if (removed) {
      assertThat(saved()).isEqualTo(3);
      origin.run("write", "--follow", Files.writeString(feed, own), "--again");
    }
    assertThat(saved()).isEqualTo(4);
  }

  @Test
  void foldersThatTakeTurnsWithACopySaveEachLineOnce() throws Exception {
    origin.run("write", "--follow", Files.writeString(release("blue"), line + "bad\n"));
    int lines = 1;
    for (String folder : List.of("green", "blue", "green")) {
      feed = Files.writeString(release(folder), line.repeat(lines + 1) + "bad\n");
      assertThat(origin.run("write", "--follow", feed).err()).contains("up to line " + lines);
      assertThat(saved()).isEqualTo(lines);
      origin.run("write", "--follow", feed, "--resume");
      assertThat(saved()).isEqualTo(++lines);
    }
  }

  @ParameterizedTest(name = "fate {index}")
  @ValueSource(strings = {"untouched", "archived", "removed"})
  void aMovedLinkIsNoQuestionOnlyIfTheOldFileIsSeenToBeSaved(String fate) throws Exception {
    feed = append(release("first"), 1);
    followUntil(1);
    if (fate.equals("archived")) {
      Path old = Files.createDirectory(dir.resolve("first/old"));
      Files.move(append(feed, 1), old.resolve("feed.1"));
      Files.createFile(feed);
    } else if (fate.equals("removed")) {
      Files.delete(feed);
      Files.delete(dir.resolve("first"));
    }
    Files.writeString(release("second"), "bad\n");
    assertThat(origin.run("write", "--follow", feed).err())
        .contains(fate.equals("untouched") ? "line 1:" : "now leads to");
  }

  @ParameterizedTest(name = "flag {index}")
  @ValueSource(strings = {"--resume", "--again"})
  void noFlagGivesUpTheOldFilesRestBeforeThatWasAsked(String flag) throws Exception {
    origin.run("write", "--follow", Files.writeString(release("first"), line + "bad\n"));
    feed = Files.writeString(release("second"), "bad\n");
    assertThat(origin.run("write", "--follow", feed, flag).err()).contains("has more");
  }

  @Test
  void aCopiedFolderWithRotatedFilesIsOneQuestion() throws Exception {
    line += line.replace("\"n\"", "\"m\"");
    feed = Files.writeString(release("first"), line + "bad\n");
    origin.run("write", "--follow", feed);
    Files.move(Files.writeString(feed, line), feed.resolveSibling("feed.1"));
    String next = line.replace("1}", "2}");
    origin.run("write", "--follow", Files.writeString(feed, next + "bad\n"));
    Files.writeString(feed, next);
    Files.writeString(release("second").resolveSibling("feed.1"), line);
    Files.writeString(feed, next + line + "bad\n");

    assertThat(origin.run("write", "--follow", feed).err()).contains("edited or copied");
    origin.run("write", "--follow", feed, "--resume");
    assertThat(saved()).isEqualTo(6);
  }

  @Test
  void aLoadWithNoNameAndAFollowerDoNotBothSaveAFile() throws Exception {
    line = "{\"op\": \"delete\", \"key\": \"k\"}\n";
    origin.run("write", append(feed, 1));
    origin.run("write", feed);
    Files.writeString(feed, line + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("no --name", "--again");
    assertThat(saved()).isEqualTo(2);

    origin.run("write", "--follow", feed, "--again");
    assertThat(origin.run("write", Files.writeString(feed, line)).err()).contains("--follow");
    assertThat(saved()).isEqualTo(3);
    assertThat(origin.run("write", feed, "--again").code()).isZero();
  }

  @Test
  void aFlagThatIsLeftInTheCommandLineAnswersNoLaterQuestion() throws Exception {
    origin.run("write", "--follow", Files.writeString(feed, line + "bad\n"), "--again");
    Files.move(Files.copy(feed, dir.resolve("edited")), feed, ATOMIC_MOVE);
    assertThat(origin.run("write", "--follow", feed, "--again").err())
        .contains("is ignored", "--resume");
    assertThat(saved()).isEqualTo(1);

    Files.writeString(feed, line + line + "bad\n");
    origin.run("write", "--follow", feed, "--resume");
    assertThat(saved()).isEqualTo(2);
  }

  @ParameterizedTest(name = "flag {index}")
  @ValueSource(strings = {"--again", "--resume"})
  void aFlagIsIgnoredIfTheLastStartIsNotOnRecord(String flag) throws Exception {
    origin.run("write", "--follow", Files.writeString(feed, line + "bad\n"), "--again");
    forget("start/" + feed);
    Files.move(Files.copy(feed, dir.resolve("edited")), feed, ATOMIC_MOVE);
    assertThat(origin.run("write", "--follow", feed, flag).err()).contains("is ignored");
    assertThat(saved()).isEqualTo(1);
  }

  @Test
  void aLinkWhoseTargetIsNotOnRecordAsksAboutAFileBesideIt() throws Exception {
    feed = Files.writeString(release("first"), line + "bad\n");
    origin.run("write", "--follow", feed);
    forget("start/" + feed.toRealPath());
    forget("target/" + feed);
    Files.writeString(release("second"), "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("first", "has more");
  }

  @Test
  void andAboutOneElsewhere() throws Exception {
    Path old = moveAnUnrecordedLink();
    Files.writeString(old, line + line + "bad\n");
    origin.run("write", "--follow", old);
    origin.run("write", "--follow", feed);
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void whoseRestCanBeGivenUp() throws Exception {
    Path old = moveAnUnrecordedLink();
    origin.run("write", "--follow", feed, "--resume");
    origin.run("write", "--follow", old); // Or other stories would be asked about its feed.
    assertThat(saved()).isEqualTo(2);
  }

  /** Returns the old file, once the follower has asked about it. */
  private Path moveAnUnrecordedLink() throws IOException {
    feed = Files.writeString(release("old/first"), line + "bad\n");
    Path old = feed.toRealPath();
    String said = origin.run("write", "--follow", feed).err();
    String oldFeed = said.replaceAll("(?s).*sources retire (\\S+)`.*", "$1");
    forget("start/" + old);
    forget("target/" + feed);
    forget("feed/" + oldFeed);
    Files.writeString(release("new/second"), line.replace("\"n\"", "\"m\"") + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("has more", oldFeed);
    assertThat(saved()).isOne();
    return old;
  }

  /** Empties a record that release 0.4.0 did not keep. */
  private static void forget(String subject) {
    var id = ChunkId.of(new Encoder().bytes(subject.getBytes(UTF_8)).string("").toBytes());
    try (var origins = new Origins(List.of(origin.url()), null)) {
      String record = Bookmark.OF_LOAD + id;
      Bookmark now =
          new BookmarkClient(new WriteSender(origins), Duration.ofMinutes(1), record).read();
      assertThat(now.place()).isNotNull();
      var write =
          new BookmarkedWrite(
              record,
              now.seq() + 1,
              Follows.of(now.note()),
              Bookmark.FINISHED,
              1,
              Erased.ASK,
              List.of());
      origins.call(Call.post(BookmarkedWrite.PATH).body(Call.BINARY, write.toBytes()));
    }
  }

  @Test
  void aFirstStartInARestoredClusterAsksIfThereAreRotatedFiles() throws Exception {
    Path rows =
        Files.writeString(dir.resolve("rows.jsonl"), "{\"key\":\"a\",\"tags\":{\"n\":\"1\"}}\n");
    try (var former = new OneOrigin(dir.resolve("former"))) {
      assertThat(former.run("publish", rows, "--at", 0).code()).isZero();
      assertThat(former.run("backup", "--to", dir.resolve("backup")).code()).isZero();
    }
    try (var restored = OneOrigin.awaitingRestore(dir.resolve("restored"))) {
      assertThat(restored.run("restore", "--from", dir.resolve("backup")).code()).isZero();
      Path alone = Files.writeString(dir.resolve("alone"), line + "bad\n");
      assertThat(restored.run("write", "--follow", alone).err()).contains("line 2");
      append(dir.resolve("feed.jsonl.1"), 1);
      Files.writeString(feed, line + "bad\n");
      long head = restored.head();

      assertThat(restored.run("write", "--follow", feed, "--again").err())
          .contains("is ignored", "was restored");
      assertThat(restored.run("write", "--follow", feed).err()).contains("was restored");
      assertThat(restored.head()).isEqualTo(head);
      assertThat(restored.run("write", "--follow", feed, "--again").err()).contains("line 2");
    }
  }

  @Test
  void otherLinesAtAPathThatWasLoadedAreFollowedWithNoQuestion() throws Exception {
    load(append(feed, 2));
    Files.writeString(feed, line.replace("\"n\"", "\"m\"") + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("line 2");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void inputThatOnlyStartsLikeAFollowedFileIsSaved() throws Exception {
    append(feed, 1);
    followUntil(1);
    pipe(line);
    origin.run("write", "--follow", Files.writeString(dir.resolve("other"), line + "bad\n"));
    load(Files.writeString(dir.resolve("job"), line.repeat(20)));
    assertThat(saved()).isEqualTo(23);
  }

  @Test
  void aLinksNewTargetThatNoFollowerHasSeenIsNotSavedTwice() throws Exception {
    Path data = Files.createDirectory(dir.resolve("data"));
    Files.createSymbolicLink(feed, append(data.resolve("out.jsonl"), 3));
    followUntil(3);
    line = line.replace("\"n\"", "\"m\"");
    Path next = append(data.resolve("next.jsonl"), 2);
    Files.move(Files.createSymbolicLink(dir.resolve("new"), next), feed, ATOMIC_MOVE);
    load(next);
    Files.writeString(next, line.repeat(2) + "bad\n");
    assertThat(origin.run("write", "--follow", feed).err()).contains("put it back");
    assertThat(saved()).isEqualTo(5);
  }

  @Test
  void aFollowerTakesTheVariableOnlyForABookmarkThatItHasUnderIt() throws Exception {
    Files.writeString(feed, line + "bad\n");
    assertThat(inPod("a", "write", "--follow", feed, "--name", "a").err()).contains("line 2");
    assertThat(inPod("a", "write", "--follow", feed).err()).contains("line 2");
    assertThat(inPod("b", "write", "--follow", feed).err()).contains("TIDEMARK_NAME");
    assertThat(saved()).isEqualTo(1);
    // The second pod has a file of its own at that path.
    Files.move(Files.copy(feed, dir.resolve("own")), feed, ATOMIC_MOVE);
    assertThat(inPod("b", "write", "--follow", feed, "--name", "").err()).contains("line 2");
    assertThat(saved()).isEqualTo(2);
  }

  @Test
  void aFollowedFileIsLoadedOnlyOnRequest() throws Exception {
    append(feed, 3);
    followUntil(3);
    Path link = Files.createSymbolicLink(dir.resolve("link"), append(feed, 1));
    for (Path file : List.of(feed, link)) {
      assertThat(load(file).err()).contains("--follow", "up to line 3", "--again");
    }
    assertThat(saved()).isEqualTo(3);

    assertThat(load(feed, "--again").code()).isZero();
    assertThat(saved()).isEqualTo(7);
  }

  @Test
  void noCopyOfAFollowedFileIsLoadedUnlessItIsNamedAsNewWork() throws Exception {
    append(feed, 3);
    followUntil(3);
    for (Path file :
        List.of(
            Files.copy(feed, dir.resolve("copy")),
            Files.createLink(dir.resolve("link"), feed),
            append(dir.resolve("part"), 2),
            Files.move(feed, dir.resolve("feed.jsonl.1")))) {
      assertThat(origin.run("write", file).err()).contains("nothing was saved", "--name");
    }
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void aFollowersNameIsUsedForAnyPartOfItsLinesFromAPipeOrAFile() throws Exception {
    Files.writeString(feed, line.repeat(3) + "bad\n");
    origin.run("write", "--follow", feed, "--name", name);

    assertThat(pipe(line.repeat(3), "--name", name)).contains("--follow", "another --name");
    assertThat(pipe(line, "--follow", "--name", name)).contains("another --name");
    assertThat(load(append(dir.resolve("part"), 2)).err()).contains("another --name");
    assertThat(saved()).isEqualTo(3);
  }

  @Test
  void aRemovedFileIsLoadedThroughItsDescriptor() throws Exception {
    try (var _ = Files.newInputStream(append(feed, 2));
        var descriptors = Files.newDirectoryStream(Path.of("/dev/fd"), this::leadsToFeed)) {
      Path descriptor = descriptors.iterator().next();
      Files.delete(feed);
      assertThat(load(descriptor).code()).isZero();
    }
    assertThat(saved()).isEqualTo(2);
  }

  private boolean leadsToFeed(Path descriptor) throws IOException {
    try {
      return Files.isSameFile(descriptor, feed);
    } catch (NoSuchFileException closedMeanwhile) {
      return false;
    }
  }

  @Test
  void aNodesNameNamesNoLoad() throws Exception {
    assertThat(inPod("pod-0", "write", append(feed, 2)).err()).contains("--name");
    assertThat(inPod("pod-0", "write", feed, "--name", name).code()).isZero();
    assertThat(inPod("pod-1", "write", feed, "--name", name).out()).contains("already saved");
    assertThat(saved()).isEqualTo(2);
  }
}
