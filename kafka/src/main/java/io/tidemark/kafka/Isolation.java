package io.tidemark.kafka;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells when a consumer should leave its group because it is cut off from a broker, and when the
 * next may join. Kafka leaves a member its partitions while its heartbeats arrive, whether or not
 * it can save them. For the consumer's thread.
 */
public final class Isolation {
  private static final Logger LOG = LoggerFactory.getLogger(Isolation.class);
  private static final Duration RECHECK = Duration.ofMillis(500);

  /** At a contact every 2 s, longer than the 9 s after which Kafka replaces a dead leader. */
  private static final int MISSES = 7;

  private final TopicFeed feed;
  private final String group;

  /** How many contacts in a row each partition's leader has missed. */
  private final Map<TopicPartition, Integer> misses = new ConcurrentHashMap<>();

  private CompletableFuture<Boolean> hasRelief = CompletableFuture.completedFuture(false);

  public Isolation(TopicFeed feed, String group) {
    this.feed = feed;
    this.group = group;
  }

  /** Notes a contact with the leaders of those of the consumer's partitions that have one. */
  void contacted(Map<TopicPartition, CompletableFuture<PartitionLeader>> leaders) {
    misses.keySet().retainAll(leaders.keySet());
    if (missesALeader() && hasRelief.isDone()) {
      hasRelief =
          feed.topic().describeGroup(group).handle((now, _) -> now != null && hasOthers(now));
    }
    leaders.forEach((id, leader) -> {
      var _ =
          leader.handle((_, failure) ->
              failure == null ? misses.remove(id) : misses.merge(id, 1, Integer::sum));
    });
  }

  /** A consumer that is alone stays, since it can still save its other partitions. */
  boolean shouldLeave() {
    if (!missesALeader()) {
      hasRelief = CompletableFuture.completedFuture(false);
    }
    boolean leaves = hasRelief.getNow(false);
    if (leaves) {
      LOG.warn("Ingesting -> out of the group: the leaders of {} do not answer", misses.keySet());
    }
    return leaves;
  }

  /** Waits until the origins answer, and either every leader does or nobody reads the topic. */
  public void awaitEnd(BooleanSupplier stopped) {
    while (!stopped.getAsBoolean() && !mayJoin()) {
      LockSupport.parkNanos(RECHECK.toNanos());
    }
  }

  private boolean mayJoin() {
    try {
      feed.standings();
      Topic topic = feed.topic();
      if (allAnswer(topic.leadersOf(topic.confirm().online()).values())
          || !topic.describeGroup(group).handle((now, _) -> now != null && isServed(now)).join()) {
        LOG.info("Out of the group -> joining");
        return true;
      }
      return false;
    } catch (UnavailableException | RetriableException e) {
      return false;
    } catch (RefusedException e) {
      if (!mayPass(e)) {
        throw e;
      }
      return false;
    }
  }

  /** While the origins are being recovered, a named table is missing until it is created again. */
  static boolean mayPass(RefusedException refusal) {
    return refusal.code().equals("no_such_table");
  }

  private static boolean allAnswer(Collection<CompletableFuture<PartitionLeader>> leaders) {
    return leaders.stream()
        .allMatch(leader -> leader.handle((_, failure) -> failure == null).join());
  }

  private boolean missesALeader() {
    return misses.values().stream().anyMatch(count -> count >= MISSES);
  }

  /** A group may be shared with other topics, and does not say which an idle member wants. */
  private boolean hasOthers(ConsumerGroupDescription now) {
    return now.members().stream()
            .filter(member -> reads(member) || member.assignment().topicPartitions().isEmpty())
            .count()
        > 1;
  }

  private boolean isServed(ConsumerGroupDescription now) {
    return now.members().stream()
        .anyMatch(member -> reads(member) || now.groupState() != GroupState.STABLE);
  }

  private boolean reads(MemberDescription member) {
    return member.assignment().topicPartitions().stream()
        .anyMatch(id -> id.topic().equals(feed.topic().name()));
  }
}
