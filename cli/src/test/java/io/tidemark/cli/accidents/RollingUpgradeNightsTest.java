package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Rolls a {@link LaterBuild} through a fleet that is taking writes, one node at a time. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class RollingUpgradeNightsTest {
  private static final int ROWS = 5000;
  private static final int CHANGES_PER_WRITE = 50;
  private static final String LACKS = "the cluster uses the feature " + LaterBuild.FEATURE;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  /** The subscribers that must be live at every look. Its lock keeps a restart from a look. */
  private final Set<NodeProcess> inService = new HashSet<>();

  private final AtomicLong saved = new AtomicLong();
  private volatile boolean loaded = true;
  private ProcessCluster cluster;
  private Path later;

  @AfterEach
  void stop() {
    loaded = false;
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noHostGoesStaleAndTheFeatureWaitsForTheLastOfThem(boolean newCatalog) throws Exception {
    later = LaterBuild.compile(dir.resolve("later"));
    cluster = new ProcessCluster(dir, 3).start();
    List<NodeProcess> origins = cluster.origins;
    List<NodeProcess> relays =
        List.of(cluster.relay("relay-1").start(), cluster.relay("relay-2").start());
    relays.forEach(NodeProcess::awaitReady);
    cluster.publish(ROWS, "first");
    NodeProcess early = serve(subscriber("early"));
    NodeProcess late = serve(subscriber("late"));
    NodeProcess missed = serve(subscriber("missed"));
    Future<?> writes = inBackground(this::write);
    Future<Long> looks = inBackground(this::watch);

    upgrade(early);
    upgrade(origins.get(0));
    assertRefusedFor("origin-2, origin-3, late, missed, relay-1 and 1 more");
    // A later origin builds this, and both builds store, relay and load it.
    publishKeepingTheCounter("second");
    goBack(origins.get(0));
    upgrade(origins.get(0));
    upgrade(origins.get(1));
    upgrade(origins.get(2));
    // Otherwise the catalog that the relays hold may have come from an old origin.
    if (newCatalog) {
      publishKeepingTheCounter("third");
      awaitOutput(early, "a relay sent a field of Node from origin-");
    }
    assertOldRelaysForwardWhatTheyDoNotKnow(early);
    assertRefusedFor("late, missed, relay-1, relay-2");
    for (NodeProcess relay : relays) {
      upgrade(relay);
    }
    awaitOutput(early, "a message from relay-");
    upgrade(late);
    assertRefusedFor("missed");

    // Silence alone does not let the feature in.
    leaveService(missed);
    missed.signal("STOP");
    soon().until(() -> member("missed").path("state").asString().equals("silent"));
    assertRefusedFor("missed");
    cluster.run("forget", "missed");
    soon().until(() -> origins.getFirst().post(LaterBuild.ROUTE, "").statusCode() == 200);
    origins.forEach(origin -> awaitOutput(origin, "a command from origin-1"));
    assertThat(cluster.run("status").out()).contains(LaterBuild.FEATURE + " is enabled");

    missed.signal("CONT");
    assertServesButIsCutOff(missed);
    missed.stop();
    assertServesButIsCutOff(missed.start().awaitReady());
    upgrade(missed);
    assertAnOldOriginStops(origins.getLast());
    assertGoingBackSaysWhyItIsTooLate(relays.getFirst());
    assertGoingBackSaysWhyItIsTooLate(late);

    loaded = false;
    writes.get();
    System.out.printf("%d changes; the greatest staleness was %d ms%n", saved.get(), looks.get());
    for (NodeProcess subscriber : List.of(early, late, missed)) {
      soon().untilAsserted(() -> assertThat(counter(subscriber)).isEqualTo(saved.get()));
    }
    soon()
        .untilAsserted(() ->
            assertThat(cluster.attempt("check").out())
                .contains("OK", LaterBuild.RELEASE + " on 8 nodes"));
  }

  private void assertOldRelaysForwardWhatTheyDoNotKnow(NodeProcess subscriber) {
    awaitOutput(subscriber, "a relay sent a field of Tick from origin-");
    soon()
        .untilAsserted(() ->
            assertThat(cluster.origins)
                .anyMatch(
                    origin -> hasPrinted(origin, "a relay sent a field of Health from early")));
  }

  private void assertRefusedFor(String nodes) {
    String reason = "it waits for an upgrade of " + nodes;
    soon()
        .until(() -> {
          var answer = cluster.origins.getFirst().post(LaterBuild.ROUTE, "");
          assertThat(answer.statusCode()).as(answer.body()).isEqualTo(409);
          return answer.body().contains(reason + "\"");
        });
    var status = cluster.attempt("status");
    assertThat(status.out())
        .as("%s", status.err())
        .contains(LaterBuild.FEATURE + " is not enabled");
  }

  private void assertServesButIsCutOff(NodeProcess subscriber) throws Exception {
    soon()
        .untilAsserted(() -> {
          for (JsonNode status : List.of(subscriber.get("/v1/status"), member("missed"))) {
            assertThat(status.path("state").asString()).isEqualTo("cut_off");
            assertThat(status.path("reason").asString()).contains(LACKS);
          }
        });
    long served = counter(subscriber);
    long before = saved.get();
    soon().until(() -> saved.get() > before + 100 * CHANGES_PER_WRITE);
    assertThat(counter(subscriber)).isPositive().isEqualTo(served);
  }

  /** It loses nothing by trying. */
  private void assertAnOldOriginStops(NodeProcess origin) throws IOException {
    origin.stop();
    origin.classesFirst = null;
    origin.start();
    soon().until(() -> !origin.isAlive());
    awaitOutput(origin, LACKS);
    origin.classesFirst = later;
    origin.start().awaitReady();
  }

  private void assertGoingBackSaysWhyItIsTooLate(NodeProcess node) throws Exception {
    leaveService(node);
    node.stop();
    node.classesFirst = null;
    node.start();
    soon()
        .untilAsserted(
            () -> assertThat(node.get("/v1/status").path("reason").asString()).contains(LACKS));
    assertThat(node.get("/v1/status").path("state").asString()).isIn("loading", "cut_off");
    upgrade(node);
  }

  private NodeProcess subscriber(String name) throws IOException {
    return cluster.subscriber(name, name).start();
  }

  private void upgrade(NodeProcess node) throws Exception {
    leaveService(node);
    node.stop();
    node.classesFirst = later;
    node.jvmFlags.add("-D" + LaterBuild.NAME + "=" + node.dir.getFileName());
    node.start().awaitReady();
    if (node.args.getFirst().equals("subscriber")) {
      serve(node);
    }
  }

  private void goBack(NodeProcess origin) throws IOException {
    origin.stop();
    origin.classesFirst = null;
    origin.start().awaitReady();
  }

  private NodeProcess serve(NodeProcess subscriber) {
    subscriber.awaitReady();
    synchronized (inService) {
      inService.add(subscriber);
    }
    return subscriber;
  }

  private void leaveService(NodeProcess node) {
    synchronized (inService) {
      inService.remove(node);
    }
  }

  private void publishKeepingTheCounter(String value) throws Exception {
    Path file = dir.resolve("table.jsonl");
    Files.writeString(file, Files.readString(file).replace("first", value));
    cluster.run("publish", file, "--at", 0, "--force", "--wait");
  }

  private Void write() throws InterruptedException {
    var changes = Collections.nCopies(CHANGES_PER_WRITE, Change.increment("counter", "n", 1));
    List<String> urls = cluster.origins.stream().map(NodeProcess::url).toList();
    try (Writer writer = Writer.connect(urls)) {
      while (loaded) {
        writer.write(changes).join();
        saved.addAndGet(CHANGES_PER_WRITE);
        Thread.sleep(5);
      }
    }
    return null;
  }

  /** Returns the greatest staleness that any subscriber in service stated. */
  private long watch() throws Exception {
    long greatest = 0;
    while (loaded) {
      synchronized (inService) {
        for (NodeProcess subscriber : inService) {
          JsonNode status = subscriber.get("/v1/status");
          assertThat(status.path("state").asString()).as(status.toString()).isEqualTo("live");
          greatest = Math.max(greatest, status.get("staleness_ms").asLong());
          counter(subscriber);
        }
      }
      Thread.sleep(20);
    }
    return greatest;
  }

  /** Every change adds one, so in a right answer the counter is the position. */
  private static long counter(NodeProcess subscriber) throws Exception {
    JsonNode answer =
        NodeProcess.JSON.readTree(subscriber.post("/v1/read", "{\"keys\": [\"counter\"]}").body());
    long counter = Long.parseLong(answer.at("/rows/0/n").asString("0"));
    assertThat(counter).as(answer.toString()).isEqualTo(answer.get("position").asLong());
    return counter;
  }

  private JsonNode member(String name) throws Exception {
    return cluster
        .origins
        .getFirst()
        .get("/v1/fleet")
        .path("subscribers")
        .valueStream()
        .filter(each -> each.get("name").asString().equals(name))
        .findAny()
        .orElse(NodeProcess.JSON.createObjectNode());
  }

  private static void awaitOutput(NodeProcess node, String text) {
    soon().alias(node.dir + " prints " + text).until(() -> hasPrinted(node, text));
  }

  private static boolean hasPrinted(NodeProcess node, String text) {
    return contentOf(new File(node.dir + ".log")).contains(text);
  }

  private static <T> Future<T> inBackground(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
