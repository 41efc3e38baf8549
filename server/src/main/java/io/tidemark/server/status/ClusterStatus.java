package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.status.FleetStatus.Problem;
import io.tidemark.core.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/** Joins the statuses of a cluster's tables into one verdict. */
public final class ClusterStatus {
  private static final int NAMED = 3;

  private ClusterStatus() {}

  /** The first of them, with the problems of all. One that several have is told once. */
  public static FleetStatus of(List<FleetStatus> each) {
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
    return each.getFirst().covering(tables, problems);
  }

  private static String words(List<String> names) {
    return names.size() <= NAMED
        ? String.join(", ", names)
        : "%s and %d more"
            .formatted(String.join(", ", names.subList(0, NAMED)), names.size() - NAMED);
  }
}
