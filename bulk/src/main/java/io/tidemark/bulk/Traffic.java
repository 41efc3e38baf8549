package io.tidemark.bulk;

import io.tidemark.core.Role;
import java.util.concurrent.atomic.AtomicLongArray;

/** Bytes moved, by the role of the other end. Safe on any thread. */
final class Traffic {
  private final AtomicLongArray sent = new AtomicLongArray(Role.values().length);
  private final AtomicLongArray received = new AtomicLongArray(Role.values().length);

  void addSent(Role to, int bytes) {
    sent.addAndGet(to.ordinal(), bytes);
  }

  void addReceived(Role from, int bytes) {
    received.addAndGet(from.ordinal(), bytes);
  }

  long sent(Role to) {
    return sent.get(to.ordinal());
  }

  long received(Role from) {
    return received.get(from.ordinal());
  }
}
