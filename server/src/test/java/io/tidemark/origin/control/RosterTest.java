package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterTest {
  private static List<String> relays(Story story) {
    return story.catalog().nodes(Role.RELAY).stream().map(Node::name).toList();
  }

  @Test
  void aSilentSubscriberCountsAcrossLeadersUntilAFullRosterNeedsItsPlace() {
    var story = new Story(3);
    story.run(Duration.ofSeconds(1));
    story.actors.get("sub-1").silent = true;
    story.newLeader();
    story.run(Duration.ofMinutes(10));
    assertThat(story.control().roster().nodes()).containsKey("sub-1");

    var hasty =
        new ControlSettings(
            Story.RETENTION,
            Story.INTERVAL,
            Story.INTERVAL,
            Story.INTERVAL,
            Duration.ofMinutes(9),
            0,
            0);
    var keeper = new RosterKeeper(hasty);
    assertThat(keeper.decide(story.control(), Story.LOG, story.watch.survey())).isEmpty();

    List<Node> flood =
        IntStream.range(3, Roster.MAX_NODES)
            .mapToObj(i -> new Node("x" + i, Role.SUBSCRIBER, "z1", "x:1", ""))
            .toList();
    story.apply(new Command.Enrol(flood, List.of(), List.of()));
    keeper.decide(story.control(), Story.LOG, story.watch.survey()).ifPresent(story::apply);
    assertThat(
            story.control().roster().nodes().keySet().stream()
                .filter(name -> name.startsWith("sub")))
        .containsExactly("sub-0", "sub-2");
  }

  @Test
  void aSilentSubscriberCountsUntilItIsForgotten() {
    var story = new Story(2);
    story.changesPerStep = 0;
    story.run(Duration.ofSeconds(1));
    story.actors.get("sub-1").silent = true;
    story.run(Duration.ofDays(7).plusMinutes(1));

    assertThat(story.control().roster().nodes()).containsOnlyKeys("sub-0", "sub-1");
  }

  @Test
  void aNodeThatLeavesCleanlyNoLongerCountsUntilItIsBack() {
    var story = new Story(2);
    story.run(Duration.ofSeconds(1));
    Story.Actor leaver = story.actors.get("sub-1");
    leaver.leaving = true;
    story.run(Duration.ofSeconds(1));
    assertThat(story.control().roster().nodes()).containsOnlyKeys("sub-0");

    leaver.leaving = false;
    leaver.incarnation++;
    story.run(Duration.ofSeconds(1));
    assertThat(story.control().roster().nodes()).containsOnlyKeys("sub-0", "sub-1");
  }

  @Test
  void aSubscriberUnderARelaysNameNeitherReplacesNorRemovesIt() {
    var story = new Story(0);
    var impostor = new Story.Actor(new Node("relay-1", Role.SUBSCRIBER, "z1", "elsewhere:1", ""));
    story.actors.put("impostor", impostor);
    story.run(Duration.ofSeconds(1));
    Story.Actor relay = story.add("relay-1", Role.RELAY);
    story.run(Duration.ofSeconds(1));
    assertThat(story.control().roster().nodes())
        .as("though it came second")
        .containsValue(relay.node);

    relay.silent = true;
    story.newLeader();
    for (boolean leaving : List.of(false, true)) {
      impostor.leaving = leaving;
      story.run(Duration.ofSeconds(10));
      assertThat(story.control().roster().nodes()).containsValue(relay.node);
      assertThat(story.watch.survey().sightings()).isEmpty();
    }
  }

  @Test
  void aSilentRelayLeavesTheTreeButStillCounts() {
    var story = new Story(0);
    story.add("relay-1", Role.RELAY);
    Story.Actor second = story.add("relay-2", Role.RELAY);
    story.run(Duration.ofSeconds(1));
    second.silent = true;
    story.run(Story.SETTINGS.relaySilence().plusSeconds(2));
    assertThat(relays(story)).containsExactly("relay-1");
    assertThat(story.control().roster().nodes()).containsKey("relay-2");

    second.silent = false;
    story.run(Duration.ofSeconds(1));
    assertThat(relays(story)).containsExactly("relay-1", "relay-2");
  }

  @Test
  void aRegionThatIsWhollySilentKeepsItsRelays() {
    var story = new Story(0);
    story.add("relay-1", Role.RELAY);
    var relay = new Story.Actor(new Node("relay-2", Role.RELAY, "far", "z1", "far:1", ""));
    var host = new Story.Actor(new Node("host", Role.SUBSCRIBER, "far", "z1", "far:2", ""));
    story.actors.put("relay-2", relay);
    story.actors.put("host", host);
    story.run(Duration.ofMinutes(1));
    relay.silent = true;
    host.silent = true;
    story.run(Duration.ofMinutes(5));
    host.silent = false;
    story.run(Duration.ofSeconds(10));
    assertThat(relays(story)).hasSize(2);

    story.run(Story.SETTINGS.relaySilence());
    assertThat(relays(story)).containsExactly("relay-1");
  }

  @Test
  void noRelayIsDroppedBecauseTheOriginsWereAwayOrCutOff() {
    var story = new Story(0);
    Story.Actor quick = story.add("relay-1", Role.RELAY);
    Story.Actor slow = story.add("relay-2", Role.RELAY);
    story.run(Duration.ofMinutes(1));
    slow.silent = true;
    story.skip(Duration.ofHours(1));
    story.run(Duration.ofSeconds(10));
    assertThat(relays(story)).hasSize(2);

    quick.silent = true;
    story.run(Duration.ofMinutes(10));
    quick.silent = false;
    story.run(Duration.ofSeconds(10));
    assertThat(relays(story)).hasSize(2);
  }

  @Test
  void twentyThousandJoinInTenCommandsAndNoNewCatalog() {
    var story = new Story(20_000);
    long revision = story.catalog().revision();
    int before = story.commands;
    story.runUntil(() -> story.control().roster().nodes().size() == 20_000);
    assertThat(story.commands - before).isEqualTo(10);
    assertThat(story.catalog().revision()).isEqualTo(revision);
  }

  @Test
  void aSubscriberCannotTakeAnOriginsName() {
    var story = new Story(1);
    var origin = new Node("sub-0", Role.ORIGIN, "z1", "a:1", "");
    story.apply(new Command.Enrol(List.of(origin), List.of(), List.of()));
    story.run(Duration.ofSeconds(2));
    assertThat(story.catalog().nodes()).containsExactly(origin);
  }
}
