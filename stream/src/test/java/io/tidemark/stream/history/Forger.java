package io.tidemark.stream.history;

import io.tidemark.core.Batch;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Plays a stand-in whose copy of the log is wrong. */
public final class Forger {
  private Forger() {}

  /** Changes a value in an answer's last batch, gives that a chain that fits, and counts it. */
  public static byte[] forge(byte[] answer, AtomicInteger count) {
    HistoryResponse response = HistoryResponse.fromBytes(answer);
    if (!(response.answer() instanceof HistoryResponse.Log log)) {
      return answer;
    }
    var batches = new ArrayList<>(log.batches());
    Batch last = batches.removeLast();
    byte[] raw = last.raw();
    raw[raw.length - 1] ^= 1;
    batches.add(
        Batch.ofRaw(last.after(), last.count(), last.chainBefore(), last.savedAtMillis(), raw));
    count.incrementAndGet();
    return new HistoryResponse(response.id(), new HistoryResponse.Log(batches)).toBytes();
  }
}
