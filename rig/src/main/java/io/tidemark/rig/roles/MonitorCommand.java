package io.tidemark.rig.roles;

import io.tidemark.formats.Json;
import io.tidemark.net.tls.Credentials;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Fault;
import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Runs beside an origin or a relay on its machine. */
@Command(
    name = "monitor",
    description =
        "Records a node's CPU, memory and bytes until it exits, and can strike it on a timer.")
public final class MonitorCommand implements Callable<Integer> {
  private enum Signal {
    KILL,
    FREEZE,
    HANG_DISK
  }

  private static final Duration HANG = Duration.ofSeconds(20);

  @Mixin private TraceOptions trace;

  @Option(names = "--role", required = true, description = "origin or relay.")
  private String role;

  @Option(names = "--pid", required = true, description = "The node's process.")
  private long pid;

  @Option(names = "--dir", required = true, description = "The node's folder.")
  private Path dir;

  @Option(
      names = "--http",
      required = true,
      paramLabel = "URL",
      description = "The node's HTTP address.")
  private String url;

  @Option(
      names = "--credentials",
      description = "A folder of credentials that may read its status.")
  private @Nullable Path credentials;

  @Option(
      names = "--fault",
      description = {
        "kill or freeze the node at the time given by --fault-at.",
        "hang_disk stops all writes to its file system for 20 s, and needs root."
      })
  private @Nullable Signal fault;

  @Option(
      names = "--fault-at",
      paramLabel = "SECONDS",
      description = "Since 1970, on this machine's wall clock.")
  private long faultAt;

  @Option(
      names = "--fault-version",
      description = "Strike once the node has heard of this version, and --fault-at seconds more.")
  private long faultVersion;

  @Option(names = "--if-leader", description = "Inject the fault only if the node then leads.")
  private boolean ifLeader;

  @Option(
      names = "--if-busiest-of",
      split = ",",
      paramLabel = "URL",
      description = "Inject the fault only if none of these relays then has more children.")
  private List<String> rivals = List.of();

  @Override
  public Integer call() throws IOException {
    if (fault == Signal.HANG_DISK) {
      requireOwnFileSystem();
    }
    try (var api = connect(url);
        Recorder recorder = trace.open(role)) {
      Signal signal = fault;
      if (signal != null) {
        Thread.ofPlatform().daemon().start(() -> inject(signal, api, recorder));
      }
      new Monitor(pid, dir, api, recorder).run(trace.usageEvery);
    }
    return 0;
  }

  private NodeApi connect(String to) throws IOException {
    return new NodeApi(to, credentials == null ? null : Credentials.load(credentials));
  }

  /** Of relays with equally many children, the first in the list is the busiest. */
  private boolean isBusiest() throws IOException {
    JsonNode busiest = Json.mapper().createObjectNode();
    for (String rival : rivals) {
      try (var api = connect(rival)) {
        JsonNode status = api.status();
        if (status.path("children").asLong(0) > busiest.path("children").asLong(0)) {
          busiest = status;
        }
      }
    }
    System.out.println("the busiest relay: " + busiest);
    return busiest.path("name").asString("").equals(trace.name);
  }

  private void requireOwnFileSystem() throws IOException {
    FileStore own = Files.getFileStore(dir.toAbsolutePath().getParent());
    if (own.equals(Files.getFileStore(Path.of("/")))) {
      throw new IllegalArgumentException("hang_disk needs --dir on another file system than /");
    }
  }

  /** One command does both halves, so that the disk comes back even if this process is killed. */
  private void hangDisk() throws IOException {
    String script = "fsfreeze -f \"$0\" && sleep $1 && fsfreeze -u \"$0\"";
    Commands.run(List.of("sh", "-c", script, dir.toString(), Long.toString(HANG.toSeconds())), "");
  }

  private void inject(Signal signal, NodeApi api, Recorder recorder) {
    Instant from = Instant.EPOCH;
    if (faultVersion > 0) {
      Waits.until(Duration.ofDays(1), () -> api.knows(faultVersion));
      from = Instant.now();
    }
    try {
      if (!rivals.isEmpty() && !isBusiest()) {
        return;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Leadership is read a moment early, or the monitor of the successor might strike as well.
    Waits.sleep(Duration.between(Instant.now(), from.plusSeconds(faultAt - 1)));
    if (ifLeader && !api.leads()) {
      return;
    }
    Waits.sleep(Duration.between(Instant.now(), from.plusSeconds(faultAt)));
    recorder.add(new Fault(Event.now(), trace.name, signal.name().toLowerCase(Locale.ROOT)));
    try {
      switch (signal) {
        case KILL -> Commands.signal(pid, "KILL");
        case FREEZE -> Commands.signal(pid, "STOP");
        case HANG_DISK -> hangDisk();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
