package io.tidemark.origin.writes;

import io.tidemark.core.Failures;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets the rows that one write's check needs from table servers, ahead of its turn. Each comes as
 * of a position of its own, and is of use only while the recent writes lead from there to the head.
 * Used under the lock of the {@link WriterQueues}.
 */
final class RowFetch {
  /** Under the callers' deadline. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** The most of whole rows that one check may bring onto the leader's heap. */
  private static final long WHOLE_BYTES = 64 << 20;

  private final RemoteRows remote;
  private final Map<RowWrite, WantedRow> wanted = new LinkedHashMap<>();
  private final long sinceNanos;
  private long atLeast;
  private long wholeBytes;
  private CompletableFuture<Fetched> answer;

  RowFetch(RemoteRows remote, List<RowWrite> rows, RecentWrites recent, long nowNanos) {
    this.remote = remote;
    sinceNanos = nowNanos;
    for (RowWrite row : rows) {
      if (row.increments() || row.setsTags()) {
        wanted.put(row, new WantedRow(row.key, List.copyOf(row.counters())));
      }
    }
    answer = ask(recent);
  }

  private CompletableFuture<Fetched> ask(RecentWrites recent) {
    atLeast = recent.after();
    List<RowWrite> rows = List.copyOf(wanted.keySet());
    return remote
        .find(List.copyOf(wanted.values()), atLeast)
        .thenApply(found -> Fetched.of(rows, found));
  }

  /** No row of the answer under way is of an earlier position. */
  long atLeast() {
    return atLeast;
  }

  /**
   * The rows; null while they are awaited.
   *
   * @throws NotReadyException if they cannot be had
   */
  @Nullable CheckedRows rows(RecentWrites recent, long nowNanos) {
    if (answer.isCompletedExceptionally()) {
      throw new NotReadyException(Failures.describe(answer.exceptionNow()));
    }
    Fetched rows = answer.getNow(null);
    // A server may show a write before its outcome is noted here, and it would then count twice.
    if (rows != null && rows.oldest >= recent.after() && rows.newest <= recent.savedThrough()) {
      return rows;
    } else if (nowNanos - sinceNanos > PATIENCE_NANOS) {
      throw new NotReadyException("the table servers are too slow");
    } else if (rows != null && rows.oldest < recent.after()) {
      answer = ask(recent);
    }
    return null;
  }

  /**
   * Whether all the tags of these rows have come. If not, they are asked for.
   *
   * @throws NotReadyException if they are too large
   */
  boolean hasWhole(List<RowWrite> rows, CheckedRows found, RecentWrites recent) {
    boolean had = true;
    for (RowWrite row : rows) {
      WantedRow before = wanted.put(row, WantedRow.whole(row.key));
      if (before == null || before.counters() != null) {
        had = false;
        wholeBytes += found.storedBytes(row);
      }
    }
    if (wholeBytes > WHOLE_BYTES && rows.size() > 1) {
      answer =
          CompletableFuture.failedFuture(
              new NotReadyException(
                  "the write must be split, as it names over 64 MiB of rows near the limit of their size"));
    } else if (!had) {
      answer = ask(recent);
    }
    return had;
  }

  /** A row that was not asked for is one whose changes cannot go wrong. */
  private record Fetched(Map<RowWrite, FoundRow> rows, long oldest, long newest, long time)
      implements CheckedRows {
    private static final FoundRow UNASKED = new FoundRow(0, 0, 0, false, null);

    static Fetched of(List<RowWrite> asked, List<FoundRow> found) {
      var rows = HashMap.<RowWrite, FoundRow>newHashMap(asked.size());
      for (int i = 0; i < asked.size(); i++) {
        rows.put(asked.get(i), found.get(i));
      }
      var positions = found.stream().mapToLong(FoundRow::position).summaryStatistics();
      return new Fetched(
          rows,
          positions.getMin(),
          positions.getMax(),
          found.stream().mapToLong(FoundRow::time).max().orElse(0));
    }

    private FoundRow get(RowWrite row) {
      return rows.getOrDefault(row, UNASKED);
    }

    @Override
    public long position(RowWrite row) {
      return get(row).position();
    }

    @Override
    public int storedBytes(RowWrite row) {
      return get(row).storedBytes();
    }

    @Override
    public boolean isOvergrown(RowWrite row) {
      return get(row).overgrown();
    }

    @Override
    public byte @Nullable [] tags(RowWrite row, @Nullable Set<byte[]> counters) {
      return get(row).tags();
    }

    @Override
    public void close() {}
  }
}
