package io.tidemark.api.write;

import io.tidemark.core.Features;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.MalformedException;
import java.util.List;

/** The numbered fields of a write's body. */
final class WriteFields {
  private WriteFields() {}

  /**
   * Refuses a later release's write that would lose its meaning here, rather than save part of it.
   */
  static FieldReader checked(FieldReader in) {
    List<String> missing = Features.missing(Features.read(in));
    if (!missing.isEmpty()) {
      throw new MalformedException(
          "this origin lacks a feature that the write needs: " + String.join(", ", missing));
    }
    return in;
  }
}
