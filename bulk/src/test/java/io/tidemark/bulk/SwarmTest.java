package io.tidemark.bulk;

import static io.tidemark.core.Role.ORIGIN;
import static io.tidemark.core.Role.RELAY;
import static io.tidemark.core.Role.SUBSCRIBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Load;
import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Who fetches from whom when nothing fails. Times are simulated, so they repeat exactly. */
class SwarmTest {
  private final Fleet fleet = new Fleet(Long.getLong("seed", 1));

  @Test
  void eachZoneDrawsOneCopyAndSubscribersTradeTheRest() {
    fleet.add(ORIGIN, 3, 3);
    fleet.add(RELAY, 9, 3);
    List<Member> subscribers = fleet.add(SUBSCRIBER, 60, 3);
    Table table = fleet.publish(400, 10_000);
    fleet.finish(fleet.load(subscribers, table));
    assertThat(fleet.copies(ORIGIN, RELAY, table)).isBetween(3.0, 3 * 1.2);
    assertThat(fleet.copies(ORIGIN, SUBSCRIBER, table)).isZero();
    assertThat(fleet.copies(SUBSCRIBER, SUBSCRIBER, table)).isGreaterThan(45);
  }

  @Test
  void relaysFindEachOtherThoughACrowdIsAlreadyWaiting() {
    fleet.add(ORIGIN, 1, 1).getFirst().host.workerDelay(Duration.ofMillis(20));
    fleet.add(RELAY, 2, 1);
    List<Member> subscribers = fleet.add(SUBSCRIBER, 120, 1);
    Table table = fleet.publish(100, 10_000);
    fleet.finish(fleet.load(subscribers, table));
    assertThat(fleet.copies(ORIGIN, RELAY, table)).isLessThan(1.2);
  }

  @Test
  void withoutRelaysTheOriginsStillSendOneCopy() {
    fleet.add(ORIGIN, 3, 1);
    List<Member> subscribers = fleet.add(SUBSCRIBER, 20, 1);
    Table table = fleet.publish(200, 50_000);
    fleet.finish(fleet.load(subscribers, table));
    assertThat(fleet.copies(ORIGIN, SUBSCRIBER, table)).isLessThan(1.2);
  }

  @Test
  void aLatecomerFillsItsLinkThoughItsOnlyPeerIsSlow() {
    fleet.add(ORIGIN, 1, 1);
    fleet.add(RELAY, 1, 1);
    Member early = fleet.subscriber();
    Table table = fleet.publish(300, 100_000);
    assertThat(fleet.finish(early.load(table))).isLessThan(1.2 * table.wireSeconds());
    early.host.linkRate(20_000_000);
    assertThat(fleet.finish(fleet.subscriber().load(table))).isLessThan(1.2 * table.wireSeconds());
  }

  @Test
  void subscribersThatDoNotListenLoadToo() {
    fleet.add(ORIGIN, 1, 1);
    fleet.add(RELAY, 1, 1);
    List<Member> subscribers = fleet.quietSubscribers(30);
    assertThat(fleet.finish(fleet.load(subscribers, fleet.publish(20, 1000)))).isLessThan(1);
  }

  @Test
  void chunksOfAnySizeArrive() {
    fleet.add(ORIGIN, 1, 1);
    fleet.add(RELAY, 1, 1);
    List<Member> subscribers = fleet.add(SUBSCRIBER, 3, 1);
    for (int[] shape : new int[][] {{0, 1}, {3, 0}, {2000, 1}, {3, Blocks.BYTES}, {1, 30 << 20}}) {
      fleet.finish(fleet.load(subscribers, fleet.publish(shape[0], shape[1])));
    }
  }

  @Test
  void aRepairFetchesOnlyTheChunksItWants() {
    fleet.add(ORIGIN, 1, 1);
    fleet.add(RELAY, 1, 1);
    Member subscriber = fleet.subscriber();
    Table table = fleet.publish(100, 20_000);
    Download download =
        subscriber.bulk.fetch(table.id(), Chunks.Fetch.TABLE, chunk -> chunk.from() % 50 == 7);
    Load load = fleet.new Load(subscriber, table, download, 2);
    fleet.finish(load);
    assertThat(load.taken.stream()).containsExactly(7, 57);
    assertThat(subscriber.bulk.bytesReceived()).isLessThan(50_000);
    assertThat(download.progress()).isEqualTo(1);
  }

  @Test
  void downloadsThatStartBeforeAnyHolderIsKnownFinishOnceOneAppears() {
    List<Member> origins = fleet.add(ORIGIN, 3, 3);
    fleet.add(RELAY, 3, 1);
    Table table = fleet.table(50, 5_000);
    List<Load> loads =
        fleet.load(List.of(fleet.subscriber(), origins.get(0), origins.get(1)), table);
    fleet.sim.runFor(Duration.ofSeconds(20));
    fleet.announce();
    fleet.sim.runFor(Duration.ofSeconds(60));
    origins.get(2).write(table);
    assertThat(fleet.finish(loads)).isLessThan(100);
    fleet.sim.await(loads.get(1).download.stored(), Fleet.LIMIT);
  }

  @Test
  void aNamedHolderServesWhatNoCatalogLists() {
    Member relay = fleet.add(RELAY, 1, 1).getFirst();
    Member subscriber = fleet.subscriber();
    Table log = fleet.table(10, 5_000);
    relay.write(log);
    Download download =
        subscriber.bulk.fetch(log.id(), Chunks.Fetch.CATCH_UP, _ -> true, relay.node);
    assertThat(fleet.finish(fleet.new Load(subscriber, log, download, 10))).isLessThan(0.1);
  }

  @Test
  void catchingUpGoesBeforeABackgroundTable() {
    Member relay = fleet.add(RELAY, 1, 1).getFirst();
    Member subscriber = fleet.subscriber();
    Table table = fleet.table(400, 100_000);
    Table log = fleet.table(200, 100_000);
    relay.write(table);
    relay.write(log);
    fleet.announce();
    Download background = subscriber.bulk.fetch(table.id(), Chunks.Fetch.BACKGROUND, _ -> true);
    fleet.sim.runUntil(() -> background.progress() > 0.2, Fleet.LIMIT);
    Download urgent = subscriber.bulk.fetch(log.id(), Chunks.Fetch.CATCH_UP, _ -> true);
    assertThat(fleet.finish(fleet.new Load(subscriber, log, urgent, 200)))
        .isLessThan(1.5 * log.wireSeconds());
    fleet.sim.await(background.stored(), Fleet.LIMIT);
  }

  @Test
  void aBudgetCapsWhatANodeTakesAndGives() {
    Member origin = fleet.add(ORIGIN, 1, 1).getFirst();
    Member frugal = fleet.subscriber().with(BulkSettings.defaults().withBudget(1_000_000));
    Table table = fleet.publish(100, 50_000);
    double seconds = table.bytes() / 1e6;
    assertThat(fleet.finish(frugal.load(table))).isBetween(0.95 * seconds, 1.15 * seconds);
    frugal.host.kill();
    origin.with(BulkSettings.defaults().withBudget(1_000_000));
    assertThat(fleet.finish(fleet.subscriber().load(table)))
        .isBetween(0.95 * seconds, 1.15 * seconds);
  }

  @Test
  void aLateStreamShortensTheQueueOnTheLink() {
    fleet.add(ORIGIN, 1, 1);
    Member subscriber = fleet.subscriber();
    subscriber.host.linkRate(20_000_000);
    Load load = subscriber.load(fleet.publish(1000, 20_000));
    fleet.sim.runFor(Duration.ofSeconds(1));
    Duration usual = delayInto(subscriber);
    for (int i = 0; i < 8; i++) {
      subscriber.bulk.streamDelay(Duration.ofMillis(50));
      fleet.sim.runFor(Duration.ofMillis(200));
    }
    assertThat(delayInto(subscriber)).isLessThan(usual.dividedBy(2));
    fleet.finish(load);
  }

  /** How long a small frame takes to reach the member. */
  private Duration delayInto(Member member) {
    var arrived = new CompletableFuture<Long>();
    var receiver =
        new Link.Receiver() {
          @Override
          public void onFrame(byte[] frame) {
            arrived.complete(fleet.sim.nanos());
          }

          @Override
          public void onClose(String reason) {}
        };
    member.host.env().network().listen(Plane.STREAM, _ -> receiver);
    long sentAt = fleet.sim.nanos();
    fleet
        .sim
        .host("parent")
        .env()
        .network()
        .connect(member.node.address(), Plane.STREAM, receiver)
        .send(new byte[100]);
    return Duration.ofNanos(fleet.sim.await(arrived, Fleet.LIMIT) - sentAt);
  }

  @Test
  void aCrowdIsLetInAtAPace() {
    fleet.add(ORIGIN, 1, 1);
    fleet.add(RELAY, 1, 1).getFirst().with(new BulkSettings(Long.MAX_VALUE, 1 << 20, 10));
    List<Member> crowd = fleet.quietSubscribers(40);
    Table table = fleet.publish(10, 1000);
    assertThat(fleet.finish(fleet.load(crowd, table))).isBetween(3.5, 6.0);
    assertThat(fleet.copies(ORIGIN, SUBSCRIBER, table)).isZero();
  }

  @Test
  void aSubscriberCannotPoseAsARelay() {
    fleet.add(ORIGIN, 1, 1);
    Member impostor = fleet.add(RELAY, 1, 1).getFirst();
    impostor.host.credentials(SUBSCRIBER);
    Member subscriber = fleet.subscriber();
    Table table = fleet.publish(10, 1000);
    fleet.sim.runFor(Duration.ofSeconds(5));
    assertThat(impostor.bulk.bytesReceived()).isZero();
    impostor.write(table);
    fleet.finish(subscriber.load(table));
    assertThat(subscriber.bulk.bytesReceived(RELAY)).isZero();
  }
}
