package io.tidemark.origin.control;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The relays and subscribers that have left the roster, by the entries that this process has
 * applied. It is no part of the replicated state, as the release before an upgrade would have had
 * to keep it. Safe on any thread.
 */
final class Departures {
  private final Set<String> names = ConcurrentHashMap.newKeySet();
  private volatile boolean allKnown = true;

  void note(Command.Enrol change, Roster before) {
    if (names.size() >= Roster.MAX_NODES) {
      missSome();
      return;
    }
    change.left().stream()
        .map(before.nodes()::get)
        .filter(Objects::nonNull)
        .filter(node -> node.role() != Role.ORIGIN)
        .map(Node::name)
        .forEach(names::add);
  }

  /** A snapshot does not say who left before it. */
  void missSome() {
    allKnown = false;
  }

  boolean areAllKnown() {
    return allKnown;
  }

  Stream<String> names() {
    return names.stream();
  }
}
