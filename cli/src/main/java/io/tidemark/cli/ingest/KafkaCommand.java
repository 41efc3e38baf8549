package io.tidemark.cli.ingest;

import io.tidemark.api.write.Bookmark;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.feed.Prover;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.follow.Upstream;
import io.tidemark.formats.Json;
import io.tidemark.kafka.Bootstrap;
import io.tidemark.kafka.Brokers;
import io.tidemark.kafka.ClientSetup;
import io.tidemark.kafka.Connector;
import io.tidemark.kafka.ConnectorProgress;
import io.tidemark.kafka.Goal;
import io.tidemark.kafka.Isolation;
import io.tidemark.kafka.Locator;
import io.tidemark.kafka.Lookout;
import io.tidemark.kafka.MetricsPort;
import io.tidemark.kafka.Outage;
import io.tidemark.kafka.PollWarmUp;
import io.tidemark.kafka.SchemaWait;
import io.tidemark.kafka.Topic;
import io.tidemark.kafka.TopicEnds;
import io.tidemark.kafka.TopicFeed;
import io.tidemark.kafka.TopicOverlap;
import io.tidemark.kafka.TopicSample;
import io.tidemark.kafka.Usability;
import io.tidemark.kafka.records.RecordReader;
import io.tidemark.load.BookmarkClient;
import io.tidemark.net.Address;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the connector until it is stopped. */
@Command(
    name = "kafka",
    description = {
      "Feed a topic into the log exactly once, each partition as the source TOPIC-PARTITION.",
      "A record's value is a change in JSON, or a list of changes to save together.",
      "With --mapping it may be any JSON, Avro or Protobuf."
    },
    footer = {
      "",
      "Examples:",
      "  tidemark ingest kafka --bootstrap-server kafka-1:9092 --topic tags --tombstones delete",
      "  tidemark ingest kafka --bootstrap-server kafka-1:9092 --topic tags --start-at earliest",
      "  tidemark ingest kafka --bootstrap-server kafka-1:9092 --topic ads --mapping ads.json --dry-run",
      "  tidemark ingest kafka --bootstrap-server kafka-1:9093 --topic tags --config sasl.properties"
    })
public final class KafkaCommand extends Action {
  private static final Duration LEAVE_LIMIT = Duration.ofSeconds(5);

  @Mixin ClusterOptions cluster;
  @Mixin ClientOptions client;
  @Mixin RecordOptions records;
  @Mixin StartOptions start;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME",
      description = "The topic to read.")
  String topic;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Name the sources NAME-PARTITION, as a topic that was created anew needs.")
  @Nullable String source;

  @Option(
      names = "--set-aside",
      paramLabel = "FILE",
      description = "Also append the records that are set aside at the origins to this file.")
  @Nullable Path setAsideFile;

  @Option(
      names = "--skip-expired",
      description =
          "Go on past records that Kafka dropped before they were saved, and set their offsets aside.")
  boolean skipExpired;

  @Option(
      names = "--skip-unusable",
      description = "Set unusable records aside even if almost all are, rather than stop.")
  boolean skipUnusable;

  @Option(
      names = "--dry-run",
      arity = "0..1",
      fallbackValue = "10",
      paramLabel = "N",
      description = "Show what the latest N records would become, and save nothing. Default: 10.")
  @Nullable Integer dryRun;

  @Option(names = "--until-end", description = "Exit once the topic's present end is saved.")
  boolean untilEnd;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "1m",
      description =
          "For --until-end and --dry-run: how long to wait for Kafka and the origins at the start. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Serve /metrics and /healthz here.")
  @Nullable Address http;

  @Option(
      names = "--insecure",
      description = "Let --http listen beyond loopback without credentials.")
  boolean insecure;

  private volatile boolean stopped;

  @Override
  public Integer call() throws IOException {
    if (start.at != null && start.file != null) {
      throw usage("give --start-at or --start-after, not both");
    }
    Properties properties = client.setup().prepare(topic, cluster.table());
    RecordReader reader = records.reader(properties, topic);
    if (dryRun != null) {
      return dryRun(dryRun, properties, reader);
    }
    String groupId = properties.getProperty(ConsumerConfig.GROUP_ID_CONFIG);
    var finished = new CompletableFuture<Void>();
    try (Origins origins = cluster.connect();
        var tally = new ConnectorProgress(setAsideFile);
        var _ =
            http == null || start.placing().given()
                ? null
                : new MetricsPort(http, cluster.credentials(), insecure, cluster.table(), tally)) {
      Admin admin = patiently(() -> ClientSetup.open(properties, Admin::create));
      try (var brokers = new Brokers(properties)) {
        var feed =
            new TopicFeed(
                Objects.requireNonNullElse(source, topic),
                patiently(() -> Topic.find(admin, brokers, topic)),
                origins,
                new WriteSender(origins).waitingWhileRestricted(),
                reader,
                skipExpired,
                new Usability(skipUnusable, records.fingerprint()),
                new SchemaWait(System::nanoTime),
                tally);
        return start.placing().given()
            ? place(feed, groupId)
            : ingest(feed, groupId, properties, finished);
      } finally {
        admin.close(Duration.ZERO); // Questions to a dead broker are not worth waiting for.
      }
    } catch (KafkaException e) {
      throw ClientSetup.explain(e);
    } finally {
      finished.complete(null);
    }
  }

  private int dryRun(int count, Properties properties, RecordReader reader) {
    if (count < 1 || count > 1000) {
      throw usage("--dry-run shows 1 to 1000 records");
    }
    try {
      var run = DryRun.of(TopicSample.of(properties, topic, count, timeout), reader);
      result(run, run.text());
      return run.unusable() == 0 ? 0 : 1;
    } catch (KafkaException e) {
      throw ClientSetup.explain(e);
    }
  }

  /** An operator who places sources is there to be told at once. */
  private <T> T patiently(Supplier<T> work) {
    return start.placing().given() ? work.get() : Outage.outlast(startLimit(), work);
  }

  /** A connector is supervised by its feed's lag, but a job that never ends tells nobody. */
  private @Nullable Duration startLimit() {
    return untilEnd ? timeout : null;
  }

  private int place(TopicFeed feed, String groupId) throws IOException {
    Map<String, Long> placed =
        start.placing().place(feed, groupId, () -> hasFormerLog(feed.writeSender()));
    if (placed.isEmpty()) {
      throw new Failure(
          "every source of %s already has its place, so nothing was changed. Run the command without --start-at or --start-after"
              .formatted(topic));
    }
    return result(
        Json.object("placed", placed),
        "Placed %s. Now run the command without --start-at or --start-after."
            .formatted(Text.printable(placed.toString())));
  }

  private boolean hasFormerLog(WriteSender sender) {
    // Reading a bookmark saves nothing, and makes the sender hear from the leader.
    new BookmarkClient(sender, timeout, Bookmark.OF_RUN).read();
    return sender.log().hasFormer();
  }

  private int ingest(
      TopicFeed feed, String groupId, Properties properties, CompletableFuture<Void> finished)
      throws IOException {
    var locator = new Locator(feed, groupId, new TopicOverlap(feed, properties));
    Goal goal =
        Outage.outlast(
            startLimit(),
            () -> {
              locator.survey();
              return untilEnd ? new Goal(feed) : null;
            });
    String joined = patiently(() -> groupToJoin(feed.origins(), groupId));
    properties.put(ConsumerConfig.GROUP_ID_CONFIG, joined);
    // Once it has joined the group, its partitions wait for whatever it has left to do.
    feed.writeSender().connect();
    if (!untilEnd) {
      PollWarmUp.run(feed, properties);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(finished)));
    try (var _ = new Lookout(feed.topic());
        var _ = untilEnd ? null : Prover.start(feed.origins(), feed.name(), new TopicEnds(feed))) {
      var bootstrap = new Bootstrap(properties, feed.topic().leaders());
      Connector.End end;
      do {
        var isolation = new Isolation(feed, joined);
        try (var connector = patiently(() -> new Connector(properties, feed, locator, isolation))) {
          end = connector.run(goal, () -> stopped, bootstrap::isOutdated);
        }
        if (end == Connector.End.STALE) {
          bootstrap.renew();
        } else if (end == Connector.End.CUT_OFF) {
          isolation.awaitEnd(() -> stopped);
        }
      } while (end != Connector.End.DONE && !stopped);
    }
    ConnectorProgress tally = feed.tally();
    return result(
        Json.object("changes", tally.changes(), "set_aside", tally.setAside()),
        "Saved %,d changes and set aside %,d records".formatted(tally.changes(), tally.setAside()));
  }

  /** In the default group, a standby's connector would take partitions from the primary's. */
  private String groupToJoin(Origins origins, String groupId) {
    return groupId.equals(ClientSetup.defaultGroup(topic, origins.table()))
        ? groupId + new Upstream(origins).logIfStandby().map(log -> "@" + log).orElse("")
        : groupId;
  }

  /** Leaving the group cleanly hands the partitions over at once. */
  private void leave(CompletableFuture<Void> finished) {
    stopped = true;
    finished.completeOnTimeout(null, LEAVE_LIMIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
