package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;

/** A large batch that is arriving in {@link Fragment}s. They may come from several parents. */
public final class Assembly {
  private final Batch batch;
  private int filled;

  /** Starts with the first fragment. */
  public Assembly(Fragment first) {
    batch = first.piece().withPacked(new byte[first.length()]);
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

  public int length() {
    return batch.packed().length;
  }

  public boolean isWhole() {
    return filled == batch.packed().length;
  }

  /** Whether the fragment is of this batch, and leaves no gap. */
  public boolean takes(Fragment fragment) {
    return fragment.piece().after() == batch.after()
        && fragment.piece().chain() == batch.chain()
        && fragment.length() == batch.packed().length
        && fragment.offset() <= filled;
  }

  /** Throws {@link MalformedException} unless it {@link #takes} the fragment. */
  public void add(Fragment fragment) {
    Decoder.require(takes(fragment), "a fragment out of turn");
    byte[] bytes = fragment.piece().packed();
    System.arraycopy(bytes, 0, batch.packed(), fragment.offset(), bytes.length);
    filled = Math.max(filled, fragment.end());
  }

  /** The batch, once it is whole. Throws as {@link Batch#verify} does. */
  public Batch verified(Selection needed) {
    batch.verify(needed);
    return batch;
  }
}
