package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.Health.State;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.Tick;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Clock;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.fleet.FleetWatch;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.ledger.Gate;
import io.tidemark.origin.ledger.ReplicatedState.Context;
import io.tidemark.server.status.StatusAssembler;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import io.tidemark.stream.Shortener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * A leader and a pretend fleet on a fake clock. Every command is applied twice, and a second member
 * that is restored from a snapshot before each one must come to the same state.
 */
public final class Story implements Clock {
  public static final UUID LOG = new UUID(1, 2);
  static final Duration INTERVAL = Duration.ofSeconds(10);
  static final Duration RETENTION = Duration.ofMinutes(30);
  public static final ControlSettings SETTINGS = ControlSettings.of(RETENTION, INTERVAL);
  private static final long STEP_MILLIS = 1_000;

  /** A node that does what the catalog tells it, unless the test says otherwise. */
  public static final class Actor {
    public final Node node;
    public UUID logId = LOG;
    public EpochHistory history = EpochHistory.NONE;
    public long version;
    public long place;
    public long incarnation = 1;
    public long vetoes = Health.NONE;
    public long loadingAt = Health.NONE;
    public long appliesThrough = Long.MAX_VALUE;
    public String upstream = "";
    public long stalenessMillis = 20;
    public NodeInfo nodeInfo = NodeInfo.own(null);
    public MemoryUse memory;
    public boolean silent;
    public List<Problem> problems = List.of();
    public boolean stuck;
    public boolean leaving;
    public State state = State.LIVE;
    public final Set<Long> served = new TreeSet<>();
    long rejected = Health.NONE;

    /** For how long it must drain to take a version; null if it has room for two. */
    Duration drains;

    long drainRequest;
    Duration drained = Duration.ZERO;

    /** How long it takes to stage a version, and how long it has been at the one going out. */
    Duration staging = Duration.ZERO;

    Duration staged = Duration.ZERO;

    /** The wall time before which it has not downloaded and staged that version. */
    long downloadedMillis;

    public Actor(Node node) {
      this.node = node;
    }
  }

  public final ControlState state = new ControlState();
  final Drained drained = new Drained(state);
  public final Map<String, Actor> actors = new TreeMap<>();
  public FleetWatch watch = newWatch();
  public EpochHistory epochs = EpochHistory.NONE;
  public long head;
  public long changesPerStep = 10;
  public final List<FleetStatus.Source> sources = new ArrayList<>();

  /** As the leader finds them. */
  public Map<String, String> sick = Map.of();

  int commands;
  private final TreeMap<Long, Long> headByMillis = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
  private final ControlSettings settings;
  boolean stagesEarly = true;
  private List<Decider> deciders = List.of();
  private long millis = 1_000_000;
  private long manifests;
  private long drainRequests;
  private final Shortener shortener = new Shortener(this);

  public Story(int subscribers) {
    this(subscribers, SETTINGS);
  }

  Story(int subscribers, ControlSettings settings) {
    this.settings = settings;
    apply(new Command.Barrier());
    newLeader();
    for (int i = 0; i < subscribers; i++) {
      add("sub-" + i, Role.SUBSCRIBER);
    }
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  public Actor add(String name, Role role) {
    var actor = new Actor(new Node(name, role, "z1", name + ":1", ""));
    actors.put(name, actor);
    return actor;
  }

  /** A leader that has just started, and so has heard nothing. */
  public void newLeader() {
    watch = newWatch();
    failOver();
  }

  /** A leader that was a follower, and so has heard the same reports. */
  void failOver() {
    deciders =
        Decider.all(
            settings,
            () -> millis,
            at -> headByMillis.floorEntry(at).getValue(),
            _ -> true,
            _ -> OptionalLong.of(0),
            state::catalogHistory,
            state::features,
            drained);
  }

  public void apply(Command command) {
    var context = new Context(LOG, 0, head, millis, Gate.OPEN, epochs);
    var other = new ControlState();
    other.restore(state.snapshot());
    commands++;
    var answer = ControlState.Answer.fromBytes(state.apply(command.toBytes(), context));
    other.apply(command.toBytes(), context);
    assertThat(other.applied()).isEqualTo(state.applied());
    Control once = control();
    state.apply(command.toBytes(), context);
    assertThat(control()).as("after repeating %s", command).isEqualTo(once);
    if (!answer.refusal().isEmpty()) {
      throw new NotAllowedException(answer.refusal(), answer.message());
    }
  }

  public StatusAssembler observer() {
    return observer(TableName.DEFAULT);
  }

  public StatusAssembler observer(TableName table) {
    return new StatusAssembler(
        "origin-1",
        () -> millis,
        state,
        watch,
        new FeatureGate(state, watch::survey, List::of, _ -> null),
        () -> head,
        name ->
            new OriginHealth(
                NodeInfo.own(null),
                name.equals("origin-1"),
                true,
                head,
                0,
                "",
                sick,
                Set.of(),
                Map.of(),
                0,
                0),
        () -> sources,
        List::of,
        () -> null,
        settings,
        new StatusAssembler.Subject(table, true, () -> false, () -> null, () -> false));
  }

  public Control control() {
    return state.control();
  }

  public Catalog catalog() {
    return state.applied().catalog();
  }

  Published version(long number) {
    return control().history().get(number).orElseThrow();
  }

  Transfer replicated(long base) {
    var id = new ChunkId(0, 0, 0, ++manifests);
    apply(
        new Command.TakeHold(
            "copy-" + id, Hold.Kind.REPLICATION, Hold.HEAD, Hold.NO_VERSION, List.of(id), 600_000));
    return new Transfer(id, base, head, 1_000);
  }

  public long publish() {
    return publish(new Terms("", 0, false, false));
  }

  public long publish(Terms terms) {
    long number = control().history().next();
    List<Transfer> deltas =
        control().history().bases(terms.rollbackOf() != 0).stream()
            .map(base -> new Transfer(new ChunkId(0, 0, 0, ++manifests), base, head, 100))
            .toList();
    apply(new Command.Commit(new NewVersion(number, replicated(0), deltas, 5, 500, terms)));
    return number;
  }

  long rollback(long to) {
    return publish(new Terms("", control().releases().rollbackTarget(to).number(), false, false));
  }

  /** Time passes with the origins away. */
  public void skip(Duration time) {
    millis += time.toMillis();
  }

  public void run(Duration time) {
    for (long left = time.toMillis(); left > 0; left -= STEP_MILLIS) {
      step();
    }
  }

  public void runUntil(BooleanSupplier condition) {
    for (int steps = 0; !condition.getAsBoolean(); steps++) {
      assertThat(steps).as("steps without the condition").isLessThan(1_000);
      step();
    }
  }

  /** Publishes a version and lets it reach the fleet. */
  public long refresh() {
    long version = publish();
    step();
    runUntil(() -> catalog().live() == version);
    return version;
  }

  List<String> everServed(long version) {
    return actors.values().stream()
        .filter(actor -> actor.served.contains(version))
        .map(actor -> actor.node.name())
        .toList();
  }

  public FleetWatch newWatch() {
    return new FleetWatch(
        this, Roster.MAX_NODES, () -> control().roster().nodes(), () -> control().rollingVersion());
  }

  private void step() {
    millis += STEP_MILLIS;
    head += changesPerStep;
    headByMillis.put(millis, head);
    watch.tick(new Tick(head, 0, nanos()));
    actors.values().stream().filter(actor -> !actor.silent).map(this::act).forEach(this::pass);
    for (Decider decider : deciders) {
      decider
          .decide(control(), LOG, watch.survey())
          .filter(command -> stagesEarly || !(command instanceof Command.Stage))
          .ifPresent(this::apply);
    }
  }

  /** As a relay does, but with no wait for a report that is wanted whole. */
  private void pass(Report report) {
    Heartbeat beat = shortener.shorten(report);
    if (beat == null) {
      watch.hear(List.of(report));
    } else if (!watch.hearHeartbeats(List.of(beat))) {
      shortener.startAfresh();
      pass(report);
    }
  }

  private boolean hasDrained(Actor actor, long wanted) {
    if (wanted <= actor.version || actor.drained.compareTo(actor.drains) >= 0) {
      actor.drainRequest = 0;
      actor.drained = Duration.ZERO;
      actor.state = State.LIVE;
      return true;
    } else if (actor.drainRequest == 0) {
      actor.drainRequest = ++drainRequests;
    } else if (catalog().permits().contains(actor.drainRequest)) {
      actor.state = State.LOADING;
      actor.drained = actor.drained.plusMillis(STEP_MILLIS);
    }
    return false;
  }

  private Report act(Actor actor) {
    String name = actor.node.name();
    if (!actor.stuck && catalog().adopts(name)) {
      actor.logId = LOG;
    }
    long wanted = catalog().versionFor(name);
    Catalog.Rollout rollout = catalog().rollout();
    boolean stages = wanted > actor.version || (rollout != null && rollout.stages(name));
    actor.staged = stages ? actor.staged.plusMillis(STEP_MILLIS) : Duration.ZERO;
    boolean ready = actor.staged.compareTo(actor.staging) >= 0 && millis >= actor.downloadedMillis;
    if (actor.drains != null) {
      ready = hasDrained(actor, wanted);
    }
    if (wanted == actor.vetoes) {
      actor.rejected = wanted;
    } else if (ready && !actor.stuck && actor.logId.equals(LOG) && wanted > actor.version) {
      actor.version = wanted;
      actor.served.add(wanted);
    }
    var health =
        new Health(
            actor.version == 0 && actor.node.role() == Role.SUBSCRIBER
                ? State.LOADING
                : actor.state,
            actor.logId,
            actor.version,
            Math.min(head, actor.appliesThrough),
            actor.stalenessMillis,
            head,
            wanted > actor.version,
            control().history().next() - 1,
            actor.rejected,
            actor.rejected > actor.version ? "vetoed" : "",
            actor.loadingAt,
            actor.stalenessMillis,
            false,
            List.of(),
            actor.history,
            Point.NONE,
            actor.memory,
            actor.drainRequest,
            Health.NONE);
    return new Report(
        actor.node,
        actor.place,
        actor.incarnation,
        millis,
        actor.nodeInfo,
        health.with(actor.problems),
        actor.upstream,
        0,
        actor.leaving);
  }
}
