package io.tidemark.node.http;

import io.tidemark.net.tls.Peer;
import java.time.Duration;
import java.util.function.Consumer;

/** Tells of one connection's certificate while that is in use. Safe on any thread. */
public final class CertificateUse {
  private static final long TELL_EVERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SHOW_AGAIN_NANOS = Duration.ofMinutes(5).toNanos();

  private final Peer client;
  private final Consumer<Peer> listener;
  private final long openedNanos = System.nanoTime();
  private volatile long toldNanos = openedNanos - TELL_EVERY_NANOS;

  public CertificateUse(Peer client, Consumer<Peer> listener) {
    this.client = client;
    this.listener = listener;
  }

  public void note() {
    long now = System.nanoTime();
    if (now - toldNanos >= TELL_EVERY_NANOS) {
      toldNanos = now;
      listener.accept(client);
    }
  }

  /** Only a new connection shows whether the caller has renewed a certificate that is ending. */
  boolean shouldReconnect() {
    return System.nanoTime() - openedNanos > SHOW_AGAIN_NANOS
        && client.validity().isExpiring(System.currentTimeMillis());
  }
}
