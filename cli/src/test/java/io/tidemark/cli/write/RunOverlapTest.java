package io.tidemark.cli.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.cli.OneOrigin;
import io.tidemark.client.write.Carrier;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file grows and is resumed while the run of its first two lines has yet to finish. */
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
    Function<String, Marker> markers = name -> marker(name, before);
    try (var input = new Spool()) {
      for (int line = 1; line <= lines; line++) {
        input.add(line, Change.increment("k", "n", line));
      }
      var relatives = new Relatives(markers.apply("start/a"));
      var earlier = new EarlierRuns(List.of(input.first()), "", markers);
      new Run(input, "write/" + lines, markers, relatives, earlier, repeat, _ -> {}).save(_ -> {});
    }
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
