package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.io.Clock;
import io.tidemark.net.FileTrees;
import io.tidemark.replica.Replica;
import io.tidemark.replica.Staleness;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.SharedTables;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A host's shared file from one boot to the next, and a busy and an idle process that read it
 * through all the agent's lives, and all the tables of its name. They go by what the manual
 * promises to attached readers.
 */
final class AttachedReader implements AutoCloseable {
  private static final int SAMPLED_KEYS = 2;

  private static final long IDLE_NANOS = 20_000_000_000L;

  private SimSubscriber agent;
  private final Path file;
  private final AttachedTable table;
  private final AttachedTable idle;
  private long idleUntilNanos;
  private boolean served;
  private long version;
  private long position;
  private long freshAsOfNanos = Table.UNKNOWN;

  /** Whether the file's rows have been made to rot. */
  boolean mayDiverge;

  /** Whether they may be dropped for want of room. */
  boolean mayBeUnready;

  AttachedReader(SimSubscriber agent) {
    this.agent = agent;
    try {
      file = Files.createTempDirectory(Path.of("/dev/shm"), "tidemark-sim").resolve("table");
      table = new AttachedTable(file, agent.host.clock());
      idle = new AttachedTable(file, agent.host.clock());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Opens the table for the agent's next life. */
  Table openToWrite(TableSettings settings, Clock clock) {
    try {
      return SharedTables.open(file, agent.slice.groups().bits(), settings, clock, _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  TableView view() {
    return table.open(null);
  }

  TableView idleView() {
    return idle.open(null);
  }

  /** Called after every event, also while the agent is down. */
  void check() {
    if (!served && !Files.exists(file)) {
      require(!agent.subscription().replica().ready(), "SERVES: its agent is ready without it");
      return;
    }
    try (TableView view = view()) {
      if (view.version() != version
          || view.position() != position
          || view.freshAsOfNanos() != freshAsOfNanos) {
        inspect(view);
      }
      if (agent.fleet.sim().nanos() >= idleUntilNanos) {
        wakeIdleReader();
      }
    } catch (NotReadyException e) {
      require(false, "SERVES: " + e.getMessage());
    }
  }

  private void wakeIdleReader() {
    idleUntilNanos = agent.fleet.sim().nanos() + IDLE_NANOS;
    try (TableView view = idleView()) {
      require(
          agent.fleet.eras().stream().anyMatch(era -> shows(view, era.truth, Traffic.KEYS)),
          "RIGHT_ROWS: an idle reader wakes to others, at "
              + view.version()
              + "/"
              + view.position());
    }
  }

  /** Does what the agent's supervisor does, once it has closed a table that was dropped. */
  void drop() {
    try {
      SharedTables.drop(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try (TableView _ = view()) {
      require(false, "DROPPED: it still reads the table");
    } catch (NotReadyException _) {
      served = false;
    }
  }

  /** Goes on with the next table of the name. The idle reader wakes as soon as that is served. */
  void await(SimSubscriber next) {
    agent = next;
    version = 0;
    position = 0;
    freshAsOfNanos = Table.UNKNOWN;
    idleUntilNanos = 0;
    mayDiverge = false;
    mayBeUnready = false;
  }

  private void inspect(TableView view) {
    List<Era> all = agent.fleet.eras();
    int keys = view.version() == version ? SAMPLED_KEYS : Traffic.KEYS;
    List<Era> eras = all.stream().filter(era -> shows(view, era.truth, keys)).toList();
    require(
        !eras.isEmpty(),
        "RIGHT_ROWS: no history has them at " + view.version() + "/" + view.position());
    long reported = Staleness.of(view.surelyFreshAsOfNanos(), agent.host.clock()).nanos();
    long now = agent.fleet.sim().nanos();
    require(
        eras.stream().anyMatch(era -> reported >= era.truth.stalenessNanos(view.position(), now)),
        "HONEST_STALENESS: it reports " + reported + " ns");
    // Which history may follow which is checked at the agent.
    if (all.size() == 1) {
      Era era = all.getFirst();
      Replica replica = agent.subscription().replica();
      require(
          view.position() >= position && view.version() >= version,
          "NEVER_BACK: it is now at " + view.version() + "/" + view.position());
      require(
          replica.ready()
              || view.freshAsOfNanos() <= freshAsOfNanos
              || !era.isUndone(view.version(), replica.catalog()),
          "NOT_UNDONE: a new agent vouches for a version that was stopped or rolled back");
    }
    served = true;
    version = view.version();
    position = view.position();
    freshAsOfNanos = view.freshAsOfNanos();
  }

  private boolean shows(TableView view, Truth truth, int keys) {
    return truth.state(view.version(), view.position()) != null
        && IntStream.range(0, keys)
            .mapToObj(i -> Traffic.key((int) ((view.position() + i) % Traffic.KEYS)))
            .allMatch(key -> isRight(view, truth, key));
  }

  private boolean isRight(TableView view, Truth truth, String key) {
    try {
      return Optional.ofNullable(view.get(key.getBytes(UTF_8)))
          .map(row -> RowRules.of(row.tags()))
          .equals(truth.row(view.version(), key, view.position(), view.time()));
    } catch (NotHeldException e) {
      return agent.hasHeldASlice();
    } catch (DivergedException e) {
      require(mayDiverge, "SERVES: it says that it has diverged at " + key);
      return true;
    } catch (NotReadyException e) {
      require(mayBeUnready, "SERVES: it refuses to read " + key);
      return true;
    }
  }

  private void require(boolean holds, String broken) {
    if (!holds) {
      throw new AssertionError(
          "the reader attached to %s at %d/%d breaks %s"
              .formatted(agent.host, version, position, broken));
    }
  }

  /** As when the machine goes down. */
  @Override
  public void close() {
    table.close();
    try {
      FileTrees.delete(file.resolveSibling(""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
