package io.tidemark.cli.fleet;

import io.tidemark.api.status.Words;
import io.tidemark.api.status.WriterList;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.WriterName;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows who writes, and stops one of them. Without {@code --table} it covers every table. */
@Command(
    description = "List who writes, and block or unblock a writer. Default: in every table.",
    subcommands = {WritersCommand.Block.class, WritersCommand.Unblock.class},
    footer = {
      "",
      "Examples:",
      "  tidemark writers",
      "  tidemark writers block etl --reason 'wrong segments'",
      "  tidemark writers unblock etl"
    })
public final class WritersCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    var writers = new ArrayList<JsonNode>();
    var restrictions = new ArrayList<JsonNode>();
    var columns = new Columns("TABLE", "WRITER", "RATE", "CHANGES", "LAST WRITE", "POSITION", "");
    var notes = new StringBuilder();
    for (TableName table : tables(cluster)) {
      JsonNode answer = list(cluster, table);
      answer.path("writers").forEach(each -> writers.add(in(table, each)));
      answer.path("restrictions").forEach(each -> restrictions.add(in(table, each)));
      for (WriterList.Writer writer : Replies.as(WriterList.class, answer).writers()) {
        columns.add(
            table,
            writer.name().isEmpty() ? WriterName.NONE : writer.name(),
            Words.count((long) Math.ceil(writer.rate())) + "/s",
            Words.count(writer.changes()),
            writer.lastWrite().truncatedTo(ChronoUnit.SECONDS),
            writer.lastPosition(),
            writer.blocked() ? "blocked" : "");
      }
      if (!answer.path("restrictions").isEmpty()) {
        notes.append('\n').append(FreezeCommand.inForce(table, answer));
      }
    }
    return result(
        Json.object("writers", writers, "restrictions", restrictions),
        (writers.isEmpty() ? "No write has been counted yet." : columns.toString()) + notes);
  }

  private static JsonNode in(TableName table, JsonNode fields) {
    return ((ObjectNode) fields).put("table", table.value());
  }

  private static JsonNode list(ClusterOptions cluster, TableName table) throws IOException {
    try (Origins origins = cluster.connect(table)) {
      return Replies.tree(origins.call(Call.get(WriterList.PATH)));
    }
  }

  /** A log id pins one table. */
  private static List<TableName> tables(ClusterOptions cluster) throws IOException {
    return !cluster.tables().isEmpty()
        ? cluster.tables()
        : cluster.listTables().stream()
            .filter(table -> cluster.logId() == null || table.logId().equals(cluster.logId()))
            .map(table -> new TableName(table.name()))
            .toList();
  }

  abstract static class OnWriter extends Action {
    @Mixin ClusterOptions cluster;

    @Parameters(
        paramLabel = "NAME",
        converter = WriterName.class,
        description = "As `writers` lists it, or a feed's.")
    String name;

    /** Makes the call in each table, and says what is then in force. */
    int inEach(List<TableName> tables, Call call) throws IOException {
      var answers = new LinkedHashMap<String, JsonNode>();
      var lines = new ArrayList<String>();
      for (TableName table : tables) {
        try (Origins origins = cluster.connect(table)) {
          JsonNode answer =
              Ticket.once(origins, call.query("kind", "writer").query("writer", name));
          answers.put(table.value(), answer);
          lines.add(FreezeCommand.inForce(table, answer));
        } catch (RuntimeException e) {
          progress(
              "stopped at the table %s; done before it: %s".formatted(table, answers.keySet()));
          throw e;
        }
      }
      return result(Json.object("writer", name, "tables", answers), String.join("\n", lines));
    }
  }

  @Command(
      name = "block",
      description =
          "Refuse a writer's writes, erasures and builds. A feed waits, and loses nothing.",
      footer = {"", "Example:", "  tidemark writers block etl --reason 'wrong segments'"})
  static final class Block extends OnWriter {
    @Option(
        names = "--reason",
        paramLabel = "TEXT",
        description = "Shown in `check`, and to the writer.")
    String reason = "";

    @Override
    public Integer call() throws IOException {
      if (name.isEmpty()) {
        throw usage(
            "writes with no name cannot be blocked apart: use `tidemark table freeze`, and give each service a certificate of its own, as with `tidemark credentials --out pki etl=write`");
      }
      List<TableName> tables = tables(cluster);
      int code = inEach(tables, Call.post(WriterList.RESTRICTIONS_PATH).query("reason", reason));
      for (TableName table : tables) {
        if (list(cluster, table)
                .path("writers")
                .valueStream()
                .anyMatch(each -> each.path("name").asString().equals(name))
            || hasFeed(table)) {
          return code;
        }
      }
      progress(
          "no write is listed under that name: unless it is a publisher's, check it with `tidemark writers`");
      return code;
    }

    private boolean hasFeed(TableName table) throws IOException {
      try (Origins origins = cluster.connect(table)) {
        return Replies.tree(origins.call(Call.get("/v1/feeds")))
            .path("feeds")
            .findValuesAsString("name")
            .contains(name);
      }
    }
  }

  @Command(
      name = "unblock",
      description = "End a block.",
      footer = {"", "Example:", "  tidemark writers unblock etl"})
  static final class Unblock extends OnWriter {
    @Override
    public Integer call() throws IOException {
      return inEach(tables(cluster), Call.of("DELETE", WriterList.RESTRICTIONS_PATH));
    }
  }
}
