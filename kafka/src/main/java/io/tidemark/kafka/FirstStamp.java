package io.tidemark.kafka;

import io.tidemark.api.write.Epochs;
import io.tidemark.core.Failures;
import io.tidemark.transfer.Failure;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Checks a source that a stamp with no leader epoch has created. If the partition has had a new
 * leader, the job may have read records that Kafka then lost, and the table would lack those that
 * took their offsets. Only an election that came before the stamp's {@code read_at} is harmless.
 * Calls block.
 */
final class FirstStamp {
  private static final int NAMED = 8;

  private FirstStamp() {}

  /** The first offset that may have named another record for the job; empty if none can have. */
  static OptionalLong doubt(PartitionLeader leader, ConnectorSourceStatus standing) {
    if (!standing.isUnchecked()) {
      return OptionalLong.empty();
    }
    long first = leader.first();
    return leader.starts().stream()
        .filter(start -> start.epoch() > 0)
        .mapToLong(Epochs.Start::offset)
        // The epoch with which a trimmed log begins may have begun anywhere before.
        .filter(start -> start <= standing.offset() || start == first)
        .filter(start -> !wasWrittenBy(leader, start, standing.elections().uncheckedAfterMillis()))
        .findFirst();
  }

  /**
   * Only a broker's timestamp shows that, as on a transaction's marker. A producer's can be any
   * time: a backfill's are weeks old when they are written.
   */
  static boolean wasWrittenBy(PartitionLeader leader, long offset, long millis) {
    if (offset >= leader.end()) {
      return false;
    }
    PartitionData stored = leader.fetch(offset);
    if (stored == null) {
      throw new TimeoutException("a quota held back offset " + offset + " of " + leader.id());
    }
    for (var batch : FetchResponse.recordsOrFail(stored).batches()) {
      if (batch.isControlBatch() || batch.timestampType() == TimestampType.LOG_APPEND_TIME) {
        return batch.maxTimestamp() <= millis;
      }
    }
    return false;
  }

  /** Marks every such source of the topic, so that one answer covers them all. */
  static Failure ask(TopicFeed feed) {
    Map<String, ConnectorSourceStatus> standings = feed.standings();
    List<TopicPartition> online = feed.topic().confirm().online();
    var doubts = new TreeMap<String, Long>();
    feed.topic()
        .leadersOf(online)
        .forEach((id, found) -> {
          ConnectorSourceStatus standing = standings.get(feed.source(id));
          if (standing != null && standing.isUnchecked()) {
            PartitionLeader leader = Failures.join(found);
            doubt(leader, standing)
                .ifPresent(offset -> {
                  doubts.put(feed.source(id), offset);
                  if (!standing.adrift()) {
                    new Partition(feed, leader, standing).markAdrift();
                  }
                });
          }
        });
    List<String> named =
        doubts.entrySet().stream()
            .limit(NAMED)
            .map(doubt -> doubt.getKey() + " at offset " + doubt.getValue())
            .toList();
    return new Failure(
        "a build whose stamp has no leader_epochs has started the sources of %s, and Kafka's log has a new leader below that stamp: %s%s. Kafka does not say if an election lost records, or when. If its job read any that were lost, the table lacks those that took their offsets. If Kafka still has all that the job read, run this command once with --start-at stamp. Otherwise run it once with --start-after FILE (for each source, the last offset that the table holds: the one before the election that lost records). Then run it again without"
            .formatted(
                feed.topic().name(),
                String.join(", ", named),
                doubts.size() > NAMED ? " and %d more".formatted(doubts.size() - NAMED) : ""));
  }
}
