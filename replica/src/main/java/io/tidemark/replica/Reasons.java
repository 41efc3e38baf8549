package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Problem;
import io.tidemark.store.Table;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts into words whatever keeps a replica from being simply live, the gravest first. */
final class Reasons {
  static final String FOREIGN =
      "the origins offer another log than the one it serves; run `tidemark adopt` to load theirs";

  static final String FOREIGN_FILE =
      "the origins offer another log than its readers have, in a file that it cannot take over;"
          + " start it with its former slice and memory cap, or run"
          + " `tidemark adopt` to load theirs";
  private static final String OTHER_SLICE = "its disk lacks some of its slice";
  private static final Duration UNVERIFIED = Duration.ofSeconds(10);

  private Reasons() {}

  static List<Problem> problems(ReplicaParts parts, Planner planner, Keeper keeper) {
    Staging staging = planner.staging();
    return Stream.of(
            Problem.Kind.TABLE.of(trouble(parts, planner)),
            Problem.Kind.TABLE.of(planner.admission().problem()),
            Problem.Kind.TABLE.of(planner.outcomes().problem()),
            Problem.Kind.TABLE.of(staging == null ? "" : staging.problem()),
            keeper.problems(),
            Problem.Kind.TABLE.of(planner.admission().obstacle()))
        .flatMap(List::stream)
        .toList();
  }

  static String activity(ReplicaParts parts, Planner planner) {
    Catalog catalog = parts.feed().catalog();
    String awaited =
        catalog == null
            ? "no origin or relay has answered yet"
            : !parts.table().loaded() && catalog.versions().isEmpty() ? Health.UNPUBLISHED : "";
    String slice = parts.damage().lacksGroups() ? OTHER_SLICE : "";
    return Stream.of(awaited, slice, planner.drain().activity(), planner.activity())
        .filter(words -> !words.isEmpty())
        .collect(Collectors.joining("; "));
  }

  private static String trouble(ReplicaParts parts, Planner planner) {
    Catalog catalog = parts.feed().catalog();
    Damage damage = parts.damage();
    Served served = parts.served();
    Table table = parts.table();
    if (parts.state().emptied()) {
      return parts.state().readers().warned() && planner.drain().request() != 0
          ? ""
          : "it has dropped its table, as the next fits under its memory cap only in its place";
    }
    if (!damage.isNone() && !damage.lacksGroups()) {
      return damage.searching()
          ? "its digest differs from the origins', so it refuses reads while it finds the shards"
          : "it refuses reads in %d shards that differ from the origins'"
              .formatted(damage.shards().cardinality());
    }
    if (catalog == null || !table.loaded()) {
      return "";
    }
    if (served.foreign()) {
      return planner.invited()
          ? "the origins offer another log than the one it serves, and it has yet to load theirs"
          : FOREIGN;
    }
    if (served.block() == Served.Block.MEMORY_FULL) {
      return "the table has reached its memory cap, so changes are not applied";
    }
    if (served.logIsGone(catalog)) {
      return "the origins have dropped the log after its position";
    }
    return !damage.lacksGroups() && parts.integrity().unverifiedFor().compareTo(UNVERIFIED) > 0
        ? "could not verify: no agreed digest covers its latest changes"
        : "";
  }
}
