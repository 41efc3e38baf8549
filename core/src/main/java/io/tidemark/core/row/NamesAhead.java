package io.tidemark.core.row;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;

/** Reads ahead in a dictionary, for names that are about to be looked up. Belongs to one thread. */
public final class NamesAhead {
  /** Past this many, a step is long enough to keep the dictionary in the cache by itself. */
  private static final int MAX_NAMES = 256;

  private final int[] hashes = new int[MAX_NAMES];
  private final int[] scratch = new int[MAX_NAMES];
  private final TagCursor tag = new TagCursor();
  private int count;

  /** Notes the names of these tags. */
  public void add(Tags tags) {
    byte[] bytes = tags.encoded();
    for (tag.reset(bytes, 0, bytes.length); count < MAX_NAMES && tag.next(); ) {
      hashes[count++] = NameTable.hash(bytes, tag.nameOffset(), tag.nameLength());
    }
  }

  /** Reads what the noted names need. The caller keeps the result, or the reads are dropped. */
  public int read(NameTable names) {
    int noted = count;
    count = 0;
    tag.reset(Tags.EMPTY.encoded(), 0, 0);
    return names.prefetch(hashes, noted, scratch);
  }
}
