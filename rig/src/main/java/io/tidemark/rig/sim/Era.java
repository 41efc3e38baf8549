package io.tidemark.rig.sim;

import io.tidemark.core.Catalog;
import io.tidemark.core.Tick;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.member.Origin;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One history, until the origins are re-created or go back: its clients, its model, and the
 * invariants that its origins must keep.
 */
final class Era {
  final Truth truth;
  final SimWriter writer;
  final Pipeline pipeline;

  /** Whether an operator has told the subscribers of former histories to take this one. */
  boolean adopted;

  /**
   * Whether the origins have taken that. An adoption that was open in a copy does not stand for it.
   */
  boolean adoptionTaken;

  /** The histories that an operator has agreed to give up, here or before this one was copied. */
  final Set<Era> replaces = new HashSet<>();

  private final Map<Long, Long> chains = new HashMap<>();

  private final Map<Long, OriginHost> leaders = new HashMap<>();
  private final TreeMap<Long, ControlState.Applied> states = new TreeMap<>();
  private final Map<OriginHost, ControlState.Applied> checked = new HashMap<>();
  private ControlState.Applied newest = new ControlState().applied();

  Era(Fleet fleet) {
    truth = new Truth();
    writer = new SimWriter(fleet, truth);
    pipeline = new Pipeline(truth);
  }

  /** A history that begins as a copy of another. */
  Era(Era original) {
    truth = original.truth.fork();
    writer = original.writer.fork(truth);
    pipeline = original.pipeline.fork(truth);
    replaces.addAll(original.replaces);
    chains.putAll(original.chains);
    states.putAll(original.states);
    newest = original.newest;
  }

  /** Called after every event, and before any subscriber can have seen what it did. */
  void watch(OriginHost host, Origin origin) {
    Consensus consensus = origin.consensus();
    writer.watch(host, origin);
    if (consensus.isLeader()
        && !leaders.computeIfAbsent(consensus.term(), _ -> host).equals(host)) {
      throw new AssertionError("ONE_LEADER: %s is the second of its term".formatted(host.host));
    }
    Tick tick = origin.feed().tickAt(origin.feed().head());
    if (tick != null
        && chains.computeIfAbsent(tick.position(), _ -> tick.chain()) != tick.chain()) {
      throw new AssertionError("SAME_LOG: %s differs at %d".formatted(host.host, tick.position()));
    }
    ControlState.Applied state = origin.state().applied();
    ControlState.Applied before = checked.put(host, state);
    if (before == null || before.commands() != state.commands()) {
      sawState(host, state);
    }
  }

  private void sawState(OriginHost host, ControlState.Applied state) {
    ControlState.Applied first = states.computeIfAbsent(state.commands(), _ -> state);
    // A batch with an erasure moves the state too, and is no command.
    boolean samePoint = first.control().erasures().last() == state.control().erasures().last();
    if (samePoint ? !first.equals(state) : !Objects.equals(first.catalog(), state.catalog())) {
      throw new AssertionError(
          "SAME_STATE: %s has %s, and another %s".formatted(host.host, state, first));
    }
    Catalog catalog = state.catalog();
    if (catalog != null && state.commands() > newest.commands()) {
      long known = control().history().next();
      newest = state;
      truth.name(catalog.logId());
      state.control().history().all().stream()
          .filter(version -> version.number() >= known)
          .forEach(pipeline::sawCommit);
    }
  }

  /** Whether the version had been stopped or rolled back from when this catalog was made. */
  boolean isUndone(long version, @Nullable Catalog known) {
    ControlState.Applied state =
        known == null || !truth.isNamed(known.logId()) ? null : stateOf(known);
    return state != null
        && state.control().history().all().stream()
            .anyMatch(each ->
                each.status().stopped()
                    ? each.number() == version
                    : each.number() > version
                        && each.terms().rollbackOf() != 0
                        && each.terms().rollbackOf() < version);
  }

  /** Whether the catalog is one of this history's. */
  boolean made(@Nullable Catalog catalog) {
    ControlState.Applied state = catalog == null ? null : stateOf(catalog);
    return state != null && Objects.equals(catalog, state.catalog());
  }

  /** An origin may apply several commands in one event, and only the last is seen. */
  private ControlState.@Nullable Applied stateOf(Catalog catalog) {
    var seen = states.ceilingEntry(catalog.revision());
    Catalog then = seen == null ? null : seen.getValue().catalog();
    return seen != null && then != null && then.revision() == catalog.revision()
        ? seen.getValue()
        : null;
  }

  /** The newest that any origin has applied. */
  Control control() {
    return newest.control();
  }

  /** Null until the cluster has formed. */
  @Nullable Catalog catalog() {
    return newest.catalog();
  }
}
