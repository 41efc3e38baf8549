package io.tidemark.cli.fleet;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Stop counting silent relays, subscribers and former table servers, in every table unless some are named. One counts again if it reports.",
    footer = {
      "",
      "Examples:",
      "  tidemark forget bidder-4711 bidder-4712",
      "  tidemark forget --silent-for 1h"
    })
public final class ForgetCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "NAME", description = "If any still reports, none is forgotten.")
  List<String> names = List.of();

  @Option(
      names = "--silent-for",
      paramLabel = "DURATION",
      description = "In place of names: all that have been silent for this long.")
  @Nullable Duration silentFor;

  @Override
  public Integer call() throws IOException {
    if (names.isEmpty() == (silentFor == null)) {
      throw usage("give either names or --silent-for");
    }
    List<TableName> tables = cluster.tables();
    if (tables.isEmpty()) {
      tables =
          cluster.logId() != null
              ? List.of(TableName.DEFAULT)
              : cluster.tableSpecs().stream().map(table -> new TableName(table.name())).toList();
    }
    Set<String> forgotten = forgetIn(tables);
    if (names.size() == 1) {
      String name = names.getFirst();
      return result(Map.of("forgotten", name), Text.printable(name) + " no longer counts.");
    }
    int count = forgotten.size();
    return result(
        Map.of("forgotten", forgotten),
        "Forgot %,d %s.".formatted(count, count == 1 ? "node" : "nodes"));
  }

  /** A node counts only in the tables that it held. */
  private Set<String> forgetIn(List<TableName> tables) throws IOException {
    Call call = Call.post("/v1/forget");
    call =
        silentFor == null
            ? call.json(Json.mapper().writeValueAsBytes(Map.of("names", names)))
            : call.query("silent_for_ms", silentFor.toMillis());
    var forgotten = new LinkedHashSet<String>();
    int unknownIn = 0;
    for (TableName table : tables) {
      try (Origins origins = cluster.connect(table)) {
        Ticket.once(origins, call)
            .path("forgotten")
            .forEach(name -> forgotten.add(name.asString()));
      } catch (RefusedException e) {
        if (e.code().equals("not_silent") && tables.size() > 1) {
          progress(
              "refused in the table %s. For a host that has given up another table, name that with --table"
                  .formatted(table));
        }
        if (!e.code().equals("no_such_node") || ++unknownIn == tables.size()) {
          throw e;
        }
      }
    }
    return forgotten;
  }
}
