package io.tidemark.rig.fleet;

import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.roles.Driver;
import io.tidemark.rig.roles.Script;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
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
  private final List<Network.Cut> cuts = new ArrayList<>();
  private final Set<Member> struck = new LinkedHashSet<>();

  Mishaps(Cluster cluster, Driver driver) {
    this.cluster = cluster;
    this.driver = driver;
  }

  Map<String, Script.Action> actions() {
    return Map.of(
        "kill-relay", _ -> strike(busiestRelay()).kill(),
        "freeze-relay", _ -> strike(busiestRelay()).freeze(),
        "kill-leader", _ -> strike(leader()).kill(),
        "freeze-leader", _ -> strike(leader()).freeze(),
        "kill-half-relays", _ -> killHalfTheRelays(),
        "freeze-subscribers", count -> freezeSubscribers(Integer.parseInt(count.getFirst())),
        "restart-relays", _ -> restartRelays(),
        "cut-zone", _ -> cutZone(),
        "deploy", disks -> deploy(disks.contains("empty")),
        "heal", _ -> heal());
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

  /** Unlike killed ones, they return with a state that they must serve while they catch up. */
  private void freezeSubscribers(int count) throws IOException {
    for (Member subscriber : cluster.subscribers().subList(0, count)) {
      strike(subscriber).freeze();
    }
  }

  private void killHalfTheRelays() {
    List<Member> relays = cluster.members(Kind.RELAY);
    List<Member> victims = relays.subList(0, relays.size() / 2);
    struck.addAll(victims);
    victims.parallelStream().forEach(Member::kill);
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

  /** Restarts a tenth of the subscribers at a time, and waits for each wave to serve again. */
  private void deploy(boolean emptyDisks) throws IOException {
    List<Member> all = cluster.subscribers();
    for (int wave = 0; wave < DEPLOY_WAVES; wave++) {
      List<Member> members =
          all.subList(all.size() * wave / DEPLOY_WAVES, all.size() * (wave + 1) / DEPLOY_WAVES);
      if (members.isEmpty()) {
        continue;
      }
      members.parallelStream().forEach(Member::stop);
      for (Member member : members) {
        if (emptyDisks) {
          member.wipe();
        }
        member.heal();
      }
      driver.awaitLevel();
    }
  }

  private void heal() throws IOException {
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
