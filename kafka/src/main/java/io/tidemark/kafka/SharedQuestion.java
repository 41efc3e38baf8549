package io.tidemark.kafka;

import io.tidemark.core.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A question that every partition has for itself, and that one answer settles for all. Kafka's
 * admin client sends a broker one request at a time, so hundreds would wait past their limit. One
 * is under way at a time, and all who ask meanwhile share the next. Safe on any thread.
 */
final class SharedQuestion<T> {
  private final Supplier<T> question;
  private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<T> unsent;

  SharedQuestion(Supplier<T> question) {
    this.question = question;
  }

  /** The answer to a question that was put after this call began. */
  T ask() {
    return Failures.join(next());
  }

  private synchronized CompletableFuture<T> next() {
    if (unsent == null) {
      unsent = latest.handleAsync((_, _) -> send(), Thread::startVirtualThread);
      latest = unsent;
    }
    return unsent;
  }

  private T send() {
    synchronized (this) {
      unsent = null;
    }
    return question.get();
  }
}
