package io.tidemark.core.codec;

/** Sound bytes that only a later release can apply. Unlike damage, no other copy will help. */
public final class MissingFeatureException extends MalformedException {
  private static final long serialVersionUID = 1L;

  public MissingFeatureException(String message) {
    super(message);
  }
}
