package io.tidemark.origin.writes;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.BatchPacer;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.FeatureLevel;
import io.tidemark.origin.ledger.LedgerRoom;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one table's proposals into Raft entries. They leave at once, until several callers write
 * faster than the beat. Only then do writes wait here to be batched. For Raft's loop, except where
 * a method says otherwise.
 */
public final class EntryBatcher {
  /**
   * An entry costs each member a sync and several wake-ups, whatever it holds, and each batch costs
   * every subscriber something too. It is a little under a {@code Writer}'s gap, so that one
   * writer's changes do not wait twice. Hosts shorten both by asking for frames more often.
   */
  static final Duration BEAT = Duration.ofNanos(4_800_000);

  /** How many entries need not wait for the beat after a quiet spell. */
  static final int BURST = 8;

  /** While writes come closer together than this, a tick waits to share the next one's entry. */
  private static final long FLOWING_NANOS = Duration.ofMillis(12).toNanos();

  /** Small enough that the table applies one entry while the next is being checked. */
  static final int ENTRY_BYTES = 256 << 10;

  /** Enough to keep a link between zones busy, and little for a tick to wait behind. */
  static final long FLIGHT_BYTES = 6L * ENTRY_BYTES;

  private static final long QUEUE_BYTES = 64L << 20;
  private static final Outcome NOT_LEADER =
      new Outcome.Refused(Reason.NO_LEADER, "there is no leader; send the same again");

  /** Where entries go. */
  public interface Log {
    /** Whether this member leads, and has applied all of earlier terms. Safe on any thread. */
    boolean isLeader();

    default LedgerRoom room() {
      return LedgerRoom.MOST;
    }

    /** Returns null, with nothing added, if it cannot take the entry now. */
    @Nullable EntryId append(byte[] entry);

    /** See {@link io.tidemark.consensus.raft.Raft#tellAtOnce}. */
    default void tellAtOnce() {}

    /** The log id, until an entry has given the ledger one. */
    @Nullable UUID offer();

    /** The ledger's time. */
    long wallMillis();

    /** The Raft entries that carry one of this table's. */
    default Iterator<byte[]> cut(byte[] entry) {
      return List.of(entry).iterator();
    }

    /**
     * Whether the links have room for more of this table. Never false while it has none on them.
     */
    default boolean hasRoom(boolean inPieces) {
      return true;
    }
  }

  private record Waiting(
      Proposal proposal,
      byte[] encoded,
      int weight,
      long atNanos,
      CompletableFuture<Outcome> result) {
    Waiting withoutBytes() {
      return new Waiting(proposal, new byte[0], weight, atNanos, result);
    }
  }

  private record Flight(EntryId id, int bytes, List<Waiting> batch) {}

  /** An entry of which some pieces have yet to be appended. */
  private record Unfinished(Iterator<byte[]> pieces, List<Waiting> batch) {}

  private final Env env;
  private final Log log;
  private final LeaderClock clock;
  private final int maxWriters;
  private final Queue<Waiting> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Whether the loop is going to look at the queue anyway, so that nobody need wake it. */
  private final AtomicBoolean lookDue = new AtomicBoolean();

  private final Deque<Flight> flights = new ArrayDeque<>();
  private final BatchPacer pace;
  private volatile int askedMillis;
  private long wroteNanos;
  private long flowingUntilNanos;
  private Loop.@Nullable Timer ticksDue;
  private long flightBytes;
  private boolean awaitingBeat;
  private @Nullable Unfinished unfinished;

  public EntryBatcher(Env env, Log log, LeaderClock clock, int maxWriters) {
    this.env = env;
    this.log = log;
    this.clock = clock;
    this.maxWriters = maxWriters;
    long now = env.clock().nanos();
    pace = new BatchPacer(BEAT, BURST, now);
    wroteNanos = now - FLOWING_NANOS;
    flowingUntilNanos = now;
  }

  /** See {@link BatchPacer#suit}. Safe on any thread. */
  public void suit(int millis) {
    askedMillis = millis;
  }

  /** Safe on any thread. */
  public int askedMillis() {
    return askedMillis;
  }

  /** Safe on any thread, which encodes it. Entries keep the order of the calls. */
  public CompletableFuture<Outcome> submit(Proposal proposal) {
    return submit(proposal, () -> false);
  }

  /** The same for one that may have to wait while the time is in doubt. */
  public CompletableFuture<Outcome> submit(Proposal proposal, BooleanSupplier needsTime) {
    if (!log.isLeader()) {
      return CompletableFuture.completedFuture(NOT_LEADER);
    }
    if (clock.isInDoubt() && needsTime.getAsBoolean()) {
      return CompletableFuture.completedFuture(
          new Outcome.Refused(
              Router.BUSY.reason(),
              "this needs the time, but " + clock.doubt() + ". Then send the same again"));
    }
    int weight = proposal.weight();
    if (queuedBytes.get() + weight
        > (proposal instanceof Proposal.Save ? QUEUE_BYTES : 2 * QUEUE_BYTES)) {
      return CompletableFuture.completedFuture(Router.BUSY);
    }
    var waiting =
        new Waiting(
            proposal, proposal.toBytes(), weight, env.clock().nanos(), new CompletableFuture<>());
    queue.add(waiting);
    boolean full = queuedBytes.addAndGet(weight) >= ENTRY_BYTES;
    if (lookDue.compareAndSet(false, true) || full) {
      env.loop().execute(this::look);
    }
    return waiting.result;
  }

  /** A full entry would gain nothing by waiting for the beat. */
  private void look() {
    lookDue.set(awaitingBeat);
    while (flightBytes < FLIGHT_BYTES && log.hasRoom(unfinished != null)) {
      if (unfinished != null) {
        appendPiece(unfinished);
      } else if (!queue.isEmpty()
          && (queuedBytes.get() >= ENTRY_BYTES || !(awaitingBeat || holdTicks()))) {
        propose(take());
      } else {
        return;
      }
    }
  }

  /** Whether only ticks are queued, and a write is about to come. If none does, they go alone. */
  private boolean holdTicks() {
    long leftNanos = flowingUntilNanos - env.clock().nanos();
    if (leftNanos <= 0) {
      return false;
    }
    for (Waiting waiting : queue) {
      if (!(waiting.proposal instanceof Proposal.Beat)) {
        return false;
      }
    }
    if (ticksDue == null) {
      ticksDue = env.loop().schedule(Duration.ofNanos(leftNanos), this::releaseTicks);
    }
    return true;
  }

  private void releaseTicks() {
    flowingUntilNanos = wroteNanos;
    look();
  }

  private List<Waiting> take() {
    if (ticksDue != null) {
      ticksDue.cancel();
      ticksDue = null;
    }
    var batch = new ArrayList<Waiting>();
    long bytes = 0;
    do {
      batch.add(queue.remove());
      bytes += batch.getLast().weight;
    } while (!queue.isEmpty() && bytes + queue.element().weight <= ENTRY_BYTES);
    queuedBytes.addAndGet(-bytes);
    return batch;
  }

  private void propose(List<Waiting> batch) {
    if (!log.isLeader()) {
      answer(batch, NOT_LEADER);
      return;
    }
    var out = new Encoder(64 + batch.stream().mapToInt(Waiting::weight).sum());

    long millis = clock.millis(log.wallMillis());
    long down = clock.downMillis();
    new Entry(
            log.offer(),
            millis,
            maxWriters,
            List.of(),
            FeatureLevel.CURRENT,
            down,
            log.room(),
            clock.isInDoubt())
        .encode(out, batch.stream().map(Waiting::encoded).toList());
    batch.replaceAll(Waiting::withoutBytes);
    if (appendPiece(new Unfinished(log.cut(out.toBytes()), batch)) && callers(batch) > 0) {
      onWritten(batch);
    }
  }

  private void onWritten(List<Waiting> batch) {
    for (Waiting waiting : batch) {
      if (waiting.proposal instanceof Proposal.Save) {
        pace.onWrite(waiting.atNanos);
      }
    }
    long now = env.clock().nanos();
    flowingUntilNanos = now - wroteNanos < FLOWING_NANOS ? now + FLOWING_NANOS : now;
    wroteNanos = now;
    pace.suit(askedMillis);
    pace.onSent(now);
    // A lone caller that waits for each answer would gain nothing from the beat.
    if (!awaitingBeat && pace.waitNanos(now) > 0 && hasSeveralCallers()) {
      awaitingBeat = true;
      lookDue.set(true);
      env.loop().schedule(Duration.ofNanos(pace.waitNanos(now)), this::onBeat);
    }
  }

  /** Callers wait for the last piece. An entry that is given up before that has done nothing. */
  private boolean appendPiece(Unfinished entry) {
    byte[] piece = entry.pieces.next();
    boolean last = !entry.pieces.hasNext();
    EntryId id = log.isLeader() ? log.append(piece) : null;
    unfinished = id == null || last ? null : entry;
    if (id == null) {
      answer(entry.batch, log.isLeader() ? Router.BUSY : NOT_LEADER);
      return false;
    }
    // Only a write is answered without waiting for its caller's origin to apply it.
    if (!entry.batch.stream().allMatch(each -> each.proposal instanceof Proposal.Save)) {
      log.tellAtOnce();
    }
    flights.add(new Flight(id, piece.length, last ? entry.batch : List.of()));
    flightBytes += piece.length;
    return true;
  }

  private boolean hasSeveralCallers() {
    int callers = 0;
    for (var each = flights.descendingIterator(); each.hasNext() && callers < 2; ) {
      callers += callers(each.next().batch);
    }
    return callers > 1;
  }

  private static int callers(List<Waiting> batch) {
    int callers = 0;
    for (Waiting waiting : batch) {
      callers += waiting.proposal instanceof Proposal.Save save ? save.parts().size() : 0;
    }
    return callers;
  }

  private void onBeat() {
    awaitingBeat = false;
    look();
  }

  /** Takes the outcomes of each of the table's entries, in order, whoever proposed it. */
  public void onApplied(EntryId id, List<Outcome> outcomes) {
    while (!flights.isEmpty() && flights.element().id.index() <= id.index()) {
      Flight flight = land();
      for (int i = 0; i < flight.batch.size(); i++) {
        flight
            .batch
            .get(i)
            .result
            .complete(
                flight.id.equals(id) && !outcomes.isEmpty() ? outcomes.get(i) : Router.UNKNOWN);
      }
    }
    look();
  }

  /** This member no longer leads, and may never learn what became of its entries. */
  public void onDeposed() {
    while (!flights.isEmpty()) {
      answer(land().batch, Router.UNKNOWN);
    }
    if (unfinished != null) {
      answer(unfinished.batch, NOT_LEADER);
      unfinished = null;
    }
    while (!queue.isEmpty()) {
      answer(take(), NOT_LEADER);
    }
  }

  private Flight land() {
    Flight flight = flights.remove();
    flightBytes -= flight.bytes;
    return flight;
  }

  private static void answer(List<Waiting> batch, Outcome outcome) {
    batch.forEach(waiting -> waiting.result.complete(outcome));
  }
}
