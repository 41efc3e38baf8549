package io.tidemark.sidecar;

import io.tidemark.core.fleet.CallerWatch;
import io.tidemark.net.tls.Peer;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The certificates of a sidecar's clients, which no origin sees. Safe on any thread. */
final class ReaderCertificates {
  private final CallerWatch watch = new CallerWatch(System::nanoTime, _ -> true);

  void uses(Peer client) {
    watch.uses(client.name(), client.validity());
  }

  /** Names the first to expire, if that is soon. */
  @Nullable String problem() {
    return watch.callers().unrenewed().stream()
        .filter(use -> use.certificate().isExpiring(System.currentTimeMillis()))
        .min(Comparator.comparing(use -> use.certificate().expiry()))
        .map(use ->
            "the certificate of its client %s expires at %s"
                .formatted(use.name(), use.certificate().expiry()))
        .orElse(null);
  }
}
