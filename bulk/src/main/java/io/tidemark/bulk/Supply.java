package io.tidemark.bulk;

import io.tidemark.core.codec.Decoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The chunks on their way from one neighbour, and how fast it has been. */
final class Supply {
  static final int MAX_BLOCKS = 256;

  /** A chunk comes whole from one neighbour, so a bad hash has one culprit. */
  private static final class Transfer {
    final int bytes;
    final long startedAt;
    final BitSet awaited = new BitSet();
    int nextBlock;
    byte @Nullable [] content;

    Transfer(int bytes, long startedAt) {
      this.bytes = bytes;
      this.startedAt = startedAt;
    }

    boolean allRequested() {
      return nextBlock == Blocks.count(bytes);
    }
  }

  private final LinkedHashMap<Integer, Transfer> transfers = new LinkedHashMap<>();
  private final BitSet chunks = new BitSet();
  private final RequestWindow window = new RequestWindow(DownloadLimits.HORIZON.multipliedBy(2), 0);
  private final List<BulkMessage.BlockId> unsent = new ArrayList<>();
  private final @Nullable LaneLimits crossing;
  private int unconfirmed;
  private int blocks;
  private long bytes;
  private long memoryBytes;
  private long waitingSince;
  private long blockNanos;

  /** A crossing's limits, if there is one, take the place of this node's windows. */
  Supply(@Nullable LaneLimits crossing) {
    this.crossing = crossing;
  }

  /** The chunks under way. Not to be changed. */
  BitSet chunks() {
    return chunks;
  }

  int chunkCount() {
    return transfers.size();
  }

  int blocks() {
    return blocks;
  }

  void countIn(DownloadLimits intake) {
    intake.count(crossing == null ? blocks : 0, crossing == null ? bytes : 0, memoryBytes);
  }

  boolean hasRoom(long now) {
    return crossing != null
        ? crossing.hasRoom(blocks, now)
        : blocks < MAX_BLOCKS && window.hasRoom(blocks, bytes, 1, now);
  }

  long windowBytes(long now) {
    return window.bytes(now);
  }

  /** The usual time from one block to the next while some are awaited; 0 before the first. */
  long blockNanos() {
    return blockNanos;
  }

  /** How long the next block has been awaited. */
  long waitedNanos(long now) {
    return blocks == 0 ? 0 : now - waitingSince;
  }

  long ageNanos(int chunk, long now) {
    return now - Objects.requireNonNull(transfers.get(chunk)).startedAt;
  }

  boolean isMidChunk() {
    return !transfers.isEmpty() && !transfers.lastEntry().getValue().allRequested();
  }

  void start(int chunk, int chunkBytes, long now) {
    transfers.put(chunk, new Transfer(chunkBytes, now));
    chunks.set(chunk);
    memoryBytes += chunkBytes;
  }

  /** Queues a request for the next block of the newest chunk, and returns its length. */
  int requestNext(long now) {
    Map.Entry<Integer, Transfer> newest = transfers.lastEntry();
    Transfer transfer = newest.getValue();
    int block = transfer.nextBlock++;
    transfer.awaited.set(block);
    unsent.add(new BulkMessage.BlockId(newest.getKey(), block));
    if (blocks++ == 0) {
      waitingSince = now;
    }
    if (crossing != null) {
      crossing.requested(now);
    }
    int length = Blocks.length(transfer.bytes, block);
    bytes += length;
    return length;
  }

  /** The requests and confirmations that have gathered; null if there are none. */
  BulkMessage.@Nullable Request takeRequest(Chunks.Fetch urgency, int held) {
    if (unsent.isEmpty() && unconfirmed == 0) {
      return null;
    }
    var request = new BulkMessage.Request(urgency, held, unconfirmed, List.copyOf(unsent));
    unsent.clear();
    unconfirmed = 0;
    return request;
  }

  /** Takes a block in, and returns its chunk if that is now whole. */
  byte @Nullable [] receive(BulkMessage.Block block, long now) {
    unconfirmed++;
    Transfer transfer = transfers.get(block.id().chunk());
    int place = block.id().block();
    if (transfer == null || !transfer.awaited.get(place)) {
      return null;
    }
    Decoder.require(
        block.length() == Blocks.length(transfer.bytes, place), "block of the wrong size");
    measured(now - waitingSince);
    waitingSince = now;
    window.delivered(block.length(), now);
    blocks--;
    bytes -= block.length();
    transfer.awaited.clear(place);
    if (transfer.content == null) {
      transfer.content = new byte[transfer.bytes];
    }
    System.arraycopy(
        block.frame(), block.offset(), transfer.content, place * Blocks.BYTES, block.length());
    if (!transfer.allRequested() || !transfer.awaited.isEmpty()) {
      return null;
    }
    drop(block.id().chunk(), now);
    return transfer.content;
  }

  /** Gives a chunk up, and says whether it was under way. */
  boolean drop(int chunk, long now) {
    Transfer transfer = transfers.remove(chunk);
    if (transfer == null) {
      return false;
    }
    // A neighbour that is always overtaken never delivers, and must still come to count as slow.
    if (waitedNanos(now) > blockNanos) {
      measured(waitedNanos(now));
    }
    chunks.clear(chunk);
    memoryBytes -= transfer.bytes;
    blocks -= transfer.awaited.cardinality();
    bytes -= transfer.awaited.stream().map(block -> Blocks.length(transfer.bytes, block)).sum();
    return true;
  }

  private void measured(long nanos) {
    blockNanos = Math.max(1, blockNanos == 0 ? nanos : (3 * blockNanos + nanos) / 4);
  }
}
