package io.tidemark.publish.rows;

import io.tidemark.publish.build.Plan;
import io.tidemark.publish.work.Weight;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A table that is read a partition at a time, on any thread. */
public interface RowSource {
  /**
   * Reads the rows of at least these keys, or with null of all. A build adds the keys in which it
   * differs from its {@link Plan.Kin}, and may know no others.
   */
  Rows read(int partition, @Nullable Keys keys);

  /**
   * What a merge's line names, whether or not that differs from its cut.
   *
   * @param tags a row with those names
   */
  record Named(EncodedRow tags, boolean deletes) {}

  /** By key. Nothing, unless it is a merge. */
  default Map<EncodedRow, Named> named(int partition) {
    return Map.of();
  }

  /** About what reading all of it brings into memory. */
  Weight weight();

  /** The same for reads by keys, with the rows that a base of this weight has for them. */
  default Weight weightBeside(Weight base) {
    return weight().plus(base);
  }
}
