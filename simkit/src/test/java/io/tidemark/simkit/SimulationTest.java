package io.tidemark.simkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Duration LIMIT = Duration.ofSeconds(30);
  private final Simulation sim = new Simulation(1);

  private final class Inbox implements Link.Receiver {
    int frames;
    int drains;
    long lastNanos;
    String closed;

    @Override
    public void onFrame(byte[] frame) {
      frames++;
      lastNanos = sim.nanos();
    }

    @Override
    public void onDrained() {
      drains++;
    }

    @Override
    public void onClose(String reason) {
      closed = reason;
    }
  }

  private Inbox listen(String host) {
    var inbox = new Inbox();
    sim.host(host).env().network().listen(Plane.BULK, _ -> inbox);
    return inbox;
  }

  private Link connect(String from, String to, Inbox inbox) {
    return sim.host(from).env().network().connect(sim.host(to).address(), Plane.BULK, inbox);
  }

  @Test
  void connectionsShareACappedLinkEvenly() {
    sim.host("a").linkRate(80_000_000);
    Inbox b = listen("b");
    Inbox c = listen("c");
    connect("a", "b", new Inbox()).send(new byte[5_000_000]);
    connect("a", "c", new Inbox()).send(new byte[5_000_000]);
    sim.runUntil(() -> b.frames + c.frames == 2, LIMIT);
    assertThat(b.lastNanos).isBetween(980_000_000L, 1_020_000_000L);
    assertThat(c.lastNanos).isBetween(980_000_000L, 1_020_000_000L);
  }

  @Test
  void liftingAReceiversCapSpeedsUpWhatAlreadyWaits() {
    sim.host("b").linkRate(80_000);
    Inbox b = listen("b");
    Link link = connect("a", "b", new Inbox());
    for (int i = 0; i < 100; i++) {
      link.send(new byte[1000]);
    }
    sim.runFor(Duration.ofSeconds(1));
    assertThat(b.frames).isBetween(5, 10);

    sim.host("b").linkRate(0);
    sim.runFor(Duration.ofMillis(200));
    assertThat(b.frames).isEqualTo(100);
  }

  @Test
  void aFrozenReceiverHoldsItsSenderBack() {
    Inbox b = listen("b");
    var a = new Inbox();
    sim.host("b").pause();
    Link link = connect("a", "b", a);
    link.send(new byte[1_000_000]);
    sim.runFor(LIMIT);
    assertThat(link.queuedBytes()).isGreaterThan(500_000);
    sim.host("b").resume();
    sim.runUntil(() -> b.frames == 1 && a.drains == 1, LIMIT);
  }

  @Test
  void aPartitionDelaysAKillClosesAndAPowerLossIsSilent() {
    Inbox b = listen("b");
    listen("c");
    var toB = new Inbox();
    var toC = new Inbox();
    Link link = connect("a", "b", toB);
    Link other = connect("a", "c", toC);
    sim.runFor(LIMIT);
    sim.network().isolate(sim.host("a"));
    link.send(new byte[1]);
    sim.runFor(LIMIT);
    assertThat(b.frames).isZero();
    sim.network().heal();
    sim.runUntil(() -> b.frames == 1, LIMIT);

    sim.host("b").kill();
    sim.host("c").powerLoss();
    other.send(new byte[1]);
    sim.runFor(LIMIT);
    assertThat(toB.closed).isNotNull();
    assertThat(toC.closed).isNull();
    sim.host("c").restart();
    sim.runUntil(() -> toC.closed != null, LIMIT);
  }

  @Test
  void aPowerLossKeepsWhatWasSyncedAndMayLoseTheRest() throws IOException {
    var outcomes = new HashSet<String>();
    for (int seed = 0; seed < 50; seed++) {
      SimHost host = new Simulation(seed).host("a");
      host.disk().save("kept", new byte[] {1, 2});
      Disk.File file = host.disk().open("torn");
      host.disk().sync();
      file.write(0, new byte[] {1, 2}, 0, 2);
      host.powerLoss();
      assertThat(host.disk().load("kept")).containsExactly(1, 2);
      outcomes.add(Arrays.toString(file.read(0, (int) file.size())));
    }
    assertThat(outcomes).contains("[]", "[1]", "[1, 2]");
  }
}
