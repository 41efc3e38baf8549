package io.tidemark.bulk;

import io.tidemark.core.Role;
import java.time.Duration;
import java.util.BitSet;

/** Asks one parent for what the peers cannot give. */
final class Asker {
  private static final long AGAIN_NANOS = Duration.ofMillis(250).toNanos();

  private final SwarmHost site;
  private final Swarm swarm;
  private final Neighbour parent;
  private final long joinedAt;
  private BulkMessage.Need askedWith = BulkMessage.Need.FRESH;
  private long againAt;
  private boolean alone;

  Asker(SwarmHost site, Swarm swarm, Neighbour parent) {
    this.site = site;
    this.swarm = swarm;
    this.parent = parent;
    this.joinedAt = site.now();
  }

  void ask() {
    long now = site.now();
    if (parent.kind != Neighbour.Kind.PARENT
        || (now < againAt && askedWith != BulkMessage.Need.FRESH)) {
      return;
    }
    Puller puller = swarm.puller;
    BitSet unclaimed = ChunkSets.minus(puller.unclaimed(), parent.supply.chunks());
    // An offer from another region takes a round trip, so some must be in hand until it comes.
    int ahead =
        parent.isWide()
            ? Math.ceilDiv(LaneLimits.BLOCKS / 2, Blocks.count(swarm.holdings.meanChunkBytes()))
            : 0;
    if (ChunkSets.both(unclaimed, parent.has).cardinality() > ahead) {
      return;
    }
    unclaimed.andNot(parent.has);
    // Whether the peers are slow or this node is, only a trial of the parent can tell.
    boolean anything = alone || (puller.allAreSlow() && parent.supply.blockNanos() == 0);
    BitSet chunks = anything ? unclaimed : puller.outOfReach(unclaimed);
    if (chunks.isEmpty() || swarm.peers.areSettling()) {
      return;
    }
    BulkMessage.Need need;
    if (awaitsFellowGateway(now)) {
      need = BulkMessage.Need.FRESH;
    } else if (anything
        || !swarm.peers.anyQuick()
        || now - Math.max(joinedAt, puller.peerGaveAt()) > starvationNanos(chunks)) {
      need = BulkMessage.Need.STARVED;
    } else {
      need = chunks.equals(unclaimed) ? BulkMessage.Need.HUNGRY : BulkMessage.Need.FRESH;
    }
    if (now >= againAt || need != BulkMessage.Need.FRESH) {
      askedWith = need;
      againAt = now + AGAIN_NANOS;
      long bytes =
          parent.isWide()
              ? 2L * ahead * swarm.holdings.meanChunkBytes()
              : parent.supply.windowBytes(now) / 2;
      parent.send(new BulkMessage.Ask(chunks, need, (int) Math.min(Integer.MAX_VALUE, bytes)));
    }
  }

  /** One that is late to answer, or slow for a moment, is no reason to draw a copy from afar. */
  private boolean awaitsFellowGateway(long now) {
    return parent.isWide()
        && site.self.role() == Role.RELAY
        && !site.isPlaced()
        && swarm.peers.anyKnown()
        && now - Math.max(joinedAt, swarm.puller.peerGaveAt()) < LaneLimits.PATIENCE.toNanos();
  }

  void onOffer(BulkMessage.Offer offer) {
    alone = offer.alone();
    if (!offer.chunks().isEmpty()) {
      againAt = 0;
    }
  }

  private long starvationNanos(BitSet chunks) {
    return 2 * SwarmChildren.spreadNanos(swarm.holdings.chunk(chunks.nextSetBit(0)), parent);
  }
}
