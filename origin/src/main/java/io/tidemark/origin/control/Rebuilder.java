package io.tidemark.origin.control;

import io.tidemark.core.Failures;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Makes the content of rollbacks. */
public interface Rebuilder {
  /** This origin could not build it, and has committed nothing. Another may do better. */
  final class FailedException extends IOException {
    private static final long serialVersionUID = 1;

    public FailedException(Throwable cause) {
      super(Failures.describe(cause), cause);
    }
  }

  /** Starts a {@link #rebuild}, and does not block. */
  interface Starter {
    CompletableFuture<Published> start(long number, Terms terms, Consent consent);
  }

  /**
   * Rolls version {@code terms.rollbackOf()} forward from its snapshot to now, and commits that as
   * exactly version {@code number}, once it has consent. Blocks.
   */
  Published rebuild(long number, Terms terms, Consent consent) throws Exception;

  default Starter on(Executor threads) {
    return (number, terms, consent) -> {
      var result = new CompletableFuture<Published>();
      threads.execute(() -> {
        try {
          result.complete(rebuild(number, terms, consent));
        } catch (Exception | Error e) {
          result.completeExceptionally(e);
        }
      });
      return result;
    };
  }
}
