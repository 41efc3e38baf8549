package io.tidemark.bulk;

import io.tidemark.core.Pace;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers all of a node's requests for blocks, urgent ones first. Requests wait here rather than on
 * the link, where the stream would wait behind them.
 */
final class Uploader {
  private static final Duration HORIZON = Duration.ofMillis(30);

  /** Raft crosses an origin's link several times for each write. */
  private static final Duration ORIGIN_HORIZON = Duration.ofMillis(12);

  /** A receiver that takes this long is slow or frozen, and must not hold up the others. */
  private static final long OVERDUE_NANOS = Duration.ofMillis(160).toNanos();

  private static final long LEAD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_LEAD_NANOS = Duration.ofMillis(50).toNanos();

  private static final Comparator<Job> BY_DUE_TIME =
      Comparator.comparingLong((Job job) -> job.dueAt).thenComparingLong(job -> job.order);

  private static final int LINK_QUEUE_BYTES = 1 << 20;
  private static final int MAX_BYTES = 8 << 20;

  /** A request, from its arrival until the receiver has confirmed the block. */
  private static final class Job {
    final Neighbour to;
    final Holdings from;
    final BulkMessage.BlockId block;
    final boolean siblingWaits;
    final long dueAt;
    final long order;
    int bytes;
    long sentAt;
    boolean counted;

    Job(
        Neighbour to,
        Holdings from,
        BulkMessage.BlockId block,
        boolean siblingWaits,
        long dueAt,
        long order) {
      this.to = to;
      this.from = from;
      this.block = block;
      this.siblingWaits = siblingWaits;
      this.dueAt = dueAt;
      this.order = order;
    }
  }

  /** What one neighbour is owed. */
  static final class Account {
    private final Set<Job> waiting = new HashSet<>();
    private final List<Job> parked = new ArrayList<>();
    private final Deque<Job> unconfirmed = new ArrayDeque<>();
    private long requestedAt = Long.MIN_VALUE;

    /** Whether the neighbour has requested or confirmed a block since this time. */
    boolean isActiveSince(long nanos) {
      return requestedAt > nanos;
    }
  }

  private final SwarmHost site;
  private final RequestWindow window;
  private final Pace budget;
  private final PriorityQueue<Job> forSiblings = new PriorityQueue<>(BY_DUE_TIME);
  private final PriorityQueue<Job> forOthers = new PriorityQueue<>(BY_DUE_TIME);
  private final Deque<Job> sent = new ArrayDeque<>();

  private long arrivals;
  private int blocks;
  private int blocksForOthers;
  private long bytes;

  Uploader(SwarmHost site) {
    this.site = site;
    this.window = new RequestWindow(site.self.role() == Role.ORIGIN ? ORIGIN_HORIZON : HORIZON, 4);
    this.budget = site.settings.budget().sending();
  }

  void onRequest(Neighbour from, Holdings holdings, BulkMessage.Request request) {
    Account account = from.account;
    account.requestedAt = site.now();
    Decoder.require(request.received() <= account.unconfirmed.size(), "confirms blocks never sent");
    for (int i = 0; i < request.received(); i++) {
      Job job = account.unconfirmed.remove();
      window.delivered(from.isWide() ? 0 : job.bytes, site.now());
      uncount(job);
    }
    int owed = account.waiting.size() + account.unconfirmed.size() + request.blocks().size();
    Decoder.require(owed <= 4 * Supply.MAX_BLOCKS, "too many requests");
    long dueAt = site.now() + handicapNanos(request.urgency()) + leadNanos(request, holdings);
    boolean siblingWaits =
        from.kind == Neighbour.Kind.PEER
            && from.node.role() == Role.RELAY
            && request.urgency() != Chunks.Fetch.BACKGROUND;
    for (BulkMessage.BlockId block : request.blocks()) {
      int chunkBytes = holdings.chunk(block.chunk()).bytes();
      Decoder.require(block.block() < Blocks.count(chunkBytes), "no such block");
      var job = new Job(from, holdings, block, siblingWaits, dueAt, arrivals++);
      job.bytes = Blocks.length(chunkBytes, block.block());
      account.waiting.add(job);
      enqueue(job);
    }
    serve();
  }

  void cancel(Neighbour from, int chunk) {
    if (from.account.waiting.removeIf(job -> job.block.chunk() == chunk)) {
      dequeue(job -> !job.to.account.waiting.contains(job));
      from.account.parked.retainAll(from.account.waiting);
    }
  }

  void onDrained(Neighbour neighbour) {
    if (!neighbour.account.parked.isEmpty()) {
      neighbour.account.parked.forEach(this::enqueue);
      neighbour.account.parked.clear();
      serve();
    }
  }

  void onClosed(Neighbour neighbour) {
    if (!neighbour.account.waiting.isEmpty()) {
      dequeue(neighbour.account.waiting::contains);
    }
    neighbour.account.unconfirmed.forEach(this::uncount);
  }

  /** Starts as many blocks as the window and the budget allow. */
  void serve() {
    long now = site.now();
    while (!sent.isEmpty()
        && (!sent.element().counted || now - sent.element().sentAt > OVERDUE_NANOS)) {
      uncount(sent.remove());
    }
    while (!next().isEmpty()
        && bytes < MAX_BYTES
        && budget.waitNanos(now) == 0
        && window.hasRoom(blocks, bytes, site.backoff.share(now), now)) {
      Job job = next().remove();
      if (job.to.queuedBytes() > LINK_QUEUE_BYTES) {
        job.to.account.parked.add(job);
        continue;
      }
      job.to.account.waiting.remove(job);
      job.counted = true;
      blocks++;
      blocksForOthers += job.siblingWaits ? 0 : 1;
      bytes += job.bytes;
      budget.spend(job.bytes, now);
      job.from.readBlock(job.block, frame -> send(job, frame));
    }
  }

  /**
   * A relay that waited behind its sibling's subscribers would fetch across zones instead. The
   * others keep one place, as a sibling whose own link is full confirms late and would hold them
   * all.
   */
  private PriorityQueue<Job> next() {
    boolean shutOut = blocksForOthers == 0 && blocks > 0 && !forOthers.isEmpty();
    return forSiblings.isEmpty() || shutOut ? forOthers : forSiblings;
  }

  private void enqueue(Job job) {
    (job.siblingWaits ? forSiblings : forOthers).add(job);
  }

  private void dequeue(Predicate<Job> which) {
    forSiblings.removeIf(which);
    forOthers.removeIf(which);
  }

  private void send(Job job, byte @Nullable [] frame) {
    if (frame == null || job.to.isClosed()) {
      uncount(job);
      job.to.send(new BulkMessage.Lack(job.block.chunk()));
      site.wake();
    } else {
      job.sentAt = site.now();
      sent.add(job);
      job.to.account.unconfirmed.add(job);
      job.to.sendBlock(frame);
      if (job.to.isWide()) {
        // It is far longer on its way than on this link, and its receiver sets the pace.
        uncount(job);
        site.wake();
      }
    }
  }

  private void uncount(Job job) {
    if (job.counted) {
      job.counted = false;
      blocks--;
      blocksForOthers -= job.siblingWaits ? 0 : 1;
      bytes -= job.bytes;
    }
  }

  /**
   * Serves those who are behind first. A node's link is its limit, so it can never make up for time
   * that it has lost, and without this the last finishes long after the rest.
   */
  private static long leadNanos(BulkMessage.Request request, Holdings holdings) {
    double lead = (request.held() - holdings.stored().cardinality()) / (holdings.size() + 1.0);
    return Math.clamp((long) (lead * LEAD_NANOS), -MAX_LEAD_NANOS, MAX_LEAD_NANOS);
  }

  /** Less urgent requests queue as if they had come later, so they yield but never starve. */
  private static long handicapNanos(Chunks.Fetch urgency) {
    return switch (urgency) {
      case LOCAL, CATCH_UP -> 0;
      case TABLE -> 100_000_000;
      case BACKGROUND -> 200_000_000;
    };
  }
}
