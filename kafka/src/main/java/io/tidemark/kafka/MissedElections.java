package io.tidemark.kafka;

import io.tidemark.api.write.Epochs;
import io.tidemark.core.source.Elections;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;

/**
 * The elections between a source's last check and its present leader that are not known to have
 * been clean. Calls block.
 *
 * @param noted what the origins have of the source
 */
record MissedElections(PartitionLeader leader, ElectionWatch watch, Elections noted) {
  /** How far back a source's first check looks: the default retention of the log. */
  private static final Duration RECENT = Duration.ofDays(2);

  /** Whether there is one since a connector last reported. */
  boolean anySinceReport() {
    return noted.leaderEpoch() >= 0 && anyAfter(noted.leaderEpoch());
  }

  private boolean anyAfter(int epoch) {
    return epoch < leader.epoch() && !watch.wasClean(epoch, leader.epoch(), this::endOf);
  }

  private OptionalLong endOf(int epoch) {
    EpochEndOffset end = leader.endOf(epoch);
    return end == null ? OptionalLong.empty() : OptionalLong.of(end.endOffset());
  }

  /**
   * The first offset that one of them may have given to another record.
   *
   * @param saved the source's offset, up to which Kafka has what was saved
   * @param savedEpoch that of the record there
   */
  OptionalLong firstOffset(long saved, Optional<Integer> savedEpoch) {
    int checked = noted.leaderEpoch();
    if (checked < 0) {
      return firstAfter(System.currentTimeMillis() - RECENT.toMillis(), savedEpoch.orElse(0));
    } else if (!anyAfter(checked)) {
      return OptionalLong.empty();
    }
    EpochEndOffset end = leader.endOf(checked);
    return end != null && end.leaderEpoch() == checked && end.endOffset() > leader.first()
        ? OptionalLong.of(Math.min(end.endOffset(), leader.end()))
        : OptionalLong.of(saved + 1);
  }

  /** Kafka does not date an election, so it may be recent unless a broker's timestamp is older. */
  private OptionalLong firstAfter(long millis, int epoch) {
    if (!anyAfter(epoch)) {
      return OptionalLong.empty();
    }
    return leader.starts().stream()
        .filter(start -> start.epoch() > epoch)
        .mapToLong(Epochs.Start::offset)
        .filter(start -> !FirstStamp.wasWrittenBy(leader, start, millis))
        .findFirst();
  }
}
