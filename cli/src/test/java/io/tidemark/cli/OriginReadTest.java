package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.origin.member.Origin;
import io.tidemark.store.Table;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginReadTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final Call READ =
      Call.post("/v1/read").json("{\"keys\": [\"a\"]}".getBytes(UTF_8));

  /**
   * A table's position moves a few instructions before its views do, and no hook lies in between.
   * So this holds the table just before that, and moves the position by hand.
   */
  @Test
  void aReadNeverLacksASavedWriteThatTheTableHasYetToShow(@TempDir Path dir) throws Exception {
    try (var origin = new OneOrigin(dir, "{\"key\": \"a\", \"tags\": {\"n\": \"old\"}}\n")) {
      Table table = liveTable(origin);
      var held = new CompletableFuture<Void>();
      var released = new CompletableFuture<Void>();
      table.runMidway(() -> {
        held.complete(null);
        released.join();
      });
      try {
        origin.write(
            """
            {"writer": "w", "seq": 1, "changes": [{"op": "put", "key": "a", "tags": {"n": "new"}}]}
            """);
        await().atMost(LIMIT).until(held::isDone);
        field(table, "position").setLong(table, 1);

        assertThatThrownBy(() -> origin.call(READ.retryFor(Duration.ZERO)))
            .hasMessageContaining("behind");
      } finally {
        released.complete(null);
      }
      assertThat(origin.call(READ).at("/rows/0/n").asString()).isEqualTo("new");
    }
  }

  private static Table liveTable(OneOrigin origin) throws ReflectiveOperationException {
    Object node = field(origin, "node").get(origin);
    var tables = ((Origin) field(node, "origin").get(node)).tables();
    await().atMost(LIMIT).until(() -> tables.liveTable().isPresent());
    return tables.liveTable().orElseThrow();
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
