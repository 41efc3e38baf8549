package io.tidemark.bulk;

import io.tidemark.core.Limits;
import io.tidemark.core.Node;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One connection of one swarm, and what is known about the node at its other end. */
final class Neighbour implements Link.Receiver {
  /** What the other end is to this node. */
  enum Kind {
    PARENT,
    PEER,
    CHILD
  }

  private static final long KEEPALIVE_NANOS = Duration.ofSeconds(2).toNanos();
  static final Duration JOIN = Duration.ofSeconds(2);
  static final Duration SILENCE = Duration.ofSeconds(10);

  final Node node;
  final Kind kind;
  final boolean dialled;
  final long openedAt;

  /** What a peer has, or a parent has offered. */
  final BitSet has = new BitSet();

  /** What a peer has been told is not here, though it is: see {@link Rations}. */
  final BitSet withheld = new BitSet();

  /** Null unless the two are servers of different regions. */
  final @Nullable Lanes lanes;

  final Supply supply;
  final Uploader.Account account = new Uploader.Account();
  private final SwarmHost site;
  private final Swarm swarm;
  private final Link link;
  private long heardAt;
  private long spokeAt;
  private boolean joined;
  private boolean closed;

  /** Connects to a node, or takes over the link on which it has connected. */
  Neighbour(SwarmHost site, Swarm swarm, Node node, Kind kind, @Nullable Link accepted) {
    this.site = site;
    this.swarm = swarm;
    this.node = node;
    this.kind = kind;
    this.dialled = accepted == null;
    this.openedAt = site.now();
    this.heardAt = site.awakeNanos();
    this.spokeAt = openedAt;
    this.link =
        accepted != null ? accepted : site.env.network().connect(node.address(), Plane.BULK, this);
    this.lanes = Lanes.areUsed(site.self, node) ? new Lanes(this) : null;
    this.supply = new Supply(lanes == null ? null : new LaneLimits(site.self.role(), site.backoff));
    if (lanes != null && dialled) {
      lanes.dial(site);
    }
  }

  /** Whether blocks come and go over {@link Lanes}. */
  boolean isWide() {
    return lanes != null;
  }

  @Override
  public void onFrame(byte[] frame) {
    if (!closed) {
      Decoder.require(link.peerMayBe(node), "its credentials are not for that node");
      heardAt = site.awakeNanos();
      site.traffic.addReceived(node.role(), frame.length);
      BulkMessage message = BulkWire.decode(frame);
      if (message != null) {
        swarm.onMessage(this, message);
      }
    }
  }

  @Override
  public void onDrained() {
    if (!closed) {
      site.uploader.onDrained(this);
    }
  }

  @Override
  public void onClose(String reason) {
    close(reason);
  }

  void send(BulkMessage message) {
    send(BulkWire.encode(message), null);
  }

  void sendBlock(byte[] frame) {
    send(frame, lanes);
  }

  private void send(byte[] frame, @Nullable Lanes over) {
    if (!closed) {
      site.traffic.addSent(node.role(), frame.length);
      if (over == null || !over.send(frame)) {
        spokeAt = site.now();
        link.send(frame);
      }
    }
  }

  long queuedBytes() {
    return link.queuedBytes() + (lanes == null ? 0 : lanes.queuedBytes());
  }

  /** Keeps the link alive, or closes it if the other end has been quiet for too long. */
  void tick(Duration patience, boolean satisfied) {
    if (site.awakeNanos() - heardAt > patience.toNanos()) {
      close("no answer");
    } else if (link.queuedBytes() > Limits.CHUNK_BYTES / 8) {
      close("it does not read");
    } else if (joined && site.now() - spokeAt > KEEPALIVE_NANOS) {
      send(new BulkMessage.Have(new BitSet(), satisfied));
    }
  }

  void markJoined() {
    joined = true;
    if (lanes != null && dialled) {
      lanes.claim(new BulkMessage.Lane(site.self, swarm.id));
    }
  }

  boolean isJoined() {
    return joined;
  }

  boolean isLateToJoin() {
    return !joined && site.awakeNanos() - heardAt > JOIN.toNanos();
  }

  boolean isClosed() {
    return closed;
  }

  void close(String reason) {
    if (!closed) {
      closed = true;
      link.close();
      if (lanes != null) {
        lanes.close();
      }
      site.uploader.onClosed(this);
      swarm.onClosed(this, reason);
    }
  }
}
