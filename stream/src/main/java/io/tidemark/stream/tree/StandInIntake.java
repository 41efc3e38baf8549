package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Env;
import io.tidemark.stream.OriginLoad;
import io.tidemark.stream.history.PeerLog;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a subscriber current while its origin has no room to feed it. In each round the origin
 * vouches for the next stretch of log and names a stand-in, a subscriber that it does feed. The
 * batches come from there, and count only if they are those vouched for. Ticks, catalogs, digests
 * and reports never pass through a stand-in. See journal/no-relay-left.md.
 */
final class StandInIntake {
  private static final Logger LOG = LoggerFactory.getLogger(StandInIntake.class);

  /** An origin states the round by its interval: see {@link OriginLoad}. */
  static final int INTERVALS_A_ROUND = 4;

  private static final long PROMPT_NANOS = OriginLoad.SHORTEST_ROUND.toNanos();

  /** The stand-in has the origin's head with its next frame. */
  private static final Duration STAND_IN_LAG = Duration.ofMillis(Lane.LONGEST_MILLIS);

  private static final long UNANSWERED_NANOS = Duration.ofMillis(600).toNanos();

  /** After so many in a row, it may be that no stand-in holds what this node lacks. */
  private static final int MAX_FAILURES = 3;

  private final Env env;
  private final Live live;
  private final FrameIntake intake;
  private final Supplier<@Nullable Parent> primary;
  private final PeerLog peers;

  /** Kept for as long as it is prompt, since another costs a handshake. */
  private @Nullable Node standIn;

  /** Until then it awaits the answer to its last question. */
  private long unansweredNanos = Live.NEVER;

  /** Whether this round has had its question. */
  private boolean asked;

  /** Whether the answer has left it short of the head. */
  private boolean behind;

  private long vouchedNanos;
  private boolean fetching;
  private int failures;

  /** How many of those were of stand-ins that answered, and lacked the log. */
  private int lacks;

  StandInIntake(Env env, Live live, FrameIntake intake, Supplier<@Nullable Parent> primary) {
    this.env = env;
    this.live = live;
    this.intake = intake;
    this.primary = primary;
    this.peers = new PeerLog(env, live.selection());
  }

  /** Starts a round, if this node is waiting in line and one is due. */
  void review() {
    Parent origin = primary.get();
    long now = env.clock().nanos();
    if (origin != null
        && origin.isFull()
        && !fetching
        && now >= unansweredNanos
        && (behind || !asked)) {
      long roundNanos = Math.max(PROMPT_NANOS, INTERVALS_A_ROUND * origin.intervalNanos());
      unansweredNanos = now + roundNanos + UNANSWERED_NANOS;
      behind = false;
      if (!asked) {
        asked = true;
        // On a beat, so that the questions of a host's tables share a packet.
        env.loop().onBeat(Duration.ofNanos(roundNanos), this::beginRound);
      }
      origin.send(
          new Up.Vouch(
              live.head(), live.head() == 0 || failures >= MAX_FAILURES, lacks >= MAX_FAILURES));
    }
  }

  private void beginRound() {
    asked = false;
    review();
  }

  /** Stand-ins may have what follows, though they lacked what was skipped. */
  void onJump() {
    failures = 0;
    lacks = 0;
  }

  /** The origin's head has come. With nothing to vouch for, that is its whole answer. */
  void onHead(Parent origin) {
    if (origin.head() <= live.head()) {
      unansweredNanos = Live.NEVER;
    }
    review();
  }

  void onVoucher(Parent origin, Down.Voucher voucher) {
    if (fetching) {
      return;
    }
    fetching = true;
    vouchedNanos = env.clock().nanos();
    Node source = standIn == null ? voucher.standIn() : standIn;
    // A later one will be past these batches.
    Tick tick = origin.tick();
    boolean toHead = voucher.through() >= origin.head();
    env.after(toHead ? STAND_IN_LAG : Duration.ZERO)
        .thenCompose(_ ->
            peers.fetch(
                source,
                origin.catalog().logId(),
                voucher.after(),
                voucher.through(),
                voucher.rawBytes(),
                failures))
        .whenComplete((batches, failure) ->
            env.loop()
                .execute(() -> {
                  boolean sound = failure == null && take(origin, voucher, source, batches, tick);
                  if (failure != null && failures == 0) {
                    LOG.info("left the stand-in {}: {}", source.name(), Failures.describe(failure));
                  }
                  if (failure != null
                      && Failures.cause(failure) instanceof PeerLog.NotHeldException) {
                    lacks++;
                  }
                  endRound(sound ? source : null, toHead);
                }));
  }

  private boolean take(
      Parent origin, Down.Voucher voucher, Node source, List<Batch> batches, @Nullable Tick tick) {
    if (!Vouchers.covers(voucher, batches)) {
      LOG.warn(
          "the stand-in {} sent changes after position {} that are not the origins'",
          source.name(),
          voucher.after());
      return false;
    }
    // It closes if the log is replaced.
    if (!origin.isClosed() && !intake.takeVouched(origin, batches, tick)) {
      origin.onClose("it follows another history of the log");
    }
    return true;
  }

  private void endRound(@Nullable Node delivered, boolean toHead) {
    long now = env.clock().nanos();
    fetching = false;
    failures = delivered == null ? failures + 1 : 0;
    lacks = Math.min(lacks, failures);
    standIn = now - vouchedNanos < PROMPT_NANOS ? delivered : null;
    unansweredNanos = Live.NEVER;
    behind = delivered != null && !toHead;
    review();
  }
}
