package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.kafka.ClientSetup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connector meets origins that were restored, or a Kafka that was upgraded or is ill. */
class KafkaRecoveryTest extends WithKafka {
  @TempDir Path own;

  private static List<String> ingestInto(OneOrigin cluster, String topic, String... more) {
    var words = new ArrayList<>(arguments(topic, more));
    words.set(words.indexOf(origin.url()), cluster.url());
    return words;
  }

  @Test
  void aRestoredClusterDoesNotStartAtTheGroupsOffsets() throws Exception {
    succeed("backup", "--to", own.resolve("backup"));
    send("lost", increment("lost", "n", 1));
    assertThat(ingestToEnd("lost").code()).isZero();
    try (var restored = OneOrigin.awaitingRestore(own.resolve("restored"))) {
      assertThat(restored.run("restore", "--from", own.resolve("backup")).code()).isZero();
      Outcome placed = restored.run(ingestInto(restored, "lost", "--start-at", "group").toArray());
      assertThat(placed.err()).contains("was restored", "--start-after", "{\"lost-0\":0}");
      placed = restored.run(ingestInto(restored, "lost", "--start-at", "earliest").toArray());
      assertThat(placed.out()).contains("lost-0=-1");
    }
  }

  @Test
  void theAdviceOnATopicsFirstIdSavesEachRecordOnce() throws Exception {
    send("aged", increment("aged", "n", 1), increment("aged", "n", 2));
    origin.write(
        "{\"source\": \"aged-0\", \"identity\": \"%s\", \"after\": -1, \"through\": 0, \"changes\": []}"
            .formatted(Uuid.ZERO_UUID));
    String offsets = "{\"aged.new-0\":0}";
    assertThat(ingestToEnd("aged").err()).contains("--source aged.new --start-after", offsets);
    Path file = Files.writeString(own.resolve("offsets"), offsets);
    succeed(arguments("aged", "--source", "aged.new", "--start-after", file.toString()).toArray());
    assertThat(ingestToEnd("aged", "--source", "aged.new").code()).isZero();
    assertThat(increments(origin.log(), "aged")).containsExactly(2L);
  }

  @Test
  void aNewClientLeavesOutAFrozenBrokerButNotOneThatIsDown() throws Exception {
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var down = new Socket()) {
      down.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String kept = kafka.bootstrapServers() + ",127.0.0.1:" + down.getLocalPort();
      var given = new Properties();
      given.put("bootstrap.servers", "127.0.0.1:" + frozen.getLocalPort() + "," + kept);
      Properties used = ClientSetup.open(given, properties -> properties);
      assertThat(used).containsEntry("bootstrap.servers", kept);
    }
  }

  @Test
  void aNewClientKeepsABrokerThatIsListedTwice() throws Exception {
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String live = kafka.bootstrapServers();
      var given = new Properties();
      given.put("bootstrap.servers", live + "," + live + ",127.0.0.1:" + frozen.getLocalPort());
      Properties used = ClientSetup.open(given, properties -> properties);
      assertThat(used).containsEntry("bootstrap.servers", live);
    }
  }

  @Test
  void aConnectorOfANamedTableOutlastsARecovery() throws Exception {
    Path log = own.resolve("connector.log");
    var cluster = new OneOrigin(own.resolve("first"));
    assertThat(cluster.run("table", "create", "t", "--no-builds").code()).isZero();
    try (var producer = producer("named", 1, Map.of())) {
      Process connector = Launcher.launch(ingestInto(cluster, "named", "--table", "t"), log);
      try {
        producer.send(new ProducerRecord<>("named", increment("k", "n", 1))).get();
        awaitCount(cluster, 1, connector, log);
        assertThat(cluster.run("backup", "--table", "t", "--to", own.resolve("b")).code()).isZero();

        cluster.close();
        cluster = cluster.replacedBy(own.resolve("second"));
        producer.send(new ProducerRecord<>("named", increment("k", "n", 10))).get();
        await()
            .atMost(LIMIT)
            .until(
                () -> !connector.isAlive() || Files.readString(log).contains("out of the group"));
        assertThat(cluster.run("table", "create", "t", "--no-builds", "--await-restore").code())
            .isZero();
        assertThat(cluster.run("restore", "--table", "t", "--from", own.resolve("b")).code())
            .isZero();
        awaitCount(cluster, 11, connector, log);
      } finally {
        connector.destroyForcibly().waitFor();
      }
    } finally {
      cluster.close();
    }
  }

  private static void awaitCount(OneOrigin cluster, int count, Process connector, Path log) {
    await()
        .atMost(LIMIT)
        .failFast(() -> assertThat(connector.isAlive()).as(Files.readString(log)).isTrue())
        .until(() ->
            cluster.run("get", "k", "--table", "t", "--json").out().contains("\"" + count + "\""));
  }
}
