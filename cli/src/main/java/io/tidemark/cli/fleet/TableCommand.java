package io.tidemark.cli.fleet;

import io.tidemark.api.status.TableList;
import io.tidemark.api.status.Words;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.TableSpec;
import io.tidemark.transfer.Ticket;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Changes and shows a cluster's list of tables. */
@Command(
    description = "Create, list, cap or drop tables.",
    subcommands = {
      TableCommand.Create.class,
      TableCommand.Listing.class,
      TableCommand.Limit.class,
      TableCommand.Drop.class
    },
    footer = {
      "",
      "Examples:",
      "  tidemark table create users",
      "  tidemark table create spend --no-builds",
      "  tidemark table limit users --max-rate 50000",
      "  tidemark table drop users"
    })
public final class TableCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() {
    throw usage("say which: create, list, limit or drop");
  }

  abstract static class OnOne extends Action {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "NAME")
    TableName name;

    JsonNode send(Call call) throws IOException {
      try (Origins origins = cluster.connectToCluster()) {
        return Ticket.onceForTables(
            origins, call.patience(TableSpec.PATIENCE).retryFor(TableSpec.PATIENCE));
      }
    }
  }

  abstract static class Capping extends OnOne {
    @Option(
        names = "--max-rate",
        paramLabel = "N",
        description = "The most changes a second that the table takes; 0 for no cap.")
    @Nullable Long maxRate;

    @Option(
        names = "--max-writer-rate",
        paramLabel = "N",
        description = "The same for each writer.")
    @Nullable Long maxWriterRate;

    void checkRates() {
      if ((maxRate != null && maxRate < 0) || (maxWriterRate != null && maxWriterRate < 0)) {
        throw usage("a rate must not be negative");
      }
    }
  }

  @Command(
      name = "create",
      description = "Create a table.",
      footer = {"", "Example:", "  tidemark table create spend --no-builds"})
  static final class Create extends Capping {
    @Option(names = "--no-builds", description = "It starts live and empty, and refuses `publish`.")
    boolean noBuilds;

    @Option(
        names = "--await-restore",
        description = "It takes no writes until `restore` or `follow` has filled it.")
    boolean awaitRestore;

    @Option(names = "--placed", description = "Table servers hold its rows, and the origins none.")
    boolean placed;

    @Override
    public Integer call() throws IOException {
      checkRates();
      var table =
          new TableSpec(
              name.value(),
              !noBuilds,
              Objects.requireNonNullElse(maxRate, 0L),
              Objects.requireNonNullElse(maxWriterRate, 0L));
      String next =
          awaitRestore
              ? "It waits for `restore` or `follow`."
              : noBuilds
                  ? "It is live and empty%s."
                      .formatted(placed ? " once three table servers have taken it" : "")
                  : "Subscribers serve it after its first `tidemark publish --table %s`."
                      .formatted(name);
      try (Origins origins = cluster.connectToCluster()) {
        JsonNode created = table.create(origins, awaitRestore, placed);
        if (placed && !created.path("placed").asBoolean()) {
          throw new Failure(
              "an origin of an earlier release created %s, and did not place it: drop it, and upgrade the origins"
                  .formatted(name));
        }
        return result(created, "Created the table %s. %s".formatted(name, next));
      }
    }
  }

  @Command(
      name = "list",
      description = "List the tables.",
      footer = {"", "Example:", "  tidemark table list"})
  static final class Listing extends Action {
    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      List<TableList.Table> tables = cluster.listTables();
      var columns =
          new Columns(
              "TABLE", "BUILDS", "POSITION", "MAX RATE", "MAX WRITER RATE", "LOG", "PLACED");
      for (TableList.Table table : tables) {
        columns.add(
            table.name(),
            table.builds() ? "yes" : "no",
            Words.count(table.position()),
            rate(table.maxRate()),
            rate(table.maxWriterRate()),
            table.logId(),
            table.onTableServers() ? "yes" : "no");
      }
      return result(new TableList(tables), columns.toString());
    }
  }

  private static String rate(long changes) {
    return changes == 0 ? "none" : Words.count(changes) + "/s";
  }

  @Command(
      name = "limit",
      description = "Cap a table's rate of changes. Past it, writers are told to wait.",
      footer = {
        "",
        "Example:",
        "  tidemark table limit users --max-rate 50000 --max-writer-rate 10000"
      })
  static final class Limit extends Capping {
    @Override
    public Integer call() throws IOException {
      if (maxRate == null && maxWriterRate == null) {
        throw usage("give --max-rate, --max-writer-rate or both");
      }
      checkRates();
      JsonNode answer =
          send(
              Call.post(TableList.PATH + "/" + name + "/limits")
                  .query("max_rate", maxRate)
                  .query("max_writer_rate", maxWriterRate));
      var table = Replies.as(TableList.Table.class, answer);
      return result(
          answer,
          "The cap of %s: %s. Of each writer: %s."
              .formatted(name, rate(table.maxRate()), rate(table.maxWriterRate())));
    }
  }

  @Command(
      name = "drop",
      description = "Delete a table from every node, for good. Asks first.",
      footer = {"", "Example:", "  tidemark table drop users"})
  static final class Drop extends OnOne {
    @Option(
        names = {"-y", "--yes"},
        description = "Do not ask.")
    boolean yes;

    @Override
    public Integer call() throws IOException {
      if (name.isDefault()) {
        throw new Failure("the table default cannot be dropped");
      }
      TableList.Table table =
          cluster.listTables().stream()
              .filter(each -> each.name().equals(name.value()))
              .findAny()
              .orElseThrow(() -> new Failure("there is no table " + name));
      // The environment does not answer for the operator.
      if (!(yes && isGiven("--yes")) && !confirms(table)) {
        throw new Failure("nothing was dropped: type the table's name, or add --yes");
      }
      // By its log, so that a late copy of this call spares a new table of that name.
      Call drop = Call.of("DELETE", TableList.PATH + "/" + name).query("log_id", table.logId());
      return result(send(drop), "Dropped the table " + name + ".");
    }

    private boolean confirms(TableList.Table table) throws IOException {
      progress(
          "This deletes %s, at position %s, from every node. Type its name to go on:"
              .formatted(name, Words.count(table.position())));
      String answer =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
      return answer != null && answer.strip().equals(name.value());
    }
  }
}
