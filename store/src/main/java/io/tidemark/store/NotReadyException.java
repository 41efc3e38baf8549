package io.tidemark.store;

/** There is no whole version to read: none has loaded yet, or the table is closed. */
public final class NotReadyException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public NotReadyException(String message) {
    super(message);
  }
}
