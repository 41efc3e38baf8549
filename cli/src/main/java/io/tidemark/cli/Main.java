package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.backup.BackupCommand;
import io.tidemark.cli.backup.RestoreCommand;
import io.tidemark.cli.demo.DemoCommand;
import io.tidemark.cli.fleet.AdoptCommand;
import io.tidemark.cli.fleet.CheckCommand;
import io.tidemark.cli.fleet.ForgetCommand;
import io.tidemark.cli.fleet.GetCommand;
import io.tidemark.cli.fleet.HistoryCommand;
import io.tidemark.cli.fleet.OriginsCommand;
import io.tidemark.cli.fleet.RollbackCommand;
import io.tidemark.cli.fleet.RolloutCommand;
import io.tidemark.cli.fleet.SliceCommand;
import io.tidemark.cli.fleet.StatusCommand;
import io.tidemark.cli.fleet.TableCommand;
import io.tidemark.cli.fleet.TableServersCommand;
import io.tidemark.cli.fleet.VersionsCommand;
import io.tidemark.cli.fleet.WatchCommand;
import io.tidemark.cli.fleet.WritersCommand;
import io.tidemark.cli.follow.FollowCommand;
import io.tidemark.cli.ingest.IngestCommand;
import io.tidemark.cli.ingest.SetAsideCommand;
import io.tidemark.cli.ingest.SourcesCommand;
import io.tidemark.cli.local.LocalCommand;
import io.tidemark.cli.node.CredentialsCommand;
import io.tidemark.cli.node.OriginCommand;
import io.tidemark.cli.node.RelayCommand;
import io.tidemark.cli.node.SubscriberCommand;
import io.tidemark.cli.node.TableServerCommand;
import io.tidemark.cli.pipeline.CutCommand;
import io.tidemark.cli.pipeline.DiffCommand;
import io.tidemark.cli.pipeline.ExportCommand;
import io.tidemark.cli.pipeline.LogCommand;
import io.tidemark.cli.pipeline.PublishCommand;
import io.tidemark.cli.pipeline.RevertCommand;
import io.tidemark.cli.write.WriteCommand;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Failures;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** Parses a command line, runs its command, and turns failures into one line and an exit code. */
@Command(
    name = "tidemark",
    description = "Keeps large keyed tables in the memory of thousands of servers.",
    footer = {
      "",
      "Try `tidemark demo` first. `tidemark COMMAND --help` has examples.",
      "Any flag can come from the environment: --origin is TIDEMARK_ORIGIN."
    })
public final class Main {
  private static final Set<String> CALL_NO_CLUSTER =
      Set.of("origin", "relay", "subscriber", "table-server", "credentials", "local", "demo");

  /** The commands, in the order of the help. */
  static Map<String, Class<?>> commands() {
    var commands = new LinkedHashMap<String, Class<?>>();
    // Trying it out.
    commands.put("demo", DemoCommand.class);
    commands.put("local", LocalCommand.class);

    // Nodes.
    commands.put("origin", OriginCommand.class);
    commands.put("subscriber", SubscriberCommand.class);
    commands.put("relay", RelayCommand.class);
    commands.put("table-server", TableServerCommand.class);
    commands.put("credentials", CredentialsCommand.class);

    // Changes and rows.
    commands.put("table", TableCommand.class);
    commands.put("write", WriteCommand.class);
    commands.put("ingest", IngestCommand.class);
    commands.put("follow", FollowCommand.class);
    commands.put("writers", WritersCommand.class);
    commands.put("sources", SourcesCommand.class);
    commands.put("set-aside", SetAsideCommand.class);

    // The nightly table.
    commands.put("cut", CutCommand.class);
    commands.put("export", ExportCommand.class);
    commands.put("log", LogCommand.class);
    commands.put("publish", PublishCommand.class);

    // The fleet.
    commands.put("status", StatusCommand.class);
    commands.put("check", CheckCommand.class);
    commands.put("get", GetCommand.class);
    commands.put("history", HistoryCommand.class);
    commands.put("watch", WatchCommand.class);
    commands.put("slice", SliceCommand.class);
    commands.put("versions", VersionsCommand.class);
    commands.put("diff", DiffCommand.class);
    commands.put("rollout", RolloutCommand.class);
    commands.put("rollback", RollbackCommand.class);
    commands.put("revert", RevertCommand.class);
    commands.put("origins", OriginsCommand.class);
    commands.put("table-servers", TableServersCommand.class);
    commands.put("forget", ForgetCommand.class);

    // Losing the origins.
    commands.put("backup", BackupCommand.class);
    commands.put("restore", RestoreCommand.class);
    commands.put("adopt", AdoptCommand.class);

    return commands;
  }

  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @CommandLine.Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    LogLines.install();
    // No flag has these types, and looking them up slows every start.
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    var out = new PrintWriter(System.out, true, UTF_8);
    var err = new PrintWriter(System.err, true, UTF_8);
    System.exit(run(System.getenv(), out, err, args));
  }

  /** Runs one command, and returns its exit code. */
  public static int run(
      Map<String, String> environment, PrintWriter out, PrintWriter err, String... args) {
    Map<String, Class<?>> commands = commands();
    String first = args.length > 0 ? args[0] : "";
    var headStart = new LibraryPreload();
    boolean tls =
        environment.containsKey("TIDEMARK_CREDENTIALS") || List.of(args).contains("--credentials");
    if (first.equals("origin")) {
      headStart.beginOrigin(tls);
    } else if (commands.containsKey(first) && !CALL_NO_CLUSTER.contains(first)) {
      headStart.begin(tls);
    }
    if (commands.containsKey(first) || first.equals("--version")) {
      commands.keySet().retainAll(Set.of(first)); // Reflecting on them all slows every start.
    }
    var line = new CommandLine(new Main());
    commands.forEach(line::addSubcommand);
    line.getCommandSpec().version("tidemark " + NodeInfo.RELEASE);
    int code =
        line.setOut(out)
            .setErr(err)
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setUsageHelpWidth(100)
            .setDefaultValueProvider(new EnvironmentDefaults(environment, List.of(args)))
            .registerConverter(Duration.class, Quantities.converter(Quantities::duration))
            .registerConverter(Path.class, Quantities.converter(LocalPaths::parse))
            .registerConverter(Address.class, Quantities.converter(Address::parse))
            .registerConverter(TableName.class, Quantities.converter(TableName::new))
            .setExecutionStrategy(parsed -> {
              headStart.await();
              return new CommandLine.RunLast().execute(parsed);
            })
            .setParameterExceptionHandler(Main::wrongUsage)
            .setExecutionExceptionHandler((failure, command, _) -> failed(failure, command))
            .execute(args);
    headStart.await(); // After wrong usage, exiting could leave a half-unpacked library behind.
    // A PrintWriter never throws. Asking it for its errors flushes it.
    if (out.checkError() && code == 0) {
      err.println("tidemark: the command ran, but its standard output is closed or full");
      code = CommandLine.ExitCode.SOFTWARE;
    }
    err.flush();
    return code;
  }

  private static int wrongUsage(CommandLine.ParameterException problem, String[] args) {
    CommandLine command = problem.getCommandLine();
    if (args.length == 0) {
      command.usage(command.getErr());
    } else {
      command.getErr().println("tidemark: " + Text.printable(String.valueOf(problem.getMessage())));
      CommandLine.UnmatchedArgumentException.printSuggestions(problem, command.getErr());
      command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    }
    // Parsing may have stopped before it reached the flag.
    if (List.of(args).contains("--json")) {
      command.getOut().println(errorJson("usage", problem.getMessage()));
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static String errorJson(String code, @Nullable String message) {
    return Text.json(Json.object("error", code, "message", message));
  }

  private static int failed(Throwable thrown, CommandLine command) {
    Throwable failure = Failures.cause(thrown);
    String message =
        switch (failure) {
          case FileSystemException e when e.getReason() == null ->
              e.getMessage()
                  + ": "
                  + Text.words(e.getClass().getSimpleName().replace("Exception", ""));
          case Failure _,
              RefusedException _,
              UnavailableException _,
              IOException _,
              UncheckedIOException _,
              IllegalArgumentException _,
              MalformedException _ ->
              String.valueOf(failure.getMessage());
          default -> {
            failure.printStackTrace(command.getErr());
            yield failure.toString();
          }
        };
    if (failure instanceof RefusedException e
        && List.of("no_version", "no_such_version").contains(e.code())
        && ClusterOptions.namesNoTable(command.getCommandSpec())) {
      message += ". Without --table, this means the table default";
    }
    message = ClusterOptions.advised(command.getCommandSpec(), message);
    command.getErr().println("tidemark: " + Text.printable(message));
    if (command.getCommand() instanceof Action action && action.json()) {
      command
          .getOut()
          .println(
              failure instanceof RefusedException e && !e.code().startsWith("http_")
                  ? new String(e.body(), UTF_8).strip()
                  : errorJson("failed", message));
    }
    return CommandLine.ExitCode.SOFTWARE;
  }
}
