package io.tidemark.bulk;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The further connections over which one server fetches blocks from another in a different region.
 * With a round trip of 200 ms and one packet in a thousand lost, TCP keeps a connection to about
 * 400 KB/s, so it takes dozens to carry a table. Everything but blocks stays on the first
 * connection, and so never waits behind them. See journal/regions.md.
 */
final class Lanes {
  static final int COUNT = 48;

  private final Neighbour owner;

  /** Longest without a block first. */
  private final Deque<Link> links = new ArrayDeque<>();

  private final Deque<byte[]> waiting = new ArrayDeque<>();
  private long waitingBytes;

  Lanes(Neighbour owner) {
    this.owner = owner;
  }

  /** Subscribers have none, as thousands of them would open too many. */
  static boolean areUsed(Node one, Node other) {
    return !one.sameRegion(other)
        && one.role() != Role.SUBSCRIBER
        && other.role() != Role.SUBSCRIBER;
  }

  /** Opens them beside the first connection, so that their handshakes take no further time. */
  void dial(SwarmHost site) {
    for (int i = 0; i < COUNT; i++) {
      var lane = new Lane();
      lane.link = site.env.network().connect(owner.node.address(), Plane.BULK, lane);
      links.add(lane.link);
    }
  }

  /** Says on each whose it is, once the other end knows of that neighbour. */
  void claim(BulkMessage.Lane claim) {
    byte[] frame = BulkWire.encode(claim);
    links.forEach(link -> link.send(frame));
  }

  /** Takes over a connection that the neighbour has claimed. */
  Link.Receiver accept(Link link) {
    Decoder.require(links.size() < COUNT, "too many lanes");
    var lane = new Lane();
    lane.link = link;
    links.add(link);
    return lane;
  }

  /** Queues a block for whichever lane is free first. False if there is none to send it on. */
  boolean send(byte[] frame) {
    if (owner.dialled || links.isEmpty()) {
      return false;
    }
    waiting.add(frame);
    waitingBytes += frame.length;
    pump();
    return true;
  }

  /** What no lane has taken yet. */
  long queuedBytes() {
    return waitingBytes;
  }

  void close() {
    List.copyOf(links).forEach(Link::close);
    links.clear();
    waiting.clear();
  }

  private void pump() {
    for (int left = links.size(); left > 0 && !waiting.isEmpty(); left--) {
      Link link = links.remove();
      links.add(link);
      if (link.queuedBytes() == 0) {
        waitingBytes -= waiting.element().length;
        link.send(waiting.remove());
      }
    }
  }

  private final class Lane implements Link.Receiver {
    @SuppressWarnings("NullAway.Init") // Set at once, and no callback runs inside a call.
    Link link;

    @Override
    public void onFrame(byte[] frame) {
      Decoder.require(owner.dialled && link.peerMayBe(owner.node), "a frame on the wrong lane");
      owner.onFrame(frame);
    }

    @Override
    public void onDrained() {
      pump();
      if (waiting.isEmpty()) {
        owner.onDrained();
      }
    }

    /** A lane in use may have lost blocks. One that could not be opened is done without. */
    @Override
    public void onClose(String reason) {
      links.remove(link);
      if (!owner.dialled) {
        owner.close("a lane failed: " + reason);
      }
    }
  }
}
