package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.member.Origin;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** All origins were down, and the clocks of those that are back disagree on how long. */
class DoubtfulTimeStoriesTest {
  private final Simulation sim = new Simulation(5);
  private Fleet fleet = new Fleet(sim, 1, 5, 0, 1);

  private void outageAfter(Change change) {
    fleet.writing(false);
    fleet.start();
    sim.runUntil(fleet::isSettled, ofMinutes(1));
    sim.runFor(ofSeconds(15));
    fleet.write(List.of(change));
    sim.runFor(ofSeconds(1));
    fleet.command(new Command.OpenTicket("killed", leader().wallMillis(), 20_000));
    sim.runFor(ofSeconds(1));
    assertThat(isOpen("killed")).isTrue();
    fleet.origins().forEach(origin -> origin.host.kill());
    fleet.origins().subList(0, 2).forEach(origin -> origin.host.clock().wallOffset(ofMinutes(-1)));
    sim.runFor(ofSeconds(25));
    fleet.origins().subList(0, 4).forEach(OriginHost::start);
    sim.runFor(ofSeconds(5));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  private Origin leading() {
    return fleet.origins().stream()
        .filter(OriginHost::running)
        .map(host -> Objects.requireNonNull(host.life()).origin())
        .filter(origin -> origin.consensus().isLeader())
        .findAny()
        .orElseThrow();
  }

  private Consensus leader() {
    return leading().consensus();
  }

  private boolean isOpen(String ticket) {
    return leading().state().isTicketOpen(ticket, leader().wallMillis());
  }

  private Duration staleness() {
    SimSubscriber host = fleet.subscribers().getFirst();
    return Duration.ofNanos(host.host.clock().nanos())
        .minusNanos(host.reader().table().freshAsOfNanos());
  }

  private void endTheDoubt() {
    fleet.origins().getLast().start();
    sim.runFor(ofSeconds(10));
    assertThat(leader().problem()).isNull();
  }

  @Test
  void aTableWithDeadlinesTakesNoWriteAndGoesStale() {
    fleet.expire();
    outageAfter(Change.increment("k", "n", 100).withTtl(ofSeconds(15)));
    long head = leader().head();
    fleet.write(List.of(Change.delete("other")));
    sim.runFor(ofSeconds(5));
    assertThat(leader().head()).isEqualTo(head);
    assertThat(leader().problem()).contains("clocks disagree");
    assertThat(fleet.subscribers().getFirst().reader().table().freshAsOfNanos())
        .isEqualTo(Table.UNKNOWN);
    try (var view = fleet.subscribers().getFirst().reader().table().newView().open()) {
      assertThat(view.get(new byte[] {'k'})).as("the tag expired in the outage").isNull();
    }

    endTheDoubt();
    assertThat(leader().head()).isGreaterThan(head);
    assertThat(staleness()).isLessThan(ofSeconds(1));
    long now = fleet.origins().getLast().host.clock().wallMillis();
    assertThat(now - leader().unixMillis()).isLessThan(2000);
  }

  @Test
  void aTableWithNoneGoesOnUntilAWriteWouldGiveItOne() {
    outageAfter(Change.increment("k", "n", 100));
    long head = leader().head();
    fleet.write(List.of(Change.increment("k", "n", 7)));
    sim.runFor(ofSeconds(2));
    fleet.write(List.of(Change.increment("k", "m", 7).withTtl(ofMinutes(60))));
    sim.runFor(ofSeconds(3));
    assertThat(leader().head()).isEqualTo(head + 1);
    assertThat(staleness()).isLessThan(ofSeconds(1));

    endTheDoubt();
    assertThat(leader().head()).isEqualTo(head + 2);
  }

  @Test
  void aLoneOriginsOutageCountsAgainstItsTickets() {
    fleet = new Fleet(sim, 1, 1, 0, 1);
    fleet.writing(false);
    fleet.start();
    sim.runUntil(fleet::isSettled, ofMinutes(1));
    fleet.command(new Command.OpenTicket("short", leader().wallMillis(), 15_000));
    fleet.command(new Command.OpenTicket("long", leader().wallMillis(), 45_000));
    sim.runFor(ofSeconds(1));
    OriginHost lone = fleet.origins().getFirst();
    lone.host.kill();
    sim.runFor(ofSeconds(20));
    lone.start();
    sim.runFor(ofSeconds(3));

    fleet.command(new Command.OpenTicket("new", leader().wallMillis(), 15_000));
    sim.runFor(ofSeconds(1));

    assertThat(isOpen("short")).isFalse();
    assertThat(isOpen("long")).isTrue();
    assertThat(isOpen("new")).isTrue();
  }

  @Test
  void ticketsFromBeforeEndAndNewCutsWait() {
    outageAfter(Change.delete("k"));
    var cut = new Command.TakeHold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, List.of(), 60_000);
    fleet.command(cut);
    fleet.command(new Command.OpenTicket("new", leader().wallMillis(), 20_000));
    sim.runFor(ofSeconds(2));
    assertThat(isOpen("killed")).isFalse();
    assertThat(isOpen("new")).isTrue();
    assertThat(fleet.control().holds().all()).extracting(Hold::name).doesNotContain("cut");

    endTheDoubt();
    fleet.command(cut);
    sim.runFor(ofSeconds(2));
    assertThat(fleet.control().holds().all()).extracting(Hold::name).contains("cut");
  }
}
