package io.tidemark.origin.fleet;

import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * This origin's talk with the others. It sends on links that it dials and receives on those that
 * they dial. The public methods are safe on any thread.
 */
public final class Peers {
  private static final Duration PULSE = Duration.ofMillis(100);
  private static final long REPEAT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long SILENCE_NANOS = Sighting.SILENCE.toNanos();
  private static final int MAX_QUEUED_BYTES = 8 << 20;
  private static final int REPORTS_PER_FRAME = 500;

  /** What the other origins may ask of this one. Called on the loop. */
  public interface Local {
    /** All origins, this one included. */
    List<Node> origins();

    OriginStanding standing();

    List<StateDigest> digestsAt(long position);
  }

  /** Who must share a digest. */
  public enum Quorum {
    MAJORITY,
    LEADER
  }

  private record Heard(OriginStanding standing, long atNanos) {}

  private record Outgoing(Link link, long dialledNanos) {}

  private record Question(
      StateDigest digest, Quorum quorum, Set<String> agreeing, CompletableFuture<Boolean> done) {}

  private final Env env;
  private final String self;
  private final int majority;
  private final FleetWatch watch;
  private final Local local;
  private final Map<String, Outgoing> outgoing = new TreeMap<>();
  private final Map<String, Link> incoming = new TreeMap<>();
  private final Map<String, Heard> heard = new ConcurrentHashMap<>();
  private final List<Question> questions = new ArrayList<>();
  private @Nullable Heard told;

  /** {@code members} counts this origin too. */
  public Peers(Env env, String self, int members, FleetWatch watch, Local local) {
    this.env = env;
    this.self = self;
    this.majority = members / 2 + 1;
    this.watch = watch;
    this.local = local;
  }

  /** Starts listening and dialling. */
  public void start() {
    env.loop()
        .execute(() -> {
          env.network().listen(Plane.CONTROL, this::accept);
          env.every(PULSE, this::pulse);
        });
  }

  /** Takes reports that came up the tree to this origin, and passes them on. */
  public void share(List<Report> reports) {
    List<Report> copy = List.copyOf(reports);
    env.loop()
        .execute(() -> {
          watch.hear(copy);
          for (int from = 0; from < copy.size(); from += REPORTS_PER_FRAME) {
            int to = Math.min(copy.size(), from + REPORTS_PER_FRAME);
            broadcast(new Gossip.Reports(copy.subList(from, to)));
          }
        });
  }

  /** How an origin, perhaps this one, stands; null if it is silent. */
  public @Nullable OriginStanding standing(String origin) {
    Heard last = heard.get(origin);
    return last == null || env.clock().nanos() - last.atNanos() > SILENCE_NANOS
        ? null
        : last.standing();
  }

  /** Whether a majority of the origins says that it has all these manifests' chunks on disk. */
  public boolean durable(Collection<ChunkId> manifests) {
    return heard.keySet().stream()
            .map(this::standing)
            .filter(standing -> standing != null && standing.stored().containsAll(manifests))
            .count()
        >= majority;
  }

  /** What a majority has free above its reserve; unbounded while no majority is heard. */
  public long spareBytes() {
    return ofMajority(OriginStanding::spareBytes);
  }

  /** What a majority has for a fresh snapshot; unbounded while no majority is heard. */
  public long cutBytes() {
    return ofMajority(OriginStanding::cutBytes);
  }

  private long ofMajority(Function<OriginStanding, Long> bytes) {
    return heard.keySet().stream()
        .map(this::standing)
        .filter(Objects::nonNull)
        .map(bytes)
        .sorted(Comparator.reverseOrder())
        .skip(majority - 1L)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether, within about this time, the quorum turns out to share this origin's digest. */
  public CompletableFuture<Boolean> confirm(StateDigest digest, Quorum quorum, Duration wait) {
    var question = new Question(digest, quorum, new TreeSet<>(), new CompletableFuture<>());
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
      settle(question, false);
    } else if (!question.done().isDone()) {
      broadcast(new Gossip.AskDigest(question.digest().version(), question.digest().position()));
      env.loop().schedule(PULSE, () -> ask(question, asksLeft - 1));
    }
  }

  private void agree(Question question, String origin) {
    question.agreeing().add(origin);
    boolean enough =
        switch (question.quorum()) {
          case MAJORITY -> question.agreeing().size() >= majority;
          case LEADER -> {
            OriginStanding standing = standing(origin);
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

  private void pulse() {
    long now = env.clock().nanos();
    boolean repeat = told == null || now - told.atNanos() >= REPEAT_NANOS;
    if (repeat) {
      local.origins().stream().filter(origin -> !origin.name().equals(self)).forEach(this::dial);
    }
    var own = new Heard(local.standing(), now);
    heard.put(self, own);
    if (told == null || repeat || !told.standing().stored().equals(own.standing().stored())) {
      told = own;
      broadcast(new Gossip.Stands(own.standing()));
    }
  }

  private void dial(Node origin) {
    long now = env.clock().nanos();
    Outgoing old = outgoing.get(origin.name());
    if (old != null) {
      boolean stuck =
          old.link().queuedBytes() > MAX_QUEUED_BYTES || standing(origin.name()) == null;
      if (!stuck || now - old.dialledNanos() < SILENCE_NANOS) {
        return;
      }
      old.link().close();
    }
    var receiver =
        new Link.Receiver() {
          @Override
          public void onFrame(byte[] frame) {
            throw new MalformedException("a frame against the direction of a control link");
          }

          @Override
          public void onClose(String reason) {
            outgoing.remove(origin.name());
          }
        };
    Link link = env.network().connect(origin.address(), Plane.CONTROL, receiver);
    outgoing.put(origin.name(), new Outgoing(link, now));
  }

  private void broadcast(Gossip.Body body) {
    byte[] frame = new Gossip(self, body).toBytes();
    for (Outgoing peer : outgoing.values()) {
      if (peer.link().queuedBytes() <= MAX_QUEUED_BYTES) {
        peer.link().send(frame);
      }
    }
  }

  private Link.Receiver accept(Link link) {
    return new Link.Receiver() {
      @Override
      public void onFrame(byte[] frame) {
        Decoder.require(link.peerMayBe(Role.ORIGIN), "only origins may use the control plane");
        Gossip gossip = Gossip.fromBytes(frame);
        Decoder.require(
            !gossip.from().equals(self)
                && local.origins().stream().anyMatch(origin -> origin.name().equals(gossip.from())),
            "not a member of this cluster");
        Decoder.require(link.peerMayBeNamed(gossip.from()), "its credentials are for another node");
        Link replaced = incoming.put(gossip.from(), link);
        if (replaced != null && !replaced.equals(link)) {
          replaced.close();
        }
        receive(gossip);
      }

      @Override
      public void onClose(String reason) {
        incoming.values().remove(link);
      }
    };
  }

  private void receive(Gossip gossip) {
    switch (gossip.body()) {
      case Gossip.Reports m -> watch.hear(m.reports());
      case Gossip.Stands m ->
          heard.put(gossip.from(), new Heard(m.standing(), env.clock().nanos()));
      case Gossip.AskDigest m ->
          local.digestsAt(m.position()).stream()
              .filter(digest -> digest.version() == m.version())
              .forEach(digest -> broadcast(new Gossip.Digested(digest)));
      case Gossip.Digested m ->
          List.copyOf(questions).stream()
              .filter(question -> question.digest().equals(m.digest()))
              .forEach(question -> agree(question, gossip.from()));
    }
  }
}
