package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;

/** Tells a batch from one at the same positions in another history of its log. */
public record BatchId(long chain, long savedAtMillis) {
  public static BatchId of(Batch batch) {
    return new BatchId(batch.chain(), batch.savedAtMillis());
  }

  public void encode(Encoder out) {
    out.i64(chain).varint(savedAtMillis);
  }

  public static BatchId decode(Decoder in) {
    return new BatchId(in.i64(), in.varint());
  }
}
