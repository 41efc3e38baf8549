package io.tidemark.rig.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.history.Event.Run;
import io.tidemark.rig.history.Event.Started;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.Event.Usage;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeSectionTest {
  private static final long SECOND = 1_000_000;
  private static final Built BUILD = new Built(35 * SECOND, 0, 1, 0, 0, 0, 0, 0, 0, 0);

  @Test
  void everySecondCountsOnceAndTheSlowHostIsNamed() {
    var traces = new ArrayList<Trace>();
    traces.add(
        new Trace(List.of(new Started(0, "driver", "driver"), new Run(0, 1, 1, "", 10, 80)), 0));
    for (int i = 0; i < 10; i++) {
      traces.add(host("host-" + i, i == 3 ? 70 : 44));
    }
    var bytes = new ByteArrayOutputStream();

    TimeSection.print(new History(traces), BUILD, new PrintStream(bytes, true, UTF_8));

    assertThat(bytes.toString(UTF_8).lines().map(line -> line.strip().replaceAll(" +", " ")))
        .containsSubsequence(
            "download begun 11.0 11.0 11.0",
            "download ended 30.0 30.0 30.0",
            "serving 44.0 44.0 70.0",
            "waiting for the upload and the build 10.0",
            "receiving at its link's speed 10.0",
            "waiting for chunks, with room on its link 10.0",
            "with every chunk, waiting for the commit 4.0",
            "with every chunk, computing 2.5",
            "with every chunk, awaiting a core, budget, wave or disk 7.5",
            "serving it 0.0",
            "then to the switch, s 14.0 40.0",
            "the last to serve: [host-3]");
  }

  /** It downloads at half its link's speed from second 10 to 30, and uses a quarter of a core. */
  private static Trace host(String name, long servedSecond) {
    var events = new ArrayList<Event>(List.of(new Started(0, Trace.SUBSCRIBER, name)));
    for (long second = 0; second < 80; second++) {
      long received = Math.clamp(second - 10, 0, 20) * 5_000_000L;
      events.add(new Usage(second * SECOND, second * 250, 0, 0, 0, 0, 0, received, 0));
    }
    events.add(new Switched(servedSecond * SECOND, 1));
    return new Trace(events, 0);
  }
}
