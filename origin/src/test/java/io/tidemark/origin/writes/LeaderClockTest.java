package io.tidemark.origin.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderClockTest implements Clock {
  private static final long DAYS = Duration.ofDays(3).toMillis();

  private Duration elapsed = Duration.ZERO;
  private long ownSkewMillis;

  @Override
  public long nanos() {
    return elapsed.toNanos();
  }

  @Override
  public long wallMillis() {
    return elapsed.toMillis() + ownSkewMillis;
  }

  @Test
  void timeRunsOnAfterALeaderWhoseClockWasAnHourAheadAndMeetsTheWallClockAgain() {
    var leader = leader(0, 0);
    long inherited = Duration.ofHours(1).toMillis();
    assertThat(leader.millis(inherited)).isEqualTo(inherited);

    elapsed = Duration.ofSeconds(10);
    long later = leader.millis(inherited);
    assertThat(later - inherited).isBetween(8000L, 10_000L);

    elapsed = Duration.ofHours(11);
    assertThat(leader.millis(later)).isEqualTo(elapsed.toMillis());
  }

  @Test
  void oneClockMovesNothingWhereverItIsAndHoweverManyAreHeard() {
    for (long skew : new long[] {DAYS, -DAYS}) {
      assertThat(tenSecondsUnder(skew, leader(0, 0))).isEqualTo(10_000);
      assertThat(tenSecondsUnder(skew, leader(0))).isEqualTo(10_000);
      assertThat(tenSecondsUnder(skew, leader())).isEqualTo(10_000);
      assertThat(tenSecondsUnder(0, leader(skew, 0))).isEqualTo(10_000);
      assertThat(tenSecondsUnder(0, leader(skew))).isEqualTo(10_000);
      assertThat(tenSecondsUnder(skew, new LeaderClock(this, () -> 1, () -> new long[0])))
          .isEqualTo(10_000);
    }
  }

  @Test
  void anOutageCountsOnceAMajorityOfClocksSaySo() {
    elapsed = Duration.ofDays(10);
    assertThat(leader(0).millis(1)).isEqualTo(elapsed.toMillis());
    assertThat(leader().millis(1)).isOne();
  }

  @Test
  void anOutageThatAMemberLivedThroughCountsBesideOneWrongClock() {
    for (long skew : new long[] {DAYS, -DAYS}) {
      elapsed = Duration.ofDays(100);
      long last = elapsed.toMillis();
      ownSkewMillis = 0;
      var leader = leader(0);
      leader.follow(last, last);
      ownSkewMillis = skew;
      elapsed = elapsed.plusSeconds(20);
      leader.follow(last + 9, last + 9); // An entry from before the outage is committed after it.
      assertThat(leader.millis(last + 9)).isBetween(last + 19_990, last + 20_000);
      assertThat(leader.isInDoubt()).isFalse();
    }
  }

  @Test
  void afterARestartTwoClocksThatDisagreeLeaveTheTimeInDoubt() {
    elapsed = Duration.ofDays(100);
    long last = elapsed.toMillis() - 20_000;
    var leader = leader(0);
    ownSkewMillis = -60_000;
    leader.follow(last, last);
    assertThat(leader.millis(last)).isEqualTo(last);
    assertThat(leader.isInDoubt()).isTrue();

    ownSkewMillis = 0;
    assertThat(leader.millis(last)).isEqualTo(elapsed.toMillis());
    assertThat(leader.isInDoubt()).isFalse();
  }

  @Test
  void clocksThatAreBehindDoNotShowThatAnOutageTookNoTime() {
    elapsed = Duration.ofDays(100);
    long last = elapsed.toMillis() - 45_000;
    for (long[] skews :
        new long[][] {{-DAYS, -2 * DAYS}, {-DAYS, -DAYS}, {-15_000, -30_000}, {-DAYS}}) {
      var leader = leader(skews);
      leader.follow(last, last);
      leader.takeOver(last, last);
      assertThat(leader.isInDoubt()).isTrue();
      assertThat(leader.sureMillis()).isZero();
    }
  }

  @Test
  void clocksThatDriftedALittleOrWereAllSetBackRaiseNoDoubt() {
    elapsed = Duration.ofDays(100);
    for (long last : new long[] {elapsed.toMillis() - 45_000, elapsed.toMillis() + DAYS}) {
      var leader = leader(-4000, 5000);
      leader.follow(last, last);
      leader.takeOver(last, last);
      assertThat(leader.isInDoubt()).isFalse();
    }
  }

  @Test
  void oneThatLivedThroughAnOutageNeverForgetsItAndEndsItsLeadersDoubt() {
    elapsed = Duration.ofDays(100);
    long ledger = elapsed.toMillis();
    var survivor = leader(-60_000);
    survivor.follow(ledger, ledger);
    elapsed = elapsed.plusSeconds(15);
    for (int second = 0; second < 200; second++) {
      elapsed = elapsed.plusSeconds(1);
      ledger += 1000;
      survivor.follow(ledger, ledger);
    }
    assertThat(survivor.sureMillis()).isEqualTo(elapsed.toMillis());

    var leader = leader(-60_000);
    assertThat(leader.millis(ledger)).isEqualTo(ledger);
    assertThat(leader.sureMillis()).isZero();
    leader.vouch(survivor.sureMillis());
    assertThat(leader.millis(ledger)).isEqualTo(elapsed.toMillis());
    assertThat(leader.isInDoubt()).isFalse();
  }

  @Test
  void theDowntimeOfAClusterThatWasOnceAloneRaisesNoDoubt() {
    elapsed = Duration.ofDays(100);
    long last = elapsed.toMillis() - 60_000;
    var leader = leader(0);
    leader.follow(last, elapsed.toMillis());
    ownSkewMillis = 3_000;
    leader.takeOver(last, elapsed.toMillis());
    assertThat(leader.isInDoubt()).isFalse();
  }

  @Test
  void aLoneOriginsDoubtOutlastsItsFleetsAgreementAndEndsOncePeersTellTheTime() {
    elapsed = Duration.ofDays(100);
    long ledger = elapsed.toMillis() - DAYS;
    var peers = new ArrayList<Long>();
    var lone =
        new LeaderClock(
            this, () -> 1 + peers.size(), () -> peers.stream().mapToLong(each -> each).toArray());
    lone.takeOver(ledger, ledger);
    lone.doubtDowntime();
    lone.compareWith(new long[] {wallMillis()}, ledger);
    assertThat(lone.unixMillis(ledger)).isEqualTo(ledger);
    assertThat(lone.isInDoubt()).isTrue();
    assertThat(lone.mayStep()).isFalse();

    peers.add(wallMillis());
    assertThat(lone.unixMillis(ledger)).isEqualTo(wallMillis());
    assertThat(lone.isInDoubt()).isFalse();
  }

  @Test
  void aFormerLeaderGoesOnFromTheLedgerAndNotFromItsOwnLastEntry() {
    var leader = leader();
    leader.millis(1000);
    elapsed = Duration.ofHours(1);
    assertThat(leader.millis(2000)).isEqualTo(2000);
  }

  /** The leader of three, whose peers' clocks are off by these amounts. */
  private LeaderClock leader(long... peerSkews) {
    return new LeaderClock(
        this,
        () -> 3,
        () -> LongStream.of(peerSkews).map(skew -> elapsed.toMillis() + skew).toArray());
  }

  private long tenSecondsUnder(long skewMillis, LeaderClock leader) {
    elapsed = Duration.ofDays(10);
    ownSkewMillis = skewMillis;
    long before = elapsed.toMillis();
    leader.millis(before);
    elapsed = elapsed.plusSeconds(10);
    return leader.millis(before) - before;
  }

  @Test
  void nobodyLeadsPeersBeforeTheirClocksAreHeard() {
    elapsed = Duration.ofDays(10);
    ownSkewMillis = DAYS;
    assertThat(leader().takeOver(0, 0)).isFalse();
    assertThat(leader().takeOver(1000, 1000)).isFalse();
    var leader = leader(0);
    assertThat(leader.takeOver(0, 0)).isTrue();
    assertThat(leader.millis(0)).isEqualTo(elapsed.toMillis());
  }

  @Test
  void aLoneOriginReadsItsWallClockOnlyAfterDowntime() {
    ownSkewMillis = DAYS;
    for (boolean wasDown : new boolean[] {false, true}) {
      var lone = new LeaderClock(this, () -> 1, () -> new long[0]);
      lone.takeOver(1000, 1000);
      if (wasDown) {
        lone.reach(wallMillis(), 1000);
      }
      assertThat(lone.millis(1000) + lone.downMillis()).isEqualTo(wasDown ? DAYS : 1000);
    }
  }

  @Test
  void aLoneOriginsDowntimeStaysOutOfTheLedgersTimeOnceItHasPeers() {
    elapsed = Duration.ofDays(10);
    long ledger = elapsed.toMillis() - DAYS;
    var leader = leader(0, 0);
    leader.takeOver(ledger, elapsed.toMillis());
    assertThat(leader.millis(ledger)).isEqualTo(ledger);
    assertThat(leader.downMillis()).isEqualTo(DAYS);
  }

  @Test
  void aLoneOriginFollowsItsCorrectedClockOnlyIfTheFleetAgrees() {
    var lone = new LeaderClock(this, () -> 1, () -> new long[0]);
    lone.takeOver(1000, 1000);
    ownSkewMillis = DAYS;
    lone.compareWith(new long[0], 1000);
    lone.compareWith(new long[] {DAYS, 1000}, 1000);
    assertThat(lone.downMillis()).isZero();
    lone.compareWith(new long[] {DAYS, DAYS, 1000}, 1000);
    assertThat(lone.millis(1000) + lone.downMillis()).isEqualTo(DAYS);
  }
}
