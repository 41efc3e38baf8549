package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.status.FleetStatus.Member;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Restriction;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.fleet.Callers;
import io.tidemark.origin.control.Audience;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlSettings;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.FeatureGate;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.fleet.FleetWatch;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.origin.placed.PlacementStatus;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.origin.tables.TableSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts together the fleet's status from what this origin knows. Safe on any thread.
 *
 * @param standings of each origin by name; null for a silent one
 * @param awaited what keeps the cluster closed to writes; null if nothing does
 */
public record StatusAssembler(
    String self,
    LongSupplier wallMillis,
    ControlState state,
    FleetWatch watch,
    FeatureGate gate,
    LongSupplier head,
    Function<String, @Nullable OriginHealth> standings,
    Supplier<List<FleetStatus.Source>> sources,
    Supplier<List<FleetStatus.Feed>> feeds,
    Supplier<@Nullable String> awaited,
    ControlSettings settings,
    Subject table) {
  /**
   * The table that it describes.
   *
   * @param optional whether it is the default one, has only erasures, and the cluster has others
   * @param nextBuild what will stop its next build; null if nothing is known to
   * @param followsDropped whether it is a standby's copy of a table that has been dropped
   * @param awaitsFollower whether a write that came so long ago would still wait for {@code follow}
   * @param servers empty unless it is placed
   * @param formerFolders the table servers that keep a former log's rows
   * @param size null if it is not measured
   */
  public record Subject(
      TableName name,
      boolean builds,
      BooleanSupplier optional,
      Supplier<@Nullable String> nextBuild,
      BooleanSupplier followsDropped,
      Predicate<Duration> awaitsFollower,
      Supplier<Optional<PlacementStatus>> servers,
      Supplier<List<String>> formerFolders,
      @Nullable TableSize size) {
    /** One that is not placed. */
    public Subject(
        TableName name,
        boolean builds,
        BooleanSupplier optional,
        Supplier<@Nullable String> nextBuild,
        BooleanSupplier followsDropped) {
      this(
          name,
          builds,
          optional,
          nextBuild,
          followsDropped,
          _ -> false,
          Optional::empty,
          List::of,
          null);
    }

    /** The live table's counts now, if they are at hand. */
    public Optional<TableFigures> figures() {
      return Optional.ofNullable(size).flatMap(TableSize::figures);
    }
  }

  /**
   * What the asker wants to know.
   *
   * @param worst how many subscribers to list
   * @param visible the tables that it may learn of
   */
  public record Query(
      int worst, Duration maxVersionAge, Duration maxSourceSilence, Predicate<TableName> visible) {
    public static final Query TOTALS = new Query(0, Duration.ofHours(36), Duration.ofMinutes(5));

    public Query(int worst, Duration maxVersionAge, Duration maxSourceSilence) {
      this(worst, maxVersionAge, maxSourceSilence, _ -> true);
    }
  }

  /** Whether this origin is in touch with a majority, and has had time to hear from the fleet. */
  public boolean informed() {
    List<Node> counted =
        state.control().roster().nodes().values().stream()
            .filter(node -> node.role() != Role.ORIGIN)
            .toList();
    return watch.current() && watch.survey().settled(counted);
  }

  /** Empty until the cluster has formed. */
  public Optional<FleetStatus> status(Query query) {
    return status(query, new Inventory(wallMillis.getAsLong()));
  }

  /** The same, adding its nodes to those of other tables. */
  Optional<FleetStatus> status(Query query, Inventory cluster) {
    ControlState.Applied applied = state.applied();
    return Optional.ofNullable(applied.catalog())
        .map(catalog -> status(query, applied.control(), catalog, cluster));
  }

  ErasureDelays erasureDelays(Control control) {
    return new ErasureDelays(
        control, settings.logRetention(), wallMillis.getAsLong(), positions(control));
  }

  /** By the last report of each counted node that holds data. */
  private Map<String, Long> positions(Control control) {
    Catalog catalog = state.applied().catalog();
    if (catalog == null) {
      return Map.of();
    }
    var positions = new HashMap<String, Long>();
    for (Sighting sighting : watch.survey().sightings().values()) {
      String name = sighting.report().node().name();
      Health health = sighting.report().health();
      if (health.position() != Health.NONE && control.roster().nodes().containsKey(name)) {
        positions.put(name, applied(health, catalog));
      }
    }
    return positions;
  }

  /** Another log's data counts as 0, and an abandoned history's as far as it is shared. */
  private static long applied(Health health, Catalog catalog) {
    if (Audience.foreign(health, catalog.logId())) {
      return 0;
    }
    return catalog.history().forksFrom(health.history())
        ? Math.min(health.position(), catalog.history().sharedPosition(health.history()).orElse(0))
        : health.position();
  }

  private FleetStatus status(Query query, Control control, Catalog catalog, Inventory cluster) {
    Survey survey = watch.survey();
    List<FleetStatus.Feed> continuous = feeds.get();
    Long feedLag =
        continuous.stream()
            .max(FleetStatus.Feed.BY_LAG)
            .orElse(new FleetStatus.Feed("", List.of(), 0L))
            .lagMs();
    var census =
        new Census(control.roster(), watch, survey, catalog.logId(), head.getAsLong(), feedLag);
    List<Member> relays = census.members(Role.RELAY);
    List<Member> subscribers = census.members(Role.SUBSCRIBER);
    FleetStatus.Totals totals = Census.totals(subscribers);
    List<FleetStatus.Origin> origins =
        catalog.nodes(Role.ORIGIN).stream().map(node -> origin(node, catalog)).toList();
    List<FleetStatus.Source> written = sources.get();
    Long age =
        control
            .history()
            .live()
            .map(live -> ageMillis(control.history(), control.history().wholeBuildBehind(live)))
            .orElse(null);

    var inventory = new Inventory(wallMillis.getAsLong());
    count(catalog, survey, List.of(relays, subscribers), inventory);
    count(catalog, survey, List.of(relays, subscribers), cluster);
    Callers callers = callers(catalog);
    inventory.add(callers);
    cluster.add(callers);
    List<FleetStatus.Expiry> expiring = inventory.expiring();

    List<Restriction> restrictions = catalog.policy().restrictions();
    boolean ages = table.builds && Restriction.find(restrictions, Restriction.Kind.BUILDS) == null;
    var verdict = new FleetFindings();
    verdict.origins(self, watch.current(), origins);
    boolean unused = age == null && subscribers.isEmpty() && table.optional.getAsBoolean();
    // Even an unused table that waits stops every backup and erasure of all tables.
    verdict.closed(awaited.get());
    verdict.restrictions(restrictions);
    TableSize.Trend size = Optional.ofNullable(table.size).flatMap(TableSize::trend).orElse(null);
    List<String> shortOfMemory =
        census.shortOfMemory(subscribers, size == null ? null : size.bytes());
    verdict.room(
        table.name,
        size,
        Restriction.find(restrictions, Restriction.Kind.SIZE),
        subscribers,
        shortOfMemory);
    if (!unused) {
      verdict.slices(control.roster(), subscribers);
      verdict.table(
          age,
          ages ? query.maxVersionAge() : null,
          totals,
          subscribers.stream().filter(census::isStarting).count());
    }
    verdict.missedTables(callers.missedTables(), query.visible());
    table.servers.get().ifPresent(verdict::tableServers);
    verdict.formerFolders(table.formerFolders.get());
    verdict.members("relay", relays, census::isStarting);
    verdict.members("subscriber", subscribers, census::isStarting);
    verdict.lateFromDrain(subscribers, control.roster().permits().late(wallMillis.getAsLong()));

    verdict.leftBehind(
        subscribers,
        number -> control.history().get(number).map(old -> ageMillis(control.history(), old)));
    verdict.versions(control.history().inService());
    verdict.sources(FleetStatus.unproved(written, continuous), query.maxSourceSilence());
    verdict.nextBuild(table.nextBuild.get());
    verdict.followsDropped(table.followsDropped.getAsBoolean());
    verdict.setAside(written);
    verdict.erasures(erasureDelays(control));
    verdict.certificates(expiring, wallMillis.getAsLong());
    if (watch.current()) {
      verdict.feeds(continuous);
      verdict.awaitsFollower(table.awaitsFollower.test(Census.LIMIT));
    }
    return new FleetStatus(
        verdict.level(),
        verdict.problems(),
        self,
        catalog.logId(),
        census.head(),
        catalog.logAfter(),
        catalog.live(),
        table.builds ? age : null,
        Census.LIMIT.toMillis(),
        catalog.adoptShare(),
        totals,
        Census.zones(subscribers),
        census.slices(subscribers),
        inventory.releases(),
        features(catalog),
        inventory.firstExpiry(),
        expiring.size(),
        Rollouts.newest(control)
            .map(version ->
                Rollouts.status(version, control, catalog.logId(), survey, settings.waveInterval()))
            .orElse(null),
        written,
        continuous,
        origins,
        relays,
        subscribers.subList(0, Math.min(query.worst(), subscribers.size())),
        List.of(
            new FleetStatus.Table(
                table.name.value(),
                verdict.level(),
                unused,
                census.head(),
                catalog.live(),
                totals,
                restrictions,
                size == null ? null : size.bytes(),
                size == null ? null : size.grownBytes(),
                shortOfMemory.size())));
  }

  private Callers callers(Catalog catalog) {
    return Callers.join(
        catalog.nodes(Role.ORIGIN).stream()
            .map(origin -> standings.apply(origin.name()))
            .filter(Objects::nonNull)
            .map(OriginHealth::callers)
            .toList());
  }

  private List<FleetStatus.Feature> features(Catalog catalog) {
    var features = new ArrayList<FleetStatus.Feature>();
    catalog
        .features()
        .forEach(name -> features.add(new FleetStatus.Feature(name, true, "", List.of())));
    gate.waiting()
        .forEach((name, why) ->
            features.add(new FleetStatus.Feature(name, false, why, gate.lackedBy(name))));
    return features;
  }

  private void count(
      Catalog catalog, Survey survey, List<List<Member>> counted, Inventory inventory) {
    for (Node origin : catalog.nodes(Role.ORIGIN)) {
      OriginHealth standing = standings.apply(origin.name());
      if (standing != null) {
        inventory.add(origin.name(), standing.nodeInfo());
      }
    }
    for (FeatureGate.TableServer server : gate.tableServers()) {
      if (server.build() != null) {
        inventory.add(server.name(), server.build());
      }
    }
    for (List<Member> members : counted) {
      for (Member member : members) {
        Sighting sighting = survey.sightings().get(member.name());
        if (sighting != null) {
          inventory.add(member.name(), sighting.report().nodeInfo());
        }
      }
    }
  }

  private long ageMillis(VersionHistory history, Published version) {
    return history.ageMillis(version, wallMillis.getAsLong());
  }

  private FleetStatus.Origin origin(Node node, Catalog catalog) {
    OriginHealth standing = standings.apply(node.name());
    if (standing == null) {
      return new FleetStatus.Origin(
          node.name(),
          node.region(),
          node.zone(),
          node.http(),
          null,
          null,
          FleetStatus.SILENT,
          false,
          null,
          "");
    }
    return new FleetStatus.Origin(
        node.name(),
        node.region(),
        node.zone(),
        node.http(),
        standing.nodeInfo().release(),
        standing.nodeInfo().certificateExpiry(),
        standing.ready() ? "ready" : "not_ready",
        standing.leader(),
        standing.head(),
        Stream.concat(
                Stream.of(
                    standing.problem().isEmpty()
                        ? asTheLeaderFinds(node, catalog)
                        : standing.problem()),
                watch.nameClash(node.name()).stream().map(Problem::text))
            .filter(words -> !words.isEmpty())
            .collect(Collectors.joining("; ")));
  }

  /** A follower cannot tell that it is its own link that is slow. */
  private String asTheLeaderFinds(Node node, Catalog catalog) {
    for (Node origin : catalog.nodes(Role.ORIGIN)) {
      OriginHealth standing = standings.apply(origin.name());
      if (standing != null && standing.leader()) {
        return standing.sick().getOrDefault(node.name(), "");
      }
    }
    return "";
  }
}
