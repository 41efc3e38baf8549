package io.tidemark.rig.sim;

import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed: a fleet starts, suffers faults under load, is healed, and must converge. */
final class Run {
  private static final Duration FAULT_TIME = Duration.ofSeconds(25);
  private static final Duration CONVERGE_WITHIN = Duration.ofSeconds(90);

  /** Which faults are drawn. */
  enum Mix {
    USUAL,
    /** The origins' disks are also copied, and brought back singly or all at once. */
    OLD_COPIES,
    /** Builds are also queued, paused, halted and rolled back. */
    ROLLOUTS,
    /** Origins are also added and removed, and one may return with an old copy of its disk. */
    MEMBERS,
    /** Tables are also created and dropped, and in half of the runs the members change too. */
    TABLES,
    /** Builds come often, and they and the rollbacks are stored as chains of deltas. */
    CHAINS,
    /** The same, with tags that expire within seconds, and clocks that are often wrong. */
    EXPIRY
  }

  private final Mix mix;
  private final MemberOperator operator;
  private final TableOperator tables;
  private final boolean membersChange;
  private final Simulation sim;
  private final RandomGenerator random;
  private final Fleet fleet;
  private final Consumer<String> story;
  private final boolean relayFaultsOnly;
  private final boolean oldCopies;
  private boolean restartsHosts;
  private @Nullable Eraser eraser;

  /** Tells the story of each fault as it happens. */
  Run(long seed, Consumer<String> listener) {
    this(seed, Mix.USUAL, listener);
  }

  Run(long seed, Mix mix, Consumer<String> listener) {
    this.mix = mix;
    oldCopies = mix == Mix.OLD_COPIES;
    sim = new Simulation(seed);
    random = sim.random();
    story = line -> listener.accept("%8.3f s  %s".formatted(sim.nanos() / 1e9, line));
    relayFaultsOnly = mix == Mix.USUAL && random.nextInt(6) == 0;
    int relays = random.nextInt(12) == 0 ? 12 : random.nextInt(relayFaultsOnly ? 1 : 0, 5);
    fleet =
        new Fleet(
            sim,
            random.nextInt(1, 4),
            random.nextInt(8) == 0 ? 5 : oldCopies && random.nextInt(6) == 0 ? 1 : 3,
            relays,
            random.nextInt(2, 7));
    operator = new MemberOperator(fleet, story);
    tables = new TableOperator(fleet, story);
    membersChange = mix == Mix.MEMBERS || (mix == Mix.TABLES && random.nextBoolean());
    if (mix == Mix.TABLES) {
      fleet.haveTablesOf(tables);
    }
    fleet.pipeline().chains = mix == Mix.CHAINS || (mix == Mix.EXPIRY && random.nextBoolean());
    if (mix == Mix.EXPIRY) {
      fleet.expire();
    }
    if (!relayFaultsOnly && random.nextBoolean()) {
      fleet.retainLogFor(Duration.ofSeconds(random.nextInt(2, 10)));
    }
  }

  /** Has the subscribers hold slices, and often restart with others. */
  Run sliced() {
    restartsHosts = true;
    fleet.subscribers().forEach(host -> host.drawsSlices = true);
    return this;
  }

  /** As {@link #placed}, but the origins hold each table for its first seconds. */
  Run placing() {
    tables.placesAfter = Duration.ofMillis(random.nextLong(1000, 15_000));
    return placed();
  }

  /** Places the named tables, of {@link Mix#TABLES}, on three to five table servers. */
  Run placed() {
    fleet.haveTableServers(random.nextInt(3, 6), random.nextInt(1, 4));
    return this;
  }

  /** Stores versions as chains, whatever the mix. */
  Run chained() {
    fleet.pipeline().chains = true;
    return this;
  }

  /** Gives each subscriber a watcher. */
  Run watched() {
    fleet.subscribers().forEach(host -> host.watched = true);
    return this;
  }

  /** Lets tags expire, whatever the mix. */
  Run expiring() {
    fleet.expire();
    return this;
  }

  /** Erases rows, which must leave every disk once the faults are healed. */
  Run erasing() {
    fleet.retainLogFor(Duration.ofSeconds(random.nextInt(2, 10)));
    eraser = fleet.erase();
    return this;
  }

  /** Makes the subscribers agents with attached readers, and restarts them often. */
  Run attached() {
    restartsHosts = true;
    for (SimSubscriber host : fleet.subscribers()) {
      host.shares = true;
      host.drawsReboots = true;
    }
    return this;
  }

  /**
   * Runs to the end, and returns the number of events, which is the same for the same seed.
   *
   * @throws AssertionError naming the invariant that broke
   */
  long execute() {
    try {
      sim.network()
          .delay(
              Duration.ofNanos(random.nextLong(50_000, 5_000_000)),
              Duration.ofNanos(random.nextLong(1, 5_000_000)));
      fleet.start();
      sim.afterEachEvent(
          () -> fleets().forEach(each -> each.subscribers().forEach(SimSubscriber::check)));
      if (relayFaultsOnly) {
        await("START", this::allLive);
      }
      suffer();
      converge();
      return sim.events();
    } finally {
      fleet.freeMemory();
      tables.freeMemory();
    }
  }

  private void suffer() {
    var faults = new Faults(fleet, story);
    List<Faults.Kind> kinds = new ArrayList<>(relayFaultsOnly ? Faults.TO_ONE_NODE : Faults.USUAL);
    // Leaving kinds out makes the rest pile up in ways that an even mix seldom would.
    kinds.removeIf(kind -> kind != Faults.Kind.KILL && random.nextInt(3) == 0);
    if (oldCopies) {
      kinds.removeIf(_ -> random.nextInt(3) > 0);
      kinds.addAll(Faults.OF_OLD_COPIES);
      if (random.nextInt(3) == 0) {
        // Histories that differ only in their versions are the hardest to tell apart.
        kinds.addAll(List.of(Faults.Kind.IDLE, Faults.Kind.IDLE));
      }
    }
    if (mix == Mix.ROLLOUTS) {
      kinds.removeIf(kind -> kind != Faults.Kind.KILL && random.nextInt(3) > 0);
      kinds.addAll(Faults.OF_ROLLOUTS);
    }
    if (mix == Mix.EXPIRY) {
      kinds.add(Faults.Kind.CLOCK_SKEW);
    }
    if (mix == Mix.CHAINS || mix == Mix.EXPIRY) {
      kinds.remove(Faults.Kind.RECREATE_LOG);
      kinds.addAll(Faults.OF_ROLLOUTS);
      kinds.addAll(Collections.nCopies(6, Faults.Kind.REFRESH));
    }
    if (mix == Mix.MEMBERS || mix == Mix.TABLES) {
      kinds.remove(Faults.Kind.RECREATE_LOG);
      kinds.addAll(List.of(Faults.Kind.COPY_ORIGINS, Faults.Kind.OLD_COPY, Faults.Kind.REFRESH));
    }
    long meanGapMillis = random.nextLong(200, 2000);
    long end = sim.nanos() + FAULT_TIME.toNanos();

    while (sim.nanos() < end) {
      sim.runFor(Duration.ofMillis(random.nextLong(2 * meanGapMillis)));
      if (membersChange) {
        operator.beginAny();
      }
      if (mix == Mix.TABLES) {
        tables.beginAny();
        tables.fleets().forEach(faults::disturbTable);
      }
      if (restartsHosts && !relayFaultsOnly && random.nextInt(3) == 0) {
        faults.inject(
            Faults.Kind.KILL, fleet.subscribers().get(random.nextInt(fleet.subscribers().size())));
      }
      List<? extends Member> victims = relayFaultsOnly ? fleet.relays() : fleet.members();
      faults.inject(
          kinds.get(random.nextInt(kinds.size())), victims.get(random.nextInt(victims.size())));
    }
    while (sim.nanos() <= faults.healedAtNanos()) {
      sim.runFor(Duration.ofNanos(faults.healedAtNanos() - sim.nanos() + 1));
    }
    story.accept("every fault is healed");
    if (mix == Mix.ROLLOUTS || mix == Mix.CHAINS || mix == Mix.EXPIRY) {
      sim.every(Duration.ofSeconds(1), faults::resumeRollout);
    }
    if (oldCopies) {
      sim.schedule(Duration.ofSeconds(10), faults::emptyOriginOfAnotherHistory);
    }
  }

  private void converge() {
    await("CATCHES_UP under load", this::allLive);
    if (eraser != null) {
      awaitErasure(eraser);
    }
    fleets().forEach(each -> each.writing(false));
    await("CONVERGES", () -> allLive() && allAtHead());
    if (fleets().stream()
        .flatMap(each -> each.subscribers().stream())
        .map(SimSubscriber::reader)
        .anyMatch(reader -> reader != null && reader.wasSpoiled())) {
      sim.runFor(Duration.ofSeconds(10));
      await("REPAIRS", () -> allLive() && allAtHead());
    }
    forEachReader(Reader::requireExact);
    await(
        "WATCHED",
        () ->
            fleets().stream()
                .flatMap(each -> each.subscribers().stream())
                .allMatch(SimSubscriber::watcherIsLevel));
    forEachReader(reader -> {
      if (relayFaultsOnly
          && (reader.snapshotLoads() < 1 || reader.snapshotLoads() > 1 + reader.forcedLoads())) {
        throw new AssertionError("NO_CASCADE: relay faults made a subscriber reload");
      }
    });
  }

  private void awaitErasure(Eraser by) {
    List<String> secrets = by.erased();
    for (long end = sim.nanos() + CONVERGE_WITHIN.toNanos();
        !by.filesWith(secrets).isEmpty();
        sim.runFor(Duration.ofSeconds(5))) {
      if (sim.nanos() > end) {
        throw new AssertionError(
            "ERASED: log %s is dropped through %d, but rows are left in %s. %s"
                .formatted(
                    fleet.truth().logId(),
                    fleet.control().logAfter(),
                    by.filesWith(secrets),
                    fleet.control().holds()));
      }
    }
    story.accept(secrets.size() + " erased rows have left every disk");
  }

  private List<Fleet> fleets() {
    return mix == Mix.TABLES
        ? Stream.concat(Stream.of(fleet), tables.fleets().stream()).toList()
        : List.of(fleet);
  }

  private boolean allLive() {
    return operator.isIdle() && tables.isSettled() && fleets().stream().allMatch(Run::isLive);
  }

  private static boolean isLive(Fleet fleet) {
    if (!fleet.isSettled() || !fleet.origins().stream().allMatch(OriginHost::serves)) {
      return false;
    }
    if (!fleet.table().isDefault() && !fleet.servers().stream().allMatch(SimServer::isHealthy)) {
      return false;
    }
    Catalog catalog = fleet.catalog();
    return all(
        fleet,
        health ->
            health.state() == Health.State.LIVE
                && catalog.logId().equals(health.logId())
                && health.version() == catalog.live()
                && health.stalenessMillis() < 1000);
  }

  private boolean allAtHead() {
    return fleets().stream().allMatch(Run::isAtHead);
  }

  private static boolean isAtHead(Fleet fleet) {
    long head = fleet.truth().head();
    return fleet.isIdle()
        && all(fleet, health -> health.position() == head && health.verifiedPosition() == head)
        && fleet.relays().stream().allMatch(relay -> relay.position() == head);
  }

  private static boolean all(Fleet fleet, Predicate<Health> condition) {
    return fleet.subscribers().stream()
        .map(SimSubscriber::health)
        .allMatch(health -> health != null && condition.test(health));
  }

  private void await(String invariant, BooleanSupplier reached) {
    for (long end = sim.nanos() + CONVERGE_WITHIN.toNanos();
        !reached.getAsBoolean();
        sim.runFor(Duration.ofMillis(200))) {
      new ClockOperator(fleet, story).attend();
      if (sim.nanos() > end) {
        throw new AssertionError(
            "%s: not within %d s. %s"
                .formatted(
                    invariant,
                    CONVERGE_WITHIN.toSeconds(),
                    fleets().stream().map(Run::describe).collect(Collectors.joining("\n"))));
      }
    }
  }

  private static String describe(Fleet fleet) {
    String nodes =
        fleet.subscribers().stream()
            .map(it -> it.host + " " + it.health())
            .collect(Collectors.joining("\n  "));
    var relays = fleet.relays().stream().map(SimRelay::position).toList();
    List<String> servers = fleet.servers().stream().map(SimServer::describe).toList();
    return "Table %s: head %d, %s, relays at %s, servers %s\n  %s"
        .formatted(
            fleet.label(), fleet.truth().head(), fleet.describeOrigins(), relays, servers, nodes);
  }

  private void forEachReader(Consumer<Reader> action) {
    for (Fleet each : fleets()) {
      for (SimSubscriber subscriber : each.subscribers()) {
        Reader reader = subscriber.reader();
        if (reader != null) {
          action.accept(reader);
        }
      }
    }
  }
}
