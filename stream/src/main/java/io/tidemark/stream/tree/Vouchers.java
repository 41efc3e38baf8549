package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes an origin's {@link Down.Voucher}s, and checks batches against one. The log's own chain is
 * made to catch accidents and could be forged, so they use SHA-256.
 */
final class Vouchers {
  /** None of a stretch counts until all has come, and a stand-in may itself be behind. */
  static final int MAX_BYTES = 256 << 10;

  private record Start(long after, Selection selection) {}

  private record Stretch(long through, long rawBytes, ChunkId hash) {}

  private final Window window;
  private final SelectedWindow selected;

  /** Thousands of children ask about the same batches, in stretches that overlap. */
  private final Map<Batch, ChunkId> hashes = new WeakHashMap<>();

  /** Those that were made since the head last moved. */
  private final Map<Start, Stretch> made = new HashMap<>();

  private long madeAtHead;

  Vouchers(Window window, SelectedWindow selected) {
    this.window = window;
    this.selected = selected;
  }

  /**
   * For the batches after a position, exactly as the child is to get them; null if there are none.
   */
  Down.@Nullable Voucher of(long after, Selection selection, Node standIn) {
    if (madeAtHead != window.head()) {
      madeAtHead = window.head();
      made.clear();
    }
    Stretch stretch = made.computeIfAbsent(new Start(after, selection), this::stretch);
    return stretch == null
        ? null
        : new Down.Voucher(after, stretch.through(), stretch.rawBytes(), stretch.hash(), standIn);
  }

  /** One read gives a slice only its part of so many bytes, so it would ask many times a round. */
  private @Nullable Stretch stretch(Start start) {
    var batches = new ArrayList<Batch>(selected.read(start.after(), start.selection(), MAX_BYTES));
    long leftBytes = MAX_BYTES - Batches.weight(batches);
    while (!batches.isEmpty() && leftBytes > 0) {
      List<Batch> more =
          selected.read(batches.getLast().through(), start.selection(), (int) leftBytes);
      leftBytes -= Batches.weight(more);
      if (more.isEmpty() || leftBytes < 0) {
        break;
      }
      batches.addAll(more);
    }
    return batches.isEmpty()
        ? null
        : new Stretch(
            batches.getLast().through(),
            batches.stream().mapToLong(Batch::rawLength).sum(),
            hash(batches, batch -> hashes.computeIfAbsent(batch, Vouchers::hash)));
  }

  static boolean covers(Down.Voucher voucher, List<Batch> batches) {
    return voucher.hash().equals(hash(batches, Vouchers::hash));
  }

  private static ChunkId hash(List<Batch> batches, Function<Batch, ChunkId> each) {
    var all = new Encoder();
    batches.forEach(batch -> each.apply(batch).encode(all));
    return ChunkId.of(all.toBytes());
  }

  /** Covers all but the packing, which differs with the way that a batch came. */
  private static ChunkId hash(Batch batch) {
    var out = new Encoder().varint(batch.after()).varint(batch.count());
    out.i64(batch.chainBefore()).i64(batch.chain()).varint(batch.savedAtMillis());
    return ChunkId.of(out.bytes(batch.raw()).toBytes());
  }
}
