package io.tidemark.origin.writes;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Batch;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Limits;
import io.tidemark.core.Restriction;
import io.tidemark.core.Write;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Loop;
import io.tidemark.net.MemoryBudget;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the leader's writes wait to be checked and proposed, each writer's in a queue of its own. A
 * writer waits for its own checks, and for the table to apply its own changes, and for nothing of
 * another's but a check of the same row. Ticks and commands do not come this way.
 *
 * <p>A write that is turned down is still proposed, without its changes, as only the ledger can say
 * that it was not saved before.
 *
 * <p>Waking a thread costs more than checking a small write, so its caller does that if the queues
 * are free. All else runs on the loop. Both hold one lock.
 */
public final class WriterQueues {
  private static final Logger LOG = LoggerFactory.getLogger(WriterQueues.class);

  /**
   * What a writer may have between its check and the table: some tens of milliseconds of applying,
   * or about 12,000 changes to rows of 1 KB.
   */
  static final long WINDOW_BYTES = 16 << 20;

  /** A check that costs more, about a quarter of a millisecond, leaves the loop. */
  private static final long QUICK_CHECK_BYTES = 256 << 10;

  /** The most that a caller's own thread checks: some dozens of changes. */
  private static final int SMALL_WRITE_BYTES = 4 << 10;

  /** Each holds one row at a time. */
  private static final int SLOW_CHECKS = 4;

  private static final long WRITER_QUEUE_BYTES = Limits.WRITE_BYTES;

  private static final int HEAP_BYTES_PER_WRITE = 1 << 10;

  /** Under the callers' deadline, so that they hear "busy" and not "unknown". */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /**
   * A new leader's table is a moment behind. To turn a write down would cost a retry, and one for
   * each write behind it.
   */
  private static final Duration TABLE_PATIENCE = Duration.ofMillis(50);

  private static final Duration LOOK_WHILE_WAITING = Duration.ofMillis(1);
  private static final Duration LOOK_WHILE_IDLE = Duration.ofSeconds(1);

  private static final Outcome.Refused OWN_BACKLOG =
      new Outcome.Refused(
          Reason.BUSY,
          "this writer's earlier changes are still being applied; send the same write again");

  private static final Outcome.Refused COPY_BEHIND =
      new Outcome.Refused(
          Reason.COPY_BEHIND,
          "this cluster follows another, whose earlier writes must come first, and `tidemark follow` is stopped or behind; send the same write again. To stop following, run `tidemark sources retire tidemark.followed`");

  private static final String COPIES = "source " + Copy.SOURCE;

  /** Comes back from the ledger only for a claim that it would have taken. */
  private static final Outcome.Refused IN_TURN = new Outcome.Refused(Reason.BUSY, "it is in turn");

  /** What the queues read of the applied state. */
  public interface Applied {
    long head();

    /** Whether the ledger has passed the claim's place, so that it can save nothing. */
    boolean isSpent(IdempotencyKey claim);

    /** Whether the ledger would take the claim, if nothing came before it. */
    boolean isNext(IdempotencyKey claim);

    /** See {@link io.tidemark.origin.ledger.Ledger#keptRefusal}. */
    default Outcome.@Nullable Refused keptRefusal(Proposal.Save save) {
      return null;
    }

    /** Whether {@link #isSpent} may wait for a large entry, which a caller's thread must not. */
    default boolean isBusy() {
      return false;
    }

    /** Whether the log follows another, and may lack what that one had saved at this time. */
    default boolean isCopyBehind(long nanos) {
      return false;
    }

    /** See {@link io.tidemark.origin.ledger.Ledger#hasTakenOver}. It never waits. */
    default boolean hasTakenOver() {
      return false;
    }

    /** See {@link io.tidemark.origin.ledger.Ledger#heldSeconds}. It never waits. */
    default long heldSeconds() {
      return 0;
    }

    /** What has been saved while the time was held. The iterator blocks. */
    default Iterator<Batch> heldLog() {
      return Collections.emptyIterator();
    }

    /** Whether that feature is enabled. It never waits. */
    default boolean hasRelease5() {
      return true;
    }

    /** What its set-aside records weigh. It never waits. */
    default long setAsideBytes() {
      return 0;
    }

    /** It never waits. */
    default List<Restriction> restrictions() {
      return List.of();
    }

    /** What the table takes of a host, if that is known. It never waits. */
    default Optional<Headroom.Size> tableSize() {
      return Optional.empty();
    }

    /** Names the members whose disks are nearly full, if they leave no majority with room. */
    @Nullable String shortOfDisk();
  }

  private static final class Waiting {
    final Proposal.Save save;
    final int weight;
    final long atNanos;
    final CompletableFuture<Outcome> result = new CompletableFuture<>();
    @Nullable WriteSurvey survey;
    @Nullable RowFetch fetch;
    final GoingLive.Second second = new GoingLive.Second();
    boolean inTurn;

    /** When its first try came; null until it has had to wait for a followed cluster's copy. */
    @Nullable Long firstNanos;

    Waiting(Proposal.Save save, long atNanos) {
      this.atNanos = atNanos;
      this.save = save;
      this.weight = save.weight();
    }
  }

  private static final class Queue {
    final String writer;
    final Deque<Waiting> waiting = new ArrayDeque<>();
    final LinkedHashSet<IdempotencyKey> proposed = new LinkedHashSet<>();

    /** Retries of proposed writes, whose outcomes decide whether to check them. */
    final List<Waiting> retries = new ArrayList<>();

    long bytes;
    boolean checking;

    /** Whether its wait for a worker has just ended. */
    boolean called;

    Queue(String writer) {
      this.writer = writer;
    }

    boolean isUnderWay() {
      return checking || !proposed.isEmpty();
    }
  }

  private final Clock clock;
  private final Loop loop;
  private final Executor workers;
  private final Applied applied;
  private final Function<Proposal, CompletableFuture<Outcome>> proposer;
  private final RecentWrites recent;
  private final FirstArrivals arrivals = new FirstArrivals();
  private final Vetting vetting;
  private final GoingLive goingLive;
  private final Map<String, Queue> queues = new HashMap<>();
  private final Set<Queue> awaitingLook = new LinkedHashSet<>();
  private final LinkedHashSet<Queue> awaitingWorker = new LinkedHashSet<>();

  /** A slow check sees no write that is proposed while it runs, so none to its rows may be. */
  private final Set<RowWrite> rowsInCheck = new HashSet<>();

  private final ReentrantLock lock = new ReentrantLock();

  /** How many writes are on their way to the loop, and must not be overtaken. */
  private final AtomicInteger handedOver = new AtomicInteger();

  /** What is to be noted of outcomes. That can wait for whoever next takes the lock. */
  private final ConcurrentLinkedQueue<Runnable> outcomes = new ConcurrentLinkedQueue<>();

  private final WriteMemory.Part memory;
  private final SetAsideRoom.Part setAside;

  /** The shards that a write has had swept in the last second, as the table may not show yet. */
  private final BitSet sweptEarly = new BitSet(0);

  private int slowChecks;
  private boolean lookScheduled;
  private boolean trimScheduled;

  /**
   * @param loop not the one that ticks: weighing the largest write takes tens of milliseconds
   * @param proposer must keep the order of its calls
   */
  public WriterQueues(
      Clock clock,
      Loop loop,
      Executor workers,
      TableChecks tables,
      Applied applied,
      Function<Proposal, CompletableFuture<Outcome>> proposer) {
    this(clock, loop, workers, tables, applied, proposer, new WriteMemory(HeapShare.heapBytes()));
  }

  /** The same for one of several tables. */
  public WriterQueues(
      Clock clock,
      Loop loop,
      Executor workers,
      TableChecks tables,
      Applied applied,
      Function<Proposal, CompletableFuture<Outcome>> proposer,
      WriteMemory shared) {
    this.memory = shared.newPart();
    this.setAside = shared.setAside.newPart(applied::setAsideBytes);
    this.recent = new RecentWrites(memory.recent());
    this.clock = clock;
    this.loop = loop;
    this.workers = workers;
    this.applied = applied;
    this.proposer = proposer;
    this.vetting = new Vetting(tables, recent, clock, applied, loop, workers);
    this.goingLive = new GoingLive(clock, recent, applied::head, proposer, this::later);
  }

  /** Safe on any thread. A failure leaves the outcome unknown. */
  public CompletableFuture<Outcome> submit(Proposal.Save save) {
    return setAside.submit(save, this::enqueue);
  }

  private CompletableFuture<Outcome> enqueue(Proposal.Save save) {
    var next = new Waiting(save, clock.nanos());
    MemoryBudget.Share share = memory.queues().share();
    long objects = (long) RecentWrites.HEAP_BYTES_PER_CHANGE * Write.count(save.parts());
    if (!share.add(HEAP_BYTES_PER_WRITE + next.weight + objects)) {
      return proposer.apply(new Proposal.Decline(save.claim(), Router.BUSY));
    }
    if (next.weight > SMALL_WRITE_BYTES || !admitAtOnce(next)) {
      handedOver.incrementAndGet();
      onLoop(() -> {
        handedOver.decrementAndGet();
        admit(next);
      });
    }
    return next.result.whenComplete((_, _) -> share.release());
  }

  /** Gives its memory back to the other tables, as a dropped one's writes may never end. */
  public void close() {
    memory.close();
    setAside.close();
    vetting.close();
  }

  /** Proposes a sweep in its place among the writes, so that no check waits for it. Any thread. */
  public CompletableFuture<Outcome> sweep(Proposal.Sweep sweep) {
    var proposed = new CompletableFuture<CompletableFuture<Outcome>>();
    onLoop(() -> {
      recent.headIs(applied.head());
      List<RowWrite> rows = sweep.asWrite().changes().stream().map(RowWrite::of).toList();
      RecentWrites.Entry entry = recent.add("sweep", rows, 0, 0, clock.nanos());
      trimLater();
      proposed.complete(
          proposer
              .apply(sweep)
              .whenComplete((ended, _) -> outcomes.add(() -> settle(entry, ended))));
    });
    return proposed.thenCompose(outcome -> outcome);
  }

  /** See {@link GoingLive}. Safe on any thread. */
  public CompletableFuture<Outcome> promote(
      Promotion promotion, Proposal command, BooleanSupplier stillLeads) {
    var started = new CompletableFuture<CompletableFuture<Outcome>>();
    onLoop(() -> started.complete(goingLive.start(promotion, command, stillLeads)));
    return started.thenCompose(outcome -> outcome);
  }

  private void settle(RecentWrites.Entry entry, @Nullable Outcome ended) {
    recent.settle(entry, ended instanceof Outcome.Saved saved ? saved.receipt() : null);
  }

  private boolean admitAtOnce(Waiting next) {
    if (applied.isBusy() || lock.isHeldByCurrentThread() || !lock.tryLock()) {
      return false;
    }
    try {
      noteOutcomes();
      Queue queue = queues.get(writer(next.save.claim()));
      boolean first = handedOver.get() == 0 && (queue == null || queue.waiting.isEmpty());
      if (first) {
        admit(next);
      }
      return first;
    } finally {
      lock.unlock();
    }
  }

  private void onLoop(Runnable task) {
    loop.execute(() -> locked(task));
  }

  private void later(Duration delay, Runnable task) {
    loop.execute(() -> loop.schedule(delay, () -> locked(task)));
  }

  private void locked(Runnable task) {
    lock.lock();
    try {
      noteOutcomes();
      task.run();
    } finally {
      lock.unlock();
    }
  }

  private void noteOutcomes() {
    for (Runnable note; (note = outcomes.poll()) != null; ) {
      note.run();
    }
  }

  /** Whether a write was just held back for want of a table. Safe on any thread. */
  public boolean lacksTable() {
    return vetting.lacksTable();
  }

  private void admit(Waiting next) {
    Queue queue = queues.computeIfAbsent(writer(next.save.claim()), Queue::new);
    if (applied.isSpent(next.save.claim())) {
      decline(next, Router.BUSY);
    } else if (queue.bytes > WRITER_QUEUE_BYTES) {
      decline(next, OWN_BACKLOG);
    } else {
      next.fetch = vetting.fetch(next.save);
      goingLive.admit(next.second, next.save);
      queue.waiting.add(next);
      queue.bytes += next.weight;
    }
    advance(queue);
  }

  private static String writer(IdempotencyKey claim) {
    return switch (claim) {
      case IdempotencyKey.Numbered numbered -> "writer " + numbered.writer();
      case IdempotencyKey.Offsets offsets -> "source " + offsets.source();
      case IdempotencyKey.Marked marked -> "bookmark " + marked.name();
      case IdempotencyKey.Copied _ -> COPIES;
      case IdempotencyKey.Resolve resolve -> "source " + resolve.source();
    };
  }

  private void advance(Queue queue) {
    if (!queue.retries.isEmpty()) {
      resumeRetries(queue);
    }
    while (!queue.checking && !queue.waiting.isEmpty()) {
      try {
        if (!start(queue, queue.waiting.element())) {
          return;
        }
      } catch (RuntimeException e) {
        fail(take(queue), e);
      }
    }
    dropIfIdle(queue);
  }

  /** They came before all that wait, and so go first once their first tries have ended. */
  private void resumeRetries(Queue queue) {
    for (int i = queue.retries.size() - 1; i >= 0 && !queue.checking; i--) {
      if (!queue.proposed.contains(queue.retries.get(i).save.claim())) {
        queue.waiting.addFirst(queue.retries.remove(i));
      }
    }
    if (!queue.retries.isEmpty()) {
      lookAgain(queue);
    }
  }

  private void dropIfIdle(Queue queue) {
    if (queue.retries.isEmpty() && queue.waiting.isEmpty() && queue.proposed.isEmpty()) {
      queues.remove(queue.writer, queue);
    }
  }

  /** Deals with a queue's first write, or returns false if that must wait. */
  private boolean start(Queue queue, Waiting first) {
    IdempotencyKey claim = first.save.claim();
    if (queue.proposed.contains(claim)) {
      // After an election each write comes by two ways, and would hold the next up for a commit.
      queue.retries.add(queue.waiting.remove());
      lookAgain(queue);
      return true;
    }
    recent.headIs(applied.head());
    Outcome.Refused refusal = applied.isSpent(claim) ? Router.BUSY : lackOfDisk(first.save);
    if (refusal == null) {
      // The ledger would refuse it too, but only after its rows had swayed other writers' checks.
      refusal = applied.keptRefusal(first.save);
    }
    if (refusal == null) {
      refusal =
          racesWithResumption(queue, claim)
              ? Router.BUSY
              : wouldOvertakeCopy(first) ? COPY_BEHIND : isAhead(queue) ? OWN_BACKLOG : null;
      if (refusal != null && clock.nanos() - first.atNanos < PATIENCE.toNanos()) {
        lookAgain(queue);
        return false;
      }
    }
    if (refusal != null) {
      decline(take(queue), refusal);
      return true;
    }
    if (awaitingWorker.contains(queue)) {
      return false;
    }
    if (!first.inTurn && !isInTurn(queue, claim)) {
      askLedger(queue, first);
      return false;
    }
    if (meetsSlowCheck(first)) {
      awaitingWorker.add(queue);
      return false;
    }
    Vetting.Check check =
        first.fetch != null
            ? vetting.prepare(first.save, first.fetch)
            : vetting.prepare(first.save, first.survey);
    if (check == null
        || (check.isFutile() && clock.nanos() - first.atNanos < TABLE_PATIENCE.toNanos())) {
      lookAgain(queue);
      return false;
    }
    if (!check.isFutile() && !goingLive.prepare(first.second, check, first.fetch != null)) {
      check.rows().close();
      lookAgain(queue);
      return false;
    }
    return check(queue, check);
  }

  private boolean meetsSlowCheck(@Nullable Waiting write) {
    return write != null
        && !rowsInCheck.isEmpty()
        && write.save.parts().stream()
            .flatMap(part -> part.changes().stream())
            .anyMatch(change -> rowsInCheck.contains(new RowWrite(change.key())));
  }

  private boolean isInTurn(Queue queue, IdempotencyKey claim) {
    if (queue.proposed.isEmpty()) {
      return applied.isNext(claim);
    }
    return claim.comesAfter(queue.proposed.getLast());
  }

  /**
   * Other writers' checks see a write's rows from when it is proposed. So one that the ledger may
   * refuse is first proposed without them. It may yet be in turn, as this member can be behind.
   */
  private void askLedger(Queue queue, Waiting first) {
    queue.checking = true;
    proposer
        .apply(new Proposal.Decline(first.save.claim(), IN_TURN))
        .whenCompleteAsync(
            (outcome, failure) -> {
              queue.checking = false;
              if (IN_TURN.equals(outcome)) {
                first.inTurn = true;
              } else if (failure == null) {
                take(queue).result.complete(outcome);
              } else {
                take(queue).result.completeExceptionally(failure);
              }
              advance(queue);
            },
            this::onLoop);
  }

  private Outcome.@Nullable Refused lackOfDisk(Proposal.Save save) {
    String members = applied.shortOfDisk();
    return members == null || save.parts().stream().allMatch(part -> part.changes().isEmpty())
        ? null
        : new Outcome.Refused(
            Reason.DISK_FULL,
            "no majority of origins has room: the disk is nearly full at "
                + members
                + "; free some of it, then send the same write again");
  }

  /**
   * After a takeover, a write of the table's own shuts copies out, and a copy makes such writes
   * wait. Whichever is first must be applied before the other is judged.
   */
  private boolean racesWithResumption(Queue own, IdempotencyKey claim) {
    if (!applied.hasTakenOver()) {
      return false;
    } else if (claim instanceof IdempotencyKey.Copied) {
      return queues.values().stream().anyMatch(other -> !other.equals(own) && other.isUnderWay());
    }
    Queue copies = queues.get(COPIES);
    return copies != null && !copies.equals(own) && copies.isUnderWay();
  }

  /**
   * A followed cluster may have acknowledged a write before this one was sent. Copied later, it
   * would undo this one. The ledger itself refuses a replay while it follows.
   */
  private boolean wouldOvertakeCopy(Waiting write) {
    IdempotencyKey claim = write.save.claim();
    if (claim instanceof IdempotencyKey.Copied
        || claim instanceof IdempotencyKey.Resolve
        || !applied.isCopyBehind(write.atNanos)
        || Write.count(write.save.parts()) == 0) {
      return false;
    }
    if (write.firstNanos == null) {
      write.firstNanos = arrivals.note(write.save, write.atNanos);
    }
    return applied.isCopyBehind(write.firstNanos);
  }

  private boolean isAhead(Queue queue) {
    return recent.cost(queue.writer) >= WINDOW_BYTES
        && vetting.follow()
        && recent.cost(queue.writer) >= WINDOW_BYTES;
  }

  private void lookAgain(Queue queue) {
    awaitingLook.add(queue);
    if (!lookScheduled) {
      lookScheduled = true;
      later(
          LOOK_WHILE_WAITING,
          () -> {
            lookScheduled = false;
            List<Queue> due = List.copyOf(awaitingLook);
            awaitingLook.clear();
            due.forEach(this::advance);
          });
    }
  }

  private boolean check(Queue queue, Vetting.Check check) {
    if (check.rows().checkBytes() <= QUICK_CHECK_BYTES) {
      Proposal verdict = vetting.run(check);
      propose(queue, take(queue), check, verdict);
      return true;
    }
    if (slowChecks == SLOW_CHECKS || !(queue.called || awaitingWorker.isEmpty())) {
      check.rows().close();
      awaitingWorker.add(queue);
      return false;
    }
    slowChecks++;
    rowsInCheck.addAll(check.rows().rows());
    queue.checking = true;
    CompletableFuture.supplyAsync(() -> vetting.run(check), workers)
        .whenCompleteAsync(
            (verdict, failure) -> checked(queue, check, verdict, failure), this::onLoop);
    onLoop(() -> surveyNext(queue));
    return true;
  }

  /** Uses the time of a slow check, so that one writer's two halves of the work overlap. */
  private void surveyNext(Queue queue) {
    Waiting next = queue.waiting.stream().skip(1).findFirst().orElse(null);
    if (queue.checking && next != null && !applied.isSpent(next.save.claim())) {
      try {
        next.survey = vetting.survey(next.save);
      } catch (RuntimeException e) {
        LOG.debug("Could not survey a write, which is tried again in its turn", e);
      }
    }
  }

  private void checked(
      Queue queue, Vetting.Check check, Proposal verdict, @Nullable Throwable failure) {
    slowChecks--;
    check.rows().rows().forEach(rowsInCheck::remove);
    queue.checking = false;
    if (failure == null) {
      propose(queue, take(queue), check, verdict);
    } else {
      fail(take(queue), failure);
    }
    callWaiting();
    advance(queue);
  }

  /** Strictly in order, or a write to several busy rows might never find them all free. */
  private void callWaiting() {
    while (slowChecks < SLOW_CHECKS
        && !awaitingWorker.isEmpty()
        && !meetsSlowCheck(awaitingWorker.getFirst().waiting.peek())) {
      Queue next = awaitingWorker.removeFirst();
      next.called = true;
      advance(next);
      next.called = false;
    }
  }

  private Waiting take(Queue queue) {
    Waiting first = queue.waiting.remove();
    queue.bytes -= first.weight;
    vetting.forget(first.fetch);
    return first;
  }

  private void propose(Queue queue, Waiting write, Vetting.Check check, Proposal usual) {
    Proposal verdict = goingLive.judge(write.second, check, usual);
    if (!(verdict instanceof Proposal.Save kept)) {
      answer(write, proposer.apply(verdict));
      return;
    }
    RowCheck rows = check.rows();
    RecentWrites.Entry entry =
        recent.add(
            queue.writer, rows.rowsOf(kept), rows.applyBytes(), rows.mostGrowth(), clock.nanos());
    queue.proposed.add(kept.claim());
    Consumer<Boolean> windows = vetting.proposed(kept);
    trimLater();
    BiConsumer<Outcome, Throwable> note =
        (ended, _) ->
            outcomes.add(() -> {
              // A freeze may have taken parts out, so that the entry is not what was saved.
              boolean parted =
                  ended instanceof Outcome.Saved saved
                      && saved.receipt().faults().size() > kept.faults().size();
              settle(entry, parted ? null : ended);
              windows.accept(ended instanceof Outcome.Saved && !parted);
              queue.proposed.remove(kept.claim());
              dropIfIdle(queue);
            });
    CompletableFuture<Outcome> outcome = proposer.apply(kept);
    goingLive.proposed(write.second, outcome);
    answer(write, outcome.whenComplete(note));
    if (!rows.overgrown().isEmpty()) {
      rows.overgrown().stream().forEach(this::sweepEarly);
    }
  }

  private void sweepEarly(int shard) {
    if (!sweptEarly.get(shard)) {
      sweptEarly.set(shard);
      sweep(new Proposal.Sweep(shard, shard + 1));
      later(Duration.ofSeconds(1), () -> sweptEarly.clear(shard));
    }
  }

  /** Each check trims too. This lets go of the last writes before a pause. */
  private void trimLater() {
    if (!trimScheduled && !(recent.isEmpty() && queues.isEmpty())) {
      trimScheduled = true;
      later(
          LOOK_WHILE_IDLE,
          () -> {
            trimScheduled = false;
            vetting.follow();
            trimLater();
          });
    }
  }

  private void decline(Waiting write, Outcome.Refused refusal) {
    answer(write, proposer.apply(new Proposal.Decline(write.save.claim(), refusal)));
  }

  private static void answer(Waiting write, CompletableFuture<Outcome> outcome) {
    outcome.whenComplete((ended, failure) -> {
      if (failure == null) {
        write.result.complete(ended);
      } else {
        write.result.completeExceptionally(failure);
      }
    });
  }

  private static void fail(Waiting write, Throwable bug) {
    LOG.error("Could not check a write", bug);
    write.result.completeExceptionally(bug);
  }
}
