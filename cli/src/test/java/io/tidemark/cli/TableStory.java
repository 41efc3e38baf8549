package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.node.NodeOptions;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.store.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A new origin for each test of several tables. */
@Timeout(180)
public abstract class TableStory {
  protected static final Duration LIMIT = Duration.ofMinutes(1);

  @TempDir protected Path dir;
  protected OneOrigin origin;

  @BeforeEach
  protected void startOrigin() throws IOException {
    origin = new OneOrigin(dir);
  }

  @AfterEach
  protected void stopOrigin() {
    origin.close();
  }

  protected static Outcome done(Outcome outcome) {
    assertThat(outcome.code()).as("%s%s", outcome.out(), outcome.err()).isZero();
    return outcome;
  }

  protected Outcome run(Object... args) {
    return done(origin.run(args));
  }

  /** Tables with no builds, in each of which the row k has the table's name as its tag v. */
  protected void create(String... tables) {
    for (String table : tables) {
      run("table", "create", table, "--no-builds");
      put(table, table);
    }
  }

  protected long put(String table, String value) {
    return write(table, List.of(Change.put("k", Map.of("v", value))));
  }

  protected long write(String table, List<Change> changes) {
    try (var writer = Writer.builder().origins(List.of(origin.url())).table(table).connect()) {
      return writer.write(changes).join().last();
    }
  }

  protected Path lines(String text) throws IOException {
    return Files.writeString(dir.resolve("lines.jsonl"), text.replace('\'', '"') + "\n");
  }

  protected SidecarNode sidecar(String... tables) throws Exception {
    SidecarNode node = startSidecar(tables);
    node.subscriber().table(tables[0]).awaitPosition(1, LIMIT);
    return node;
  }

  protected SidecarNode startSidecar(String... tables) throws Exception {
    return SidecarNode.start(
        NodeOptions.loopback(dir.resolve("sidecar"), "sidecar", List.of(origin.url())),
        Subscriber.builder().tables(tables),
        null);
  }

  /** A build of the one row k. */
  protected Path build(String value) throws IOException {
    return Files.writeString(
        dir.resolve("build.jsonl"),
        "{\"key\": \"k\", \"tags\": {\"v\": \"%s\"}}\n".formatted(value));
  }

  protected SubscriberBuilder holding(String... tables) {
    return Subscriber.builder()
        .origins(origin.url())
        .directory(dir.resolve("host"))
        .name("host")
        .tables(tables);
  }

  protected static Subscriber ready(SubscriberBuilder builder) throws Exception {
    Subscriber host = builder.start();
    try {
      host.awaitReady(LIMIT);
      return host;
    } catch (TimeoutException e) {
      host.close();
      throw e;
    }
  }

  /** The tag v of the row k; null if there is none. */
  protected static String value(Subscriber table) {
    try (View view = table.view()) {
      Row row = view.get("k");
      return row == null ? null : row.tag("v");
    }
  }

  protected static String value(OneOrigin at, String table) {
    return done(at.run("get", "k", "--table", table, "--json")).json().at("/tags/v").asString(null);
  }

  protected void assertFollows(Subscriber host, String table, String value) throws Exception {
    host.table(table).awaitPosition(put(table, value), LIMIT);
    assertThat(value(host.table(table))).isEqualTo(value);
  }
}
