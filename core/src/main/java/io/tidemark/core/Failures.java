package io.tidemark.core;

import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;

/** What every module does with exceptions that it cannot act on. */
public final class Failures {
  private Failures() {}

  /** The exception inside the wrappers that futures put around it. */
  public static Throwable cause(Throwable error) {
    boolean wrapper = error instanceof CompletionException || error instanceof ExecutionException;
    return wrapper && error.getCause() != null ? cause(error.getCause()) : error;
  }

  /** Waits for work on another thread, and throws what that threw. */
  public static <T> T join(CompletableFuture<T> work) {
    try {
      return work.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
    }
  }

  /** Closes and removes each in turn, going on past any that fails. */
  public static void closeAll(Deque<AutoCloseable> opened) {
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (Exception e) {
        LoggerFactory.getLogger(Failures.class).warn("could not close cleanly: {}", describe(e));
      }
    }
  }

  /** Its message, or its class if it has none. */
  public static String describe(Throwable error) {
    Throwable cause = cause(error);
    return Objects.requireNonNullElseGet(cause.getMessage(), cause::toString);
  }
}
