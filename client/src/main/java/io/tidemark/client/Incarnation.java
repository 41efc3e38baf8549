package io.tidemark.client;

import static io.tidemark.core.Health.NONE;

import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.TableScope;
import io.tidemark.net.Address;
import io.tidemark.net.Fuse;
import io.tidemark.net.SystemClock;
import io.tidemark.net.Transport;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.Observer;
import io.tidemark.replica.Predecessor;
import io.tidemark.replica.Replica;
import io.tidemark.replica.Subscription;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.SharedTables;
import io.tidemark.store.Table;
import io.tidemark.stream.Directory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Subscription} on real sockets and a real disk, from its start to its first failure. That
 * leaves the disk as a killed process would, and the table at its last whole state.
 */
final class Incarnation {
  static final Health WITHOUT_TABLE =
      new Health(
          Health.State.LOADING, null, NONE, NONE, NONE, NONE, false, NONE, NONE, "closed", NONE);

  final SharedTransport.Generation generation;
  final TableScope scope;

  /** The table's writer. */
  final Loop loop;

  final Fuse fuse;
  final Transport transport;
  final Subscription subscription;
  final Replica replica;
  final Table table;

  /** The folder in which its table should be, but found no room. It is then never ready. */
  private final @Nullable SharedFolder fullFolder;

  private final Node self;
  private final @Nullable Status before;
  private volatile boolean hidden;

  /** Its shared file, once that has been left to the next life. */
  private volatile @Nullable AttachedTable handedOver;

  private @Nullable UUID handedLog;
  private boolean withdrawn;
  private boolean freed;

  /**
   * @param before whose counts it goes on from
   */
  Incarnation(
      FleetSubscriber.Options options,
      HeldTable.Options held,
      Directory directory,
      Disk disk,
      SharedTransport.Generation generation,
      Observer observer,
      @Nullable Status before,
      @Nullable Predecessor former)
      throws IOException {
    this.generation = generation;
    this.fuse = generation.shared ? generation.fuse.branch() : generation.fuse;
    this.before = before;
    transport = generation.transport;
    TableScope opened = null;
    try {
      scope = opened = transport.tables().open(held.name());
      if (generation.shared) {
        scope.failAlone(fuse::blow);
      }
      Env stream = scope.env(transport.streamEnv());
      loop = stream.loop();
      self =
          new Node(
              options.name(),
              Role.SUBSCRIBER,
              options.region(),
              options.zone(),
              Address.parse(transport.address()).advertised(options.advertise()).toString(),
              options.statusUrl(),
              held.slice());
      subscription =
          new Subscription(
              stream,
              scope.env(transport.bulkEnv()),
              scope.folderIn(disk),
              self,
              directory,
              held.settings(),
              observer,
              former);
    } catch (IOException | RuntimeException | Error e) {
      if (generation.shared && opened != null && !(e instanceof Error)) {
        var _ = opened.close();
      } else {
        generation.fuse.blow(e);
        generation.close();
      }
      throw e;
    }
    replica = subscription.replica();
    table = replica.table();
    fullFolder = table.bookmark() == null ? options.share() : null;
    hidden = fullFolder != null;
  }

  /** Whether its table has no shared file, and the next life's could have one. */
  boolean hasFoundRoom() {
    return fullFolder != null && fullFolder.hasRoomForFile();
  }

  /** Once its fuse is blown: ends its tasks and links. */
  void halt() {
    if (generation.fuse.isBlown()) {
      generation.close();
    } else {
      var _ = scope.close();
    }
  }

  boolean loopsHaveEnded() {
    return (generation.shared && scope.loopsHaveEnded()) || transport.loopsHaveEnded();
  }

  /** Says whether its workers have ended too, without keeping the table's heap. */
  BooleanSupplier endOfWorkers() {
    Transport shared = transport;
    CompletableFuture<Void> own =
        generation.fuse.isBlown() ? new CompletableFuture<>() : scope.close();
    return () -> own.isDone() || shared.hasEnded();
  }

  boolean isReady() {
    AttachedTable file = handedOver;
    return !hidden
        && replica.ready()
        && (file == null || AttachedHealth.of(file, null).answersReads());
  }

  /** From now on it is not ready. */
  void hide() {
    hidden = true;
  }

  synchronized Health health() {
    AttachedTable file = handedOver;
    if (file != null && !hidden) {
      return AttachedHealth.of(file, handedLog).health();
    }
    Health health = withdrawn ? WITHOUT_TABLE : subscription.health();
    return fullFolder == null
        ? health
        : health.failed("the tmpfs of " + fullFolder.path() + " has no room for its file");
  }

  Status status() {
    return status(UnaryOperator.identity());
  }

  /** With its health amended. */
  synchronized Status status(UnaryOperator<Health> amend) {
    Health health = health();
    Replica.Counts counts = replica.counts();
    var bulk = subscription.bulk();
    return new Status(
        self,
        isReady() && !replica.draining(),
        amend.apply(health).of(scope.name()),
        fuse.isBlown() ? null : replica.upstream(),
        counts.snapshotLoads() + (before == null ? 0 : before.snapshotLoads()),
        counts.repairs() + (before == null ? 0 : before.repairs()),
        counts.anomalies() + (before == null ? 0 : before.anomalies()),
        withdrawn ? 0 : replica.rows(),
        withdrawn ? 0 : counts.rowBytes(),
        withdrawn ? 0 : counts.memoryBytes(),
        bulk.bytesSent() + (before == null ? 0 : before.bulkBytesSent()),
        bulk.bytesReceived() + (before == null ? 0 : before.bulkBytesReceived()),
        bulk.bytesReceived(Role.SUBSCRIBER) + (before == null ? 0 : before.bulkBytesFromPeers()),
        replica.policy(),
        replica.features());
  }

  /**
   * Once its loops have ended: has new views read its shared file as other processes do, and closes
   * its table, so that the next life can take that file over.
   *
   * @param patient whether to leave the table open, and say false, while it has views
   */
  synchronized boolean handOver(Path file, boolean patient) {
    if (handedOver == null && isReady()) {
      handedLog = health().logId();
      try {
        handedOver = SharedTables.attach(table, file, SystemClock.INSTANCE);
      } catch (IOException _) {
        hide(); // The next life cannot use that file either.
      }
    }
    withdrawn = true;
    if (!freed && table.withdraw() && patient) {
      return false;
    }
    closeTable();
    return true;
  }

  /** Null unless views are to read the file that it has handed over. */
  @Nullable AttachedTable handedOver() {
    return handedOver;
  }

  /** Once its loops have ended: lets no more views open, and says whether any is left. */
  synchronized boolean withdraw() {
    hide();
    withdrawn = true;
    return (!freed && table.withdraw()) || handedOver != null;
  }

  /** Once its loops have ended: pins the state that it stopped at. */
  synchronized ExactState captureStopped() {
    return replica.captureStopped();
  }

  /** Once its loops have ended. */
  synchronized boolean isScanned() {
    return table.isScanned();
  }

  /** Once its loops have ended: gives the table's memory back. Its readers expire. */
  synchronized void free() {
    withdraw();
    Optional.ofNullable(handedOver).ifPresent(AttachedTable::close);
    closeTable();
  }

  private void closeTable() {
    if (!freed) {
      table.close();
      freed = true;
    }
  }
}
