package io.tidemark.peers;

import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Jvms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * One partition, which gives every reader the same order, on a leader and three followers. Each
 * broker is a rack of its own. The controller is a fifth process that is never struck, so a
 * failover waits for no election of its own.
 */
final class KafkaBrokers {
  static final TopicPartition PARTITION = new TopicPartition("changes", 0);
  private static final int CONTROLLER = 0;
  private static final int LEADER = 1;
  private static final List<Integer> BROKERS =
      IntStream.rangeClosed(LEADER, LEADER + Setup.RELAYS).boxed().toList();

  private final Setup setup;
  private final Admin admin;

  KafkaBrokers(Setup setup) throws IOException {
    this.setup = setup;
    start(CONTROLLER);
    for (int id : BROKERS) {
      start(id);
    }
    admin = Admin.create(clientSettings(Map.of()));
    await("the brokers", () -> answer(admin.describeCluster().nodes()).size() == BROKERS.size());
    admin.createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, BROKERS))));
    awaitUsualRoles();
  }

  /** The ports of the brokers that usually follow. */
  List<Integer> followers() {
    return BROKERS.stream().skip(1).map(id -> setup.port() + id).toList();
  }

  /** Waits until every broker is in step, and the first leads again. */
  void awaitUsualRoles() {
    await("every broker to be in step", () -> partition().isr().size() == BROKERS.size());
    await(
        "the first broker to lead",
        () -> {
          answer(admin.electLeaders(ElectionType.PREFERRED, Set.of(PARTITION)).partitions());
          return partition().leader() != null && partition().leader().id() == LEADER;
        });
  }

  private TopicPartitionInfo partition() {
    var topics = answer(admin.describeTopics(List.of(PARTITION.topic())).allTopicNames());
    return topics.values().iterator().next().partitions().getFirst();
  }

  private static <T> T answer(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  private void await(String what, BooleanSupplier condition) {
    setup
        .servers()
        .await(
            what,
            () -> {
              try {
                return condition.getAsBoolean();
              } catch (CompletionException notYet) {
                return false;
              }
            });
  }

  private String address(int id) {
    return Servers.HOST + ":" + (setup.port() + id);
  }

  private void start(int id) throws IOException {
    int port = setup.port() + id;
    Path folder = setup.servers().folder(port);
    int timeout = setup.timeoutMillis();
    List<String> settings =
        List.of(
            "node.id=" + id,
            "process.roles=" + (id == CONTROLLER ? "controller" : "broker"),
            "listeners=" + (id == CONTROLLER ? "CONTROLLER" : "PLAINTEXT") + "://" + address(id),
            "controller.listener.names=CONTROLLER",
            "controller.quorum.voters=0@" + address(CONTROLLER),
            "log.dirs=" + folder.resolve("data"),
            "broker.rack=" + port,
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
    String file = Files.write(folder.resolve("server.properties"), settings).toString();
    Commands.run(
        Jvms.java(
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
            "kafka.tools.StorageTool",
            List.of("format", "--cluster-id", "dGlkZW1hcmstcGVlcnMtMQ", "--config", file)),
        "");
    // The collector's flags are those of Kafka's own start script.
    List<String> flags =
        List.of(
            "-Xms1g",
            "-Xmx1g",
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:InitiatingHeapOccupancyPercent=35");
    setup.servers().startServer(port, Jvms.java(flags, "kafka.Kafka", List.of(file)));
  }

  /** These settings, and those that make any client leave a dead broker quickly. */
  Map<String, Object> clientSettings(Map<String, String> more) {
    var settings = new HashMap<String, Object>(more);
    settings.put("bootstrap.servers", BROKERS.stream().map(this::address).toList());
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
