package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rotated file changes after the follower has let go of it. */
class LateLinesTest extends FeedStory {
  private static final int DAYS = 7;

  /** Returns the first day's file. */
  private Path rotateForAWeek(Path into) throws IOException {
    Files.createDirectories(into);
    for (int day = 1; day <= DAYS; day++) {
      append(feed, "a" + day);
      follow();
      awaitLaterBirths();
      append(feed, "b" + day);
      rename(into.resolve("feed.jsonl-2027010" + day));
      append(feed, "early" + day);
      followFor(1);
    }
    assertAllSavedOnce();
    return into.resolve("feed.jsonl-20270101");
  }

  private void awaitLaterBirths() throws IOException {
    Path clock = dir.resolve("clock");
    var now = Files.getLastModifiedTime(Files.writeString(clock, "now"));
    while (now.equals(Files.getLastModifiedTime(Files.writeString(clock, "now")))) {
      Thread.onSpinWait();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', false, true",
    "'', true, true",
    "'', false, false",
    "'', true, false",
    "old, false, true",
    "old, true, true",
    "old, false, false",
    "old, true, false"
  })
  void aLateLineIsAQuestionAtEachStartUntilItIsAnswered(String into, boolean down, boolean births)
      throws IOException {
    hasBirths = births;
    Path first = rotateForAWeek(dir.resolve(into));
    if (down) {
      stop();
    }
    append(first, "late");
    assertAsks(first + "] may have grown", "--resume");
    stop();
    assertAsks(first + "] may have grown");

    saved.add(change("late"));
    answer(Choice.RESUME);
    append(feed, "last");
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void soIsOneThatMeetsACompressionOrARotation(boolean down, boolean rotates) throws IOException {
    assumeThat(new LogFolder(feed).list().live()).matches(live -> live.id().bornMicros() != 0);
    Path first = rotateForAWeek(dir);
    if (down) {
      stop();
    }
    append(first, "late");
    if (rotates) {
      rename(dir.resolve("feed.jsonl-20270108"));
      append(feed, "next");
    } else {
      first = pack(first);
    }
    assertAsks(first + "] may have grown");

    saved.add(change("late"));
    answer(Choice.RESUME);
    append(feed, "last");
    assertAllSavedOnce();
  }

  @Test
  void aFileThatIsOnlyCompressedIsNone() throws IOException {
    pack(rotateForAWeek(dir));
    assertAllSavedOnce();
    stop();
    pack(dir.resolve("feed.jsonl-20270102"));
    packAnew(dir.resolve("feed.jsonl-20270103"), ".gz");
    assertAllSavedOnce();
  }

  /** As a compressor that gives the new file its own time. */
  private void packAnew(Path file, String ending) throws IOException {
    stamp(Files.move(pack(file), Path.of(file + ending)));
  }

  @ParameterizedTest
  @CsvSource({"'', .gz", "'', .zst", "old, .gz", "old, .zst"})
  void norIsOneThatIsCompressedUnderWatchByAToolThatKeepsNoTime(String into, String ending)
      throws IOException {
    Path first = rotateForAWeek(dir.resolve(into));
    append(feed, "more");
    follow();
    packAnew(first, ending);
    assertAllSavedOnce();
    stop();
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({
    "'', .gz, false", "'', .zst, false", "old, .gz, false", "old, .zst, false",
    "'', .gz, true", "'', .zst, true", "old, .gz, true", "old, .zst, true"
  })
  void butALateLineBeforeSuchAToolIs(String into, String ending, boolean down) throws IOException {
    Path first = rotateForAWeek(dir.resolve(into));
    if (down) {
      stop();
    }
    append(first, "late");
    packAnew(first, ending);
    assertAsks(first.toString(), "may have grown");
    stop();
    assertAsks(first.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneInASubfolderThatHasNoRecordedFile(boolean down) throws IOException {
    Path first = rotateForAWeek(dir);
    first =
        Files.move(first, Files.createDirectory(dir.resolve("old")).resolve(first.getFileName()));
    assertAllSavedOnce();
    if (down) {
      stop();
    }
    append(first, "late");
    assertAsks(first + "] may have grown");
  }

  @ParameterizedTest
  @CsvSource({
    "packed,false",
    "packed,true",
    "no births,false",
    "no births,true",
    "link,false",
    "link,true"
  })
  void anOldFileThatGrowsAtARotationIsNotReadAgain(String how, boolean down) throws IOException {
    hasBirths = !how.equals("no births");
    Path link =
        Files.createSymbolicLink(Files.createDirectory(dir.resolve("at")).resolve("in"), feed);
    if (how.equals("link")) {
      followed = link;
    }
    Path first = rotateForAWeek(dir);
    if (down) {
      stop();
    }
    append(first, "late");
    Path grown = how.equals("packed") ? pack(first) : first;
    rename(dir.resolve("feed.jsonl-20270108"));
    append(feed, "next");
    assertAsks(first.toString(), "may have grown");

    List<Change> before = List.copyOf(saved);
    answer(Choice.RESUME);
    assertThat(saved).isEqualTo(before);
    Files.delete(grown);
    saved.add(change("late"));
    assertAllSavedOnce();
  }

  @Test
  void aFileThatIsOnlyTouchedIsNone() throws IOException {
    stamp(rotateForAWeek(dir));
    assertAllSavedOnce();
    stop();
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsACopyThatOverwritesLastWeeks(boolean births) throws IOException {
    hasBirths = births;
    for (int day = 0; day < 3 * DAYS; day++) {
      for (int line = 0; line <= day; line++) {
        append(feed, day + "-" + line);
      }
      follow();
      copy(rotated(day % DAYS));
      followFor(1);
      truncate();
      followFor(6);
    }
    assertAllSavedOnce();
  }

  @Test
  void norIsAFileThatWasRotatedBeforeTheFirstStart() throws IOException {
    append(rotated(1), "before");
    append(feed, "a");
    follow();
    append(rotated(1), "late");
    append(feed, "b");
    written.removeAll(List.of(change("before"), change("late")));
    assertAllSavedOnce();
  }
}
