package io.tidemark.simkit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Loopback ports for tests whose nodes must know each other's before they start. */
public final class Ports {
  private static final Set<ServerSocket> CLAIMS = ConcurrentHashMap.newKeySet();

  private Ports() {}

  /**
   * The first of three in a row, below the ports that the system hands out, as nodes return to
   * them. The next one stays bound, so that no test in this process or another takes the same
   * three.
   */
  public static int three() {
    while (true) {
      int port = 30_000 + 4 * new Random().nextInt(675);
      try {
        CLAIMS.add(new ServerSocket(port + 3, 1, InetAddress.getLoopbackAddress()));
      } catch (IOException claimed) {
        continue;
      }
      if (isFree(port) && isFree(port + 1) && isFree(port + 2)) {
        return port;
      }
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
