package io.tidemark.origin.tables;

import io.tidemark.core.Catalog.Version;
import io.tidemark.replica.OriginReplica;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds each wanted version a place in memory: staged beside an earlier one where there is room,
 * and otherwise in a table of its own. Changed on the replicas' loop only.
 */
final class Replicas {
  private final Function<Version, OriginReplica> load;
  private final List<OriginReplica> replicas = new CopyOnWriteArrayList<>();

  Replicas(Function<Version, OriginReplica> load) {
    this.load = load;
  }

  /** Safe on any thread. */
  List<OriginReplica> all() {
    return replicas;
  }

  /**
   * Lets go of all but these versions, and starts to load those that are missing.
   *
   * @param checked a replica that stays even if its version is not wanted, until it can switch to
   *     the live one
   * @param miscounts whether a version's misfits cannot be counted in a replica, and must be
   */
  void arrange(
      NavigableMap<Long, Version> wanted,
      long live,
      @Nullable OriginReplica checked,
      BiPredicate<OriginReplica, Long> miscounts) {
    for (OriginReplica replica : List.copyOf(replicas)) {
      Version served = stillWanted(replica.served(), wanted, replica, miscounts);
      Version next = stillWanted(replica.next(), wanted, replica, miscounts);
      if (served != null) {
        replica.pin(served, next);
      } else if (replica.equals(checked) && (next == null || next.number() != live)) {
        replica.pin(replica.served(), next);
      } else if (next != null && replica.table().loaded()) {
        replica.pin(next, null);
      } else {
        replicas.remove(replica);
        replica.close();
      }
    }
    // A rollback that shares a served table's chain costs nothing there, so a halted one makes way.
    for (Version version : wanted.values()) {
      replicas.stream()
          .filter(replica ->
              replica.served().number() == version.restores() && !placed(version.number()))
          .filter(_ -> version.snapshot() == null)
          .filter(replica -> replica.next() == null || replica.next().number() < version.number())
          .findAny()
          .ifPresent(replica -> replica.pin(replica.served(), version));
    }
    wanted.values().stream()
        .filter(version -> !placed(version.number()))
        .forEach(version -> place(version, miscounts));
  }

  private static @Nullable Version stillWanted(
      @Nullable Version version,
      Map<Long, Version> wanted,
      OriginReplica replica,
      BiPredicate<OriginReplica, Long> miscounts) {
    return version == null || miscounts.test(replica, version.number())
        ? null
        : wanted.get(version.number());
  }

  private boolean placed(long number) {
    return replicas.stream()
        .anyMatch(replica -> {
          Version next = replica.next();
          return replica.served().number() == number || (next != null && next.number() == number);
        });
  }

  private void place(Version version, BiPredicate<OriginReplica, Long> miscounts) {
    replicas.stream()
        .filter(replica -> replica.next() == null && replica.served().number() < version.number())
        .filter(replica -> !miscounts.test(replica, version.number()))
        .max(Comparator.comparingLong(replica -> replica.served().number()))
        .ifPresentOrElse(
            host -> host.pin(host.served(), version), () -> replicas.add(load.apply(version)));
  }
}
