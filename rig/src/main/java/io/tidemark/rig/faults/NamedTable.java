package io.tidemark.rig.faults;

import io.tidemark.api.status.TableList;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.rig.fleet.Cluster;
import io.tidemark.rig.fleet.Member;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.roles.Driver;
import io.tidemark.rig.roles.SidecarProbe;
import io.tidemark.rig.roles.Target;
import io.tidemark.rig.roles.Waits;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A table beside the default one, from its creation to its drop. It has a history of its own. */
final class NamedTable implements AutoCloseable {
  private final Cluster cluster;
  private final TableName name;
  private final Driver.Settings settings;
  private final Path traces;
  private final Origins origins;
  private final Recorder recorder;
  private final Driver driver;
  private final String logId;
  private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> reading = new ArrayList<>();
  private volatile boolean closed;

  /** Creates it. */
  NamedTable(Cluster cluster, TableName name, Driver.Settings settings, Path traces)
      throws IOException {
    this.cluster = cluster;
    this.name = name;
    this.settings = settings;
    this.traces = traces;
    Target target = cluster.target().atNormalPriority(cluster.cores().fair());
    origins = new Origins(target.urls(), target.credentials());
    logId =
        ask(Call.post(TableList.PATH + "/" + name).query("id", UUID.randomUUID()))
            .required("log_id")
            .asString();
    recorder = new Recorder(traces, "driver", "driver");
    driver = new Driver(settings, target.of(name), recorder);
  }

  private JsonNode ask(Call call) {
    return Json.mapper().readTree(origins.call(call.retryFor(settings.patience())));
  }

  Driver driver() {
    return driver;
  }

  /** Starts its readers and its traffic, and publishes its first version. */
  void fill(int thinning) throws IOException {
    for (Member sidecar : cluster.members(Kind.SIDECAR)) {
      reading.add(readers.submit(() -> read(sidecar, thinning)));
    }
    driver.start();
    driver.pipeline().build(0, false);
    driver.pipeline().publish(false);
  }

  /**
   * Reads each of a sidecar's lives, once it holds this table and not an earlier one of the name.
   */
  private boolean read(Member sidecar, int thinning) throws IOException {
    while (!closed) {
      BooleanSupplier life = sidecar.thisLife();
      JsonNode status = statusAt(sidecar);
      // A name counts as dropped until its next table is ready, which is just after it has loaded.
      if (status.path("log_id").asString("").equals(logId)
          && !status.path("dropped").asBoolean(false)) {
        try (var trace = new Recorder(traces, Trace.SUBSCRIBER, sidecar.name())) {
          new SidecarProbe(
                  settings.workload(),
                  cluster.api(sidecar),
                  name,
                  trace,
                  () -> !closed && life.getAsBoolean())
              .run(thinning);
        }
        if (life.getAsBoolean()) {
          return true;
        }
      }
      Waits.sleep(Duration.ofMillis(100));
    }
    return false;
  }

  private JsonNode statusAt(Member node) {
    return cluster.api(node).status().path("tables").path(name.value());
  }

  /** Ends its history: stops the traffic, and has each sidecar's whole table recorded. */
  void finish() {
    driver.finish();
    Waits.until(settings.patience(), () -> reading.stream().allMatch(Future::isDone));
    for (Future<?> reader : reading) {
      if (reader.state() == Future.State.FAILED) {
        throw driver.ledger().stall("reading " + name + " failed: " + reader.exceptionNow());
      }
    }
  }

  void drop() {
    Call drop = Call.of("DELETE", TableList.PATH + "/" + name).query("log_id", logId);
    Ticket.onceForTables(origins, drop.retryFor(settings.patience()));
  }

  /** The nodes that have files of it, or that do not say that it was dropped. */
  List<String> holders() {
    return cluster.members(Kind.values()).stream()
        .filter(node ->
            hasFiles(node)
                || (node.place().kind() == Kind.SIDECAR
                    && !(statusAt(node).path("dropped").asBoolean(false)
                        && cluster.api(node).ready())))
        .map(Member::name)
        .toList();
  }

  /** A host that waits for the next table of the name has a folder for it, with no rows. */
  private boolean hasFiles(Member node) {
    Path dir = node.place().dir();
    PathMatcher ofRows = dir.getFileSystem().getPathMatcher("glob:tables/" + name + "*/*/**");
    try (Stream<Path> files = Files.walk(dir)) {
      return files.anyMatch(
          file -> ofRows.matches(dir.relativize(file)) && Files.isRegularFile(file));
    } catch (IOException | UncheckedIOException _) {
      return true; // A file went away meanwhile.
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    readers.shutdown();
    try (origins;
        recorder) {
      driver.close();
    }
  }
}
