package io.tidemark.rig.roles;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Catalog;
import io.tidemark.core.version.VersionChain;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Built;
import io.tidemark.rig.model.Model;
import io.tidemark.rig.model.State;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.JsonLines;
import io.tidemark.rig.workload.Workload;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The nightly job: takes a cut, rebuilds the table from the model as of that cut, and publishes it.
 * Like a scheduler it retries a command that fails. One thread at a time may use it.
 */
public final class Pipeline {
  private static final Logger LOG = LoggerFactory.getLogger(Pipeline.class);
  private static final int PARTS = 8;

  private record Build(State read, Churn churn, List<Path> files, boolean changedOnly) {}

  private final Target target;
  private final Origins origins;
  private final Ledger ledger;
  private final Path folder;
  private final Duration patience;
  private long nights;
  private @Nullable Build ready;

  Pipeline(Target target, Origins origins, Ledger ledger, Path folder, Duration patience) {
    this.target = target;
    this.origins = origins;
    this.ledger = ledger;
    this.folder = folder;
    this.patience = patience;
  }

  /** Holds the log from its start, where the first table stands. */
  public void cutEmptyLog() {
    if (cut() != 0) {
      throw ledger.stall("the cluster is not new: its log has changes that the model cannot know");
    }
  }

  private long cut() {
    return retried(List.of("cut")).get("position").asLong();
  }

  /** Writes the next table. The first is the workload's initial table, at position 0. */
  public void build(double share, boolean whole) throws IOException {
    build(share, whole, false);
  }

  /** The same, or after the first table only the rows that differ from the cut. */
  public void build(double share, boolean whole, boolean changedOnly) throws IOException {
    Workload workload = ledger.workload();
    if (ledger.version() == 0) {
      ready =
          new Build(
              new State(0, 0),
              Churn.NONE,
              JsonLines.writeTable(workload, workload::initialRow, folder, PARTS),
              false);
      return;
    }
    if (changedOnly) {
      awaitLive();
    }
    var read = new State(ledger.version(), cut());
    if (!Waits.until(
        patience,
        () ->
            ledger.highest() >= read.position()
                && (!workload.expiring() || ledger.read() >= read.position())
                && ledger.model().exists(read))) {
      throw ledger.stall("the cut " + read + " is not the end of a run of acknowledged writes");
    }
    Model model = ledger.model();
    var churn = new Churn(++nights, Math.round(share * 1e6) / 1e6, whole);
    List<Path> files =
        JsonLines.writeTable(
            workload,
            key -> {
              Map<String, String> row = model.row(key, read);
              if (row == null) {
                return null;
              }
              Map<String, String> before = changedOnly ? Map.copyOf(row) : null;
              workload.rebuild(key, row, churn);
              return row.equals(before) ? null : row;
            },
            folder,
            PARTS);
    ready = new Build(read, churn, files, changedOnly);
  }

  /** Waits until a cut would name the newest version. */
  public void awaitLive() {
    if (!Waits.until(patience, this::isNewestLive)) {
      throw ledger.stall("version " + ledger.version() + " did not go live");
    }
  }

  private boolean isNewestLive() {
    return Catalog.fromBytes(origins.call(Call.get("/v1/catalog").retryFor(patience))).live()
        == ledger.version();
  }

  /** Publishes the table that was last built, and returns once it is accepted. */
  public void publish(boolean oneWave) throws IOException {
    Build build = Objects.requireNonNull(ready, "a script must build before it publishes");
    ready = null;
    State read = build.read();
    var arguments = new ArrayList<>(List.of("publish", "--at", Long.toString(read.position())));
    arguments.addAll(List.of("--id", UUID.randomUUID().toString()));
    if (build.changedOnly()) {
      arguments.addAll(List.of("--changed-only", "--expired-by", "0"));
    }
    if (oneWave) {
      arguments.add("--one-wave");
    }
    build.files().forEach(file -> arguments.add(file.toString()));
    long started = Event.now();
    published(retried(arguments).get("version").asLong(), read, build.churn(), started);
    for (Path file : build.files()) {
      Files.delete(file);
    }
  }

  /** Records the next version, which others built from the cut of the empty log. */
  public void publishedElsewhere(Churn churn, long startedMicros) {
    long base = ledger.version();
    published(base + 1, new State(base, 0), churn, startedMicros);
  }

  private void published(long version, State read, Churn churn, long started) {
    long accepted = Event.now();
    List<Catalog.Transfer> transfers = transfers(version);
    ledger.built(
        new Built(
            accepted,
            started,
            version,
            read.version(),
            read.position(),
            churn.night(),
            Math.round(churn.share() * 1e6),
            churn.whole() ? 1 : 0,
            bytes(transfers, 0),
            read.version() == 0 ? 0 : bytes(transfers, read.version())));
    release(read.position());
  }

  /** Returns to the version before the newest, if there is one and the origins still can. */
  public void rollBack() {
    long to = ledger.version() - 1;
    if (to < 1) {
      return;
    }
    Call call = Call.post("/v1/rollback").query("to", to).retryFor(patience);
    long started = Event.now();
    try (var ticket = new Ticket(origins, call)) {
      JsonNode answer;
      do {
        answer = ticket.call(call);
      } while (!answer.has("version"));
      // The earlier table with every change since is what a build with no churn would give.
      ledger.built(
          new Built(
              Event.now(),
              started,
              answer.get("version").asLong(),
              to,
              ledger.cutOf(to),
              0,
              0,
              0,
              0,
              0));
    } catch (RefusedException e) {
      LOG.warn("the rollback to version {} was refused: {}", to, e.getMessage());
    }
  }

  private void release(long cut) {
    try {
      Ticket.once(origins, Call.of("DELETE", "/v1/cuts/" + cut).retryFor(patience));
    } catch (RefusedException _) {
      // An earlier attempt released it, and its answer was lost.
    }
  }

  private JsonNode retried(List<String> arguments) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      try {
        return target.command(arguments);
      } catch (IOException e) {
        if (System.nanoTime() - deadline > 0) {
          throw ledger.stall(arguments.getFirst() + " kept failing: " + e.getMessage());
        }
        LOG.warn("{} will be retried: {}", arguments.getFirst(), e.getMessage());
        Waits.sleep(Duration.ofMillis(500));
      }
    }
  }

  /**
   * For the report alone, so an origin that has not heard of the version yet costs only a figure.
   */
  private List<Catalog.Transfer> transfers(long number) {
    var transfers = new ArrayList<Catalog.Transfer>();
    try {
      Catalog.fromBytes(origins.call(Call.get("/v1/catalog")))
          .version(number)
          .ifPresent(version -> {
            Optional.ofNullable(version.chain())
                .map(VersionChain::snapshot)
                .ifPresent(transfers::add);
            transfers.addAll(version.deltas());
          });
    } catch (UnavailableException e) {
      LOG.warn("the size of version {} is not known: {}", number, e.getMessage());
    }
    return transfers;
  }

  private static long bytes(List<Catalog.Transfer> transfers, long base) {
    return transfers.stream()
        .filter(transfer -> transfer.base() == base)
        .mapToLong(Catalog.Transfer::bytes)
        .sum();
  }
}
