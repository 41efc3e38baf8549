package io.tidemark.origin.control;

import io.tidemark.core.Features;
import io.tidemark.core.Majority;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says when one of the {@link Features} is enabled, and refuses its use until then. Safe on any
 * thread. Each table's log enables a feature by itself, but the nodes of all tables decide when.
 */
public final class FeatureGate {
  /**
   * How long a node counts after its last report. Enabling a feature cuts off for good whoever
   * lacks it, so a restart or a short partition must not be enough.
   */
  private static final Duration HEARD_WITHIN = Duration.ofMinutes(10);

  private static final int MAX_NAMED = 5;

  private static final String NO_DOWNGRADE =
      ". The origins have used it since a restore or a takeover, so none can be downgraded to 0.4.1";

  /**
   * One that holds or may get parts of the table. It sends no reports.
   *
   * @param build null if this origin has never heard it
   */
  public record TableServer(String name, @Nullable NodeInfo build, Duration silence) {
    boolean holdsBack(String feature) {
      return silence.compareTo(HEARD_WITHIN) < 0
          && (build == null || !build.features().contains(feature));
    }
  }

  /** A node that lacked a feature when its table was dropped, and so has nowhere to report. */
  private record Orphan(String name, String feature, long sinceNanos) {}

  private final ControlState state;
  private final Supplier<Survey> surveys;
  private final Supplier<Collection<String>> voters;
  private final Function<String, @Nullable OriginHealth> standings;
  private final Queue<Orphan> orphans = new ConcurrentLinkedQueue<>();

  /** The dropped logs whose every orphan this process knows. */
  private final Set<UUID> bequeathed = ConcurrentHashMap.newKeySet();

  private volatile Supplier<List<UUID>> dropped = List::of;
  private volatile Supplier<Stream<FeatureGate>> others = Stream::empty;
  private volatile Supplier<List<TableServer>> servers = List::of;
  private volatile Supplier<List<TableServer>> callers = List::of;
  private volatile BooleanSupplier follows = () -> false;
  private volatile BooleanSupplier unused = () -> false;
  private volatile BooleanSupplier timeIsHeld = () -> false;
  private volatile Predicate<Duration> recoveredWithin = _ -> false;
  private volatile @Nullable Long followedNanos;

  /**
   * @param standings of each origin by name; null for a silent one
   */
  public FeatureGate(
      ControlState state,
      Supplier<Survey> surveys,
      Supplier<Collection<String>> voters,
      Function<String, @Nullable OriginHealth> standings) {
    this.state = state;
    this.surveys = surveys;
    this.voters = voters;
    this.standings = standings;
  }

  /** Names the gates of the cluster's tables at any moment. This one may be among them. */
  public void decideWith(Supplier<Stream<FeatureGate>> gates) {
    others = gates;
  }

  /** Names the table's servers at any moment. */
  public void countAlso(Supplier<List<TableServer>> tableServers) {
    servers = tableServers;
  }

  /** Names the servers that call this origin, with or without a table to hold. */
  public void countCallers(Supplier<List<TableServer>> tableServers) {
    callers = tableServers;
  }

  /** For a table that is being dropped. Its hosts may yet load another of its name. */
  public void leaveNodesToOthers(UUID log) {
    for (String feature : offered()) {
      List<String> older =
          lackingHere(feature).stream().filter(name -> !voters.get().contains(name)).toList();
      all()
          .forEach(heir -> {
            long now = heir.surveys.get().nowNanos();
            older.forEach(name -> heir.orphans.add(new Orphan(name, feature, now)));
          });
    }
    if (hasListened(Sighting.SILENCE) && !mayMissNodesHere()) {
      all().forEach(heir -> heir.bequeathed.add(log));
    }
  }

  /** Names the logs of the tables that were ever dropped. It is enough to tell one gate. */
  public void asksOfDrops(Supplier<List<UUID>> logs) {
    dropped = logs;
  }

  private boolean isUpgraded(Orphan orphan) {
    return all()
        .flatMap(gate -> Stream.ofNullable(gate.surveys.get().sightings().get(orphan.name)))
        .anyMatch(last -> last.report().nodeInfo().features().contains(orphan.feature));
  }

  public List<TableServer> tableServers() {
    return Stream.concat(servers.get().stream(), callers.get().stream()).toList();
  }

  /**
   * Says how to tell whether the table is a standby or is being restored, so that another cluster's
   * nodes may come.
   */
  public void standsByWhile(BooleanSupplier test) {
    follows = test;
  }

  /** Says how to tell whether the cluster has never held a change, a version or a named table. */
  public void isUnusedWhile(BooleanSupplier test) {
    unused = test;
  }

  /** Says how to tell of a recent restore or takeover, which may be from before this process. */
  public void asksOfRecovery(Predicate<Duration> wasWithin) {
    recoveredWithin = wasWithin;
  }

  /** Says how to tell whether the ledger may hold its time, which release 0.4.1 cannot. */
  public void mayHoldTimeWhile(BooleanSupplier test) {
    timeIsHeld = test;
  }

  /**
   * What gives this table the features of the cluster whose rows it is to take, to be proposed in
   * order. Only a node that is known to lack one holds that up: to wait for a silent origin would
   * stop a recovery that a majority can do. Nor do the hosts of a table with no version, as they
   * wait for the very rows.
   *
   * @throws NotAllowedException with {@code feature_disabled} if a node lacks one, and with {@code
   *     unavailable} if this origin cannot tell yet
   */
  public List<Command> inherit(List<String> features) {
    List<String> needed =
        features.stream().filter(feature -> !state.features().contains(feature)).toList();
    for (String feature : needed.stream().filter(each -> !isSettled(each)).toList()) {
      List<String> older = knownToLack(feature, gate -> gate.state.hasVersions());
      if (!older.isEmpty()) {
        throw new NotAllowedException(
            "feature_disabled",
            "the feature %s is not enabled: %s".formatted(feature, describeUpgrade(older)));
      } else if (!knowsWhoHas(feature)) {
        throw new NotAllowedException(
            "unavailable", "this origin has yet to hear which nodes have the feature " + feature);
      }
    }
    return needed.stream().<Command>map(Command.EnableFeature::new).toList();
  }

  /** Whether a majority of the voters has it, and any other node has had the time to object. */
  private boolean knowsWhoHas(String feature) {
    return hasListened(Sighting.SILENCE)
        ? mostHave(feature)
        : lacking(feature).isEmpty() && all().noneMatch(gate -> gate.state.hasVersions());
  }

  private boolean mostHave(String feature) {
    return voters.get().size() - votersLacking(feature).size() >= Majority.of(voters.get().size());
  }

  /** Whether a majority of the voters has it, and none of the others is known to lack it. */
  public boolean suitsVoters(String feature) {
    return mostHave(feature)
        && votersLacking(feature).stream().map(standings).allMatch(Objects::isNull);
  }

  /** Whether the table has no version, and waits for that of a backup or of a primary. */
  public boolean awaitsRows() {
    return follows.getAsBoolean() && !state.hasVersions();
  }

  /** Those nodes take a while to move after a takeover. */
  private boolean mayInheritNodes() {
    long now = surveys.get().nowNanos();
    if (follows.getAsBoolean()) {
      followedNanos = now;
    }
    Long last = followedNanos;
    return (last != null && now - last < HEARD_WITHIN.toNanos())
        || recoveredWithin.test(HEARD_WITHIN);
  }

  private boolean awaitsPrimary() {
    return all().anyMatch(FeatureGate::mayInheritNodes);
  }

  private Stream<FeatureGate> all() {
    return Stream.concat(Stream.of(this), others.get()).distinct();
  }

  /**
   * To be called before anything that needs the feature is proposed.
   *
   * @throws NotAllowedException unless it is enabled
   */
  public void require(String feature) {
    if (!state.features().contains(feature)) {
      throw new NotAllowedException(
          "feature_disabled",
          "the feature %s is not enabled: %s".formatted(feature, describeWait(feature)));
    }
  }

  /** The features that some origin has and that are not enabled, each with what it waits for. */
  public Map<String, String> waiting() {
    var waiting = new TreeMap<String, String>();
    offered().forEach(feature -> waiting.put(feature, describeWait(feature)));
    if (all().anyMatch(gate -> gate.timeIsHeld.getAsBoolean())) {
      waiting.computeIfPresent(Features.RELEASE_5, (_, why) -> why + NO_DOWNGRADE);
    }
    return waiting;
  }

  /** A few of the nodes that hold a feature back, and that have reported without it. */
  public List<String> lackedBy(String feature) {
    return knownToLack(feature, _ -> true).stream().limit(MAX_NAMED).toList();
  }

  private List<String> knownToLack(String feature, Predicate<FeatureGate> countsHosts) {
    return all()
        .flatMap(gate -> gate.knownToLackHere(feature, countsHosts.test(gate)))
        .distinct()
        .toList();
  }

  private Stream<String> knownToLackHere(String feature, boolean countsHosts) {
    Map<String, Sighting> sightings = surveys.get().sightings();
    Collection<String> origins = voters.get();
    Stream<String> older =
        tableServers().stream()
            .filter(server -> server.build != null && server.holdsBack(feature))
            .map(TableServer::name);
    return Stream.concat(
        lackingHere(feature).stream()
            .filter(node -> {
              Sighting last = sightings.get(node);
              return origins.contains(node)
                  ? standings.apply(node) != null
                  : last != null && (countsHosts || last.report().node().role() != Role.SUBSCRIBER);
            }),
        older);
  }

  /** What the leader is to propose now, in order. */
  public List<Command> due() {
    return offered().stream()
        .filter(feature -> isSettled(feature) || (!awaitsPrimary() && suitsAll(feature)))
        .<Command>map(Command.EnableFeature::new)
        .toList();
  }

  /** A new cluster does not wait for a founder that has fallen silent. */
  private boolean suitsAll(String feature) {
    return unused.getAsBoolean()
        ? lackedBy(feature).isEmpty() && knowsWhoHas(feature)
        : hasListened(Sighting.SILENCE) && !mayMissNodes() && lacking(feature).isEmpty();
  }

  /**
   * A feature that a starting origin waits for before it is ready, and a table before its first
   * write, so that neither begins by older rules. A new cluster does not wait for an older node.
   */
  public Optional<String> imminent() {
    if (!state.features().containsAll(Features.BASELINE) && isLedByOldest() && awaitsPrimary()) {
      // Such a leader enables nothing until `follow` or `restore` has got through.
      return Optional.empty();
    }
    return Features.supported().stream()
        .filter(feature -> !state.features().contains(feature))
        .filter(feature ->
            isSettled(feature)
                || (unused.getAsBoolean() && !awaitsPrimary() && lackedBy(feature).isEmpty()))
        .findFirst();
  }

  /** Whether an origin of release 0.4.1 leads. */
  private boolean isLedByOldest() {
    return voters.get().stream()
        .map(standings)
        .anyMatch(one ->
            one != null && one.leader() && one.nodeInfo().features().equals(Features.BASELINE));
  }

  /** Whether no node that lacks it can be served in any case. */
  public boolean isSettled(String feature) {
    return Features.BASELINE.contains(feature)
        || all().anyMatch(gate -> gate.state.features().contains(feature));
  }

  private boolean hasListened(Duration span) {
    return surveys.get().listened().compareTo(span) > 0;
  }

  private boolean mayMissNodes() {
    return all().anyMatch(FeatureGate::mayMissNodesHere)
        || all().anyMatch(FeatureGate::mayMissOrphans);
  }

  private boolean mayMissNodesHere() {
    return !state.departures().areAllKnown() && !hasListened(HEARD_WITHIN);
  }

  /** Nothing says who held a table that was dropped before this process listened. */
  private boolean mayMissOrphans() {
    return !hasListened(HEARD_WITHIN) && !bequeathed.containsAll(dropped.get());
  }

  private List<String> offered() {
    return voters.get().stream()
        .map(standings)
        .filter(Objects::nonNull)
        .flatMap(standing -> standing.nodeInfo().features().stream())
        .filter(feature -> !state.features().contains(feature))
        .distinct()
        .toList();
  }

  /** The nodes that are not known to have it, the voters first. */
  private List<String> lacking(String feature) {
    return all().flatMap(gate -> gate.lackingHere(feature).stream()).distinct().toList();
  }

  /** The voters that are not known to have it. */
  private List<String> votersLacking(String feature) {
    var lacking = new ArrayList<String>();
    for (String voter : new TreeSet<>(voters.get())) {
      OriginHealth standing = standings.apply(voter);
      if (standing == null || !standing.nodeInfo().features().contains(feature)) {
        lacking.add(voter);
      }
    }
    return lacking;
  }

  private List<String> lackingHere(String feature) {
    var lacking = new ArrayList<>(votersLacking(feature));
    Survey survey = surveys.get();
    var known = new TreeSet<String>();
    // One that is silent, has not left and is not in the roster was forgotten by an operator.
    survey
        .sightings()
        .forEach((name, last) -> {
          if (survey.present(last) || last.report().leaving()) {
            known.add(name);
          }
        });
    // Those that are or were in the roster may have reported before this origin began to listen.
    state
        .departures()
        .names()
        .filter(name -> !survey.sightings().containsKey(name))
        .forEach(known::add);
    state.control().roster().nodes().values().stream()
        .filter(node -> node.role() != Role.ORIGIN)
        .map(Node::name)
        .forEach(known::add);
    for (String name : known) {
      Sighting last = survey.sightings().get(name);
      boolean has = last != null && last.report().nodeInfo().features().contains(feature);
      if (!has && survey.silentFor(name).compareTo(HEARD_WITHIN) < 0) {
        lacking.add(name);
      }
    }
    tableServers().stream()
        .filter(server -> server.holdsBack(feature))
        .forEach(server -> lacking.add(server.name));
    orphans.removeIf(orphan ->
        survey.nowNanos() - orphan.sinceNanos >= HEARD_WITHIN.toNanos() || isUpgraded(orphan));
    orphans.stream()
        .filter(orphan -> orphan.feature.equals(feature))
        .forEach(orphan -> lacking.add(orphan.name));
    return lacking;
  }

  private String describeWait(String feature) {
    if (isSettled(feature)) {
      return "it waits only for the leader";
    } else if (awaitsPrimary()) {
      return "it waits until `follow` finds it enabled in the followed cluster, or until ten minutes after a takeover or a restore";
    }
    List<String> lacking = lacking(feature);
    if (lacking.isEmpty()) {
      return !mayMissNodes()
          ? "every node has it, so it will be within seconds"
          : "it waits until the leader has run for ten minutes, as a node that lacks it may be restarting";
    }
    return describeUpgrade(lacking);
  }

  private static String describeUpgrade(List<String> lacking) {
    int named = Math.min(lacking.size(), MAX_NAMED);
    return "it waits for an upgrade of "
        + String.join(", ", lacking.subList(0, named))
        + (named == lacking.size() ? "" : " and %d more".formatted(lacking.size() - named));
  }
}
