package io.tidemark.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start in 1970 makes every pause end at once. */
class TimetableTest {
  private static final String MACHINES = "127.0.0.1,127.0.0.2,127.0.0.3";

  @TempDir private Path folder;

  private record Noted(Place place, List<String> log) implements Node {
    @Override
    public void run() {
      log.add("run " + place.name());
    }

    @Override
    public void freeze() {
      log.add("freeze " + place.name());
    }

    @Override
    public void stop() {
      log.add("stop " + place.name());
    }

    @Override
    public void kill() {
      log.add("kill " + place.name());
    }

    @Override
    public void wipe() {
      log.add("wipe " + place.name());
    }
  }

  /** What the second of three machines does. It has one relay and two of the six readers. */
  private List<String> play(String script) throws IOException {
    Setup setup =
        Setups.of(
            folder, "--here 127.0.0.2 --readers 6 --relays " + MACHINES + " --fleet " + MACHINES);
    var log = new CopyOnWriteArrayList<String>();
    List<Node> nodes =
        Stream.concat(setup.relays().stream(), setup.fleet().stream())
            .filter(setup::isHere)
            .<Node>map(place -> new Noted(place, log))
            .toList();
    try (var trace = new Recorder(folder, "machine", "machine")) {
      new Timetable(setup, script, nodes, trace).play(Instant.EPOCH, null);
    }
    return log;
  }

  @Test
  void aMachineStrikesOnlyItsOwnNodesAndCountsRelaysAfreshAfterAHeal() throws IOException {
    assertThat(play("kill-relay+freeze-relay+wait:1m,heal,kill-relay,heal,kill-half-relays"))
        .containsExactly("freeze relay-2", "run relay-2", "kill relay-2");
    assertThat(History.read(folder).outages())
        .extracting(Outage::kind)
        .containsExactly("freeze", "kill");
  }

  @Test
  void restartsAndEmptyDeploysWipeEachNodeOnceWhileItIsDown() throws IOException {
    assertThat(String.join(", ", play("restart-relays,deploy:empty")))
        .isEqualTo(
            "kill relay-2, wipe relay-2, run relay-2, "
                + "stop subscriber-2, wipe subscriber-2, run subscriber-2, "
                + "stop subscriber-5, wipe subscriber-5, run subscriber-5");
  }

  @Test
  void anUnknownActionIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> play("kill-relay,rollback"))
        .withMessageContaining("'rollback' is none of");
  }
}
