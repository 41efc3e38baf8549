package io.tidemark.origin.consensus.peers;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.core.io.Env;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes this member's proposals to whoever leads. When the leader changes they go to the new one at
 * once, without waiting for the old one, which may be frozen.
 */
public final class Router {
  private static final Duration RETRY = Duration.ofMillis(20);

  /** A later try would wait for the table past the deadline, and leave the outcome unknown. */
  private static final Duration LAST_TRY = Duration.ofMillis(500);

  private static final long WAITING_BYTES = 64L << 20;

  /** The refusal when nothing was proposed. */
  public static final Outcome.Refused NO_LEADER =
      new Outcome.Refused(
          Reason.NO_LEADER, "this origin can reach no leader; send the same again, to any origin");

  /** The refusal when an entry may have been committed all the same. */
  public static final Outcome.Refused UNKNOWN =
      new Outcome.Refused(
          Reason.UNKNOWN_OUTCOME, "no leader confirmed this in time; send the same again");

  /** The refusal when too much is already waiting. */
  public static final Outcome.Refused BUSY =
      new Outcome.Refused(Reason.BUSY, "too many writes are waiting; send the same write again");

  private final Env env;
  private final String self;
  private final long table;
  private final PeerLinks links;
  private final PeerLinks tickLinks;
  private final Supplier<@Nullable String> leader;
  private final Supplier<EntryId> applied;
  private final Function<Proposal, CompletableFuture<Outcome>> proposer;
  private final Set<Pending> pending = new LinkedHashSet<>();
  private final Queue<Pending> direct = new ConcurrentLinkedQueue<>();
  private final AtomicInteger arriving = new AtomicInteger();
  private long pendingBytes;
  private volatile boolean ledAtReview;
  private volatile boolean closed;

  /**
   * {@code tickLinks} carry no writes, behind which a tick would make the whole fleet seem stale.
   */
  public Router(
      Env env,
      String self,
      long table,
      PeerLinks links,
      PeerLinks tickLinks,
      Supplier<@Nullable String> leader,
      Supplier<EntryId> applied,
      Function<Proposal, CompletableFuture<Outcome>> proposer) {
    this.env = env;
    this.self = self;
    this.table = table;
    this.links = links;
    this.tickLinks = tickLinks;
    this.leader = leader;
    this.applied = applied;
    this.proposer = proposer;
  }

  /**
   * Safe on any thread. Completes with an outcome, at about the deadline at worst. That starts anew
   * while the proposal itself keeps arriving at the leader, or a large one might never be answered.
   */
  public CompletableFuture<Outcome> submit(Proposal proposal, Duration deadline) {
    var next = new Pending(proposal, env.clock().nanos(), deadline);
    if (isDirect()) {
      proposeHere(next);
    } else {
      next.encoded = proposal.toBytes();
      arriving.incrementAndGet();
      env.loop()
          .execute(() -> {
            admit(next);
            arriving.decrementAndGet();
          });
    }
    return next.result;
  }

  /**
   * Whether this member leads, and has proposed all that waited for that. A write that overtook its
   * writer's earlier ones would be refused, with all behind it. Safe on any thread.
   */
  public boolean isDirect() {
    return !closed && ledAtReview && arriving.get() == 0 && self.equals(leader.get());
  }

  /** At the leader, the loop hears of a proposal only if it is refused or slow. */
  private void proposeHere(Pending next) {
    next.sentTo = self;
    next.attempts = 1;
    direct.add(next);
    proposer
        .apply(next.proposal)
        .whenComplete((outcome, failure) -> {
          if (failure == null && !(outcome instanceof Outcome.Refused)) {
            next.result.complete(outcome);
          } else {
            env.loop()
                .execute(() -> {
                  adopt();
                  onAnswer(next, 1, failure == null ? outcome : UNKNOWN);
                });
          }
        });
  }

  private void adopt() {
    for (Pending each; (each = direct.poll()) != null; ) {
      if (!each.result.isDone()) {
        pending.add(each);
        pendingBytes += each.weight;
      }
    }
  }

  private void admit(Pending next) {
    if (closed) {
      next.result.complete(NO_LEADER);
    } else if (next.proposal instanceof Proposal.Save
        && pendingBytes + next.weight > WAITING_BYTES) {
      next.result.complete(BUSY);
    } else {
      pending.add(next);
      pendingBytes += next.weight;
      send(next);
    }
  }

  /** To be called when the leader may have changed, and several times a second. */
  public void review() {
    long now = env.clock().nanos();
    adopt();
    for (Pending each : List.copyOf(pending)) {
      if (now > each.deadlineNanos || each.result.isDone()) {
        giveUp(each);
      } else {
        send(each);
      }
    }
    ledAtReview = self.equals(leader.get());
  }

  private void send(Pending each) {
    String target = leader.get();
    if (target == null || target.equals(each.sentTo) || each.result.isDone()) {
      return;
    }
    each.doubtful |= each.sentTo != null;
    each.sentTo = target;
    int attempt = ++each.attempts;
    CompletableFuture<Outcome> answer =
        target.equals(self) ? proposer.apply(each.proposal) : forward(target, each);
    answer.whenCompleteAsync(
        (outcome, failure) -> onAnswer(each, attempt, failure == null ? outcome : UNKNOWN),
        env.loop());
  }

  /** A write that was given up still lies in its link's queue. */
  private CompletableFuture<Outcome> forward(String target, Pending each) {
    PeerLinks way = each.proposal instanceof Proposal.Beat ? tickLinks : links;
    return each.proposal instanceof Proposal.Save && links.queuedBytes(target) > WAITING_BYTES
        ? CompletableFuture.completedFuture(BUSY)
        : way.call(
            target,
            new PeerRequest.Forward(table, each.takeEncoded(), applied.get()),
            Outcome::read,
            () -> each.startAt(env.clock().nanos()));
  }

  private void onAnswer(Pending each, int attempt, Outcome outcome) {
    if (!(outcome instanceof Outcome.Refused refused)) {
      finish(each, outcome);
    } else if (attempt == each.attempts) {
      each.sentTo = null;
      switch (refused.reason()) {
        case NO_LEADER, UNKNOWN_OUTCOME, TABLE_BEHIND -> {
          each.doubtful |= refused.reason() == Reason.UNKNOWN_OUTCOME;
          each.latest = refused;
          if (refused.reason() == Reason.TABLE_BEHIND
              && each.deadlineNanos - env.clock().nanos() < LAST_TRY.toNanos()) {
            giveUp(each);
          } else {
            env.loop().schedule(env.jitter(RETRY), () -> send(each));
          }
        }
        // A refusal promises that the request saved nothing, which an earlier try may have done.
        default -> finish(each, each.doubtful ? UNKNOWN : refused);
      }
    }
  }

  private void giveUp(Pending each) {
    finish(each, each.doubtful || each.sentTo != null ? UNKNOWN : each.latest);
  }

  private void finish(Pending each, Outcome outcome) {
    if (pending.remove(each)) {
      pendingBytes -= each.weight;
      each.result.complete(outcome);
    }
  }

  public void close() {
    closed = true;
    adopt();
    List.copyOf(pending).forEach(this::giveUp);
  }

  private static final class Pending {
    final Proposal proposal;
    final int weight;
    final Duration allowed;
    final CompletableFuture<Outcome> result = new CompletableFuture<>();
    Outcome.Refused latest = NO_LEADER;
    @Nullable String sentTo;
    byte @Nullable [] encoded;
    int attempts;
    long deadlineNanos;

    /** Whether a try whose answer never came may have been committed. */
    boolean doubtful;

    Pending(Proposal proposal, long nowNanos, Duration allowed) {
      this.proposal = proposal;
      this.weight = proposal.weight();
      this.allowed = allowed;
      startAt(nowNanos);
    }

    /** Its caller's thread has made the first try's. */
    byte[] takeEncoded() {
      byte[] bytes = encoded == null ? proposal.toBytes() : encoded;
      encoded = null;
      return bytes;
    }

    void startAt(long nowNanos) {
      deadlineNanos = nowNanos + allowed.toNanos();
    }
  }
}
