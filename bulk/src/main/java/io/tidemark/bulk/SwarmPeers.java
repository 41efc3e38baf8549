package io.tidemark.bulk;

import io.tidemark.core.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The equals that a swarm trades with: who they are, and what they have been told. */
final class SwarmPeers {
  /**
   * A newcomer dials only half of the peers it wants, at first. If it dialled all, those who came
   * together would fill each other's places and form a clique.
   */
  private static final int FIRST_DIALS = 6;

  private static final int WANTED = 12;
  private static final int MAX = 16;
  private static final int MAX_KNOWN = 48;
  private static final long DIAL_EVERY_NANOS = Duration.ofMillis(200).toNanos();
  private static final long SETTLE_NANOS = Duration.ofMillis(150).toNanos();
  private static final Duration MEET_EVERY = Duration.ofSeconds(2);

  private static final class Told {
    final BitSet chunks = new BitSet();
    long at;
    boolean satisfied;
    boolean heardSatisfied;
  }

  private final SwarmHost site;
  private final Swarm swarm;
  private final Map<Neighbour, Told> peers = new LinkedHashMap<>();
  private final List<Node> known = new ArrayList<>();
  private final Rations rations;
  private long dialledAt;
  private long meetAt;

  SwarmPeers(SwarmHost site, Swarm swarm) {
    this.site = site;
    this.swarm = swarm;
    this.rations = new Rations(site, swarm.holdings);
  }

  boolean includes(Node node) {
    return named(node) != null;
  }

  /** Whether it has a peer, or has one to dial. */
  boolean anyKnown() {
    return !peers.isEmpty() || !known.isEmpty();
  }

  boolean anyQuick() {
    return peers.keySet().stream().anyMatch(peer -> peer.isJoined() && !swarm.puller.isSlow(peer));
  }

  /**
   * Whether the first peers are about to answer, and may have what the parent would be asked for.
   */
  boolean areSettling() {
    return peers.keySet().stream().noneMatch(Neighbour::isJoined)
        && peers.keySet().stream().anyMatch(peer -> site.now() - peer.openedAt < SETTLE_NANOS);
  }

  void onIntroduced(List<Node> siblings) {
    for (Node node : siblings.reversed()) {
      if (node.role() == site.self.role()
          && !node.name().equals(site.self.name())
          && !node.address().isEmpty()) {
        known.remove(node);
        known.add(node);
      }
    }
    known.subList(0, Math.max(0, known.size() - MAX_KNOWN)).clear();
    meetAt = site.now() + site.env.jitter(MEET_EVERY).toNanos();
  }

  /** Makes a place for a node that has connected, if one can be made. */
  boolean makeRoomFor(Node node) {
    Neighbour same = named(node);
    if (same != null) {
      // Of two connections that cross, both ends keep the one dialled by the lower name.
      if (same.dialled
          && site.self.name().compareTo(node.name()) < 0
          && site.now() - same.openedAt < Neighbour.SILENCE.toNanos() / 5) {
        return false;
      }
      same.close("replaced");
    }
    return peers.size() < MAX;
  }

  void add(Neighbour peer) {
    peers.put(peer, new Told());
  }

  void remove(Neighbour peer) {
    peers.remove(peer);
  }

  /** Everything that this node has, which the peer is thereby told. */
  BitSet greet(Neighbour peer) {
    BitSet stored = swarm.holdings.stored();
    told(peer).chunks.or(stored);
    return stored;
  }

  /** The part of a peer's request to answer. */
  BulkMessage.Request admit(Neighbour peer, BulkMessage.Request request) {
    return rations.admit(peer, request, peers.keySet());
  }

  void onHave(Neighbour peer, boolean satisfied) {
    told(peer).heardSatisfied = satisfied;
  }

  /** The peer was not told of chunks that it had itself. */
  void onLack(Neighbour peer, int chunk) {
    told(peer).chunks.clear(chunk);
  }

  void onLost(int chunk) {
    peers.forEach((peer, told) -> {
      told.chunks.clear(chunk);
      if (peer.isJoined()) {
        peer.send(new BulkMessage.Lack(chunk));
      }
    });
  }

  /**
   * Tells peers of new chunks, at most once a tick each, and parts from those that are done too.
   */
  void announce(boolean satisfied) {
    long now = site.now();
    rations.expire(this::onLack);
    for (Neighbour peer : List.copyOf(peers.keySet())) {
      Told told = told(peer);
      if (satisfied && told.heardSatisfied) {
        peer.close("both are done");
      } else if (peer.isJoined() && now - told.at >= Swarms.TICK.toNanos()) {
        BitSet news = ChunkSets.minus(swarm.holdings.stored(), told.chunks);
        news.andNot(peer.withheld);
        news.andNot(peer.has);
        if (!news.isEmpty() || satisfied != told.satisfied) {
          peer.send(new BulkMessage.Have(news, satisfied));
          told.chunks.or(news);
          told.satisfied = satisfied;
          told.at = now;
        }
      }
    }
  }

  /**
   * Looks for more peers while too few are quick, in place of the slowest if need be. One that is
   * late to join does not count, but may still answer.
   */
  void maintain() {
    long now = site.now();
    boolean due = now - dialledAt > DIAL_EVERY_NANOS;
    if (!due && peers.size() >= FIRST_DIALS) {
      return;
    }
    List<Neighbour> slow = peers.keySet().stream().filter(swarm.puller::isSlow).toList();
    long late = peers.keySet().stream().filter(Neighbour::isLateToJoin).count();
    if (peers.size() - slow.size() - late >= WANTED || (peers.size() >= MAX && slow.isEmpty())) {
      return;
    }
    while (!known.isEmpty() && mayDial() && (due || peers.size() < FIRST_DIALS)) {
      Node node = known.removeLast();
      if (!includes(node) && !site.isBanned(node)) {
        if (peers.size() >= MAX) {
          Collections.max(slow, Comparator.comparingLong(peer -> peer.supply.blockNanos()))
              .close("too slow");
        }
        swarm.dial(node, Neighbour.Kind.PEER);
        dialledAt = now;
        due = false;
      }
    }
    if (known.isEmpty() && now > meetAt) {
      meetAt = now + site.env.jitter(MEET_EVERY).toNanos();
      swarm.parents.askForSiblings();
    }
  }

  /** Answers pace the dials, so slow nodes finish the handshakes that they have begun. */
  private boolean mayDial() {
    return swarm.mayDial()
        && peers.keySet().stream().filter(peer -> !peer.isJoined() && !peer.isLateToJoin()).count()
            < FIRST_DIALS;
  }

  private Told told(Neighbour peer) {
    return Objects.requireNonNull(peers.get(peer));
  }

  private @Nullable Neighbour named(Node node) {
    for (Neighbour peer : peers.keySet()) {
      if (peer.node.role() == node.role() && peer.node.name().equals(node.name())) {
        return peer;
      }
    }
    return null;
  }
}
