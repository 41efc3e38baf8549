package io.tidemark.publish.build;

import io.tidemark.core.Shards;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Some keys of one partition. Nearly all others are told from them by their hashes alone. */
public final class Keys {
  private static final int USUAL_KEYS = 2048;

  private final Set<EncodedRow> keys = new HashSet<>();
  private final KeyFilter filter = new KeyFilter(USUAL_KEYS);

  void add(EncodedRow key) {
    keys.add(key);
    filter.add(key.hash());
  }

  boolean mayContain(long hash) {
    return filter.mayContain(hash);
  }

  boolean contains(EncodedRow key) {
    return mayContain(key.hash()) && keys.contains(key);
  }

  boolean contains(byte[] array, int offset, int length) {
    return mayContain(Shards.hash(array, offset, length))
        && keys.contains(EncodedRow.ofKey(Arrays.copyOfRange(array, offset, offset + length)));
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  Collection<EncodedRow> all() {
    return keys;
  }
}
