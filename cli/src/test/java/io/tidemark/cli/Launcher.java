package io.tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.apache.kafka.common.test.TestKitNodes;

/** Starts what the connector's tests need. */
final class Launcher {
  private Launcher() {}

  /** A real broker on loopback. */
  static KafkaClusterTestKit kafka() throws Exception {
    return kafka(1);
  }

  /** Broker 0 is also the controller. */
  static KafkaClusterTestKit kafka(int brokers) throws Exception {
    return kafka(brokers, Map.of());
  }

  static KafkaClusterTestKit kafka(int brokers, Map<String, String> settings) throws Exception {
    return kafka(brokers, settings, Map.of());
  }

  static KafkaClusterTestKit kafka(
      int brokers, Map<String, String> settings, Map<Integer, Map<String, String>> byBroker)
      throws Exception {
    var nodes =
        new TestKitNodes.Builder()
            .setPerServerProperties(byBroker)
            .setCombined(true)
            .setNumBrokerNodes(brokers)
            .setNumControllerNodes(1)
            .build();
    var builder = new KafkaClusterTestKit.Builder(nodes);
    settings.forEach(builder::setConfigProp);
    for (String one :
        List.of(
            "offsets.topic.replication.factor",
            "offsets.topic.num.partitions",
            "transaction.state.log.replication.factor",
            "transaction.state.log.min.isr",
            "transaction.state.log.num.partitions")) {
      builder.setConfigProp(one, "1");
    }
    KafkaClusterTestKit kafka =
        builder
            .setConfigProp("group.initial.rebalance.delay.ms", "0")
            .setConfigProp("group.min.session.timeout.ms", "500")
            .build();
    kafka.format();
    kafka.startup();
    kafka.waitForReadyBrokers();
    return kafka;
  }

  /** Runs a command as a process of its own. */
  static Process launch(List<String> arguments, Path log, String... flags) throws IOException {
    return launchBehind(List.of(), arguments, log, flags);
  }

  static Process launchBehind(
      List<String> prefix, List<String> arguments, Path log, String... flags) throws IOException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    var command =
        new ArrayList<>(
            List.of(
                java,
                "-XX:TieredStopAtLevel=1",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(0, prefix);
    command.addAll(List.of(flags));
    command.add(Main.class.getName());
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }
}
