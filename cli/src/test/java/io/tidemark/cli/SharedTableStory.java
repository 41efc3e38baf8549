package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import io.tidemark.cli.Outcome;
import io.tidemark.cli.TableStory;
import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.store.Row;
import io.tidemark.store.NotReadyException;
import io.tidemark.node.NodeOptions;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One origin for all tests of a class, which leave its default table unused. */
public abstract class SharedTableStory extends TableStory {
  @TempDir protected static Path origins;
  private static OneOrigin shared;

  @BeforeAll
  protected static void startShared() throws IOException {
    shared = new OneOrigin(origins);
  }

  @Override
  @BeforeEach
  protected void startOrigin() {
    origin = shared;
  }

  @Override
  @AfterEach
  protected void stopOrigin() {
    shared = origin;
    run("table", "list", "--json").json().findValuesAsString("name").stream().skip(1).forEach(name -> run("table", "drop", name, "--yes"));
  }

  @AfterAll
  protected static void stopShared() {
    shared.close();
  }
}
