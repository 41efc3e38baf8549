package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class MembersScriptsTest {
  private static void change(Script s, UnaryOperator<Members> change) {
    s.await("a leader", () -> s.leader() != null);
    long before = s.invariants.members().version();
    for (int tries = 0; !s.change(s.leader(), change); tries++) {
      assertThat(tries).isLessThan(100);
      s.pass(50);
    }
    s.await(
        "the change ends",
        () -> s.invariants.members().version() > before && !s.invariants.members().joint());
  }

  static void add(Script s, Site... sites) {
    for (Site site : sites) {
      site.start();
      change(s, members -> members.with(site.name, site.name));
      change(s, members -> members.promoting(site.name));
    }
  }

  static void remove(Script s, Site... sites) {
    for (Site site : sites) {
      change(s, members -> members.without(site.name));
    }
  }

  @Test
  void oneBecomesFiveAndThenAnotherOne() {
    var s = Script.withSpares(1);
    EntryId saved = s.save();
    add(s, s.b, s.c, s.d, s.e);
    s.favour(null);
    remove(s, s.b, s.c, s.d, s.a);
    s.await("the others stop", () -> s.sites.stream().filter(Site::isUp).count() == 1);
    s.restart(s.e);
    s.saveEverywhere();
    assertThat(s.invariants.members().voters()).containsExactly("e");
    assertThat(s.e.synced.holds(saved)).isTrue();
  }

  @Test
  void aLearnerCountsForNoCommitAndIsNotPromotedWhileItIsBehind() {
    var s = Script.withSpares(3);
    change(s, members -> members.with("d", "d"));
    assertThat(s.change(s.a, members -> members.promoting("d"))).isFalse();
    s.d.start();
    s.saveEverywhere();
    s.starve(s.b, s.c);
    EntryId id = s.propose(s.a);
    s.pass(300);
    assertThat(s.d.synced.holds(id)).isTrue();
    assertThat(s.isCommitted(id)).isFalse();
  }

  @Test
  void onceTheDeadOneOfThreeIsRemovedASecondCanRestart() {
    var s = new Script(3);
    s.c.kill();
    remove(s, s.c);
    s.restart(s.b);
    EntryId saved = s.saveEverywhere();
    assertThat(s.b.synced.holds(saved)).isTrue();
    s.c.start();
    s.await("it stops", () -> !s.c.isUp());
  }

  /**
   * With the new majority alone, a and b could go on while c and d, and an old b, elect another.
   */
  @Test
  void fourBecomeThreeOnlyOnceThreeKnowOfIt() {
    var s = Script.withSpares(3);
    add(s, s.d);
    s.starve(s.c, s.d);
    assertThat(s.change(s.a, members -> members.without("d"))).isTrue();
    EntryId id = s.propose(s.a);
    s.pass(300);
    assertThat(s.b.synced.holds(id)).isTrue();
    assertThat(s.isCommitted(id)).isFalse();
    assertThat(s.change(s.a, members -> members.without("c"))).isFalse();
  }

  @Test
  void anOldDiskWhosePeersAreAllGoneIsFoundAndCatchesUp() {
    var s = Script.withSpares(3);
    Map<String, byte[]> old = s.c.backUp();
    add(s, s.d, s.e);
    s.favour(null);
    remove(s, s.b, s.a);
    s.await("both stop", () -> !s.a.isUp() && !s.b.isUp());
    EntryId saved = s.saveEverywhere();
    s.c.swapDisk(old);
    s.c.start();
    s.saveEverywhere();
    assertThat(s.c.synced.holds(saved)).isTrue();
  }

  /** The two may have held an election that it has forgotten, and that the learner never saw. */
  @Test
  void anOldDiskThatIsToldItIsTheOnlyVoterWaitsForTheLastToLeave() {
    var s = Script.withSpares(3);
    s.d.start();
    change(s, members -> members.with("d", "d"));
    s.saveEverywhere();
    Map<String, byte[]> old = s.a.backUp();
    remove(s, s.c, s.b);
    s.await("both stop", () -> !s.b.isUp() && !s.c.isUp());
    s.saveEverywhere();
    s.a.swapDisk(old);
    s.a.start();
    s.pass(3000);
    assertThat(s.a.raft.status().waitingFor()).contains("b (");
  }

  /** Its only peer of that time lacks an entry that it saved with the third. */
  @Test
  void anOldDiskWaitsForAVoterThatItNeverKnew() {
    var s = Script.withSpares(1);
    add(s, s.b);
    s.saveEverywhere();
    Map<String, byte[]> old = s.b.backUp();
    add(s, s.c);
    s.saveEverywhere();
    Wires.Cut cut = s.isolate(s.a);
    s.elect(s.c);
    EntryId saved = s.awaitProgress(List.of(s.b, s.c));
    s.c.kill();
    cut.lift();
    s.favour(null);
    s.b.swapDisk(old);
    s.b.start();
    s.pass(5000);
    s.c.start();
    s.saveEverywhere();
    assertThat(s.a.synced.holds(saved)).isTrue();
  }

  @Test
  void aDiskFromWhenItWasAloneCatchesUpIfItIsReached() {
    var s = Script.withSpares(1);
    Map<String, byte[]> old = s.a.backUp();
    add(s, s.b, s.c);
    EntryId saved = s.saveEverywhere();
    s.favour(null);
    s.a.swapDisk(old);
    s.a.start();
    s.saveEverywhere();
    assertThat(s.a.synced.holds(saved)).isTrue();
  }

  @Test
  void ifItIsReachedOnlyOnceItLeadsItStopsAndTheOthersGoOn() {
    var s = Script.withSpares(1);
    Map<String, byte[]> old = s.a.backUp();
    add(s, s.b, s.c);
    s.favour(null);
    Wires.Cut cut = s.isolate(s.a);
    s.a.foreign = true;
    s.a.swapDisk(old);
    s.awaitProgress(List.of(s.b, s.c));
    s.a.start();
    s.await("it leads", s.a::leads);
    cut.lift();
    s.wires.drop((_, to, message) -> to == s.a && message instanceof Message.InTerm);
    assertThatThrownBy(() -> s.pass(1000))
        .hasMessageContaining("when this origin was the only one");
    s.a.kill();
    s.saveEverywhere();
  }

  @Test
  void aDiskFromBeforeItsLearnerVotedWaitsIfItIsToldToJoin() {
    var s = Script.withSpares(1);
    change(s, members -> members.with("b", "b"));
    Map<String, byte[]> old = s.a.backUp();
    add(s, s.b, s.c);
    s.isolate(s.a);
    s.a.swapDisk(old);
    s.a.joins = true;
    s.a.start();
    s.pass(3000);
    assertThat(s.a.raft.status().waitingFor()).contains("b (");
  }
}
