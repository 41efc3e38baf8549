package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * No origin gave a definite answer in time. A write that ends so may or may not have been saved.
 */
public final class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The message says what each origin did. */
  public UnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
