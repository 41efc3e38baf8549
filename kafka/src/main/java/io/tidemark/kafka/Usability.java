package io.tidemark.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds back a write that would set almost all of a partition's or a topic's records aside. They
 * are then probably in another format, and passing them would look like progress. Safe on any
 * thread.
 */
public final class Usability {
  private static final Pattern NOTE = Pattern.compile("credit (-?[0-9]{1,9}) (.*)");

  /** Nothing of the write was saved. */
  static final class Exceeded extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String quoting;

    Exceeded(TopicPartition id, long offset, String error, String why) {
      super("almost none of its next records can be used (offset %d: %s)".formatted(offset, error));
      quoting =
          "almost none of the next records of %s can be used, so the connector stopped before them. One is at offset %d of partition %d: %s. See what they would become with --dry-run, and give --schema-registry, --schema, --mapping or --tombstones as they need. To set them aside, give --skip-unusable"
              .formatted(id.topic(), offset, id.partition(), why);
    }

    /** Unlike the message, it may quote a record. */
    String advice() {
      return quoting;
    }
  }

  private final boolean skipUnusable;
  private final String format;
  private final Map<TopicPartition, Credit> partitions = new HashMap<>();
  private Credit topic = new Credit(0);

  /**
   * @param format differs between flags that read records differently
   */
  public Usability(boolean skipUnusable, String format) {
    this.skipUnusable = skipUnusable;
    this.format = format;
  }

  long cost(long usable, long unusable) {
    return skipUnusable ? 0 : Credit.cost(usable, unusable);
  }

  /** Pays for a write before it is sent, as the partitions write side by side. */
  synchronized boolean spend(TopicPartition id, long cost) {
    boolean covered = of(id).covers(cost) && topic.covers(cost);
    if (covered) {
      refund(id, -cost);
    }
    return covered;
  }

  synchronized void refund(TopicPartition id, long cost) {
    of(id).spend(-cost);
    topic.spend(-cost);
  }

  synchronized void earn(TopicPartition id, long usable) {
    of(id).earn(usable);
    topic.earn(usable);
  }

  /** A partition's credit, for whichever connector reads it next. */
  synchronized String note(TopicPartition id) {
    return "credit " + of(id).balance() + " " + format;
  }

  /**
   * Takes over such a note. Records that other flags could use excuse nothing. Earlier releases
   * left none, so all the records that they passed count.
   */
  synchronized void resume(TopicPartition id, long passed, String note) {
    Matcher parts = NOTE.matcher(note);
    boolean same = parts.matches() && parts.group(2).equals(format);
    var credit = new Credit(note.isEmpty() ? passed : same ? Long.parseLong(parts.group(1)) : 0);
    partitions.put(id, credit);
    topic.earn(credit.balance());
  }

  private Credit of(TopicPartition id) {
    return partitions.computeIfAbsent(id, _ -> new Credit(0));
  }
}
