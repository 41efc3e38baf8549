package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.CUT_OFF;
import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.digest.Digest;
import io.tidemark.simkit.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The origins go back to old copies. A host has what they lost, but restarts with a gap between its
 * checkpoint and the rest of its log.
 */
class InnerGapStoriesTest {
  /** Where the delta to the lost version starts. */
  enum Delta {
    NONE,
    AT_THE_FORK,
    PAST_THE_FORK
  }

  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet fleet = new Fleet(sim, 1, 1, 1);
  private final SimSubscriber host = fleet.subscribers().getFirst();

  @BeforeEach
  void startFleet() {
    fleet.writing(false);
    fleet.start();
    sim.runUntil(() -> host.health().state() == LIVE, ofSeconds(60));
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest(name = "delta: {0}, origins went on: {1}, out of reach for {2} s")
  @CsvSource({
    "NONE,false,0",
    "NONE,true,45",
    "AT_THE_FORK,true,0",
    "PAST_THE_FORK,false,0",
    "PAST_THE_FORK,true,0",
    "PAST_THE_FORK,true,15",
    "PAST_THE_FORK,true,45"
  })
  void theOriginsFillTheGapAndTheHostRebuildsAllThatTheyLost(
      Delta delta, boolean wentOn, int awaySeconds) {
    Set<String> gap = writeWholeSegment();
    DiskCopies copies = fleet.copyOrigins();
    if (delta == Delta.AT_THE_FORK) {
      refresh();
    }
    write();
    if (delta == Delta.PAST_THE_FORK) {
      refresh();
      write();
    }

    assertRebuilds(gap, copies, wentOn, awaySeconds);
  }

  @Test
  void aHostThatServedLessForWantOfOriginsStillRebuildsALostVersionWithNoLostWrites() {
    Set<String> gap = writeWholeSegment();
    DiskCopies copies = fleet.copyOrigins();
    refresh();

    assertRebuilds(gap, copies, true, 45);
  }

  @Test
  void aGapThatEndsPastTheForkCannotBeFilledSoItKeepsItsLogUntilItAdopts() {
    DiskCopies copies = fleet.copyOrigins();
    Set<String> gap = writeWholeSegment();
    refresh();
    loseAndGoBack(gap, copies);
    long lostHead = fleet.erasOf(fleet.catalog().logId()).getFirst().truth.head();
    while (fleet.truth().head() <= lostHead) {
      write();
    }

    List<String> lastCopy = segments();

    for (int starts = 0; starts < 2; starts++) {
      host.start();
      sim.runFor(ofSeconds(60));
      assertThat(host.health().state()).isEqualTo(CUT_OFF);
      assertThat(host.health().reason()).contains("tidemark adopt");
      assertThat(segments())
          .anyMatch(name -> name.startsWith(lastCopy.getLast().replaceAll("_[^_]+$", "")));
    }

    fleet.adopt();
    assertLevelWithin(60);
  }

  @Test
  void norDoesItTakeTheOriginsLogInPlaceOfOneThatItFindsDamaged() {
    DiskCopies copies = fleet.copyOrigins();
    String first = writeWholeSegment().iterator().next();
    host.host.kill();
    fleet.goBackTo(copies);
    sim.runFor(ofSeconds(10)); // Until then the relay could fill the gap.
    host.host.disk().corrupt(first, 500);
    host.start();
    sim.runFor(ofSeconds(45));

    write();

    assertThat(host.health()).returns(CUT_OFF, Health::state).returns(0L, Health::position);
  }

  private void assertRebuilds(Set<String> gap, DiskCopies copies, boolean wentOn, int awaySeconds) {
    Health lost = host.health();
    Digest digest = host.subscription().replica().table().digest();
    loseAndGoBack(gap, copies);
    if (wentOn) {
      write();
      refresh();
    }

    fleet.isolate(List.of(host));
    host.start();
    sim.runUntil(() -> host.health().position() != Health.NONE, ofSeconds(5));
    sim.runFor(ofSeconds(awaySeconds));
    assertThat(host.health()).returns(1L, Health::version).returns(0L, Health::position);
    fleet.healNetwork();

    assertServes(lost, digest);
    host.start();
    assertServes(lost, digest);
    fleet.adopt();
    assertLevelWithin(60);
  }

  private void assertServes(Health lost, Digest digest) {
    sim.runFor(ofSeconds(45));
    assertThat(host.health())
        .as("%s", host.health())
        .returns(CUT_OFF, Health::state)
        .returns(lost.version(), Health::version)
        .returns(lost.position(), Health::position);
    assertThat(host.health().reason()).contains("tidemark adopt");
    assertThat(host.subscription().replica().table().digest()).isEqualTo(digest);
  }

  /** Writes until the host's log has a second file, and names the first. */
  private Set<String> writeWholeSegment() {
    while (segments().size() < 2) {
      String noise =
          sim.random().longs(200).mapToObj(Long::toHexString).collect(Collectors.joining());
      fleet.write(List.of(Change.put("noise", Map.of("n", noise))));
      sim.runFor(ofSeconds(1));
    }
    return Set.of(segments().getFirst());
  }

  private List<String> segments() {
    return host.host.disk().paths().stream()
        .filter(path -> path.endsWith(".log"))
        .sorted()
        .toList();
  }

  private void loseAndGoBack(Set<String> gap, DiskCopies copies) {
    host.host.kill();
    var files = new HashMap<>(host.host.disk().copy());
    assertThat(files.keySet().removeAll(gap)).isTrue();
    host.host.disk().restore(files);
    fleet.goBackTo(copies);
    sim.runFor(ofSeconds(10));
  }

  private void refresh() {
    long next = fleet.catalog().live() + 1;
    fleet.refresh(0.1, true);
    sim.runUntil(() -> fleet.isSettled() && fleet.catalog().live() == next, ofSeconds(100));
  }

  private void write() {
    for (int i = 0; i < 3; i++) {
      fleet.write(List.of(Change.increment("count", "n", sim.nanos())));
      sim.runFor(ofSeconds(1));
    }
  }

  private void assertLevelWithin(int seconds) {
    sim.runUntil(
        () ->
            host.health().state() == LIVE
                && host.health().version() == fleet.catalog().live()
                && host.health().position() == fleet.truth().head(),
        ofSeconds(seconds));
    host.reader().requireExact();
  }
}
