package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.kafka.Brokers;
import io.tidemark.kafka.ConnectorProgress;
import io.tidemark.kafka.Goal;
import io.tidemark.kafka.SchemaWait;
import io.tidemark.kafka.Topic;
import io.tidemark.kafka.TopicEnds;
import io.tidemark.kafka.TopicFeed;
import io.tidemark.kafka.Usability;
import io.tidemark.kafka.records.RecordReader;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class KafkaReusedOffsetsTest extends WithKafka {
  @Test
  void anOffsetOfAnotherLeadersLogNeitherProvesAFeedNorEndsALoad() throws Exception {
    send("reused", increment("reused", "n", 1));
    assertThat(ingestToEnd("reused").code()).isZero();
    var properties = new Properties();
    properties.put("bootstrap.servers", kafka.bootstrapServers());
    try (var origins = new Origins(List.of(origin.url()), null);
        var brokers = new Brokers(properties);
        var tally = new ConnectorProgress(null)) {
      var feed =
          new TopicFeed(
              "reused",
              Topic.find(admin, brokers, "reused"),
              origins,
              new WriteSender(origins),
              new RecordReader(null, null, null, null),
              false,
              new Usability(false, ""),
              new SchemaWait(System::nanoTime),
              tally);
      var goal = new Goal(feed);
      await().atMost(LIMIT).until(goal::isSaved);
      assertThat(new TopicEnds(feed).read()).containsEntry("reused-0", 0L);

      origin.write(
          "{\"source\": \"reused-0\", \"identity\": %s, \"after\": 0, \"through\": 0, \"mark\": \"7@0\", \"changes\": []}"
              .formatted(source("reused-0").get("identity")));

      assertThat(goal.isSaved()).isFalse();
      assertThatThrownBy(new TopicEnds(feed)::read).hasMessageContaining("has lost records");
    }
  }
}
