package io.tidemark.simkit;

import io.tidemark.core.Batch;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import java.util.List;

/** The end of a log that no Raft stands behind: it numbers and chains batches as origins do. */
public final class LogHead {
  private long position;
  private long chain = Batch.FIRST_CHAIN;

  public Batch append(long savedAtMillis, List<Write> writes) {
    Batch batch = Batch.of(position, chain, savedAtMillis, writes);
    position = batch.through();
    chain = batch.chain();
    return batch;
  }

  /** Says that this was the head at that moment. */
  public Tick tick(long atNanos) {
    return new Tick(position, chain, atNanos);
  }

  public long position() {
    return position;
  }

  public long chain() {
    return chain;
  }
}
