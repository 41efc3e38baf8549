package io.tidemark.rig.sim;

import io.tidemark.replica.Observer;
import io.tidemark.store.TableView;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What one host has last said about each version, across its restarts. */
final class Verdicts {
  private record Asked(UUID logId, long version) {}

  private final Map<Asked, Boolean> accepted = new HashMap<>();

  /** Passes reviews on to the host, and notes its answers. */
  Observer noting(Observer host, Supplier<UUID> offeredLog) {
    return new Observer() {
      @Override
      public void onSwitched(long version, long position) {
        host.onSwitched(version, position);
      }

      @Override
      public boolean reviews() {
        return host.reviews();
      }

      @Override
      public CompletableFuture<Optional<String>> review(TableView staged) {
        Asked asked;
        try (var view = staged.open()) {
          asked = new Asked(offeredLog.get(), view.version());
        }
        return host.review(staged)
            .thenApply(veto -> {
              accepted.put(asked, veto.isEmpty());
              return veto;
            });
      }
    };
  }

  boolean accepted(UUID logId, long version) {
    return accepted.getOrDefault(new Asked(logId, version), false);
  }
}
