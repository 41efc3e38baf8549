package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tidemark.core.Change;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TailTest extends FeedStory {
  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Integer.getInteger("seeds", 72));
  }

  /** The seed's low bits choose logrotate's settings, and whether all lines are the same. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void ordinaryRotationsSaveEveryLineOnce(long seed) throws IOException {
    var random = new Random(seed * 7919);
    int kept = random.nextBoolean() ? 4 : 30;
    // A file that was only renamed is known by its identity, however long the outage.
    resumesAfterOutage = (seed & 1) != 0 || (seed >> 3) % 3 > 0;
    rotateForDays(seed, random, kept);
    assertThat(questions).as("questions in fifteen days").isLessThanOrEqualTo(7);
  }

  /** Whether one step, with more lines coming right after it, would prove the feed. */
  private boolean isLevelAfterOneStep() throws IOException {
    Objects.requireNonNull(tail).step();
    return tail.isLevel();
  }

  @Test
  void aBusyFileIsLevelThoughItEndsInsideALine() throws IOException {
    follow();
    append(feed, "a");
    Files.write(feed, Arrays.copyOf(line("b"), 9), APPEND);
    assertThat(isLevelAfterOneStep()).isTrue();
  }

  @Test
  void aLongLineIsSavedApartFromTheBacklogBehindIt() throws IOException {
    follow();
    String shortLine = new String(line("a"), UTF_8);
    Files.writeString(feed, " ".repeat(1 << 20) + shortLine.repeat(5));
    assertThat(isLevelAfterOneStep()).isFalse();
    assertThat(saved).hasSize(1);
    follow();
    assertThat(saved).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({
    "1229 1230 1231 0101 0102 0103 0104, false",
    "1229 1230 1231 0101 0102 0103 0104, true",
    "21 22 23 00 09 10 11, false",
    "23 00 01 02 03 04 05, true",
  })
  void numbersThatStartOverAreReadInOrder(String ranks, boolean packs) throws IOException {
    resumesAfterOutage = true;
    String[] rank = ranks.split(" ", -1);
    for (int i = 0; i < rank.length; i++) {
      append(feed, "a" + i, "b" + i);
      if (i < 3) {
        followFor(5);
        stop();
      }
      Path old = rename(rotated(rank[i]));
      if (packs) {
        pack(old);
      }
    }
    append(feed, "last");
    assertAllSavedOnce();
  }

  @Test
  void aFileWithMoreThanOnePieceLeftIsNotLevel() throws IOException {
    follow();
    Files.writeString(feed, new String(line("a"), UTF_8).repeat(15_000));
    assertThat(isLevelAfterOneStep()).isFalse();
    assertThat(isLevelAfterOneStep()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusyRenamedFileIsLevelWhileTheNewOneIsEmpty(boolean goneOn) throws IOException {
    append(feed, "a");
    follow();
    Path old = rename(rotated(1));
    if (goneOn) {
      follow();
    }
    append(old, "b");
    assertThat(isLevelAfterOneStep()).isTrue();

    append(old, "c");
    append(feed, "d");
    assertThat(isLevelAfterOneStep()).isFalse();
  }

  private void rotateForDays(long seed, Random random, int kept) throws IOException {
    boolean copies = (seed & 1) != 0;
    boolean dated = (seed & 2) != 0;
    boolean alike = (seed & 4) != 0;
    long packs = (seed >> 3) % 3;
    Path delayed = null;
    int missed = 0;
    follow();
    for (int day = 10; day < 25; day++) {
      for (int burst = random.nextInt(3); burst > 0; burst--) {
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
          append(feed, alike ? "same" : "key-" + written.size());
        }
        // Unwatched, a refill with the very same lines has two readings.
        if (tail != null || (missed == 0 && random.nextBoolean())) {
          follow();
        }
      }
      if (!(alike && copies) && random.nextInt(3) == 0) {
        restartUnasked();
        stop();
      }
      if (random.nextBoolean() && !(alike && copies)) {
        append(feed, alike ? "same" : "key-" + written.size());
      }
      if (!dated) {
        shift(kept);
      }
      if (packs == 2 && delayed != null) {
        pack(dated ? delayed : rotated(2));
        maybeFollow(random);
      }
      delayed = dated ? dir.resolve("feed.jsonl-202701" + day) : rotated(1);
      if (copies) {
        copy(delayed);
        if (maybeFollow(random) && random.nextBoolean()) {
          append(feed, alike ? "same" : "key-" + written.size());
          follow();
        }
        truncate();
      } else {
        rename(delayed);
      }
      maybeFollow(random);
      if (packs == 1) {
        pack(delayed);
      }
      if (tail != null || ++missed == 3 || random.nextBoolean()) {
        followFor(random.nextInt(8) == 0 ? 70 : 0);
        missed = 0;
      }
    }
    assertAllSavedOnce();
  }

  /** A follower that has missed no rotation has nothing to ask. */
  private void restartUnasked() throws IOException {
    if (tail != null) {
      int before = questions;
      stop();
      follow();
      assertThat(questions).isEqualTo(before);
    }
  }

  private boolean maybeFollow(Random random) throws IOException {
    boolean follows = tail != null && random.nextBoolean();
    if (follows) {
      follow();
    }
    return follows;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateLineOfARenamedFileIsSavedAndTheFileIsNotReadAgain(boolean down) throws IOException {
    append(feed, "a", "a");
    follow();
    Path old = rename(rotated(1));
    append(feed, "b");
    followFor(30);
    if (down) {
      stop();
    }
    append(old, "late");
    shift(9);
    rename(rotated(1));
    append(feed, "c");
    assertAllSavedOnce();
  }

  @Test
  void aProducerThatNeverReopensIsReadThroughManyRotations() throws IOException {
    follow();
    for (int day = 1; day < 9; day++) {
      shift(20);
      rename(rotated(1));
      append(rotated(day), "stuck-" + day);
      append(feed, "day-" + day);
      follow();
    }
    assertAllSavedOnce();
  }

  @Test
  void aLateLineIsSavedEvenAfterItsFileWasCompressed() throws IOException {
    append(feed, "a");
    follow();
    try (var slow = Files.newOutputStream(feed, APPEND)) {
      pack(rename(rotated(1)));
      followFor(5);
      slow.write(line("late"));
      written.add(change("late"));
    }
    assertAllSavedOnce();
  }

  @Test
  void oldFilesThatAreTouchedAroundAMissedRotationAreAQuestion() throws IOException {
    follow();
    for (int day = 0; day < 8; day++) {
      shift(20);
      rename(rotated(1));
      append(feed, "same");
      follow();
    }
    stop();
    for (int number = 1; number <= 8; number++) {
      stamp(rotated(number));
    }
    rename(rotated(0));
    append(feed, "same");
    List<Change> before = List.copyOf(saved);
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining(rotated(7).toString());
    assertThat(saved).isEqualTo(before);
    stop();

    for (int number = 5; number <= 8; number++) {
      Files.delete(rotated(number));
    }
    assertAllSavedOnce();
  }

  @Test
  void aFileThatIsPutBackWithANewTimeKeepsItsTurn() throws IOException {
    append(feed, "first", "first");
    follow();
    stop();
    append(feed, "rest");
    Path packed = Files.move(rename(rotated(2)), rotated("2.xz"));
    append(feed, "second");
    rename(rotated(1));
    append(feed, "third");
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("is compressed");
    stop();

    stamp(Files.write(rotated(2), Files.readAllBytes(packed)));
    Files.delete(packed);
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void filesThatWereRemovedBeforeTheyWereReadAreAQuestion() throws IOException {
    append(feed, "a");
    follow();
    pack(rename(rotated(1)));
    follow();
    stop();
    for (int day = 0; day < 3; day++) {
      append(feed, "day-" + day);
      shift(2);
      pack(rename(rotated(1)));
    }

    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
    assertThat(saved).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aPathThatIsALinkToTheCurrentDatedFileIsReadOnce(boolean hard, boolean alike)
      throws IOException {
    for (int day = 1; day < 9; day++) {
      Path dated = stamp(Files.createFile(dir.resolve("feed-2027-01-0" + day + ".jsonl")));
      if (day % 3 == 0) {
        append(dated, alike ? "same" : "early-" + day);
        followFor(10);
      } else if (day % 4 == 0) {
        stop();
      }
      Files.delete(feed);
      var _ = hard ? Files.createLink(feed, dated) : Files.createSymbolicLink(feed, dated);
      if (day != 2) {
        append(dated, alike ? "same" : "day-" + day);
      }
      follow();
    }
    assertAllSavedOnce();
  }

  @Test
  void aCopyOfAFinishedFileIsNotTakenForTheEmptyCurrentOne() throws IOException {
    append(feed, "a", "b");
    follow();
    byte[] finished = Files.readAllBytes(rename(rotated(1)));
    follow();
    stamp(Files.write(rotated("20270107"), line("a")));
    follow();
    stamp(Files.write(rotated("20270107"), finished));

    assertAllSavedOnce();
    append(feed, "c");
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesWithRisingNumbersAreKnownAgainOnceCompressed(boolean busy) throws IOException {
    follow();
    for (int number = 1; number < 5; number++) {
      append(feed, "a-" + number, "b-" + number);
      follow();
      Path old = rename(dir.resolve("feed." + number + ".jsonl"));
      if (busy) {
        append(feed, "first-" + number);
      }
      follow();
      pack(old);
      followFor(6);
    }
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void soAreThoseThatAreCompressedLateAndGetANewTime(boolean recurs, boolean down)
      throws IOException {
    resumesAfterOutage = down;
    assumeThat(born(feed)).isNotEqualTo(Files.getLastModifiedTime(feed));
    for (int number = 1; number < 8; number++) {
      append(feed, "a-" + number, recurs ? "a-" + number : "b", "c");
      follow();
      if (down) {
        stop();
      }
      rename(dir.resolve("feed." + number + ".jsonl"));
      if (number > 1) {
        stamp(pack(dir.resolve("feed." + (number - 1) + ".jsonl")));
      }
    }
    assertAllSavedOnce();
  }

  @Test
  void numbersThatRiseAreFollowedToo() throws IOException {
    resumesAfterOutage = true;
    append(feed, "start");
    follow();
    for (int number = 1; number < 12; number++) {
      stop();
      rename(dir.resolve("feed." + number + ".jsonl"));
      append(feed, "key-" + number);
      if (number % 3 == 0) {
        follow();
      }
    }
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCopyIsReadEvenIfTheTruncatedFileFitsThePlaceToo(boolean empty) throws IOException {
    if (!empty) {
      append(feed, "first");
    }
    follow();
    stop();
    append(feed, "while-down");
    copy(rotated(1));
    truncate();
    append(feed, "first", "last");
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void aCopyThatTheFileStillStartsWithIsAQuestion() throws IOException {
    append(feed, "same");
    follow();
    stop();
    append(feed, "same");
    copy(rotated(1));
    truncate();
    append(feed, "same", "same", "same");
    assertThatThrownBy(() -> followFor(10))
        .isInstanceOf(Failure.class)
        .hasMessageContainingAll("spare copy", "--name NAME");
    stop();

    Files.delete(rotated(1));
    followFor(10);
    assertThat(saved).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"'',true", "'',false", ".bak,true", ".bak,false", "~,true", "~,false", ".old,true"})
  void anEditGoesOnInTheEditedFile(String backup, boolean down) throws IOException {
    append(feed, "a", "b");
    follow();
    if (down) {
      stop();
    }
    append(feed, "typo");
    edit("typo", "meant", backup);
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void anEditorThatWritesTheNewFileInPartsIsWaitedFor() throws IOException {
    append(feed, "a", "b");
    follow();
    byte[] whole = Files.readAllBytes(feed);
    Path backup = rename(dir.resolve("feed.jsonl~"));
    followFor(1);
    Files.write(feed, Arrays.copyOf(whole, whole.length - 9));
    followFor(1);
    Files.write(feed, whole);
    Files.delete(backup);
    append(feed, "c");
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void anEditWhoseBackupHasARotatedNameIsAQuestion() throws IOException {
    append(feed, "a", "b");
    follow();
    edit("none", "none", ".20270105");
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("editor's backup");
    stop();

    Files.delete(rotated("20270105"));
    append(feed, "c");
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void aFileThatIsMovedToAnotherFolderIsReadToItsEnd() throws IOException {
    append(feed, "a", "b");
    follow();
    append(feed, "c");
    rename(Files.createDirectory(dir.resolve("old")).resolve("feed.jsonl.1"));
    append(feed, "d");
    assertAllSavedOnce();
  }

  @Test
  void aFolderThatIsCopiedToAnotherMachineGoesOn() throws IOException {
    append(feed, "a", "b");
    follow();
    rename(rotated(1));
    append(feed, "c", "d");
    follow();
    stop();
    for (Path file : new Path[] {feed, rotated(1)}) {
      Path copy = stamp(Files.write(dir.resolve("copy"), Files.readAllBytes(file)));
      Files.delete(file);
      Files.move(copy, file);
    }
    append(feed, "e");
    assertAllSavedOnceAfterOneAnswer();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void aFinishedFileInACopiedFolderIsNotTakenForTheEmptyCurrentOne(int idle) throws IOException {
    append(feed, "a", "b", "a");
    follow();
    Path packed = pack(rename(rotated(1)));
    followFor(idle);
    stop();
    for (Path file : new Path[] {feed, packed}) {
      Path copy = stamp(Files.write(dir.resolve("copy"), Files.readAllBytes(file)));
      Files.delete(file);
      Files.move(copy, file);
    }
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("saved up to line 3");
    stop();

    Files.delete(packed);
    append(feed, "c");
    assertAllSavedOnceAfterOneAnswer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lz4", "Z", "7z", "gz.gpg"})
  void aRotatedFileWithAnyUnknownEndingIsAQuestion(String ending) throws IOException {
    follow();
    stop();
    append(feed, "a");
    Path packed = Files.copy(rename(rotated(1)), rotated("1." + ending));
    Files.delete(stamp(rotated(1)));
    append(feed, "b");
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining(packed + " may hold lines");
    assertThat(saved).isEmpty();
  }

  @Test
  void aChecksumBesideARotatedFileIsNotRead() throws IOException {
    append(feed, "a", "b");
    follow();
    stop();
    append(feed, "c");
    pack(rename(rotated(1)));
    stamp(Files.writeString(rotated("1.gz.sha256"), "0"));
    append(feed, "d");
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void theFilesThatWereRotatedBeforeTheStartAreNeverRead() throws IOException {
    for (int day = 0; day < 7; day++) {
      append(feed, "same");
      shift(20);
      Path old = rename(rotated(1));
      if (day < 6) {
        pack(old);
      }
    }
    written.clear();
    follow();
    stop();
    append(feed, "same");
    pack(rotated(1));
    shift(20);
    rename(rotated(1));
    assertAllSavedOnce();
  }

  @Test
  void theBeginningIsKnownForAsLongAsItsFileIs() throws IOException {
    append(feed, "a");
    follow();
    rename(rotated(1));
    append(feed, "b");
    follow();
    note = Objects.requireNonNull(Objects.requireNonNull(tail).beginning()).toNote();
    saved.clear();
    stop();
    assertAllSavedOnce();

    Files.delete(rotated(1));
    follow();
    assertThat(Objects.requireNonNull(tail).beginning()).isNull();
  }

  @Test
  void aNoteOfTheFormerReleaseAtTheFirstLineAsksAboutARotatedFileThatIsNoOlder()
      throws IOException {
    append(rotated(1), "saved before");
    written.clear();
    note =
        "1 %d %d 0 0 0"
            .formatted(
                (Long) Files.getAttribute(feed, "unix:ino"),
                Files.getLastModifiedTime(feed).toMillis());
    append(feed, "a");

    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("saved already");
    assertThat(saved).isEmpty();
    stop();
    Files.delete(rotated(1));
    assertAllSavedOnce();
  }

  @Test
  void aFileThatWasRemovedBeforeItsFirstLineWasSavedIsAskedAbout() throws IOException {
    removeUnsavedFile();
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
    assertThat(saved).isEmpty();
  }

  @Test
  void soIsOneThatLeavesOnlyACompressedFile() throws IOException {
    removeUnsavedFile();
    pack(rotated(1));
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void soIsOneThatLeavesSeveralCopies(boolean copies, boolean packs) throws IOException {
    rotateFirstFileAway(copies, packs, 2);
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
    assertThat(saved).isEmpty();
  }

  @Test
  void soIsOneThatLeavesOneCopyOfATruncatedFile() throws IOException {
    rotateFirstFileAway(true, false, 1);
    assertThatThrownBy(() -> followFor(10)).isInstanceOf(Failure.class);
  }

  @Test
  void soIsAFirstFileWhoseSavedLinesAllFilesStartWith() throws IOException {
    append(feed, "same");
    followFor(10);
    stop();
    for (int day = 0; day < 3; day++) {
      fillAndRotate("same", false, true, 2);
    }
    assertThatThrownBy(() -> followFor(10)).isInstanceOf(Failure.class);
  }

  @Test
  void laterFilesThatStartAlikeDoNotPassForAFinishedOneAndTheCurrentOne() throws IOException {
    append(feed, "same");
    follow();
    pack(rename(rotated(1)));
    append(feed, "same", "same");
    follow();
    stop();
    fillAndRotate("same", false, true, 2);
    fillAndRotate("same", false, true, 2);
    append(feed, "same");
    fillAndRotate("same", false, true, 2);
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
  }

  @Test
  @ExpectedToFail("the folder looks just as after idle days")
  void soIsOneThatLeavesOnlyAnEmptyCopy() throws IOException {
    followFor(10);
    stop();
    fillAndRotate("lost", true, false, 1);
    copy(rotated(1));
    assertThatThrownBy(() -> followFor(10)).isInstanceOf(Failure.class);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void oneRotationBeforeAnyLineWasSavedIsAQuestionOnlyIfTheFileItselfIsGone(
      boolean copies, boolean packs) throws IOException {
    assumeThat(born(feed)).isNotEqualTo(Files.getLastModifiedTime(feed));
    followFor(10);
    stop();
    fillAndRotate("a", copies, packs, 2);
    append(feed, "b");
    if (copies || packs) {
      assertAllSavedOnceAfterOneAnswer();
    } else {
      assertAllSavedOnce();
    }
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void linesThatDifferDoNotSettleAMissedRotation(boolean copies, boolean packs) throws IOException {
    append(feed, "a", "b", "a");
    follow();
    stop();
    fillAndRotate("c", copies, packs, 1);
    append(feed, "d");
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void aCompressedFileWithTheRecordedTimeAndSizeIsNoQuestion() throws IOException {
    append(feed, "same");
    follow();
    stop();
    pack(rename(rotated(1)));
    append(feed, "same");
    assertAllSavedOnce();
  }

  @Test
  void aNewFileInANewFolderIsToldFromALaterOneWithItsInode() throws IOException {
    assumeThat(born(feed)).isNotEqualTo(Files.getLastModifiedTime(feed));
    Path folder = Files.createDirectory(dir.resolve("new"));
    Path file = Files.createFile(folder.resolve("feed.jsonl"));
    Files.setLastModifiedTime(file, born(file));
    Files.setLastModifiedTime(folder, born(folder));
    stamp(dir);

    assertThat(TailState.start(new LogFolder(file)).current().file().bornMicros()).isPositive();
  }

  private static FileTime born(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "creationTime");
  }

  private void rotateFirstFileAway(boolean copies, boolean packs, int kept) throws IOException {
    followFor(10);
    stop();
    for (int day = 0; day <= kept; day++) {
      fillAndRotate("day-" + day, copies, packs, kept);
    }
    append(feed, "last");
  }

  private void fillAndRotate(String key, boolean copies, boolean packs, int kept)
      throws IOException {
    append(feed, key);
    shift(kept);
    if (copies) {
      copy(rotated(1));
      truncate();
    } else {
      rename(rotated(1));
    }
    if (packs) {
      pack(rotated(1));
    }
  }

  private void removeUnsavedFile() throws IOException {
    followFor(10);
    stop();
    append(feed, "lost");
    Files.move(feed, rotated(2));
    append(rotated(1), "a");
    append(feed, "b");
    Files.delete(rotated(2));
  }

  /** The print is the one that release 0.2.0 noted for these two lines. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNoteOfTheFormerReleaseIsGoneOnFrom(boolean rotates) throws IOException {
    append(rotated(1), "earlier");
    append(feed, "a", "b");
    written.clear();
    note =
        "1 %d %d 108 2 -2429501004831046125"
            .formatted(
                (Long) Files.getAttribute(feed, "unix:ino"),
                Files.getLastModifiedTime(feed).toMillis());
    append(feed, "c");
    if (rotates) {
      shift(9);
      rename(rotated(1));
      append(feed, "d");
    }
    assertAllSavedOnce();

    stop();
    shift(9);
    rename(rotated(1));
    append(feed, "e");
    assertAllSavedOnce();
  }
}
