package io.tidemark.store;

/** This copy of the row may differ from the origin's, so reads are refused until it is repaired. */
public final class DivergedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DivergedException(String message) {
    super(message);
  }
}
