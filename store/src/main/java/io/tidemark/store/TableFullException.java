package io.tidemark.store;

/** The rows would not fit under the memory cap. The served state is as it was. */
public final class TableFullException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public TableFullException(String message) {
    super(message);
  }
}
