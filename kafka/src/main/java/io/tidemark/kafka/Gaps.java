package io.tidemark.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the offsets that the consumer passed without handing out a record. Those that the
 * leader still has must be markers of transactions, or records that were aborted. Any that it lacks
 * was dropped by compaction, and may have held a change. The topic's settings cannot tell the two
 * apart, as they may have changed since.
 */
final class Gaps {
  record Range(long first, long last) {}

  private final Deque<Range> open = new ArrayDeque<>();
  private final Deque<Range> dropped = new ArrayDeque<>();

  private Gaps() {}

  /**
   * The offsets above {@code after}, up to {@code through}, that Kafka has dropped, in order.
   *
   * @param leader as {@link PartitionLeader#fetch}
   */
  static Deque<Range> dropped(
      LongFunction<@Nullable PartitionData> leader,
      long after,
      List<ConsumerRecord<byte[], byte[]>> records,
      long through) {
    var gaps = new Gaps();
    var seen = new ArrayList<>(records.stream().map(ConsumerRecord::offset).toList());
    seen.add(through + 1);
    long next = after + 1;
    for (long offset : seen) {
      if (offset > next) {
        gaps.open.add(new Range(next, offset - 1));
      }
      next = Math.max(next, offset + 1);
    }
    while (!gaps.open.isEmpty()) {
      PartitionData stored = leader.apply(gaps.open.getFirst().first);
      if (stored != null) {
        gaps.explain(stored);
      }
    }
    return gaps.dropped;
  }

  private void explain(PartitionData stored) {
    Range before = open.getFirst();
    var aborted =
        new ArrayList<>(Objects.requireNonNullElse(stored.abortedTransactions(), List.of()));
    for (var batch : FetchResponse.recordsOrFail(stored).batches()) {
      Predicate<AbortedTransaction> covers =
          each ->
              each.producerId() == batch.producerId() && each.firstOffset() <= batch.lastOffset();
      boolean hidden =
          batch.isControlBatch() || (batch.isTransactional() && aborted.stream().anyMatch(covers));
      if (batch.isControlBatch()) {
        aborted.removeIf(covers);
      }
      if (hidden) {
        // Whatever compaction has taken out of it was no change either.
        dropBefore(batch.baseOffset());
        takeBefore(batch.nextOffset());
        continue;
      }
      for (var record : batch) {
        dropBefore(record.offset());
        if (!takeBefore(record.offset() + 1).isEmpty()) {
          throw new NotLeaderOrFollowerException(
              "the consumer read a replica that lacks offset %d, which the leader has"
                  .formatted(record.offset()));
        }
      }
      // Compaction keeps a batch's last offset, even where it leaves no record in it.
      dropBefore(batch.nextOffset());
    }
    if (before.equals(open.peekFirst())) {
      throw new TimeoutException("Kafka gave nothing for offset " + before.first);
    }
  }

  private void dropBefore(long offset) {
    for (Range range : takeBefore(offset)) {
      boolean adjoins = !dropped.isEmpty() && dropped.getLast().last + 1 == range.first;
      dropped.add(adjoins ? new Range(dropped.removeLast().first, range.last) : range);
    }
  }

  private List<Range> takeBefore(long offset) {
    var taken = new ArrayList<Range>();
    while (!open.isEmpty() && open.getFirst().first < offset) {
      Range range = open.removeFirst();
      taken.add(new Range(range.first, Math.min(range.last, offset - 1)));
      if (range.last >= offset) {
        open.addFirst(new Range(offset, range.last));
      }
    }
    return taken;
  }
}
