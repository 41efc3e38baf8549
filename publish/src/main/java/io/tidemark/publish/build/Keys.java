package io.tidemark.publish.build;

import io.tidemark.core.Shards;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Some keys of one partition. Nearly all others are told from them by their hashes alone. */
public final class Keys {
  private static final int FILTER_BITS = 1 << 17;

  private final Set<EncodedRow> keys = new HashSet<>();
  private final BitSet filter = new BitSet(FILTER_BITS);

  void add(EncodedRow key) {
    keys.add(key);
    filter.set(bit(key.hash()));
  }

  private static int bit(long hash) {
    return (int) hash & (FILTER_BITS - 1);
  }

  boolean mayContain(long hash) {
    return filter.get(bit(hash));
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
