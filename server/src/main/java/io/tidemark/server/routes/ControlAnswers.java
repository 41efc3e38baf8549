package io.tidemark.server.routes;

import io.tidemark.core.Failures;
import io.tidemark.core.Restriction;
import io.tidemark.node.http.ApiException;
import io.tidemark.origin.consensus.DeclinedException;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Rebuilder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Turns the control state's outcomes into HTTP's. */
public final class ControlAnswers {
  private ControlAnswers() {}

  /** Blocks. A refusal becomes 409, and any other failure 503, since its outcome is unknown. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw switch (Failures.cause(e)) {
        case NotAllowedException refusal -> refused(refusal);
        case DeclinedException declined -> WriteRoutes.error(declined.refusal());
        case ApiException error -> error;
        case Rebuilder.FailedException failed ->
            new ApiException(
                409, "rollback_failed", "nothing was rolled back: " + failed.getMessage());
        default ->
            ApiException.unavailable("the origins could not finish this: " + Failures.describe(e));
      };
    }
  }

  public static ApiException refused(NotAllowedException refusal) {
    int status = refusal.code().equals(Restriction.Kind.WRITER.code()) ? 403 : 409;
    return new ApiException(status, refusal.code(), String.valueOf(refusal.getMessage()));
  }
}
