package io.tidemark.publish.erasure;

import io.tidemark.core.Batch;
import io.tidemark.core.Write;
import io.tidemark.publish.log.Log;
import java.util.Iterator;

/**
 * Release 0.2.0 counted a direct erasure among the changes with no source, whose log a build needs.
 * Only that log can tell them apart, so it is read while it lasts.
 */
public final class EarlierErasures {
  private EarlierErasures() {}

  /**
   * Goes back from the write with no source that ends at a position, past those that only erase.
   *
   * @return the end of the first that does more, or whose log is gone; 0 if there is none
   */
  public static long skip(Log log, long logAfter, long last) {
    long at = last;
    while (at > logAfter) {
      long before = skipOne(log, at);
      if (before >= at) {
        break;
      }
      at = before;
    }
    return at;
  }

  private static long skipOne(Log log, long end) {
    for (Iterator<Batch> batches = log.range(end - 1, end); batches.hasNext(); ) {
      Batch batch = batches.next();
      long after = batch.after();
      for (Write write : batch.writes()) {
        long through = after + write.changes().size();
        if (through == end && write.source().isEmpty() && write.onlyErasures()) {
          return after - write.gap();
        }
        after = through;
      }
    }
    return end;
  }
}
