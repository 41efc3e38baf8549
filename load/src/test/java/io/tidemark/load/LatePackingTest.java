package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Files are named by their hour, and packed some hours later as {@code gzip -c} does it. */
class LatePackingTest extends FeedStory {
  /** Leaves the file its real time, and waits until the next gets a later one. */
  @Override
  Path stamp(Path file) throws IOException {
    FileTime own = Files.getLastModifiedTime(file);
    while (Files.getLastModifiedTime(Files.writeString(dir.resolve("clock"), "now")).toMillis()
        <= own.toMillis()) {
      Thread.onSpinWait();
    }
    return file;
  }

  private Path ofHour(int hour, String ending) {
    return rotated("%02d%s".formatted(hour % 24, ending));
  }

  private void packHour(int hour) throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(ofHour(hour, ".gz")))) {
      Files.copy(ofHour(hour, ""), out);
    }
    stamp(ofHour(hour, ".gz"));
    Files.delete(ofHour(hour, ""));
  }

  @Test
  void aBacklogThatIsOlderThanThePackingOfSavedFilesIsNotSkipped() throws IOException {
    for (int hour = 1; hour <= 12; hour++) {
      append(feed, "a" + hour, "b" + hour);
      if (hour <= 7) {
        follow();
      } else {
        stop();
      }
      rename(ofHour(hour, ""));
    }
    for (int hour = 3; hour <= 6; hour++) {
      packHour(hour);
    }
    assertThatThrownBy(() -> followFor(10)).hasMessageContaining("--resume");
    answer(Choice.RESUME);
    assertAllSavedOnce();
  }

  static List<Arguments> stories() {
    var stories = new ArrayList<Arguments>();
    for (boolean births : List.of(true, false)) {
      for (int first : List.of(1, 12, 18)) {
        for (int delay : List.of(1, 2, 4, 7)) {
          for (int down : List.of(0, 3)) {
            stories.add(Arguments.of(births, first, delay, down));
          }
        }
      }
    }
    return stories;
  }

  @ParameterizedTest
  @MethodSource("stories")
  void eachLineIsSavedOnceOrTheFollowerAsks(boolean births, int first, int delay, int down)
      throws IOException {
    hasBirths = births;
    int stops = first + 7;
    try {
      follow();
      for (int hour = first; hour < stops + down + 3; hour++) {
        boolean runs = hour < stops || hour >= stops + down;
        if (runs) {
          followForAMinute();
        } else {
          stop();
        }
        append(feed, "a" + hour, "b" + hour);
        rename(ofHour(hour, ""));
        if (runs) {
          follow();
        }
        if (hour - delay >= first) {
          packHour(hour - delay);
        }
        if (runs) {
          follow();
        }
      }
      assertAllSavedOnce();
    } catch (Failure question) {
      assertThat(saved).isEqualTo(written.stream().limit(saved.size()).toList());
      assertThat(delay > 3 || down > 0).as(question.getMessage()).isTrue();
    }
  }
}
