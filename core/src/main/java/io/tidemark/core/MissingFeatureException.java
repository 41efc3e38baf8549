package io.tidemark.core;

import java.util.List;

/** Sound bytes that only a later release can apply. Unlike damage, no other copy will help. */
public final class MissingFeatureException extends MalformedException {
  private static final long serialVersionUID = 1L;

  MissingFeatureException(List<String> missing) {
    super(Features.describeMissing(missing));
  }
}
