package io.tidemark.rig.fleet;

import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.roles.Driver;
import io.tidemark.rig.roles.Steps;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The actions that a script can take on a cluster whose processes are the rig's own. */
final class Mishaps {
  private static final Duration RELAY_PATIENCE = Duration.ofMinutes(1);
  private static final int DEPLOY_WAVES = 10;

  private final Cluster cluster;
  private final Driver driver;
  private final Ailments ailments;
  private final List<Network.Cut> cuts = new ArrayList<>();
  private final Set<Member> struck = new LinkedHashSet<>();

  Mishaps(Cluster cluster, Driver driver, Ailments ailments) {
    this.ailments = ailments;
    this.cluster = cluster;
    this.driver = driver;
  }

  Map<String, Steps.Action> actions() {
    var actions = new HashMap<String, Steps.Action>();
    actions.put("kill-relay", _ -> strike(busiestRelay()).kill());
    actions.put("freeze-relay", _ -> strike(busiestRelay()).freeze());
    actions.put("kill-leader", _ -> strike(leader()).kill());
    actions.put("freeze-leader", _ -> strike(leader()).freeze());
    actions.put("kill-half-relays", _ -> killRelays(cluster.members(Kind.RELAY).size() / 2));
    actions.put("kill-all-relays", _ -> killRelays(cluster.members(Kind.RELAY).size()));
    actions.put("freeze-all-relays", _ -> freeze(cluster.members(Kind.RELAY)));
    actions.put(
        "freeze-subscribers", count -> freezeSubscribers(Integer.parseInt(count.getFirst())));
    for (Ailments.Ailment ailment : Ailments.Ailment.values()) {
      actions.put(ailment.action(), number -> ailments.inflict(ailment, strike(origin(number))));
    }
    actions.put("kill-agents", _ -> cluster.agents().forEach(agent -> strike(agent).kill()));
    actions.put("restart-relays", _ -> restartRelays());
    actions.put("cap-origins", mbit -> capOrigins(Integer.parseInt(mbit.getFirst())));
    actions.put("cut-zone", _ -> cutZone());
    actions.put("deploy", this::deploy);
    actions.put("heal", _ -> heal());
    actions.put("level", _ -> level());
    actions.put(
        "cpus",
        lists ->
            cluster.cores(new Cores(lists.getFirst(), lists.getLast(), cluster.cores().fair())));
    return actions;
  }

  private Member strike(Member member) {
    struck.add(member);
    return member;
  }

  private Member busiestRelay() {
    return cluster.members(Kind.RELAY).stream()
        .filter(Member::running)
        .max(
            Comparator.comparingLong(
                relay -> cluster.api(relay).status().path("children").asLong(0)))
        .orElseThrow(() -> new IllegalArgumentException("no relay is left to strike"));
  }

  private Member leader() {
    return cluster.leader().orElseThrow(() -> driver.ledger().stall("no origin leads"));
  }

  /** The origin of this number, or else the leader. */
  private Member origin(List<String> number) {
    if (number.isEmpty()) {
      return leader();
    }
    String name = "origin-" + number.getFirst();
    return cluster.members(Kind.ORIGIN).stream()
        .filter(origin -> origin.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("there is no " + name));
  }

  /** Unlike killed ones, they return with a state that they must serve while they catch up. */
  private void freezeSubscribers(int count) throws IOException {
    freeze(cluster.subscribers().subList(0, count));
  }

  private void freeze(List<Member> members) throws IOException {
    for (Member member : members) {
      strike(member).freeze();
    }
  }

  private void killRelays(int count) {
    List<Member> victims = cluster.members(Kind.RELAY).subList(0, count);
    struck.addAll(victims);
    victims.parallelStream().forEach(Member::kill);
  }

  private void capOrigins(int mbit) throws IOException {
    for (Member origin : cluster.members(Kind.ORIGIN)) {
      cuts.add(cluster.network().choke(origin.place().host(), mbit));
    }
  }

  private void restartRelays() throws IOException {
    for (Member relay : cluster.members(Kind.RELAY)) {
      relay.kill();
      relay.wipe();
      relay.heal();
      if (!Waits.until(RELAY_PATIENCE, cluster.api(relay)::ready)) {
        throw driver.ledger().stall(relay.name() + " did not get ready again");
      }
    }
  }

  /** Cuts the first zone off, with its origin. */
  private void cutZone() throws IOException {
    Map<Boolean, List<Member>> sides =
        cluster.members(Kind.values()).stream()
            .collect(Collectors.partitioningBy(member -> member.place().zone().equals("z1")));
    List<Member> inside = sides.getOrDefault(true, List.of());
    inside.forEach(member -> strike(member).note("partition"));
    cuts.add(cluster.cut(inside, sides.getOrDefault(false, List.of()), true));
  }

  /** Restarts the subscribers in waves, and waits for each wave to serve again. */
  private void deploy(List<String> arguments) throws IOException {
    boolean emptyDisks = arguments.contains("empty");
    int waves =
        arguments.stream()
            .filter(argument -> !argument.equals("empty"))
            .mapToInt(Integer::parseInt)
            .findFirst()
            .orElse(DEPLOY_WAVES);
    List<Member> all = cluster.subscribers();
    for (int wave = 0; wave < waves; wave++) {
      List<Member> members =
          all.subList(all.size() * wave / waves, all.size() * (wave + 1) / waves);
      if (members.isEmpty()) {
        continue;
      }
      var restarted = new ArrayList<>(members);
      for (Member agent : cluster.agents()) {
        if (!emptyDisks && restarted.remove(agent)) {
          cluster.restartReader(agent);
        }
      }
      restarted.parallelStream().forEach(Member::stop);
      for (Member member : restarted) {
        if (emptyDisks) {
          cluster.loseMemory(member);
          member.wipe();
        }
        member.recovering(true);
        member.heal();
      }
      level();
    }
  }

  private void level() throws IOException {
    driver.awaitLevel();
    for (Member subscriber : cluster.subscribers()) {
      subscriber.recovering(false);
    }
  }

  private void heal() throws IOException {
    for (Member member : struck) {
      member.recovering(true);
    }
    ailments.cureAll();
    for (Network.Cut cut : cuts) {
      cut.heal();
    }
    for (Member member : struck) {
      member.heal();
    }
    cuts.clear();
    struck.clear();
  }
}
