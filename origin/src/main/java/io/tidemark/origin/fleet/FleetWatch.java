package io.tidemark.origin.fleet;

import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest report of each node, and knows how far to trust them. The heartbeat of a
 * {@linkplain Survey steady} host only renews its sighting. Any other is made whole, and heard as a
 * report. Safe on any thread.
 */
public final class FleetWatch {
  /** Longer than an election, so that one does not count as having been away. */
  private static final Duration AWAY = Duration.ofSeconds(3);

  private static final Duration STRANGER_LIFETIME = Duration.ofMinutes(10);

  /** Longer than a {@link io.tidemark.stream.Shortener} keeps one that it has no use for. */
  private static final Duration BASIS_LIFETIME = Duration.ofSeconds(30);

  /** Enough for a whole fleet to restart. */
  private static final long PROCESSES_A_NAME = 2;

  private final Clock clock;
  private final int capacity;
  private final Supplier<Map<String, Node>> enrolled;
  private final LongSupplier rolling;
  private final Map<String, Long> answeredIn = new ConcurrentHashMap<>();
  private final Map<String, Sighting> sightings = new ConcurrentHashMap<>();
  private final Map<String, Namesakes> byName = new HashMap<>();
  private final Map<String, Sighting> outranked = new ConcurrentHashMap<>();
  private final Set<String> unsettled = ConcurrentHashMap.newKeySet();
  private final Set<String> notable = ConcurrentHashMap.newKeySet();

  /** By {@link Heartbeat#process}, whether or not it counts. */
  private final Map<Long, Sighting> byProcess = new HashMap<>();

  /** The roster with which the steady hosts were last compared. */
  private volatile Map<String, Node> reviewed = Map.of();

  private final HeadTimes headTimes = new HeadTimes();
  private volatile @Nullable Contact contact;

  /** An unbroken run of this origin's own ticks. */
  private record Contact(long firstNanos, long lastNanos) {}

  /**
   * @param capacity reports from more nodes than this are dropped
   * @param enrolled the nodes that count, by name
   * @param rolling the version that is going out; 0 if none is
   */
  public FleetWatch(
      Clock clock, int capacity, Supplier<Map<String, Node>> enrolled, LongSupplier rolling) {
    this.rolling = rolling;
    this.clock = clock;
    this.capacity = capacity;
    this.enrolled = enrolled;
  }

  /**
   * Keeps what is new. Credentials prove a role but may be shared, so a name belongs to the highest
   * role that claims it: no subscriber can speak for a relay, nor either for an origin.
   */
  public synchronized void hear(List<Report> reports) {
    long now = clock.nanos();
    for (Report report : reports) {
      hear(report, Heartbeat.processOf(report), report.sequence(), now);
    }
  }

  /** The same for heartbeats. Returns false if it lacks the basis of any that is new. */
  public synchronized boolean hearHeartbeats(List<Heartbeat> beats) {
    long now = clock.nanos();
    long version = rolling.getAsLong();
    boolean whole = true;
    for (Heartbeat beat : beats) {
      Sighting last = byProcess.get(beat.process());
      if (last == null || last.basis != beat.basis()) {
        whole &= last != null && beat.sequence() <= last.sequence();
      } else if (last.steadyIn == version && !last.silent(now)) {
        last.renew(beat, now);
      } else {
        hear(beat.completing(last.outline()), beat.process(), beat.basis(), now);
      }
    }
    return whole;
  }

  private void hear(Report report, long process, long basis, long now) {
    Node node = report.node();
    Sighting last = byProcess.get(process);
    boolean newest = last == null || report.sequence() >= last.sequence();
    Node listed = enrolled.get().get(node.name());
    long version = rolling.getAsLong();
    Sighting shown = null;
    if (outranks(listed, node)) {
      passOver(report, now);
    } else if (node.role() != Role.ORIGIN) {
      hear(report, now);
      shown = sightings.get(node.name());
    }
    if (newest && (last != null || byProcess.size() < PROCESSES_A_NAME * capacity)) {
      // Twins' reports are altered as they are kept, and a heartbeat needs the one that was sent.
      Sighting kept = shown;
      if (kept == null || !node.equals(listed) || !isSteady(report, kept)) {
        kept = new Sighting(report, now);
      } else {
        kept.steadyIn = version;
        notable.remove(node.name());
      }
      kept.basis = basis;
      byProcess.put(process, kept);
    }
  }

  private boolean isSteady(Report report, Sighting shown) {
    return report.node().role() == Role.SUBSCRIBER
        && !report.leaving()
        && report.health().loadingAt() == Health.NONE
        && report.health().drainRequest() == 0
        && !unsettled.contains(report.node().name())
        && shown.report().equals(report);
  }

  /** Has the name's next heartbeat heard as a report, and the name looked at until then. */
  private void unsteady(String name) {
    Sighting shown = sightings.get(name);
    if (shown != null) {
      shown.steadyIn = Sighting.NEVER;
    }
    notable.add(name);
  }

  @SuppressWarnings("ReferenceEquality") // A roster never changes, and comparing is the scan.
  private Set<String> notable() {
    if (enrolled.get() != reviewed) {
      review();
    }
    return Collections.unmodifiableSet(notable);
  }

  private synchronized void review() {
    Map<String, Node> roster = enrolled.get();
    sightings.forEach((name, last) -> {
      if (last.steadyIn != Sighting.NEVER && !last.outline().node().equals(roster.get(name))) {
        unsteady(name);
      }
    });
    notable.removeIf(name -> !sightings.containsKey(name) && !roster.containsKey(name));
    roster.keySet().stream().filter(name -> !sightings.containsKey(name)).forEach(notable::add);
    reviewed = roster;
  }

  private void hear(Report report, long now) {
    Node node = report.node();
    Namesakes known = byName.get(node.name());
    if (known == null && sightings.size() >= capacity) {
      return;
    }
    unsteady(node.name());
    if (known != null && known.node().role() != node.role()) {
      if (outranks(known.node(), node) && !known.allSilent(now)) {
        passOver(report, now);
        return;
      }
      known.hide(sightings);
      byName.remove(node.name());
    }
    Namesakes processes = byName.computeIfAbsent(node.name(), Namesakes::new);
    processes.hear(report, now);
    show(processes, now);
    if (processes.isUnsettled()) {
      unsettled.add(node.name());
    }
    if (Survey.answers(report)) {
      answeredIn.put(node.name(), rolling.getAsLong());
    }
    outranked.computeIfPresent(
        node.name(), (_, other) -> other.report().node().role() == node.role() ? null : other);
  }

  private synchronized void settle(String name) {
    Namesakes processes = byName.get(name);
    if (processes != null) {
      long now = clock.nanos();
      processes.settle(now);
      show(processes, now);
    }
    if (processes == null || !processes.isUnsettled()) {
      unsettled.remove(name);
    }
  }

  private void show(Namesakes processes, long now) {
    processes.show(sightings, now);
    processes.forEachName(notable::add);
  }

  private void passOver(Report report, long now) {
    outranked.merge(
        report.node().name(),
        new Sighting(report, now),
        (old, next) -> report.supersedes(old.report()) ? next : old);
  }

  /**
   * Says so if a node of a lower role reports under this name. That one is watched by nobody, so
   * the problem stays until it leaves, or has long been silent.
   */
  public List<Problem> nameClash(String name) {
    Sighting other = outranked.get(name);
    return other == null || other.report().leaving() || isForgotten(other)
        ? List.of()
        : Problem.Kind.NAME.of(
            "a %s also uses the name %s, and is not counted: give each its own"
                .formatted(other.report().node().role().word(), name));
  }

  private boolean isForgotten(Sighting sighting) {
    return clock.nanos() - sighting.heardNanos() > STRANGER_LIFETIME.toNanos();
  }

  private static boolean outranks(@Nullable Node holder, Node claimant) {
    return holder != null && holder.role().compareTo(claimant.role()) < 0;
  }

  /** Takes this origin's newest applied tick. For one thread. */
  public void tick(Tick tick) {
    unsettled.forEach(this::settle);
    Contact was = contact;
    if (was == null || tick.atNanos() > was.lastNanos()) {
      headTimes.add(tick);
      boolean unbroken = was != null && clock.nanos() - was.lastNanos() <= AWAY.toNanos();
      contact =
          new Contact(was != null && unbroken ? was.firstNanos() : clock.nanos(), tick.atNanos());
    }
  }

  /** Whether this origin has just been in touch with a majority. */
  public boolean current() {
    Contact now = contact;
    return now != null && clock.nanos() - now.lastNanos() <= AWAY.toNanos();
  }

  public Survey survey() {
    Contact run = contact;
    long now = clock.nanos();
    Duration listened =
        run != null && current() ? Duration.ofNanos(now - run.firstNanos()) : Duration.ZERO;
    return new Survey(
        now,
        listened,
        Collections.unmodifiableMap(sightings),
        Collections.unmodifiableMap(answeredIn),
        this::notable);
  }

  /**
   * An upper bound on the log's part of a node's staleness now, or {@link Health#NONE}. Its report
   * may have waited for any time in a frozen relay, so adding the time since it arrived is not
   * enough.
   */
  public long logStalenessMillis(Sighting.Glance last, UUID logId) {
    Optional<HeadTimes.Moment> notPassed = headTimes.notPassed(last.position());
    if (last.logStalenessMillis() == Health.NONE
        || !logId.equals(last.logId())
        || notPassed.isEmpty()) {
      return Health.NONE;
    }
    long now = clock.nanos();
    long aged = last.logStalenessMillis() + Math.ceilDiv(now - last.heardNanos(), 1_000_000);
    return Math.max(aged, Math.ceilDiv(now - notPassed.get().atNanos(), 1_000_000));
  }

  /**
   * An upper bound on how long the log up to a position has lacked a feed's record, or {@link
   * Health#NONE}. The feeds may have lagged more at that position than before or since.
   */
  public long feedStalenessMillis(long position, long nowNanos) {
    return headTimes
        .notPassed(position)
        .filter(moment -> moment.feedLagNanos() != Tick.UNPROVED)
        .map(moment -> Math.ceilDiv(nowNanos - moment.atNanos() + moment.feedLagNanos(), 1_000_000))
        .orElse(Health.NONE);
  }

  /** Lets go of old reports from nodes that do not count. */
  public synchronized void prune(Set<String> counted) {
    long old = clock.nanos() - STRANGER_LIFETIME.toNanos();
    byName.values().removeIf(processes -> processes.prune(sightings, counted, old));
    answeredIn.keySet().retainAll(byName.keySet());
    outranked.values().removeIf(this::isForgotten);
    byProcess.values().removeIf(last -> last.silent(clock.nanos() - BASIS_LIFETIME.toNanos()));
    review();
  }
}
