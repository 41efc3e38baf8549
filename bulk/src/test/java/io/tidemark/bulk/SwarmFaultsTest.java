package io.tidemark.bulk;

import static io.tidemark.core.Role.ORIGIN;
import static io.tidemark.core.Role.RELAY;
import static io.tidemark.core.Role.SUBSCRIBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Load;
import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import io.tidemark.simkit.TappedLink;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Downloads among nodes that are slow, frozen, corrupt or restarting. */
class SwarmFaultsTest {
  private final Fleet fleet = new Fleet(Long.getLong("seed", 1));
  private final List<Member> origins = fleet.add(ORIGIN, 3, 1);
  private final List<Member> relays = fleet.add(RELAY, 3, 1);
  private final List<Member> subscribers = fleet.add(SUBSCRIBER, 12, 1);

  @Test
  void aSlowDownloadOutlivesTwoLaterPublishes() {
    Member slow = subscribers.getFirst();
    slow.host.linkRate(2_000_000);
    Table first = fleet.publish(200, 50_000);
    Load load = slow.load(first);
    fleet.runUntilShare(load, 0.05);
    fleet.publish(10, 1000);
    fleet.sim.runFor(Duration.ofSeconds(10));
    Table last = fleet.publish(10, 1000);
    assertThat(fleet.finish(load)).isLessThan(1.2 * 100 * first.wireSeconds());

    fleet.sim.runFor(Duration.ofSeconds(10));
    for (Member server : List.of(origins.getFirst(), relays.getFirst())) {
      assertThat(server.host.disk().paths())
          .hasSize(3)
          .allMatch(path -> path.startsWith(last.id().toString()));
    }
  }

  @Test
  void aPeerThatCorruptsWhatItSendsIsDropped() {
    Member liar = subscribers.getFirst();
    var lies = new AtomicInteger();
    liar.tamper =
        env ->
            TappedLink.around(
                env,
                (_, _) -> true,
                (frame, link) -> {
                  byte[] sent = frame.clone();
                  if (BulkWire.decode(frame) instanceof BulkMessage.Block) {
                    sent[sent.length - 1] ^= 1;
                    lies.incrementAndGet();
                  }
                  link.send(sent);
                });
    liar.restart();
    Table table = fleet.publish(300, 20_000);
    fleet.finish(fleet.load(subscribers, table));
    assertThat(lies.get()).isBetween(1, 100);
  }

  @Test
  void damageOnDiskIsNotPassedOnButFetchedAgain() {
    Table table = fleet.publish(20, 20_000);
    fleet.finish(subscribers.getFirst().load(table));
    fleet.sim.runFor(Duration.ofSeconds(1));
    // Every copy outside one origin loses the same chunks: most of them.
    for (Member member : fleet.members) {
      String chunks = table.id() + ".chunks";
      if (member != origins.getLast() && member.host.disk().paths().contains(chunks)) {
        for (long at = 5; at < member.host.disk().size(chunks); at += 25_000) {
          member.host.disk().corrupt(chunks, at);
        }
      }
    }
    Member late = subscribers.getLast();
    assertThat(fleet.finish(late.load(table))).isLessThan(3);
    assertThat(late.bulk.bytesReceived()).isLessThan(table.bytes() * 3 / 2);
  }

  @Test
  void neitherATricklingNorAFrozenPeerHoldsTheLastChunks() {
    Table table = fleet.publish(300, 50_000);
    List<Load> loads = fleet.load(subscribers, table);
    fleet.runUntilShare(loads.get(0), 0.5);
    subscribers.get(0).host.linkRate(10_000, Fleet.SUBSCRIBER_BITS_PER_SECOND);
    fleet.runUntilShare(loads.get(1), 0.9);
    subscribers.get(1).host.pause();
    assertThat(fleet.finish(loads.subList(2, 12))).isLessThan(table.wireSeconds() + 1.5);
    subscribers.get(1).host.resume();
    fleet.finish(loads);
  }

  @Test
  void starvedSubscribersKeepTheConnectionsThatTheyOpenAndTrade() {
    var joins = new AtomicInteger();
    for (Member subscriber : subscribers) {
      subscriber.tamper =
          env ->
              TappedLink.around(
                  env,
                  (_, end) -> end == TappedLink.End.OPENED,
                  (frame, link) -> {
                    joins.addAndGet(BulkWire.decode(frame) instanceof BulkMessage.Join ? 1 : 0);
                    link.send(frame);
                  });
      subscriber.restart().host.starve(Duration.ofSeconds(4));
    }
    Table table = fleet.publish(200, 20_000);
    fleet.finish(fleet.load(subscribers, table));

    // Each has two parents, and half of the dials between peers are the other end's.
    assertThat(joins.get()).isLessThan(12 * subscribers.size());
    assertThat(fleet.copies(RELAY, SUBSCRIBER, table)).isLessThan(2.5);
    assertThat(fleet.copies(ORIGIN, SUBSCRIBER, table)).isZero();
  }

  @Test
  void aNewcomerIntroducedToFrozenPeersFindsThoseThatLive() {
    List<Member> crowd = fleet.add(SUBSCRIBER, 20, 1);
    Table table = fleet.publish(100, 20_000);
    fleet.finish(fleet.load(crowd, table));
    crowd.subList(2, 20).forEach(member -> member.host.pause());
    relays.forEach(relay -> relay.host.linkRate(100_000, 1_000_000_000));
    assertThat(fleet.finish(subscribers.getFirst().load(table))).isLessThan(6);
  }

  @Test
  void throttledRelaysDoNotSendTheCrowdToTheOrigins() {
    List<Member> crowd = fleet.add(SUBSCRIBER, 60, 1);
    relays.forEach(relay -> relay.host.linkRate(400_000, 1_000_000_000));
    Table table = fleet.publish(100, 20_000);
    fleet.finish(fleet.load(crowd, table));
    assertThat(fleet.copies(ORIGIN, SUBSCRIBER, table)).isLessThan(3);
  }

  @Test
  void withNoRelayReachableAFewFetchFromTheOriginsForAll() {
    List<Member> crowd = fleet.add(SUBSCRIBER, 40, 1);
    Table table = fleet.publish(100, 20_000);
    relays.forEach(relay -> relay.host.kill());
    assertThat(fleet.finish(fleet.load(crowd, table))).isLessThan(5);
    assertThat(fleet.copies(ORIGIN, SUBSCRIBER, table)).isBetween(1.0, 3.0);
  }

  @Test
  void relaysAndOriginsRestartInMidRefresh() {
    Table table = fleet.publish(400, 50_000);
    List<Load> loads = fleet.load(subscribers, table);
    fleet.runUntilShare(loads.getFirst(), 0.05);
    origins.forEach(Member::restart);
    for (Member relay : relays) {
      relay.host.powerLoss();
      relay.restart();
    }
    assertThat(fleet.finish(loads)).isLessThan(table.wireSeconds() + 4);
    assertThat(fleet.copies(SUBSCRIBER, SUBSCRIBER, table)).isGreaterThan(7);
  }

  @Test
  void aNewcomerLoadsFromTheOneRelayThatIsLeft() {
    Table table = fleet.publish(50, 10_000);
    fleet.sim.runFor(Duration.ofSeconds(2));
    origins.forEach(origin -> origin.host.kill());
    relays.get(0).host.pause();
    relays.get(1).host.kill();
    relays.get(1).host.disk().wipe();
    relays.get(1).restart();
    fleet.finish(fleet.load(subscribers, table));
  }

  @Test
  void aRestartedSubscriberResumes() {
    Table table = fleet.publish(200, 50_000);
    Member subscriber = subscribers.getFirst();
    Download download = subscriber.fetch(table);
    fleet.sim.runUntil(() -> download.progress() > 0.7, Fleet.LIMIT);
    fleet.finish(subscriber.restart().load(table));
    assertThat(subscriber.bulk.bytesReceived()).isLessThan((long) (0.35 * table.bytes()));
  }
}
