package io.tidemark.client;

import io.tidemark.net.Fuse;
import io.tidemark.net.Transport;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The threads and the port that a subscriber's tables share. A failure that is no one table's ends
 * them all, as an exit would, and the first table to start again makes new ones.
 */
final class SharedTransport {
  /** One transport, up to its first failure. */
  static final class Generation {
    final Fuse fuse;
    final Transport transport;

    /** Whether several tables use it. */
    final boolean shared;

    private boolean closed;

    private Generation(FleetSubscriber.Options options, boolean shared, Runnable onFailure)
        throws IOException {
      this.shared = shared;
      fuse = new Fuse(onFailure);
      transport = new Transport(options.listen(), options.credentials(), fuse);
    }

    /** Every table asks for this, and only the first ones wait for a worker that hangs. */
    synchronized void close() {
      if (!closed) {
        boolean ended = transport.loopsHaveEnded();
        transport.close();
        closed = ended;
      }
    }
  }

  private final FleetSubscriber.Options options;
  private final boolean shared;
  private final Runnable onFailure;
  private @Nullable Generation current;

  SharedTransport(FleetSubscriber.Options options, boolean shared, Runnable onFailure) {
    this.shared = shared;
    this.options = options;
    this.onFailure = onFailure;
  }

  synchronized Generation current() throws IOException {
    if (current == null || current.fuse.isBlown()) {
      close();
      current = new Generation(options, shared, onFailure);
    }
    return current;
  }

  synchronized void close() {
    if (current != null) {
      current.close();
    }
  }
}
