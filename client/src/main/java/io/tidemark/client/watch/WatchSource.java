package io.tidemark.client.watch;

import io.tidemark.core.io.Clock;
import io.tidemark.store.Table;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The subscriber's side of a {@link Watch}. Programs get a watch from their subscriber instead. */
public interface WatchSource {
  /** A table, and the thread that writes it. */
  record Written(Table table, Executor writer) {}

  /**
   * What views are opened on; null while the subscriber is not ready. It throws once there will be
   * no more.
   */
  @Nullable Written served();

  /** What keeps the subscriber from being live. */
  String reason();

  Clock clock();
}
