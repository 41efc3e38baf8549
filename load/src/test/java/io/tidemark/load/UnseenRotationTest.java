package io.tidemark.load;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** More happens between two looks of a follower than the files beside its own show. */
class UnseenRotationTest extends FeedStory {
  /** As logrotate's {@code olddir} names it. */
  private Path archived(int number) throws IOException {
    return Files.createDirectories(dir.resolve("old")).resolve("feed.jsonl." + number);
  }

  private void copyAndTruncate(Path to, boolean packs) throws IOException {
    copy(to);
    truncate();
    if (packs) {
      pack(to);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void theLastLinesOfATruncatedFileAreReadFromItsCopyInASubfolder(boolean alike, boolean packs)
      throws IOException {
    for (int day = 1; day < 9; day++) {
      append(feed, alike ? "same" : "a" + day, alike ? "same" : "b" + day);
      follow();
      append(feed, alike ? "same" : "c" + day);
      copyAndTruncate(archived(day), packs);
      followFor(day % 3 == 0 ? 70 : 0);
      if (day % 4 == 0) {
        stop();
      }
    }
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({"0,false,false", "0,true,true", "2,false,false", "2,false,true", "2,true,false"})
  void suchACopyIsAQuestionIfTheFileHasItsSavedBytesAgain(int lines, boolean down, boolean packs)
      throws IOException {
    for (int line = 0; line < lines; line++) {
      append(feed, "same");
    }
    follow();
    if (down) {
      stop();
    }
    append(feed, "unread");
    copyAndTruncate(archived(1), packs);
    append(feed, "same", "same", "same");
    assertAsks(archived(1).toString());

    String name = packs ? "feed.jsonl.1.gz" : "feed.jsonl.1";
    Files.move(archived(1).resolveSibling(name), dir.resolve(name));
    answer(Choice.RESUME);
    assertAllSavedOnce();
  }

  @Test
  void soItIsIfEveryFileStartsWithTheSameFewLines() throws IOException {
    append(feed, "a", "b");
    follow();
    stop();
    append(feed, "unread");
    copyAndTruncate(archived(1), false);
    append(feed, "a", "b", "c");
    assertAsks(archived(1).toString());
  }

  @Test
  @ExpectedToFail("the truncation is waited for only a few seconds")
  void aSlowCopyThereOfLinesThatRecurIsNoQuestion() throws IOException {
    append(feed, "same");
    follow();
    copy(archived(1));
    append(feed, "same");
    followFor(10);
    truncate();
    assertAllSavedOnce();
  }

  @Test
  void soAreTwoSuchCopies() throws IOException {
    append(feed, "a", "b");
    follow();
    copyAndTruncate(archived(2), false);
    append(feed, "unread");
    copyAndTruncate(archived(1), false);
    append(feed, "c");
    assertAsks("may be missing");
  }

  @Test
  void aBackupInASubfolderAndAnotherFeedsFilesAreNone() throws IOException {
    Path other = Files.createDirectory(dir.resolve("other"));
    Files.createFile(other.resolve("feed.jsonl"));
    follow();
    stamp(Files.write(other.resolve("feed.jsonl.1"), line("theirs")));
    append(feed, "a", "b");
    follow();
    copy(archived(1));
    append(feed, "c");
    assertAllSavedOnce();
  }

  @Test
  void norIsTheCopyThereOfARenamedFileAfterAnIdleMinute() throws IOException {
    append(feed, "same");
    follow();
    Path aside = rename(dir.resolve("feed.jsonl.tmp"));
    stamp(Files.copy(aside, archived(1)));
    Files.delete(aside);
    followFor(70);
    append(feed, "same");
    assertAllSavedOnce();
  }

  @Test
  @ExpectedToFail("the folder looks just as if the file had grown")
  void aCopyInAnUnrelatedFolderOfAFileThatHasItsSavedBytesAgainIsAQuestion(@TempDir Path far)
      throws IOException {
    append(feed, "same", "same");
    follow();
    copyAndTruncate(far.resolve("feed.jsonl.1"), false);
    append(feed, "same", "same", "same");
    assertAsks("may be missing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatCameAndWentWithinAMomentIsAQuestion(boolean removed) throws IOException {
    append(feed, "a", "b");
    follow();
    for (int number = 2; number > 0; number--) {
      Path old = rename(archived(number));
      append(feed, "after-" + number);
      if (removed) {
        Files.delete(old);
      }
    }
    assertAsks("come and gone", "--again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWasSeenEmptyIsAQuestionOnlyIfItGotLines(boolean filled) throws IOException {
    append(feed, "a", "b");
    for (int number = 3; number > 1; number--) {
      follow();
      rename(archived(number));
    }
    follow();
    if (filled) {
      append(feed, "unread");
    }
    rename(archived(1));
    append(feed, "c");
    if (filled) {
      assertAsks("come and gone");
    } else {
      assertAllSavedOnce();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditOfEveryLineUnderARunningFollowerIsAQuestion(boolean backup) throws IOException {
    append(feed, "a", "b");
    follow();
    String edited = Files.readString(feed).replace(": ", ":");
    if (backup) {
      Path original = rename(dir.resolve("feed.jsonl~"));
      stamp(Files.writeString(feed, edited));
      Files.delete(original);
    } else {
      stamp(Files.move(Files.writeString(dir.resolve("sed"), edited), feed, ATOMIC_MOVE));
    }
    assertAsks("up to line 2", "--again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpareCopyIsNotTakenForThatOfTheNextRotation(boolean grows) throws IOException {
    append(feed, "a", "b");
    follow();
    copy(rotated(1));
    if (grows) {
      append(feed, "c");
    }
    followFor(3);
    shift(9);
    copyAndTruncate(rotated(1), false);
    append(feed, "d");
    assertAsks(rotated(2).toString(), "spare copy");

    Files.delete(rotated(2));
    answer(Choice.RESUME);
    assertAllSavedOnce();
  }

  @Test
  void norIsOneWhoseTruncationWasMissed() throws IOException {
    append(feed, "same", "same");
    follow();
    copyAndTruncate(rotated(1), false);
    append(feed, "same", "same", "same");
    followFor(3);
    assertThat(Objects.requireNonNull(tail).isLevel()).isFalse();
    shift(9);
    copyAndTruncate(rotated(1), false);
    assertAsks("tidemark write " + rotated(2));

    Files.delete(rotated(2));
    answer(Choice.RESUME);
    assertThat(saved).hasSize(3);
  }

  @Test
  @ExpectedToFail("the open file no longer shows what the compressed one was made of")
  void aFileThatIsShreddedOnceItIsCompressedIsNoQuestion() throws IOException {
    append(feed, "a", "b");
    follow();
    append(feed, "c");
    try (var shredder = Files.newOutputStream(feed, StandardOpenOption.WRITE)) {
      pack(rename(rotated(1)));
      shredder.write(new byte[4096]);
    }
    append(feed, "d");
    assertAllSavedOnce();
  }

  @Test
  void linesThatEndInCarriageReturnsAreNotWaitedFor() throws IOException {
    append(feed, "a", "b");
    Files.writeString(feed, Files.readString(feed).replace('\n', '\r'));
    assertAsks("line 1", "carriage return");
  }

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aFileThatIsRefilledWithTheSavedBytesIsAQuestion(boolean restarted) throws IOException {
    append(feed, "a", "a");
    follow();
    if (restarted) {
      stop();
    }
    Files.write(feed, new byte[0]);
    append(feed, "a", "a");
    assertAsks("has not grown", "--resume", "--again");
    answer(Choice.AGAIN);
    append(feed, "b");
    assertAllSavedOnce();
  }

  @Test
  void oneThatWasOnlyTouchedGoesOnAfterOneAnswer() throws IOException {
    append(feed, "a", "b");
    follow();
    stop();
    stamp(feed);
    assertAllSavedOnceAfterOneAnswer();
    append(feed, "c");
    assertAllSavedOnce();
  }
}
