package io.tidemark.publish;

import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import java.util.Collections;
import java.util.TreeSet;

/** A bounded sample of tag names. It keeps the lowest hashes, so that two samples choose alike. */
final class NameSample {
  static final int MOST = 1 << 16;

  private final TreeSet<Long> hashes = new TreeSet<>();

  void add(TagCursor tag) {
    while (tag.next()) {
      long hash = Shards.hash(tag.array(), tag.nameOffset(), tag.nameLength());
      if (size() < MOST) {
        hashes.add(hash);
      } else if (hash < hashes.last() && hashes.add(hash)) {
        hashes.pollLast();
      }
    }
  }

  int size() {
    return hashes.size();
  }

  boolean isEmpty() {
    return hashes.isEmpty();
  }

  boolean overlaps(NameSample other) {
    return !Collections.disjoint(hashes, other.hashes);
  }
}
