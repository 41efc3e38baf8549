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
import java.util.Map;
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
  private final Drained drained;
  private final Stopwatch unchanged = new Stopwatch();

  DrainPilot(
      ControlSettings settings, LongSupplier wallMillis, BooleanSupplier enabled, Drained drained) {
    this.drained = drained;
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
    boolean anyBack = before.version() == version && before.anyBack();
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
        held.add(permit.renewedBy(report));
      } else if (!report.health().outdated()) {
        long awayMillis = Math.max(1, now - permit.grantedMillis());
        usualMillis = usualMillis == 0 ? awayMillis : (3 * usualMillis + awayMillis) / 4;
        strikes = 0;
        anyBack |= report.health().version() == version;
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
    boolean mayHalt = rolling != null && rolling.terms().rollbackOf() == 0;
    boolean struckOut = mayHalt && strikes >= MAX_STRIKES;
    if (lapsed.isEmpty() && !struckOut && !asking(control, held, survey).isEmpty()) {
      long usual = usualMillis;
      held.addAll(
          drained.grant(
              before.serial(),
              survey.nowNanos(),
              elsewhere -> grants(control, held, elsewhere, usual, survey, now)));
    }
    if (!held.equals(before.held())) {
      return Optional.of(
          new Command.SetPermits(
              new Permits(
                  before.serial() + 1,
                  List.copyOf(held),
                  usualMillis,
                  version,
                  strikes,
                  struck ? now : before.struckMillis(),
                  anyBack)));
    }
    return struckOut || (mayHalt && isBlocked(control, held, anyBack, survey))
        ? Optional.of(
            new Command.Halt(version, "hosts that were drained to load it keep failing to return"))
        : Optional.empty();
  }

  /**
   * Whether hosts wait, and all that the rollout has drained keep restarting. One may do that for
   * reasons of its own, so it counts only while no host would have to drain again to go back.
   */
  private static boolean isBlocked(
      Control control, List<Permit> held, boolean anyBack, Survey survey) {
    List<Permit> own =
        held.stream().filter(permit -> permit.version() == control.rollingVersion()).toList();
    return own.size() >= (anyBack ? 2 : 1)
        && own.stream().allMatch(Permit::keepsRestarting)
        && !asking(control, held, survey).isEmpty();
  }

  /** The hosts that wait for a permit, with their reports. */
  private static Map<Node, Report> asking(Control control, List<Permit> held, Survey survey) {
    Set<String> holders = holders(held);
    var asking = new HashMap<Node, Report>();
    for (String name : survey.notable().get()) {
      Node host = control.roster().nodes().get(name);
      Report report = survey.heard(name);
      if (host != null
          && host.role() == Role.SUBSCRIBER
          && report != null
          && report.health().drainRequest() != 0
          && !holders.contains(host.name())
          && !isPausedAt(control, report)) {
        asking.put(host, report);
      }
    }
    return asking;
  }

  private static Set<String> holders(List<Permit> held) {
    return held.stream().map(Permit::host).collect(Collectors.toSet());
  }

  /** A host that is away for another table has its place already. */
  private List<Permit> grants(
      Control control,
      List<Permit> held,
      Set<String> elsewhere,
      long usualMillis,
      Survey survey,
      long nowMillis) {
    Set<String> holders = holders(held);
    var present = new HashMap<Pool, Integer>();
    var away = new HashMap<Pool, Integer>();
    for (Node host : control.roster().nodes(Role.SUBSCRIBER)) {
      if (holders.contains(host.name()) || elsewhere.contains(host.name())) {
        away.merge(Pool.of(host), 1, Integer::sum);
      } else if (survey.heard(host.name()) == null) {
        continue;
      }
      present.merge(Pool.of(host), 1, Integer::sum);
    }
    Map<Node, Report> asking = asking(control, held, survey);
    var granted = new ArrayList<Permit>();
    for (Node host : asking.keySet().stream().sorted(inTurn(control)).toList()) {
      Pool pool = Pool.of(host);
      int places = Math.max(1, (int) (present.getOrDefault(pool, 0) * percent(usualMillis) / 100));
      if (elsewhere.contains(host.name()) || away.merge(pool, 1, Integer::sum) <= places) {
        granted.add(
            Permit.answering(
                host.name(),
                Objects.requireNonNull(asking.get(host)),
                nowMillis,
                control.rollingVersion()));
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
