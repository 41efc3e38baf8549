package io.tidemark.publish.build;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Looks rows up in the live table. */
public interface LiveRows {
  /** Those of the keys that exist, all at one position. */
  record State(long position, Map<EncodedRow, Tags> rows) {}

  /**
   * Reads at or past a position; null if there is no such table here.
   *
   * @param wanted the tags to keep of each key's row, as whole rows may not fit in the heap
   */
  @Nullable State read(
      Set<EncodedRow> keys, BiPredicate<EncodedRow, TagCursor> wanted, long atLeast, Job job);
}
