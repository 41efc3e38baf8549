package io.tidemark.origin.fleet;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries gossip between origins. Each sends on links that it dials, where nothing is answered, so
 * each also tells the others whom it hears. An origin that is not heard dials again, and meanwhile
 * the others pass on what it says. For the loop only.
 */
final class ControlLinks {
  private static final Duration PULSE = Duration.ofMillis(500);
  private static final Duration WHEN_IDLE = Duration.ofSeconds(1);

  /** Well below the silence after which a node is missed, so that its reports go round in time. */
  private static final long UNHEARD_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long SILENCE_NANOS = Sighting.SILENCE.toNanos();
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  interface Receiver {
    /** It is not {@code direct} if another origin passed it on. */
    void receive(Gossip gossip, boolean direct);
  }

  private record Outgoing(Link link, long dialledNanos) {}

  private final Env env;
  private final String self;
  private final Supplier<List<Node>> origins;
  private final Receiver receiver;
  private final Map<String, Outgoing> outgoing = new TreeMap<>();
  private final Map<String, Link> incoming = new TreeMap<>();
  private final Map<String, Long> heardNanos = new TreeMap<>();
  private final Map<String, List<String>> hears = new TreeMap<>();

  /** {@code origins} has this one too. */
  ControlLinks(Env env, String self, Supplier<List<Node>> origins, Receiver receiver) {
    this.env = env;
    this.self = self;
    this.origins = origins;
    this.receiver = receiver;
  }

  void start() {
    env.network().listen(Plane.CONTROL, this::accept);
    pulse();
    env.every(PULSE, WHEN_IDLE, this::pulse);
  }

  void broadcast(Gossip.Body body) {
    byte[] frame = new Gossip(self, body).toBytes();
    outgoing.values().forEach(peer -> send(peer, frame));
  }

  private static void send(@Nullable Outgoing peer, byte[] frame) {
    if (peer != null && peer.link().queuedBytes() <= MAX_QUEUED_BYTES) {
      peer.link().send(frame);
    }
  }

  private void pulse() {
    origins.get().stream().filter(origin -> !origin.name().equals(self)).forEach(this::dial);
    broadcast(
        new Gossip.Hears(
            heardNanos.keySet().stream().filter(name -> heard(name, UNHEARD_NANOS)).toList()));
  }

  private boolean heard(String origin, long withinNanos) {
    Long last = heardNanos.get(origin);
    return last != null && env.clock().nanos() - last <= withinNanos;
  }

  /** Whether {@code listener} last said that it does not hear {@code speaker}. */
  private boolean misses(String listener, String speaker) {
    List<String> heard = hears.get(listener);
    return heard != null && !heard.contains(speaker);
  }

  private void dial(Node origin) {
    long now = env.clock().nanos();
    Outgoing old = outgoing.get(origin.name());
    if (old != null) {
      boolean stuck =
          old.link().queuedBytes() > MAX_QUEUED_BYTES
              || !heard(origin.name(), SILENCE_NANOS)
              || misses(origin.name(), self);
      if (!stuck || now - old.dialledNanos() < SILENCE_NANOS) {
        return;
      }
      old.link().close();
    }
    var answers =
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
    Link link = env.network().connect(origin.address(), Plane.CONTROL, answers);
    outgoing.put(origin.name(), new Outgoing(link, now));
  }

  private Link.Receiver accept(Link link) {
    return new Link.Receiver() {
      @Override
      public void onFrame(byte[] frame) {
        Decoder.require(link.peerMayBe(Role.ORIGIN), "only origins may use the control plane");
        Gossip gossip = Gossip.fromBytes(frame);
        if (gossip == null) {
          return;
        }
        Decoder.require(isPeer(gossip.from()), "not a member of this cluster");
        Decoder.require(link.peerMayBeNamed(gossip.from()), "its credentials are for another node");
        Link replaced = incoming.put(gossip.from(), link);
        if (replaced != null && !replaced.equals(link)) {
          replaced.close();
        }
        heardNanos.put(gossip.from(), env.clock().nanos());
        receive(gossip);
      }

      @Override
      public void onClose(String reason) {
        incoming.values().remove(link);
      }
    };
  }

  private boolean isPeer(String name) {
    return !name.equals(self) && origins.get().stream().anyMatch(node -> node.name().equals(name));
  }

  private void receive(Gossip gossip) {
    String from = gossip.from();
    switch (gossip.body()) {
      case Gossip.Hears m -> hears.put(from, m.origins());
      case Gossip.PassedOn m -> {
        if (isPeer(m.said().from())) {
          receiver.receive(m.said(), false);
        }
      }
      default -> {
        receiver.receive(gossip, true);
        for (String other : hears.keySet()) {
          if (!other.equals(from) && misses(other, from)) {
            send(outgoing.get(other), new Gossip(self, new Gossip.PassedOn(gossip)).toBytes());
          }
        }
      }
    }
  }
}
