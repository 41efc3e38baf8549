package io.tidemark.server.origin.publish;

import io.tidemark.core.Failures;
import io.tidemark.server.http.ApiException;
import io.tidemark.server.origin.control.Answers;
import io.tidemark.server.origin.control.RefusedException;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns what went wrong in this package into the error that a caller sees. */
final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  private Errors() {}

  /** A refusal is final. Anything else is this origin's trouble, so another may do better. */
  static ApiException explain(Throwable failure) {
    Throwable cause = Failures.cause(failure);
    return switch (cause) {
      case ApiException e -> e;
      case RefusedException e -> Answers.refused(e);
      case WrongStampException e ->
          new ApiException(409, "wrong_stamp", String.valueOf(e.getMessage()));
      default -> {
        if (!(cause instanceof CancellationException)) {
          LOG.warn("work on a table failed: {}", cause.toString());
          LOG.debug("its cause", cause);
        }
        yield ApiException.unavailable(Failures.describe(cause));
      }
    };
  }
}
