package io.tidemark.publish.log;

import io.tidemark.core.codec.Encoder;

/**
 * A {@link Logged} that may not have been decoded. One that a visitor is given ends with its call.
 */
public interface LazyLogged {
  long position();

  String source();

  long offset();

  boolean late();

  long keyHash();

  /** That of its write. */
  long time();

  boolean isSweep();

  /** See {@link io.tidemark.core.Change#encodeSaved}. */
  void encodeSaved(Encoder out);

  Logged decoded();
}
