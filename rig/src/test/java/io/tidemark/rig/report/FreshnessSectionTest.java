package io.tidemark.rig.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Run;
import io.tidemark.rig.history.Event.Started;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreshnessSectionTest {
  private static final long SECOND = 1_000_000;

  @Test
  void onlyReadsBesideALaterSwitchCountAsAtASwitch() {
    var driver =
        new Trace(List.of(new Started(0, "driver", "driver"), new Run(0, 1, 1, "", 1, 80)), 0);
    var events = new ArrayList<Event>(List.of(new Started(0, Trace.SUBSCRIBER, "host")));
    events.add(new Switched(SECOND, 1));
    events.add(new Switched(6 * SECOND, 2));
    for (long second = 1; second < 10; second++) {
      events.add(new Read(second * SECOND, second, 1, 0, 0, 0, 0));
    }

    assertThat(FreshnessSection.readsAtSwitches(new History(List.of(driver, new Trace(events, 0)))))
        .containsExactly(5, 6, 7);
  }
}
