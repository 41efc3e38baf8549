package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How versions that have no snapshot are committed, kept and given one. */
class ChainCommitsTest {
  private static final StateDigest WITNESS = new StateDigest(0, 0, Digest.ZERO);

  private final Story story = new Story(2);
  private long manifests;

  @BeforeEach
  void firstTable() {
    story.refresh();
  }

  private Transfer carried(long base, long position) {
    var id = new ChunkId(1, 0, 0, ++manifests);
    story.apply(
        new Command.TakeHold(
            "copy-" + id, Hold.Kind.REPLICATION, Hold.HEAD, base, List.of(id), 600_000));
    return new Transfer(id, base, position, 10);
  }

  private void commit(Transfer link, long rollbackOf, StateDigest witness) {
    long number = story.control().history().next();
    var terms = new Terms("", rollbackOf, false, true);
    story.apply(
        new Command.Commit(new NewVersion(number, link, List.of(link), 5, 500, terms, 0, witness)));
    story.runUntil(() -> story.catalog().live() == number);
  }

  private Transfer extend() {
    Transfer link = carried(story.catalog().live(), story.head);
    commit(link, 0, WITNESS);
    return link;
  }

  private List<Transfer> liveChain() {
    return story.catalog().version(story.catalog().live()).orElseThrow().chain().links();
  }

  @Test
  void aChainAndItsLogOutliveTheVersionsOnItsWay() {
    var links = new ArrayList<>(List.of(story.version(1).snapshot()));
    for (int build = 0; build < 6; build++) {
      links.add(extend());
    }
    story.run(Story.RETENTION.multipliedBy(2));

    assertThat(story.version(1).chain()).isNull();
    assertThat(liveChain()).isEqualTo(links);
    assertThat(story.control().retainedManifests())
        .containsExactlyInAnyOrderElementsOf(links.stream().map(Transfer::manifest).toList());
    assertThat(story.control().logAfter()).isLessThanOrEqualTo(links.getFirst().position());
  }

  @Test
  void aSnapshotThatComesAfterTheNextBuildStillShortensItsChain() {
    extend();
    Transfer fresh = story.replicated(0);
    Transfer later = extend();
    story.apply(new Command.AddSnapshot(2, fresh));
    assertThat(liveChain()).containsExactly(fresh, later);
  }

  @Test
  void aDeltaNeverFollowsASnapshotFromAfterItsPosition() {
    List<Transfer> before = liveChain();
    Transfer held = carried(1, story.head);
    story.run(Duration.ofSeconds(1));
    story.apply(new Command.AddSnapshot(1, story.replicated(0)));

    Transfer late = carried(1, held.position());
    assertThatThrownBy(() -> commit(late, 0, WITNESS)).hasMessageContaining("stored afresh");
    commit(held, 0, WITNESS);
    assertThat(liveChain()).containsExactly(before.getFirst(), held);
  }

  @Test
  void aBuildNeedsAWitnessAndARollbackTakesTheChainThatItRestores() {
    Transfer second = extend();
    assertThatThrownBy(() -> commit(carried(2, story.head), 0, null))
        .hasMessageContaining("no witness");
    extend();

    Transfer empty = carried(2, second.position());
    commit(empty, 2, null);
    assertThat(liveChain()).hasSize(3).endsWith(second, empty);
    assertThat(story.catalog().version(4).orElseThrow().restores()).isEqualTo(2);
  }

  @Test
  void aRollbackStartsFromTheRolledSnapshotThatItWasMadeOn() {
    story.refresh();
    story.run(Duration.ofSeconds(1));
    VersionChain own = story.version(1).chain();
    var rolled = new RolledSnapshot(1, new Transfer(new ChunkId(3, 0, 0, 0), 0, story.head, 77));
    List<ChunkId> kept = List.of(rolled.snapshot().manifest());
    String name = rolled.shipment().name();
    story.apply(new Command.TakeHold(name, Hold.Kind.REPLICATION, Hold.HEAD, 0, kept, 600_000));

    Transfer empty = carried(1, rolled.snapshot().position());
    commit(empty, 1, null);
    story.apply(new Command.Release(name));
    assertThat(liveChain()).containsExactly(rolled.snapshot(), empty);
    assertThat(story.control().committedManifests()).containsAll(kept);
    assertThat(story.version(1).chain()).isEqualTo(own);
  }

  @Test
  void smallDeltasAndARollbacksLinkOutlastTheirChainForHostsThatAreAway() {
    Transfer second = extend();
    extend();
    Transfer empty = carried(2, second.position());
    Transfer back = carried(3, story.head);
    var terms = new Terms("", 2, false, true);
    story.apply(
        new Command.Commit(new NewVersion(4, empty, List.of(back), 5, 500, terms, 0, null)));
    story.runUntil(() -> story.catalog().live() == 4);
    for (int build = 0; build < 5; build++) {
      extend();
    }
    story.run(Story.RETENTION);

    assertThat(story.version(4).chain()).isNull();
    Catalog.Version offered = story.catalog().version(4).orElseThrow();
    assertThat(offered.deltas()).containsExactly(back, empty);
    assertThat(offered.restores()).isEqualTo(2);
  }

  @Test
  void noChainPassesItsBound() {
    for (int build = 0; build < VersionChain.MAX_DELTAS; build++) {
      extend();
    }
    assertThatThrownBy(this::extend).isInstanceOf(NotAllowedException.class);
  }

  @Test
  void aRewriteIsAnnouncedUntilItCommitsButNotDuringARollout() {
    Shipment shipment = new Shipment("copy").forFleet();
    var id = new ChunkId(2, 0, 0, 0);
    story.apply(
        new Command.TakeHold(
            shipment.holdOf(1), Hold.Kind.REPLICATION, Hold.HEAD, 0, List.of(id), 600_000));
    assertThat(story.catalog().coming()).isEqualTo(new Catalog.Coming(2, List.of(id), null));
    assertThat(story.catalog().version(2)).isEmpty();

    story.apply(
        new Command.TakeHold(
            shipment.name(), Hold.Kind.REPLICATION, Hold.HEAD, 0, List.of(id), 600_000));
    assertThat(story.catalog().coming().snapshot()).isEqualTo(id);
    story.publish();
    assertThat(story.catalog().coming()).isNull();
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(story.catalog().coming()).as("once a rival has its number").isNull();
  }
}
