package io.tidemark.kafka;

import io.tidemark.core.TableName;
import io.tidemark.transfer.Failure;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.errors.DisconnectException;
import org.jspecify.annotations.Nullable;

/** Sets up Kafka's clients: where the brokers are, and how to log in. */
public final class ClientSetup {
  private static final String ALLOWED = "org.apache.kafka.sasl.oauthbearer.allowed.";

  private final String brokers;
  private final @Nullable String group;
  private final @Nullable Path config;
  private final List<Path> plugins;

  public ClientSetup(
      String brokers, @Nullable String group, @Nullable Path config, List<Path> plugins) {
    this.brokers = brokers;
    this.group = group;
    this.config = config;
    this.plugins = plugins;
  }

  /** Makes this thread, and those that it starts, ready to make clients with the result. */
  public Properties prepare(String topic, TableName table) throws IOException {
    Properties properties = properties(topic, table);
    allow(
        "urls",
        properties,
        UnaryOperator.identity(),
        SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL,
        SaslConfigs.SASL_OAUTHBEARER_JWKS_ENDPOINT_URL);
    allow(
        "files",
        properties,
        path -> new File(path).getAbsolutePath(),
        SaslConfigs.SASL_OAUTHBEARER_ASSERTION_FILE,
        SaslConfigs.SASL_OAUTHBEARER_ASSERTION_PRIVATE_KEY_FILE,
        SaslConfigs.SASL_OAUTHBEARER_ASSERTION_TEMPLATE_FILE);
    return properties;
  }

  /** Reads a user's properties, and lets this thread and those that it starts find the plugins. */
  public static Properties load(@Nullable Path config, List<Path> plugins) throws IOException {
    var properties = new Properties();
    if (config != null) {
      try (var in = Files.newBufferedReader(config)) {
        properties.load(in);
      }
    }
    if (!plugins.isEmpty()) {
      Thread thread = Thread.currentThread();
      thread.setContextClassLoader(
          new URLClassLoader(jars(plugins), thread.getContextClassLoader()));
    }
    return properties;
  }

  /** Each table needs all of a topic's partitions. No topic's name has a colon. */
  public static String defaultGroup(String topic, TableName table) {
    return "tidemark-" + topic + (table.isDefault() ? "" : ":" + table);
  }

  private Properties properties(String topic, TableName table) throws IOException {
    Properties properties = load(config, plugins);
    properties.putIfAbsent(ConsumerConfig.GROUP_ID_CONFIG, defaultGroup(topic, table));
    properties.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "5000");
    // No record of a fetch is saved until all have come, and Kafka's default is 50 MiB.
    properties.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, Integer.toString(2 << 20));
    // A consumer has one fetch open with each broker. A partition that has just been located waits
    // for that of the idle ones to end, and Kafka's default is 500 ms.
    properties.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "50");
    // A killed connector's partitions wait this long, and Kafka's default is 45 s. Under the
    // consumer protocol the broker decides, and the client refuses these.
    if (isClassic(properties)) {
      properties.putIfAbsent(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, "6000");
      properties.putIfAbsent(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, "1000");
    }
    if (group != null) {
      properties.put(ConsumerConfig.GROUP_ID_CONFIG, group);
    }
    // Exactly once rests on these, so the file cannot change them.
    properties.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, brokers);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
    properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
    // With a rack it would read a follower, which may have compacted more than the leader has.
    properties.remove(ConsumerConfig.CLIENT_RACK_CONFIG);
    return properties;
  }

  /** Whether one of the group's members assigns the partitions, and not the broker. */
  static boolean isClassic(Properties properties) {
    String protocol = properties.getProperty(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "");
    return !protocol.strip().equalsIgnoreCase("consumer");
  }

  /**
   * Makes a client. Kafka takes brokers whose names do not resolve for a wrong setting, but a pod
   * or a container has no name while it is down, so that is thrown as an error that may pass.
   */
  public static <T> T open(Properties properties, Function<Properties, T> client) {
    try {
      return client.apply(Rollcall.withoutFrozen(properties));
    } catch (KafkaException e) {
      if (e.getCause() instanceof ConfigException cause
          && String.valueOf(cause.getMessage()).matches("(No resolvable|Unknown host) .*")) {
        throw new DisconnectException(
            "the names of Kafka's brokers do not resolve: "
                + properties.getProperty(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG));
      }
      throw e;
    }
  }

  /**
   * Kafka opens only what a system property lists, for the sake of services that take properties
   * from strangers. Ours come from whoever starts the process, so the list is what they name,
   * unless they set it themselves.
   */
  private static void allow(
      String kind, Properties properties, UnaryOperator<String> spelling, String... keys) {
    String named =
        Stream.of(keys)
            .map(properties::getProperty)
            .filter(Objects::nonNull)
            .map(value -> spelling.apply(value.strip()))
            .collect(Collectors.joining(","));
    if (!named.isEmpty()) {
      System.getProperties().putIfAbsent(ALLOWED + kind, named);
    }
  }

  private static URL[] jars(List<Path> plugins) throws IOException {
    var urls = new ArrayList<URL>();
    for (Path plugin : plugins) {
      try (Stream<Path> files =
          Files.isDirectory(plugin) ? Files.list(plugin) : Stream.of(plugin)) {
        List<Path> jars =
            files
                .filter(file -> file.toString().endsWith(".jar") && Files.isRegularFile(file))
                .sorted()
                .toList();
        if (jars.isEmpty()) {
          throw new Failure("--plugin: " + plugin + " is neither a jar nor a folder that has one");
        }
        for (Path jar : jars) {
          urls.add(jar.toUri().toURL());
        }
      }
    }
    return urls.toArray(URL[]::new);
  }

  /** Kafka wraps what went wrong in several layers that only say what it was doing. */
  public static Failure explain(KafkaException failure) {
    var text = new StringBuilder("Kafka");
    boolean lacksClass = false;
    for (Throwable layer = failure; layer != null; layer = layer.getCause()) {
      String message = layer.getMessage();
      boolean plain = message != null && layer instanceof KafkaException;
      if (message == null || text.indexOf(message) < 0) {
        text.append(": ").append(plain ? message : layer.toString());
      }
      lacksClass |=
          layer instanceof ClassNotFoundException
              || (message != null
                  && message.matches("(?s).*(Class .* could not be found|No LoginModule found).*"));
    }
    return new Failure(text + (lacksClass ? " (give its jar with --plugin)" : ""), failure);
  }
}
