package io.tidemark.store;

/** The key is outside the slice of the table that this host holds. It may well have a row. */
public final class NotHeldException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public NotHeldException(String message) {
    super(message);
  }
}
