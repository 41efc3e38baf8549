package io.tidemark.cli.ingest;

import io.tidemark.cli.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * One life of a topic. A topic that is deleted and created anew keeps its name and counts offsets
 * from 0 again, so only its id says whether a saved offset still means anything.
 *
 * @param source its partitions are saved as the sources SOURCE-PARTITION
 */
record Topic(Admin admin, String name, String id, String source) {
  static final Duration KAFKA_LIMIT = Duration.ofSeconds(10);

  static Topic find(Admin admin, String name, String source) {
    try {
      return new Topic(admin, name, presentId(admin, name), source);
    } catch (UnknownTopicOrPartitionException e) {
      throw new Failure("Kafka has no topic named " + name, e);
    }
  }

  /** Once this returns, whatever was read before the call came from this life of the topic. */
  void confirm() {
    try {
      String present = presentId(admin, name);
      if (!present.equals(id)) {
        throw replaced(id, present);
      }
    } catch (UnknownTopicOrPartitionException e) {
      // A broker that has just started may say so too, so this is waited out like an outage.
      throw new TimeoutException("Kafka has no topic named " + name, e);
    }
  }

  /** Refuses to go on if one of the topic's sources was fed by another life of it. */
  void checkSource(String sourceName, String identity) {
    boolean own =
        sourceName.startsWith(source + "-")
            && sourceName.substring(source.length() + 1).matches("[0-9]+");
    if (own && !identity.isEmpty() && !identity.equals(id)) {
      throw replaced(identity, id);
    }
  }

  private Failure replaced(String old, String present) {
    return new Failure(
        "the topic %s was created anew, or is another one: its id is %s, but the offsets of the sources %s-* count in %s. To read it from its start, give --source NEW-NAME; then `tidemark sources retire` the old ones"
            .formatted(name, present, source, old));
  }

  private static String presentId(Admin admin, String name) {
    var options = new DescribeTopicsOptions().timeoutMs((int) KAFKA_LIMIT.toMillis());
    try {
      return admin
          .describeTopics(List.of(name), options)
          .allTopicNames()
          .toCompletionStage()
          .toCompletableFuture()
          .join()
          .values()
          .iterator()
          .next()
          .topicId()
          .toString();
    } catch (CompletionException e) {
      throw e.getCause() instanceof KafkaException known ? known : e;
    }
  }
}
