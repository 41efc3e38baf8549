package io.tidemark.core.codec;

/** Bytes from a peer or a disk that are not what they claim to be. Their source gets dropped. */
public sealed class MalformedException extends RuntimeException permits MissingFeatureException {
  private static final long serialVersionUID = 1L;

  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
