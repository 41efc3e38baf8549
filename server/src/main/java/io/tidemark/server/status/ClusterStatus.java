package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.status.FleetStatus.Problem;
import io.tidemark.core.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Joins the statuses of a cluster's tables into one verdict. */
public final class ClusterStatus {
  private static final int NAMED = 3;

  private ClusterStatus() {}

  /**
   * One table's status, with the problems and nodes of others too. Empty until the cluster has
   * formed.
   */
  public static Optional<FleetStatus> of(
      StatusAssembler first, List<StatusAssembler> others, StatusAssembler.Query query) {
    var nodes = new Inventory(first.wallMillis().getAsLong());
    return first
        .status(query, nodes)
        .map(status -> {
          var each = new ArrayList<>(List.of(status));
          others.forEach(other -> other.status(query, nodes).ifPresent(each::add));
          return join(each, nodes);
        });
  }

  /** A problem that several have is told once. */
  private static FleetStatus join(List<FleetStatus> each, Inventory nodes) {
    var tables = new ArrayList<FleetStatus.Table>();
    var sufferers = new LinkedHashMap<Problem, List<String>>();
    for (FleetStatus status : each) {
      FleetStatus.Table table = status.tables().getFirst();
      tables.add(table);
      status
          .problems()
          .forEach(problem ->
              sufferers.computeIfAbsent(problem, _ -> new ArrayList<>()).add(table.name()));
    }
    var problems = new ArrayList<Problem>();
    sufferers.forEach((problem, names) ->
        problems.add(
            new Problem(
                problem.level(),
                (names.size() == tables.size() ? "" : "in " + words(names) + ": ")
                    + new TableName(names.getFirst()).inAdvice(problem.text()))));
    problems.sort(Comparator.comparing(Problem::level).reversed());
    return each.getFirst()
        .covering(tables, problems, nodes.releases(), nodes.firstExpiry(), nodes.expiring().size());
  }

  private static String words(List<String> names) {
    return names.size() <= NAMED
        ? String.join(", ", names)
        : "%s and %d more"
            .formatted(String.join(", ", names.subList(0, NAMED)), names.size() - NAMED);
  }
}
