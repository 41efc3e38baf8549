package io.tidemark.store;

/** A view, or a row from it, was used after it was closed or held too long. Open another view. */
public final class ViewExpiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ViewExpiredException(String message) {
    super(message);
  }
}
