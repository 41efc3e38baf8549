package io.tidemark.rig.sim;

import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Epoch;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlSettings;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Directory;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The simulated nodes, and the writer, pipeline and operator that keep their origins busy. */
final class Fleet {
  private final Simulation sim;
  private final TableName table;
  private final String label;
  private @Nullable TableOperator tables;
  private final Traffic traffic;
  private final StreamSettings streamSettings;
  private final List<OriginHost> origins = new ArrayList<>();

  /** Those that were removed too, which may still run. */
  private final List<OriginHost> everOrigins = new ArrayList<>();

  private final Map<String, String> founders;
  private final List<SimRelay> relays = new ArrayList<>();
  private final List<SimSubscriber> subscribers = new ArrayList<>();
  private final List<SimServer> servers = new ArrayList<>();
  private final List<Era> eras = new ArrayList<>();
  private final List<SimHost> isolated;
  private Duration logRetention = Duration.ofDays(1);
  private boolean writing = true;
  private boolean expiring;
  private UnaryOperator<List<Change>> amend = UnaryOperator.identity();
  private @Nullable SimRelay namedRelay;

  Fleet(Simulation sim, int zones, int relayCount, int subscriberCount) {
    this(sim, zones, 3, relayCount, subscriberCount);
  }

  Fleet(Simulation sim, int zones, int originCount, int relayCount, int subscriberCount) {
    this.sim = sim;
    table = TableName.DEFAULT;
    label = table.value();
    isolated = new ArrayList<>();
    this.traffic = new Traffic(sim.random());
    this.streamSettings =
        StreamSettings.defaults()
            .withSizes(sim.random().nextBoolean() ? 32 << 10 : 1 << 20, 8 << 10, 256);
    for (int i = 1; i <= originCount; i++) {
      origins.add(new OriginHost(this, i, "z" + i % zones));
    }
    everOrigins.addAll(origins);
    founders =
        origins.stream()
            .collect(
                Collectors.toMap(origin -> origin.host.name(), origin -> origin.host.address()));
    for (int i = 1; i <= relayCount; i++) {
      relays.add(new SimRelay(this, i, "z" + i % zones));
    }
    for (int i = 1; i <= subscriberCount; i++) {
      subscribers.add(new SimSubscriber(this, i, "z" + i % zones));
    }
    eras.add(new Era(this));
  }

  /** The same nodes as they serve a named table, with a model and clients of its own. */
  Fleet(Fleet cluster, TableName table, String label) {
    this.table = table;
    this.label = label;
    sim = cluster.sim;
    traffic = cluster.traffic;
    streamSettings = cluster.streamSettings;
    founders = cluster.founders;
    isolated = cluster.isolated;
    tables = cluster.tables;
    expiring = cluster.expiring;
    cluster.relays.forEach(relay -> relays.add(twin(relay, new SimRelay(this, relay))));
    cluster.servers.forEach(server -> servers.add(twin(server, new SimServer(this, server))));
    // The last subscriber names no other table.
    cluster
        .subscribers
        .subList(0, cluster.subscribers.size() - 1)
        .forEach(host -> subscribers.add(twin(host, new SimSubscriber(this, host))));
    eras.add(new Era(this));
    pipeline().chains = cluster.pipeline().chains;
    followMembersOf(cluster);
  }

  private static <T extends Member> T twin(T original, T twin) {
    original.twins.add(twin);
    return twin;
  }

  OriginHost twinOf(OriginHost original) {
    return everOrigins.stream()
        .filter(twin -> twin.host.equals(original.host))
        .findFirst()
        .orElseGet(() -> {
          everOrigins.add(twin(original, new OriginHost(this, original)));
          return everOrigins.getLast();
        });
  }

  void followMembersOf(Fleet cluster) {
    origins.clear();
    cluster.origins.forEach(origin -> origins.add(twinOf(origin)));
  }

  /** For origins that start from now on. Some writes are then large enough to go in pieces. */
  void haveTablesOf(TableOperator operator) {
    tables = operator;
  }

  Optional<TableOperator> tables() {
    return Optional.ofNullable(tables);
  }

  TableName table() {
    return table;
  }

  /** Tells apart the tables that have had one name. */
  String label() {
    return label;
  }

  /** For origins that start from now on. */
  void retainLogFor(Duration time) {
    logRetention = time;
  }

  void start() {
    if (table.isDefault()) {
      members().forEach(Member::start);
    } else {
      members().stream().filter(member -> member.host.isUp()).forEach(Member::boot);
    }
    sim.afterEachEvent(this::watchOrigins);
    sim.every(Duration.ofMillis(30), this::write);
    sim.every(Duration.ofSeconds(1), this::operate);
  }

  private void watchOrigins() {
    for (OriginHost origin : everOrigins) {
      OriginHost.Incarnation life = origin.life();
      if (life != null) {
        era().watch(origin, life.origin());
      }
    }
  }

  private void write() {
    if (writing && isIdle()) {
      write(
          amend.apply(
              tables != null && sim.random().nextInt(100) == 0
                  ? padded(traffic.changes())
                  : expiring
                      ? traffic.expiringChanges(anyOrigin().host.clock().wallMillis() / 1000)
                      : traffic.changes()));
    }
    era().writer.resendIfDue();
  }

  private static List<Change> padded(List<Change> changes) {
    var all =
        new ArrayList<>(
            Collections.nCopies(30, Change.put("padding", Map.of("t", "x".repeat(20_000)))));
    all.add(Change.delete("padding"));
    all.addAll(changes);
    return all;
  }

  /** Only while {@link #isIdle}. */
  void write(List<Change> changes) {
    era().writer.write(changes);
  }

  /** The same for a write that is too large to send again and again. */
  void writeOnce(List<Change> changes) {
    write(changes);
    era().writer.sendNoMore();
  }

  /** Has the writer give deadlines. The model then takes times and sweeps from the log. */
  void expire() {
    expiring = true;
  }

  /** Has the writer erase rows too. */
  Eraser erase() {
    var eraser = new Eraser(this);
    amend = eraser::amend;
    return eraser;
  }

  boolean expires() {
    return expiring;
  }

  void writing(boolean on) {
    writing = on;
  }

  /** Whether every write has been answered. */
  boolean isIdle() {
    return era().writer.isIdle();
  }

  /** Publishes the first table, and keeps an adoption open for those that were away. */
  private void operate() {
    if (control().history().all().isEmpty()) {
      publish(false, _ -> traffic.rebuild(Map.of(), 1));
    } else if (era().adopted && (!era().adoptionTaken || control().adoptStep() == 0)) {
      Era era = era();
      List<Catalog> known = eras.stream().map(Era::catalog).filter(Objects::nonNull).toList();
      var adoption =
          new Command.OpenAdoption(
              known.stream().map(Catalog::logId).toList(),
              known.stream()
                  .flatMap(each -> each.history().epochs().stream())
                  .map(Epoch::id)
                  .toList());
      servingOrigin()
          .ifPresent(host ->
              host.ask(origin ->
                  origin.proposer().propose(adoption).thenRun(() -> era.adoptionTaken = true)));
    }
  }

  void refresh(double churn) {
    refresh(churn, false);
  }

  /** Does nothing while another is being built. */
  void refresh(double churn, boolean oneWave) {
    Optional<Published> base = control().history().latest();
    if (base.isPresent()) {
      publish(oneWave, at -> traffic.rebuild(truth().rows(base.get().number(), at), churn));
    }
  }

  void publish(Map<String, Map<String, String>> rows) {
    publish(false, _ -> rows);
  }

  private void publish(boolean oneWave, Pipeline.Rows rows) {
    if (!pipeline().isBusy()) {
      servingOrigin().ifPresent(origin -> pipeline().publish(origin, oneWave, rows));
    }
  }

  /** Rolls back with no target, unless that is refused. */
  void rollBack(boolean oneWave) {
    rollBackTo(0, oneWave);
  }

  /** The same, to this version; 0 stands for the one before. */
  void rollBackTo(long version, boolean oneWave) {
    OriginHost.Incarnation life = servingOrigin().map(OriginHost::life).orElse(null);
    if (life == null) {
      return;
    }
    try {
      long target = control().releases().rollbackTarget(version).number();
      Published.Status status = control().history().get(target).orElseThrow().status();
      if (status != Published.Status.LIVE && status != Published.Status.RETIRED) {
        throw new AssertionError("ROLLS_BACK: the default is version " + target + ", " + status);
      }
      var terms = new Terms("undo-" + sim.events() + "-" + sim.nanos(), target, false, oneWave);
      pipeline().rollBack(life, control().history().next(), terms);
    } catch (NotAllowedException _) {
      // There is nothing to go back to.
    }
  }

  /** Whether a version is live, and no other is on its way. */
  boolean isSettled() {
    return !pipeline().isBusy()
        && control().history().live().isPresent()
        && control().releases().wave() == null
        && !control().releases().needsRollback();
  }

  /** Cuts a fresh snapshot of the live version. */
  void cutSnapshot() {
    control()
        .history()
        .live()
        .ifPresent(live ->
            servingOrigin().ifPresent(host -> host.ask(it -> it.cutter().cut(live.number()))));
  }

  /** Drops all the log that no snapshot or hold needs. */
  void dropLog() {
    command(new Command.Sweep(truth().head(), 0));
  }

  void adopt() {
    era().adopted = true;
    era().replaces.addAll(eras.subList(0, eras.size() - 1));
  }

  /** It may be lost. */
  void command(Command command) {
    servingOrigin().ifPresent(host -> host.ask(origin -> origin.proposer().propose(command)));
  }

  /** Loses all the origins with their disks, and forms a new cluster in their place. */
  void recreateLog() {
    replaceOrigins(new Era(this), _ -> {});
  }

  /** The same, but their disks return from before the first write, with the same log id. */
  void restoreFirstDay() {
    UUID logId = truth().logId();
    replaceOrigins(new Era(this), origin -> origin.restoreFirstDay(logId));
  }

  /** Copies every origin's disk as it runs. */
  DiskCopies copyOrigins() {
    return new DiskCopies(
        origins.stream()
            .collect(Collectors.toMap(origin -> origin, origin -> origin.host.disk().copy())),
        new Era(era()));
  }

  /** Starts all the origins from these copies. */
  void goBackTo(DiskCopies copies) {
    replaceOrigins(new Era(copies.era()), origin -> giveCopy(origin, copies));
  }

  /** Takes a named table's model back, as its cluster's origins are about to go. */
  void continueFrom(DiskCopies copies) {
    begin(new Era(copies.era()));
  }

  void begin(Era next) {
    truth().supersede(sim.nanos());
    eras.add(next);
  }

  /** For an origin that is down. */
  void giveCopy(OriginHost origin, DiskCopies copies) {
    origin.host.disk().restore(copies.disks().getOrDefault(origin, Map.of()));
  }

  /** Whether a write has been confirmed since the origins were last replaced. */
  boolean hasConfirmed() {
    return era().writer.hasConfirmed();
  }

  private void replaceOrigins(Era next, Consumer<OriginHost> fill) {
    begin(next);
    for (OriginHost origin : origins) {
      origin.host.kill();
      origin.wipe();
      fill.accept(origin);
      origin.start();
    }
  }

  /** From now on this relay answers look-ups when no origin does, as with {@code --relay}. */
  void nameRelay(SimRelay relay) {
    namedRelay = relay;
  }

  /** Look-ups go over HTTP, which is not simulated: any origin that can be reached answers. */
  Directory directory(Member asker, Env env) {
    return () -> {
      var answer = new CompletableFuture<Catalog>();
      Optional<Catalog> catalog =
          servingOrigin()
              .filter(_ -> !isolated(asker))
              .map(OriginHost::life)
              .map(life -> life.origin().member().catalog())
              .or(() -> Optional.ofNullable(namedRelay).map(SimRelay::catalog));
      Runnable reply =
          catalog.isPresent()
              ? () -> answer.complete(catalog.get())
              : () -> answer.completeExceptionally(new IOException("no origin answers"));
      env.loop().schedule(Duration.ofMillis(catalog.isPresent() ? 5 : 1000), reply);
      return answer;
    };
  }

  OriginHost anyOrigin() {
    return origins.get(sim.random().nextInt(origins.size()));
  }

  private Optional<OriginHost> servingOrigin() {
    var serving = origins.stream().filter(origin -> origin.serves() && !isolated(origin)).toList();
    return serving.isEmpty()
        ? Optional.empty()
        : Optional.of(serving.get(sim.random().nextInt(serving.size())));
  }

  String describeOrigins() {
    return "%s%s, origins %s"
        .formatted(
            control().releases().wave(),
            pipeline().isBusy() ? ", publishing" : "",
            origins.stream()
                .map(OriginHost::life)
                .map(life -> life == null ? "down" : life.origin().member().problem())
                .toList());
  }

  void freeMemory() {
    members().forEach(Member::freeMemory);
  }

  void isolate(List<? extends Member> side) {
    side.forEach(member -> isolated.add(member.host));
    var others = members().stream().filter(member -> !side.contains(member));
    sim.network()
        .partition(
            side.stream().map(member -> member.host).toList(),
            others.map(member -> member.host).toList());
  }

  void healNetwork() {
    isolated.clear();
    sim.network().heal();
  }

  boolean isolated(Member member) {
    return isolated.contains(member.host);
  }

  List<Member> members() {
    return Stream.of(origins, relays, servers, subscribers).<Member>flatMap(List::stream).toList();
  }

  /** Before any named table is created. Those are then placed. */
  void haveTableServers(int count, int zones) {
    for (int i = 1; i <= count; i++) {
      servers.add(new SimServer(this, i, "z" + i % zones));
    }
  }

  List<SimServer> servers() {
    return servers;
  }

  List<SimRelay> relays() {
    return relays;
  }

  List<SimSubscriber> subscribers() {
    return subscribers;
  }

  List<OriginHost> origins() {
    return origins;
  }

  /** The addresses of the first origins, by name. */
  Map<String, String> founders() {
    return founders;
  }

  /** Starts an origin that waits to be added. */
  OriginHost addOrigin() {
    var origin = new OriginHost(this, everOrigins.size() + 1, anyOrigin().node.zone());
    origins.add(origin);
    everOrigins.add(origin);
    origin.joins = true;
    origin.start();
    return origin;
  }

  /** The histories of a log, oldest first. */
  List<Era> erasOf(UUID logId) {
    return eras.stream().filter(era -> era.truth.isNamed(logId)).toList();
  }

  List<Era> eras() {
    return eras;
  }

  private Era era() {
    return eras.getLast();
  }

  Truth truth() {
    return era().truth;
  }

  Pipeline pipeline() {
    return era().pipeline;
  }

  Control control() {
    return era().control();
  }

  Catalog catalog() {
    return Objects.requireNonNull(era().catalog(), "the cluster has not formed");
  }

  /** Rollouts take seconds, and a relay is soon given up. */
  ControlSettings controlSettings() {
    return new ControlSettings(
        logRetention,
        Duration.ofSeconds(1),
        Duration.ofSeconds(6),
        Duration.ofSeconds(8),
        Duration.ofDays(7),
        32 << 20,
        0);
  }

  Simulation sim() {
    return sim;
  }

  Traffic traffic() {
    return traffic;
  }

  StreamSettings streamSettings() {
    return streamSettings;
  }
}
