package io.tidemark.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.Fleet.Origin;
import io.tidemark.consensus.raft.Strain;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the others bear from a leader that has other work, and what they do not. */
class StrainTest {
  private final Fleet fleet = new Fleet(Long.getLong("seed", 1), 3).settle();
  private final Origin leader = fleet.leader();
  private final long term = fleet.term();
  private Strain strain = Strain.NONE;
  private Duration queue = Duration.ZERO;

  StrainTest() {
    leader.driver.runBeside(
        new OtherLoad() {
          @Override
          public void onQueue(Duration measured) {
            queue = measured;
          }

          @Override
          public Strain strain() {
            return strain;
          }
        });
  }

  @Test
  void itHearsOfAGrowingQueueWhileThatIsShort() {
    leader.overload(1.3);
    long began = fleet.sim.nanos();
    fleet.sim.runUntil(() -> queue.toMillis() >= 25, ofSeconds(1));

    assertThat((fleet.sim.nanos() - began) * 3 / 10).isLessThan(ofMillis(60).toNanos());
  }

  @Test
  void itsOwnStallIsNoQueue() {
    stall(70);
    for (int millis = 0; millis < 200; millis++) {
      fleet.sim.runFor(ofMillis(1));
      assertThat(queue).isLessThan(ofMillis(25));
    }
  }

  @Test
  void oneThatShedsIsGivenTheTimeToEmptyItsLink() {
    state(Strain.SHEDDING);
    leader.overload(1.5);
    fleet.sim.runFor(ofMillis(400));
    leader.overload(1);
    fleet.sim.runFor(ofMillis(2500));
    state(Strain.NONE);
    fleet.sim.runFor(ofSeconds(1));

    assertThat(fleet.term()).isEqualTo(term);
    assertThat(leader.status().sick()).isEmpty();
  }

  @Test
  void itsLinkCountsOnceItHasNothingLeftToShed() {
    state(Strain.SHEDDING);
    leader.loss = 0.05;
    fleet.sim.runFor(ofSeconds(4));
    assertThat(fleet.term()).isEqualTo(term);

    state(Strain.NONE);
    fleet.sim.runUntil(() -> fleet.term() > term, ofSeconds(1));
  }

  @ParameterizedTest
  @EnumSource
  void aBusyOneThatIsSickLeavesInTheUsualTime(SicknessTest.FailureDetector sickness) {
    state(Strain.BUSY);
    sickness.strike.accept(leader);

    assertThat(fleet.worstMillisOver(ofSeconds(2))).isLessThan(250);
    assertThat(fleet.worstMillisOver(ofSeconds(4))).isLessThan(30);
    assertThat(fleet.term()).isEqualTo(term + 1);
  }

  @Test
  void aBusyOneMayStall() {
    state(Strain.BUSY);
    stall(400);
    fleet.sim.runFor(ofSeconds(2));

    assertThat(fleet.term()).isEqualTo(term);
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "SHEDDING"})
  void oneThatIsKilledIsReplacedAtOnce(Strain stated) {
    state(stated);
    leader.host.kill();

    assertThat(fleet.worstMillisOver(ofSeconds(1))).isLessThan(35);
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "SHEDDING"})
  void oneThatFreezesCostsHalfASecond(Strain stated) {
    state(stated);
    leader.host.pause();

    assertThat(fleet.worstMillisOver(ofSeconds(1))).isLessThan(560);
  }

  @Test
  void oneThatOftenWaitsForACoreMayWaitLonger() {
    for (int i = 0; i < 3; i++) {
      stall(40);
      fleet.sim.runFor(ofMillis(500));
    }
    stall(273);
    fleet.sim.runFor(ofSeconds(1));

    assertThat(fleet.term()).isEqualTo(term);
  }

  @Test
  void soMayOneWhoseHeapGrowsAfterALargeWrite() {
    writeLarge();
    stall(300);
    fleet.sim.runFor(ofSeconds(1));

    assertThat(fleet.term()).isEqualTo(term);
  }

  @Test
  void thatIsSoonForgotten() {
    writeLarge();
    fleet.sim.runFor(ofSeconds(5));
    leader.host.pause();

    assertThat(fleet.worstMillisOver(ofSeconds(1))).isLessThan(135);
  }

  private void writeLarge() {
    leader.driver.propose(new byte[3 << 20]);
    fleet.sim.runFor(ofSeconds(1));
  }

  private void state(Strain next) {
    strain = next;
    fleet.sim.runFor(ofMillis(50));
  }

  private void stall(int millis) {
    leader.host.pause();
    fleet.sim.schedule(ofMillis(millis), leader.host::resume);
  }
}
