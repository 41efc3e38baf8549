package io.tidemark.rig.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.history.Event.ClockSample;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Refused;
import io.tidemark.rig.history.Event.Visible;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @TempDir Path folder;

  @Test
  void aTraceCutShortByAKillIsReadAsFarAsItGoes() throws IOException {
    var kept =
        List.of(
            new Read(5, 2, 1, 9, Event.UNKNOWN, 3, Long.MIN_VALUE),
            new Refused(4, "née"),
            new Read(6, 0, 2, 7, 0, 0, Long.MAX_VALUE));
    try (var recorder = new Recorder(folder, "subscriber", "s")) {
      kept.forEach(recorder::add);
      recorder.add(new Visible(1_000_000, 1_000_000));
    }
    Path file = folder.toFile().listFiles()[0].toPath();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));

    List<Event> events = History.read(folder).subscribers().getFirst().events();

    assertThat(events.subList(1, events.size())).isEqualTo(kept);
  }

  @Test
  void anotherMachinesTimesFollowItsQuickRoundTripsAndItsDrift() throws IOException {
    long hour = 3_600_000_000L;
    try (var recorder = new Recorder(folder, "subscriber", "s")) {
      recorder.add(new ClockSample(0, hour, 400, 0));
      recorder.add(new ClockSample(5_000_000, hour + 20_000, 50_000, 0));
      recorder.add(new Visible(5_000_000, 1));
      recorder.add(new ClockSample(10_000_000, hour + 1000, 600, 0));
    }

    Trace trace = History.read(folder).subscribers().getFirst();

    assertThat(trace.all(Visible.class)).containsExactly(new Visible(hour + 5_000_500, 1));
    assertThat(trace.clockErrorMicros()).isEqualTo(300);
  }
}
