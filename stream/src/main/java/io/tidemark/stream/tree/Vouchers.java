package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Encoder;
import io.tidemark.core.Node;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/**
 * Makes an origin's {@link Down.Voucher}s, and checks batches against one. The log's own chain is
 * made to catch accidents and could be forged, so they use SHA-256.
 */
final class Vouchers {
  /** None of a stretch counts until all has come, and a stand-in may itself be behind. */
  static final int MAX_BYTES = 256 << 10;

  /** Thousands of children ask about the same batches, in stretches that all differ. */
  private final Map<Batch, ChunkId> hashes = new WeakHashMap<>();

  /** For the batches after a position, exactly as the child is to get them. */
  Down.Voucher of(long position, List<Batch> batches, Node standIn) {
    return new Down.Voucher(
        position,
        batches.getLast().through(),
        batches.stream().mapToLong(Batch::rawLength).sum(),
        hash(batches, batch -> hashes.computeIfAbsent(batch, Vouchers::hash)),
        standIn);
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
