package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A followed file's rotated ones are compressed late, left behind, or moved to an archive. */
class OldFilesTest extends FeedStory {
  /** As {@code gzip -c} does it. */
  private Path packWithNewTime(Path file) throws IOException {
    assumeThat(new LogFolder(feed).list().live()).matches(live -> live.id().bornMicros() != 0);
    Path packed = pack(file);
    return Files.setLastModifiedTime(packed, (FileTime) Files.getAttribute(packed, "creationTime"));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void anOldFileWithAPaddedNumberIsNotReadAgainOnceItIsCompressed(boolean busy, boolean down)
      throws IOException {
    for (int day = 1; day < 15; day++) {
      append(feed, "a" + day, "b" + day);
      follow();
      rename(rotated("%02d".formatted(day)));
      if (busy) {
        append(feed, "early" + day);
      }
      follow();
      if (down) {
        stop();
      }
      if (day > 6) {
        packWithNewTime(rotated("%02d".formatted(day - 6)));
        followFor(6);
      }
    }
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({
    "01 02 03 04 05 06, true",
    "22 23 00 01 02 03 04 05, true",
    "21 22 23 00 01 02, false"
  })
  void norIsOneWhoseNumberMayHaveStartedOver(String ranks, boolean copies) throws IOException {
    for (String rank : ranks.split(" ", -1)) {
      append(feed, "a" + rank, "b" + rank);
      follow();
      if (copies) {
        copy(rotated(rank));
        truncate();
      } else {
        rename(rotated(rank));
      }
      followFor(6);
    }
    packWithNewTime(rotated(ranks.substring(0, 2)));
    assertAllSavedOnce();
    stop();

    append(feed, "last");
    assertAllSavedOnce();
  }

  @Test
  void hoursThatStartOverAndAreCompressedAtOnceAreNoQuestion() throws IOException {
    for (int hour = 17; hour < 31; hour++) {
      follow();
      append(feed, "a" + hour, "b" + hour);
      packWithNewTime(rename(rotated("%02d".formatted(hour % 24))));
    }
    assertAllSavedOnce();
  }

  private void rotateAndStop(boolean packs) throws IOException {
    append(feed, "a", "b");
    follow();
    Path old = rename(rotated(1));
    if (packs) {
      pack(old);
    }
    followFor(10);
    stop();
  }

  @Test
  void aFileThatWasLeftBehindDoesNotHideACompressedOneWithItsNumber() throws IOException {
    rotateAndStop(false);
    append(feed, "c");
    Files.move(pack(rename(dir.resolve("new"))), rotated("1.gz"));
    append(feed, "d");
    assertAllSavedOnceAfterOneAnswer();
  }

  @ParameterizedTest
  @CsvSource({"false, 101", "true, 101", "true, 99"})
  void norOneThatStartsAlike(boolean newTime, int lines) throws IOException {
    append(feed, Collections.nCopies(100, "same").toArray(String[]::new));
    follow();
    rename(rotated(1));
    followFor(10);
    stop();
    append(feed, Collections.nCopies(lines, "same").toArray(String[]::new));
    Path plain = rename(dir.resolve("new"));
    Files.move(newTime ? packWithNewTime(plain) : pack(plain), rotated("1.gz"));
    append(feed, "d");
    assertAllSavedOnceAfterOneAnswer();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterFileDoesNotHideACompressedOneThatWasLeftBehind(boolean alike) throws IOException {
    resumesAfterOutage = true;
    rotateAndStop(true);
    append(feed, "c");
    shift(9);
    pack(rename(rotated(1)));
    append(feed, alike ? "c" : "d", "e");
    rename(rotated(1));
    append(feed, "f");
    assertAllSavedOnce();
  }

  /** As logrotate, which moves only the files that have the ending which it gives. */
  private void rotate(String ending) throws IOException {
    rotate(ending, 1);
  }

  private void rotate(String ending, int start) throws IOException {
    for (int number = 20; number >= start; number--) {
      if (Files.exists(rotated(number + ending))) {
        Files.move(rotated(number + ending), rotated((number + 1) + ending));
      }
    }
    Files.deleteIfExists(rotated(start));
    Path plain = rename(rotated(start));
    if (!ending.isEmpty()) {
      pack(plain);
    }
  }

  @ParameterizedTest
  @CsvSource({"'', .gz, 10, 2", "'', .gz, 4, 6", ".gz, '', 10, 2", ".gz, '', 3, 6"})
  void filesThatWereLeftBehindDoNotConfuseTheOrder(String before, String after, int up, int down)
      throws IOException {
    resumesAfterOutage = true;
    for (int day = 0; day < up + down; day++) {
      append(feed, "a" + day, "b" + day);
      if (day < up) {
        followFor(70);
      }
      rotate(day < 3 ? before : after);
      if (day < up) {
        followFor(70);
      } else {
        stop();
      }
    }
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void anOldFileThatIsUnpackedBesideItselfIsNotReadAgain(boolean dates, boolean varied)
      throws IOException {
    for (int day = 1; day < 9; day++) {
      for (int i = 0; i < 10; i++) {
        append(feed, varied ? day + "-" + i : "same");
      }
      follow();
      shift(20);
      pack(rename(rotated(dates ? "2027010" + day : 1)));
      followFor(3);
    }
    Object rank = dates ? "20270102" : 7;
    try (var in = new GZIPInputStream(Files.newInputStream(rotated(rank + ".gz")))) {
      stamp(Files.write(rotated(rank), in.readAllBytes()));
    }
    followFor(10);
    stop();
    if (!dates) {
      rotate(".gz");
    }
    append(feed, "last");
    assertAllSavedOnce();
  }

  /** Each file has every line twice, and seven are kept. */
  private void packDays(int first, int last) throws IOException {
    for (int day = first; day <= last; day++) {
      for (int i = 0; i < 40; i++) {
        append(feed, day + "-" + i % 20);
      }
      follow();
      packAndKeepSeven();
      followFor(3);
    }
  }

  private void packAndKeepSeven() throws IOException {
    rotate(".gz");
    Files.deleteIfExists(rotated("8.gz"));
  }

  private Path unpack(int rank) throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(rotated(rank + ".gz")))) {
      return Files.write(rotated(rank), in.readAllBytes());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceItsOriginalIsRemoved(boolean down) throws IOException {
    packDays(1, 8);
    append(feed, "a", "b");
    stamp(unpack(7));
    followFor(3);
    if (down) {
      stop();
    }
    packAndKeepSeven();
    packDays(9, 10);
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneThatHasKeptItsTime(boolean idle) throws IOException {
    assumeThat(new LogFolder(feed).list().live()).matches(live -> live.id().bornMicros() != 0);
    packDays(1, 4);
    Files.setLastModifiedTime(unpack(2), Files.getLastModifiedTime(rotated("2.gz")));
    followFor(3);
    if (idle) {
      packAndKeepSeven();
      followFor(3);
    }
    packDays(5, 6);
    assertAllSavedOnce();
  }

  @Test
  void anHourBesideItsNamesakeOfYesterdayIsNoCopy() throws IOException {
    resumesAfterOutage = true;
    for (int hour = 8; hour < 40; hour++) {
      append(feed, "a" + hour, "b" + hour);
      if (hour < 38) {
        follow();
      }
      Path plain = rename(rotated("%02d".formatted(hour % 24)));
      if (hour < 38) {
        followFor(3);
      } else {
        stop();
      }
      if (hour < 39) {
        pack(plain);
      }
    }
    append(feed, "last");
    assertAllSavedOnce();
  }

  @Test
  void aPausedFollowerAsksAboutAFileThatMadeWayToo() throws IOException {
    append(feed, "a", "b");
    followFor(3);
    pauseFor(10);
    rotate("");
    append(feed, "c");
    rotate("");
    append(feed, "d");
    Path backup = Files.move(rotated(1), rotated("1-2027010717.backup"));
    rotate(".gz");
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
    stop();

    Files.move(backup, rotated(1));
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void butNotIfThatFileWasSaved() throws IOException {
    for (int day = 0; day < 8; day++) {
      append(feed, "a" + day, "b" + day);
      followFor(3);
      pauseFor(10);
      rotate(day < 4 ? "" : ".gz");
    }
    assertAllSavedOnce();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "0, 1", "0, 2", "3, 1"})
  void anUnreadFileThatMadeWayAsCompressionWasTurnedOnIsAQuestion(int start, int plain)
      throws IOException {
    append(feed, "a", "b");
    follow();
    rotate("", start);
    followFor(10);
    stop();
    for (int day = 0; day < plain; day++) {
      append(feed, "c" + day);
      rotate("", start);
    }
    Path backup = Files.move(rotated(start), rotated(start + "-2027010717.backup"));
    append(feed, "d");
    rotate(".gz", start);
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
    stop();

    Files.move(backup, rotated(start));
    assertAllSavedOnceAfterOneAnswer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".gz"})
  void aSeriesFromZeroIsReadInOrder(String ending) throws IOException {
    resumesAfterOutage = true;
    for (int day = 0; day < 9; day++) {
      append(feed, "a" + day, "b" + day);
      if (day % 3 == 0) {
        followFor(10);
        stop();
      }
      rotate(ending, 0);
    }
    assertAllSavedOnce();
  }

  @Test
  void norOneWithItsVeryLinesAndTheTimeOfItsPacking() throws IOException {
    append(feed, "same", "same");
    follow();
    rename(rotated(1));
    followFor(10);
    stop();
    append(feed, "same", "same");
    Files.move(packWithNewTime(rename(dir.resolve("new"))), rotated("1.gz"));
    append(feed, "d");
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void norDoTheyShowThatNoLaterFileWasRemoved() throws IOException {
    rotateAndStop(true);
    for (String key : List.of("removed", "c", "d")) {
      append(feed, key);
      rotate("");
    }
    Files.delete(rotated(3));
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneThatCannotBeRead(boolean packs) throws IOException {
    rotateAndStop(packs);
    append(feed, "c");
    Files.move(Files.copy(rename(dir.resolve("new")), dir.resolve("xz")), rotated("1.xz"));
    stamp(rotated("1.xz"));
    Files.delete(dir.resolve("new"));
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("1.xz may hold lines");
  }

  @Test
  void copiesThatAreKeptOrUnfinishedAreNoQuestion() throws IOException {
    rotateAndStop(false);
    Path packed = pack(Files.copy(rotated(1), dir.resolve("copy")));
    byte[] whole = Files.readAllBytes(packed);
    for (int length = 0; length <= whole.length; length++) {
      Files.write(rotated("1.gz"), Arrays.copyOf(whole, length));
      Files.write(rotated("1.xz"), Arrays.copyOf(whole, length));
      assertAllSavedOnce();
    }
  }

  private Path archive() throws IOException {
    return rename(Files.createDirectory(dir.resolve("old")).resolve("feed.jsonl.1"));
  }

  @Test
  void aFileThatWasArchivedBeforeAnyLineWasSavedIsAQuestion() throws IOException {
    rotateAndStop(false);
    append(feed, "c");
    Path archived = archive();
    append(feed, "d");
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
    stop();

    shift(9);
    Files.move(archived, rotated(1));
    assertAllSavedOnce();
  }

  @Test
  void soIsOneThatWasEditedWithNoBackup() throws IOException {
    rotateAndStop(false);
    append(feed, "typo");
    edit("typo", "meant", "");
    assertAllSavedOnceAfterOneAnswer();
  }

  @Test
  void anEmptyFileThatWasCompressedIsNot() throws IOException {
    rotateAndStop(true);
    shift(9);
    pack(rename(rotated(1)));
    append(feed, "c");
    assertAllSavedOnce();
  }

  @Test
  void anArchivedFileWhoseSavedLinesAllFilesStartWithIsAQuestion() throws IOException {
    append(feed, "same");
    follow();
    stop();
    append(feed, "lost");
    archive();
    append(feed, "same", "new");
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("may be missing");
    assertThat(saved).hasSize(1);
  }
}
