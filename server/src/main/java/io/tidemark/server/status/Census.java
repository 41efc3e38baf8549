package io.tidemark.server.status;

import static io.tidemark.node.Figures.known;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.status.FleetStatus.Member;
import io.tidemark.api.status.FleetStatus.Spread;
import io.tidemark.api.status.FleetStatus.Totals;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.origin.control.Audience;
import io.tidemark.origin.control.Roster;
import io.tidemark.origin.fleet.FleetWatch;
import io.tidemark.origin.fleet.Restarts;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the roster with the reports, giving each relay and subscriber its line.
 *
 * @param feedLagMillis the most that any continuous feed lags; null if that is unknown
 */
record Census(
    Roster roster,
    FleetWatch watch,
    Survey survey,
    UUID logId,
    long head,
    @Nullable Long feedLagMillis) {
  static final Duration LIMIT = Duration.ofSeconds(5);

  /** A subscriber that has been loading for longer is worth a look. */
  private static final Duration USUAL_START = Duration.ofMinutes(10);

  /** An agent that has been stopped for longer is not just being deployed. */
  private static final Duration USUAL_RESTART = Duration.ofMinutes(1);

  /** Every state, the worst first. */
  static final List<String> STATES =
      List.of("diverged", FleetStatus.SILENT, "cut_off", "behind", "loading", "live");

  private static final Comparator<Member> WORST_FIRST =
      Comparator.comparingInt((Member member) -> STATES.indexOf(member.state()))
          .thenComparing(member -> member.problems().isEmpty())
          .thenComparing(member -> !member.outdated())
          .thenComparing(
              Member::reportedStalenessMs, Comparator.nullsFirst(Comparator.reverseOrder()))
          .thenComparing(Member::name);

  /** The nodes in this role, the worst first, with those that the leader is about to enrol. */
  List<Member> members(Role role) {
    return members(roster.nodes(role).stream(), survey.heard(role).stream().map(Report::node))
        .sorted(WORST_FIRST)
        .toList();
  }

  private Stream<Member> members(Stream<Node> enrolled, Stream<Node> heard) {
    var nodes = new HashMap<String, Node>();
    Stream.concat(enrolled.filter(node -> !isBeingRestarted(node)), heard)
        .forEach(node -> nodes.put(node.name(), node));
    return nodes.values().stream().map(this::member);
  }

  /** Part of the subscribers' {@link #totals}. */
  record Tally(int subscribers, int live, @Nullable Spread reportedMs) {}

  /** Makes no line for a steady host. */
  Tally tally() {
    Set<String> notable = Set.copyOf(survey.notable().get());
    var standings = new ArrayList<Standing>();
    survey
        .sightings()
        .forEach((name, last) -> {
          if (!notable.contains(name)) {
            standings.add(standing(last));
          }
        });
    members(
            subscribers(notable, roster.nodes()::get),
            subscribers(notable, this::heardNode).filter(node -> notable.contains(node.name())))
        .forEach(member -> standings.add(Standing.of(member)));
    long live = standings.stream().filter(each -> each.state.equals("live")).count();
    return new Tally(standings.size(), (int) live, spread(standings.stream()));
  }

  /** How fresh a node counts, by this origin's bound and by its own figure. */
  private record Standing(String state, @Nullable Long boundMs, @Nullable Long reportedMs) {
    static Standing of(Member member) {
      return new Standing(member.state(), member.logStalenessMs(), member.reportedStalenessMs());
    }

    /** The node's own figure, unless that may be an old report's. */
    @Nullable Long charted() {
      return state.equals("behind") ? boundMs : reportedMs;
    }
  }

  private Standing standing(Sighting sighting) {
    // A silent node may have restarted from an old checkpoint, so its last report bounds nothing.
    if (!survey.present(sighting)) {
      return new Standing(FleetStatus.SILENT, null, null);
    }
    Sighting.Glance last = sighting.glance();
    Long bound = known(watch.logStalenessMillis(last, logId));
    boolean late = last.state() == Health.State.LIVE && (bound == null || bound > LIMIT.toMillis());
    return new Standing(
        (late ? Health.State.BEHIND : last.state()).word(),
        bound,
        known(last.logStalenessMillis()));
  }

  private @Nullable Node heardNode(String name) {
    Report report = survey.heard(name);
    return report == null ? null : report.node();
  }

  private static Stream<Node> subscribers(
      Set<String> names, Function<String, @Nullable Node> nodes) {
    return names.stream()
        .flatMap(name -> Stream.ofNullable(nodes.apply(name)))
        .filter(node -> node.role() == Role.SUBSCRIBER);
  }

  private boolean isBeingRestarted(Node node) {
    Sighting last = survey.sightings().get(node.name());
    return node.role() == Role.SUBSCRIBER
        && last != null
        && last.report().leaving()
        && survey.nowNanos() - last.heardNanos() < USUAL_RESTART.toNanos();
  }

  /**
   * Whether it is loading as any new process does: not for long, nor over and over. Or else it has
   * a permit, which says when it is late.
   */
  boolean isStarting(Member member) {
    Sighting sighting = survey.sightings().get(member.name());
    if (sighting == null || !member.state().equals("loading") || !member.problems().isEmpty()) {
      return false;
    }
    if (roster.permits().isHeldBy(member.name())) {
      return true;
    }
    Restarts restarts = sighting.restarts();
    return (restarts == null || restarts.alone())
        && survey.nowNanos() - sighting.firstHeardNanos() < USUAL_START.toNanos();
  }

  private Member member(Node node) {
    String http = node.http().isEmpty() ? null : node.http();
    String slice = node.slice().isWhole() ? null : node.slice().toString();
    Sighting sighting = survey.sightings().get(node.name());
    List<Problem> clash = watch.nameClash(node.name());
    if (sighting == null) {
      return new Member(
          node.name(),
          node.region(),
          node.zone(),
          http,
          slice,
          null,
          null,
          FleetStatus.SILENT,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          0,
          false,
          false,
          false,
          null,
          null,
          "not heard from since this origin started",
          texts(clash));
    }
    // In this order, a heartbeat in between cannot make the bound too low for the position shown.
    Standing standing = standing(sighting);
    Report report = sighting.report();
    Health health = report.health().with(clash);
    String state = standing.state;
    Long staleness = standing.boundMs;
    boolean silent = state.equals(FleetStatus.SILENT);
    boolean placed =
        !silent && health.position() != Health.NONE && !Audience.awaitsAdoption(health, logId);
    String reason = health.reason();
    MemoryUse memory = silent ? null : health.memory();
    if (health.state() == Health.State.LIVE && state.equals("behind")) {
      reason =
          "its reports are late, or this origin cannot vouch for them"
              + (reason.isEmpty() ? "" : "; " + reason);
    }
    return new Member(
        node.name(),
        node.region(),
        node.zone(),
        http,
        slice,
        report.nodeInfo().release(),
        report.nodeInfo().certificateExpiry(),
        state,
        health.version() > 0 ? health.version() : null,
        known(health.position()),
        placed ? Math.max(0, head - health.position()) : null,
        whole(health, staleness),
        staleness,
        standing.reportedMs,
        Math.max(0, survey.nowNanos() - sighting.heardNanos()) / 1_000_000,
        report.upstream().isEmpty() ? null : report.upstream(),
        report.children(),
        health.outdated(),
        health.leftBehind(),
        health.loadingAt() != Health.NONE,
        memory == null ? null : memory.usedBytes(),
        memory == null ? null : memory.leftBytes(),
        reason,
        texts(health.problems()));
  }

  /**
   * The names of those with under a fifth of their cap left. A host also holds the next version or
   * the last for a while, so it counts with no more than its share of the table's size.
   */
  List<String> shortOfMemory(List<Member> subscribers, @Nullable Long tableBytes) {
    return subscribers.stream()
        .filter(host -> host.memoryBytes() != null && tableBytes != null)
        .map(host -> Objects.requireNonNull(survey.sightings().get(host.name())).report())
        .filter(report ->
            Objects.requireNonNull(report.health().memory())
                .isShort(
                    Objects.requireNonNull(tableBytes)
                        * report.node().slice().groups().size()
                        / Groups.COUNT))
        .map(report -> report.node().name())
        .toList();
  }

  private static List<String> texts(List<Problem> problems) {
    return problems.stream().map(Problem::text).toList();
  }

  /**
   * A report may have waited for any time, so the whole is reckoned from what this origin knows
   * now. The node's own figure counts too, as it alone knows how long it has been left on a
   * version.
   */
  private @Nullable Long whole(Health health, @Nullable Long logMillis) {
    long byPosition = watch.feedStalenessMillis(health.position(), survey.nowNanos());
    if (logMillis == null
        || feedLagMillis == null
        || byPosition == Health.NONE
        || health.stalenessMillis() == Health.NONE) {
      return null;
    }
    long beforeLog = health.stalenessMillis() - health.logStalenessMillis();
    return Math.max(byPosition, logMillis + Math.max(beforeLog, feedLagMillis));
  }

  private static @Nullable Spread spread(Stream<Standing> standings) {
    // One that is loading serves nothing, so an unknown staleness of its own harms no read.
    long[] sorted =
        standings
            .filter(each -> !each.state.equals("loading") || each.reportedMs != null)
            .mapToLong(each -> Objects.requireNonNullElse(each.charted(), Long.MAX_VALUE))
            .sorted()
            .toArray();
    IntFunction<@Nullable Long> at = rank -> sorted[rank] == Long.MAX_VALUE ? null : sorted[rank];
    int count = sorted.length;
    return count == 0
        ? null
        : new Spread(
            at.apply((count - 1) / 2),
            at.apply(Math.ceilDiv(count * 99, 100) - 1),
            at.apply(count - 1));
  }

  static List<FleetStatus.Group> zones(List<Member> members) {
    return members.stream()
        .collect(Collectors.groupingBy(Member::place, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(zone -> new FleetStatus.Group(zone.getKey(), totals(zone.getValue())))
        .toList();
  }

  /** A slice whose hosts have all left is listed until it is forgotten. */
  List<FleetStatus.Group> slices(List<Member> members) {
    var bySlice = new TreeMap<Slice, List<Member>>();
    roster.slices().forEach(slice -> bySlice.put(slice, new ArrayList<>()));
    for (Member member : members) {
      Slice slice = member.slice() == null ? Slice.WHOLE : Slice.parse(member.slice());
      bySlice.computeIfAbsent(slice, _ -> new ArrayList<>()).add(member);
    }
    List<Member> whole = bySlice.remove(Slice.WHOLE);
    var groups = new ArrayList<FleetStatus.Group>();
    bySlice.forEach(
        (slice, hosts) -> groups.add(new FleetStatus.Group(slice.toString(), totals(hosts))));
    if (whole != null && !whole.isEmpty() && !groups.isEmpty()) {
      groups.add(new FleetStatus.Group(FleetStatus.WHOLE, totals(whole)));
    }
    return groups;
  }

  static Totals totals(List<Member> members) {
    var states = new LinkedHashMap<String, Integer>();
    STATES.reversed().forEach(state -> states.put(state, 0));
    members.forEach(member -> states.merge(member.state(), 1, Integer::sum));
    return new Totals(
        members.size(),
        states,
        (int) members.stream().filter(Member::outdated).count(),
        spread(members.stream().map(Standing::of)),
        members.stream()
            .map(Member::memoryLeftBytes)
            .filter(Objects::nonNull)
            .min(Long::compare)
            .orElse(null));
  }
}
