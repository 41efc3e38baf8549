package io.tidemark.origin.placed;

import io.tidemark.core.Node;
import io.tidemark.core.fleet.Rendezvous;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.control.Placement.Move;
import io.tidemark.origin.control.Placement.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Works out the next placement. A part gains its new server before it loses the old one, so a
 * server that was only slow costs a copy and nothing else. A pure function.
 *
 * @param table sets the order among equals, so that tables do not all favour one server
 * @param heard the servers that answer, by name
 * @param isLost whether one has been silent for so long that its parts should move
 * @param isFull whether one has no room for a part that it does not hold
 * @param hasAll whether one has all that is retained of a part, is level, and may take over now
 */
record Placer(
    Placement now,
    UUID table,
    Map<String, Node> heard,
    Predicate<String> isLost,
    BiPredicate<String, Integer> isFull,
    BiPredicate<String, Integer> hasAll) {
  /** Empty if nothing is to change. */
  Optional<Placement> next() {
    if (now.parts().isEmpty() && usable().count() < Placement.COPIES) {
      return Optional.empty();
    }
    var parts = new ArrayList<>(now.parts());
    for (int index = parts.size(); index < Placement.PARTS; index++) {
      parts.add(first(index, parts));
    }
    parts.replaceAll(this::settled);
    for (int index = 0; index < parts.size(); index++) {
      parts.set(index, repaired(parts.get(index), parts));
    }
    for (int index = 0; index < parts.size(); index++) {
      parts.set(index, balanced(parts.get(index), parts));
    }
    Placement next = now.then(parts, this::node);
    return next.parts().equals(now.parts()) && next.nodes().equals(now.nodes())
        ? forgetRemoved()
        : Optional.of(next);
  }

  /** One that was removed and has been stopped may come back as a new one. */
  private Optional<Placement> forgetRemoved() {
    List<String> kept =
        now.removed().stream()
            .filter(name -> !isLost.test(name) || now.nodes().containsKey(name))
            .toList();
    return kept.size() == now.removed().size() ? Optional.empty() : Optional.of(now.without(kept));
  }

  private Stream<String> usable() {
    return heard.keySet().stream().filter(name -> !isRemoved(name));
  }

  private Node node(String name) {
    return Objects.requireNonNull(heard.getOrDefault(name, now.nodes().get(name)));
  }

  private boolean mustGo(String name) {
    return isLost.test(name) || isRemoved(name);
  }

  private boolean isRemoved(String name) {
    return now.removed().contains(name);
  }

  private Part first(int index, List<Part> others) {
    var servers = new ArrayList<String>();
    while (servers.size() < Placement.COPIES) {
      var part = new Part(index, servers, null);
      // A table must start somewhere.
      servers.add(best(part, "", others).or(() -> best(usable(), part, "", others)).orElseThrow());
    }
    return new Part(index, List.copyOf(servers), null);
  }

  /** Ends a move that is done, or that never will be. */
  private Part settled(Part part) {
    Move move = part.move();
    if (move == null
        || mustGo(move.to())
        || goesFirst(move.to(), part)
        || isFull.test(move.to(), part.index())) {
      return part.with(null);
    }
    return isWhole(move.to(), part) && maySpare(move.from(), part) ? part.moved() : part;
  }

  /** A server that answers stays while another is silent, or lacks what this one has. */
  private boolean maySpare(String leaving, Part part) {
    if (!heard.containsKey(leaving)) {
      return !isRemoved(leaving)
          || part.servers().stream().noneMatch(name -> goesFirst(name, part));
    }
    return part.holders()
        .allMatch(isWhole(leaving, part) ? name -> isWhole(name, part) : heard::containsKey);
  }

  /**
   * The operator takes a removed server's last move for three answering copies. If that server is
   * silent, the part cannot spare the wait for another silent one, which is replaced at once.
   */
  private boolean goesFirst(String name, Part part) {
    return !heard.containsKey(name)
        && !isRemoved(name)
        && part.servers().stream().anyMatch(other -> isRemoved(other) && !heard.containsKey(other));
  }

  private boolean isWhole(String name, Part part) {
    return heard.containsKey(name) && hasAll.test(name, part.index());
  }

  /** A server that is joining anyway takes the place of one that is lost. */
  private Part repaired(Part part, List<Part> all) {
    Move move = part.move();
    Optional<String> gone =
        part.servers().stream()
            .filter(name -> mustGo(name) || goesFirst(name, part))
            .min(
                Comparator.<String, Boolean>comparing(heard::containsKey)
                    .thenComparing(name -> !goesFirst(name, part))
                    .thenComparing(name -> isWhole(name, part)));
    if (gone.isEmpty()) {
      return part;
    }
    return (move != null ? Optional.of(move.to()) : best(part, gone.get(), all))
        .map(to -> part.with(new Move(gone.get(), to)))
        .orElse(part);
  }

  /** Each server takes one part at a time, and a part moves only while all its servers answer. */
  private Part balanced(Part part, List<Part> all) {
    if (part.move() != null || !heard.keySet().containsAll(part.servers())) {
      return part;
    }
    return part.servers().stream()
        .sorted(Comparator.comparingLong(from -> -load(from, all)))
        .flatMap(from -> best(part, from, all).map(to -> new Move(from, to)).stream())
        .filter(move ->
            all.stream()
                .map(Part::move)
                .noneMatch(other -> other != null && other.to().equals(move.to())))
        .filter(move -> gains(move, part, all))
        .findFirst()
        .map(part::with)
        .orElse(part);
  }

  private boolean gains(Move move, Part part, List<Part> all) {
    long spread = crowding(move.from(), part, move.from()) - crowding(move.to(), part, move.from());
    return spread > 0 || (spread == 0 && load(move.to(), all) + 1 < load(move.from(), all));
  }

  /** The server that should take another's place in a part, or with no such name a free place. */
  private Optional<String> best(Part part, String leaving, List<Part> all) {
    return best(usable().filter(name -> !isFull.test(name, part.index())), part, leaving, all);
  }

  private Optional<String> best(Stream<String> among, Part part, String leaving, List<Part> all) {
    return among
        .filter(name -> !part.servers().contains(name))
        .min(
            Comparator.comparingLong((String name) -> crowding(name, part, leaving))
                .thenComparingLong(name -> load(name, all))
                .thenComparingDouble(name -> Rendezvous.draw(table + "/" + part.index(), name)));
  }

  /** How much it would fail together with those that stay. A shared zone is a shared region too. */
  private long crowding(String name, Part part, String leaving) {
    Node node = node(name);
    return part.servers().stream()
        .filter(other -> !other.equals(leaving))
        .map(this::node)
        .mapToLong(other -> (node.sameRegion(other) ? 1 : 0) + (node.sameZone(other) ? 1 : 0))
        .sum();
  }

  /** How many parts it has once all moves have ended. */
  private static long load(String name, List<Part> all) {
    return all.stream().filter(part -> part.moved().servers().contains(name)).count();
  }
}
