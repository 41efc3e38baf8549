package io.tidemark.rig.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A place to run a process, with an address of its own.
 *
 * @param namespace its network namespace, or null on loopback
 */
public record Host(String address, @Nullable String namespace) {
  /** The command that runs this one on the host, under the same process id. */
  public List<String> command(List<String> command) {
    return namespace == null
        ? command
        : Stream.concat(Stream.of("ip", "netns", "exec", namespace), command.stream()).toList();
  }
}
