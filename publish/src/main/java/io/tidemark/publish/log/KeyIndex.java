package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.publish.rows.ListedKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Half of the hash of each change's key, for the newest stretches of the log. Searching those costs
 * far less than unpacking the batches. Each stretch is a file that does not outlive the process.
 * One that is missing, damaged or of another history only means that its batches are all read. Safe
 * on any thread.
 */
final class KeyIndex {
  private static final Logger LOG = LoggerFactory.getLogger(KeyIndex.class);

  /** They take 1 GiB, and are 3.7 hours at 20,000 changes a second. */
  static final int STRETCHES = 512;

  /** Every reader gets the sweeps, and so the keys whose hashes end like this. */
  private static final int SWEEP = 0;

  private record Filed(long chain, long checksum) {}

  private final Path folder;
  private final int size;
  private final ConcurrentSkipListMap<Long, Filed> byEnd = new ConcurrentSkipListMap<>();

  /** Its stretches end at the multiples of {@code size}. */
  KeyIndex(Path folder, int size) {
    this.folder = folder;
    this.size = size;
  }

  /** The entries of one stretch. Several threads may add different batches. */
  final class Entries {
    private final long through;
    private final byte[] bytes = new byte[Integer.BYTES * size];

    private Entries(long through) {
      this.through = through;
    }

    void add(BatchIndex whole) {
      IntBuffer halves = halvesIn(bytes);
      long first = whole.batch().after() - (through - size);
      for (int i = (int) Math.max(0, -first); i < whole.size() && first + i < size; i++) {
        halves.put(
            (int) first + i, whole.op(i) == Change.Op.SWEEP ? SWEEP : (int) whole.keyHash(i));
      }
    }

    /** {@code chain} is that of the {@link Batch} that holds the stretch's end. */
    void file(long chain) {
      try {
        Files.createDirectories(folder);
        Files.write(pathOf(through), bytes);
        byEnd.put(through, new Filed(chain, Shards.hash(bytes, 0, bytes.length)));
      } catch (IOException e) {
        LOG.debug("a stretch of the log gets no index of its keys", e);
        delete(through);
      }
    }
  }

  Entries entries(long through) {
    return new Entries(through);
  }

  private static IntBuffer halvesIn(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asIntBuffer();
  }

  private Path pathOf(long through) {
    return folder.resolve("keys-" + through);
  }

  boolean has(long through) {
    return byEnd.containsKey(through);
  }

  /**
   * The places in a stretch, from 0, of the changes that may be to these keys, and of the sweeps.
   * Null if it cannot tell.
   */
  @Nullable BitSet find(long through, long chain, ListedKeys keys) {
    Filed filed = byEnd.get(through);
    byte[] bytes;
    try {
      bytes = filed == null || filed.chain() != chain ? null : Files.readAllBytes(pathOf(through));
    } catch (IOException dropped) {
      return null;
    }
    if (filed == null || bytes == null || filed.checksum() != Shards.hash(bytes, 0, bytes.length)) {
      return null;
    }
    IntBuffer halves = halvesIn(bytes);
    var found = new BitSet();
    for (int i = 0; i < size; i++) {
      int half = halves.get(i);
      if (half == SWEEP || keys.hasHalf(half)) {
        found.set(i);
      }
    }
    return found;
  }

  /** Deletes the stretches that end before a position. */
  void dropBefore(long position) {
    for (Map.Entry<Long, Filed> old : byEnd.headMap(position).entrySet()) {
      delete(old.getKey());
    }
  }

  private void delete(long through) {
    try {
      Files.deleteIfExists(pathOf(through));
      byEnd.remove(through);
    } catch (IOException e) {
      LOG.debug("an index of keys is left for later", e);
    }
  }
}
