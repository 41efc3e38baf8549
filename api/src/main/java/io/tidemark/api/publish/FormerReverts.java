package io.tidemark.api.publish;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a copy of a table must know of the reverts that stand in it. Their positions are of another
 * log, so they void nothing here, and can only have a job asked.
 *
 * @param writers those whose changes were reverted
 * @param firstOffsets of each source, the first reverted record for which no job has answered
 */
public record FormerReverts(Set<String> writers, Map<String, Long> firstOffsets) {
  public FormerReverts {
    if (writers == null || firstOffsets == null) {
      throw new IllegalArgumentException("former reverts need writers and first_offsets");
    }
    writers = Set.copyOf(writers);
    firstOffsets = Map.copyOf(firstOffsets);
  }

  public void write(FieldWriter out) {
    out.strings(1, new TreeSet<>(writers))
        .map(2, new TreeMap<>(firstOffsets), (offset, each) -> each.uint(2, offset));
  }

  public static FormerReverts read(FieldReader in) {
    return new FormerReverts(Set.copyOf(in.strings(1)), in.map(2, each -> each.uint(2)));
  }
}
