package io.tidemark.server.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.status.FleetStatus.Level;
import io.tidemark.api.status.FleetStatus.Member;
import io.tidemark.api.status.RolloutStatus;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.Tick;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.fleet.Validity;
import io.tidemark.node.Metrics;
import io.tidemark.node.http.HttpServer;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Story;
import io.tidemark.origin.control.Terms;
import io.tidemark.server.routes.StatusRoutes;
import io.tidemark.stream.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FleetStatusTest {
  private final Story story = new Story(4);

  private FleetStatus status() {
    var query = new StatusAssembler.Query(100, Duration.ofMinutes(10), Duration.ofMinutes(1));
    return story.observer().status(query).orElseThrow();
  }

  private Member member(String name) {
    return status().subscribers().stream()
        .filter(one -> one.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private Report report(String name) {
    return story.watch.survey().sightings().get(name).report();
  }

  private static Report resent(Report report, long incarnation, long sequence) {
    return new Report(
        report.node(),
        report.place(),
        incarnation,
        sequence,
        report.nodeInfo(),
        report.health(),
        "",
        0,
        false);
  }

  @Test
  @ExpectedToFail("until it reports or counts as silent, a restart looks like a late report")
  void aSubscriberThatHasJustRestartedIsNotShownAsTheProcessBefore() {
    story.refresh();
    Story.Actor restarted = story.actors.get("sub-1");
    restarted.incarnation++;
    restarted.version = 0;
    restarted.silent = true;
    story.run(Duration.ofSeconds(2));
    assertThat(member("sub-1").state()).isNotEqualTo("live");
  }

  @Test
  void oneSilentSubscriberIsAWarningAndMostAreCritical() {
    story.refresh();
    story.run(Duration.ofSeconds(1));
    assertThat(status().verdict()).isEqualTo(Level.OK);

    story.actors.get("sub-2").silent = true;
    story.run(Duration.ofSeconds(8));
    assertThat(status().verdict()).isEqualTo(Level.WARNING);
    Member worst = status().subscribers().getFirst();
    assertThat(worst)
        .as("it may have restarted from an older checkpoint since it last reported")
        .extracting(Member::name, Member::state, Member::lag, Member::stalenessMs, Member::heardMs)
        .containsExactly("sub-2", "silent", null, null, 8_000L);

    story.actors.get("sub-1").silent = true;
    story.actors.get("sub-3").state = Health.State.CUT_OFF;
    story.run(Duration.ofSeconds(8));
    assertThat(status().verdict()).isEqualTo(Level.CRITICAL);
  }

  @Test
  void overATenthOfALargeFleetBeingStaleIsCritical() throws IOException {
    var large = new Story(100);
    large.refresh();
    var metrics = new Metrics();
    new FleetMetrics(large.observer()).register(metrics);
    for (int i = 0; i <= 10; i++) {
      large.actors.get("sub-" + i).state = Health.State.BEHIND;
      large.run(Duration.ofSeconds(1));
      assertThat(large.observer().status(StatusAssembler.Query.TOTALS).orElseThrow().verdict())
          .isEqualTo(i < 10 ? Level.WARNING : Level.CRITICAL);
    }
    assertThat(new String(metrics.scrape().bytes(), UTF_8)).contains("tidemark_fleet_verdict 2.0");
  }

  private void restartAndLoad(String name) {
    story.actors.get(name).incarnation++;
    story.actors.get(name).state = Health.State.LOADING;
    story.run(Duration.ofSeconds(8));
  }

  @Test
  void aSubscriberThatStartsIsNoWarningUntilItHasTakenLong() {
    story.refresh();
    restartAndLoad("sub-1");
    assertThat(member("sub-1").state()).isEqualTo("loading");
    assertThat(status().problems()).isEmpty();

    story.run(Duration.ofMinutes(10));
    assertThat(status().problems())
        .map(FleetStatus.Problem::text)
        .contains("1 of 4 subscribers loading: sub-1");
  }

  @Test
  void aFewThatStartAreNoAlarmEvenIfTheyAreMostOfTheFleetButManyAre() {
    story.refresh();
    List.of("sub-0", "sub-1", "sub-2").forEach(this::restartAndLoad);
    assertThat(status().problems()).isEmpty();

    for (int i = 0; i < 7; i++) {
      story.add("new-" + i, Role.SUBSCRIBER).state = Health.State.LOADING;
    }
    story.run(Duration.ofSeconds(2));
    assertThat(status().problems())
        .containsExactly(new FleetStatus.Problem(Level.CRITICAL, "1 of 11 subscribers are live"));
  }

  @Test
  void releasesAndCertificatesCoverEachNodeOfEveryTableOnce() {
    var campaigns = new Story(6);
    campaigns.actors.get("sub-5").nodeInfo = new NodeInfo("9.0.0", new Validity(0, 4_102_444_800L));
    campaigns.refresh();
    story.refresh();
    FleetStatus all =
        ClusterStatus.of(
                story.observer(),
                List.of(campaigns.observer(new TableName("campaigns"))),
                StatusAssembler.Query.TOTALS)
            .orElseThrow();
    assertThat(status().releases()).isEqualTo(Map.of(NodeInfo.RELEASE, 4));
    assertThat(all.releases()).isEqualTo(Map.of(NodeInfo.RELEASE, 5, "9.0.0", 1));
    assertThat(all.firstExpiry().node()).isEqualTo("sub-5");
  }

  @Test
  void aSubscriberThatStartsOverAndOverOrWithAProblemIsAWarning() {
    story.refresh();
    restartAndLoad("sub-1");
    restartAndLoad("sub-1");
    story.actors.get("sub-2").problems = Problem.Kind.TABLE.of("it does not fit");
    restartAndLoad("sub-2");

    assertThat(status().problems())
        .map(FleetStatus.Problem::text)
        .containsExactly("2 of 4 subscribers loading: sub-2, sub-1");
  }

  @Test
  void aSubscriberThatMayHaveAnotherHistoryOfThisLogHasNoLag() {
    story.refresh();
    story.actors.get("sub-0").state = Health.State.CUT_OFF;
    story.actors.get("sub-1").state = Health.State.BEHIND;
    story.run(Duration.ofSeconds(1));
    assertThat(member("sub-0").lag()).isNull();
    assertThat(member("sub-1").lag()).isNotNull();
  }

  private String metrics() throws IOException {
    var metrics = new Metrics();
    new FleetMetrics(story.observer()).register(metrics);
    return new String(metrics.scrape().bytes(), UTF_8);
  }

  @Test
  void theWorstStalenessIsUnknownWhileAnyServingSubscribersIs() throws IOException {
    story.refresh();
    story.actors.get("sub-0").state = Health.State.LOADING;
    story.actors.get("sub-0").stalenessMillis = Health.NONE;
    story.run(Duration.ofSeconds(1));
    assertThat(status().totals().reportedMs()).isEqualTo(new FleetStatus.Spread(20L, 20L, 20L));

    story.actors.get("sub-0").state = Health.State.CUT_OFF;
    story.run(Duration.ofSeconds(1));
    assertThat(status().totals().reportedMs()).isEqualTo(new FleetStatus.Spread(20L, null, null));
    assertThat(metrics()).contains("tidemark_fleet_staleness_seconds{rank=\"max\"} +Inf");

    story.actors.get("sub-0").stalenessMillis = 20;
    story.run(Duration.ofSeconds(1));
    story.actors.get("sub-0").silent = true;
    story.run(Duration.ofSeconds(8));
    assertThat(status().totals().reportedMs().max()).isNull();
  }

  @Test
  void aProblemShowsInTheVerdictTheOrderAndTheMetricsWhateverTheNodeIsBusyWith()
      throws IOException {
    story.refresh();
    story.actors.values().forEach(actor -> actor.loadingAt = 0);
    story.actors.get("sub-0").stalenessMillis = 900;
    story.run(Duration.ofSeconds(1));
    assertThat(status().problems()).isEmpty();
    assertThat(metrics()).contains("tidemark_fleet_problem_nodes{role=\"subscriber\"} 0.0");

    story.actors.get("sub-3").problems = Problem.Kind.DISK.of("No space left on device");
    story.run(Duration.ofSeconds(1));
    assertThat(status().problems())
        .map(FleetStatus.Problem::text)
        .containsExactly("1 of 4 subscribers live, but reporting a problem: sub-3");
    assertThat(status().subscribers().getFirst().reason()).contains("No space left");
    assertThat(metrics()).contains("tidemark_fleet_problem_nodes{role=\"subscriber\"} 1.0");
  }

  @Test
  void aSubscriberThatLosesItsNameToARelayIsAWarningUntilItLeaves() {
    story.refresh();
    story.actors.put("relay", new Story.Actor(new Node("sub-0", Role.RELAY, "z1", "r:1", "")));
    story.run(Duration.ofSeconds(8));
    assertThat(status().subscribers()).hasSize(3);
    assertThat(status().verdict()).isEqualTo(Level.WARNING);
    assertThat(status().relays().getFirst().reason()).contains("a subscriber also uses the name");

    story.actors.get("sub-0").silent = true;
    story.run(Duration.ofMinutes(1));
    assertThat(status().verdict()).isEqualTo(Level.WARNING);

    story.actors.get("sub-0").silent = false;
    story.actors.get("sub-0").leaving = true;
    story.run(Duration.ofSeconds(1));
    assertThat(status().problems()).isEmpty();
    assertThat(status().relays()).hasSize(1);
  }

  @Test
  void aCertificateWarnsInItsLastTwoWeeksOrTheLastFifthOfAShortLife() {
    story.refresh();
    long now = story.wallMillis() / 1000;
    long day = Duration.ofDays(1).toSeconds();
    story.actors.get("sub-0").nodeInfo =
        NodeInfo.own(new Validity(now - 350 * day, now + 15 * day));
    story.actors.get("sub-1").nodeInfo =
        new NodeInfo("9.0.0", new Validity(now - day, now + 2 * day));
    story.run(Duration.ofSeconds(1));
    assertThat(status().verdict()).isEqualTo(Level.OK);
    assertThat(status().releases()).isEqualTo(Map.of(NodeInfo.RELEASE, 3, "9.0.0", 1));
    assertThat(status().firstExpiry().node()).isEqualTo("sub-1");

    story.actors.get("sub-2").nodeInfo =
        NodeInfo.own(new Validity(now - 350 * day, now + 13 * day));
    story.actors.get("sub-3").nodeInfo = NodeInfo.own(new Validity(now - 6 * day, now + day));
    story.run(Duration.ofSeconds(1));
    assertThat(status().verdict()).isEqualTo(Level.WARNING);
    assertThat(status().problems().getFirst().text())
        .startsWith("2 nodes need a new certificate: that of sub-3 expires at");
  }

  @Test
  void anOriginThatOnlyTheLeaderFindsSickIsNamed() {
    for (String name : List.of("origin-1", "origin-2")) {
      var node = new Node(name, Role.ORIGIN, "z1", name + ":1", "");
      story.apply(new Command.Enrol(List.of(node), List.of(), List.of()));
    }
    story.refresh();
    story.run(Duration.ofSeconds(1));
    assertThat(status().verdict()).isEqualTo(Level.OK);

    story.sick = Map.of("origin-2", "its link is lossy");
    assertThat(status().verdict()).isEqualTo(Level.WARNING);
    assertThat(status().problems().toString()).contains("the origin origin-2: its link is lossy");
  }

  @Test
  void aSubscriberIsListedWithItsUrlIfItGaveOne() {
    var node = new Node("bidder", Role.SUBSCRIBER, "z1", "bidder:1", "https://bidder/status");
    story.actors.put(node.name(), new Story.Actor(node));
    story.run(Duration.ofSeconds(1));
    assertThat(member("bidder").http()).isEqualTo("https://bidder/status");
    assertThat(member("sub-0").http()).isNull();
  }

  @Test
  void aFeedThatLaggedOnlyAtAReportsPositionCountsInItsStaleness() {
    story.refresh();
    story.run(Duration.ofSeconds(1));
    Report old = report("sub-0");
    story.actors.get("sub-0").silent = true;
    story.watch.tick(new Tick(story.head, 0, story.nanos() + 1, Duration.ofMillis(500).toNanos()));
    story.run(Duration.ofSeconds(1));
    story.watch.hear(List.of(resent(old, old.incarnation(), old.sequence() + 1)));

    assertThat(member("sub-0").logStalenessMs()).isEqualTo(1_000);
    assertThat(member("sub-0").stalenessMs()).isEqualTo(1_500);
  }

  @Test
  void aReportThatWaitedInAFrozenRelayIsNotTakenForFresh() {
    story.refresh();
    story.run(Duration.ofSeconds(1));
    Report old = report("sub-0");
    story.actors.get("sub-0").silent = true;
    story.run(Duration.ofSeconds(30));
    story.watch.hear(List.of(resent(old, old.incarnation(), old.sequence() + 1)));

    assertThat(member("sub-0").reportedStalenessMs()).isEqualTo(20);
    assertThat(member("sub-0").stalenessMs()).isEqualTo(30_000);
    assertThat(status().totals().reportedMs().max()).isEqualTo(30_000);
    assertThat(member("sub-0").state()).isEqualTo("behind");
  }

  @Test
  void aReportFromBeforeARestartDoesNotReplaceOneFromAfter() {
    story.refresh();
    story.run(Duration.ofSeconds(1));
    Report before = report("sub-0");
    story.actors.get("sub-0").incarnation++;
    story.actors.get("sub-0").state = Health.State.BEHIND;
    story.run(Duration.ofSeconds(1));
    story.watch.hear(List.of(resent(before, before.incarnation(), Long.MAX_VALUE)));
    assertThat(member("sub-0").state()).isEqualTo("behind");
  }

  @Test
  void aCloneOfAWholeMachineShowsByReportingAlongsideTheOriginal() {
    story.refresh();
    var clone = new Story.Actor(story.actors.get("sub-0").node);
    clone.incarnation = 2;
    story.actors.put("clone", clone);
    story.run(Duration.ofSeconds(4));
    assertThat(status().verdict()).isEqualTo(Level.WARNING);
    assertThat(member("sub-0").reason()).contains("2 processes use the name sub-0");

    story.actors.get("sub-0").silent = true;
    story.run(Duration.ofSeconds(8));
    assertThat(member("sub-0").state()).isEqualTo("live");
    assertThat(member("sub-0~twin2").state()).isEqualTo("silent");
    assertThat(status().rollout().away()).isOne();

    story.watch = story.newWatch();
    story.run(Duration.ofSeconds(8));
    assertThat(member("sub-0~twin2").state()).isEqualTo("silent");
  }

  @Test
  void aLateReportOfAProcessThatWasNeverHeardMakesNoTwin() {
    story.refresh();
    story.run(Duration.ofSeconds(1));
    story.watch.hear(List.of(resent(report("sub-0"), 99, 1)));
    story.run(Duration.ofSeconds(10));
    assertThat(status().subscribers()).hasSize(4);
    assertThat(status().problems()).isEmpty();
  }

  @Test
  void aSilentNodeMayBeReplacedOnAnotherMachine() {
    story.refresh();
    Story.Actor actor = story.actors.get("sub-0");
    actor.silent = true;
    story.run(Duration.ofSeconds(8));
    actor.silent = false;
    actor.place++;
    actor.incarnation++;
    story.run(Duration.ofSeconds(8));
    assertThat(status().problems()).isEmpty();
  }

  @Test
  void anOriginThatHasJustStartedKnowsNothingAndSaysSo() {
    story.refresh();
    story.watch = story.newWatch();
    assertThat(status().subscribers())
        .hasSize(4)
        .allMatch(one -> one.state().equals("silent") && one.stalenessMs() == null);
    assertThat(status().verdict()).isEqualTo(Level.CRITICAL);
    assertThat(status().rollout().done()).isFalse();
  }

  @Test
  void anIdleClusterRaisesNoAlarm() {
    story.refresh();
    story.changesPerStep = 0;
    story.run(Duration.ofMinutes(5));
    assertThat(status().problems()).isEmpty();
  }

  @Test
  void aQuietSourceAndAnOldTableAreWarningsAndARollbackMakesNoTableYounger() {
    story.refresh();
    story.run(Duration.ofMinutes(11));
    story.sources.add(new FleetStatus.Source("tags-3", 930, 61_000, 0, 0));
    story.publish(new Terms("", 1, false, true));
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(status().problems())
        .map(FleetStatus.Problem::text)
        .containsExactly(
            "the live table was built 11.1 min ago", "1 of 1 sources silent: tags-3 for 61.0 s");
  }

  @Test
  void theWaitEndsOnlyWhenEveryLiveSubscriberServesTheVersion() {
    story.refresh();
    story.actors.get("sub-0").silent = true;
    story.actors.get("sub-1").stuck = true;
    story.run(Duration.ofSeconds(6));
    story.refresh();
    assertThat(status().rollout().done()).isFalse();
    assertThat(status().rollout().waitingFor())
        .map(RolloutStatus.Laggard::name)
        .containsExactly("sub-1");

    story.actors.get("sub-1").stuck = false;
    story.run(Duration.ofSeconds(1));
    assertThat(status().rollout().done()).isTrue();
  }

  @Test
  void theWaitNeverEndsWellWhileTheWholeFleetIsAway() {
    story.refresh();
    story.actors.values().forEach(actor -> actor.silent = true);
    story.actors.get("sub-0").silent = false;
    story.actors.get("sub-0").state = Health.State.CUT_OFF;
    story.run(Duration.ofSeconds(6));
    assertThat(status().rollout().done()).as("the live version").isFalse();

    story.publish(new Terms("", 0, false, true));
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(status().rollout().done()).as("in one wave").isFalse();

    story.publish(new Terms("", 0, true, false));
    story.run(Duration.ofMinutes(5));
    assertThat(status().rollout())
        .extracting(RolloutStatus::state, RolloutStatus::away, RolloutStatus::done)
        .containsExactly("rolling", 4, false);

    story.actors.get("sub-1").silent = false;
    story.runUntil(() -> status().rollout().done());
    assertThat(story.actors.get("sub-1").version).isEqualTo(3);
  }

  @Test
  void aHostileSourceNameStaysOneLabel() throws IOException {
    story.refresh();
    story.sources.add(new FleetStatus.Source("a\"} 1\nforged 2", 0, 1_500, 0, 0));
    assertThat(metrics())
        .contains("tidemark_source_silence_seconds{source=\"a\\\"} 1\\nforged 2\"} 1.5")
        .contains("tidemark_fleet_subscribers{state=\"live\"} 4.0")
        .doesNotContain("\nforged");
  }

  @Test
  void aStoppedAgentIsMissedOnceADeployWouldBeOverAndNoRolloutWaitsForIt() {
    story.refresh();
    story.actors.values().forEach(host -> host.leaving = true);
    story.actors.get("sub-1").problems = Problem.Kind.STILL_READ.of("stopped");
    story.run(Duration.ofSeconds(1));
    story.actors.clear();
    story.run(Duration.ofSeconds(30));
    assertThat(status().problems()).isEmpty();
    story.run(Duration.ofSeconds(40));
    assertThat(status().subscribers()).extracting(Member::name).containsExactly("sub-1");
    assertThat(status().problems()).anyMatch(problem -> problem.text().endsWith("silent: sub-1"));
    story.refresh();
  }

  @Test
  void noRolloutWaitsForAStoppedAgentAfterTheOriginsRestart() {
    story.refresh();
    story.actors.values().forEach(host -> host.leaving = true);
    story.actors.get("sub-1").problems = Problem.Kind.STILL_READ.of("stopped");
    story.run(Duration.ofSeconds(1));
    story.actors.clear();
    story.newLeader();
    story.refresh();
  }

  @Test
  void theLastRelayIsMissedUntilAnotherComesAndIsNoParentMeanwhile() {
    Story.Actor relay = story.add("old", Role.RELAY);
    story.refresh();
    relay.leaving = true;
    story.run(Duration.ofSeconds(1));
    relay.silent = true;
    assertThat(story.catalog().nodes(Role.RELAY)).isEmpty();
    story.run(Duration.ofMinutes(1));
    assertThat(status().problems()).anyMatch(problem -> problem.text().endsWith("silent: old"));
    story.add("new", Role.RELAY);
    story.run(Duration.ofSeconds(3));
    assertThat(status().problems()).isEmpty();
  }

  @Test
  void buildsOfChangedRowsDoNotMakeTheTableYounger() {
    story.refresh();
    story.run(Duration.ofMinutes(11));
    story.publish(
        new Terms("", 0, false, true, new Basis(story.head, null, Basis.CHANGED_ONLY, "")));
    story.runUntil(() -> story.catalog().live() == 2);
    assertThat(status().problems()).anyMatch(problem -> problem.text().contains("was built"));
    story.refresh();
    assertThat(status().problems()).isEmpty();
  }

  @Test
  void aCurrentVerdictWaitsUntilEveryTableHasHeardFromItsFleet() throws IOException {
    var named = new Story(3);
    story.refresh();
    named.refresh();
    named.newLeader();
    try (var http = new HttpServer();
        var origins = new Origins(List.of(http.url()), null)) {
      var sender = new CommandSender(_ -> new CompletableFuture<>(), Runnable::run);
      new StatusRoutes(
              story.observer(),
              new FreshnessHistory(story.observer()),
              sender,
              () -> List.of(named.observer(new TableName("users"))))
          .register(http);
      http.start();
      Call check = Call.get("/v1/fleet?current=true").retryFor(Duration.ZERO);
      assertThatThrownBy(() -> origins.call(check)).hasMessageContaining("only just started");
      named.run(Duration.ofSeconds(2));
      assertThat(origins.call(check)).isNotEmpty();
    }
  }
}
