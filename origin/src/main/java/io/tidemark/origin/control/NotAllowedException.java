package io.tidemark.origin.control;

/** A request that the control state does not allow. Nothing has changed. */
public final class NotAllowedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  /** The message says what happened and what to do. */
  public NotAllowedException(String code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public String code() {
    return code;
  }
}
