package io.tidemark.kafka;

import io.tidemark.api.status.VersionList;
import io.tidemark.api.write.Epochs;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a partition is read from. Wherever a guess could lose records or apply them twice,
 * it fails with a question for the operator instead. Safe on any thread.
 */
public final class Locator {
  /** A partition that is slower than this is checked when its turn comes. */
  private static final long SURVEY_SECONDS = 3;

  /** How far a right clock may be from this machine's. */
  private static final Duration CLOCK_SLACK = Duration.ofSeconds(2);

  static final String ASK =
      "Say where to start: run this command once with --start-after FILE (for each source, the last offset that the table holds) or --start-at earliest|latest|group, then again without";

  /** A partition whose source exists, and where to read it from. */
  record Located(Partition partition, OffsetAndMetadata position) {}

  private final TopicFeed feed;
  private final String group;
  private final TopicOverlap overlap;
  private final Set<TopicPartition> fed = ConcurrentHashMap.newKeySet();

  /** How many partitions there were at the start. */
  private volatile int surveyed = Integer.MAX_VALUE;

  public Locator(TopicFeed feed, String group, TopicOverlap overlap) {
    this.feed = feed;
    this.group = group;
    this.overlap = overlap;
  }

  /**
   * Asks any question before a source is created, so that the answer can still cover the whole
   * topic.
   */
  public void survey() {
    Map<String, ConnectorSourceStatus> standings = feed.standings();
    var checks = new ArrayList<CompletableFuture<?>>();
    Topic.Layout layout = feed.topic().confirm();
    surveyed = layout.all().size();
    var leaders = feed.topic().leadersOf(layout.online());
    for (TopicPartition id : layout.online()) {
      ConnectorSourceStatus standing = standings.get(feed.source(id));
      if (standing == null || standing.retired()) {
        CompletableFuture<PartitionLeader> leader = Objects.requireNonNull(leaders.get(id));
        checks.add(
            leader
                .thenAcceptAsync(found -> start(found, standings), Thread::startVirtualThread)
                .orTimeout(SURVEY_SECONDS, TimeUnit.SECONDS));
      }
    }
    for (var check : checks) {
      if (check.handle((_, failure) -> failure != null).join()
          && check.exceptionNow() instanceof Failure question) {
        throw question;
      }
    }
    // Once a topic feeds the log, a build that reads it says so with offsets.
    if (!feed.hasBegun(layout.all(), standings) && lastPublished() != null) {
      String doubt = overlap.in(layout.all()).orElse(null);
      // The rows may be those that another connector has saved meanwhile.
      if (doubt != null && !feed.hasBegun(layout.all(), feed.standings())) {
        throw mayHold("the origins have no source of " + feed.topic().name(), doubt);
      }
    }
  }

  /** Notes that the origins have had records of this partition. */
  void fed(TopicPartition id) {
    fed.add(id);
  }

  /**
   * @param standings read before this call
   */
  Located locate(PartitionLeader leader, Map<String, ConnectorSourceStatus> standings) {
    TopicPartition id = leader.id();
    ConnectorSourceStatus standing = standings.get(feed.source(id));
    var partition = new Partition(feed, leader, standing);
    if (standing != null && FirstStamp.doubt(leader, standing).isPresent()) {
      throw FirstStamp.ask(feed);
    } else if (standing != null && standing.adrift()) {
      throw adrift(id, partition);
    }
    long start = start(leader, standings);
    boolean agrees = partition.agreeWithKafka();
    feed.topic().confirm();
    if (!agrees) {
      partition.markAdrift();
      throw adrift(id, partition);
    }
    partition.reviewElections(partition.offset());
    if (partition.offset() + 1 < start) {
      feed.maySkip(id, partition.offset() + 1, start - 1, "");
      partition.skipExpired(start - 1);
    } else if (standing == null) {
      partition.place(-1, Epochs.UNKNOWN);
    }
    return new Located(partition, partition.position(start));
  }

  private Failure adrift(TopicPartition id, Partition partition) {
    return new Failure(
        "%s stands at offset %d, and since Kafka has lost records, may have lost some in an election that no connector saw, or never had them, or a command that placed the sources did not finish, it is unknown from where the partition's records are new to the table. %s. If all its saved records have merely expired, and its brokers were restarted cleanly, the answer is --start-at earliest"
            .formatted(feed.source(id), partition.offset(), ASK));
  }

  /** The first offset that Kafka has, if reading may go on from there or from the source. */
  private long start(PartitionLeader leader, Map<String, ConnectorSourceStatus> standings) {
    TopicPartition id = leader.id();
    String source = feed.source(id);
    ConnectorSourceStatus standing = standings.get(source);
    long start = leader.first();
    long next = standing == null ? 0 : standing.offset() + 1;
    String doubt =
        standing == null
            ? whyTableMayHold(leader, start, standings)
            : feed.overtaker(id, standings).orElse(null);
    if (doubt == null && next >= start) {
      return start;
    }
    ConnectorSourceStatus now = feed.standings().get(source);
    if (!Objects.equals(standing, now)) {
      throw new UnavailableException("another connector has just moved " + source, null);
    } else if (doubt != null) {
      String own =
          standing == null
              ? "the origins have no source " + source
              : "%s was retired at offset %d".formatted(source, standing.offset());
      throw mayHold(own, doubt);
    }
    feed.maySkip(id, next, start - 1, "");
    return start;
  }

  private static Failure mayHold(String standing, String doubt) {
    return new Failure(
        "%s, but %s, so the table may already hold its records. %s"
            .formatted(standing, doubt, ASK));
  }

  /** Null if nothing in Kafka or the sources speaks against reading a partition from its start. */
  private @Nullable String whyTableMayHold(
      PartitionLeader leader, long start, Map<String, ConnectorSourceStatus> standings) {
    TopicPartition id = leader.id();
    if (feed.awaitsAnswer(standings)) {
      return "where the topic starts has not been settled for every partition";
    }
    long end = leader.end();
    if (end == 0) {
      return null;
    }
    if (fed.contains(id)) {
      return "they had it a moment ago (were they created anew?)";
    }
    Optional<String> overtaker = feed.overtaker(id, standings);
    if (overtaker.isPresent()) {
      return overtaker.get();
    }
    long saved = feed.topic().savedBy(group, id).orElse(-1);
    if (saved >= 0) {
      return "the group %s has saved the partition through offset %d (were the origins created anew?)"
          .formatted(group, saved);
    }
    if (id.partition() >= surveyed) {
      return null; // It was added just now, whatever times its records carry.
    }
    Instant published = lastPublished();
    if (published == null || end == start) {
      return null;
    }
    // A record with no time has -1 here, and counts as old.
    if (leader.offset(0).timestamp() < published.toEpochMilli()) {
      return "the partition has records from before the table was published, at " + published;
    }
    var ahead = leader.offset(Instant.now().plus(CLOCK_SLACK).toEpochMilli());
    return ahead.offset() >= 0 && ahead.offset() < end
        ? "a producer's clock is ahead, so the records' times do not show that they are newer than the table"
        : null;
  }

  private VersionList versions() {
    return Replies.as(
        VersionList.class, Replies.tree(feed.origins().call(Call.get("/v1/versions"))));
  }

  /** The latest that the newest version can have been published, on this machine's clock. */
  private @Nullable Instant lastPublished() {
    VersionList list = versions();
    Duration behind = Duration.between(list.now(), Instant.now());
    return list.versions().stream()
        .map(VersionList.Entry::published)
        .max(Instant::compareTo)
        .map(published -> behind.compareTo(CLOCK_SLACK) > 0 ? published.plus(behind) : published)
        .orElse(null);
  }
}
