package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** One shard of one version. Readers may ask for its index and whether it refuses them. */
final class Shard {
  final int number;
  private volatile long index = Index.EMPTY;

  private volatile long buckets = Buckets.NONE;

  /** Set when its memory is found to be wrong. Only a replacement is trusted again. */
  private volatile boolean damaged;

  /** Set while the origins' digest disagrees with it. */
  private volatile boolean distrusted;

  /** Slots in use in the index: rows and tombstones. */
  int slots;

  /** The keys that a step adds to the index, while {@link ShardWriter#draftIndexes} runs. */
  int draftedKeys;

  /** Slots that have been filled since it was last repacked, and that repacking would empty. */
  int looseSlots;

  /** The last step that linked an image which repacking would have to look at. */
  long loosenedStep;

  /** The step at which a repacking became due that is still to come, or -1. */
  long dueStep = -1;

  int rows;
  long rowBytes;

  // As an object, the digest would cost each change a cache miss, and each collection a copy.
  private long digestHigh;
  private long digestLow;

  long lastTombstoneStep;

  /**
   * The step by which enough tombstones had piled up for a rebuild that is still to come, or -1.
   */
  long piledUpStep = -1;

  /**
   * The same shard of another version, with an index of its own. Twins share the images of equal
   * rows, and an image is retired by the last of the two to let go of it. So are buckets.
   */
  @Nullable Shard twin;

  boolean discarded;

  /** Whether it is of the version before the served one. */
  boolean kept;

  /** Whether it and its twin are known to be level, with nothing left to replay or merge. */
  boolean level;

  /** The {@link State#directory} that it keeps current, while it is served. */
  private @Nullable AtomicLongArray directory;

  /** The file in which it is listed too, if there is one. */
  private @Nullable Sharing sharing;

  Shard(int number) {
    this.number = number;
  }

  long index() {
    return index;
  }

  void index(long newIndex) {
    index = newIndex;
    list();
  }

  long buckets() {
    return buckets;
  }

  void buckets(long newBuckets) {
    buckets = newBuckets;
    list();
  }

  /** The index is read first, as rows move from it to the buckets. */
  ShardRows content() {
    return new ShardRows(number, index, buckets);
  }

  boolean damaged() {
    return damaged;
  }

  void markDamaged() {
    damaged = true;
    list();
  }

  void distrust(boolean refuse) {
    distrusted = refuse;
    list();
  }

  /** Moves its entry to another version's directory, or to none. */
  void listIn(@Nullable AtomicLongArray other, @Nullable Sharing file) {
    if (directory != null) {
      directory.setRelease(number, State.UNLISTED);
      directory.setRelease(Shards.COUNT + number, State.UNLISTED);
    }
    directory = other;
    sharing = file;
    list();
  }

  /** Comes before a step changes any of its slots. */
  void beforeAltering() {
    if (sharing != null) {
      sharing.totals.beforeAltering(number);
    }
  }

  void list() {
    if (sharing != null) {
      sharing.list(this);
    }
    if (directory != null) {
      directory.setRelease(Shards.COUNT + number, buckets);
      directory.setRelease(number, refusesReads() ? State.UNLISTED : index);
    }
  }

  /** Whether its tombstones may mark the keys that a delta has staged. */
  boolean needsTombstones() {
    return twin != null && !kept && !twin.kept && !level;
  }

  boolean refusesReads() {
    return damaged || distrusted;
  }

  long find(long keyHash, byte[] key) {
    return find(keyHash, key, 0, key.length);
  }

  /** As {@link ShardRows#find}. */
  long find(long keyHash, byte[] key, int offset, int length) {
    return content().find(keyHash, key, offset, length);
  }

  void count(Totals change) {
    rows += (int) change.rows();
    rowBytes += change.rowBytes();
    Digest sum = digest().plus(change.digest());
    digestHigh = sum.high();
    digestLow = sum.low();
  }

  Digest digest() {
    return new Digest(digestHigh, digestLow);
  }

  Totals totals() {
    return new Totals(digest(), rows, rowBytes);
  }
}
