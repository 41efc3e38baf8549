package io.tidemark.rig.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Hands out hosts, caps their links and cuts them apart. No cut parts the rig itself from a host.
 * Any thread may call it.
 */
public final class Network {
  /** The reference network's cap on a subscriber, each way. */
  public static final int SUBSCRIBER_MBIT = 200;

  /** The same for a relay or an origin. */
  public static final int SERVER_MBIT = 1000;

  private static final int TWO_PACKETS = 3200;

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
      cap(name, mbit);
    }
    return new Host(address, name);
  }

  private static void cap(String namespace, int mbit) throws IOException {
    // The bucket holds 5 ms of traffic, and the queue behind it 50 ms, like a switch's buffer.
    int burst = Math.max(mbit * 625, TWO_PACKETS);
    shape(namespace, "replace", " tbf rate " + mbit + "mbit burst " + burst + " latency 50ms");
  }

  private static void shape(String namespace, String verb, String queue) throws IOException {
    batch(List.of("tc"), "qdisc " + verb + " dev " + namespace + " root" + queue);
    batch(List.of("tc", "-netns", namespace), "qdisc " + verb + " dev eth0 root" + queue);
  }

  /** What a frame takes of a link, with its length, checksum, TLS record and packet headers. */
  public static int wireBytes(byte[] frame) {
    int bytes = frame.length + 8 + 22;
    return bytes + 66 * Math.ceilDiv(bytes, 1448);
  }

  /** Caps a relay's or an origin's link, each way. */
  public Cut choke(Host server, int mbit) throws IOException {
    String namespace = Objects.requireNonNull(server.namespace(), "loopback has no links");
    cap(namespace, mbit);
    return kind == Kind.REFERENCE
        ? () -> cap(namespace, SERVER_MBIT)
        : () -> shape(namespace, "delete", "");
  }

  /** Drops this share of the packets that the host sends, to the rig too. */
  public Cut lose(Host host, int percent) throws IOException {
    String rule =
        "ip saddr %s numgen random mod 100 < %d drop\n".formatted(host.address(), percent);
    return filter("prerouting", rule);
  }

  /** Silently drops what the senders send to the receivers, and optionally the way back too. */
  public Cut cut(List<Host> senders, List<Host> receivers, boolean bothWays) throws IOException {
    return filter("forward", drop(senders, receivers) + (bothWays ? drop(receivers, senders) : ""));
  }

  private Cut filter(String hook, String rules) throws IOException {
    String table = "bridge cut" + cuts.incrementAndGet();
    String chain = "chain drops {\ntype filter hook " + hook + " priority 0;\n" + rules + "}\n";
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
