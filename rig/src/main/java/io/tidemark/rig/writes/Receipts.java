package io.tidemark.rig.writes;

import io.tidemark.client.Saved;
import io.tidemark.core.Failures;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Checks that the answers tile one range of positions, and times those inside the window. */
final class Receipts {
  private final BitSet positions = new BitSet();
  private final Histogram micros = new Histogram(3);
  private final Map<Long, Long> worstMicrosBySecond = new HashMap<>();
  private final long head;
  private final long fromNanos;
  private final long toNanos;
  private long sent;
  private long savedInWindow;
  private @Nullable String wrong;

  Receipts(long head, long fromNanos, long toNanos) {
    this.head = head;
    this.fromNanos = fromNanos;
    this.toNanos = toNanos;
  }

  synchronized void add(long dueNanos, int count, Saved saved, @Nullable Throwable failure) {
    sent += count;
    if (failure != null) {
      wrong = Failures.describe(failure);
      return;
    }
    positions.set(Math.toIntExact(saved.first() - head - 1), Math.toIntExact(saved.last() - head));
    long now = System.nanoTime();
    if (now >= fromNanos && now < toNanos) {
      savedInWindow += count;
    }
    if (dueNanos >= fromNanos) {
      long took = (now - dueNanos) / 1000;
      micros.recordValue(took);
      worstMicrosBySecond.merge((dueNanos - fromNanos) / 1_000_000_000, took, Math::max);
    }
  }

  /** What went wrong, given the head after the run; null if nothing did. */
  synchronized @Nullable String verdict(long newHead) {
    boolean tiled =
        positions.cardinality() == sent && positions.length() == sent && newHead - head == sent;
    return wrong != null || tiled
        ? wrong
        : "the positions do not match the %d changes sent".formatted(sent);
  }

  synchronized String figures() {
    var seconds = new Histogram(3);
    worstMicrosBySecond.values().forEach(seconds::recordValue);
    return "%.0f changes/s; to the answer p50 %.1f ms, p99 %.1f ms, worst %.1f ms, in the median second %.1f ms"
        .formatted(
            savedInWindow * 1e9 / (toNanos - fromNanos),
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getMaxValue() / 1e3,
            seconds.getValueAtPercentile(50) / 1e3);
  }
}
