package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeedsTest {
  private static final long CLOCK = 7;
  private final TestLedger member = new TestLedger();

  private void prove(String feed, long nanos, String... newSources) {
    member.apply(new Proposal.Proof(feed, List.of(newSources), new Moment(Map.of(CLOCK, nanos))));
  }

  private static long lag(TestLedger of, long clock, long atNanos) {
    of.apply(
        new Proposal.Beat(
            new Node("o", Role.ORIGIN, "z", "", ""), clock, atNanos, false, List.of()));
    return of.ticks.getLast().feedLagNanos();
  }

  @Test
  void aTickCarriesTheGreatestLagWithRoomForDriftAndAnOlderProofChangesNothing() {
    assertThat(lag(member, CLOCK, 1000)).isZero();
    prove("a", 10_000, "a-0");
    prove("b", 15_000, "b-0");
    prove("a", 5_000);
    assertThat(lag(member, CLOCK, 20_000)).isBetween(10_010L, 10_020L);
    assertThat(lag(member, CLOCK + 1, 20_000)).isEqualTo(Tick.UNPROVED);
  }

  private void proveMany(String pattern, int count) {
    for (int i = 0; i < count; i++) {
      prove(pattern.formatted(i), 150, pattern.formatted(i));
    }
  }

  @Test
  void hundredsOfFilesAndOtherFeedsLeaveRoomForAConnector() {
    proveMany("feed.jsonl@%08x", 200);
    proveMany("topic-%d", 200);
    prove("a", 100, "a-0");
    assertThat(lag(member, CLOCK, 150)).isEqualTo(50);
  }

  @Test
  void aFeedPastTheCapLeavesStalenessUnknownUntilRoomIsMade() {
    proveMany("topic-%d", Feeds.CAP);
    assertThat(lag(member, CLOCK, 150)).isZero();
    prove("a", 100, "a-0");
    assertThat(lag(member, CLOCK, 150)).isEqualTo(Tick.UNPROVED);

    member.apply(new Proposal.Retire("topic-0"));
    member.apply(new Proposal.Retire(Feeds.REFUSED));
    prove("a", 100, "a-0");
    assertThat(lag(member, CLOCK, 150)).isEqualTo(50);
  }

  @Test
  void aFeedOutlastsASnapshotAndEndsWithItsLastSource() {
    prove("a", 100, "a-0", "a-1");
    var restored = new TestLedger();
    restored.ledger.restore(member.ledger.snapshot());
    restored.apply(new Proposal.Retire("a-0"));
    assertThat(lag(restored, CLOCK, 150)).isEqualTo(50);
    restored.apply(new Proposal.Retire("a-1"));
    assertThat(lag(restored, CLOCK, 150)).isZero();
  }

  @Test
  void aFeedThatIsNamedLikeAnothersSourceIsNotRetiredWithIt() {
    prove("a", 100, "a-0", "a-1");
    prove("a-0", 100, "a-0-0");
    member.apply(new Proposal.Retire("a-0"));
    member.apply(
        new Proposal.Save(
            new IdempotencyKey.Offsets("a-0", -1, 5, 0, ""), List.of(), false, List.of()));
    member.apply(new Proposal.Retire("a-0"));
    assertThat(member.ledger.feeds()).flatMap(Feeds.Feed::sources).containsExactly("a-1", "a-0-0");
  }

  @Test
  void aLogThatStartsFromAFormerOneAwaitsAProofOfEachFeed() {
    var first =
        new Proposal.Save(
            new IdempotencyKey.Offsets("a-0", -1, 5, 0, ""), List.of(), false, List.of());
    member.apply(first);
    prove("a", 100, "a-0");
    var restored = new TestLedger();
    restored.apply(new Proposal.StartRestore("id", TestLedger.LOG, member.ledger.cursors(1)));
    assertThat(lag(restored, CLOCK, 150)).isEqualTo(Tick.UNPROVED);
  }

  @Test
  void aProofThatWasOnItsWayDoesNotBringARetiredFeedBack() {
    prove("a", 100, "a-0");
    member.apply(new Proposal.Retire("a"));
    prove("a", 120);
    assertThat(member.ledger.feeds()).isEmpty();
  }
}
