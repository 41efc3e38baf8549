package io.tidemark.cli.local;

import io.tidemark.core.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;

/** Keeps other tests' clusters off this one's ports while its nodes are down. */
public final class HeldPorts {
  private HeldPorts() {}

  /** Takes the first node's spare port, which any cluster that starts at that base claims. */
  public static ServerSocket of(LocalCluster cluster) throws IOException {
    int http = URI.create(cluster.nodes(Role.ORIGIN).getFirst().http()).getPort();
    return new ServerSocket(http + 7, 1, InetAddress.getLoopbackAddress());
  }
}
