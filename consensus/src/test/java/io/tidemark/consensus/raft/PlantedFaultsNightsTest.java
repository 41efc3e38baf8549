package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * The seeds are worth something only if they catch faults: each of these must break an invariant.
 */
@EnabledIfSystemProperty(named = "long", matches = "true")
class PlantedFaultsNightsTest {
  private static final String TAKES_ENTRIES =
      "matched = Math.max(matched, self.take(previous, append.entries()));";

  static List<Plant> plants() {
    return List.of(
        new Plant("Ratis: an append that starts like an earlier one is acknowledged whole")
            .edit(
                "raft/RaftFollower",
                TAKES_ENTRIES,
                """
                long index = previous.index();
                if (!append.entries().isEmpty() && index < matched) {
                  long end = index + append.entries().size();
                  if (end > log.lastIndex()) {
                    self.send(leader, new Ack(self.term(), round, matched, end));
                    return;
                  }
                }
                $0
                """),
        new Plant("Ratis: entries that are sent again are acknowledged from memory")
            .edit(
                "raft/RaftFollower",
                TAKES_ENTRIES,
                """
                long end = previous.index() + append.entries().size();
                if (end > previous.index() && end <= matched) {
                  self.send(leader, new Ack(self.term(), round, matched, end));
                }
                $0
                """),
        new Plant("Ratis: a vote comes between checking an append and storing it")
            .edit("raft/RaftFollower", "final String leader;", "$0 long term;")
            .edit("raft/RaftFollower", "this.leader = leader;", "$0 this.term = self.term();")
            .edit("raft/RaftFollower", "new Ack(self.term(),", "new Ack(term,")
            .edit("raft/Raft", "private long applied = -1;", "$0 RaftFollower checked;")
            .edit(
                "raft/Raft",
                "role = next;",
                "$0 checked = next instanceof RaftFollower f ? f : null;")
            .edit(
                "raft/Raft",
                "if (message.term() < self.term()) {",
                """
                if (role == null && checked != null && checked.term == message.term()
                    && checked.term < self.term() && message instanceof Message.Append append
                    && append.previous().equals(self.log.last())) {
                  checked.onMessage(append);
                  return;
                }
                $0
                """)
            .edit(
                "raft/Raft",
                "if (election.flush()) {",
                "if (role == null && checked != null) { checked.flush(); } $0"),
        new Plant("an earlier term's entry is committed by count")
            .edit("raft/Leader", "if (held < first) {", "if (false) {"),
        new Plant("no floor")
            .edit("raft/SafeStart", "started = true; floor = best;", "started = true;"),
        new Plant("a vote is cast before it is synced")
            .edit(
                "raft/Election",
                "boolean flush() { if (!self.storage.isBallotSynced()) {",
                "boolean flush() { if (false) {"),
        new Plant("a leader counts its own entries before they are synced")
            .edit(
                "raft/Leader",
                "follower == null ? self.storage.synced()",
                "follower == null ? log.lastIndex()"),
        new Plant("a sync counts for entries that replaced those that it wrote")
            .edit("raft/Storage", "writingThrough = Math.min(writingThrough, index);", ""),
        new Plant("a follower commits entries that it has not matched")
            .edit(
                "raft/RaftFollower",
                "Math.min(leaderCommit, matched)",
                "Math.min(leaderCommit, log.lastIndex())"),
        new Plant("what a killed process wrote is trusted without a sync")
            .edit("journal/JournalFiles", "segment.sync(); bytes =", "bytes =")
            .edit("journal/Journal", "segments.confirm();", ""),
        new Plant("a new segment's name is not synced")
            .edit("journal/JournalFiles", "disk.sync();", "disk.list();"),
        new Plant("a member keeps its vote after a start")
            .edit(
                "raft/SafeStart",
                "Ballot.NOBODY",
                "term == self.term() ? self.storage.ballot().vote() : null"),
        new Plant("an answer from another history counts")
            .edit("raft/PeerAnswers", "isForked(peer) ? null : ofThisLog(peer)", "ofThisLog(peer)")
            .edit("raft/SafeStart", "answers.showUndecidedFork(newest)", "false"),
        new Plant("one peer of another history outvotes a member")
            .edit(
                "raft/SafeStart",
                "self.members().isMajority(peer -> answers.isForked(peer) && answers.hasStarted(peer))",
                "self.peers().stream().anyMatch(answers::isForked)"),
        new Plant("a leader's epoch follows from its term")
            .edit("raft/Leader", "self.random.nextLong(1, Long.MAX_VALUE)", "self.term()"),
        new Plant("a change of voters needs only the new majority")
            .edit("raft/Members", "&& (!joint || isMajority(earlierVoters, agrees))", ""),
        new Plant("a change begins before the last is committed")
            .edit("raft/Leader", "&& !now.joint() && self.hasCommittedMembers()", ""),
        new Plant("members outlast the entry that named them")
            .edit("raft/RaftLog", "members.tailMap(index, false).clear();", ""),
        new Plant("promises from different rounds are counted together")
            .edit("raft/Leader", "followers.values().forEach(Progress::onNewRound);", "")
            .edit("raft/Self", "round++;", "")
            .edit("raft/Election", "votes.retainAll(Set.of(self.name));", ""));
  }

  @ParameterizedTest
  @MethodSource("plants")
  void theSeedsCatch(Plant plant, @TempDir Path folder) throws Exception {
    LongFunction<Map<String, Long>> storm = plant.grow(folder);
    var caught =
        LongStream.range(0, 100_000)
            .mapToObj(seed -> brokenInvariant(storm, seed))
            .filter(Objects::nonNull)
            .findFirst();
    assertThat(caught).isPresent();
    System.out.println(plant + " -> " + caught.orElseThrow());
  }

  /** The seeds do not reach this one. */
  @Test
  void aScriptCatchesAStartThatHearsOnlyTheVotersOnItsOwnDisk(@TempDir Path folder)
      throws Exception {
    Class<?> scripts =
        new Plant("own voters")
            .edit(
                "raft/PeerAnswers",
                "members = answer.members();",
                "members = members.voters().isEmpty() ? answer.members() : members;")
            .load(MembersScriptsTest.class, folder);
    var script = scripts.getDeclaredMethod("anOldDiskWaitsForAVoterThatItNeverKnew");
    assertThatThrownBy(
            () -> ReflectionSupport.invokeMethod(script, ReflectionSupport.newInstance(scripts)))
        .hasStackTraceContaining(Invariants.Broken.class.getName());
  }

  /** A crash or a stall does not count. */
  private static String brokenInvariant(LongFunction<?> storm, long seed) {
    try {
      var _ = storm.apply(seed);
      return null;
    } catch (AssertionError | RuntimeException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      boolean broken = cause.getClass().getName().equals(Invariants.Broken.class.getName());
      return broken ? cause.getMessage() + " in seed " + seed : null;
    }
  }
}
