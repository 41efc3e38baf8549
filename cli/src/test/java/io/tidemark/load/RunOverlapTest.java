package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.cli.OneOrigin;
import io.tidemark.client.write.Carrier;
import io.tidemark.core.Change;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file grows, and is written while the run of its first lines has yet to finish. */
class RunOverlapTest {
  @TempDir Path dir;
  private OneOrigin origin;
  private long start;
  private Runnable finishFirst = () -> {};

  @BeforeEach
  void beginFirstRun() throws IOException {
    origin = new OneOrigin(dir);
    start = origin.head();
    assertThatThrownBy(() ->
            write(
                2,
                Run.Repeat.ASK,
                write -> {
                  if (write.seq() > 0 && write.note().equals(Bookmark.FINISHED)) {
                    finishFirst =
                        () -> {
                          Marker marker = marker(write.name(), _ -> {});
                          marker.read();
                          marker.move(Bookmark.FINISHED, List.of());
                          finishFirst = () -> {};
                        };
                    throw new CancellationException();
                  }
                }))
        .isInstanceOf(CancellationException.class);
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private Marker marker(String name, Consumer<BookmarkedWrite> before) {
    Carrier carrier =
        (call, _, _) -> {
          before.accept(BookmarkedWrite.fromBytes(call.bytes()));
          return CompletableFuture.completedFuture(origin.http().call(call));
        };
    return new Marker(carrier, Duration.ofMinutes(1), name);
  }

  private void write(int lines, Run.Repeat repeat, Consumer<BookmarkedWrite> before)
      throws Exception {
    write("k", lines, repeat, before);
  }

  private void write(String key, int lines, Run.Repeat repeat, Consumer<BookmarkedWrite> before)
      throws Exception {
    Function<String, Marker> markers = name -> marker(name, before);
    try (var input = new Spool()) {
      for (int line = 1; line <= lines; line++) {
        input.add(line, Change.increment(key, "n", line));
      }
      var relatives = new Relatives(markers.apply("start/" + key));
      var earlier = new EarlierRuns(input, List.of(input.first()), "", markers);
      new Run(input, "write/" + key + lines, markers, relatives, earlier, repeat, _ -> {})
          .save(_ -> {});
    }
  }

  /** Returns how many lines it says that it has saved. */
  private int plainWrite(String key, int lines, Consumer<BookmarkedWrite> before) {
    try {
      write(key, lines, Run.Repeat.ASK, before);
      return lines;
    } catch (Failure question) {
      return 0;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,5", "200,3"})
  void aPlainWriteBetweenAnyTwoRequestsOfAnotherDoublesNoLine(int lines, int others) {
    var left = new AtomicInteger();
    for (int turn = 1; left.get() <= 0; turn++) {
      String key = "turn-" + turn;
      long before = origin.head();
      var told = new AtomicInteger();
      left.set(turn);
      int own =
          plainWrite(
              key,
              lines,
              _ -> {
                if (left.decrementAndGet() == 0) {
                  told.set(plainWrite(key, others, _ -> {}));
                }
              });
      assertThat(origin.head() - before).as(key).isIn((long) lines, (long) others);
      assertThat(origin.head() - before).as(key).isEqualTo(own + told.get());
    }
  }

  @Test
  void runsThatWereKilledBeforeTheySavedAnythingStandInNobodysWay() {
    long before = origin.head();
    for (int lines : List.of(3, 4)) {
      assertThatThrownBy(() ->
              write(
                  "killed",
                  lines,
                  Run.Repeat.ASK,
                  write -> {
                    if (!write.changes().isEmpty()) {
                      throw new CancellationException();
                    }
                  }))
          .isInstanceOf(CancellationException.class);
    }
    assertThat(plainWrite("killed", 3, _ -> {})).isEqualTo(3);
    assertThat(plainWrite("killed", 4, _ -> {})).isZero();
    assertThat(origin.head() - before).isEqualTo(3);
  }

  @Test
  void theFirstRunFinishesBesideTheResumedOne() throws Exception {
    write(
        5,
        Run.Repeat.RESUME,
        write -> {
          if (!write.changes().isEmpty()) {
            finishFirst.run();
          }
        });
    assertThat(origin.head() - start).isEqualTo(5);

    write(6, Run.Repeat.RESUME, _ -> {});
    assertThat(origin.head() - start).isEqualTo(6);
  }

  @Test
  void theFirstRunFinishesAfterTheResumedOneWasKilled() throws Exception {
    assertThatThrownBy(() ->
            write(
                5,
                Run.Repeat.RESUME,
                write -> {
                  if (!write.changes().isEmpty()) {
                    throw new CancellationException();
                  }
                }))
        .isInstanceOf(CancellationException.class);
    finishFirst.run();

    write(6, Run.Repeat.RESUME, _ -> {});
    assertThat(origin.head() - start).isEqualTo(6);
  }
}
