package io.tidemark.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rotations behind links, into subfolders, with other compressors, and with misleading times. */
class LayoutsTest extends FeedStory {
  @ParameterizedTest
  @ValueSource(strings = {"out.log", "logs/out.log"})
  void aCopyBesideALinksTargetIsRead(String name) throws IOException {
    Files.createDirectory(dir.resolve("logs"));
    Path target = Files.move(feed, dir.resolve(name));
    Files.createSymbolicLink(feed, target);
    append(feed, "a", "b");
    follow();
    append(feed, "c");
    copy(dir.resolve(name + ".1"));
    truncate();
    append(feed, "d");
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileBesideALinksNewTargetIsOldOnlyIfItWasRotatedBefore(boolean before) throws Exception {
    Path next = Files.createDirectory(dir.resolve("next")).resolve("out");
    Path older = stamp(Files.write(before ? dir.resolve("next/out.1") : next, line("old")));
    Thread.sleep(50); // The time of a rename cannot be set.
    Files.createSymbolicLink(feed, Files.move(feed, dir.resolve("out")));
    append(feed, "a");
    follow();
    Files.move(older, dir.resolve("next/out.1"));
    append(next, "b");
    Files.delete(feed);
    Files.createSymbolicLink(feed, next);
    if (before) {
      assertAllSavedOnce();
      stop();
      assertAllSavedOnce();
    } else {
      assertAsks("out.1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "old/feed/%s.1",
        "%s-2027-01-05T10:00:00",
        "%s-2027-w01-1799",
        "%s20270105100000",
        "%s20270105.gz"
      })
  void aRunningFollowerFindsACopyWithAnUnusualPath(String pattern) throws IOException {
    Path to = dir.resolve(pattern.formatted(feed.getFileName()).replace(".gz", ""));
    Files.createDirectories(to.resolveSibling(""));
    append(feed, "a", "b");
    follow();
    append(feed, "c");
    copy(to);
    truncate();
    if (pattern.endsWith(".gz")) {
      pack(to);
    }
    append(feed, "d");
    assertAllSavedOnce();
    stop();
    append(feed, "e");
    assertAllSavedOnce();
  }

  @Test
  void weekdaysThatStartOverAreReadAfterOneAnswer() throws IOException {
    append(feed, "a");
    follow();
    stop();
    for (int day : new int[] {7, 1, 2}) {
      Path old = rename(rotated(day));
      if (day == 1) {
        pack(old); // Times of birth could tie.
      }
      append(feed, "after" + day);
    }
    assertAllSavedOnceAfterOneAnswer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"7 1 2 3 4 5 6", "6 0 1 2 3 4 5", "4 5 6 7 1 2 3", "22 23 00 01"})
  void numbersThatGoRoundAreReadAfterOneAnswer(String numbers) throws IOException {
    rotateUnseenTo(numbers.split(" ", -1));
    assertAllSavedOnceAfterOneAnswer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"03 02 01", "23 00 01", "22 23 00", "6 7 1"})
  void aCorrectionDoesNotReorderPaddedNumbersOrThoseThatGoRound(String numbers) throws IOException {
    String[] ranks = numbers.split(" ", -1);
    rotateUnseenTo(ranks);
    Files.setLastModifiedTime(
        rotated(ranks[1] + ".gz"), FileTime.from(Instant.now().plusSeconds(1)));
    answer(Choice.RESUME);
    assertAsks("order", "touch");
  }

  private void rotateUnseenTo(String[] ranks) throws IOException {
    append(feed, "a");
    follow();
    stop();
    for (String rank : ranks) {
      pack(rename(rotated(rank)));
      append(feed, "after" + rank);
    }
  }

  private Path rotateIntoSubfolder(int number) throws IOException {
    append(feed, "a" + number, "b" + number);
    follow();
    Path old = rename(Files.createDirectories(dir.resolve("old")).resolve("feed.jsonl." + number));
    append(feed, "c" + number);
    follow();
    return old;
  }

  @Test
  void lateLinesInASubfolderOutliveAQuietMinuteARestartAndLaterRotations() throws IOException {
    Path old = rotateIntoSubfolder(1);
    followForAMinute();
    append(old, "after a minute");
    assertAllSavedOnce();
    stop();
    for (int number = 2; number < 9; number++) {
      append(old, "late" + number);
      rotateIntoSubfolder(number);
    }
    assertAllSavedOnce();
  }

  @Test
  void lateLinesThatWereCompressedInASubfolderAreAQuestion() throws IOException {
    Path old = rotateIntoSubfolder(1);
    stop();
    append(old, "late");
    Path packed = pack(old);
    assertAsks("has more lines");
    stop();
    Files.move(packed, rotated("1.gz"));
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void anUnreadableCopyOfAFileThatWasLastSeenEmptyIsAQuestionUnlessItIsEmpty() throws IOException {
    follow();
    stamp(Files.write(rotated("1.xz"), new byte[32]));
    truncate();
    assertAllSavedOnce();
    pauseFor(3);
    stamp(Files.write(rotated("2.xz"), new byte[200]));
    truncate();
    append(feed, "a");
    assertAsks("2.xz", "unpack");
  }

  @Test
  void anEmptyCompressedFileDoesNotHoldUpALongBacklog() throws IOException {
    append(feed, "a", "b");
    follow();
    stop();
    for (int day = 10; day < 28; day++) {
      pack(rename(rotated("202701" + day)));
      if (day != 11) {
        append(feed, "day" + day);
      }
    }
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void risingNumbersHoldThoughAFileIsBornBeforeItsEarlierCopy() throws IOException {
    append(feed, "a", "b");
    follow();
    stop();
    rename(rotated(1));
    append(feed, "c");
    copy(rotated(2));
    truncate();
    append(feed, "d");
    rename(rotated(3));
    answer(Choice.RESUME);
    assertAllSavedOnce();
  }

  @Test
  void noFlagChoosesBetweenNumbersAndTimes() throws IOException {
    append(feed, "a", "b");
    follow();
    stop();
    for (int number = 3; number > 0; number--) {
      append(feed, "in" + number);
      pack(rename(rotated(number)));
    }
    for (int number = 1; number <= 3; number++) {
      Path file = rotated(number + ".gz");
      stamp(Files.move(Files.copy(file, dir.resolve("sed")), file, StandardCopyOption.ATOMIC_MOVE));
    }
    answer(Choice.RESUME);
    assertAsks("order", "touch");
    stop();
    stamp(rotated("1.gz"));
    assertAllSavedOnceAfterOneAnswer();
  }
}
