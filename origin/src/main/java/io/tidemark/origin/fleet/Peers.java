package io.tidemark.origin.fleet;

import io.tidemark.consensus.raft.Members;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import io.tidemark.stream.ReportListener;
import io.tidemark.stream.Shortener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This origin's talk with the others. Safe on any thread, unless a method says otherwise. */
public final class Peers implements ReportListener {
  private static final Duration WHEN_IDLE = Duration.ofSeconds(1);
  private static final Duration PULSE = Duration.ofMillis(100);
  private static final long REPEAT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long SILENCE_NANOS = Sighting.SILENCE.toNanos();
  private static final int REPORTS_PER_FRAME = 500;
  private static final Duration SHARE_EVERY = Duration.ofMillis(50);

  /** Time for the last request to have reached every relay. */
  private static final long ASK_AGAIN_NANOS = Duration.ofMillis(500).toNanos();

  /** What the other origins may ask of this one. Called on the loop. */
  public interface Local {
    /** All origins, this one included. */
    List<Node> origins();

    OriginHealth standing();

    List<StateDigest> digestsAt(long position);

    /** Whether every origin can read them. */
    default boolean takesHeartbeats() {
      return false;
    }

    /** Takes the least {@link OriginHealth#askedMillis} of all origins; 0 if none has any. */
    default void onAsked(int millis) {}

    /** What its present epoch alone shows. Safe on any thread. */
    default Continuity continuity() {
      return Continuity.NONE;
    }
  }

  /** Who must share a digest. */
  public enum Quorum {
    MAJORITY,
    /**
     * For a version that cannot be loaded from disk. If no other digest is heard in the whole wait,
     * origins that have reached the position without the table count towards the majority.
     */
    UNOPPOSED,
    LEADER
  }

  private record Heard(OriginHealth standing, long atNanos) {}

  private record Question(
      StateDigest digest,
      Quorum quorum,
      Set<String> agreeing,
      Set<String> opposing,
      CompletableFuture<Boolean> done) {}

  private final Env env;
  private final String self;
  private final Supplier<Members> members;
  private final FleetWatch watch;
  private final Local local;
  private final ControlLinks links;
  private final Map<String, Heard> heard = new ConcurrentHashMap<>();

  /** Also through a third origin. That is good enough for counting a majority. */
  private final Map<String, Heard> heardOf = new ConcurrentHashMap<>();

  private final Map<String, Continuity> vouched = new ConcurrentHashMap<>();
  private volatile Continuity continuity = Continuity.NONE;

  private final List<Question> questions = new ArrayList<>();
  private final List<Report> unshared = new ArrayList<>();
  private final List<Heartbeat> unsharedBeats = new ArrayList<>();
  private final Shortener shortener;
  private final AtomicLong basesMissed = new AtomicLong();
  private long askedNanos = Long.MIN_VALUE / 2;
  private boolean sharing;
  private @Nullable Heard told;
  private Map<String, String> addresses = Map.of();

  public Peers(Env env, String self, Supplier<Members> members, FleetWatch watch, Local local) {
    this.env = env;
    this.self = self;
    this.members = members;
    this.watch = watch;
    this.local = local;
    this.shortener = new Shortener(env.clock());
    this.links = new ControlLinks(env, self, local::origins, this::receive);
  }

  public boolean isAlone() {
    return members.get().voters().size() == 1;
  }

  /** Starts listening and dialling. */
  public void start() {
    env.loop()
        .execute(() -> {
          links.start();
          env.every(PULSE, WHEN_IDLE, this::pulse);
        });
  }

  /** Takes reports that came up the tree to this origin, and passes them on. */
  @Override
  public void onReports(List<Report> reports) {
    List<Report> copy = List.copyOf(reports);
    env.loop().execute(() -> shortenAndShare(copy));
  }

  @Override
  public void onHeartbeats(List<Heartbeat> beats) {
    env.loop().execute(() -> share(List.of(), beats));
  }

  @Override
  public long basesMissed() {
    return basesMissed.get();
  }

  /** Does for its own subscribers what a relay does for the others. */
  private void shortenAndShare(List<Report> reports) {
    var whole = new ArrayList<Report>();
    var beats = new ArrayList<Heartbeat>();
    boolean shortens = local.takesHeartbeats();
    for (Report report : reports) {
      boolean own = report.node().role() == Role.SUBSCRIBER && report.upstream().equals(self);
      Heartbeat beat = shortens && own ? shortener.shorten(report) : null;
      if (beat == null) {
        whole.add(report);
      } else {
        beats.add(beat);
      }
    }
    share(whole, beats);
  }

  private void share(List<Report> reports, List<Heartbeat> beats) {
    watch.hear(reports);
    hear(beats);
    unshared.addAll(reports);
    unsharedBeats.addAll(beats);
    if (!sharing) {
      shareWaiting();
    }
  }

  private void hear(List<Heartbeat> beats) {
    long now = env.clock().nanos();
    if (!watch.hearHeartbeats(beats) && now - askedNanos >= ASK_AGAIN_NANOS) {
      askedNanos = now;
      links.broadcast(new Gossip.LacksBases());
      startAfresh();
    }
  }

  private void startAfresh() {
    shortener.startAfresh();
    basesMissed.incrementAndGet();
  }

  /** Without relays each report comes by itself, and would cost a frame to every other origin. */
  private void shareWaiting() {
    sharing = !unshared.isEmpty() || !unsharedBeats.isEmpty();
    if (sharing) {
      unshared.stream()
          .gather(Gatherers.windowFixed(REPORTS_PER_FRAME))
          .forEach(some -> links.broadcast(new Gossip.Reports(some)));
      unsharedBeats.stream()
          .gather(Gatherers.windowFixed(REPORTS_PER_FRAME))
          .forEach(some -> links.broadcast(new Gossip.Heartbeats(some)));
      unshared.clear();
      unsharedBeats.clear();
      env.loop().schedule(SHARE_EVERY, this::shareWaiting);
    }
  }

  /** How an origin, perhaps this one, stands; null if it is silent or cut off from this one. */
  public @Nullable OriginHealth standing(String origin) {
    return recent(heard.get(origin));
  }

  private Optional<OriginHealth> heardOf(String origin) {
    return Optional.ofNullable(recent(heardOf.get(origin)));
  }

  private Stream<OriginHealth> standings() {
    return heardOf.values().stream().map(this::recent).filter(Objects::nonNull);
  }

  private @Nullable OriginHealth recent(@Nullable Heard last) {
    return last == null || env.clock().nanos() - last.atNanos() > SILENCE_NANOS
        ? null
        : last.standing();
  }

  /** How far back this origin and the others vouch for the log. */
  public Continuity continuity() {
    Continuity own = local.continuity().and(continuity);
    return vouched.values().stream()
        .filter(other -> other.epoch() == own.epoch())
        .reduce(own, Continuity::and);
  }

  /** Whether a majority of the origins says that it has all these manifests' chunks on disk. */
  public boolean durable(Collection<ChunkId> manifests) {
    return members
        .get()
        .isMajority(origin ->
            heardOf(origin)
                .filter(standing -> standing.stored().containsAll(manifests))
                .isPresent());
  }

  /** Whether some origin says that it has all this manifest's chunks on disk. */
  public boolean anyHasWhole(ChunkId manifest) {
    return standings().anyMatch(standing -> standing.stored().contains(manifest));
  }

  /** What a majority has free above its reserve; unbounded while no majority is heard. */
  public long spareBytes() {
    return ofMajority(OriginHealth::spareBytes);
  }

  /** The same if no reader were using the disks. */
  public long lastingSpareBytes() {
    return ofMajority(each ->
        each.spareBytes() + Math.min(each.scratchBytes(), Long.MAX_VALUE - each.spareBytes()));
  }

  /** What a majority has for a fresh snapshot; unbounded while no majority is heard. */
  public long cutBytes() {
    return ofMajority(OriginHealth::cutBytes);
  }

  /** What the other origins' builds will take. */
  public long claimedElsewhereBytes() {
    return members.get().names().stream()
        .filter(origin -> !origin.equals(self))
        .flatMap(origin -> heardOf(origin).stream())
        .mapToLong(OriginHealth::claimedBytes)
        .sum();
  }

  private long ofMajority(Function<OriginHealth, Long> bytes) {
    long reached =
        members
            .get()
            .reachedByMajority(origin -> heardOf(origin).map(bytes).orElse(Long.MIN_VALUE));
    return reached == Long.MIN_VALUE ? Long.MAX_VALUE : reached;
  }

  /** Whether, within about this time, the quorum turns out to share this origin's digest. */
  public CompletableFuture<Boolean> confirm(StateDigest digest, Quorum quorum, Duration wait) {
    var question =
        new Question(digest, quorum, new TreeSet<>(), new TreeSet<>(), new CompletableFuture<>());
    env.loop()
        .execute(() -> {
          questions.add(question);
          agree(question, self);
          ask(question, wait.dividedBy(PULSE));
        });
    return question.done();
  }

  /** Asks again and again, as a peer may not have reached the position yet. */
  private void ask(Question question, long asksLeft) {
    if (asksLeft == 0) {
      settle(question, question.quorum() == Quorum.UNOPPOSED && isUnopposed(question));
    } else if (!question.done().isDone()) {
      links.broadcast(
          new Gossip.AskDigest(question.digest().version(), question.digest().position()));
      env.loop().schedule(PULSE, () -> ask(question, asksLeft - 1));
    }
  }

  private boolean isUnopposed(Question question) {
    long position = question.digest().position();
    return question.opposing().isEmpty()
        && members
            .get()
            .isMajority(origin ->
                heardOf(origin).filter(standing -> standing.head() >= position).isPresent());
  }

  private void compare(String origin, StateDigest theirs) {
    List<Question> open =
        questions.stream().filter(each -> each.digest().version() == theirs.version()).toList();
    for (Question question : open) {
      if (question.digest().equals(theirs)) {
        agree(question, origin);
      } else if (question.digest().position() == theirs.position()) {
        // It may have no digest at the other positions, and would differ there too.
        open.forEach(each -> each.opposing().add(origin));
      }
    }
  }

  private void agree(Question question, String origin) {
    question.agreeing().add(origin);
    boolean enough =
        switch (question.quorum()) {
          case MAJORITY, UNOPPOSED -> members.get().isMajority(question.agreeing()::contains);
          case LEADER -> {
            OriginHealth standing = recent(heardOf.get(origin));
            yield standing != null && standing.leader();
          }
        };
    if (enough) {
      settle(question, true);
    }
  }

  private void settle(Question question, boolean confirmed) {
    questions.remove(question);
    question.done().complete(confirmed);
  }

  /** What a member said at its former address was said by another process. */
  private void forgetMoved() {
    Map<String, String> now = members.get().addresses();
    addresses.forEach((name, address) -> {
      if (!address.equals(now.get(name))) {
        heard.remove(name);
        heardOf.remove(name);
      }
    });
    addresses = now;
  }

  /** Tells the others how this origin stands, if that is news or due. On the loop only. */
  public void pulse() {
    forgetMoved();
    long now = env.clock().nanos();
    boolean repeat = told == null || now - told.atNanos() >= REPEAT_NANOS;
    var own = new Heard(local.standing(), now);
    hear(self, own, true);
    local.onAsked(
        standings().mapToInt(OriginHealth::askedMillis).filter(each -> each > 0).min().orElse(0));
    if (told == null || repeat || !told.standing().stored().equals(own.standing().stored())) {
      told = own;
      links.broadcast(new Gossip.Stands(own.standing()));
    }
    Continuity before = continuity;
    continuity = continuity();
    if (!continuity.equals(Continuity.NONE) && (repeat || !continuity.equals(before))) {
      links.broadcast(new Gossip.Vouches(continuity));
    }
  }

  private void hear(String origin, Heard said, boolean direct) {
    heardOf.put(origin, said);
    if (direct) {
      heard.put(origin, said);
    }
  }

  private void receive(Gossip gossip, boolean direct) {
    String from = gossip.from();
    switch (gossip.body()) {
      case Gossip.Reports m -> watch.hear(m.reports());
      case Gossip.Heartbeats m -> hear(m.beats());
      case Gossip.LacksBases _ -> startAfresh();
      case Gossip.Stands m -> hear(from, new Heard(m.standing(), env.clock().nanos()), direct);
      case Gossip.Vouches m -> vouched.put(from, m.continuity());
      case Gossip.AskDigest m ->
          local.digestsAt(m.position()).stream()
              .filter(digest -> digest.version() == m.version())
              .forEach(digest -> links.broadcast(new Gossip.Digested(digest)));
      case Gossip.Digested m -> compare(from, m.digest());
      case Gossip.Hears _, Gossip.PassedOn _ -> {}
    }
  }
}
