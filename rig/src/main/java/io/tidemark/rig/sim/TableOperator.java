package io.tidemark.rig.sim;

import io.tidemark.core.TableName;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.directory.DirectoryCommand;
import io.tidemark.origin.directory.RateLimits;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.member.Origin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates and drops tables, under two names that it uses again and again. It repeats a command at
 * any origin until one confirms it, so late copies abound.
 */
final class TableOperator {
  private static final List<TableName> NAMES = List.of(new TableName("ids"), new TableName("ads"));

  private final Fleet cluster;
  private final Consumer<String> story;
  private final Map<TableName, Fleet> byName = new TreeMap<>();
  private final Map<UUID, Fleet> byLog = new LinkedHashMap<>();
  private final Set<TableName> changing = new HashSet<>();
  private final List<Fleet> ever = new ArrayList<>();

  /** If set, tables start on the origins, and move to table servers after about this long. */
  @Nullable Duration placesAfter;

  TableOperator(Fleet cluster, Consumer<String> story) {
    this.cluster = cluster;
    this.story = story;
  }

  /** The fleets of the tables that it has not dropped. */
  List<Fleet> fleets() {
    byName.values().forEach(fleet -> fleet.followMembersOf(cluster));
    return List.copyOf(byName.values());
  }

  void beginAny() {
    var random = cluster.sim().random();
    TableName name = NAMES.get(random.nextInt(NAMES.size()));
    Fleet held = byName.get(name);
    if (held == null) {
      create(name);
    } else if (!changing.contains(name) && random.nextInt(5) == 0) {
      drop(held);
    }
  }

  Fleet create(TableName name) {
    var fleet = new Fleet(cluster, name, name + "-" + ever.size());
    ever.add(fleet);
    byName.put(name, fleet);
    fleet.start();
    define(fleet, new UUID(0, ever.size()));
    return fleet;
  }

  /** Gives a table a new log, on origins that have lost their disks. Its hosts keep the old one. */
  void createAgain(Fleet fleet) {
    byLog.remove(logOf(fleet));
    fleet.begin(new Era(fleet));
    define(fleet, new UUID(fleet.eras().size(), ever.indexOf(fleet)));
  }

  private void define(Fleet fleet, UUID request) {
    var command =
        new DirectoryCommand.Create(
            request,
            fleet.table(),
            true,
            false,
            RateLimits.NONE,
            !fleet.servers().isEmpty() && placesAfter == null);
    begin("create", fleet, command, () -> {});
    if (placesAfter != null) {
      cluster.sim().schedule(placesAfter, () -> place(fleet));
    }
  }

  /** Again and again, as the origins may be away, or go back. */
  private void place(Fleet fleet) {
    if (fleet.equals(byName.get(fleet.table()))) {
      fleet.command(new Command.Place(Placement.NONE.in(Placement.Phase.COPYING), List.of()));
      cluster.sim().schedule(Duration.ofSeconds(1), () -> place(fleet));
    }
  }

  void drop(Fleet fleet) {
    begin(
        "drop",
        fleet,
        new DirectoryCommand.Drop(logOf(fleet)),
        () -> {
          byName.remove(fleet.table());
          fleet.writing(false);
          fleet.members().forEach(Member::retire);
        });
  }

  private UUID logOf(Fleet fleet) {
    return byLog.entrySet().stream()
        .filter(each -> each.getValue().equals(fleet))
        .findFirst()
        .orElseThrow(() -> new AssertionError("TABLE_KEPT: no origin has " + fleet.label()))
        .getKey();
  }

  private void begin(String what, Fleet fleet, DirectoryCommand command, Runnable then) {
    story.accept("table %s %s".formatted(what, fleet.label()));
    changing.add(fleet.table());
    var confirmed = new CompletableFuture<Origin>();
    confirmed.thenAccept(by ->
        cluster
            .sim()
            .schedule(
                Duration.ZERO,
                () -> {
                  by.consensus().group().directory().tables().forEach(this::fleetOf);
                  changing.remove(fleet.table());
                  then.run();
                }));
    pursue(command, confirmed);
  }

  private void pursue(DirectoryCommand command, CompletableFuture<Origin> confirmed) {
    if (!confirmed.isDone()) {
      cluster
          .anyOrigin()
          .ask(origin ->
              origin.consensus().group().change(command).thenRun(() -> confirmed.complete(origin)));
      cluster.sim().schedule(Duration.ofMillis(100), () -> pursue(command, confirmed));
    }
  }

  /** An origin shows this table. */
  Fleet fleetOf(TableDefinition table) {
    return byLog.computeIfAbsent(
        table.logId(),
        _ -> {
          Fleet asked = byName.get(table.name());
          if (asked == null || byLog.containsValue(asked)) {
            throw new AssertionError("CREATED_ONCE: nobody asked for " + table);
          }
          return asked;
        });
  }

  /** Whether every origin lists just the tables that it should, and has no file of any other. */
  boolean isSettled() {
    if (ever.isEmpty() || !changing.isEmpty()) {
      return changing.isEmpty();
    }

    Set<UUID> wanted = byName.values().stream().map(this::logOf).collect(Collectors.toSet());
    return cluster.origins().stream()
        .allMatch(host -> {
          OriginHost.Incarnation life = host.life();
          List<TableDefinition> listed =
              life == null ? List.of() : life.origin().consensus().group().directory().tables();
          return listed.stream()
                  .map(TableDefinition::logId)
                  .collect(Collectors.toSet())
                  .equals(wanted)
              && listed.stream().map(NamedTables::folderOf).toList().containsAll(folders(host));
        });
  }

  private static List<String> folders(Member member) {
    try {
      return member.host.disk().folder(TableName.FOLDER).folders();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void freeMemory() {
    ever.forEach(Fleet::freeMemory);
  }
}
