package io.tidemark.bulk;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses what to request from whom: from the neighbour that should deliver soonest, the chunk that
 * the fewest neighbours have. A chunk that lags is requested a second time.
 */
final class Puller {
  private static final Logger LOG = LoggerFactory.getLogger(Puller.class);
  private static final long NEVER_SLOW_NANOS = Duration.ofMillis(200).toNanos();
  private static final long UNMEASURED_SLOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long HEDGE_AFTER_NANOS = Duration.ofMillis(30).toNanos();
  private static final int SLOW_FACTOR = 8;
  private static final int SAMPLE = 64;
  private static final Duration PEER_BAN = Duration.ofSeconds(30);

  /** Short, as a parent may be the only source. */
  private static final Duration PARENT_BAN = Duration.ofSeconds(2);

  private final SwarmHost site;
  private final Holdings holdings;
  private final List<Neighbour> sources = new ArrayList<>();
  private short[] holders = new short[0];
  private long bestNanos;
  private boolean anyLate;
  private int blocks;
  private int chunks;
  private long movedAt;
  private long peerGaveAt;

  /** When a source in another region first joined, or one in this region last gave a block. */
  private long nearAwaitedSince = -1;

  Puller(SwarmHost site, Holdings holdings) {
    this.site = site;
    this.holdings = holdings;
  }

  void add(Neighbour source) {
    if (holders.length == 0) {
      holders = new short[holdings.size()];
    }
    sources.add(source);
    if (source.isWide() && nearAwaitedSince < 0) {
      nearAwaitedSince = site.awakeNanos();
    }
  }

  void remove(Neighbour source) {
    if (sources.remove(source)) {
      source.has.stream().forEach(chunk -> holders[chunk]--);
    }
  }

  void onHave(Neighbour source, BitSet more) {
    Decoder.require(more.length() <= holdings.size(), "no such chunk");
    for (int chunk = more.nextSetBit(0); chunk >= 0; chunk = more.nextSetBit(chunk + 1)) {
      if (!source.has.get(chunk)) {
        source.has.set(chunk);
        holders[chunk]++;
      }
    }
  }

  void onLack(Neighbour source, int chunk) {
    if (source.has.get(chunk)) {
      source.has.clear(chunk);
      holders[chunk]--;
    }
    source.supply.drop(chunk, site.now());
  }

  void onBlock(Neighbour source, BulkMessage.Block block) {
    long now = site.now();
    int chunk = block.id().chunk();
    if (source.supply.chunks().get(chunk)) {
      movedAt = site.awakeNanos();
      nearAwaitedSince = source.isWide() ? nearAwaitedSince : movedAt;
      peerGaveAt = source.kind == Neighbour.Kind.PEER && !isSlow(source) ? now : peerGaveAt;
      site.intake.delivered(source.isWide() ? 0 : block.length());
    }
    byte[] whole = source.supply.receive(block, now);
    if (whole != null) {
      cancel(chunk);
      holdings.receive(chunk, whole, () -> expel(source));
    }
  }

  /** Whether a request to this neighbour would fit the windows. */
  boolean couldUse(Neighbour source) {
    Chunks.Fetch urgency = holdings.urgency();
    return fits(source, urgency, hasWindow(urgency), site.now());
  }

  /** Every swarm may have one block under way, so that urgent ones cannot starve it. */
  private boolean hasWindow(Chunks.Fetch urgency) {
    return blocks == 0 || site.intake.hasRoom(urgency);
  }

  private boolean fits(Neighbour source, Chunks.Fetch urgency, boolean hasWindow, long now) {
    return (hasWindow || (source.isWide() && site.intake.isTurnOf(urgency)))
        && source.supply.hasRoom(now)
        && !(source.isWide() && leavesCrossingToAnother());
  }

  /** The first of a region's origins by name fetches for the rest, for as long as it delivers. */
  private boolean leavesCrossingToAnother() {
    if (site.self.role() != Role.ORIGIN || site.tree().stream().noneMatch(this::crossesFirst)) {
      return false;
    }
    // One that has joined is known to be fetching, and is waited for as long as its link is.
    boolean joined = sources.stream().anyMatch(source -> crossesFirst(source.node));
    return site.awakeNanos() - nearAwaitedSince
        < (joined ? Neighbour.SILENCE : LaneLimits.PATIENCE).toNanos();
  }

  private boolean crossesFirst(Node node) {
    return node.role() == Role.ORIGIN
        && node.sameRegion(site.self)
        && node.name().compareTo(site.self.name()) < 0;
  }

  /**
   * When, in time awake, a wanted block last came or this node's own limits last held a request
   * back.
   */
  long movedAt() {
    return movedAt;
  }

  long peerGaveAt() {
    return peerGaveAt;
  }

  /** Whether some neighbour has been measured, and none is quick. */
  boolean allAreSlow() {
    return bestNanos > NEVER_SLOW_NANOS;
  }

  /** Whether the neighbour is far slower than the best, or has stopped. */
  boolean isSlow(Neighbour source) {
    return source.supply.blockNanos() > slowNanos(source) || isOverdue(source);
  }

  /** The needed chunks that no quick neighbour is sending. */
  BitSet unclaimed() {
    BitSet result = holdings.needed();
    for (Neighbour source : sources) {
      if (!isSlow(source)) {
        result.andNot(source.supply.chunks());
      }
    }
    return result;
  }

  /** Those of the chunks that no quick neighbour has. */
  BitSet outOfReach(BitSet wanted) {
    BitSet result = ChunkSets.copy(wanted);
    for (Neighbour source : sources) {
      if (!isSlow(source)) {
        result.andNot(source.has);
      }
    }
    return result;
  }

  /** Tells the intake what this swarm has under way. */
  void count() {
    bestNanos = 0;
    for (Neighbour source : sources) {
      long nanos = source.supply.blockNanos();
      bestNanos = nanos > 0 && (bestNanos == 0 || nanos < bestNanos) ? nanos : bestNanos;
    }
    blocks = 0;
    chunks = holdings.chunksInMemory();
    site.intake.count(0, 0, holdings.bytesInMemory());
    anyLate = false;
    for (Neighbour source : sources) {
      anyLate |= source.supply.blocks() > 0 && isSlow(source);
      if (!isOverdue(source)) {
        source.supply.countIn(site.intake);
        blocks += source.supply.blocks();
        chunks += source.supply.chunkCount();
      }
    }
  }

  /** Requests as much as the limits allow. */
  void pull() {
    long now = site.now();
    BitSet needed = holdings.needed();
    BitSet open = ChunkSets.copy(needed);
    var underWay = new BitSet();
    for (Neighbour source : sources) {
      underWay.or(source.supply.chunks());
    }
    open.andNot(underWay);
    underWay.andNot(needed);
    if (!underWay.isEmpty()) {
      underWay.stream().forEach(this::cancel);
    }
    if (needed.isEmpty()) {
      movedAt = site.awakeNanos();
    }
    Chunks.Fetch urgency = holdings.urgency();
    var able = new ArrayList<>(sources);
    while (!needed.isEmpty()) {
      if (!site.intake.hasBudget()) {
        movedAt = blocks == 0 ? site.awakeNanos() : movedAt;
        break;
      }
      boolean hasWindow = hasWindow(urgency);
      able.removeIf(source -> !fits(source, urgency, hasWindow, now));
      if (able.isEmpty()) {
        break;
      }
      Neighbour next = Collections.min(able, Comparator.comparingLong(this::expectedNanos));
      if (next.supply.isMidChunk() || start(next, open)) {
        site.intake.requested(next.supply.requestNext(now), next.isWide());
        blocks++;
      } else {
        able.remove(next);
      }
    }
    if (blocks > 0) {
      site.intake.claim(urgency);
    }
    int held = holdings.stored().cardinality();
    for (Neighbour source : sources) {
      BulkMessage.Request request = source.supply.takeRequest(urgency, held);
      if (request != null) {
        source.send(request);
      }
    }
  }

  /** A parent's offers go first, as the whole swarm is waiting for them. */
  private long expectedNanos(Neighbour source) {
    boolean first = source.kind == Neighbour.Kind.PARENT && !isSlow(source);
    return first ? 0 : source.supply.blockNanos() * (source.supply.blocks() + 1);
  }

  private boolean start(Neighbour source, BitSet open) {
    // What crosses regions always looks late beside the rate, and a second copy is dear.
    boolean endgame = open.isEmpty() && !source.isWide();
    int chunk =
        source.has.intersects(open)
            ? rarest(ChunkSets.both(source.has, open))
            : lagging(source, endgame);
    if (chunk < 0) {
      return false;
    }
    int bytes = holdings.chunk(chunk).bytes();
    if (!holdings.hasRoomBeside(chunks) || (chunks >= 2 && !site.intake.hasMemory(bytes))) {
      movedAt = blocks == 0 ? site.awakeNanos() : movedAt;
      return false;
    }
    open.clear(chunk);
    chunks++;
    site.intake.count(0, 0, bytes);
    source.supply.start(chunk, bytes, site.now());
    return true;
  }

  private int rarest(BitSet candidates) {
    int first = ChunkSets.nextAround(candidates, site.env.random().nextInt(holders.length));
    int best = first;
    int chunk = ChunkSets.nextAround(candidates, first + 1);
    for (int seen = 1; seen < SAMPLE && chunk != first && holders[best] > 1; seen++) {
      best = holders[chunk] < holders[best] ? chunk : best;
      chunk = ChunkSets.nextAround(candidates, chunk + 1);
    }
    return best;
  }

  /** A chunk that this idle neighbour would deliver sooner than whoever is sending it; or -1. */
  private int lagging(Neighbour source, boolean endgame) {
    if (!endgame && (!anyLate || isSlow(source))) {
      return -1;
    }
    var once = new BitSet();
    var covered = ChunkSets.copy(source.supply.chunks());
    var late = new BitSet();
    for (Neighbour other : sources) {
      BitSet sending = other.supply.chunks();
      if (isOverdue(other) || (isSlow(other) && !isSlow(source))) {
        late.or(sending);
      } else if (endgame) {
        covered.or(ChunkSets.both(once, sending));
        once.or(sending);
        sending.stream()
            .forEach(chunk -> (isBehind(other, chunk, source) ? late : covered).set(chunk));
      } else {
        covered.or(sending);
      }
    }
    late.andNot(covered);
    late.and(source.has);
    return late.nextSetBit(0);
  }

  private boolean isBehind(Neighbour sender, int chunk, Neighbour rival) {
    long rivalNanos =
        rival.supply.blockNanos()
            * (rival.supply.blocks() + Blocks.count(holdings.chunk(chunk).bytes()));
    return sender.supply.ageNanos(chunk, site.now()) > HEDGE_AFTER_NANOS + 2 * rivalNanos;
  }

  private boolean isOverdue(Neighbour source) {
    return source.supply.waitedNanos(site.now()) > slowNanos(source);
  }

  private long slowNanos(Neighbour source) {
    long least =
        source.isWide()
            ? LaneLimits.PATIENCE.toNanos()
            : bestNanos == 0 ? UNMEASURED_SLOW_NANOS : NEVER_SLOW_NANOS;
    return Math.max(least, SLOW_FACTOR * bestNanos);
  }

  private void cancel(int chunk) {
    for (Neighbour source : sources) {
      if (source.supply.drop(chunk, site.now())) {
        source.send(new BulkMessage.Cancel(chunk));
      }
    }
  }

  private void expel(Neighbour source) {
    if (!site.isBanned(source.node)) {
      LOG.warn("Dropping a {} that sent a corrupt chunk", source.node.role().word());
    }
    site.ban(source.node, source.node.role() == Role.SUBSCRIBER ? PEER_BAN : PARENT_BAN);
    source.close("it sent a corrupt chunk");
  }
}
