package io.tidemark.origin.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Env;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EntryBatcherTest implements EntryBatcher.Log {
  private static final Duration COMMIT = Duration.ofMillis(1);
  private static final Duration MOMENT = Duration.ofNanos(300_000);
  private static final Duration WRITERS_GAP = Duration.ofMillis(5);
  private static final Outcome DONE = new Outcome.Answered(0, new byte[0]);

  private final Simulation sim = new Simulation(1);
  private final Env env = sim.host("leader").env();
  private final EntryBatcher proposer =
      new EntryBatcher(env, this, new LeaderClock(env.clock(), () -> 1, () -> new long[0]), 1);
  private final List<Entry> entries = new ArrayList<>();
  private boolean leads = true;
  private boolean commits = true;
  private long seq;

  @Override
  public boolean isLeader() {
    return leads;
  }

  @Override
  public EntryId append(byte[] bytes) {
    var id = new EntryId(1, entries.size());
    Entry entry = Decoder.whole(bytes, Entry::decode);
    entries.add(entry);
    if (commits) {
      var outcomes = Collections.nCopies(entry.proposals().size(), DONE);
      env.loop().schedule(COMMIT, () -> proposer.onApplied(id, outcomes));
    }
    return id;
  }

  @Override
  public UUID offer() {
    return null;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  private CompletableFuture<Outcome> write(int bytes) {
    var write = Write.of(List.of(Change.put("k", Map.of("t", "x".repeat(bytes)))));
    var claim = new IdempotencyKey.Numbered("w", ++seq, 0);
    return proposer.submit(new Proposal.Save(claim, List.of(write), false, List.of()));
  }

  @Test
  void aLoneCallerThatAwaitsEachAnswerNeverWaitsForTheBeat() {
    long start = sim.nanos();
    for (int i = 0; i < 100; i++) {
      sim.await(write(10), Duration.ofSeconds(1));
    }
    assertThat(sim.nanos() - start).isLessThan(150 * COMMIT.toNanos());
  }

  @Test
  void aSteadyStreamLeavesOnEverySecondBeatInOrderAndNothingWaitsLonger() {
    var waits = new ArrayList<Long>();
    for (int i = 0; i < 2000; i++) {
      long at = sim.nanos();
      write(10).thenRun(() -> waits.add(sim.nanos() - at));
      sim.runFor(Duration.ofNanos(500_000));
    }
    sim.runFor(Duration.ofMillis(10));

    assertThat((long) entries.size())
        .isLessThan(
            Duration.ofSeconds(1).dividedBy(EntryBatcher.BEAT) / 2 + EntryBatcher.BURST + 2);
    long limit = EntryBatcher.BEAT.multipliedBy(2).plus(COMMIT).toNanos() + 500_000;
    assertThat(waits).hasSize(2000).allMatch(nanos -> nanos <= limit);
    assertThat(entries.stream().flatMap(entry -> entry.proposals().stream()))
        .map(save -> ((IdempotencyKey.Numbered) ((Proposal.Save) save).claim()).seq())
        .isSorted();
  }

  @Test
  void forAHostThatAsksForEveryMillisecondAStreamWaitsOnlyForItsCommits() {
    proposer.suit(1);
    var waits = new ArrayList<Long>();
    for (int i = 0; i < 2000; i++) {
      long at = sim.nanos();
      write(10).thenRun(() -> waits.add(sim.nanos() - at));
      sim.runFor(Duration.ofNanos(500_000));
    }
    sim.runFor(COMMIT.multipliedBy(2));

    assertThat(waits).hasSize(2000).allMatch(nanos -> nanos <= COMMIT.plus(MOMENT).toNanos());
  }

  private void writeTwoParts() {
    var write = Write.of(List.of(Change.delete("k")));
    var claim = new IdempotencyKey.Numbered("w", ++seq, 0);
    proposer.submit(new Proposal.Save(claim, List.of(write, write), true, List.of()));
  }

  private void tick() {
    var member = new Node("o1", Role.ORIGIN, "", "o1:1", "");
    proposer.submit(new Proposal.Beat(member, 1, 0, false, List.of()));
  }

  @Test
  void aFewWritesAfterAQuietSpellEachLeaveAtOnce() {
    for (int i = 1; i <= EntryBatcher.BURST; i++) {
      writeTwoParts();
      sim.runFor(MOMENT);
      assertThat(entries).hasSize(i);
    }
  }

  @Test
  void aWriterThatPacesItselfSoonWaitsNoMoreAfterACrowd() {
    for (int i = 0; i < 200; i++) {
      writeTwoParts();
      sim.runFor(i < 100 ? MOMENT : WRITERS_GAP);
    }
    for (int i = 0; i < 100; i++) {
      int before = entries.size();
      writeTwoParts();
      sim.runFor(MOMENT);
      assertThat(entries).hasSize(before + 1);
      sim.runFor(WRITERS_GAP.minus(MOMENT));
    }
  }

  @Test
  void ticksShareTheEntriesOfFlowingWritesAndGoAloneOnceThoseStop() {
    for (int i = 0; i < 20; i++) {
      writeTwoParts();
      sim.runFor(MOMENT);
      if (i > 0) {
        tick();
      }
      sim.runFor(WRITERS_GAP);
    }
    assertThat(entries).hasSize(20);
    sim.runFor(WRITERS_GAP.multipliedBy(2));
    assertThat(entries).hasSize(21);
    tick();
    sim.runFor(MOMENT);
    assertThat(entries).hasSize(22);
  }

  @Test
  void fullEntriesDoNotWaitForTheBeatButOnlyAFewAreInFlight() {
    commits = false;
    for (int i = 0; i < 20; i++) {
      write(EntryBatcher.ENTRY_BYTES);
    }
    sim.runFor(COMMIT);
    assertThat(entries).hasSize(6);

    proposer.onApplied(new EntryId(1, 0), List.of(DONE));
    assertThat(entries).hasSize(7);
  }

  /** A standby copies a batch as one write, since it knows its bookmarks only at its end. */
  @Test
  void anEntryOfSeveralWritesIsWithinTheLimitsOfOne() {
    for (int bytes : new int[] {10, 10, EntryBatcher.ENTRY_BYTES, 10, 100_000, 100_000, 100_000}) {
      write(bytes);
    }
    sim.runFor(EntryBatcher.BEAT.multipliedBy(10));

    assertThat(entries)
        .filteredOn(entry -> entry.proposals().size() > 1)
        .isNotEmpty()
        .map(entry -> entry.proposals().stream().mapToInt(Proposal::weight).sum())
        .allMatch(weight -> weight <= EntryBatcher.ENTRY_BYTES);
    assertThat(EntryBatcher.ENTRY_BYTES / Change.delete("k").size())
        .isLessThan(Limits.WRITE_CHANGES);
  }

  @Test
  void anotherLeadersEntryInThePlaceOfOursAnswersNobody() {
    commits = false;
    var answer = write(10);
    sim.runFor(COMMIT);
    proposer.onApplied(new EntryId(2, 0), List.of(DONE));

    assertThat(answer).isCompletedWithValue(Router.UNKNOWN);
  }

  @Test
  void aDeposedLeaderSaysWhichWritesMayBeSaved() {
    commits = false;
    var sent = write(10);
    sim.runFor(COMMIT);
    var queued = write(10);
    leads = false;
    proposer.onDeposed();

    assertThat(sent).isCompletedWithValue(Router.UNKNOWN);
    assertThat(((Outcome.Refused) queued.getNow(null)).reason())
        .isEqualTo(Outcome.Reason.NO_LEADER);
  }
}
