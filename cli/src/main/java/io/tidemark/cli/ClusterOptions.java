package io.tidemark.cli;

import io.tidemark.api.status.TableList;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.TableSpec;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** The flags of every command that talks to a cluster. Mix it in. */
public final class ClusterOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--origin",
      paramLabel = "URL[,URL...]",
      description = "The origins' HTTP addresses. The others are tried when one is down.")
  @Nullable List<String> origins;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A folder with ca.crt, tls.crt and tls.key.")
  @Nullable Path credentials;

  @Option(
      names = "--log-id",
      paramLabel = "ID",
      description = "Talk only to origins that hold this log, as `status` names it.")
  @Nullable UUID logId;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description =
          "The table. Repeatable where a command takes several. A subscriber also takes NAME:I/N, for slice I of N. Default: default.")
  @Nullable List<String> tables;

  /** The tables that were named, if any. It is wrong usage to give a bad name. */
  public List<TableName> tables() {
    List<String> given = tablesAndSlices();
    if (given.stream().anyMatch(entry -> entry.contains(":"))) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "--table: give the table's name alone, as only a subscriber takes a slice");
    }
    try {
      return given.stream().map(TableName::new).distinct().toList();
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(spec.commandLine(), "--table: " + e.getMessage(), e);
    }
  }

  /** As they were given, unchecked. */
  public List<String> tablesAndSlices() {
    List<String> given =
        Objects.requireNonNullElse(given("--table", options -> options.tables), List.of());
    return given.stream().flatMap(entry -> Arrays.stream(entry.split(",", -1))).toList();
  }

  /** For a command that acts on one. */
  public TableName table() {
    List<TableName> named = tables();
    if (named.size() > 1) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "this command takes only one --table");
    }
    return named.isEmpty() ? TableName.DEFAULT : named.getFirst();
  }

  /** A command's message, with its table in the commands that it suggests. */
  static String advised(CommandSpec command, String message) {
    for (CommandSpec mixin : command.mixins().values()) {
      List<String> named =
          mixin.userObject() instanceof ClusterOptions options
              ? options.tablesAndSlices()
              : List.of();
      if (named.size() == 1 && TableName.isValid(named.getFirst())) {
        return new TableName(named.getFirst()).inAdvice(message);
      }
    }
    return message;
  }

  /** Whether a command could have named a table, and did not. */
  static boolean namesNoTable(CommandSpec command) {
    return command.mixins().values().stream()
        .anyMatch(mixin ->
            mixin.userObject() instanceof ClusterOptions options
                && options.tablesAndSlices().isEmpty());
  }

  public @Nullable UUID logId() {
    return given("--log-id", options -> options.logId);
  }

  /** The origins' URLs. It is wrong usage to have none, or one that cannot be called. */
  public List<String> urls() {
    List<String> given = given("--origin", options -> options.origins);
    if (given == null) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "give --origin URL[,URL...], or set TIDEMARK_ORIGIN");
    }
    try {
      return Origins.parse(given, credentialsFolder() != null).stream().map(URI::toString).toList();
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--origin: " + e.getMessage(), e);
    }
  }

  public @Nullable Path credentialsFolder() {
    return given("--credentials", options -> options.credentials);
  }

  public @Nullable Credentials credentials() throws IOException {
    Path folder = credentialsFolder();
    return folder == null ? null : Credentials.load(folder);
  }

  /** Close it when done. */
  public Origins connect() throws IOException {
    return connect(table());
  }

  public Origins connect(TableName table) throws IOException {
    return new Origins(urls(), credentials()).table(table).onlyLog(logId()).choosingLog(true);
  }

  /** For calls about the cluster and its list of tables, whose log is the default table's. */
  public Origins connectToCluster() throws IOException {
    if (logId() == null || tables().stream().allMatch(TableName::isDefault)) {
      return connect(TableName.DEFAULT);
    }
    UUID clusterLog = logOfPinnedCluster();
    return connect(TableName.DEFAULT).onlyLog(clusterLog);
  }

  /**
   * Refuses a cluster in which no table has the pinned log.
   *
   * @return the default table's log, or null if these credentials do not reach that table
   */
  private @Nullable UUID logOfPinnedCluster() throws IOException {
    try (Origins origins = connect(TableName.DEFAULT).onlyLog(null)) {
      List<TableList.Table> listed = listTables(origins);
      if (listed.stream().noneMatch(table -> table.logId().equals(logId()))) {
        throw new Failure(
            "no table here has the log %s: it belongs to another cluster, or to a dropped table"
                .formatted(logId()));
      }
      return listed.stream()
          .filter(table -> table.name().equals(TableName.DEFAULT.value()))
          .findAny()
          .map(TableList.Table::logId)
          .orElse(null);
    }
  }

  /** Calls one subscriber. The origins are asked only for the address of one that is named. */
  public Origins connectToSubscriber(String nameOrUrl, TableName table) throws IOException {
    String url = nameOrUrl.contains(":") ? nameOrUrl : urlOf(nameOrUrl);
    return new Origins(List.of(url), credentials(), Set.of(Grant.SUBSCRIBER)).table(table);
  }

  /** Each table lists only its own subscribers. */
  private String urlOf(String name) throws IOException {
    for (TableList.Table table : listTables()) {
      try (Origins origins = connect(new TableName(table.name()))) {
        for (JsonNode host :
            Replies.tree(origins.call(Call.get("/v1/fleet"))).path("subscribers")) {
          if (host.path("name").asString().equals(name)) {
            String url = host.path("http").asString("");
            if (url.isEmpty()) {
              throw new IOException("the subscriber " + name + " has no HTTP port");
            }
            return url;
          }
        }
      }
    }
    throw new IOException(
        "no subscriber is called " + name + ": see `tidemark status`, or give a URL");
  }

  /** The cluster's tables, as far as these credentials reach. */
  public List<TableList.Table> listTables() throws IOException {
    try (Origins origins = connectToCluster()) {
      return listTables(origins);
    }
  }

  private static List<TableList.Table> listTables(Origins origins) throws IOException {
    return Replies.as(TableList.class, Replies.tree(origins.call(Call.get(TableList.PATH))))
        .tables();
  }

  public List<TableSpec> tableSpecs() throws IOException {
    return listTables().stream().map(TableSpec::of).toList();
  }

  /**
   * A flag may also come before a subcommand, as in {@code cut --origin URL list}. It then wins
   * over the environment, from which the subcommand has taken its default.
   */
  private <T> @Nullable T given(String name, Function<ClusterOptions, @Nullable T> flag) {
    if (spec.parent() != null && !spec.commandLine().getParseResult().hasMatchedOption(name)) {
      for (CommandSpec mixin : spec.parent().mixins().values()) {
        if (mixin.userObject() instanceof ClusterOptions above) {
          return above.given(name, flag);
        }
      }
    }
    return flag.apply(this);
  }

  /** As {@link #ask}, for a call that changes something: see {@link Ticket}. */
  public JsonNode order(Call call) throws IOException {
    try (Origins origins = connect()) {
      return Ticket.once(origins, call);
    }
  }

  /** Makes one call, and reads its answer as JSON. */
  public JsonNode ask(Call call) throws IOException {
    try (Origins origins = connect()) {
      return Replies.tree(origins.call(call));
    }
  }
}
