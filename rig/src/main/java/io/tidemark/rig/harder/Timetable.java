package io.tidemark.rig.harder;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.rig.roles.Target;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * When each stage's faults are due, by the wall clock. Nobody knows beforehand how long a load will
 * take, so the driver fills it in as it goes. It is kept in one more table of the cluster.
 */
final class Timetable implements AutoCloseable {
  static final TableName TABLE = new TableName("timetable");

  /** The first event, before which no other can be set. */
  static final String OPEN = "open";

  private static final Duration READ_EVERY = Duration.ofSeconds(1);
  private static final String DUE = "due";

  private final Origins origins;

  Timetable(Target target) throws IOException {

    origins = new Origins(target.urls(), target.credentials()).table(TABLE);
  }

  void set(Stage stage, Instant due) {
    set(stage.word(), due);
  }

  /** Each event can be set once. */
  void set(String event, Instant due) {
    var change = Map.of("op", "put", "key", event, "tags", Map.of(DUE, due.toString()));
    origins.call(
        Call.post("/v1/changes")
            .json(Json.bytes(Map.of("writer", event, "seq", 1, "changes", List.of(change))))
            .retryFor(Duration.ofMinutes(1)));
  }

  /** Returns true once the stage is due, and false if the run ends without it. */
  boolean await(Stage stage, Duration limit) throws IOException {
    return await(stage.word(), limit);
  }

  boolean await(String event, Duration limit) throws IOException {
    byte[] keys = Json.bytes(Map.of("keys", List.of(event, Stage.END.word())));
    String obstacle = "it is not in the timetable";
    for (Instant end = Instant.now().plus(limit);
        Instant.now().isBefore(end);
        Waits.sleep(READ_EVERY)) {
      try {
        JsonNode rows =
            Json.mapper().readTree(origins.call(Call.post("/v1/read").json(keys))).path("rows");
        if (rows.path(0).has(DUE)) {
          Waits.sleep(
              Duration.between(Instant.now(), Instant.parse(rows.path(0).path(DUE).asString())));
          return true;
        } else if (rows.path(1).has(DUE)) {
          return false;
        }
      } catch (UnavailableException | RefusedException e) {
        obstacle = String.valueOf(e.getMessage());
      }
    }
    throw new IOException("the run never came to " + event + ": " + obstacle);
  }

  @Override
  public void close() {
    origins.close();
  }
}
