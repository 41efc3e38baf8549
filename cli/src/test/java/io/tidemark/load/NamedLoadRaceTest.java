package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.cli.OneOrigin;
import io.tidemark.client.write.Carrier;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Something happens before each request of a named load in turn. */
class NamedLoadRaceTest {
  private static final String ADD =
      "{\"op\": \"increment\", \"key\": \"k\", \"name\": \"n\", \"by\": 1}\n";

  @TempDir Path dir;
  private OneOrigin origin;
  private int restores;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir);
    origin.run("publish", Files.writeString(dir.resolve("t.jsonl"), "{\"key\": \"k\"}"), "--at", 0);
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private LoadBookmarks bookmarks(String name, Consumer<BookmarkedWrite> before) {
    Carrier carrier =
        (call, _, _) -> {
          before.accept(BookmarkedWrite.fromBytes(call.bytes()));
          return CompletableFuture.completedFuture(origin.http().call(call));
        };
    return new LoadBookmarks(
        name,
        each -> new BookmarkClient(carrier, Duration.ofMinutes(1), each),
        List::of,
        /* forgetsOldest= */ false);
  }

  /** Returns false if it asks. */
  private boolean load(String name, int lines, Choice choice, Consumer<BookmarkedWrite> before) {
    LoadBookmarks bookmarks = bookmarks(name, before);
    try (var input = new Spool()) {
      input.fill(new ByteArrayInputStream(ADD.repeat(lines).getBytes(UTF_8)));
      new NamedLoad(input, null, bookmarks, choice, _ -> {}).save();
      return true;
    } catch (Failure question) {
      assertThat(question).hasMessageContaining("--again");
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean load(String name, int lines, Choice choice) {
    return load(name, lines, choice, _ -> {});
  }

  /** Plays a story once for each request of its load. Its second argument places an event there. */
  private void forEachRequest(
      BiConsumer<String, Function<Runnable, Consumer<BookmarkedWrite>>> story) {
    var left = new AtomicInteger();
    for (int turn = 1; left.get() <= 0; turn++) {
      left.set(turn);
      story.accept(
          "turn-" + turn,
          event ->
              _ -> {
                if (left.decrementAndGet() == 0) {
                  event.run();
                }
              });
    }
  }

  private long count() {
    return Json.mapper().readTree(origin.rows().getFirst()).at("/tags/n").asLong(0);
  }

  @ParameterizedTest
  @CsvSource({"3,3", "2,5", "200,3"})
  void ofTwoRunsUnderOneNameOnlyOneCounts(int lines, int others) {
    forEachRequest((name, at) -> {
      long before = origin.head();
      var rival = new AtomicBoolean();
      Runnable other = () -> rival.set(load(name, others, Choice.ASK));
      boolean saved = load(name, lines, Choice.ASK, at.apply(other));
      assertThat(origin.head() - before).as(name).isEqualTo(saved ? lines : others);
      assertThat(saved).as(name).isEqualTo(lines == others || !rival.get());
    });
  }

  @Test
  void aRunThatWasKilledBeforeItSavedAnythingStandsInNobodysWay() {
    forEachRequest((name, at) -> {
      long before = origin.head();
      try {
        load(
            name,
            3,
            Choice.ASK,
            at.apply(() -> {
              throw new CancellationException();
            }));
      } catch (CancellationException killed) {
        assertThat(load(name, 4, Choice.ASK)).isTrue();
        assertThat(origin.head() - before).as(name).isEqualTo(4);
      }
    });
  }

  @Test
  void aRunThatFinishesAfterItWasResumedLeavesTheLaterPlace() {
    load(
        "grown",
        2,
        Choice.AGAIN,
        write -> {
          if (write.note().endsWith(Bookmark.LOADED)) {
            assertThat(load("grown", 5, Choice.RESUME)).isTrue();
          }
        });
    assertThat(count()).isEqualTo(5);
    assertThat(load("grown", 6, Choice.RESUME)).isTrue();
    assertThat(count()).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource({"4,6", "6,4", "6,6"})
  void twoResumesSaveEachLineOnce(int lines, int others) {
    forEachRequest((name, at) -> {
      long before = origin.head();
      load(name, 2, Choice.ASK);
      load(name, lines, Choice.RESUME, at.apply(() -> load(name, others, Choice.RESUME)));
      assertThat(load(name, 7, Choice.RESUME)).isTrue();
      assertThat(origin.head() - before).as(name).isEqualTo(7);
    });
  }

  @ParameterizedTest
  @CsvSource({"ASK,0,3", "RESUME,2,3", "AGAIN,2,5", "AGAIN,3,6"})
  void aKilledCommandThatIsRunAgainCountsOnce(Choice choice, int earlier, int total) {
    forEachRequest((name, at) -> {
      long before = origin.head();
      if (earlier > 0) {
        load(name, earlier, Choice.ASK);
      }
      try {
        load(
            name,
            3,
            choice,
            at.apply(() -> {
              throw new CancellationException();
            }));
      } catch (CancellationException killed) {
        assertThat(load(name, 3, choice)).isTrue();
      }
      assertThat(origin.head() - before).as(name).isEqualTo(total);
    });
  }

  private void backUp() {
    assertThat(origin.run("backup", "--to", dir.resolve("backup" + restores)).code()).isZero();
  }

  private void restore() {
    origin.close();
    try {
      origin = new OneOrigin(dir.resolve("restored" + restores));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(origin.run("restore", "--from", dir.resolve("backup" + restores++)).code()).isZero();
  }

  @Test
  void aFinishedLoadIsSavedAgainAfterARestoreOnlyIfTheBackupLacksIt() {
    load("held", 1, Choice.ASK);
    backUp();
    load("lacked", 10, Choice.ASK);
    restore();

    assertThat(load("held", 1, Choice.ASK)).isTrue();
    assertThat(load("lacked", 10, Choice.ASK)).isTrue();
    assertThat(count()).isEqualTo(11);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLongLoadSendsAgainWhatARestoreHasLost(int backUpBefore) {
    var pieces = new AtomicInteger();
    load(
        "long",
        100_001,
        Choice.ASK,
        write -> {
          int piece = write.changes().isEmpty() ? 0 : pieces.incrementAndGet();
          if (piece == backUpBefore) {
            backUp();
          }
          if (piece == 3) {
            restore();
          }
        });
    assertThat(restores).isOne();
    assertThat(count()).isEqualTo(100_001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatThatIsRestoredJustBeforeItsEndCountsOnce(boolean held) {
    load("twice", 1, Choice.ASK);
    load(
        "twice",
        1,
        Choice.AGAIN,
        write -> {
          if (write.seq() > 0 && restores == 0 && write.changes().isEmpty() == held) {
            backUp();
          }
          if (write.seq() > 0 && restores == 0 && write.changes().isEmpty()) {
            restore();
          }
        });
    assertThat(restores).isOne();
    assertThat(count()).isEqualTo(2);
  }

  @Test
  void thePlainRetryOfARepeatSendsAgainWhatARestoreHasLost() {
    load("twice", 100_001, Choice.ASK);
    backUp();
    Runnable kill =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> load("twice", 100_001, Choice.AGAIN, beforeSecondPiece(kill)))
        .isInstanceOf(CancellationException.class);

    assertThat(load("twice", 100_001, Choice.ASK, beforeSecondPiece(this::restore))).isTrue();
    assertThat(count()).isEqualTo(200_002);
  }

  private static Consumer<BookmarkedWrite> beforeSecondPiece(Runnable event) {
    var pieces = new AtomicInteger();
    return write -> {
      if (!write.changes().isEmpty() && pieces.incrementAndGet() == 2) {
        event.run();
      }
    };
  }

  @Test
  void anUnnamedLoadDoesNotTakeAnOldCopysFinishedRunForItsTwin() throws IOException {
    String reset = "{\"op\": \"put\", \"key\": \"k\", \"tags\": {\"n\": 0}}\n";
    try (var input = new Spool()) {
      input.fill(new ByteArrayInputStream(reset.repeat(100_001).getBytes(UTF_8)));
      UnnamedLoad.save(input, bookmarks("", _ -> {}), Choice.ASK, _ -> {});
      load("clicks", 5, Choice.ASK);
      origin.close();
      Path copy = Files.createDirectory(dir.resolve("copy"));
      try (var files = Files.walk(dir.resolve("origin"))) {
        for (Path file : files.toList()) {
          Files.copy(file, copy.resolve(dir.relativize(file)));
        }
      }
      var old = new OneOrigin(copy);
      try (var present = new OneOrigin(dir)) {
        origin = present;
        LoadBookmarks goingBack = bookmarks("", beforeSecondPiece(() -> origin = old));
        UnnamedLoad.save(input, goingBack, Choice.ASK, _ -> {});
      }
      assertThat(origin).isSameAs(old);
    }
    assertThat(count()).isZero();
  }

  @Test
  void aNewRepeatIsNotTakenForTheRetryOfOneThatTheBackupHolds() {
    load(
        "twice",
        1,
        Choice.AGAIN,
        write -> {
          if (write.note().endsWith(Bookmark.LOADED)) {
            backUp();
          }
        });
    restore();

    assertThat(load("twice", 1, Choice.AGAIN)).isFalse();
    assertThat(load("twice", 1, Choice.ASK)).isTrue();
    assertThat(count()).isOne();
    assertThat(load("twice", 1, Choice.AGAIN)).isTrue();
    assertThat(count()).isEqualTo(2);
  }
}
