package io.tidemark.server.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.version.ChunkId;
import io.tidemark.node.Metrics;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Story;
import io.tidemark.origin.ledger.ReplicatedState.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What keeps an erasure in the log, and what is said of it at the default retention. */
class ErasureDelaysTest {
  private final Story story = new Story(1);

  private long erase() {
    long after = story.head++;
    story.state.erased(after, new Context(Story.LOG, 0, story.head, story.wallMillis()));
    return story.head;
  }

  private void hold(String name, Hold.Kind kind, List<ChunkId> manifests, int hours) {
    long lifetime = Duration.ofHours(hours).toMillis();
    story.apply(new Command.TakeHold(name, kind, Hold.HEAD, Hold.NO_VERSION, manifests, lifetime));
  }

  private List<String> delaysAfter(int hours) {
    long now = story.wallMillis() + Duration.ofHours(hours).toMillis();
    return new ErasureDelays(story.control(), Duration.ofDays(2), now, Map.of()).all();
  }

  /** Erases a key, and goes on until the log has dropped that. */
  private long eraseAndDrop() {
    long erased = erase();
    var list = new ChunkId(1, 2, 3, erased);
    hold("copy-" + erased, Hold.Kind.REPLICATION, List.of(list), 1);
    story.apply(new Command.ListErasures(new Transfer(list, 0, erased, 100), 1));
    story.run(Duration.ofMinutes(61));
    assertThat(story.catalog().logAfter()).isGreaterThan(erased);
    return erased;
  }

  private List<String> overdueAfter(int hours) {
    story.skip(Duration.ofHours(hours));
    story.run(Duration.ofMinutes(2));
    return story.observer().status(StatusAssembler.Query.TOTALS).orElseThrow().problems().stream()
        .map(FleetStatus.Problem::text)
        .filter(text -> text.contains("overdue"))
        .toList();
  }

  @Test
  void nodesThatLackAnErasureAreNamedOnceItIsOverdueAndUntilTheyApplyIt() throws IOException {
    story.run(Duration.ofSeconds(5));
    long first = eraseAndDrop();
    long second = eraseAndDrop();
    story.add("at-cap", Role.SUBSCRIBER).appliesThrough = first - 1;
    story.add("relay", Role.RELAY).appliesThrough = first;
    story.add("past-both", Role.SUBSCRIBER).appliesThrough = second;
    story.add("empty", Role.SUBSCRIBER).appliesThrough = Health.NONE;

    assertThat(overdueAfter(22)).isEmpty();
    assertThat(overdueAfter(1)).singleElement().asString().endsWith(": at-cap");
    assertThat(overdueAfter(1)).singleElement().asString().endsWith(": at-cap, relay");
    assertThat(overdueAfter(1000)).singleElement().asString().endsWith(": at-cap, relay");
    assertThat(story.control().erasures().spans()).as("one stands for all before").hasSize(1);
    var metrics = new Metrics();
    new FleetMetrics(story.observer()).register(metrics);
    assertThat(new String(metrics.scrape().bytes(), UTF_8)).contains("erasure_delays 1.0");

    story.actors.get("at-cap").appliesThrough = Long.MAX_VALUE;
    story.actors.get("relay").silent = true;
    assertThat(overdueAfter(0)).singleElement().asString().endsWith(": relay");
  }

  @Test
  void aPositionInAnotherLogShowsNoErasureOfThisOne() {
    story.run(Duration.ofSeconds(5));
    eraseAndDrop();
    story.add("unadopted", Role.SUBSCRIBER).logId = new UUID(7, 7);
    assertThat(overdueAfter(24)).singleElement().asString().endsWith(": unadopted");
  }

  @Test
  void anAbandonedHistoryShowsOnlyTheErasuresFromBeforeItParted() {
    EpochHistory shared = EpochHistory.NONE.begin(new Epoch(1, 1, 0));
    story.run(Duration.ofSeconds(5));
    long erased = eraseAndDrop();
    story.epochs = shared.begin(new Epoch(2, 50, erased));
    story.add("lacks-it", Role.SUBSCRIBER).history = shared.begin(new Epoch(3, 49, erased - 1));
    story.add("has-it", Role.SUBSCRIBER).history = shared.begin(new Epoch(4, 50, erased));
    assertThat(overdueAfter(24)).singleElement().asString().endsWith(": lacks-it");
  }

  @Test
  void theLogKeepsAnErasureUntilTheListHasIt() {
    story.run(Duration.ofSeconds(5));
    long erased = erase();
    story.run(Duration.ofMinutes(33));
    assertThat(story.catalog().logAfter()).isEqualTo(erased - 1);
    assertThat(delaysAfter(60)).isEmpty();
    assertThat(delaysAfter(70)).singleElement().asString().contains("are still on the disks");

    var list = new ChunkId(1, 2, 3, 4);
    hold("copy", Hold.Kind.REPLICATION, List.of(list), 1);
    story.apply(new Command.ListErasures(new Transfer(list, 0, erased, 100), 1));
    story.runUntil(() -> story.catalog().logAfter() > erased);
    assertThat(story.control().committedManifests()).contains(list);
    assertThat(story.catalog().manifests()).as("what the fleet is offered").doesNotContain(list);
    assertThat(delaysAfter(70)).isEmpty();
  }

  @Test
  void onlyACutThatIsTooLongAndBeforeAnErasureIsNamed() {
    hold("usual", Hold.Kind.CUT, List.of(), 48);
    hold("long", Hold.Kind.CUT, List.of(), 100);
    assertThat(delaysAfter(0)).isEmpty();
    erase();
    hold("later", Hold.Kind.CUT, List.of(), 100);
    assertThat(delaysAfter(0)).singleElement().asString().startsWith("the cut long would keep");
  }

  @Test
  void aVersionWhoseSnapshotIsNotRenewedIsNamed() {
    story.run(Duration.ofSeconds(5));
    story.refresh();
    erase();
    assertThat(delaysAfter(13)).isEmpty();
    assertThat(delaysAfter(21)).singleElement().asString().startsWith("version 1 is live");
  }
}
