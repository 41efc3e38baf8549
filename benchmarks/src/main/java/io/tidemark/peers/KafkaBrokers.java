package io.tidemark.peers;

import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Jvms;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * One partition, which gives every reader the same order, with its leader in the first origin's
 * place and a follower in each relay's. Each broker is a rack of its own. The controller, beside
 * the second origin's place, is never struck, so a failover waits for no election of its own.
 */
final class KafkaBrokers {
  static final TopicPartition PARTITION = new TopicPartition("changes", 0);

  private final Setup setup;
  private final Place controller;
  private final List<Place> brokers;
  private final Admin admin;

  KafkaBrokers(Setup setup) {
    this.setup = setup;
    controller = setup.origins().get(1).beside("controller", 1);
    brokers =
        Stream.concat(Stream.of(setup.origins().getFirst()), setup.relays().stream()).toList();
    admin = Admin.create(clientSettings(Map.of()));
  }

  List<Node> here() {
    return Stream.concat(Stream.of(controller), brokers.stream())
        .filter(setup::isHere)
        .<Node>map(Broker::new)
        .toList();
  }

  /** The controller's is 0. */
  private int id(Place place) {
    return brokers.indexOf(place) + 1;
  }

  void createTopic() {
    Tasks.await(
        "the brokers", () -> answer(admin.describeCluster().nodes()).size() == brokers.size());
    List<Integer> ids = brokers.stream().map(this::id).toList();
    admin.createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, ids))));
    restoreRoles();
  }

  /** Waits until every broker is in step, and has the first lead again. */
  void restoreRoles() {
    Tasks.await("every broker to be in step", () -> partition().isr().size() == brokers.size());
    Tasks.await(
        "the first broker to lead",
        () -> {
          answer(admin.electLeaders(ElectionType.PREFERRED, Set.of(PARTITION)).partitions());
          return leads(brokers.getFirst());
        });
  }

  void dropBefore(long offset) {
    admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(offset)));
  }

  private boolean leads(Place place) {
    try {
      var leader = partition().leader();
      return leader != null && leader.id() == id(place);
    } catch (CompletionException _) {
      return false;
    }
  }

  private TopicPartitionInfo partition() {
    var topics = answer(admin.describeTopics(List.of(PARTITION.topic())).allTopicNames());
    return topics.values().iterator().next().partitions().getFirst();
  }

  private static <T> T answer(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  private final class Broker extends Program {
    Broker(Place place) {
      super(setup, place);
    }

    @Override
    List<String> command() throws IOException {
      String file = Files.write(folder.resolve("server.properties"), settings()).toString();
      if (!Files.exists(folder.resolve("data"))) {
        Commands.run(
            Jvms.java(
                List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
                "kafka.tools.StorageTool",
                List.of("format", "--cluster-id", "dGlkZW1hcmstcGVlcnMtMQ", "--config", file)),
            "");
      }
      // The collector's flags are those of Kafka's own start script.
      List<String> flags =
          List.of(
              "-Xms1g",
              "-Xmx1g",
              "-XX:+AlwaysPreTouch",
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=20",
              "-XX:InitiatingHeapOccupancyPercent=35");
      return Jvms.java(flags, "kafka.Kafka", List.of(file));
    }

    private List<String> settings() {
      boolean controls = place().equals(controller);
      int timeout = setup.timeoutMillis();
      return List.of(
          "node.id=" + id(place()),
          "process.roles=" + (controls ? "controller" : "broker"),
          "listeners=" + (controls ? "CONTROLLER" : "PLAINTEXT") + "://" + place().address(),
          "controller.listener.names=CONTROLLER",
          "controller.quorum.voters=0@" + controller.address(),
          "log.dirs=" + folder.resolve("data"),
          "auto.create.topics.enable=false",
          "broker.rack=" + place().name(),
          "replica.selector.class=org.apache.kafka.common.replica.RackAwareReplicaSelector",
          "min.insync.replicas=2",
          "socket.send.buffer.bytes=-1",
          "socket.receive.buffer.bytes=-1",
          "replica.socket.receive.buffer.bytes=-1",
          "socket.listen.backlog.size=1024",
          "broker.session.timeout.ms=" + timeout,
          "broker.heartbeat.interval.ms=" + timeout / 5,
          "replica.fetch.wait.max.ms=" + timeout / 5,
          "replica.socket.timeout.ms=" + timeout,
          "replica.fetch.backoff.ms=20");
    }

    @Override
    public boolean leads() {
      return KafkaBrokers.this.leads(place());
    }
  }

  /** These settings, and those that make any client leave a dead broker quickly. */
  Map<String, Object> clientSettings(Map<String, String> more) {
    var settings = new HashMap<String, Object>(more);
    settings.put("bootstrap.servers", brokers.stream().map(b -> b.address().toString()).toList());
    settings.put("send.buffer.bytes", "-1");
    settings.put("receive.buffer.bytes", "-1");
    settings.put("enable.metrics.push", "false");
    for (String limit :
        List.of(
            "request.timeout.ms",
            "socket.connection.setup.timeout.ms",
            "socket.connection.setup.timeout.max.ms")) {
      settings.put(limit, Integer.toString(setup.timeoutMillis()));
    }
    for (String backoff : List.of("retry", "reconnect")) {
      settings.put(backoff + ".backoff.ms", "20");
      settings.put(backoff + ".backoff.max.ms", "50");
    }
    return settings;
  }
}
