package io.tidemark.rig.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.formats.Json;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.roles.Ledger;
import io.tidemark.rig.roles.NodeApi;
import io.tidemark.rig.roles.Waits;
import io.tidemark.rig.workload.JsonLines;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * A named writer that speaks plain HTTP. It sends each attempt to any origin, gives up on it early,
 * and now and then repeats a write that was acknowledged, all of which the interface allows.
 */
final class HttpWriter implements Runnable {
  private final String name;
  private final List<NodeApi> origins;
  private final Ledger ledger;
  private final RandomGenerator random;
  private final int mostPauseMillis;
  private volatile boolean stopping;
  private long seq;

  HttpWriter(
      String name,
      List<NodeApi> origins,
      Ledger ledger,
      RandomGenerator random,
      int mostPauseMillis) {
    this.name = name;
    this.origins = origins;
    this.ledger = ledger;
    this.random = random;
    this.mostPauseMillis = mostPauseMillis;
  }

  /** Has it end once the write in hand is answered. */
  void stop() {
    stopping = true;
  }

  @Override
  public void run() {
    while (!stopping) {
      int count = random.nextInt(1, 8);
      long operation = ledger.take(count);
      String changes =
          LongStream.range(operation, operation + count)
              .mapToObj(number -> JsonLines.change(ledger.workload(), number))
              .collect(Collectors.joining(","));
      String body =
          "{\"writer\":\"" + name + "\",\"seq\":" + ++seq + ",\"changes\":[" + changes + "]}";
      long due = Event.now();
      for (int sends = random.nextInt(10) == 0 ? 2 : 1; sends > 0; sends--) {
        JsonNode saved = send(body);
        ledger.saved(
            new Saved(
                Event.now(),
                operation,
                count,
                saved.get("first").asLong(),
                saved.get("last").asLong(),
                due,
                due));
      }
      Waits.sleep(Duration.ofMillis(random.nextInt(mostPauseMillis)));
    }
  }

  private JsonNode send(String body) {
    while (true) {
      try {
        NodeApi origin = origins.get(random.nextInt(origins.size()));
        return Json.mapper()
            .readTree(origin.call(Call.post("/v1/changes").json(body.getBytes(UTF_8))));
      } catch (UnavailableException _) {
        Waits.sleep(Duration.ofMillis(random.nextInt(50)));
      } catch (RefusedException e) {
        throw ledger.stall("write " + seq + " of " + name + " was refused: " + e.getMessage());
      }
    }
  }
}
