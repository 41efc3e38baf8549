package io.tidemark.origin.control;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives {@link Permits} to the hosts that ask, a few at a time, and takes them back. */
final class DrainPilot implements Decider {
  private static final Logger log = LoggerFactory.getLogger(DrainPilot.class);

  /** By default, the share that may be away is the least in this range that takes an hour. */
  private static final double LEAST_PERCENT = 2;

  private static final double MOST_PERCENT = 10;
  private static final Duration WHOLE_FLEET = Duration.ofHours(1);

  private static final int MAX_STRIKES = 3;

  /** A host that has started so often without returning is not going to. */
  private static final int MAX_RESTARTS = 3;

  /** Each decision sends a catalog to every node, so a large fleet gets one in a few seconds. */
  private static final Duration PAUSE_PER_NODE = Duration.ofMillis(1);

  /** Hosts that can take each other's traffic. */
  private record Pool(String region, String zone, Slice slice) {
    static Pool of(Node host) {
      return new Pool(host.region(), host.zone(), host.slice());
    }
  }

  private final ControlSettings settings;
  private final LongSupplier wallMillis;
  private final BooleanSupplier enabled;
  private final Stopwatch unchanged = new Stopwatch();

  DrainPilot(ControlSettings settings, LongSupplier wallMillis, BooleanSupplier enabled) {
    this.settings = settings;
    this.wallMillis = wallMillis;
    this.enabled = enabled;
  }

  @Override
  public Optional<Command> decide(Control control, UUID logId, Survey survey) {
    Roster roster = control.roster();
    Permits before = roster.permits();
    Duration still = unchanged.unchanged(before.serial(), survey.nowNanos());
    if (!enabled.getAsBoolean()
        || still.compareTo(PAUSE_PER_NODE.multipliedBy(roster.nodes().size())) < 0) {
      return Optional.empty();
    }
    Published rolling = control.releases().rolling().orElse(null);
    long version = rolling == null ? 0 : rolling.number();
    int strikes = before.version() == version ? before.strikes() : 0;
    if (rolling != null && rolling.terms().rollbackOf() == 0 && strikes >= MAX_STRIKES) {
      return Optional.of(
          new Command.Halt(version, "hosts that were drained to load it keep failing to return"));
    }
    long now = wallMillis.getAsLong();
    long usualMillis = before.usualMillis();
    var held = new ArrayList<Permit>();
    var lapsed = new ArrayList<Permit>();
    for (Permit permit : before.held()) {
      Report report = survey.heard(permit.host());
      // A clock that was set back hides which process is the later, until the first is long gone.
      if (report == null || !(permit.precedes(report) || still.compareTo(Permits.LAPSE) >= 0)) {
        if (survey.silentFor(permit.host()).compareTo(Permits.LAPSE) < 0) {
          held.add(permit);
        } else {
          lapsed.add(permit);
        }
      } else if (report.health().drainRequest() != 0 || !Survey.answers(report)) {
        Permit renewed = permit.renewedBy(report);
        (renewed.restarts() < MAX_RESTARTS ? held : lapsed).add(renewed);
      } else if (!report.health().outdated()) {
        long awayMillis = Math.max(1, now - permit.grantedMillis());
        usualMillis = usualMillis == 0 ? awayMillis : (3 * usualMillis + awayMillis) / 4;
        strikes = 0;
      }
    }
    for (Permit permit : lapsed) {
      log.warn("{} has not returned from its drain, and its permit has lapsed", permit.host());
    }
    boolean struck =
        !lapsed.isEmpty()
            && (strikes == 0
                || lapsed.stream().anyMatch(each -> each.grantedMillis() >= before.struckMillis()));
    strikes += struck ? 1 : 0;
    // The last strike halts the rollout, and no further host is to be lost to it.
    if (lapsed.isEmpty()) {
      held.addAll(grants(control, held, usualMillis, survey, now));
    }
    return held.equals(before.held())
        ? Optional.empty()
        : Optional.of(
            new Command.SetPermits(
                new Permits(
                    before.serial() + 1,
                    List.copyOf(held),
                    usualMillis,
                    version,
                    strikes,
                    struck ? now : before.struckMillis())));
  }

  private List<Permit> grants(
      Control control, List<Permit> held, long usualMillis, Survey survey, long nowMillis) {
    Set<String> holders = held.stream().map(Permit::host).collect(Collectors.toSet());
    var present = new HashMap<Pool, Integer>();
    var away = new HashMap<Pool, Integer>();
    var asking = new HashMap<Node, Report>();
    for (Node host : control.roster().nodes(Role.SUBSCRIBER)) {
      Report report = survey.heard(host.name());
      if (holders.contains(host.name())) {
        away.merge(Pool.of(host), 1, Integer::sum);
      } else if (report == null) {
        continue;
      } else if (report.health().drainRequest() != 0 && !isPausedAt(control, report)) {
        asking.put(host, report);
      }
      present.merge(Pool.of(host), 1, Integer::sum);
    }
    var granted = new ArrayList<Permit>();
    for (Node host : asking.keySet().stream().sorted(inTurn(control)).toList()) {
      Pool pool = Pool.of(host);
      int places = Math.max(1, (int) (present.getOrDefault(pool, 0) * percent(usualMillis) / 100));
      if (away.merge(pool, 1, Integer::sum) <= places) {
        granted.add(
            Permit.answering(host.name(), Objects.requireNonNull(asking.get(host)), nowMillis));
      }
    }
    return granted;
  }

  /** A paused rollout takes no further host away. */
  private static boolean isPausedAt(Control control, Report host) {
    Wave wave = control.releases().wave();
    return wave != null && wave.paused() && wave.rollout().reaches(host.node().name());
  }

  /** The order of the waves. */
  private static Comparator<Node> inTurn(Control control) {
    Wave wave = control.releases().wave();
    return Comparator.comparingDouble(
            (Node host) -> wave == null ? 0 : wave.rollout().place(host.name()))
        .thenComparing(Node::name);
  }

  private double percent(long usualMillis) {
    return settings.maxUnreadyPercent() > 0
        ? settings.maxUnreadyPercent()
        : Math.clamp(100.0 * usualMillis / WHOLE_FLEET.toMillis(), LEAST_PERCENT, MOST_PERCENT);
  }
}
