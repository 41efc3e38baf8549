package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.simkit.SimHost;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What relays do by themselves, while origins or disks are away. */
class RelayOutageTest {
  private final Tree tree = new Tree(2, 1);

  @ParameterizedTest
  @ValueSource(strings = {"relay-0", "relay-1"})
  void aRelayThatWasDownCatchesUpWhateverItsRankAndLeavesNoLoop(String name) {
    tree.sim.host(name).kill();
    tree.sim.runFor(seconds(10));
    tree.stopOrigins();

    Relay relay = tree.startRelay(name);

    tree.await(() -> relay.position() == tree.origins.head(), seconds(30));
    tree.await(
        () -> tree.relays.values().stream().anyMatch(it -> it.upstream() == null), seconds(30));
  }

  @Test
  void aWholeSnapshotIsOfferedUntilTheNextIsWhole() throws IOException {
    ChunkId first = giveRelaySnapshot(1);
    tree.origins.snapshotAtHead(first);
    tree.sim.runFor(seconds(3));
    tree.origins.snapshotAtHead();
    tree.stopOrigins();
    tree.hosts("relay").forEach(SimHost::kill);
    Relay relay = tree.startRelay("relay-0");
    tree.sim.runFor(seconds(90));

    Reader newcomer = tree.startReader("sub-1");
    tree.sim.runFor(seconds(10));

    assertThat(newcomer.feed.catalog().manifests()).containsExactly(first);
    assertThat(isOnDisk(first)).isTrue();
    assertThat(relay.canServe()).isTrue();

    List.of("origin-0", "origin-1", "origin-2").forEach(tree::startOrigin);
    tree.origins.paused = false;
    tree.awaitLive();
    tree.sim.runFor(seconds(20));
    tree.origins.snapshotAtHead(giveRelaySnapshot(2));
    tree.await(() -> !isOnDisk(first), seconds(90));
  }

  @Test
  void childrenGoBackToTheOriginsCatalogWithTheirRelay() throws IOException {
    tree.sim.host("relay-1").kill();
    ChunkId first = giveRelaySnapshot(1);
    tree.origins.snapshotAtHead(first);
    tree.sim.runFor(seconds(3));
    tree.origins.snapshotAtHead();
    tree.sim.runFor(seconds(1));
    Follower child = tree.readers.get("sub-0").feed;

    tree.origins.paused = true;
    tree.hosts("origin").forEach(SimHost::pause);
    tree.await(() -> child.catalog().manifests().contains(first), seconds(30));
    tree.hosts("origin").forEach(SimHost::resume);
    tree.origins.paused = false;

    tree.await(
        () -> child.catalog().manifests().equals(tree.origins.catalog().manifests()), seconds(60));
  }

  @Test
  void aRelayWithoutTheSnapshotCanServeOnlyWhileItReachesAnOrigin() {
    tree.origins.snapshotAtHead();
    tree.sim.runFor(seconds(2));
    assertThat(tree.relays.values()).allMatch(Relay::canServe);
    tree.stopOrigins();
    assertThat(tree.relays.values()).noneMatch(Relay::canServe);
  }

  @Test
  void aRelayOnAnotherAddressServesThoseWhoAskIt() {
    tree.stopOrigins();
    tree.hosts("relay").forEach(SimHost::kill);
    Catalog listed = tree.origins.catalog();
    List<Node> elsewhere =
        listed.nodes().stream()
            .map(it ->
                it.role() == Role.RELAY
                    ? new Node(
                        it.name(), it.role(), it.zone(), tree.sim.host("relay-1").address(), "")
                    : it)
            .toList();
    Catalog old =
        new Catalog(listed.logId(), listed.revision() + 1, elsewhere, List.of(), 0, null, 0, 0);
    tree.origins.lookedUp = () -> old;
    Relay relay = tree.startRelay("relay-0");
    tree.sim.runFor(seconds(3));

    tree.origins.lookedUp = relay::catalogForNewcomers;
    Reader newcomer = tree.startReader("sub-1");

    tree.await(() -> newcomer.position == tree.origins.head(), seconds(30));
  }

  @Test
  void aRelayStartsThoughItsDiskHangs() {
    tree.relayDisksHang = true;
    Relay relay = tree.startRelay("relay-2");
    long head = tree.origins.head();
    tree.await(() -> relay.position() > head, seconds(30));
  }

  @Test
  void anOriginsOldCatalogKeepsNobodyOffTheRelays() {
    Catalog old = tree.origins.catalog();
    tree.hosts("relay").forEach(SimHost::kill);
    tree.startRelay("relay-2");
    tree.sim.runFor(seconds(30));
    tree.sim.host("sub-0").kill();
    tree.origins.lookedUp = () -> old;
    Reader restarted = tree.startReader("sub-0");
    tree.sim.runFor(seconds(40));

    assertThat(restarted.feed.upstream()).isEqualTo("relay-2");
  }

  private boolean isOnDisk(ChunkId manifest) {
    return tree.sim.host("relay-0").disk().copy().keySet().stream()
        .anyMatch(file -> file.contains(manifest.toString()));
  }

  private ChunkId giveRelaySnapshot(int content) throws IOException {
    byte[] bytes = {(byte) content};
    var chunk = new Manifest.Chunk(ChunkId.of(bytes), 1, 1, 0, 1);
    try (Chunks.Writer writer = tree.relayBulks.get("relay-0").write()) {
      writer.add(chunk, bytes);
      return writer.finish(new Manifest(null, List.of(chunk)));
    }
  }
}
