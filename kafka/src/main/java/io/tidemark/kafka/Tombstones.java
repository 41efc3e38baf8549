package io.tidemark.kafka;

import org.jspecify.annotations.Nullable;

/**
 * What a record with no value means.
 *
 * @param meaning null if such a record is to be set aside
 */
public record Tombstones(@Nullable Meaning meaning) {
  public enum Meaning {
    DELETE,
    IGNORE
  }
}
