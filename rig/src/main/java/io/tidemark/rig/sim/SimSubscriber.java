package io.tidemark.rig.sim;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.replica.Observer;
import io.tidemark.replica.ReplicaSettings;
import io.tidemark.replica.StagingAccount;
import io.tidemark.replica.Subscription;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The production subscriber on a simulated host, with a {@link Reader} beside it. */
final class SimSubscriber extends Member {
  static final long CHECKPOINT_AFTER_BYTES = 40_000;

  /** Reaches checkpoints, reloads and passes of the log within seconds. */
  private static final ReplicaSettings REPLICA =
      new ReplicaSettings(
          Duration.ofSeconds(5),
          Duration.ofSeconds(30),
          0.5,
          16L << 20,
          CHECKPOINT_AFTER_BYTES,
          256L << 20,
          Duration.ofSeconds(2),
          8);

  /** What its next process starts with. */
  TableSettings table = new TableSettings(1L << 30, Duration.ofSeconds(10));

  Duration drainNotice = REPLICA.drainNotice();
  Duration behindAfter = REPLICA.behindAfter();
  Observer observer = Observer.NONE;
  Slice slice = Slice.WHOLE;

  /** Whether its first process, and every second or so after that, draws another slice. */
  boolean drawsSlices;

  /** Whether it is an agent, each of whose processes takes the table over from the last. */
  boolean shares;

  /** Whether every fourth start of an agent or so follows a reboot. */
  boolean drawsReboots;

  /** Whether each of its processes has a watcher. */
  boolean watched;

  private @Nullable SimWatcher watcher;
  private @Nullable AttachedReader attached;
  private @Nullable Subscription subscription;
  private @Nullable Reader reader;
  private final Set<Slice> everHeld = new HashSet<>();
  private final Verdicts verdicts = new Verdicts();

  /** The readers of its host's dropped tables, which wait for the next of each name. */
  private final Map<TableName, AttachedReader> waiting;

  SimSubscriber(Fleet fleet, int number, String zone) {
    super(fleet, Role.SUBSCRIBER, number, zone);
    waiting = new HashMap<>();
  }

  SimSubscriber(Fleet fleet, SimSubscriber original) {
    super(fleet, original);
    waiting = original.waiting;
    drawsSlices = original.drawsSlices;
    shares = original.shares;
    watched = original.watched;
    drawsReboots = original.drawsReboots;
  }

  @Override
  void boot() {
    RandomGenerator random = fleet.sim().random();
    if (!shares || (drawsReboots && random.nextInt(4) == 0)) {
      freeMemory();
    } else {
      closeTable();
    }
    if (shares && attached == null) {
      attached =
          Objects.requireNonNullElseGet(
              waiting.remove(fleet.table()), () -> new AttachedReader(this));
      attached.await(this);
    }
    if (drawsSlices && (subscription == null || random.nextBoolean())) {
      int count = random.nextInt(8) == 0 ? random.nextInt(1, 65) : random.nextInt(1, 5);
      slice = new Slice(random.nextInt(count), count);
    }
    TableScope scope = openScope();
    Env env = scope.env(host.env());
    var settings =
        new Subscription.Settings(
            table,
            BulkSettings.defaults(),
            fleet.streamSettings(),
            REPLICA.withDrainNotice(drainNotice).withBehindAfter(behindAfter),
            new StagingAccount(1),
            attached == null ? Table::new : attached::openToWrite);
    Observer noted =
        verdicts.noting(
            observer, () -> Objects.requireNonNull(subscription().replica().catalog()).logId());
    subscription =
        new Subscription(
            env,
            scope.env(host.env()),
            disk(),
            node.holding(slice),
            fleet.directory(this, env),
            settings,
            noted);
    reader = new Reader(fleet, host, subscription.replica(), slice, verdicts);
    everHeld.add(slice);
    reader.gainsGroups = everHeld.size() > 1;
    reader.everSpoiled = attached != null && attached.mayDiverge;
    watcher =
        watched
            ? new SimWatcher(host, subscription.replica(), env.loop(), random.nextLong())
            : null;
  }

  /** Holds its readers to the invariants. Called after every event. */
  void check() {
    if (reader != null && host.isUp()) {
      reader.check();
    }
    if (watcher != null && host.isUp()) {
      watcher.check(fleet.sim().nanos());
    }
    if (reader != null && attached != null) {
      attached.mayDiverge |= reader.wasSpoiled();
      attached.check();
    }
  }

  boolean watcherIsLevel() {
    return watcher == null || !host.isUp() || watcher.catchUp();
  }

  AttachedReader attached() {
    return Objects.requireNonNull(attached);
  }

  boolean hasHeldASlice() {
    return !Set.of(Slice.WHOLE).containsAll(everHeld);
  }

  @Override
  void onRetired() {
    if (attached != null) {
      closeTable();
      attached.drop();
      waiting.put(fleet.table(), attached);
      attached = null;
    }
  }

  @Override
  void freeMemory() {
    closeTable();
    if (fleet.table().isDefault()) {
      waiting.values().forEach(AttachedReader::close);
      waiting.clear();
    }
    if (attached != null) {
      attached.close();
      attached = null;
    }
  }

  private void closeTable() {
    if (subscription != null) {
      subscription.replica().table().close();
    }
  }

  /** The reader of the running process; null while there is none. */
  @Nullable Reader reader() {
    return host.isUp() ? reader : null;
  }

  Subscription subscription() {
    return Objects.requireNonNull(subscription);
  }

  @Nullable Health health() {
    return subscription == null || !host.isUp() ? null : subscription.health();
  }
}
