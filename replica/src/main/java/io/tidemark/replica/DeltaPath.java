package io.tidemark.replica;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Catalog.Version;
import io.tidemark.core.version.VersionChain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Deltas that one stage can take in turn: those of chains, and those that versions list. A stage
 * takes each at exactly its position, so those must not fall. A rollback's empty link is exempt.
 *
 * @param positions those of the deltas that are not exempt
 */
record DeltaPath(List<Transfer> deltas, List<Long> positions) {
  /** Only the shortest ways to a version are continued. */
  private static final int MOST_WAYS = 8;

  private record Link(Transfer delta, long to) {}

  /** The ways from one version to a later one. */
  static List<DeltaPath> all(List<Version> versions, long from, long to) {
    Map<Long, Long> restored = new HashMap<>();
    versions.forEach(version -> restored.put(version.number(), version.restores()));
    var ways = new HashMap<>(Map.of(from, List.of(new DeltaPath(List.of(), List.of()))));
    for (Link link : links(versions)) {
      boolean empty = restored.getOrDefault(link.to, 0L) == link.delta.base();
      Stream<DeltaPath> longer =
          ways.getOrDefault(link.delta.base(), List.of()).stream()
              .filter(way -> way.deltas.size() < VersionChain.MAX_DELTAS)
              .filter(way ->
                  empty || way.positions.stream().allMatch(at -> at <= link.delta.position()))
              .map(way -> way.plus(link.delta, empty));
      ways.put(
          link.to,
          Stream.concat(ways.getOrDefault(link.to, List.of()).stream(), longer)
              .sorted(Comparator.comparingInt(way -> way.positions.size()))
              .limit(MOST_WAYS)
              .toList());
    }
    return to > from ? ways.getOrDefault(to, List.of()) : List.of();
  }

  /** By the versions that they lead to. */
  private static List<Link> links(List<Version> versions) {
    var links = new ArrayList<Link>();
    for (Version version : versions) {
      version.deltas().forEach(delta -> links.add(new Link(delta, version.number())));
      long to = version.number();
      for (Transfer delta :
          version.chain() == null ? List.<Transfer>of() : version.chain().deltas().reversed()) {
        links.add(new Link(delta, to));
        to = delta.base();
      }
    }
    return links.stream().distinct().sorted(Comparator.comparingLong(Link::to)).toList();
  }

  private DeltaPath plus(Transfer delta, boolean empty) {
    return new DeltaPath(
        Stream.concat(deltas.stream(), Stream.of(delta)).toList(),
        empty
            ? positions
            : Stream.concat(positions.stream(), Stream.of(delta.position())).toList());
  }

  /** The versions on the way. */
  LongStream through() {
    return deltas.stream().skip(1).mapToLong(Transfer::base);
  }

  /** The position after which it needs the log. */
  long from() {
    return positions.isEmpty() ? deltas.getLast().position() : positions.getFirst();
  }
}
