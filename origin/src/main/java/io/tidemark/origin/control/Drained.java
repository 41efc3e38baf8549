package io.tidemark.origin.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tells one table's {@link DrainPilot} which hosts are away for the other tables, as a host that is
 * drained for any takes no traffic. One leader decides for all tables. Safe on any thread.
 */
public final class Drained {
  /** A proposal that has not been applied by then has failed. */
  private static final Duration IN_FLIGHT = Duration.ofSeconds(30);

  /** A permit that has been proposed on top of the decision with this serial. */
  private record Proposed(String host, long serial, long atNanos) {}

  private final Supplier<Permits> applied;

  /** Guarded by {@link #tables}. */
  private final List<Proposed> proposed = new ArrayList<>();

  private volatile Set<Drained> tables = new CopyOnWriteArraySet<>(Set.of(this));

  public Drained(ControlState state) {
    applied = () -> state.control().roster().permits();
  }

  /** Counts with the tables of another. Comes before its first decision. */
  public void join(Drained other) {
    tables = other.tables;
    tables.add(this);
  }

  /** Its table is dropped. */
  public void leave() {
    tables.remove(this);
  }

  /**
   * Lets one table at a time choose whom to give permits.
   *
   * @param serial that of the permits which the choice adds to
   * @param choice is given the hosts that are away for other tables
   */
  List<Permit> grant(long serial, long nowNanos, Function<Set<String>, List<Permit>> choice) {
    Set<Drained> all = tables;
    synchronized (all) {
      var elsewhere = new HashSet<String>();
      for (Drained table : all) {
        Permits permits = table.applied.get();
        table.proposed.removeIf(each ->
            each.serial < permits.serial() || nowNanos - each.atNanos > IN_FLIGHT.toNanos());
        if (!table.equals(this)) {
          permits.held().forEach(permit -> elsewhere.add(permit.host()));
          table.proposed.forEach(each -> elsewhere.add(each.host));
        }
      }
      List<Permit> granted = choice.apply(elsewhere);
      granted.forEach(permit -> proposed.add(new Proposed(permit.host(), serial, nowNanos)));
      return granted;
    }
  }
}
