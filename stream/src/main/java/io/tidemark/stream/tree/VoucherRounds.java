package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.io.Env;
import io.tidemark.stream.OriginLoad;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.Window;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Answers the subscribers that wait in an origin's line: see {@link StandInIntake}. It does so on a
 * beat that all its tables keep. So subscribers come to stand at the same few positions and share
 * vouchers, and a host's answers share a packet.
 *
 * <p>This loop also carries the log to the origin's own table, for which writes wait. So answers go
 * by short turns, and take at most a third of its time however many ask, and one core for all
 * tables.
 */
final class VoucherRounds {
  private static final long BEAT_NANOS = Duration.ofMillis(Lane.LONGEST_MILLIS).toNanos();

  private static final long TURN_NANOS = Duration.ofMillis(3).toNanos();
  private static final int REST_A_TURN = 2;

  /** A turn that seems to have taken longer than half of this was held up by a pause. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(400).toNanos();

  /** So little costs about as much as its voucher, and spares a quiet table all its stand-ins. */
  private static final long SENT_BYTES = 512;

  /** One that trails by more than this and a round is not kept current. */
  private static final long TRAILING_NANOS = Duration.ofMillis(600).toNanos();

  /** A subscriber reports every second, so one that has been quiet for longer may be frozen. */
  private static final long QUIET_NANOS = Duration.ofMillis(1200).toNanos();

  private final Env env;
  private final Window window;
  private final Frames frames;
  private final AdmissionQueue admission;
  private final OriginLoad load;
  private final Map<Child, Up.Vouch> awaitingBeat = new LinkedHashMap<>();
  private final SequencedMap<Child, Up.Vouch> due = new LinkedHashMap<>();

  /** They lack more than a voucher covers, so each may cost as much as a thousand of the others. */
  private final SequencedMap<Child, Up.Vouch> behind = new LinkedHashMap<>();

  private long restedNanos = Live.NEVER;
  private boolean turnDue;

  VoucherRounds(Env env, Window window, Frames frames, AdmissionQueue admission, OriginLoad load) {
    this.load = load;
    this.env = env;
    this.window = window;
    this.frames = frames;
    this.admission = admission;
  }

  /** One that lacks more than a voucher covers is catching up, and waits for no beat. */
  void add(Child child, Up.Vouch asked) {
    long now = env.clock().nanos();
    boolean advanced = asked.after() > child.cursor;
    child.cursor = Math.max(child.cursor, asked.after());
    child.standInsFailed += asked.after() < child.vouchedThrough ? 1 : 0;
    child.vouchedThrough = 0;
    if (advanced || (lacksLittle(child) && now - child.linedNanos > admission.roundNanos())) {
      boolean trails = window.lagNanos(child.cursor) > admission.roundNanos() + TRAILING_NANOS;
      child.standInNanos = trails ? Live.NEVER : now;
    }
    if (due.containsKey(child)) {
      // It has asked again for want of an answer, and keeps its place.
      due.put(child, asked);
    } else if (behind.containsKey(child) || isBehind(child)) {
      behind.put(child, asked);
      turnSoon();
    } else {
      if (awaitingBeat.isEmpty()) {
        env.loop()
            .schedule(Duration.ofNanos(BEAT_NANOS - Math.floorMod(now, BEAT_NANOS)), this::onBeat);
      }
      awaitingBeat.put(child, asked);
    }
  }

  private void onBeat() {
    due.putAll(awaitingBeat);
    awaitingBeat.clear();
    turnSoon();
  }

  private void turnSoon() {
    if (!turnDue && !(due.isEmpty() && behind.isEmpty())) {
      turnDue = true;
      long waitNanos = restedNanos - env.clock().nanos();
      if (waitNanos > 0) {
        env.loop().schedule(Duration.ofNanos(waitNanos), this::takeTurn);
      } else {
        env.loop().execute(this::takeTurn);
      }
    }
  }

  private void takeTurn() {
    turnDue = false;
    long began = env.clock().nanos();
    answerSome(due);
    answerSome(behind);
    frames.endRound();
    long now = env.clock().nanos();
    restedNanos =
        Math.max(
            now + Math.min(REST_A_TURN * (now - began), LONGEST_REST_NANOS),
            load.onAnswered(began, now));
    turnSoon();
  }

  private void answerSome(SequencedMap<Child, Up.Vouch> asking) {
    long until = env.clock().nanos() + TURN_NANOS;
    while (!asking.isEmpty() && env.clock().nanos() < until) {
      Map.Entry<Child, Up.Vouch> next = asking.pollFirstEntry();
      answer(next.getKey(), next.getValue());
    }
  }

  private void answer(Child child, Up.Vouch asked) {
    if (!admission.isWaiting(child) || !child.hasRoom()) {
      return;
    }
    if (lacksLittle(child)) {
      frames.sendOneFrame(child);
    } else if (!admission.startIfFirstOfItsKind(child)) {
      frames.sendVoucher(child, asked, standInFor(child), admission.isDelayed());
    }
  }

  private boolean isBehind(Child child) {
    return !lacksLittle(child) && frames.bytesAfter(child) > Vouchers.MAX_BYTES;
  }

  private boolean lacksLittle(Child child) {
    return child.cursor >= window.head() || window.bytesAfter(child.cursor) <= SENT_BYTES;
  }

  /**
   * By rendezvous hashing, so that a host's tables mostly get the same one, and share a handshake.
   * Each failure draws anew. Those in its own zone are likelier, and quiet ones come last.
   */
  private @Nullable Node standInFor(Child child) {
    Node asker = Objects.requireNonNull(child.node);
    long now = env.clock().nanos();
    long seed = ((long) asker.name().hashCode() + child.standInsFailed) << Integer.SIZE;
    Node best = null;
    long bestScore = Long.MIN_VALUE;
    for (Child each : admission.standInsFor(child)) {
      Node node = Objects.requireNonNull(each.node);
      long bits = new SplittableRandom(seed + node.name().hashCode()).nextLong();
      long draw = bits >>> (node.sameZone(asker) ? 1 : 2);
      long score = now - each.heardNanos > QUIET_NANOS ? -draw : draw;
      if (score > bestScore) {
        best = node;
        bestScore = score;
      }
    }
    return best;
  }
}
