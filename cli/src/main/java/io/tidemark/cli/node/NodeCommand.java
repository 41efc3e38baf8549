package io.tidemark.cli.node;

import io.tidemark.cli.Action;
import io.tidemark.cli.LogLines;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.net.Shutdown;
import io.tidemark.net.tls.Credentials;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The flags and the life of any node: start, run until a signal, leave cleanly. */
abstract class NodeCommand extends Action {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
  private static final int LEAVE_SECONDS = 20;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The node's folder, locked while it runs.")
  Path dir;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Unique in the cluster. Default: this machine's name and the folder's.")
  @Nullable String name;

  @Option(
      names = "--region",
      defaultValue = Node.DEFAULT_REGION,
      paramLabel = "REGION",
      description = "A group of zones that are near each other. Parents and peers come from it.")
  String region;

  @Option(
      names = "--zone",
      defaultValue = "default",
      paramLabel = "ZONE",
      description = "Its failure domain. Bulk transfers stay inside it where they can.")
  String zone;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "For other nodes. Default: loopback; 7400 on an origin, else any free port.")
  @Nullable Address listen;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "For clients and probes. Default: loopback; 7402, 7412, 7422 or 7432 by role.")
  @Nullable Address http;

  @Option(
      names = "--advertise",
      paramLabel = "HOST[:PORT]",
      description = "Where other nodes reach --listen, if that differs.")
  @Nullable String advertise;

  @Option(
      names = "--insecure",
      description =
          "Listen beyond loopback without credentials: anyone who connects may do anything.")
  boolean insecure;

  abstract RunningNode start() throws Exception;

  final NodeOptions options(Role role, List<String> origins, @Nullable Credentials credentials)
      throws IOException {
    Address loopback = Address.ANY_LOOPBACK_PORT;
    String ownName =
        name != null
            ? name
            : Address.machineName() + "-" + dir.toAbsolutePath().normalize().getFileName();
    try {
      return new NodeOptions(
          dir.toAbsolutePath(),
          ownName,
          region,
          zone,
          listen != null ? listen : loopback.withPort(role == Role.ORIGIN ? 7400 : 0),
          http != null ? http : loopback.withPort(7402 + 10 * role.ordinal()),
          advertise,
          origins,
          credentials,
          insecure);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public final Integer call() throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> NodeHost.exit(failure));
    LogLines.detach();
    RunningNode running = start();
    Thread waiting = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(running), "tidemark-leave"));
    Node node = running.node();
    LOG.info(
        "{} {} started in zone {} of region {}: nodes on {}, HTTP on {}",
        node.role().word(),
        node.name(),
        node.zone(),
        node.region(),
        node.address(),
        node.http());
    if (json()) {
      result(Json.object("name", node.name(), "listen", node.address(), "http", node.http()), "");
    }
    waiting.join();
    return 0;
  }

  private static void leave(RunningNode running) {
    // A library's call of System.exit runs this hook too, and keeps its own exit code.
    boolean bySignal = Shutdown.isBySignal();
    LOG.info("leaving");
    try {
      CompletableFuture.runAsync(running::close, task -> new Thread(task).start())
          .get(LEAVE_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      NodeHost.exit(e);
    }
    LOG.info("stopped");
    LogLines.flush();
    if (bySignal) {
      Runtime.getRuntime().halt(0); // A clean leave is no failure, whatever asked for it.
    }
  }
}
