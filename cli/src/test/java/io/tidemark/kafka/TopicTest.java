package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.MockAdminClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

/** The partitions of a wide topic do not each send Kafka the same question. */
class TopicTest {
  private static final Node BROKER = new Node(0, "localhost", 1);

  /** Counts its questions, and holds their answers back until it is told. */
  private static final class SlowAdmin extends MockAdminClient {
    final AtomicInteger asked = new AtomicInteger();
    volatile CompletableFuture<Boolean> answers = CompletableFuture.completedFuture(true);

    SlowAdmin() {
      super(List.of(BROKER), BROKER);
      List<Node> all = List.of(BROKER);
      addTopic(false, "tags", List.of(new TopicPartitionInfo(0, BROKER, all, all)), Map.of());
    }

    @Override
    public synchronized DescribeTopicsResult describeTopics(
        TopicCollection topics, DescribeTopicsOptions options) {
      hold();
      return super.describeTopics(topics, options);
    }

    @Override
    public synchronized ListConsumerGroupOffsetsResult listConsumerGroupOffsets(
        Map<String, ListConsumerGroupOffsetsSpec> groups, ListConsumerGroupOffsetsOptions options) {
      hold();
      var spec = new ListConsumerGroupOffsetsSpec().topicPartitions(List.of());
      return super.listConsumerGroupOffsets(Map.of("group", spec), options);
    }

    private void hold() {
      asked.incrementAndGet();
      answers.join();
    }
  }

  @Test
  void partitionsShareADescriptionThatIsAskedForAfterTheirCalls() throws Exception {
    assertShared(Topic::confirm);
  }

  @Test
  void partitionsShareTheGroupsOffsets() throws Exception {
    assertShared(topic -> topic.savedBy("group", new TopicPartition("tags", 0)));
  }

  private static void assertShared(Consumer<Topic> question) throws Exception {
    try (var admin = new SlowAdmin();
        var brokers = new Brokers(new Properties())) {
      Topic topic = Topic.find(admin, brokers, "tags");
      admin.asked.set(0);
      admin.answers = new CompletableFuture<>();
      Thread first = Thread.startVirtualThread(() -> question.accept(topic));
      await().until(() -> admin.asked.get() == 1);
      List<Thread> rest =
          Stream.generate(() -> Thread.startVirtualThread(() -> question.accept(topic)))
              .limit(200)
              .toList();
      try {
        await()
            .until(() -> rest.stream().allMatch(each -> each.getState() == Thread.State.WAITING));
      } finally {
        admin.answers.complete(true);
      }

      first.join();
      for (Thread each : rest) {
        each.join();
      }
      assertThat(admin.asked).hasValue(2);
    }
  }
}
