package io.tidemark.stream.history;

import io.tidemark.core.Batch;
import io.tidemark.stream.tree.FaultyRelay;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** Plays a stand-in whose copy of the log is wrong. */
public final class Forger {
  private Forger() {}

  /** Changes a value in an answer's last batch, gives that a chain that fits, and counts it. */
  public static byte[] forge(byte[] answer, AtomicInteger count) {
    return change(answer, batches -> forge(batches, count));
  }

  /** The answer with other batches, if it has any. */
  public static byte[] change(byte[] answer, UnaryOperator<List<Batch>> change) {
    HistoryResponse response = HistoryResponse.fromBytes(answer, FaultyRelay.ANY);
    return response.answer() instanceof HistoryResponse.Log(List<Batch> batches)
        ? new HistoryResponse(response.id(), new HistoryResponse.Log(change.apply(batches)))
            .toBytes()
        : answer;
  }

  private static List<Batch> forge(List<Batch> honest, AtomicInteger count) {
    var batches = new ArrayList<>(honest);
    Batch last = batches.removeLast();
    byte[] raw = last.raw();
    raw[raw.length - 1] ^= 1;
    batches.add(
        Batch.ofRaw(last.after(), last.count(), last.chainBefore(), last.savedAtMillis(), raw));
    count.incrementAndGet();
    return batches;
  }
}
