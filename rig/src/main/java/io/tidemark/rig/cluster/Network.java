package io.tidemark.rig.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Hands out hosts, caps their links and cuts them apart. The rig itself reaches every host at all
 * times. Any thread may call it.
 */
public final class Network {
  /** The reference network's cap on a subscriber, each way. */
  public static final int SUBSCRIBER_MBIT = 200;

  /** The same for a relay or an origin. */
  public static final int SERVER_MBIT = 1000;

  /** What stands between the hosts. All but loopback need {@link Isolation}. */
  public enum Kind {
    LOOPBACK,
    NAMESPACES,
    REFERENCE
  }

  /** Packets that are being dropped. */
  public interface Cut {
    void heal() throws IOException;
  }

  private final Kind kind;
  private final String prefix;
  private final AtomicInteger hosts = new AtomicInteger(1);
  private final AtomicInteger cuts = new AtomicInteger();

  public Network(Kind kind) throws IOException {
    this.kind = kind;
    if (kind == Kind.LOOPBACK) {
      // Runs side by side get different addresses, so all can use the same ports.
      prefix = "127." + (1 + ProcessHandle.current().pid() % 250);
      return;
    }
    if (!Isolation.inside()) {
      throw new IllegalStateException("namespaces are made only in isolation");
    }
    prefix = "10.0";
    Files.createDirectories(Path.of("/run/netns"));
    Commands.run("mount", "-t", "tmpfs", "none", "/run/netns");
    batch(
        List.of("ip"),
        "link set lo up",
        "link add hub address 02:00:00:00:00:01 type bridge",
        "address add 10.0.0.1/16 dev hub",
        "link set hub up");
  }

  /** Adds a host. The cap applies on the reference network alone. */
  public Host add(int mbit) throws IOException {
    int number = hosts.incrementAndGet();
    String address = prefix + "." + number / 250 + "." + (number % 250 + 1);
    if (kind == Kind.LOOPBACK) {
      return new Host(address, null);
    }
    String name = "rig-" + number;
    batch(
        List.of("ip"),
        "netns add " + name,
        "link add " + name + " type veth peer name eth0 netns " + name,
        "link set " + name + " master hub addrgenmode none",
        "link set " + name + " up");
    batch(
        List.of("ip", "-netns", name),
        "link set lo up",
        "link set eth0 addrgenmode none",
        "address add " + address + "/16 dev eth0",
        "link set eth0 up");
    if (kind == Kind.REFERENCE) {
      // The bucket holds 5 ms of traffic, and the queue behind it 50 ms, like a switch's buffer.
      String cap = " root tbf rate " + mbit + "mbit burst " + mbit * 625 + " latency 50ms";
      batch(List.of("tc"), "qdisc add dev " + name + cap);
      batch(List.of("tc", "-netns", name), "qdisc add dev eth0" + cap);
    }
    return new Host(address, name);
  }

  /** Silently drops what the senders send to the receivers, and optionally the way back too. */
  public Cut cut(List<Host> senders, List<Host> receivers, boolean bothWays) throws IOException {
    String table = "bridge cut" + cuts.incrementAndGet();
    String rules = drop(senders, receivers) + (bothWays ? drop(receivers, senders) : "");
    String chain = "chain forward {\ntype filter hook forward priority 0;\n" + rules + "}\n";
    nft("table " + table + " {\n" + chain + "}\n");
    return () -> nft("delete table " + table + "\n");
  }

  private void nft(String script) throws IOException {
    if (kind == Kind.LOOPBACK) {
      throw new IllegalStateException("partitions need --network namespaces or reference");
    }
    Commands.run(List.of("nft", "-f", "-"), script);
  }

  private static String drop(List<Host> senders, List<Host> receivers) {
    return "ip saddr " + set(senders) + " ip daddr " + set(receivers) + " drop\n";
  }

  private static String set(List<Host> hosts) {
    return hosts.stream().map(Host::address).collect(Collectors.joining(", ", "{ ", " }"));
  }

  private static void batch(List<String> program, String... lines) throws IOException {
    Commands.run(
        Stream.concat(program.stream(), Stream.of("-batch", "-")).toList(),
        String.join("\n", lines) + "\n");
  }
}
