package io.tidemark.kafka;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.formats.Json;
import io.tidemark.kafka.records.RecordReader;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.JsonNode;

/**
 * One topic on its way into one cluster, and what its partitions share.
 *
 * @param name its partitions are saved as the sources NAME-PARTITION
 * @param release5 whether the origins last said that they take the fields that 0.4.1 refuses
 */
public record TopicFeed(
    String name,
    Topic topic,
    Origins origins,
    WriteSender writeSender,
    RecordReader reader,
    boolean skipExpired,
    Usability usability,
    SchemaWait schemaWait,
    ConnectorProgress tally,
    AtomicBoolean release5) {
  public TopicFeed(
      String name,
      Topic topic,
      Origins origins,
      WriteSender writeSender,
      RecordReader reader,
      boolean skipExpired,
      Usability usability,
      SchemaWait schemaWait,
      ConnectorProgress tally) {
    this(
        name,
        topic,
        origins,
        writeSender,
        reader,
        skipExpired,
        usability,
        schemaWait,
        tally,
        new AtomicBoolean());
  }

  String source(TopicPartition id) {
    return name + "-" + id.partition();
  }

  /** Where every source stands. Fails unless this feed's sources, and no others, read the topic. */
  Map<String, ConnectorSourceStatus> standings() {
    JsonNode answer = Replies.tree(origins.call(Call.get("/v1/sources")));
    release5.set(Replies.hasRelease5(answer));
    Map<String, ConnectorSourceStatus> all = ConnectorSourceStatus.ofAll(answer);
    all.forEach((source, standing) -> {
      boolean sameTopic = standing.identity().equals(topic.id());
      if (owns(source) && !sameTopic && !standing.identity().isEmpty()) {
        throw standing.identity().equals(Topic.NO_ID)
            ? firstId(all)
            : Topic.replaced(topic.name(), standing.identity(), topic.id());
      }
      if (!owns(source) && sameTopic && topic.hasId() && !standing.retired()) {
        throw new Failure(
            "the topic %s already feeds the source %s, so --source %s would apply its records twice. Give the --source that it was started with. To rename its sources, stop that connector and `tidemark sources retire` them first"
                .formatted(topic.name(), source, name));
      }
    });
    return all;
  }

  /** Nothing tells a topic whose Kafka was upgraded from its namesake in a newer Kafka. */
  private Failure firstId(Map<String, ConnectorSourceStatus> standings) {
    String next = name + ".new";
    var offsets = new TreeMap<String, Long>();
    standings.forEach((source, standing) -> {
      if (owns(source)) {
        offsets.put(next + source.substring(name.length()), standing.offset());
      }
    });
    return new Failure(
        "the topic %s has an id, but its sources were saved from a Kafka before 2.8, which had none. If that Kafka was upgraded, put %s in a FILE, and run this command once with --source %s --start-after FILE. From then on give only that --source, as you do at once if this is another topic. Then `tidemark sources retire` the old ones"
            .formatted(topic.name(), Json.mapper().writeValueAsString(offsets), next));
  }

  /** Fails unless the operator has agreed to go on without these records. */
  void maySkip(TopicPartition id, long first, long last, String how) {
    if (!skipExpired) {
      topic.confirm();
      throw new Failure(
          "Kafka dropped offsets %d to %d of %s before they were saved%s. To go on without them, give --skip-expired"
              .formatted(first, last, id, how));
    }
  }

  /**
   * Another source of the same partition that has saved more of it than this feed's has, if this
   * feed's is not in use. Going on would then apply records twice.
   */
  Optional<String> overtaker(TopicPartition id, Map<String, ConnectorSourceStatus> standings) {
    ConnectorSourceStatus own = standings.get(source(id));
    return standings.entrySet().stream()
        .filter(other -> topic.hasId() && other.getValue().identity().equals(topic.id()))
        .filter(other -> other.getKey().endsWith("-" + id.partition()))
        .filter(other -> own == null || (own.retired() && other.getValue().offset() > own.offset()))
        .max(Comparator.comparingLong(other -> other.getValue().offset()))
        .map(other ->
            "the partition was saved as %s through offset %d"
                .formatted(other.getKey(), other.getValue().offset()));
  }

  /** Whether the origins have a source of this feed, or of a former topic with this one's name. */
  boolean hasBegun(List<TopicPartition> partitions, Map<String, ConnectorSourceStatus> standings) {
    return Stream.of(name, topic.name())
        .anyMatch(feed ->
            partitions.stream().anyMatch(id -> standings.containsKey(feed + "-" + id.partition())));
  }

  /** Whether one of this feed's sources waits to be told where it starts. */
  boolean awaitsAnswer(Map<String, ConnectorSourceStatus> standings) {
    return standings.entrySet().stream()
        .anyMatch(each -> owns(each.getKey()) && each.getValue().adrift());
  }

  private boolean owns(String source) {
    return source.startsWith(name + "-") && source.substring(name.length() + 1).matches("[0-9]+");
  }
}
