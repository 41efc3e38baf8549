package io.tidemark.store;

/** The keys that deltas have staged, and a few more: a Bloom filter with one hash. */
final class StagedKeys {
  private final long[] words;

  /** With one or two bits for each of the table's rows, it passes twice the keys at most. */
  StagedKeys(long tableRows) {
    words = new long[Integer.highestOneBit(Math.clamp(tableRows / 32, 1, 1 << 20))];
  }

  void add(PreparedChunk delta) {
    for (int shard = delta.firstShard; shard < delta.endShard; shard++) {
      delta.part(shard).entries.forEach(entry -> add(entry.keyHash()));
    }
    for (int i = 0; i < delta.editHashes.size(); i++) {
      add(delta.editHashes.get(i));
    }
  }

  private void add(long keyHash) {
    words[word(keyHash)] |= 1L << keyHash;
  }

  boolean mayHold(long keyHash) {
    return (words[word(keyHash)] & 1L << keyHash) != 0;
  }

  /** A delta comes shard by shard, so the words of one shard lie together. */
  private int word(long keyHash) {
    return (int) Math.unsignedMultiplyHigh(keyHash, words.length);
  }
}
