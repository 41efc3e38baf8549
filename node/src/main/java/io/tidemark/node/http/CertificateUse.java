package io.tidemark.node.http;

import io.tidemark.core.Validity;
import java.time.Duration;
import java.util.function.BiConsumer;

/** Tells of one connection's certificate while that is in use. Safe on any thread. */
public final class CertificateUse {
  private static final long TELL_EVERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SHOW_AGAIN_NANOS = Duration.ofMinutes(5).toNanos();

  private final String name;
  private final Validity validity;
  private final BiConsumer<String, Validity> listener;
  private final long openedNanos = System.nanoTime();
  private volatile long toldNanos = openedNanos - TELL_EVERY_NANOS;

  public CertificateUse(String name, Validity validity, BiConsumer<String, Validity> listener) {
    this.name = name;
    this.validity = validity;
    this.listener = listener;
  }

  public void note() {
    long now = System.nanoTime();
    if (now - toldNanos >= TELL_EVERY_NANOS) {
      toldNanos = now;
      listener.accept(name, validity);
    }
  }

  /** Only a new connection shows whether the caller has renewed a certificate that is ending. */
  boolean shouldReconnect() {
    return System.nanoTime() - openedNanos > SHOW_AGAIN_NANOS
        && validity.isExpiring(System.currentTimeMillis());
  }
}
