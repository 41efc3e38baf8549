package io.tidemark.core.io;

import java.util.function.Function;

/** Connections between nodes. Used from its loop, where all callbacks run, never inside a call. */
public interface Network {
  /** Starts to connect. Frames sent meanwhile wait; a failure arrives as {@code onClose}. */
  Link connect(String address, Plane plane, Link.Receiver receiver);

  /** Takes this plane's incoming connections. Until then they are refused. */
  void listen(Plane plane, Function<Link, Link.Receiver> acceptor);
}
