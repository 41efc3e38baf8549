package io.tidemark.publish.rows;

import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** A bounded sample of tag names. It keeps the lowest hashes, so that two samples choose alike. */
public final class NameSample {
  static final int MOST = 1 << 16;

  private final TreeSet<Long> hashes = new TreeSet<>();

  public void add(TagCursor tag) {
    while (tag.next()) {
      addOne(tag);
    }
  }

  /** Only the tag that the cursor is at. */
  public void addOne(TagCursor tag) {
    add(Shards.hash(tag.array(), tag.nameOffset(), tag.nameLength()));
  }

  public void add(long hash) {
    if (size() < MOST) {
      hashes.add(hash);
    } else if (hash < hashes.last() && hashes.add(hash)) {
      hashes.pollLast();
    }
  }

  public List<Long> hashes() {
    return List.copyOf(hashes);
  }

  int size() {
    return hashes.size();
  }

  public boolean isEmpty() {
    return hashes.isEmpty();
  }

  public boolean overlaps(NameSample other) {
    return !Collections.disjoint(hashes, other.hashes);
  }
}
