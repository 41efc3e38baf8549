package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** All members have gone back to old disks, and a disk of the history that they gave up returns. */
class AbandonedHistoryScriptsTest {
  private static void give(List<Map<String, byte[]>> disks, Site... sites) {
    for (Site site : sites) {
      site.swapDisk(disks.get(site.rank));
      site.abandoned = true;
      site.start();
    }
  }

  /** It has not started, names the others, and catches up once the operator has emptied it. */
  private static void assertWaitsUntilEmptied(Script s, Site stray) {
    s.pass(3000);
    Map<String, byte[]> disk = stray.backUp();
    s.pass(3000);
    assertThat(stray.raft.isStarted()).isFalse();
    assertThat(stray.applied).isEqualTo(EntryId.NONE);
    assertThat(stray.raft.status().waitingFor()).contains("its log is of another history");
    assertThat(stray.backUp()).isNotEmpty().containsExactlyInAnyOrderEntriesOf(disk);
    EntryId reached = s.leader().applied;
    stray.swapDisk(Map.of());
    stray.start();
    s.await("it catches up", () -> Script.log(stray).holds(reached));
  }

  /** They are through their safe start, and need have no leader yet. */
  private static void restartAndAwait(Script s, List<Site> sites) {
    s.restart(sites.toArray(Site[]::new));
    s.await("they start", () -> sites.stream().allMatch(site -> site.raft.isStarted()));
  }

  /** So many wrong disks look just like as many right ones. */
  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "5, 1", "5, 2", "5, 3", "5, 4"})
  void ifAllRestartNoNumberOfDisksOutvotesAnother(int size, int wrong) {
    var s = new Script(size);
    var disks = s.abandon(3, 3);
    s.favour(null);
    s.sites.forEach(Site::start);
    EntryId saved = s.saveEverywhere();
    s.restart(s.sites.toArray(Site[]::new));
    List<Site> strays = s.sites.subList(size - wrong, size);
    give(disks, strays.toArray(Site[]::new));
    s.pass(5000);
    for (Site site : s.sites) {
      assertThat(site.raft.isStarted()).isFalse();
      assertThat(site.raft.status().waitingFor()).contains("its log is of another history");
    }

    strays.forEach(site -> site.swapDisk(Map.of()));
    strays.forEach(Site::start);
    s.saveEverywhere();
    assertThat(s.sites).allMatch(site -> site.synced.holds(saved));
  }

  /** With no restart both histories use the same term, and 40 writes reach a snapshot. */
  @CartesianTest
  void itWaitsToBeEmptiedAndNoWriteIsLost(
      @Values(ints = {3, 5}) int size,
      @Values(ints = {0, 3}) int itsRestarts,
      @Values(ints = {3, 40}) int itsWrites,
      @Values(ints = {1, 60}) int laterWrites,
      @Values(booleans = {false, true}) boolean allRestart) {
    var s = new Script(size, 16 << 10);
    var disks = s.abandon(itsRestarts, itsWrites);
    s.favour(null);
    s.sites.forEach(Site::start);
    EntryId saved = null;
    for (int i = 0; i < laterWrites; i++) {
      saved = s.saveEverywhere();
    }
    if (allRestart) {
      restartAndAwait(s, s.sites);
    }
    give(disks, s.c);
    s.await("the others have a leader", () -> s.leader() != null);
    s.save();
    assertWaitsUntilEmptied(s, s.c);
    s.saveEverywhere();
    assertThat(Script.log(s.c).holds(saved)).isTrue();
  }

  /** With no election after the copies, both histories have a leader in one term. */
  @CartesianTest
  void oneThatRanOnWhileTheOthersWentBackStopsAndHarmsNobody(
      @Values(ints = {0, 1, 3}) int elections,
      @Values(booleans = {false, true}) boolean itLed,
      @Values(booleans = {false, true}) boolean othersRestart) {
    var s = new Script(5, 16 << 10);
    s.sites.forEach(site -> site.foreign = true);
    var copies = s.sites.stream().map(Site::backUp).toList();
    for (int i = 0; i < elections; i++) {
      s.restart(s.sites.toArray(Site[]::new));
      s.elect(s.a);
    }
    write(s, 30);
    Site stray = itLed ? s.a : s.e;
    stray.pause();
    List<Site> others = s.sites.stream().filter(site -> site != stray).toList();
    give(copies, others.toArray(Site[]::new));
    s.favour(others.getFirst());
    s.await("the others have a leader", () -> others.getFirst().raft.isLeading());
    write(s, 5);
    EntryId saved = others.getFirst().applied;
    if (othersRestart) {
      restartAndAwait(s, others);
    }

    stray.resume();
    s.pass(5000);
    assertThat(stray.outvoted).contains("have gone on in a history");
    assertThat(others).allMatch(site -> Script.log(site).holds(saved));
    assertWaitsUntilEmptied(s, stray);
    assertThat(Script.log(stray).holds(saved)).isTrue();
    s.pass(2000);
    assertThat(others).noneMatch(site -> site.outvoted != null);
  }

  /** Freezes d in a history in which it has replaced a. The founders go on from older copies. */
  private static Script goBackBeforeAReplacement(
      int laterWrites, Consumer<Script> beforeGoingBack) {
    var s = Script.withSpares(3);
    var copies = s.sites.stream().map(Site::backUp).toList();
    MembersScriptsTest.add(s, s.d);
    s.favour(null);
    MembersScriptsTest.remove(s, s.a);
    s.await("a stops", () -> !s.a.isUp());
    s.saveEverywhere();
    write(s, 10);
    beforeGoingBack.accept(s);
    s.d.pause();
    s.sites.forEach(site -> site.foreign = true);
    List.of(s.b, s.c).forEach(Site::kill);
    s.pass(100);
    s.a.joins = false;
    give(copies, s.a, s.b, s.c);
    s.favour(s.b);
    s.await("the founders have a leader", () -> s.b.raft.isLeading());
    write(s, laterWrites);
    return s;
  }

  @CartesianTest
  void aRemovalInTheAbandonedHistoryStopsNobody(
      @Values(ints = {3, 60}) int laterWrites, @Values(booleans = {false, true}) boolean restarts) {
    Script s = goBackBeforeAReplacement(laterWrites, _ -> {});
    s.d.resume();
    if (restarts) {
      restartAndHearTheStrayFirst(s);
    }
    s.pass(3000);
    assertThat(s.a.isUp()).as("a runs").isTrue();
    if (restarts) {
      s.d.kill();
      s.pass(100);
      restartAndAwait(s, List.of(s.a));
    }
    long before = s.b.applied.index();
    write(s, 30);
    assertThat(s.a.applied.index()).isGreaterThan(before);
  }

  @Test
  void aMemberRestartsBesideOneThatRunsOnWithAbandonedMembers() {
    Script s = goBackBeforeAReplacement(3, _ -> {});
    s.d.resume();
    restartAndHearTheStrayFirst(s);
    s.await("a starts", () -> s.a.raft.isStarted());
  }

  /** Nothing tells them that theirs is not the abandoned history. */
  @Test
  void ifAllRestartBesideItTheyNameItAndStartOnceItIsStopped() {
    Script s = goBackBeforeAReplacement(3, _ -> {});
    s.d.resume();
    Wires.Cut apart = s.wires.drop((from, to, _) -> from != s.d && to != s.d);
    s.restart(s.a, s.b, s.c);
    s.pass(200);
    apart.lift();
    s.pass(3000);
    assertThat(s.b.raft.status().waitingFor()).startsWith("d (its log is of another history");
    s.d.kill();
    s.pass(100);
    restartAndAwait(s, List.of(s.a, s.b, s.c));
  }

  private static void restartAndHearTheStrayFirst(Script s) {
    Wires.Cut apart = s.isolate(s.a, s.d);
    s.restart(s.a);
    s.pass(200);
    apart.lift();
  }

  @Test
  void aDiskWithAbandonedMembersWaitsToBeEmptied() {
    var disk = new HashMap<String, byte[]>();
    Script s = goBackBeforeAReplacement(3, before -> disk.putAll(before.c.backUp()));
    s.d.kill();
    s.c.swapDisk(disk);
    s.c.start();
    s.c.joins = false;
    assertWaitsUntilEmptied(s, s.c);
  }

  /** Until then they look like four wrong disks that have lost touch with the right one. */
  @Test
  void fourOfFiveStartOnceTheStrayOneIsDeadAndTheyAreRestarted() {
    var s = new Script(5);
    var disks = s.abandon(3, 3);
    s.sites.forEach(Site::start);
    s.saveEverywhere();
    s.restart(s.a, s.b, s.c, s.d);
    give(disks, s.e);
    s.pass(1000);
    s.e.kill();
    s.pass(3000);
    assertThat(s.a.raft.status().waitingFor())
        .startsWith("e (its log is of another history")
        .contains("stop those and restart the others");
    s.restart(s.a, s.b, s.c, s.d);
    s.await("the four have a leader", () -> s.leader() != null);
  }

  private static void write(Script s, int count) {
    for (int i = 0; i < count; i++) {
      s.pass(20);
      s.sites.forEach(s::propose);
    }
    s.pass(20);
  }

  @Test
  void ofFiveItIsToldApartWhileAnotherIsDead() {
    var s = new Script(5);
    var disks = s.abandon(3, 3);
    s.sites.forEach(Site::start);
    s.saveEverywhere();
    s.e.kill();
    give(disks, s.c);
    s.await("the others have a leader", () -> s.leader() != null);
    s.save();
    assertWaitsUntilEmptied(s, s.c);
    s.saveEverywhere();
  }

  @Test
  void oneAgainstOneWaitForTheOperator() {
    var s = new Script(3);
    var disks = s.abandon(3, 3);
    s.starve(s.b);
    s.sites.forEach(Site::start);
    s.elect(s.a);
    EntryId saved = s.save();
    s.restart(s.a, s.b);
    give(disks, s.c);
    s.wires.heal();
    s.pass(5000);
    assertThat(s.leader()).isNull();
    assertThat(s.a.raft.status().waitingFor()).startsWith("c (its log is of another history");
    assertThat(s.c.raft.status().waitingFor()).startsWith("a (its log is of another history");

    s.c.swapDisk(Map.of());
    s.c.start();
    s.saveEverywhere();
    assertThat(s.c.synced.holds(saved)).isTrue();
  }

  @Test
  void twoSuchDisksDoNotOutvoteAMemberThatHasRunAllAlong() {
    var s = new Script(3);
    var disks = s.abandon(3, 3);
    s.sites.forEach(Site::start);
    EntryId saved = s.saveEverywhere();
    s.favour(null);
    give(disks, s.b, s.c);
    s.pass(5000);
    assertThat(s.leader()).isNull();
    assertThat(s.a.synced.holds(saved)).isTrue();
    assertThat(s.b.raft.status().waitingFor()).startsWith("a (its log is of another history");
  }

  @Test
  void havingStartedBeforeTheFirstWriteItStillGetsNoVote() {
    var s = new Script(3);
    var disks = s.abandon(3, 3);
    Wires.Cut noEntries = s.starve(s.b, s.c);
    s.sites.forEach(Site::start);
    s.elect(s.a);
    s.c.foreign = true;
    Wires.Cut unheard =
        s.wires.drop((from, _, message) -> from == s.c && !(message instanceof Message.Ask));
    give(disks, s.c);
    s.await("c starts", () -> s.c.raft.isStarted());
    Wires.Cut unanswered =
        s.wires.drop((_, to, message) ->
            to == s.c && (message instanceof Message.Answer || message instanceof Message.InLine));
    noEntries.lift();
    EntryId saved = s.save();

    s.favour(s.c);
    unheard.lift();
    s.pass(3000);
    assertThat(s.c.events).doesNotContain(Event.WON);

    s.favour(null);
    unanswered.lift();
    assertWaitsUntilEmptied(s, s.c);
    s.saveEverywhere();
    assertThat(s.c.synced.holds(saved)).isTrue();
  }

  @Test
  void aJournalWithoutEpochsIsTrustedOnlyWhileNoMajorityHasGoneOn() {
    var earlier = new Outline(Solo.id(1, 5), EntryId.NONE, EntryId.NONE);
    var first = new EntryId(2, 77, 6);
    var later = new Outline(new EntryId(2, 77, 7), first, first);
    assertThat(new Solo(later, earlier, 1, 1).raft.isStarted()).isTrue();
    assertThat(new Solo(later, later, 1, 1).raft.isOutdated()).isTrue();
  }

  @Test
  void aJournalWithoutEpochsIsToldFromAnotherOfTheSameTerms() {
    RaftLog ours = logWithoutEpochs((byte) 1);
    RaftLog theirs = logWithoutEpochs((byte) 2);
    var committed = new Outline(theirs.last(), theirs.last(), theirs.anchor(), theirs.samples());
    assertThat(committed.fitOf(ours)).isEqualTo(Outline.Fit.CONTRADICTS);
    assertThat(committed.fitOf(logWithoutEpochs((byte) 2))).isEqualTo(Outline.Fit.HOLDS);
  }

  @Test
  void aMemberWaitsBesideAPeerWhoseEntriesWithoutEpochsDiffer() {
    EntryId last = Solo.id(1, 0);
    var same = new Outline(last, EntryId.NONE, EntryId.NONE, logWithoutEpochs((byte) 1).samples());
    var other = new Outline(last, EntryId.NONE, EntryId.NONE, logWithoutEpochs((byte) 2).samples());
    var out = new Encoder();
    other.write(new FieldWriter(out));
    assertThat(Outline.read(new Decoder(out.toBytes()).fields())).isEqualTo(other);

    assertThat(new Solo(same, same, 1, 1).raft.isStarted()).isTrue();
    assertThat(new Solo(same, other, 1, 1).raft.status().waitingFor())
        .startsWith("c (its log is of another history");
  }

  private static RaftLog logWithoutEpochs(byte write) {
    var log = new RaftLog(Stored.EMPTY, Members.NONE);
    log.append(new LogEntry(1, new byte[] {write}));
    return log;
  }
}
