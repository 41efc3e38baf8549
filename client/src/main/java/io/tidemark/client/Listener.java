package io.tidemark.client;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import java.time.Duration;
import java.util.List;

/**
 * Hears what happens to one table of a subscriber, in order, on a thread of its own.
 *
 * <p>A listener that throws or blocks delays only itself. If it falls 200,000 changes or 64 MB
 * behind, events are dropped until it has caught up, and {@link #onGap} says so.
 */
public interface Listener {
  /** Views now show these changes, the last of which is at {@code position}. */
  default void onChanges(long version, long position, List<Change> changes) {}

  /**
   * Views now show a new version, or a table that was loaded afresh. Any row may have changed
   * without a call to {@link #onChanges}.
   */
  default void onSwitch(long version, long position) {}

  /** The state, the version or the reason has changed. */
  default void onHealth(Health health) {}

  /**
   * Events were dropped, because this listener was too slow, or memory ran out in it, or the
   * subscriber has to reload after a failure. Any row may have changed.
   */
  default void onGap() {}

  /**
   * The subscriber is no longer {@linkplain Subscriber#isReady ready}: stop taking requests. Views
   * work for this much longer, and then throw until it has loaded a version that fits only in the
   * place of its rows. The time runs from the event, also while this listener is behind.
   */
  default void onDrain(Duration notice) {}

  /** The drain is over, or was called off. The table is ready again. */
  default void onDrainEnded() {}

  /** The table was dropped. Forget whatever was copied from it. */
  default void onDropped() {}
}
