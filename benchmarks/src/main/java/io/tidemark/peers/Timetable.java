package io.tidemark.peers;

import io.tidemark.cli.Quantities;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Fault;
import io.tidemark.rig.history.Event.Healed;
import io.tidemark.rig.history.Event.Phase;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.roles.Steps;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plays this machine's part of a script. Only pauses take time, and each ends at a time that
 * follows from the start, so machines keep in step without talking to each other.
 */
final class Timetable {
  private static final Duration RELAY_TURN = Duration.ofSeconds(15);
  private static final Duration DEPLOY_TURN = Duration.ofSeconds(5);
  private static final int DEPLOY_WAVES = 10;

  /** Leadership is read this early, or a successor's machine might strike as well. */
  private static final Duration LOOK_AHEAD = Duration.ofMillis(500);

  private final Setup setup;
  private final List<Node> nodes;
  private final Steps steps;
  private final Recorder trace;
  private final List<Node> struck = new ArrayList<>();
  private List<Node> leaders = List.of();
  private @Nullable Feed feed;
  private Instant due = Instant.EPOCH;
  private int relaysStruck;
  private long version = 1;

  Timetable(Setup setup, String script, List<Node> nodes, Recorder trace) {
    this.setup = setup;
    this.nodes = nodes;
    this.trace = trace;
    steps = new Steps(script, actions());
  }

  private Map<String, Steps.Action> actions() {
    var actions = new HashMap<String, Steps.Action>();
    Steps.PAUSES.forEach(
        name -> actions.put(name, time -> pause(Quantities.duration(time.getFirst()))));
    actions.put("build", percent -> drive(to -> to.build(Steps.share(percent), false)));
    actions.put("rewrite", percent -> drive(to -> to.build(Steps.share(percent), true)));
    actions.put("publish", _ -> publish());
    actions.put("burst", this::burst);
    actions.put("kill-relay", _ -> kill(nextRelays(1)));
    actions.put("freeze-relay", _ -> freeze(nextRelays(1)));
    actions.put("kill-half-relays", _ -> kill(nextRelays(Math.ceilDiv(Place.ZONES, 2))));
    actions.put("kill-leader", _ -> kill(leaders));
    actions.put("freeze-leader", _ -> freeze(leaders));
    actions.put(
        "freeze-subscribers",
        count -> freeze(range(Trace.SUBSCRIBER, 0, Integer.parseInt(count.getFirst()))));
    actions.put("restart-relays", _ -> restartRelays());
    actions.put("deploy", flags -> deploy(flags.contains("empty")));
    // Only noted, so that the report leaves the zone out. The network is cut from outside.
    actions.put(
        "cut-zone",
        _ -> strike(at(place -> place.zone() == Place.ZONES - 1), "partition", _ -> {}));
    actions.put("heal", _ -> heal());
    return actions;
  }

  /** Plays from this time on this machine's clock. Only the driver's machine has a feed. */
  void play(Instant start, @Nullable Feed driven) throws IOException {
    feed = driven;
    due = start;
    pause(Duration.ZERO);
    for (String step : steps.all()) {
      System.err.printf("%s, %d ms late%n", step, Duration.between(due, Instant.now()).toMillis());
      drive(_ -> trace.add(new Phase(Event.now(), step)));
      steps.run(step);
    }
    drive(Feed::finish);
  }

  private void drive(Tasks.Task<Feed> task) throws IOException {
    if (feed != null) {
      task.run(feed);
    }
  }

  private void pause(Duration time) {
    due = due.plus(time);
    Waits.sleep(Duration.between(Instant.now(), due.minus(LOOK_AHEAD)));
    leaders = nodes.stream().filter(node -> !struck.contains(node) && node.leads()).toList();
    Waits.sleep(Duration.between(Instant.now(), due));
  }

  private void publish() throws IOException {
    long published = ++version;
    drive(Feed::publish);
    nodes.stream()
        .filter(node -> !struck.contains(node))
        .forEach(node -> node.awaitVersion(published));
  }

  private void burst(List<String> rateAndTime) throws IOException {
    drive(to -> to.rate(Integer.parseInt(rateAndTime.get(0))));
    pause(Quantities.duration(rateAndTime.get(1)));
    drive(to -> to.rate(setup.rate));
  }

  private void restartRelays() throws IOException {
    for (int relay = 0; relay < Place.ZONES; relay++) {
      List<Node> down = nextRelays(1);
      kill(down);
      Tasks.each(down, Node::wipe);
      revive();
      pause(RELAY_TURN);
    }
    heal();
  }

  private void deploy(boolean emptyDisks) {
    for (int wave = 0; wave < DEPLOY_WAVES; wave++) {
      List<Node> down =
          range(
              Trace.SUBSCRIBER,
              setup.readers * wave / DEPLOY_WAVES,
              setup.readers * (wave + 1) / DEPLOY_WAVES);
      strike(down, "stop", Node::stop);
      Tasks.each(emptyDisks ? down : List.of(), Node::wipe);
      revive();
      pause(DEPLOY_TURN);
    }
  }

  private void kill(List<Node> victims) {
    strike(victims, "kill", Node::kill);
  }

  private void freeze(List<Node> victims) {
    strike(victims, "freeze", Node::freeze);
  }

  private void strike(List<Node> victims, String kind, Tasks.Task<Node> how) {
    struck.addAll(victims);
    victims.forEach(node -> trace.add(new Fault(Event.now(), node.place().name(), kind)));
    Tasks.each(victims, how);
  }

  private void heal() throws IOException {
    revive();
    relaysStruck = 0;
    drive(Feed::healed);
  }

  private void revive() {
    struck.forEach(node -> trace.add(new Healed(Event.now(), node.place().name())));
    Tasks.each(struck, Node::run);
    struck.clear();
  }

  private List<Node> nextRelays(int count) {
    relaysStruck += count;
    return range(Place.RELAY, relaysStruck - count, relaysStruck);
  }

  private List<Node> range(String role, int from, int to) {
    return at(place -> place.role().equals(role) && place.index() >= from && place.index() < to);
  }

  private List<Node> at(Predicate<Place> wanted) {
    return nodes.stream().filter(node -> wanted.test(node.place())).toList();
  }
}
