package io.tidemark.server.status;

import io.tidemark.core.Groups;
import io.tidemark.node.Metrics;
import io.tidemark.origin.placed.PlacementStatus;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** How a table's servers stand, as metrics. A table that the origins hold has no series. */
public record PlacementMetrics(Supplier<Optional<PlacementStatus>> standing) {
  public void register(Metrics metrics) {
    labelled(
        metrics,
        "placed_servers",
        "The table's servers that are healthy, troubled and silent.",
        PlacementMetrics::servers);
    labelled(
        metrics,
        "placed_groups",
        "The groups that no server answers for, that no majority does, and that are being copied.",
        PlacementMetrics::groups);
  }

  private void labelled(
      Metrics metrics,
      String name,
      String help,
      Function<PlacementStatus, Map<String, Integer>> values) {
    metrics.gauge(name, help, "state", () -> standing.get().map(values).orElse(Map.of()));
  }

  private static Map<String, Integer> servers(PlacementStatus table) {
    var counts = new TreeMap<>(Map.of("healthy", 0, "troubled", 0, "silent", 0));
    for (PlacementStatus.Server server : table.servers()) {
      counts.merge(
          !server.heard() ? "silent" : server.problem().isEmpty() ? "healthy" : "troubled",
          1,
          Integer::sum);
    }
    return counts;
  }

  /** Until the origins have handed the table over, they answer for all of it. */
  private static Map<String, Integer> groups(PlacementStatus table) {
    Groups joining =
        table.servers().stream()
            .map(PlacementStatus.Server::joining)
            .reduce(Groups.NONE, Groups::or);
    return new TreeMap<>(
        table.copying()
            ? Map.of("unanswered", 0, "unagreed", 0, "copying", table.unagreed().or(joining).size())
            : Map.of(
                "unanswered",
                table.unanswered().size(),
                "unagreed",
                table.unagreed().size(),
                "copying",
                joining.size()));
  }
}
