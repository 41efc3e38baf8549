package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Health;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.origin.ledger.ReplicatedState.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final Duration AGED = Story.RETENTION.plusMinutes(1);

  private final Story story = new Story(2);

  private Hold hold(String name, Hold.Kind kind, long position, long version, Duration lifetime) {
    story.apply(
        new Command.TakeHold(name, kind, position, version, List.of(), lifetime.toMillis()));
    return story.control().holds().get(name).orElseThrow();
  }

  private Transfer freshSnapshot() {
    Transfer snapshot = story.replicated(0);
    story.apply(new Command.AddSnapshot(story.catalog().live(), snapshot));
    return snapshot;
  }

  @Test
  void theLogIsKeptFromTheLiveSnapshotHoweverOld() {
    story.run(Duration.ofSeconds(5));
    story.refresh();
    Transfer first = story.version(1).snapshot();
    story.run(AGED);
    assertThat(story.catalog().logAfter()).isEqualTo(first.position());

    freshSnapshot();
    story.runUntil(() -> story.catalog().logAfter() > first.position());
    assertThat(story.catalog().logAfter()).isEqualTo(story.head - 10 * Story.RETENTION.toSeconds());
    assertThat(story.control().retainedManifests()).doesNotContain(first.manifest());
  }

  @Test
  void readersOfTheLiveSnapshotLetTheLogBeforeItGo() {
    story.refresh();
    story.run(Duration.ofSeconds(5));
    long position = freshSnapshot().position();
    hold("export-1", Hold.Kind.CHAINS, position, Hold.NO_VERSION, AGED.multipliedBy(3));

    story.run(AGED.multipliedBy(2));

    assertThat(story.catalog().logAfter()).isEqualTo(position);
    assertThat(story.control().isBuilding()).isFalse();
  }

  @Test
  void onlyACommitOfThisReleaseFoldsOldStamps() {
    var basis = new Basis(0, Map.of("t", 5L), 0, "");
    story.publish(new Terms("", 0, false, true, basis));
    story.refresh();
    story.run(AGED);
    story.refresh();
    story.run(AGED);
    story.refresh();
    assertThat(story.version(1).snapshot()).isNull();
    assertThat(story.version(1).terms().basis()).as("as in 0.2.0's snapshot").isEqualTo(basis);

    var delta = new Transfer(new ChunkId(1, 0, 0, 0), 4, story.head, 100);
    var next =
        new NewVersion(
            5, story.replicated(0), List.of(delta), 5, 500, new Terms("", 0, false, true));
    story.apply(
        new Command.Commit(
            next, new Premises(story.head, 4, Set.of(), false, Set.of(), false, null)));
    assertThat(story.version(1).terms().basis()).isEqualTo(basis.folded(Map.of()));
  }

  private void closeGap(long end) {
    GapCloser.decide(story.control(), end, story.version(1).statusMillis())
        .ifPresent(step -> {
          story.apply(step);
          closeGap(end);
        });
  }

  @Test
  void aGapThatNoOriginCanFillIsDroppedOnceNoTableNeedsIt() {
    story.refresh();
    hold("before", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, AGED);
    story.run(Duration.ofSeconds(5));
    long gapEnd = story.head;
    Control needy = story.control();
    closeGap(gapEnd);
    assertThat(story.control()).isEqualTo(needy);

    story.run(Duration.ofSeconds(5));
    freshSnapshot();
    hold("after", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, AGED);
    closeGap(gapEnd);
    assertThat(story.control().logAfter()).isEqualTo(gapEnd);
    assertThat(story.control().holds().all())
        .extracting(Hold::name)
        .contains("after")
        .doesNotContain("before");
  }

  @Test
  void droppingOldLogSendsTheFleetOneCatalogAMinute() {
    story.run(AGED);
    var revisions = new HashSet<Long>();
    for (int second = 0; second < 600; second++) {
      story.run(Duration.ofSeconds(1));
      revisions.add(story.catalog().revision());
    }
    assertThat(revisions).hasSizeBetween(10, 11);
  }

  @Test
  void aCutKeepsItsSnapshotAndLogUntilItExpires() {
    story.refresh();
    Transfer first = story.version(1).snapshot();
    Hold cut = hold("night", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, AGED.plusMinutes(5));
    assertThat(cut.position()).isEqualTo(story.head);
    story.run(Duration.ofSeconds(5));
    freshSnapshot();
    story.run(AGED);
    assertThat(story.catalog().logAfter()).isEqualTo(first.position());
    assertThat(story.control().committedManifests()).contains(first.manifest());

    story.run(Duration.ofMinutes(6));
    assertThat(story.control().holds().all()).isEmpty();
    long edge = story.catalog().logAfter();
    assertThat(edge).isGreaterThan(cut.position());
    assertThatThrownBy(() -> hold("old", Hold.Kind.PUBLISH, edge - 1, 0, AGED))
        .hasMessageContaining("dropped");
    assertThatThrownBy(() -> hold("new", Hold.Kind.PUBLISH, story.head + 1, 0, AGED))
        .hasMessageContaining("past the head");
    assertThat(hold("edge", Hold.Kind.PUBLISH, edge, 0, AGED).position()).isEqualTo(edge);
  }

  @Test
  void aPublishInsideABatchNeverMakesTheLogBeginThere() {
    story.run(Duration.ofSeconds(100));
    hold("publish", Hold.Kind.PUBLISH, 955, Hold.NO_VERSION, AGED.plus(AGED));
    story.run(AGED.plusMinutes(3));
    // A batch is 10 changes, and the log is dropped in steps of a minute, or 600.
    assertThat(story.catalog().logAfter()).isBetween(350L, 950L);
    assertThat(story.catalog().logAfter() % 10).isZero();
  }

  @Test
  void aSlowDownloadKeepsItsReplacedSnapshotAndTheLogAfterIt() {
    story.refresh();
    Transfer first = story.version(1).snapshot();
    Story.Actor slow = story.actors.get("sub-0");
    slow.loadingAt = first.position();
    story.run(Duration.ofSeconds(5));
    for (int night = 0; night < 4; night++) {
      story.refresh();
    }
    story.run(AGED);
    assertThat(story.control().retainedManifests()).contains(first.manifest());
    assertThat(story.catalog().logAfter()).isEqualTo(first.position());

    slow.loadingAt = Health.NONE;
    story.run(Duration.ofSeconds(30));
    assertThat(story.control().retainedManifests()).doesNotContain(first.manifest());
  }

  @Test
  void thePreviousVersionCanBeRestoredForOneRetentionPeriodAndIsThenRefused() {
    story.refresh();
    story.run(AGED);
    story.refresh();
    story.run(Story.RETENTION.minusSeconds(1));
    assertThat(story.control().releases().rollbackTarget(0).number()).isEqualTo(1);

    story.run(Duration.ofSeconds(62));
    assertThatThrownBy(() -> story.rollback(0)).hasMessageContaining("can no longer be restored");
  }

  @Test
  void whatIsKeptLevelsOffOverTwentyRefreshes() {
    var kept = new ArrayList<Integer>();
    for (int night = 0; night < 20; night++) {
      story.refresh();
      story.run(Duration.ofSeconds(30));
      kept.add(story.control().retainedManifests().size());
    }
    // Three snapshots, the live delta, and the nine retired ones that are smaller than a snapshot.
    assertThat(kept.subList(4, 10)).containsExactly(7, 8, 9, 10, 11, 12);
    assertThat(kept.subList(10, 20)).containsOnly(3 + 1 + 9);
    assertThat(story.control().history().inService()).hasSize(1);
  }

  @Test
  void anEarlierReleasesSweepLetsGoOfTheDeltasThatItDeleted() {
    for (int night = 0; night < 9; night++) {
      story.refresh();
      story.run(Duration.ofSeconds(30));
    }
    story.apply(PositionalCommand.decode(new Decoder(new byte[] {10, 0, 1})));
    assertThat(story.control().retainedManifests()).hasSize(3 + 4);
  }

  @Test
  void chunksWhoseHoldRanOutAreNotCommitted() {
    story.refresh();
    var version =
        new NewVersion(2, story.replicated(0), List.of(), 1, 1, new Terms("", 0, false, false));
    story.run(Duration.ofMinutes(11));
    assertThatThrownBy(() -> story.apply(new Command.Commit(version)))
        .hasMessageContaining("let go");
  }

  @Test
  void damagedCommandsAreRefusedUnlessTheyLookLikeALaterReleases() {
    long seed = 20270105;
    System.out.println("seed " + seed);
    var random = new Random(seed);
    story.refresh();
    var version =
        new NewVersion(2, story.replicated(0), List.of(), 1, 1, new Terms("id", 0, true, false));
    List<Command> samples =
        List.of(
            new Command.Commit(version),
            new Command.AddSnapshot(1, version.link()),
            new Command.Enrol(List.of(story.actors.get("sub-0").node), List.of("a"), List.of("b")),
            new Command.TakeHold("h", Hold.Kind.CUT, 1, 1, List.of(), 5),
            new Command.Draft(2, List.of("sub-1")),
            new Command.Advance(2, 0),
            new Command.Stage(2, 0, 10),
            new Command.Halt(2, "why"),
            new Command.Steer(2, false),
            new Command.Sweep(5, 5),
            new Command.Adopt(0, 1));
    var context = new Context(Story.LOG, 0, story.head, 5);
    for (int round = 0; round < 5_000; round++) {
      byte[] bytes = samples.get(random.nextInt(samples.size())).toBytes();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
      ControlState.Applied before = story.state.applied();
      try {
        story.state.apply(bytes, context);
      } catch (MissingFeatureException e) {
        assertThat(story.state.applied()).isSameAs(before);
      }
    }
    var restored = new ControlState();
    restored.restore(story.state.snapshot());
    assertThat(restored.applied()).isEqualTo(story.state.applied());
  }

  @Test
  void aRolloutThatWaitsForACanaryKeepsItsDeltaOnlyUntilThatHoldsAnErasureBack() {
    story.refresh();
    story.actors.values().forEach(actor -> actor.silent = true);
    story.run(Duration.ofSeconds(10));
    story.publish();
    story.run(AGED.multipliedBy(2));
    long before = story.head++;
    story.state.erased(before, new Context(Story.LOG, 0, story.head, story.wallMillis()));
    story.apply(new Command.ListErasures(story.replicated(0), 1));
    freshSnapshot();
    story.apply(new Command.AddSnapshot(2, story.replicated(0)));
    story.run(AGED);
    assertThat(story.version(2).deltas()).isNotEmpty();

    story.run(AGED);
    assertThat(story.catalog().logAfter()).isGreaterThan(before);
    story.actors.values().forEach(actor -> actor.silent = false);
    story.runUntil(() -> story.catalog().live() == 2);
  }
}
