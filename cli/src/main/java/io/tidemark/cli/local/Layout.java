package io.tidemark.cli.local;

import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.transfer.Failure;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster, and from it each node's name, ports and command line. Of a node's
 * ten ports, the first is for nodes, the third for HTTP and the fourth for Redis.
 *
 * @param brief whether its JVMs should favour a quick start over speed in the long run
 * @param tables those that its subscribers hold; if there are none, the default one
 */
public record Layout(
    int origins,
    int relays,
    int subscribers,
    int zones,
    @Nullable Duration logRetention,
    boolean secure,
    boolean brief,
    List<TableName> tables,
    int tableServers) {
  private static final int PORTS_A_NODE = 10;
  private static final int PORTS_IN_USE = 4;
  private static final int FIRST_BASE = 7400;
  private static final int FIRST_EPHEMERAL_PORT = 32768;

  public Layout(
      int origins,
      int relays,
      int subscribers,
      int zones,
      @Nullable Duration logRetention,
      boolean secure,
      boolean brief) {
    this(origins, relays, subscribers, zones, logRetention, secure, brief, List.of(), 0);
  }

  /** Whether the origins count the node before any table has been created. */
  boolean countsAtOnce(LocalNode node) {
    return !node.is(Role.TABLE_SERVER)
        && (!node.is(Role.SUBSCRIBER) || tables.isEmpty() || tables.contains(TableName.DEFAULT));
  }

  int ports() {
    return PORTS_A_NODE * (origins + relays + subscribers + tableServers);
  }

  /**
   * Finds free ports, and holds a spare one of each node's until the claim is closed, so that
   * clusters that start together do not choose the same.
   */
  PortClaim claimPorts(@Nullable Integer base) throws IOException {
    for (int next = base == null ? FIRST_BASE : base; ; next += 100) {
      var claim = new PortClaim(next, new ArrayList<>());
      int port = next;
      try {
        for (int node = next; node < next + ports(); node += PORTS_A_NODE) {
          port = node + PORTS_A_NODE - 1;
          claim.held().add(bind(port));
          for (port = node; port < node + PORTS_IN_USE; port++) {
            bind(port).close();
          }
        }
        return claim;
      } catch (IOException e) {
        claim.close();
        if (base != null || next + ports() >= FIRST_EPHEMERAL_PORT) {
          throw new Failure(
              "cannot use port " + port + " (" + e.getMessage() + "): choose another --port-base",
              e);
        }
      }
    }
  }

  private static ServerSocket bind(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  record PortClaim(int base, List<ServerSocket> held) implements Closeable {
    @Override
    public void close() throws IOException {
      for (ServerSocket socket : held) {
        socket.close();
      }
    }
  }

  List<LocalNode> nodes(Path dir, int base) {
    var nodes = new ArrayList<LocalNode>();
    for (Role role : Role.values()) {
      for (int number = 1; number <= count(role); number++) {
        nodes.add(node(dir, base, role, number, base + PORTS_A_NODE * nodes.size()));
      }
    }
    return nodes;
  }

  int count(Role role) {
    return switch (role) {
      case ORIGIN -> origins;
      case RELAY -> relays;
      case SUBSCRIBER -> subscribers;
      case TABLE_SERVER -> tableServers;
    };
  }

  private LocalNode node(Path dir, int base, Role role, int number, int port) {
    String name = role.word() + "-" + number;
    String zone = "z" + (1 + (number - 1) % zones);
    String data = dir.resolve(name).toString();
    var args = new ArrayList<>(List.of(role.word(), "--dir", data, "--name", name, "--zone", zone));
    args.addAll(List.of("--listen", address(port), "--http", address(port + 2)));
    if (secure) {
      String holder = role == Role.SUBSCRIBER ? name : role.word();
      args.addAll(List.of("--credentials", dir.resolve("credentials").resolve(holder).toString()));
    }
    if (role == Role.ORIGIN) {
      args.addAll(originFlags(base));
    } else {
      args.addAll(List.of("--origin", eachOrigin(i -> url(base + PORTS_A_NODE * i + 2))));
    }
    String resp = role == Role.SUBSCRIBER ? address(port + 3) : null;
    if (resp != null) {
      args.addAll(List.of("--resp", resp));
      tables.forEach(table -> args.addAll(List.of("--table", table.value())));
    }
    var jvm = new ArrayList<>(List.of(role.word()));
    if (role == Role.SUBSCRIBER
        && subscribers > Math.max(16, 2 * Runtime.getRuntime().availableProcessors())) {
      jvm.add("crowded");
    }
    if (brief) {
      jvm.add("brief");
    }
    String log = dir.resolve("logs").resolve(name + ".log").toString();
    return new LocalNode(name, role.word(), zone, 0, data, url(port + 2), resp, log, "", jvm, args);
  }

  private List<String> originFlags(int base) {
    var flags = new ArrayList<>(List.of("--wave-interval", "1s", "--max-downtime", "3650d"));
    if (origins > 1) {
      flags.add("--peers");
      flags.add(eachOrigin(i -> "origin-" + (i + 1) + "=" + address(base + PORTS_A_NODE * i)));
    }
    if (logRetention != null) {
      flags.addAll(List.of("--log-retention", logRetention.toMillis() + "ms"));
    }
    return flags;
  }

  private String eachOrigin(IntFunction<String> entry) {
    return IntStream.range(0, origins).mapToObj(entry).collect(Collectors.joining(","));
  }

  private static String address(int port) {
    return "127.0.0.1:" + port;
  }

  private String url(int port) {
    return (secure ? "https://" : "http://") + address(port);
  }
}
