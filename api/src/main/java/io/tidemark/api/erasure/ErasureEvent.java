package io.tidemark.api.erasure;

import io.tidemark.core.BatchId;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;

/**
 * A write with an erase or unerase, at the positions after {@code after}.
 *
 * @param batchEnd where the batch that saved it ends
 * @param followed how far a standby had then copied the log that it follows; otherwise {@link
 *     #NOT_COPIED}
 */
public record ErasureEvent(long after, long through, long batchEnd, BatchId batch, long followed) {
  public static final long NOT_COPIED = -1;

  public ErasureEvent notCopied() {
    return new ErasureEvent(after, through, batchEnd, batch, NOT_COPIED);
  }

  void encode(Encoder out) {
    out.varint(after).varint(through - after).varint(batchEnd - through);
    batch.encode(out);
    out.varint(followed + 1);
  }

  static ErasureEvent decode(Decoder in) {
    long after = in.varint();
    long through = after + in.varint();
    return new ErasureEvent(
        after, through, through + in.varint(), BatchId.decode(in), in.varint() - 1);
  }
}
