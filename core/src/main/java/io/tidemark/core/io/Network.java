package io.tidemark.core.io;

import io.tidemark.core.fleet.Validity;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connections between nodes. Used from its loop, where all callbacks run, never inside a call. */
public interface Network {
  /** How many files and sockets this process may have open. */
  default int openFileLimit() {
    return Integer.MAX_VALUE;
  }

  /** Starts to connect. Frames sent meanwhile wait; a failure arrives as {@code onClose}. */
  Link connect(String address, Plane plane, Link.Receiver receiver);

  /** The same, with another priority than the usual. A network with no queue ignores it. */
  default Link connect(String address, Plane plane, Priority priority, Link.Receiver receiver) {
    return connect(address, plane, receiver);
  }

  /** Takes this plane's incoming connections. Until then they are refused. */
  void listen(Plane plane, Function<Link, Link.Receiver> acceptor);

  /**
   * Ties the whole node, on all its loops, to the cluster of this log. Its links then join it only
   * to nodes of that cluster, apart from {@linkplain Link#isGuest guests}, and links from before
   * carry nothing more. Safe on any thread. A network that holds one cluster has nothing to do.
   */
  default void belongTo(UUID logId) {}

  /** Of the certificate that new links would present, or null without TLS. It never blocks. */
  default @Nullable Validity certificate() {
    return null;
  }

  /** Why the node's files of credentials are not in use; null if they are. It never blocks. */
  default @Nullable String credentialsProblem() {
    return null;
  }
}
