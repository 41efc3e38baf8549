package io.tidemark.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.Fleet.Origin;
import io.tidemark.consensus.raft.Members;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The log and the settings give a member different addresses. */
class AddressesTest {
  enum Succession {
    MOVED,
    REUSED,
    REUSED_BEFORE_MANY_REMOVALS
  }

  private final Fleet fleet = new Fleet(1, 3);

  @CartesianTest
  void aFormerMemberNeverVotesInPlaceOfItsHeir(
      @CartesianTest.Enum Succession succession,
      @Values(booleans = {false, true}) boolean emptied) {
    Origin former = fleet.settle().follower();
    Origin heir = replace(former, succession);
    if (emptied) {
      former.host.disk().wipe();
    }
    Origin leader = fleet.leader();
    assertNothingIsSavedWith(former, heir);
    assertThat(former.status().started()).isFalse();
    assertThat(leader.driver.addressOf(heir.name)).isEqualTo(heir.host.address());
    assertThat(leader.driver.obstacle(heir.name)).contains("may be a former " + heir.name);

    fleet.origins.forEach(Origin::start);
    awaitCaughtUp(heir);
  }

  @Test
  void norDoesItOnACopyOfItsHeirsDisk() {
    Origin former = fleet.settle().follower();
    Origin heir = replace(former, Succession.MOVED);
    former.host.disk().restore(heir.host.disk().copy());
    assertNothingIsSavedWith(former, heir);
  }

  /** The heir alone may have a write that it saved with the emptied member. */
  @CartesianTest
  void norDoesItAnswerForItsHeirToAMemberThatKnowsOnlyItsSettings(
      @Values(booleans = {false, true}) boolean onItsHeirsDisk) {
    Origin former = fleet.settle().follower();
    Origin heir = replace(former, Succession.MOVED);
    if (onItsHeirsDisk) {
      former.host.disk().restore(heir.host.disk().copy());
    }
    Origin emptied = fleet.follower();
    fleet.sim.network().isolate(heir.host);
    emptied.host.kill();
    emptied.host.disk().wipe();
    Origin leader = fleet.leader();
    leader.host.pause();
    former.start();
    emptied.start();
    fleet.sim.runFor(ofSeconds(1));
    leader.host.resume();
    fleet.sim.runFor(ofSeconds(10));
    assertThat(emptied.status().started()).isFalse();

    fleet.sim.network().heal();
    awaitCaughtUp(emptied);
  }

  /** As when all are restored from their disks on other machines. */
  @CartesianTest
  void membersThatHaveMovedAreFoundOnlyByTheOperatorsWord(
      @Values(ints = {1, 3}) int carried, @Values(booleans = {false, true}) boolean oneIsEmpty) {
    Map<String, String> moves = carryToNewMachines(carried);
    Origin moved = fleet.origins.getFirst();
    if (oneIsEmpty) {
      moved.host.disk().wipe();
    }
    fleet.origins.forEach(Origin::start);
    fleet.sim.runFor(ofSeconds(5));
    assertThat(fleet.origins.getLast().status().waitingFor())
        .contains(
            "--readdress %s=%s".formatted(fleet.sim.host("a").address(), moved.host.address()));

    fleet.origins.forEach(origin -> origin.readdress = moves);
    fleet.origins.forEach(Origin::start);
    long target = fleet.saved() + 1;
    fleet.sim.runUntil(
        () -> fleet.origins.stream().allMatch(origin -> origin.lastWrite >= target), ofSeconds(3));
    assertThat(fleet.origins).allMatch(origin -> origin.status().members().version() == 1);

    for (Origin origin : fleet.origins) {
      change(members -> members.with(origin.name, origin.host.address()));
    }
    fleet.origins.forEach(origin -> origin.readdress = Map.of());
    fleet.origins.forEach(Origin::start);
    fleet.origins.forEach(this::awaitCaughtUp);
  }

  @Test
  void aMemberOfReleaseFourIsRefusedUntilItIsUpgraded() {
    Origin old = fleet.settle().follower();
    Origin leader = fleet.leader();
    old.greetsAsReleased = true;
    old.start();
    fleet.sim.runFor(ofSeconds(5));
    assertThat(old.status().started()).isFalse();
    assertThat(leader.driver.obstacle(old.name)).contains("release 0.4.0", "0.4.1");

    old.greetsAsReleased = false;
    old.start();
    awaitCaughtUp(old);
  }

  /** Without that, a cluster that has moved under that release cannot roll to this one. */
  @Test
  void aMemberTellsACallerOfTheLastReleaseWhereItsLogHasIt() {
    Origin called = fleet.settle().leader();
    change(members -> members.with("a", members.addresses().get("a")));
    var frames = new ArrayList<byte[]>();
    var receiver =
        new Link.Receiver() {
          @Override
          public void onFrame(byte[] frame) {
            frames.add(frame);
          }

          @Override
          public void onClose(String reason) {}
        };
    Origin caller = fleet.follower();
    caller
        .host
        .env()
        .network()
        .connect(called.host.address(), Plane.RAFT, receiver)
        .send(
            FieldWriter.toBytes(
                3,
                out ->
                    out.string(1, caller.name).string(3, called.name).fixed(7, 1).bool(8, true)));
    fleet.sim.runFor(ofMillis(100));

    var greeting = new Decoder(frames.getFirst());
    assertThat(greeting.string()).isEmpty();
    assertThat(greeting.fields().optionalMessage(3, Members::read))
        .isEqualTo(called.status().members());
  }

  /** Stops all, once their addresses are in the log. */
  private Map<String, String> carryToNewMachines(int carried) {
    var moves = new HashMap<String, String>();
    fleet.settle();
    change(members -> members.with("a", members.addresses().get("a")));
    fleet.origins.forEach(origin -> origin.host.kill());
    for (int i = 0; i < carried; i++) {
      Origin before = fleet.origins.get(i);
      Origin after = fleet.new Origin(before.name, "new-" + before.name);
      after.host.disk().restore(before.host.disk().copy());
      fleet.origins.set(i, after);
      fleet.machines.put(after.name, after.host.name());
      moves.put(before.host.address(), after.host.address());
    }
    return moves;
  }

  /** Leaves the leader with the former member alone. The other two could be a majority. */
  private void assertNothingIsSavedWith(Origin former, Origin heir) {
    Origin third = fleet.follower();
    heir.host.kill();
    former.start();
    fleet.sim.runFor(ofSeconds(5));
    third.host.kill();
    fleet.sim.runFor(ofMillis(100));
    long saved = fleet.saved();
    fleet.sim.runFor(ofSeconds(5));
    assertThat(fleet.saved()).as("writes saved").isEqualTo(saved);
  }

  private Origin replace(Origin former, Succession succession) {
    former.host.kill();
    Origin heir = fleet.new Origin(former.name, "new");
    fleet.origins.remove(former);
    if (succession != Succession.MOVED) {
      change(members -> members.without(former.name));
    }
    change(members -> members.with(heir.name, heir.host.address()));
    fleet.origins.add(heir);
    heir.start();
    awaitCaughtUp(heir);
    if (succession != Succession.MOVED) {
      change(members -> members.promoting(heir.name));
    }
    for (int i = 0; succession == Succession.REUSED_BEFORE_MANY_REMOVALS && i <= Members.MAX; i++) {
      String learner = "learner-" + i;
      change(members -> members.with(learner, fleet.sim.host(learner).address()));
      change(members -> members.without(learner));
    }
    fleet.origins.forEach(Origin::start);
    fleet.sim.runFor(ofSeconds(2));
    heir.driver.handOver(_ -> true);
    fleet.sim.runFor(ofSeconds(1));
    return heir;
  }

  private void change(UnaryOperator<Members> change) {
    Origin leader = fleet.leader();
    fleet.sim.runFor(ofMillis(100));
    assertThat(leader.driver.change(change.apply(leader.status().members()))).isTrue();
    fleet.sim.runFor(ofMillis(100));
  }

  private void awaitCaughtUp(Origin origin) {
    long target = fleet.saved() + 1;
    fleet.sim.runUntil(() -> origin.lastWrite >= target, ofSeconds(15));
  }
}
