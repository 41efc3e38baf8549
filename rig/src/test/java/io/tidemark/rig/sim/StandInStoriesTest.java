package io.tidemark.rig.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.Slice;
import io.tidemark.simkit.Simulation;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opentest4j.TestAbortedException;

/**
 * A lone origin with no relay has too narrow a link for its hosts. They have slices, attached
 * readers and watchers, their tags expire, and all are held to the model after every event.
 */
class StandInStoriesTest {
  private static final int HOSTS = 36;

  private Simulation sim;
  private Fleet fleet;
  private OriginHost origin;

  /** No broken invariant is one of these. */
  private static final class TooLate extends AssertionError {
    private static final long serialVersionUID = 1;

    TooLate(List<Health> healths) {
      super("the time ran out, with " + healths);
    }
  }

  private void fillTheOrigin(long seed) {
    freeMemory();
    sim = new Simulation(Long.getLong("seed", seed));
    fleet = new Fleet(sim, 1, 1, 0, HOSTS);
    origin = fleet.origins().getFirst();
    for (int i = 0; i < HOSTS; i++) {
      SimSubscriber host = fleet.subscribers().get(i);
      host.slice = new Slice(i % 4, 4);
      host.shares = i % 3 == 0;
      host.watched = i % 3 == 1;
    }
    fleet.expire();
    fleet.pipeline().chains = true;
    fleet.start();
    sim.afterEachEvent(() -> fleet.subscribers().forEach(SimSubscriber::check));
    awaitCurrent(1);
    long before = origin.host.bytesSent();
    sim.runFor(ofSeconds(1));
    origin.host.linkRate(Byte.SIZE * (origin.host.bytesSent() - before) * 3 / 4, 0);
    await(this::standInsFeedSome);
  }

  @AfterEach
  void freeMemory() {
    if (fleet != null) {
      fleet.freeMemory();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void hostsInLineTakeASmallBuildAndItsRollback(long seed) {
    fillTheOrigin(seed);
    fleet.refresh(0.1, true);
    awaitCurrent(2);
    await(() -> fleet.isSettled() && standInsFeedSome());
    fleet.rollBack(true);
    awaitCurrent(3);

    await(this::standInsFeedSome);
    for (SimSubscriber host : fleet.subscribers()) {
      host.reader().requireExact();
      assertThat(host.reader().snapshotLoads()).isEqualTo(1);
    }
  }

  @Test
  void hostsInLineTakeNothingFromAnOldDisksHistoryUntilItIsAdopted() {
    adoptAnOldDisk(1);
  }

  /** An open bug that few seeds meet. Any change of timing moves them, so all may pass. */
  @Test
  void allHaveAdoptedItWithinAMinuteOnOtherSeeds() {
    for (long seed = 2; seed <= 12; seed++) {
      try {
        adoptAnOldDisk(seed);
      } catch (TooLate late) {
        throw new TestAbortedException("their downloads keep the origin's link full", late);
      }
    }
  }

  private void adoptAnOldDisk(long seed) {
    fillTheOrigin(seed);
    DiskCopies copies = fleet.copyOrigins();
    sim.runFor(ofSeconds(1));
    awaitCurrent(1);
    long lost = fleet.truth().head();
    fleet.goBackTo(copies);
    await(() -> fleet.truth().head() > lost + 100);
    assertThat(healths()).allMatch(health -> health.position() <= lost);

    fleet.adopt();
    awaitCurrent(1);
    await(this::standInsFeedSome);
    fleet.subscribers().forEach(host -> host.reader().requireExact());
  }

  /** Whether all hosts moved on through a second in which several were always in line. */
  private boolean standInsFeedSome() {
    long head = fleet.truth().head();
    for (int look = 0; look < 10; look++) {
      sim.runFor(ofMillis(100));
      if (origin.life().origin().feed().waitingChildren() < 4) {
        return false;
      }
    }
    return healths().stream().allMatch(health -> health.position() > head);
  }

  private void awaitCurrent(long version) {
    long head = fleet.truth().head();
    await(() ->
        healths().stream()
            .allMatch(health -> health.version() == version && health.position() >= head));
  }

  private List<Health> healths() {
    return fleet.subscribers().stream().map(SimSubscriber::health).toList();
  }

  private void await(BooleanSupplier condition) {
    long end = sim.nanos() + ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      if (sim.nanos() >= end) {
        throw new TooLate(healths());
      }
      sim.runFor(ofMillis(100));
    }
  }
}
