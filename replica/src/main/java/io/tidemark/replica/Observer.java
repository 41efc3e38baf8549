package io.tidemark.replica;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.store.TableView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a replica tells and asks its host. Called on the loop, so no method may block. */
public interface Observer {
  /** Hears nothing and accepts every version. */
  Observer NONE =
      new Observer() {
        @Override
        public boolean reviews() {
          return false;
        }
      };

  /** Reads now show these changes, the last of which is at {@code position}. */
  default void onApplied(long version, long position, List<Change> changes) {}

  /** Reads now show a state that was staged: a first load, a new version or a reload. */
  default void onSwitched(long version, long position) {}

  /** The state, the version or the reason has changed. */
  default void onHealth(Health health) {}

  /** A drain's notice has begun, or the host is ready again. */
  default void onDraining(boolean draining) {}

  /** Whether {@link #review} can ever object. */
  default boolean reviews() {
    return true;
  }

  /**
   * Completes with a reason not to switch to the staged version, or with none. Fails if the version
   * could not be judged, and is then asked again later, unless the failure is a {@link
   * NoVerdictException}.
   */
  default CompletableFuture<Optional<String>> review(TableView staged) {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
