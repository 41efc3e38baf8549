package io.tidemark.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.client.http.Origins;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Access;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.node.authority.Authority;
import io.tidemark.transfer.Failure;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** A local cluster's folder. While this is open, other commands on the folder wait. */
public final class LocalCluster implements Closeable {
  private static final Duration DYING = Duration.ofSeconds(5);
  private static final Duration LEAVING = Duration.ofSeconds(15);

  /**
   * The content of {@code cluster.json}.
   *
   * @param credentials the folder with an administrator's, in a secure cluster
   */
  public record Description(List<LocalNode> nodes, String origin, @Nullable String credentials) {}

  private final Path dir;
  private final FileChannel lock;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private @Nullable String credentials;

  private LocalCluster(Path dir) throws IOException {
    this.dir = dir.toAbsolutePath().normalize();
    Files.createDirectories(this.dir.resolve("logs"));
    this.lock = FileChannel.open(this.dir.resolve("cluster.lock"), CREATE, WRITE);
    lock.lock();
    try {
      if (Files.exists(file(dir))) {
        var saved = Json.mapper().readValue(file(dir), Description.class);
        nodes.addAll(saved.nodes());
        credentials = saved.credentials();
      }
    } catch (JacksonException e) {
      lock.close();
      throw new Failure(file(dir) + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  /** The cluster in this folder, which has no nodes if it is new. */
  public static LocalCluster openOrCreate(Path dir) throws IOException {
    return new LocalCluster(dir);
  }

  public static LocalCluster open(Path dir) throws IOException {
    if (!Files.exists(file(dir))) {
      throw new Failure("there is no cluster in " + dir + ": start one with `tidemark local up`");
    }
    return new LocalCluster(dir);
  }

  private static Path file(Path dir) {
    return dir.resolve("cluster.json");
  }

  public Description description() {
    String origin = String.join(",", nodes(Role.ORIGIN).stream().map(LocalNode::http).toList());
    return new Description(List.copyOf(nodes), origin, credentials);
  }

  public List<LocalNode> nodes(Role role) {
    return nodes.stream().filter(node -> node.is(role)).toList();
  }

  /** A caller that may ask any node of the cluster anything. */
  public Origins connect() throws IOException {
    Credentials admin = credentials == null ? null : Credentials.load(Path.of(credentials));
    return new Origins(List.of(description().origin()), admin, Grant.NODES);
  }

  /** Starts a new cluster, or a stopped one of the same shape, and waits until it works. */
  public void up(Layout layout, @Nullable Integer portBase) throws IOException {
    if (nodes.stream().anyMatch(LocalNode::alive)) {
      throw new Failure("the cluster in " + dir + " is running: use `local start` or `local down`");
    }
    if (!nodes.isEmpty() && nodes(Role.ORIGIN).size() != layout.origins()) {
      throw new Failure(
          "the cluster in "
              + dir
              + " has "
              + nodes(Role.ORIGIN).size()
              + " origins, which cannot change");
    }
    if (nodes(Role.TABLE_SERVER).size() > layout.tableServers()) {
      throw new Failure(
          "the cluster in %s has %d table servers, which may hold the only copies of rows: give --table-servers"
              .formatted(dir, nodes(Role.TABLE_SERVER).size()));
    }
    // The origins' logs name their addresses, so a cluster keeps its ports.
    Integer base = portBase;
    if (!nodes.isEmpty()) {
      base = URI.create(nodes.getFirst().http()).getPort() - 2;
      if (portBase != null && !portBase.equals(base)) {
        throw new Failure(
            "the cluster in " + dir + " has --port-base " + base + ", which cannot change");
      }
    }
    try (var ports = layout.claimPorts(base)) {
      nodes.clear();
      nodes.addAll(layout.nodes(dir, ports.base()));
      credentials = layout.secure() ? makeCredentials() : null;
      launchAll(layout);
    } catch (IOException | RuntimeException e) {
      nodes.forEach(LocalNode::kill);
      throw e;
    }
  }

  /** A few at a time: hundreds of JVMs that start at once would starve the origins. */
  private void launchAll(Layout layout) throws IOException {
    int atOnce = Math.max(9, Runtime.getRuntime().availableProcessors());
    try (Origins caller = connect()) {
      var readiness = new LaunchWatch(caller);
      for (int i = 0; i < nodes.size() + atOnce; i++) {
        if (i >= atOnce) {
          readiness.awaitAnswer(nodes.get(i - atOnce), "/healthz");
        }
        if (i < nodes.size()) {
          launch(i);
        }
      }
      for (Role role : List.of(Role.ORIGIN, Role.TABLE_SERVER)) {
        for (LocalNode node : nodes(role)) {
          readiness.awaitAnswer(node, "/readyz");
        }
      }
      readiness.awaitFleet(nodes.stream().filter(layout::countsAtOnce).toList());
    }
  }

  private String makeCredentials() throws IOException {
    Path folder = dir.resolve("credentials");
    try {
      var authority = Authority.openOrCreate(folder.resolve("ca"));
      var holders = new LinkedHashMap<String, Grant>();
      EnumSet.complementOf(EnumSet.of(Grant.SUBSCRIBER))
          .forEach(grant -> holders.put(grant.word(), grant));
      nodes(Role.SUBSCRIBER).forEach(node -> holders.put(node.name(), Grant.SUBSCRIBER));
      for (var holder : holders.entrySet()) {
        authority.issue(
            folder.resolve(holder.getKey()),
            holder.getKey(),
            new Access(Set.of(holder.getValue()), Map.of()),
            /* tied= */ holder.getValue() == Grant.SUBSCRIBER,
            List.of("localhost", "127.0.0.1"),
            Duration.ofDays(365));
      }
    } catch (GeneralSecurityException e) {
      throw new Failure("cannot make credentials in " + folder + ": " + e.getMessage(), e);
    }
    return folder.resolve(Grant.ADMIN.word()).toString();
  }

  /** Launches those of the named nodes that are stopped, and returns their names. */
  public List<String> start(List<String> names) throws IOException {
    List<String> known = nodes.stream().map(LocalNode::name).toList();
    for (String name : names) {
      if (!known.contains(name)) {
        throw new Failure("there is no node '" + name + "' in " + file(dir));
      }
    }
    // One that was signalled a moment ago may not have gone yet.
    awaitExit(nodes.stream().filter(node -> names.contains(node.name())).toList(), DYING);
    var started = new ArrayList<String>();
    for (String name : names) {
      if (!nodes.get(known.indexOf(name)).alive()) {
        launch(known.indexOf(name));
        started.add(name);
      }
    }
    return started;
  }

  private void launch(int index) throws IOException {
    nodes.set(index, nodes.get(index).launch());
    Path draft = dir.resolve("cluster.json.new");
    Json.mapper().writerWithDefaultPrettyPrinter().writeValue(draft, description());
    Files.move(draft, file(dir), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Stops the nodes from the leaves up, and returns how many were running. */
  public long down() {
    long running = nodes.stream().filter(LocalNode::alive).count();
    for (Role role : List.of(Role.values()).reversed()) {
      nodes(role).forEach(LocalNode::terminate);
      awaitExit(nodes(role), LEAVING);
      nodes(role).forEach(LocalNode::kill);
    }
    awaitExit(nodes, DYING);
    return running;
  }

  private static void awaitExit(List<LocalNode> some, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (some.stream().anyMatch(LocalNode::alive) && System.nanoTime() < deadline) {
      LockSupport.parkNanos(20_000_000);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
