package io.tidemark.bulk;

import io.tidemark.core.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Has an origin that holds a whole table send each chunk of it to just one other origin, from which
 * the rest take it. They cannot see each other's requests, and left alone would draw one and a half
 * copies through the one link that a publish waits for.
 *
 * <p>When a peer requests a chunk, the others are told that it is not here. They hear of it again
 * once it should have spread, so a peer that is slow or dead holds them up no longer than that.
 */
final class Rations {
  private record Withheld(Neighbour peer, int chunk, long until) {}

  private final SwarmHost site;
  private final Holdings holdings;
  private final Deque<Withheld> withheld = new ArrayDeque<>();
  private final BitSet given = new BitSet();

  Rations(SwarmHost site, Holdings holdings) {
    this.site = site;
    this.holdings = holdings;
  }

  /** The part of a peer's request to answer. The peer drops the rest when it hears the same. */
  BulkMessage.Request admit(
      Neighbour from, BulkMessage.Request request, Collection<Neighbour> peers) {
    if (site.self.role() != Role.ORIGIN) {
      return request;
    }
    boolean rationed =
        request.urgency() != Chunks.Fetch.CATCH_UP
            && !from.isWide()
            && holdings.stored().cardinality() == holdings.size();
    var blocks = new ArrayList<BulkMessage.BlockId>();
    for (BulkMessage.BlockId block : request.blocks()) {
      if (!from.withheld.get(block.chunk())) {
        blocks.add(block);
        if (rationed && !given.get(block.chunk())) {
          withhold(block.chunk(), from, peers);
        }
      }
    }
    return new BulkMessage.Request(
        request.urgency(), request.held(), request.received(), List.copyOf(blocks));
  }

  private void withhold(int chunk, Neighbour taker, Collection<Neighbour> peers) {
    long until = site.now() + SwarmChildren.spreadNanos(holdings.chunk(chunk), taker);
    given.set(chunk);
    for (Neighbour peer : peers) {
      if (!peer.equals(taker) && peer.isJoined() && !peer.isWide()) {
        peer.withheld.set(chunk);
        withheld.add(new Withheld(peer, chunk, until));
        peer.send(new BulkMessage.Lack(chunk));
      }
    }
  }

  /** Ends what has been withheld for long enough, and names it to be announced again. */
  void expire(ObjIntConsumer<Neighbour> untold) {
    while (!withheld.isEmpty() && withheld.getFirst().until <= site.now()) {
      Withheld first = withheld.removeFirst();
      first.peer.withheld.clear(first.chunk);
      if (!first.peer.isClosed()) {
        untold.accept(first.peer, first.chunk);
      }
    }
  }
}
