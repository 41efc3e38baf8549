package io.tidemark.origin.placed;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.PartStatus;
import io.tidemark.store.NotReadyException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each group of a build to one of its part's servers, so that the busiest has as few as can
 * be.
 */
final class Division {
  private static final int GROUPS_A_PART = Groups.COUNT / Placement.PARTS;

  /** By part. */
  private final List<List<Node>> able;

  private final Map<Integer, Node> builderOf = new TreeMap<>();

  /** The most groups for one server. */
  private int most = 1;

  private Division(List<List<Node>> able) {
    this.able = able;
  }

  /**
   * Among the servers that are heard, and best those that are level and well, and are not copying a
   * part.
   */
  static List<Builder> of(Servers servers, Set<String> without) {
    Set<String> joining =
        servers.placement().parts().stream()
            .flatMap(part -> Stream.ofNullable(part.move()))
            .map(Placement.Move::to)
            .collect(Collectors.toSet());
    var able = new ArrayList<List<Node>>();
    for (int part = 0; part < Placement.PARTS; part++) {
      List<Node> heard = nodes(servers.those(part, _ -> true).stream(), without);
      List<Node> well =
          nodes(
              servers.those(part, PartStatus::level).stream()
                  .filter(server ->
                      server.problem().isEmpty() && !joining.contains(server.node.name())),
              without);
      if (heard.isEmpty()) {
        throw new NotReadyException("no table server can build groups " + Placement.groupsOf(part));
      }
      able.add(well.isEmpty() ? heard : well);
    }
    return among(able);
  }

  private static List<Node> nodes(Stream<ServerLink> servers, Set<String> without) {
    return servers
        .map(server -> server.node)
        .filter(node -> !without.contains(node.name()))
        .toList();
  }

  /** In the order of their first groups. */
  static List<Builder> among(List<List<Node>> able) {
    var division = new Division(able);
    for (int group = 0; group < Groups.COUNT; group++) {
      while (!division.give(group, new HashSet<>())) {
        division.most++;
      }
    }
    var builders = new ArrayList<Builder>();
    for (int part = 0; part < Placement.PARTS; part++) {
      int next = part * GROUPS_A_PART;
      for (Node server : able.get(part)) {
        int count = division.groupsOf(server).and(Placement.groupsOf(part)).size();
        if (count > 0) {
          builders.add(new Builder(server, Groups.range(next, next + count)));
        }
        next += count;
      }
    }
    return builders;
  }

  /** To a server that has room, or can pass one of its groups on. */
  private boolean give(int group, Set<Node> tried) {
    // The least busy first, so that each part's result is copied from as many as can be.
    for (Node server :
        able.get(group / GROUPS_A_PART).stream()
            .sorted(Comparator.comparingInt(each -> groupsOf(each).size()))
            .toList()) {
      if (tried.add(server)) {
        Groups own = groupsOf(server);
        if (own.size() < most || own.numbers().stream().anyMatch(other -> give(other, tried))) {
          builderOf.put(group, server);
          return true;
        }
      }
    }
    return false;
  }

  private Groups groupsOf(Node server) {
    return Groups.of(
        builderOf.keySet().stream().filter(group -> server.equals(builderOf.get(group))).toList());
  }
}
