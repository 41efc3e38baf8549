package io.tidemark.replica;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.file.LeftState;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Follower;
import io.tidemark.stream.StreamSettings;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A whole subscriber, short of real sockets: what the library and the simulator both run. */
public final class Subscription {
  /**
   * The settings of each part.
   *
   * @param stagingAccount what background work has spent; a host's tables share one
   * @param tables makes the table, or takes over a shared one
   */
  public record Settings(
      TableSettings table,
      BulkSettings bulk,
      StreamSettings stream,
      ReplicaSettings replica,
      StagingAccount stagingAccount,
      BiFunction<TableSettings, Clock, Table> tables) {
    public Settings(
        TableSettings table, BulkSettings bulk, StreamSettings stream, ReplicaSettings replica) {
      this(table, bulk, stream, replica, new StagingAccount(1), Table::new);
    }
  }

  static final String CHUNKS = "chunks";

  private final Bulk bulk;
  private final Follower follower;
  private final Replica replica;
  private final Target.ByRollout target;
  private final @Nullable Succession succession;

  /** Starts the first one of a process. */
  public Subscription(
      Env streamEnv,
      Env bulkEnv,
      Disk disk,
      Node self,
      Directory directory,
      Settings settings,
      Observer observer) {
    this(streamEnv, bulkEnv, disk, self, directory, settings, observer, null);
  }

  /** Starts it. The stream's loop becomes the table's writer. */
  public Subscription(
      Env streamEnv,
      Env bulkEnv,
      Disk disk,
      Node self,
      Directory directory,
      Settings settings,
      Observer observer,
      @Nullable Predecessor former) {

    var budget = new Pacer(streamEnv, settings.replica().stagingCores(), settings.stagingAccount());
    var errands = new Errands();
    Env env = errands.counted(streamEnv);
    bulk =
        new Bulk(
            budget.paced(errands.counted(bulkEnv)), disk.folder(CHUNKS), self, settings.bulk());
    follower = new Follower(env, disk.folder("log"), self, directory, bulk, settings.stream());
    Table table = settings.tables().apply(settings.table(), streamEnv.clock());
    try {
      table.holdGroups(self.slice().groups());
      target = new Target.ByRollout(self.name(), former, Displaced.by(table));
      replica =
          Replica.subscribing(
              env,
              follower,
              bulk,
              table,
              disk,
              target,
              settings.replica(),
              budget,
              errands,
              observer);
    } catch (RuntimeException | Error e) {
      table.close();
      throw e;
    }
    succession = former == null ? null : new Succession(former, replica.parts(), target);
    report(this::health);
  }

  /** Sets what the origins are told, which is its own health at first. */
  public void report(Supplier<Health> health) {
    follower.report(health);
  }

  /** Null if it has no predecessor. */
  public @Nullable Succession succession() {
    return succession;
  }

  /** The replica's health, with the problems of the other parts. */
  public Health health() {
    Health own = replica.health();
    Displaced displaced = target.displaced();
    Catalog catalog = follower.catalog();
    if (displaced != null && catalog != null) {
      if (own.logId() == null && displaced.awaitsAdoption(catalog, target)) {
        own = own.with(Problem.Kind.TABLE.of(Reasons.FOREIGN_FILE));
      } else if (!replica.ready() && target.takesReadersBack(catalog, target.wanted(catalog))) {
        own =
            own.with(
                Problem.Kind.TABLE.of(
                    "its readers have version %d, so it starts on no earlier one"
                        .formatted(displaced.version())));
      }
    }
    return own.with(Problem.Kind.DISK.of(bulk.problem())).with(follower.problems());
  }

  /** When its state was last known to be of the origins' history, if not yet their head. */
  public long followedOriginsAtNanos() {
    return replica.parts().served().followedOriginsAtNanos();
  }

  /** The log of a shared file that it could not take over; null if there was none. */
  public @Nullable UUID displacedLog() {
    Displaced displaced = target.displaced();
    return displaced == null ? null : displaced.logId();
  }

  /** Whether a table's folder has a checkpoint that is past a shared file's state. Blocks. */
  public static boolean hasPassed(Disk disk, LeftState left) {
    return Checkpoints.hasPassed(disk, left);
  }

  public Replica replica() {
    return replica;
  }

  public Bulk bulk() {
    return bulk;
  }

  /** Leaves the fleet's count, but stays current. */
  public CompletableFuture<Void> announceLeaving() {
    return CompletableFuture.allOf(follower.announceLeaving(), replica.noteServed());
  }

  /** Leaves the fleet's count, and stops. */
  public CompletableFuture<Void> leave() {
    return CompletableFuture.allOf(follower.leave(), replica.noteServed())
        .thenCompose(_ -> replica.close())
        .whenComplete((_, _) -> bulk.close());
  }
}
