package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Solo.B;
import static io.tidemark.consensus.raft.Solo.C;
import static io.tidemark.consensus.raft.Solo.append;
import static io.tidemark.consensus.raft.Solo.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.raft.Message.Ack;
import io.tidemark.consensus.raft.Message.Append;
import io.tidemark.consensus.raft.Message.AskVote;
import io.tidemark.consensus.raft.Message.Heartbeat;
import io.tidemark.consensus.raft.Message.Piece;
import io.tidemark.consensus.raft.Message.Reject;
import io.tidemark.consensus.raft.Message.TakeOver;
import io.tidemark.core.codec.Rope;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplicationScriptsTest {
  /** Leads the term after its last entry's. */
  private static Solo leader(long... terms) {
    var solo = new Solo(terms);
    long term = solo.raft.term();
    solo.hear(B, new TakeOver(term, solo.raft.self().log.last())).sync();
    return solo.hear(B, Solo.vote(term + 1, solo.said(AskVote.class).getFirst().round())).sync();
  }

  private static Ack ack(Solo leader, long synced) {
    return new Ack(leader.raft.term(), leader.raft.self().round(), synced, synced);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDenseRunsLastCommitIsToldAtTheNextTickUnlessAFollowerAwaitsIt(boolean awaited) {
    var s = new Script(3);
    s.wires.delayMicros = 100;
    s.sites.forEach(site -> site.syncMicros = 100);
    int[] told = {0};
    EntryId last = null;
    for (int entry = 0; entry < 40; entry++) {
      if (entry == 20) {
        s.wires.drop((_, _, message) -> message instanceof Message.Commit && ++told[0] < 0);
      }
      last = s.propose(s.a);
      if (awaited) {
        s.a.raft.tellAtOnce();
      }
      s.pass(1);
    }
    assertThat(told[0]).isEqualTo(awaited ? 2 * 20 : 0);
    s.pass(14);
    assertThat(s.b.raft.self().commit()).isEqualTo(last.index());
  }

  @Test
  void onlyTheLeaderTakesEntriesAndOnlyAMajorityCommitsThem() {
    var s = new Script(5);
    assertThat(s.propose(s.b)).isNull();
    s.starve(s.d, s.e);
    Wires.Cut third = s.starve(s.c);
    EntryId id = s.propose(s.a);
    s.pass(300);
    assertThat(s.isCommitted(id)).isFalse();
    third.lift();
    s.await("the lost append is sent again", () -> s.isCommitted(id));
  }

  @Test
  void theFollowersDisksCommitWithoutTheLeaders() {
    var s = new Script(3);
    s.a.hangDisk(true);
    EntryId id = s.propose(s.a);
    s.pass(10);
    assertThat(s.a.applied).isEqualTo(id);
    assertThat(s.a.synced.holds(id)).isFalse();
    s.restart(s.a);
    s.a.hangDisk(false);
    s.elect(s.b);
    s.saveEverywhere();
    assertThat(s.a.synced.holds(id)).isTrue();
  }

  @Test
  void allThatGathersDuringOneSyncSharesTheNext() {
    var follower = new Solo(1).hear(B, append(1, -1, id(1, 0), 1));
    DiskWrite first = follower.raft.nextWrite();
    follower.hear(B, append(1, -1, id(1, 1), 1)).hear(B, append(1, -1, id(1, 2), 1));
    assertThat(follower.raft.nextWrite()).isNull();
    follower.finish(first);
    assertThat(follower.sync().said(Ack.class)).extracting(Ack::synced).containsExactly(0L, 1L, 3L);
  }

  /** The Raft paper's figure 8. */
  @Test
  void anEarlierTermsEntryIsCommittedOnlyByOneOfThisTerm() {
    Solo leader = leader(1, 2);
    assertThat(leader.hear(B, ack(leader, 1)).hear(C, ack(leader, 1)).commit()).isEqualTo(-1);
    assertThat(leader.hear(B, ack(leader, 2)).commit()).isEqualTo(2);
  }

  /** The followers of the paper's figure 7: entries missing, extra, or both. */
  @ParameterizedTest
  @ValueSource(
      strings = {"111445566", "1114", "11144556666", "111445566677", "1114444", "11122233333", ""})
  void aLeaderRepairsAnyLogWithARejectionForEachTermAtMost(String log) {
    Solo leader = leader(1, 1, 1, 4, 4, 5, 5, 6, 6, 8);
    var follower = new Solo(log.chars().mapToLong(digit -> digit - '0').toArray());
    int rejections = 0;
    for (int trips = 0; trips < 10; trips++) {
      leader.said(Append.class).forEach(append -> follower.hear(B, append));
      for (Message reply : follower.sync().said(Message.class)) {
        rejections += reply instanceof Reject ? 1 : 0;
        leader.hear(B, reply);
      }
    }
    assertThat(follower.terms()).isEqualTo(leader.terms());
    assertThat(leader.commit()).isEqualTo(10);
    assertThat(rejections).isBetween(1, 3);
  }

  @Test
  void aDeposedLeadersUncommittedEntriesAreReplaced() {
    var s = new Script(3);
    Wires.Cut cut = s.isolate(s.a);
    List<EntryId> lost = List.of(s.propose(s.a), s.propose(s.a), s.propose(s.a));
    s.elect(s.b);
    s.save();
    cut.lift();
    s.saveEverywhere();
    assertThat(lost).noneMatch(Script.log(s.a)::has).noneMatch(s::isCommitted);
  }

  @Test
  void anAppendThatComesLateOrTwiceCutsNothing() {
    var follower = new Solo(1).hear(B, append(2, -1, id(1, 0), 2, 2, 2));
    follower.hear(B, append(2, -1, id(1, 0), 2));
    assertThat(follower.terms()).containsExactly(1, 2, 2, 2);
  }

  @Test
  void anAppendThatIsSentAgainLongerIsStoredWholeAndAcknowledgedOnlyOnceSynced() {
    var follower = new Solo(1).hear(B, append(1, -1, id(1, 0), 1));
    follower.hear(B, append(1, -1, id(1, 0), 1, 1, 1)).hear(B, new Heartbeat(1, 1, -1, 3, 0));
    assertThat(follower.said(Ack.class)).allMatch(ack -> ack.synced() == 0).isNotEmpty();
    assertThat(follower.sync().said(Ack.class)).containsExactly(new Ack(1, 1, 3, 3));
  }

  @Test
  void entriesThatAreSyncedAfterAVoteAreNotAcknowledgedToTheOldLeader() {
    var follower = new Solo(1).hear(B, append(1, -1, id(1, 0), 1));
    DiskWrite underWay = follower.raft.nextWrite();
    follower.said(Ack.class);
    follower.hear(C, new AskVote(2, 1, id(1, 1))).finish(underWay);
    assertThat(follower.sync().said(Message.class)).containsExactly(Solo.vote(2, 1));
  }

  @Test
  void aSyncCountsForNothingThatWasReplacedAndPutBackMeanwhile() {
    var follower = new Solo(1).hear(B, append(1, -1, id(1, 0), 1, 1));
    DiskWrite first = follower.raft.nextWrite();
    follower.hear(C, append(2, -1, id(1, 0), 2)).hear(B, append(3, -1, id(1, 0), 1, 1, 3));
    follower.finish(first);
    follower.finish(follower.raft.nextWrite());
    assertThat(follower.said(Ack.class)).allMatch(ack -> ack.synced() <= 0);
    assertThat(follower.sync().said(Ack.class)).containsExactly(new Ack(3, 1, 3, 3));
  }

  @Test
  void aFollowerCommitsOnlyWhatItKnowsToBeTheLeadersAndNeverGoesBack() {
    var follower = new Solo(1, 1, 1).hear(B, new Heartbeat(2, 1, 2, 2, 0));
    assertThat(follower.commit()).isEqualTo(-1);
    assertThat(follower.hear(B, append(2, 2, id(1, 0))).commit()).isEqualTo(0);
    assertThat(follower.hear(B, append(2, 2, id(1, 0), 2, 2)).commit()).isEqualTo(2);
    assertThat(follower.hear(B, new Heartbeat(2, 1, 0, 2, 0)).commit()).isEqualTo(2);
  }

  @Test
  void aRejectionOrAcknowledgementThatComesLateSendsNobodyBack() {
    Solo leader = leader(1, 1);
    var reject = new Reject(2, 0, id(1, 0));
    leader.said(Append.class);
    assertThat(leader.hear(B, reject).said(Append.class)).hasSize(1);
    leader.hear(B, ack(leader, 2)).hear(B, reject).hear(B, ack(leader, 0));
    assertThat(leader.said(Append.class)).isEmpty();
    assertThat(leader.commit()).isEqualTo(2);
  }

  @Test
  void aSilentFollowerIsSentOneWindowAndTheRestOnceItAnswers() {
    var s = new Script(3);
    long before = Script.log(s.c).lastIndex();
    Wires.Cut mute = s.wires.drop((from, _, message) -> from == s.c && message instanceof Ack);
    for (int i = 0; i < 30; i++) {
      s.save();
    }
    assertThat(Script.log(s.c).lastIndex() - before).as("8 KiB of entries").isEqualTo(8);
    mute.lift();
    s.saveEverywhere();
    assertThat(s.c.events).doesNotContain(Event.REJECTED_AN_APPEND);
  }

  @Test
  void aLeaderBoundsWhatIsUncommitted() {
    var s = new Script(3);
    Wires.Cut cut = s.starve(s.b, s.c);
    int taken = 0;
    while (s.propose(s.a) != null) {
      taken++;
    }
    assertThat(taken).isBetween(4000, 4096);
    cut.lift();
    s.saveEverywhere();
  }

  @Test
  void aFollowerALittleBehindGetsEntriesAndOneFarBehindASnapshot() {
    var s = new Script(3, 16 << 10);
    for (int missed : new int[] {12, 60}) {
      Wires.Cut cut = s.isolate(s.c);
      for (int i = 0; i < missed; i++) {
        s.save();
      }
      cut.lift();
      s.saveEverywhere();
      assertThat(s.c.events.contains(Event.INSTALLED_SNAPSHOT)).isEqualTo(missed == 60);
    }
    s.restart(s.c);
    s.a.kill();
    s.a.start();
    s.elect(s.c);
    s.saveEverywhere();
  }

  @Test
  void aFollowerThatCanTakeNoSnapshotGoesOnFromTheLeaders() {
    var s = new Script(3, 8 << 10);
    s.sizes = s.sizes.fittedToHeap(256 << 10);
    s.restart(s.c);
    s.saveEverywhere();
    s.c.refusesSnapshots = true;
    for (int i = 0; i < 100; i++) {
      s.save();
    }
    s.saveEverywhere();
    assertThat(s.c.events)
        .containsSubsequence(Event.IGNORED_AN_APPEND_WHEN_CROWDED, Event.INSTALLED_SNAPSHOT);
  }

  @Test
  void aSnapshotThatLosesAPieceIsSentAgain() {
    var s = new Script(3, 8 << 10);
    s.c.kill();
    for (int i = 0; i < 40; i++) {
      s.save();
    }
    Wires.Cut cut =
        s.wires.drop((_, _, message) -> message instanceof Piece piece && piece.offset() == 0);
    s.c.start();
    s.await("two tries", () -> s.a.events.stream().filter(Event.SENT_SNAPSHOT::equals).count() > 1);
    cut.lift();
    s.saveEverywhere();
    assertThat(s.c.events).containsOnlyOnce(Event.INSTALLED_SNAPSHOT);
  }

  @Test
  void aSnapshotThatTheLogPassesThroughOnlyCommits() {
    var follower =
        new Solo(1, 1, 1, 1).hear(B, Solo.piece(1, id(1, 2), 1, 0, Rope.of(new byte[1])));
    assertThat(follower.terms()).hasSize(4);
    assertThat(follower.commit()).isEqualTo(2);
  }

  @Test
  void anyOtherSnapshotReplacesTheLogAndIsAcknowledgedOnceSynced() {
    var follower = new Solo(1, 1, 1, 1);
    follower.hear(B, Solo.piece(2, id(2, 2), 2, 0, Rope.of(new byte[] {5})));
    follower
        .hear(B, Solo.piece(2, id(2, 2), 2, 1, Rope.of(new byte[] {6})))
        .hear(B, append(2, 2, id(2, 2), 2));
    assertThat(follower.terms()).containsExactly(2);
    assertThat(follower.said(Ack.class)).isEmpty();
    assertThat(follower.raft.nextCommitted())
        .matches(next ->
            next instanceof Committed.Jump jump
                && Arrays.equals(jump.snapshot().state().toBytes(), new byte[] {5, 6}));
    assertThat(follower.sync().said(Ack.class)).extracting(Ack::synced).containsExactly(2L, 3L);
    follower.hear(B, append(2, 2, id(1, 0), 1));
    assertThat(follower.said(Reject.class))
        .as("an append from before it")
        .containsExactly(new Reject(2, 0, id(2, 2)));
  }

  @Test
  void whatALeaderForgotInAnOutageDoesNotReturnWithItsRestart() {
    var s = new Script(3);
    s.b.kill();
    s.c.kill();
    EntryId id = s.propose(s.a);
    s.pass(10_000);
    s.a.kill();
    s.a.start();
    s.b.start();
    s.c.start();
    s.saveEverywhere();
    assertThat(s.isCommitted(id)).isFalse();
  }

  @Test
  @ExpectedToFail("a follower that came back with an old disk may have helped to commit it")
  void norDoesWhatItTookJustBeforeItDiedToo() {
    var s = new Script(3);
    s.b.kill();
    s.c.kill();
    EntryId id = s.propose(s.a);
    s.pass(100);
    s.a.kill();
    s.pass(10_000);
    s.a.start();
    s.b.start();
    s.c.start();
    s.saveEverywhere();
    assertThat(s.isCommitted(id)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerForgetsWhatItsLeaderNeverCommitted(boolean killed) {
    var s = new Script(3);
    s.c.kill();
    Wires.Cut unheard = s.wires.drop((from, _, _) -> from.equals(s.b));
    EntryId id = s.propose(s.a);
    s.pass(50);
    assertThat(s.b.hasSynced(id)).isTrue();
    Runnable stop = killed ? s.b::kill : s.b::pause;
    Runnable goOn = killed ? s.b::start : s.b::resume;
    stop.run();
    s.pass(10_000);
    unheard.lift();
    s.favour(s.b);
    goOn.run();
    s.c.start();
    s.saveEverywhere();
    assertThat(s.isCommitted(id)).isFalse();
  }

  @Test
  void norDoFrozenFollowersKeepWhatWaitedForThem() {
    var s = new Script(3);
    s.b.pause();
    s.c.pause();
    EntryId id = s.propose(s.a);
    s.pass(10_000);
    s.favour(s.b);
    s.b.resume();
    s.c.resume();
    s.saveEverywhere();
    assertThat(s.isCommitted(id)).isFalse();
  }

  @Test
  void whatALeaderTookAsAnOutageBeganIsNotCommittedAfterIt() {
    var s = new Script(3);
    s.b.kill();
    s.c.kill();
    EntryId id = s.propose(s.a);
    s.pass(10_000);
    s.b.start();
    s.c.start();
    s.saveEverywhere();
    assertThat(s.isCommitted(id)).isFalse();
  }
}
