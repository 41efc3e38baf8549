package io.tidemark.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The names that logrotate gives besides a number or a date. */
class LogrotateNamesTest extends FeedStory {
  @ParameterizedTest
  @ValueSource(strings = {"unseen", "seen", "still empty", "down"})
  void aFileThatCreateMovedOutOfTheWayIsRead(String when) throws IOException {
    append(feed, "a");
    follow();
    if (when.equals("down")) {
      stop();
    }
    Files.move(feed, rotated(1));
    stamp(Files.createFile(feed));
    if (!when.equals("still empty")) {
      append(feed, "b");
    }
    if (when.equals("seen")) {
      follow();
    }
    Path displaced = Files.move(feed, dir.resolve("feed.jsonl-2027010917.backup"));
    stamp(Files.createFile(feed));
    if (when.equals("down")) {
      append(feed, "c");
      assertAsks(displaced.toString());
      answer(Choice.RESUME);
    } else {
      follow();
      append(feed, "c");
    }
    follow();
    append(displaced, "late");
    followFor(3);
    shift(5);
    Files.move(feed, rotated(1));
    append(feed, "d");
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({"false,1", "true,1", "true,1.log"})
  void anUnseenRotationIntoASubfolderIsAQuestionThoughTheKnownFileIsBeside(
      boolean down, String ending) throws IOException {
    append(feed, "a");
    follow();
    if (down) {
      stop();
    } else {
      pauseFor(60);
    }
    Files.move(feed, rotated(1));
    append(feed, "b");
    Path archived =
        Files.move(feed, Files.createDirectory(dir.resolve("old")).resolve("feed.jsonl." + ending));
    append(feed, "c");
    assertAsks(archived.toString());

    Files.move(rotated(1), rotated(2));
    Files.move(archived, rotated(1));
    answer(Choice.RESUME);
    assertAllSavedOnce();
  }

  @Test
  void aSpareCopyWithSuchANameIsAQuestion() throws IOException {
    append(feed, "a", "b");
    follow();
    Path spare = copy(dir.resolve("feed.jsonl-2027010917.backup"));
    Files.move(feed, rotated(1));
    append(feed, "c");
    assertAsks(spare.toString());

    Files.delete(spare);
    assertAllSavedOnce();
  }

  @Test
  void aDisplacedFileKeepsItsTurnAmongDatedOnes() throws IOException {
    append(feed, "a");
    follow();
    stop();
    for (String ending : List.of("20270109", "2027010917.backup", "20270110")) {
      Files.move(feed, dir.resolve("feed.jsonl-" + ending));
      append(feed, "after " + ending);
    }
    answer(Choice.RESUME);
    assertAllSavedOnce();
  }

  @Test
  void aCopyOfTheRenamedFileInASubfolderIsNoQuestion() throws IOException {
    append(feed, "a", "b");
    follow();
    stop();
    copy(Files.createDirectory(dir.resolve("archive")).resolve("feed.jsonl.1"));
    Files.move(feed, rotated(1));
    append(feed, "c");
    assertAllSavedOnce();
  }

  @Test
  void aFileWithAnExtensionInASubfolderIsFoundAgainAfterARestart() throws IOException {
    append(feed, "a", "b");
    follow();
    Path moved =
        Files.move(feed, Files.createDirectory(dir.resolve("old")).resolve("feed.jsonl.1.log"));
    append(feed, "c");
    followFor(3);
    stop();
    follow();
    append(moved, "late");
    assertAllSavedOnce();
  }

  @Test
  void suchAFileMayThenBeCompressed() throws IOException {
    append(feed, "a");
    follow();
    Files.move(feed, rotated("1.log"));
    append(feed, "b");
    followFor(3);
    pack(Files.move(rotated("1.log"), rotated("2.log")));
    Files.move(feed, rotated("1.log"));
    append(feed, "c");
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void lateLinesOfAFileThatWasRenamedWithAnExtensionAreSaved(int days) throws IOException {
    append(feed, "first");
    follow();
    for (int day = 1; day <= days; day++) {
      for (int number = day - 1; number > 0; number--) {
        Files.move(rotated(number + ".log"), rotated((number + 1) + ".log"));
      }
      Files.move(feed, rotated("1.log"));
      stamp(Files.createFile(feed));
      followFor(3);
      append(rotated("1.log"), "late" + day);
      followFor(3);
      append(feed, "next" + day);
      follow();
    }
    assertAllSavedOnce();
  }
}
