package io.tidemark.server.routes;

import io.tidemark.core.Failures;
import io.tidemark.node.http.ApiException;
import io.tidemark.origin.consensus.DeclinedException;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.audit.WrongStampException;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns what went wrong in work on a table into the error that a caller sees. */
final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  private Errors() {}

  /** A refusal is final. Anything else is this origin's trouble, so another may do better. */
  static ApiException explain(Throwable failure) {
    Throwable cause = Failures.cause(failure);
    return switch (cause) {
      case ApiException e -> e;
      case DeclinedException e -> WriteRoutes.error(e.refusal());
      case NotAllowedException e -> ControlAnswers.refused(e);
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
