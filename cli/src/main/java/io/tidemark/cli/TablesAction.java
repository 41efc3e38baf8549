package io.tidemark.cli;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.net.tls.Credentials;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that can act on several tables, one after the other. */
public abstract class TablesAction extends Action {
  @Mixin protected ClusterOptions cluster;

  @Option(names = "--all-tables", description = "Every table. The credentials must reach all.")
  boolean allTables;

  /** What came of it for one table. */
  public record Result(Object forPrograms, String forPeople) {}

  /** The work for one table. */
  public interface Step {
    Result run(TableName table) throws IOException;
  }

  /**
   * Whether results go by table. That follows from the flags alone, so a script can count on it.
   */
  protected final boolean isForSeveral() {
    boolean several = allTables || cluster.tables().size() > 1;
    if (allTables && isGiven("--table")) {
      throw usage("give --table or --all-tables, not both");
    } else if (several && cluster.logId() != null) {
      throw usage("--log-id names the log of one table");
    }
    return several;
  }

  protected final List<TableName> chosenTables() throws IOException {
    Credentials given = allTables ? cluster.credentials() : null;
    if (given != null && given.isLimitedToTables()) {
      throw new Failure(
          "nothing was done: these credentials reach only some tables, so --all-tables could miss"
              + " others. Use credentials for every table, or name each with --table");
    }
    return !isForSeveral() ? List.of(cluster.table()) : allTables ? everyTable() : cluster.tables();
  }

  protected List<TableName> everyTable() throws IOException {
    return cluster.listTables().stream().map(table -> new TableName(table.name())).toList();
  }

  protected static boolean hasVersion(Origins table) {
    return !Replies.tree(table.call(Call.get("/v1/versions").query("last", 1)))
        .path("versions")
        .isEmpty();
  }

  /** Runs the step for each chosen table. If any of several is unknown, it runs for none. */
  protected final int forChosenTables(Step step) throws IOException {
    if (!isForSeveral()) {
      Result only = step.run(cluster.table());
      return result(only.forPrograms, only.forPeople);
    }
    return forEach(knownTables(), step);
  }

  protected final List<TableName> knownTables() throws IOException {
    List<TableName> chosen = chosenTables();
    List<TableName> known = allTables ? chosen : everyTable();
    for (TableName table : chosen) {
      if (!known.contains(table)) {
        throw new Failure("nothing was done: the table %s is not among %s".formatted(table, known));
      }
    }
    return chosen;
  }

  /** Prints each result as it comes, and stops at the first failure. */
  protected final int forEach(List<TableName> tables, Step step) throws IOException {
    var results = new LinkedHashMap<String, Object>();
    for (TableName table : tables) {
      try {
        Result done = step.run(table);
        results.put(table.value(), done.forPrograms);
        if (!json()) {
          out().println(table + ": " + done.forPeople);
        }
      } catch (IOException | RuntimeException e) {
        progress("stopped at the table %s; done before it: %s".formatted(table, results.keySet()));
        throw e;
      }
    }
    return json() ? result(Map.of("tables", results), "") : 0;
  }
}
