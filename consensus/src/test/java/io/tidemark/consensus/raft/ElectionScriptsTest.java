package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Solo.B;
import static io.tidemark.consensus.raft.Solo.C;
import static io.tidemark.consensus.raft.Solo.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.raft.Message.AskVote;
import io.tidemark.consensus.raft.Message.Heartbeat;
import io.tidemark.consensus.raft.Message.PreVote;
import io.tidemark.consensus.raft.Message.PreVoteGranted;
import io.tidemark.consensus.raft.Message.Stale;
import io.tidemark.consensus.raft.Message.TakeOver;
import io.tidemark.consensus.raft.Message.Vote;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionScriptsTest {
  @Test
  void aLoneMemberElectsItselfAndCommitsOnItsOwnDisk() {
    var one = new Cluster(1, 1);
    Site only = one.sites.getFirst();
    only.start();
    one.awaitProgress(one.sites);
    only.hangDisk(true);
    EntryId id = one.propose(only);
    one.sim.runFor(Duration.ofSeconds(1));
    assertThat(one.isCommitted(id)).isFalse();
    only.hangDisk(false);
    one.await("the commit", () -> one.isCommitted(id));
  }

  @Test
  void threeOfFiveElectALeaderButTwoDoNotEvenBeginATerm() {
    var s = new Script(5);
    s.a.kill();
    s.b.kill();
    s.elect(s.c);
    s.save();
    long term = s.c.raft.term();
    s.c.kill();
    s.favour(null);
    s.pass(5000);
    assertThat(s.leader()).isNull();
    assertThat(s.d.raft.term()).isEqualTo(term);
  }

  @Test
  void eachSideOfAChangeOfLeaderSaysWhy() {
    var s = new Script(3);
    s.isolate(s.a);
    s.elect(s.b);
    s.pass(3000);
    assertThat(s.b.reasons).anyMatch(why -> why.matches("stood: a has been silent for \\d+ ms"));
    assertThat(s.a.reasons).anyMatch(why -> why.startsWith("lost quorum: b last answered"));
  }

  @Test
  void eachMemberCanLeadInTurn() {
    var s = new Script(3);
    for (Site next : new Site[] {s.b, s.c, s.a}) {
      Wires.Cut cut = s.isolate(s.leader());
      s.elect(next);
      cut.lift();
      assertThat(s.saveEverywhere().term()).isEqualTo(next.raft.term());
    }
  }

  /** The voter's log ends in term 2, at index 2. */
  @ParameterizedTest
  @CsvSource({"2,2,true", "2,3,true", "3,0,true", "2,1,false", "1,9,false"})
  void aVoteGoesOnlyToALogThatEndsNoEarlier(long term, long index, boolean granted) {
    var voter = new Solo(1, 2, 2);
    voter.hear(B, new PreVote(4, 1, id(term, index)));
    assertThat(voter.said(PreVoteGranted.class)).hasSize(granted ? 1 : 0);
    assertThat(voter.raft.term()).as("a poll changes no term").isEqualTo(2);
    voter.hear(B, new AskVote(4, 1, id(term, index))).sync();
    assertThat(voter.said(Vote.class)).hasSize(granted ? 1 : 0);
    assertThat(voter.raft.term()).isEqualTo(4);
  }

  @Test
  void thereIsOneVoteATermWhichIsCastOnceSyncedAndRepeatedOnRequest() {
    var voter = new Solo(1);
    voter.hear(B, new AskVote(2, 5, id(1, 0)));
    assertThat(voter.said(Vote.class)).isEmpty();
    assertThat(voter.sync().said(Vote.class)).containsExactly(Solo.vote(2, 5));
    assertThat(voter.hear(C, new AskVote(2, 6, id(1, 9))).sync().said(Vote.class)).isEmpty();
    assertThat(voter.hear(B, new AskVote(2, 7, id(1, 0))).said(Vote.class))
        .containsExactly(Solo.vote(2, 7));
    assertThat(voter.hear(C, new AskVote(3, 8, id(1, 0))).sync().said(Vote.class))
        .containsExactly(Solo.vote(3, 8));
  }

  @Test
  void whatComesFromAnEarlierTermIsToldSoAndChangesNothing() {
    var member = new Solo(1, 3);
    member.hear(B, Solo.append(2, 1, id(1, 0), 2));
    member.hear(B, new AskVote(2, 1, id(2, 9))).hear(B, new PreVote(3, 1, id(2, 9)));
    assertThat(member.said(Message.class))
        .containsExactly(new Stale(3), new Stale(3), new Stale(3));
    assertThat(member.terms()).containsExactly(1, 3);
    assertThat(member.commit()).isEqualTo(-1);
  }

  @Test
  void aCandidateWinsOnlyOnceItsOwnVoteIsSynced() {
    Solo candidate = candidate();
    AskVote ask = candidate.said(AskVote.class).getFirst();
    candidate.hear(B, Solo.vote(2, ask.round())).hear(C, Solo.vote(2, ask.round()));
    assertThat(candidate.raft.leader()).isNull();
    assertThat(candidate.sync().raft.leader()).isEqualTo("a");
    assertThat(candidate.terms()).as("a term begins with an entry").containsExactly(1, 2);
  }

  @Test
  void aCandidateConcedesToALeaderOfItsTermAndIgnoresLateVotes() {
    Solo candidate = candidate().sync();
    AskVote ask = candidate.said(AskVote.class).getFirst();
    candidate.hear(C, new Heartbeat(2, 1, -1, 0, 0)).hear(B, Solo.vote(2, ask.round()));
    assertThat(candidate.raft.leader()).isEqualTo("c");
  }

  @Test
  void aCandidateAndALeaderBothVoteInALaterTerm() {
    assertThat(candidate().hear(C, new AskVote(3, 1, id(1, 0))).sync().said(Vote.class)).hasSize(1);
    Solo leader = candidate().sync();
    leader.hear(B, Solo.vote(2, leader.said(AskVote.class).getFirst().round()));
    assertThat(leader.hear(C, new AskVote(3, 1, id(2, 1))).sync().said(Vote.class)).hasSize(1);
    assertThat(leader.raft.leader()).isNull();
  }

  private static Solo candidate() {
    return new Solo(1).hear(B, new TakeOver(1, id(1, 0)));
  }

  @Test
  void aSplitVoteIsSettledInALaterTerm() {
    var s = new Script(3);
    long term = s.a.raft.term();
    Wires.Cut slow = s.wires.hold((_, _, message) -> message instanceof PreVoteGranted);
    s.a.kill();
    s.favour(null);
    s.pass(900);
    slow.lift();
    s.await("both stand", () -> s.b.raft.term() > term && s.c.raft.term() > term);
    assertThat(s.b.events).contains(Event.STOOD);
    assertThat(s.c.events).contains(Event.STOOD);
    assertThat(s.saveEverywhere().term()).isEqualTo(term + 2);
  }

  @Test
  void aMemberThatWasCutOffOrPausedDeposesNobody() {
    var s = new Script(3);
    long term = s.a.raft.term();
    s.favour(null);
    Wires.Cut cut = s.isolate(s.c);
    s.pass(5000);
    cut.lift();
    s.b.pause();
    s.pass(400);
    s.b.resume();
    assertThat(s.saveEverywhere().term()).isEqualTo(term);
  }

  @Test
  void aMemberThatAloneCannotHearTheLeaderIsRefusedByTheOthers() {
    var s = new Script(3);
    long term = s.a.raft.term();
    s.favour(null);
    s.wires.drop((from, to, _) -> from == s.a && to == s.c);
    s.pass(5000);
    assertThat(s.save().term()).isEqualTo(term);
    assertThat(s.c.raft.term()).isEqualTo(term);
  }

  @Test
  void aLeaderStaysWithAMajorityAndStepsDownWithout() {
    var s = new Script(5);
    s.d.kill();
    s.e.kill();
    s.pass(3000);
    assertThat(s.a.leads()).isTrue();
    s.c.kill();
    s.pass(1500);
    assertThat(s.a.leads()).isFalse();
    assertThat(s.propose(s.a)).isNull();
  }

  @Test
  void aFailedCandidateWithALaterTermAndAShorterLogIsBroughtBack() {
    var s = new Script(3);
    Wires.Cut mute = s.wires.drop((from, _, _) -> from == s.c && s.c.raft.term() > s.a.raft.term());
    s.a.input(() -> s.a.raft.handOver("c"::equals));
    s.await("c stands", () -> s.c.raft.term() > s.a.raft.term());
    s.save();
    s.favour(null);
    mute.lift();
    s.saveEverywhere();
    assertThat(s.saveEverywhere().term()).isGreaterThan(2);
    assertThat(s.c.events).doesNotContain(Event.WON);
  }

  @Test
  void aHandOverKeepsEntriesInFlightAndTakesNoMore() {
    var s = new Script(3);
    EntryId inFlight = s.propose(s.a);
    s.a.input(() -> s.a.raft.handOver("c"::equals));
    assertThat(s.propose(s.a)).isNull();
    s.pass(30);
    assertThat(s.leader()).isSameAs(s.c);
    assertThat(s.isCommitted(inFlight)).isTrue();
    s.c.input(() -> s.c.raft.handOver("a"::equals));
    s.pass(30);
    assertThat(s.leader()).isSameAs(s.a);
  }

  @Test
  void aHandOverToADeadHeirIsGivenUpAndASecondRequestChangesNothing() {
    var s = new Script(3);
    long term = s.a.raft.term();
    s.c.kill();
    s.a.input(() -> s.a.raft.handOver("c"::equals));
    s.pass(200);
    s.a.input(() -> s.a.raft.handOver("b"::equals));
    s.pass(250);
    assertThat(s.a.events).contains(Event.GAVE_UP_HANDING_OVER);
    assertThat(s.save().term()).isEqualTo(term);
  }

  @Test
  void theLeadIsNotHandedToItselfOrToAMemberFarBehind() {
    var s = new Script(3);
    Wires.Cut cut = s.starve(s.c);
    for (int i = 0; i < 20; i++) {
      s.save();
    }
    s.a.input(() -> s.a.raft.handOver(name -> !name.equals("b")));
    assertThat(s.a.raft.isLeading()).isTrue();
    cut.lift();
    s.saveEverywhere();
    s.a.input(() -> s.a.raft.handOver("c"::equals));
    s.pass(30);
    assertThat(s.leader()).isSameAs(s.c);
  }

  @Test
  void anHeirThatLacksEntriesDoesNotStand() {
    assertThat(new Solo(1).hear(B, new TakeOver(1, id(1, 5))).raft.term()).isEqualTo(1);
  }
}
