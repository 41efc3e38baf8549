package io.tidemark.rig.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A place to run a process.
 *
 * @param namespace its network namespace, or null on loopback
 * @param shared whether other nodes run at the same address
 * @param port the first of the process's three
 */
public record Host(String address, @Nullable String namespace, boolean shared, int port) {
  /** One with an address of its own. */
  public Host(String address, @Nullable String namespace) {
    this(address, namespace, false, 21000);
  }

  public String listensOn() {
    return shared ? "0.0.0.0" : address;
  }

  public int httpPort() {
    return port + 2;
  }

  /** The command that runs this one on the host, under the same process id. */
  public List<String> command(List<String> command) {
    if (shared) {
      // Linux shares the cores by session. In one, each node's loading yields to all the streams.
      return Stream.concat(Stream.of("setsid"), command.stream()).toList();
    }
    return namespace == null
        ? command
        : Stream.concat(Stream.of("ip", "netns", "exec", namespace), command.stream()).toList();
  }
}
