package io.tidemark.kafka;

import io.tidemark.api.write.Epochs;
import io.tidemark.core.Failures;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.upload.StampFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The operator's answer to where a topic starts. It ends the command: left in a service's flags, it
 * would answer the same question again on the day that the origins are created anew.
 */
public final class Placing {
  public enum Start {
    EARLIEST,
    LATEST,
    GROUP,
    STAMP
  }

  private record Place(long offset, Epochs epochs) {}

  private final @Nullable Start start;
  private final @Nullable Path file;

  public Placing(@Nullable Start start, @Nullable Path file) {
    this.start = start;
    this.file = file;
  }

  public boolean given() {
    return start != null || file != null;
  }

  /**
   * Returns the sources that it placed, and where. Those that have a place keep it.
   *
   * @param hasFormerLog whether the cluster was restored or was a standby
   */
  public Map<String, Long> place(TopicFeed feed, String group, BooleanSupplier hasFormerLog)
      throws IOException {
    Map<String, ConnectorSourceStatus> standings = feed.standings();
    Map<String, Long> named = file == null ? Map.of() : StampFile.readOffsets(file);
    Map<PartitionLeader, Place> chosen =
        Outage.outlastElection(() -> choose(feed, group, standings, named));
    feed.topic().confirm();
    var placed = new LinkedHashMap<String, Long>();
    var writes = new LinkedHashMap<Partition, Place>();
    chosen.forEach((leader, place) -> {
      String source = feed.source(leader.id());
      var partition = new Partition(feed, leader, standings.get(source));
      partition.reviewElections(Math.min(partition.offset(), place.offset()));
      writes.put(partition, place);
      placed.put(source, place.offset());
    });
    if (start == Start.GROUP && !placed.isEmpty() && hasFormerLog.getAsBoolean()) {
      throw new Failure(
          "nothing was placed: this cluster was restored or was a standby, so the group %s may count records that only the former cluster saved. For partitions that are newer than its backup or copy, give --start-at earliest. If the table does hold all that the group counts, put %s in a FILE and give --start-after FILE"
              .formatted(group, Json.mapper().writeValueAsString(placed)));
    }
    // Each source takes a write. One stays adrift until the last, so connectors keep asking.
    if (writes.size() > 1) {
      writes.firstEntry().getKey().markAdrift();
    }
    writes.reversed().forEach((partition, to) -> partition.place(to.offset(), to.epochs()));
    return placed;
  }

  private Map<PartitionLeader, Place> choose(
      TopicFeed feed,
      String group,
      Map<String, ConnectorSourceStatus> standings,
      Map<String, Long> named) {
    List<TopicPartition> all = feed.topic().confirm().all();
    var leaders = feed.topic().leadersOf(all);
    var chosen = new LinkedHashMap<PartitionLeader, Place>();
    for (TopicPartition id : all) {
      ConnectorSourceStatus standing = standings.get(feed.source(id));
      boolean open =
          start == Start.STAMP
              ? standing != null && standing.isUnchecked()
              : standing == null || standing.adrift() || feed.overtaker(id, standings).isPresent();
      if (open) {
        PartitionLeader leader = Failures.join(Objects.requireNonNull(leaders.get(id))).sure();
        long offset = offset(feed, group, leader, standing, named);
        chosen.put(leader, new Place(offset, Epochs.placed(leader.starts(), offset)));
      }
    }
    return chosen;
  }

  private long offset(
      TopicFeed feed,
      String group,
      PartitionLeader leader,
      @Nullable ConnectorSourceStatus standing,
      Map<String, Long> named) {
    TopicPartition id = leader.id();
    String source = feed.source(id);
    if (start == null && !named.containsKey(source)) {
      throw new Failure(
          "%s lacks the source %s: give the last offset that the table holds, or -1 for none"
              .formatted(file, source));
    }
    long last = leader.end() - 1;
    long offset =
        switch (start) {
          case null -> Objects.requireNonNull(named.get(source));
          case EARLIEST -> leader.first() - 1;
          case LATEST -> leader.settledEnd() - 1;
          case STAMP -> Objects.requireNonNull(standing).offset();
          case GROUP ->
              feed.topic()
                  .savedBy(group, id)
                  .orElseThrow(
                      () -> new Failure("the group %s has no offset for %s".formatted(group, id)));
        };
    if (offset < -1 || offset > last) {
      throw new Failure(
          "%s cannot stand at offset %d: the partition's last is %d"
              .formatted(source, offset, last));
    }
    return offset;
  }
}
