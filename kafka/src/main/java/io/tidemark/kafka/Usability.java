package io.tidemark.kafka;

import io.tidemark.transfer.Failure;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/**
 * Stops a connector that can use almost none of its records, before it moves past them. The topic
 * is then in another format, and setting all of it aside would look like progress. For one thread.
 */
final class Usability {
  /** This many unusable records for each usable one are too many. */
  private static final int TOO_MANY = 10;

  /** A poll that begins with this many usable records is not looked at further. */
  private static final int ENOUGH = 3;

  /** Each usable record excuses a later unusable one, up to this many. */
  private static final int MAX_CREDIT = 1000;

  private final TopicFeed feed;
  private long unusable;
  private long credit;

  Usability(TopicFeed feed) {
    this.feed = feed;
  }

  void check(ConsumerRecords<byte[], byte[]> poll) {
    if (feed.skipUnusable()) {
      return;
    }
    long good = 0;
    long bad = 0;
    String first = null;
    for (var record : poll) {
      if (record.value() == null) {
        continue;
      }
      try {
        var _ = feed.reader().read(record.key(), record.value());
        if (++good >= ENOUGH && good > bad) {
          break;
        }
      } catch (IllegalArgumentException e) {
        if (bad++ == 0) {
          first =
              "offset %d of partition %d: %s"
                  .formatted(record.offset(), record.partition(), e.getMessage());
        }
      }
    }
    if (good * TOO_MANY > bad) {
      unusable = 0;
      credit = Math.min(MAX_CREDIT, credit + (good > bad ? poll.count() - bad : good));
    } else {
      long excused = Math.min(credit, bad);
      credit -= excused;
      unusable += bad - excused;
    }
    if (unusable >= TOO_MANY) {
      throw new Failure(
          "almost none of the next records of %s can be used, so the connector stopped before them. One is at %s. See what they would become with --dry-run, and give --schema-registry, --schema or --mapping as they need. To set them aside, give --skip-unusable"
              .formatted(feed.topic().name(), first));
    }
  }
}
