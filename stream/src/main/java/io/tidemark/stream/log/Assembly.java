package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Decoder;
import io.tidemark.core.MalformedException;

/** A large batch that is arriving in {@link Slice}s. They may come from several parents. */
public final class Assembly {
  private final Batch batch;
  private int filled;

  /** Starts with the first slice. */
  public Assembly(Slice first) {
    batch = Slice.withPacked(first.piece(), new byte[first.length()]);
    add(first);
  }

  public long after() {
    return batch.after();
  }

  /** Whether the batch holds the change that follows this position. */
  public boolean follows(long position) {
    return batch.after() <= position && position < batch.through();
  }

  /** How many bytes have come. */
  public int filled() {
    return filled;
  }

  public boolean isWhole() {
    return filled == batch.packed().length;
  }

  /** Whether the slice is of this batch, and leaves no gap. */
  public boolean takes(Slice slice) {
    return slice.piece().after() == batch.after()
        && slice.piece().chain() == batch.chain()
        && slice.length() == batch.packed().length
        && slice.offset() <= filled;
  }

  /** Throws {@link MalformedException} unless it {@link #takes} the slice. */
  public void add(Slice slice) {
    Decoder.require(takes(slice), "a slice out of turn");
    byte[] bytes = slice.piece().packed();
    System.arraycopy(bytes, 0, batch.packed(), slice.offset(), bytes.length);
    filled = Math.max(filled, slice.end());
  }

  /** The batch, once it is whole. Throws {@link MalformedException} if it fails its chain. */
  public Batch verified() {
    batch.verify();
    return batch;
  }
}
