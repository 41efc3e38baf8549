package io.tidemark.rig.roles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Ready;
import io.tidemark.rig.history.Event.Refused;
import io.tidemark.rig.history.Event.Switched;
import io.tidemark.rig.history.Event.Visible;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.model.RowHash;
import io.tidemark.rig.model.State;
import io.tidemark.rig.workload.TimedTags;
import io.tidemark.rig.workload.Workload;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Reads one life of a sidecar over HTTP, and records what it gets. */
public final class SidecarProbe {
  private static final Duration READ_EVERY = Duration.ofMillis(25);
  private static final int KEYS_PER_READ = 4;
  private static final int READS_PER_DUMP = 40;

  private final Workload workload;
  private final NodeApi api;
  private final TableName table;
  private final Recorder recorder;
  private final BooleanSupplier running;
  private final RandomGenerator random = new SplittableRandom();
  private State shown = new State(0, 0);

  /**
   * Answers that arrive once {@code running} is false are dropped: a successor may have sent them.
   */
  public SidecarProbe(
      Workload workload, NodeApi api, TableName table, Recorder recorder, BooleanSupplier running) {
    this.workload = workload;
    this.api = api;
    this.table = table;
    this.recorder = recorder;
    this.running = running;
  }

  /** Reads until the process is ended, or has shown its table at the end of the run. */
  public void run() {
    run(1);
  }

  /** The same, so many times less often. */
  public void run(int thinning) {
    for (int reads = 0; running.getAsBoolean(); reads++) {
      try {
        State before = shown;
        boolean over = read();
        if (over || shown.version() != before.version() || reads % READS_PER_DUMP == 0) {
          dump();
        }
        if (over) {
          return;
        }
      } catch (UnavailableException e) {
        if (shown.version() > 0 && e.getCause() instanceof RefusedException refusal) {
          add(new Refused(Event.now(), String.valueOf(refusal.getMessage())));
        }
      }
      Waits.sleep(READ_EVERY.multipliedBy(thinning));
    }
  }

  private boolean read() {
    int[] keys =
        IntStream.range(0, KEYS_PER_READ)
            .map(i -> i == 0 ? workload.endKey() : workload.probeKey(random))
            .toArray();
    List<String> names = IntStream.of(keys).mapToObj(workload::key).toList();
    byte[] request =
        Json.bytes(
            workload.expiring() ? Map.of("keys", names, "expires", true) : Map.of("keys", names));
    long asked = Event.now();
    JsonNode answer =
        Json.mapper().readTree(api.call(Call.post(table.qualify("/v1/read")).json(request)));
    long took = Event.now() - asked;
    var state = new State(answer.get("version").asLong(), answer.get("position").asLong());
    addTime(asked, answer);
    JsonNode staleness = answer.get("staleness_ms");
    for (int i = 0; i < keys.length; i++) {
      long hash =
          RowHash.shortened(
              hash(
                  workload.key(keys[i]),
                  answer.get("rows").get(i),
                  answer.path("expires").path(i)));
      add(
          new Read(
              asked,
              took,
              state.version(),
              state.position(),
              staleness.isNull() ? Event.UNKNOWN : staleness.asLong(),
              keys[i],
              hash));
    }
    show(state);
    return !answer.get("rows").get(0).isNull();
  }

  private void show(State state) {
    long now = Event.now();
    if (state.position() != shown.position()) {
      add(new Visible(now, state.position()));
    }
    if (state.version() != shown.version()) {
      add(new Switched(now, state.version()));
    }
    if (shown.version() == 0) {
      add(new Ready(now));
    }
    shown = state;
  }

  private void dump() {
    long asked = Event.now();
    byte[] dump = api.call(Call.get(table.qualify("/v1/dump")));
    long took = Event.now() - asked;
    List<JsonNode> lines = new String(dump, UTF_8).lines().map(Json.mapper()::readTree).toList();
    JsonNode header = lines.getFirst();
    long sum =
        lines.stream()
            .skip(1)
            .mapToLong(row -> hash(row.get("key").asString(), row.get("tags"), row.path("expires")))
            .sum();
    addTime(asked, header);
    long miscounted = header.get("rows").asLong() - (lines.size() - 1);
    add(
        new Contents(
            asked,
            took,
            header.get("version").asLong(),
            header.get("position").asLong(),
            sum + miscounted));
  }

  private void addTime(long asked, JsonNode answer) {
    if (workload.expiring()) {
      add(new Event.ViewTime(asked, answer.get("time").asLong()));
    }
  }

  private void add(Event event) {
    if (running.getAsBoolean()) {
      recorder.add(event);
    }
  }

  private static long hash(String key, JsonNode tags, JsonNode expires) {
    var row = new HashMap<String, String>();
    tags.forEachEntry(
        (name, value) -> row.put(name, value.isString() ? value.asString() : value.toString()));
    expires.forEachEntry((name, deadline) ->
        row.put(name, TimedTags.tag(String.valueOf(row.get(name)), deadline.asLong())));
    return RowHash.of(key, tags.isNull() ? null : row);
  }
}
