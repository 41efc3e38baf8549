package io.tidemark.publish.build;

import io.tidemark.core.Shards;
import java.util.Arrays;
import java.util.Collection;

/** Some keys of one partition. Nearly all others are told from them by their hashes alone. */
public final class Keys {
  private static final int USUAL_KEYS = 2048;

  private final RowSet keys = new RowSet();
  private final KeyFilter filter = new KeyFilter(USUAL_KEYS);

  void add(EncodedRow key) {
    keys.add(key);
    filter.add(key.hash());
  }

  boolean mayContain(long hash) {
    return filter.mayContain(hash);
  }

  boolean contains(EncodedRow key) {
    return mayContain(key.hash()) && keys.get(key) != null;
  }

  boolean contains(byte[] array, int offset, int length) {
    return mayContain(Shards.hash(array, offset, length))
        && keys.get(EncodedRow.ofKey(Arrays.copyOfRange(array, offset, offset + length))) != null;
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  Collection<EncodedRow> all() {
    return keys;
  }
}
