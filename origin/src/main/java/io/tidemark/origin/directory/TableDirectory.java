package io.tidemark.origin.directory;

import io.tidemark.api.erasure.LastErasure;
import io.tidemark.core.Point;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a cluster has besides the default one.
 *
 * @param created how many tables have ever been created
 * @param limits by table number, the default table's too
 * @param requests the ids of the latest creations, so that a late copy revives no dropped table,
 *     and of the latest tickets that have ended
 * @param dropped the logs of the latest tables that were dropped, which nodes may therefore delete
 * @param droppedNames their names, unless used again since. No host waits for those
 * @param erasures the last of each such log that had any. No entry's outcome depends on them, so
 *     they need no feature
 */
public record TableDirectory(
    long created,
    List<TableDefinition> tables,
    Map<Long, RateLimits> limits,
    List<UUID> requests,
    List<UUID> dropped,
    List<TableName> droppedNames,
    List<LastErasure> erasures) {
  public static final TableDirectory EMPTY =
      new TableDirectory(0, List.of(), Map.of(), List.of(), List.of(), List.of(), List.of());

  private static final int IDS_KEPT = 10_000;

  public Optional<TableDefinition> get(TableName name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  public RateLimits limitsOf(long number) {
    return limits.getOrDefault(number, RateLimits.NONE);
  }

  /** Why the command must not be applied at this time, or null. */
  public Outcome.@Nullable Refused refusal(DirectoryCommand command, long nowMillis) {
    if (command instanceof DirectoryCommand.Ticketed under) {
      return nowMillis >= under.untilMillis() || requests.contains(under.ticket())
          ? Proposal.Ticketed.LATE
          : refusal(under.command(), nowMillis);
    }
    if (!(command instanceof DirectoryCommand.Create create) || requests.contains(create.id())) {
      return null;
    } else if (create.name().isDefault() || get(create.name()).isPresent()) {
      return new Outcome.Refused(
          Outcome.Reason.TABLE_EXISTS, "there is a table %s already".formatted(create.name()));
    }
    return tables.size() + 1 < TableName.MAX_TABLES
        ? null
        : new Outcome.Refused(
            Outcome.Reason.TOO_MANY_TABLES,
            "a cluster has at most %d tables, counting default: drop one first"
                .formatted(TableName.MAX_TABLES));
  }

  /** The directory after a command that was not refused, in the entry at this point. */
  public TableDirectory apply(DirectoryCommand command, Point point) {
    return switch (command) {
      case DirectoryCommand.Create create ->
          requests.contains(create.id()) ? this : add(create, point);
      case DirectoryCommand.Drop drop ->
          tables.stream()
              .filter(table -> table.logId().equals(drop.logId()))
              .findFirst()
              .map(table -> without(table, drop.erasure()))
              .orElse(this);
      case DirectoryCommand.Limit limit -> limit(limit);
      case DirectoryCommand.RestoreDrops earlier -> after(earlier);
      case DirectoryCommand.Ticketed under -> apply(under.command(), point);
      case DirectoryCommand.EndTicket(UUID ticket) ->
          new TableDirectory(
              created, tables, limits, appended(requests, ticket), dropped, droppedNames, erasures);
      case DirectoryCommand.Beat _ -> this;
    };
  }

  /** The point is in the log id, so the same request in another history makes another log. */
  private TableDirectory add(DirectoryCommand.Create create, Point point) {
    byte[] seed = new Encoder().uuid(create.id()).i64(point.epoch()).i64(point.index()).toBytes();
    long number = TableDefinition.DIRECTORY + created + 1;
    var table =
        new TableDefinition(
            number,
            create.name(),
            UUID.nameUUIDFromBytes(seed),
            create.builds(),
            create.awaitsRestore(),
            create.placed());

    return new TableDirectory(
        created + 1,
        Stream.concat(tables.stream(), Stream.of(table)).toList(),
        limitsWith(number, create.limits()),
        appended(requests, create.id()),
        dropped,
        droppedNames.stream().filter(name -> !name.equals(create.name())).toList(),
        erasures);
  }

  private static <T> List<T> appended(List<T> ids, T next) {
    return Stream.concat(ids.stream().skip(ids.size() < IDS_KEPT ? 0 : 1), Stream.of(next))
        .toList();
  }

  private TableDirectory without(TableDefinition gone, @Nullable LastErasure erasure) {
    List<TableDefinition> left = tables.stream().filter(table -> !table.equals(gone)).toList();
    return new TableDirectory(
        created,
        left,
        limitsWith(gone.number(), RateLimits.NONE),
        requests,
        appended(dropped, gone.logId()),
        appended(droppedNames, gone.name()),
        erasure == null ? erasures : appended(erasures, erasure));
  }

  /** No table that exists is touched, and this cluster's own drops are the last to be forgotten. */
  private TableDirectory after(DirectoryCommand.RestoreDrops earlier) {
    List<UUID> live = tables.stream().map(TableDefinition::logId).toList();
    return new TableDirectory(
        created,
        tables,
        limits,
        requests,
        latest(earlier.logs().stream().filter(log -> !live.contains(log)), dropped),
        latest(
            earlier.names().stream().filter(name -> !name.isDefault() && get(name).isEmpty()),
            droppedNames),
        latest(earlier.erasures().stream(), erasures));
  }

  private static <T> List<T> latest(Stream<T> earlier, List<T> own) {
    return Stream.concat(earlier, own.stream()).toList().reversed().stream()
        .distinct()
        .limit(IDS_KEPT)
        .toList()
        .reversed();
  }

  private TableDirectory limit(DirectoryCommand.Limit limit) {
    long number = limit.number();
    if (number != TableDefinition.DEFAULT && tables.stream().noneMatch(t -> t.number() == number)) {
      return this;
    }
    var next =
        new RateLimits(
            Objects.requireNonNullElse(limit.table(), limitsOf(number).table()),
            Objects.requireNonNullElse(limit.writer(), limitsOf(number).writer()));
    return new TableDirectory(
        created, tables, limitsWith(number, next), requests, dropped, droppedNames, erasures);
  }

  private Map<Long, RateLimits> limitsWith(long number, RateLimits next) {
    var all = new TreeMap<>(limits);
    all.put(number, next);
    all.remove(number, RateLimits.NONE);
    return all;
  }

  void write(FieldWriter out) {
    out.uint(1, created).messages(2, tables, TableDefinition::write);
    out.messages(
        3,
        limits.entrySet(),
        (each, to) -> to.uint(1, each.getKey()).message(2, each.getValue()::write));
    out.values(4, requests, (id, bytes) -> bytes.uuid(id));
    out.values(5, dropped, (id, bytes) -> bytes.uuid(id));
    out.strings(6, droppedNames.stream().map(TableName::value).toList());
    out.messages(7, erasures, LastErasure::write);
  }

  static TableDirectory read(FieldReader in) {
    var limits = new TreeMap<Long, RateLimits>();
    in.forEach(3, each -> limits.put(each.uint(1), each.message(2, RateLimits::read)));
    return new TableDirectory(
        in.uint(1),
        in.messages(2, TableDefinition::read),
        limits,
        in.values(4, Decoder::uuid),
        in.values(5, Decoder::uuid),
        in.strings(6).stream().map(TableName::read).toList(),
        in.messages(7, LastErasure::read));
  }
}
