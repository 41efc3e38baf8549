package io.tidemark.publish.rows;

import io.tidemark.core.Shards;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Some keys of one partition. Nearly all others are told from them by their hashes alone. */
public final class Keys {
  private static final int USUAL_KEYS = 2048;

  private final RowSet keys = new RowSet();
  private final KeyFilter filter = new KeyFilter(USUAL_KEYS);

  public static Keys of(Collection<EncodedRow> all) {
    var keys = new Keys();
    all.forEach(keys::add);
    return keys;
  }

  /** Whether any is in this range of shards. */
  public boolean anyIn(long firstShard, long endShard) {
    return keys.stream()
        .map(key -> Shards.of(key.hash()))
        .anyMatch(shard -> firstShard <= shard && shard < endShard);
  }

  public void add(EncodedRow key) {
    keys.add(key);
    filter.add(key.hash());
  }

  public boolean mayContain(long hash) {
    return filter.mayContain(hash);
  }

  public boolean contains(EncodedRow key) {
    return mayContain(key.hash()) && keys.get(key) != null;
  }

  /** The row that was added for this key. */
  public @Nullable EncodedRow get(EncodedRow key) {
    return keys.get(key);
  }

  public boolean contains(byte[] array, int offset, int length) {
    return mayContain(Shards.hash(array, offset, length))
        && keys.get(EncodedRow.ofKey(Arrays.copyOfRange(array, offset, offset + length))) != null;
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  public Collection<EncodedRow> all() {
    return keys;
  }
}
