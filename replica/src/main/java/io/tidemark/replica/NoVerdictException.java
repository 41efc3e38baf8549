package io.tidemark.replica;

/**
 * A review has used up its time or its tries without an answer. That counts as a veto, but only in
 * this process, as a pause or a small heap may be the cause.
 */
public final class NoVerdictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NoVerdictException(String reason) {
    super(reason);
  }
}
