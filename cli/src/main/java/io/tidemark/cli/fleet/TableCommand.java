package io.tidemark.cli.fleet;

import io.tidemark.api.status.TableList;
import io.tidemark.api.status.Words;
import io.tidemark.api.status.WriterList;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Quantities;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Restriction;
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
    description = "Create, list, cap, freeze, place or drop tables.",
    subcommands = {
      TableCommand.Create.class,
      TableCommand.Listing.class,
      TableCommand.Limit.class,
      FreezeCommand.class,
      FreezeCommand.Unfreeze.class,
      PlaceCommand.class,
      TableCommand.Drop.class
    },
    footer = {
      "",
      "Examples:",
      "  tidemark table create users",
      "  tidemark table create spend --no-builds",
      "  tidemark table limit users --max-rate 50000",
      "  tidemark table freeze users --builds --reason 'bad scores'",
      "  tidemark table drop users"
    })
public final class TableCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() {
    throw usage("say which: create, list, limit, freeze, unfreeze, place or drop");
  }

  abstract static class OnOne extends Action {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "NAME")
    TableName name;

    /** For a call to the table itself. */
    JsonNode order(Call call) throws IOException {
      try (Origins origins = cluster.connect(name)) {
        return Ticket.once(origins, call);
      }
    }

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
        paramLabel = "N|none",
        converter = Quantities.CountOrNone.class,
        description = "The most changes a second that the table takes.")
    @Nullable Long maxRate;

    @Option(
        names = "--max-writer-rate",
        paramLabel = "N|none",
        converter = Quantities.CountOrNone.class,
        description = "The same for each writer.")
    @Nullable Long maxWriterRate;

    void checkRates() {
      if (Objects.equals(maxRate, 0L) || Objects.equals(maxWriterRate, 0L)) {
        throw usage(TableList.NO_RATE_OF_ZERO);
      }
    }

    static @Nullable Object orNone(@Nullable Long limit) {
      return limit != null && limit == Quantities.NONE ? "none" : limit;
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
              Math.max(0, Objects.requireNonNullElse(maxRate, 0L)),
              Math.max(0, Objects.requireNonNullElse(maxWriterRate, 0L)));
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
              "TABLE",
              "BUILDS",
              "POSITION",
              "MAX RATE",
              "MAX WRITER RATE",
              "MAX SIZE",
              "LOG",
              "PLACED");
      for (TableList.Table table : tables) {
        columns.add(
            table.name(),
            table.builds() ? "yes" : "no",
            Words.count(table.position()),
            rate(table.maxRate()),
            rate(table.maxWriterRate()),
            maxSize(table),
            table.logId(),
            table.onTableServers() ? "yes" : table.movesToTableServers() ? "moving" : "no");
      }
      return result(new TableList(tables), columns.toString());
    }
  }

  private static String maxSize(TableList.Table table) {
    Restriction limit = Restriction.find(table.restrictions(), Restriction.Kind.SIZE);
    return limit == null ? "none" : Words.bytes(limit.maxBytes());
  }

  private static String rate(long changes) {
    return changes == 0 ? "none" : Words.count(changes) + "/s";
  }

  @Command(
      name = "limit",
      description =
          "Cap a table's rate of changes, or its size. Past a rate, writers are told to wait.",
      footer = {
        "",
        "Example:",
        "  tidemark table limit users --max-rate 50000 --max-writer-rate 10000"
      })
  static final class Limit extends Capping {
    @Option(
        names = "--max-size",
        paramLabel = "SIZE|none",
        converter = Quantities.BytesOrNone.class,
        description =
            "The most memory that it may take on a host that holds it whole. Writes and builds that would grow it past that are refused.")
    @Nullable Long maxSize;

    @Override
    public Integer call() throws IOException {
      if (maxRate == null && maxWriterRate == null && maxSize == null) {
        throw usage("give --max-rate, --max-writer-rate or --max-size");
      } else if (Objects.equals(maxSize, 0L)) {
        throw usage(
            "a size of 0 is refused. To stop writes, use `tidemark table freeze`. To remove the limit, give none");
      }
      checkRates();
      if (maxSize != null) {
        Call call =
            maxSize == Quantities.NONE
                ? Call.of("DELETE", WriterList.RESTRICTIONS_PATH)
                : Call.post(WriterList.RESTRICTIONS_PATH).query("max_bytes", maxSize);
        JsonNode answer = order(call.query("kind", Restriction.Kind.SIZE));
        if (maxRate == null && maxWriterRate == null) {
          return result(answer, FreezeCommand.inForce(name, answer));
        }
      }
      JsonNode answer =
          send(
              Call.post(TableList.PATH + "/" + name + "/limits")
                  .query("max_rate", orNone(maxRate))
                  .query("max_writer_rate", orNone(maxWriterRate)));
      var table = Replies.as(TableList.Table.class, answer);
      return result(
          answer,
          "The cap of %s: %s. Of each writer: %s. Its limit of size: %s."
              .formatted(name, rate(table.maxRate()), rate(table.maxWriterRate()), maxSize(table)));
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
