package io.tidemark.origin.member;

import io.tidemark.consensus.journal.Journal;
import io.tidemark.core.Failures;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.RaftGroup;
import io.tidemark.origin.control.Rollbacks;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.directory.TableDirectory;
import io.tidemark.origin.fleet.OriginHealth;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an {@link Origin} running for each table in the directory, and deletes the folders of those
 * that are gone. The public methods are safe on any thread.
 */
public final class NamedTables implements RaftGroup.Keeper {
  private static final Logger LOG = LoggerFactory.getLogger(NamedTables.class);
  private static final Pattern FOLDER =
      Pattern.compile(".+\\.[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Duration RENEW_EVERY = Duration.ofSeconds(20);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration OPEN_WITHIN = Duration.ofSeconds(10);
  private static final String OPENING = "its folder to open";
  private static final Duration STOP_WITHIN = Duration.ofSeconds(3);

  /** What the process around the origin does for each table. */
  public interface Host {
    TableScope open(TableName table);

    Origin.Loops loops(TableScope scope);

    /** Adds its own parts to a table that has yet to start. It may block. */
    Service serve(TableDefinition table, Origin origin) throws IOException;
  }

  /** The host's parts of one table. {@code stop} may block. */
  public record Service(Rollbacks rollbacks, Runnable stop) {}

  private record Running(TableDefinition table, TableScope scope, Origin origin, Service service) {}

  private final Origin first;
  private final Env env;
  private final Executor threads;
  private final Disk disk;
  private final Disk journal;
  private final Host host;
  private final boolean foundFolders;
  private final Map<TableName, Running> running = new ConcurrentSkipListMap<>();
  private final Map<TableDefinition, String> problems = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private volatile boolean wasReady;

  /** Those whose tasks may still use their folders. */
  private final Set<TableDefinition> inUse = ConcurrentHashMap.newKeySet();

  // For one chore alone.
  private List<UUID> droppedSeen = List.of();
  private int renewalsLeft;

  // On the loop.
  private final Map<TableName, CompletableFuture<?>> changing = new TreeMap<>();
  private boolean closed;

  /** To be made before the default table starts. {@code disk} is the node's own folder. */
  public NamedTables(Origin defaultTable, Disk disk, Host host) {
    this.first = defaultTable;
    this.disk = disk.folder(TableName.FOLDER);
    journal = Origin.journalIn(disk);
    this.host = host;
    foundFolders = holdsTables(this.disk);
    env = first.loops().control();
    threads = first.loops().threads();
    first.consensus().group().keptBy(this);
    first.alsoJudgeMembersBy(this::trouble, this::unopened);
    first.chores().every(RETRY, "delete a dropped table", this::sweep);
    first
        .chores()
        .every(RENEW_EVERY, "clear a dropped table from Raft's files", this::renewJournal);
  }

  /** A table's folder inside {@link TableName#FOLDER}. Another of the same name has another. */
  public static String folderOf(TableDefinition table) {
    return folderOf(table.name(), table.logId());
  }

  public static String folderOf(TableName name, UUID logId) {
    return name + "." + logId;
  }

  /** The log whose folder this is; empty if it is none's. */
  public static Optional<UUID> logOf(String folder) {
    return Optional.of(folder)
        .filter(FOLDER.asMatchPredicate())
        .map(name -> UUID.fromString(name.substring(name.lastIndexOf('.') + 1)));
  }

  private static boolean holdsTables(Disk disk) {
    try {
      return disk.folders().stream().anyMatch(FOLDER.asMatchPredicate());
    } catch (IOException unreadable) {
      // Each table reports that as it opens.
      return false;
    }
  }

  @Override
  public boolean foundFolders() {
    return foundFolders;
  }

  private TableDirectory directory() {
    return first.consensus().group().directory();
  }

  /** The table, if it is in the directory and open. */
  public Optional<Origin> get(TableName name) {
    return name.isDefault() ? Optional.of(first) : directory().get(name).flatMap(this::get);
  }

  private Optional<Origin> get(TableDefinition table) {
    return Optional.ofNullable(running.get(table.name()))
        .filter(open -> open.table.equals(table))
        .map(Running::origin);
  }

  /**
   * What the named tables wait for. Once all have been ready it stays null, or each creation would
   * take every origin out of service.
   */
  public @Nullable String whyNotReady() {
    if (wasReady) {
      return null;
    }
    boolean knowsAll = first.consensus().caughtUp();
    String reason = firstTrouble(this::awaitedBy);
    if (reason == null && knowsAll) {
      wasReady = true;
    }
    return reason;
  }

  /** The size of their logs on disk. */
  public long logBytes() {
    return running.values().stream().mapToLong(open -> open.origin.feed().bytes()).sum();
  }

  /** The tables that have failed to open or are overdue, and what each waits for. */
  private Map<String, String> unopened() {
    var unopened = new TreeMap<String, String>();
    problems.forEach((table, problem) -> {
      if (get(table).isEmpty()) {
        unopened.put(table.name().value(), problem);
      }
    });
    return unopened;
  }

  /** Why a member, as this one hears it, does not have every named table whole; or null. */
  private @Nullable String trouble(String member) {
    OriginHealth standing = first.peers().standing(member);
    Map<String, String> unopened = standing == null ? Map.of() : standing.unopened();
    return firstTrouble(table -> {
      String awaited = unopened.get(table.name().value());
      if (awaited != null) {
        return "it waits for " + awaited;
      }
      return get(table).isEmpty()
          ? "the origin that was asked cannot tell"
          : troubleIn(table, member);
    });
  }

  /** Null also if the table is not open here. */
  private @Nullable String troubleIn(TableDefinition table, String member) {
    return get(table)
        .map(origin -> origin.memberChanges().trouble(origin.peers().standing(member)))
        .orElse(null);
  }

  /** One that is no worse off in any table, or two tables could pass the lead back and forth. */
  private boolean mayLead(String member) {
    return first.isReady(member) && firstTrouble(table -> troubleIn(table, member)) == null;
  }

  private @Nullable String awaitedBy(TableDefinition table) {
    Origin origin = get(table).orElse(null);
    return origin == null ? problems.getOrDefault(table, OPENING) : origin.member().whyNotReady();
  }

  private @Nullable String firstTrouble(Function<TableDefinition, @Nullable String> test) {
    for (TableDefinition table : directory().tables()) {
      String trouble = test.apply(table);
      if (trouble != null) {
        return "%s (table %s)".formatted(trouble, table.name());
      }
    }
    return null;
  }

  @Override
  public void onDirectory(TableDirectory directory) {
    env.loop().execute(this::reconcile);
  }

  private void reconcile() {
    List<TableDefinition> wanted = closed ? List.of() : directory().tables();
    problems.keySet().retainAll(wanted);
    for (Running open : running.values()) {
      if (!wanted.contains(open.table)) {
        change(open.table.name(), () -> stop(open));
      }
    }
    for (TableDefinition table : wanted) {
      if (!running.containsKey(table.name())) {
        change(table.name(), () -> start(table));
      }
    }
  }

  /** One change of a name at a time. */
  private void change(TableName name, Supplier<CompletableFuture<?>> step) {
    if (!changing.containsKey(name)) {
      changing.put(
          name,
          step.get()
              .handleAsync(
                  (_, _) -> {
                    changing.remove(name);
                    reconcile();
                    return name;
                  },
                  env.loop()));
    }
  }

  private CompletableFuture<?> start(TableDefinition table) {
    TableScope scope = host.open(table.name());
    Origin.Loops loops = host.loops(scope);
    loops.stream().network().belongTo(table.logId());
    env.loop()
        .schedule(
            OPEN_WITHIN,
            () -> {
              if (get(table).isEmpty() && directory().tables().contains(table)) {
                problems.putIfAbsent(table, OPENING);
              }
            });
    return CompletableFuture.completedFuture(table)
        .thenRunAsync(() -> open(table, scope, loops), threads)
        .exceptionallyCompose(failure -> {
          String problem = OPENING + ": " + Failures.describe(failure);
          if (!(Failures.cause(failure) instanceof IOException
              || Failures.cause(failure) instanceof UncheckedIOException)) {
            failed.completeExceptionally(failure);
          } else if (!problem.equals(problems.put(table, problem))) {
            LOG.warn("The table {} waits for {}", table.name(), problem);
          }
          scope.close();
          return env.after(RETRY);
        });
  }

  private void open(TableDefinition table, TableScope scope, Origin.Loops loops) {
    try {
      var origin =
          new Origin(
              loops,
              scope.own(disk.folder(folderOf(table))),
              first.settings(),
              new ArrayDeque<>(),
              first.consensus().group(),
              table.number(),
              table.placed());
      Service service = host.serve(table, origin);
      origin.chores().failed().whenComplete((_, failure) -> failed.completeExceptionally(failure));
      origin.drained().join(first.drained());
      origin.start(service.rollbacks, this::mayLead);
      inUse.add(table);
      running.put(table.name(), new Running(table, scope, origin, service));
      problems.remove(table);
      LOG.info("table {}: closed -> open, with log {}", table.name(), table.logId());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<?> stop(Running open) {
    running.remove(open.table.name());
    open.origin.drained().leave();
    if (!closed) {
      LOG.info("table {}: open -> dropped", open.table.name());
    }
    CompletableFuture<?> parts =
        CompletableFuture.completedFuture(open)
            .thenRunAsync(open.service.stop, threads)
            .handle((_, _) -> open.origin)
            .thenCompose(Origin::stop)
            // Bulk has been told to close, and does so on its loop.
            .whenCompleteAsync((_, _) -> {}, open.origin.loops().bulk().loop());
    return CompletableFuture.anyOf(parts, env.after(STOP_WITHIN))
        .whenComplete((_, _) -> open.scope.close().thenRun(() -> inUse.remove(open.table)));
  }

  /**
   * A member that is behind does not know of every table, and deletes only those that were dropped.
   */
  private void sweep() throws IOException {
    List<String> found =
        first.consensus().caughtUp()
            ? disk.folders()
            : disk.folders().stream().filter(this::isOfDroppedTable).toList();
    Set<String> kept =
        Stream.concat(directory().tables().stream(), inUse.stream())
            .map(NamedTables::folderOf)
            .collect(Collectors.toSet());
    for (String folder : found) {
      if (!kept.contains(folder) && FOLDER.matcher(folder).matches()) {
        disk.deleteFolder(folder);
      }
    }
  }

  private boolean isOfDroppedTable(String folder) {
    return logOf(folder).filter(directory().dropped()::contains).isPresent();
  }

  private void renewJournal() throws IOException {
    if (!droppedSeen.equals(directory().dropped())) {
      droppedSeen = directory().dropped();
      renewalsLeft = Consensus.RENEWALS_TO_FORGET;
    }
    if (renewalsLeft > 0 && first.consensus().caughtUp()) {
      Journal.discardDamaged(journal);
      renewalsLeft--;
      first.consensus().renewJournal();
    }
  }

  /** Fails if the process should exit. Never completes otherwise. */
  public CompletableFuture<?> failed() {
    return failed;
  }

  /** Stops them all, and deletes nothing. */
  public CompletableFuture<?> close() {
    return CompletableFuture.completedFuture(this)
        .thenComposeAsync(
            _ -> {
              closed = true;
              reconcile();
              return CompletableFuture.allOf(
                  changing.values().toArray(CompletableFuture<?>[]::new));
            },
            env.loop());
  }
}
