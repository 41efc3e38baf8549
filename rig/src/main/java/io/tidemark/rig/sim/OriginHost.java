package io.tidemark.rig.sim;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.consensus.journal.Journal;
import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.consensus.raft.RemovedException;
import io.tidemark.consensus.raft.Snapshot;
import io.tidemark.consensus.raft.Stored;
import io.tidemark.core.Failures;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.ConsensusOptions;
import io.tidemark.origin.control.Rollbacks;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.member.Origin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The production origin on a simulated host. */
final class OriginHost extends Member {
  /** A Raft snapshot every few seconds. */
  private static final long SNAPSHOT_BYTES = 256 << 10;

  private static final long RESERVE_BYTES = 1 << 20;

  /** One process. Its {@code env} is for what would come over HTTP. */
  record Incarnation(Origin origin, Env env) {}

  /** Whether its next process is told to join, in place of the founders' names. */
  boolean joins;

  /** Whether the operator has asked for its removal. */
  boolean leaving;

  private @Nullable Incarnation life;
  private @Nullable OutlivingLoop tablesLoop;
  private @Nullable Throwable failure;

  OriginHost(Fleet fleet, int number, String zone) {
    super(fleet, Role.ORIGIN, number, zone);
  }

  OriginHost(Fleet fleet, OriginHost original) {
    super(fleet, original);
  }

  @Override
  void boot() {
    freeMemory();
    if (!fleet.table().isDefault()) {
      // It opens once the log says so.
      return;
    }
    Env env = host.env();
    tablesLoop = new OutlivingLoop(env.loop());
    var loops =
        new Origin.Loops(
            host.env(),
            host.env(),
            new Env(env.clock(), tablesLoop, env.workers(), env.network(), env.random()),
            host.env(),
            new Consensus.Loops(host.env(), host.env(), env.loop()),
            env.workers());
    var settings =
        new Origin.Settings(
            options(), fleet.controlSettings(), BulkSettings.defaults(), fleet.streamSettings());
    Origin origin;
    try {
      origin = new Origin(loops, host.disk(), settings, new ArrayDeque<>());
    } catch (IOException e) {
      exitAndRestart();
      return;
    }
    var born = new Incarnation(origin, env);
    life = born;
    origin
        .failed()
        .whenComplete((_, cause) -> {
          if (leaving && Failures.cause(cause) instanceof RemovedException) {
            env.loop().execute(host::kill);
          } else {
            failure = cause;
          }
        });
    if (joins) {
      origin.consensus().membership().mayJoin(fleet.truth().logId());
    }
    fleet
        .tables()
        .ifPresent(operator ->
            new NamedTables(origin, host.disk(), new TableHost(operator, loops, env))
                .failed()
                .whenComplete((_, cause) -> failure = cause));
    origin.start(rollbacks(born));
  }

  private Rollbacks rollbacks(Incarnation of) {
    return new Rollbacks(
        of.origin.state(), (number, terms, _) -> fleet.pipeline().rollBack(of, number, terms));
  }

  /** Gives each named table, as it opens, to this host's twin in that table's fleet. */
  private final class TableHost implements NamedTables.Host {
    private final TableOperator operator;
    private final Origin.Loops node;
    private final Env env;
    private final Map<TableName, OutlivingLoop> tablesLoops = new HashMap<>();

    TableHost(TableOperator operator, Origin.Loops node, Env env) {
      this.operator = operator;
      this.node = node;
      this.env = env;
    }

    @Override
    public TableScope open(TableName table) {
      return OriginHost.this.open(table);
    }

    @Override
    public Origin.Loops loops(TableScope scope) {
      Origin.Loops own = node.in(scope);
      Env plain = scope.env(env);
      var loop = new OutlivingLoop(plain.loop());
      tablesLoops.put(scope.name(), loop);
      var tables = new Env(plain.clock(), loop, plain.workers(), plain.network(), plain.random());
      return new Origin.Loops(
          own.stream(), own.bulk(), tables, own.control(), own.consensus(), own.threads());
    }

    @Override
    public NamedTables.Service serve(TableDefinition table, Origin origin) {
      OriginHost twin = operator.fleetOf(table).twinOf(OriginHost.this);
      var born = new Incarnation(origin, env);
      twin.life = born;
      twin.tablesLoop = tablesLoops.get(table.name());
      return new NamedTables.Service(twin.rollbacks(born), () -> {});
    }
  }

  /** An origin that cannot open its log exits, and its supervisor starts it again. */
  private void exitAndRestart() {
    host.kill();
    fleet
        .sim()
        .schedule(
            Duration.ofSeconds(1),
            () -> {
              if (!host.isUp()) {
                start();
              }
            });
  }

  private ConsensusOptions options() {
    return new ConsensusOptions(
        node,
        joins || fleet.founders().size() == 1 ? Map.of() : fleet.founders(),
        joins,
        Set.of(),
        ConsensusOptions.DEFAULT_MAX_WRITERS,
        RESERVE_BYTES,
        SNAPSHOT_BYTES);
  }

  /** Puts back, on an empty disk, what it held just after this log was formed. */
  void restoreFirstDay(UUID logId) {
    var first =
        new Stored(
            new Ballot(logId, 1, null),
            Snapshot.NONE,
            EntryId.NONE,
            List.of(new LogEntry(1, new byte[0])));
    try {
      Journal.create(Origin.journalIn(host.disk()), options().raft(), first, fleet.sim().random());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Null while it is down. */
  @Nullable Incarnation life() {
    if (failure != null) {
      throw new AssertionError("GOES_ON: %s would exit: %s".formatted(host, failure), failure);
    }
    return host.isUp() ? life : null;
  }

  /** Whether it would answer a request. */
  boolean serves() {
    return running() && life != null && life.origin.member().whyNotReady() == null;
  }

  /** Hands it a request, which waits while it is frozen and is lost if it dies first. */
  void ask(Consumer<Origin> request) {
    Incarnation now = life();
    if (now != null) {
      now.env.loop().execute(() -> request.accept(now.origin));
    }
  }

  @Override
  void freeMemory() {
    if (life != null) {
      Objects.requireNonNull(tablesLoop).outlive(life.origin.rows()::close);
      life = null;
    }
  }
}
