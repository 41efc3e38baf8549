package io.tidemark.stream.tree;

import io.tidemark.core.Selection;
import io.tidemark.core.io.Env;
import io.tidemark.stream.OriginLoad;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets as many subscribers of one table follow an origin as the {@link OriginLoad} and the delay of
 * their frames allow, and keeps the rest in line. One that waits stays connected: it goes on
 * reporting, and takes its batches from a stand-in.
 */
final class AdmissionQueue {
  private static final Logger LOG = LoggerFactory.getLogger(AdmissionQueue.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  /** Only so many at the front of the line are served in one look. */
  private static final int FRONT = 64;

  /** So that little is on its way to a child when the link turns out to be full. */
  private static final int FRAMES_A_LOOK = 2;

  /** When so many have yet to take what they were sent, it is the origin's link that is full. */
  private static final int MAX_CLOGGED = 3;

  /** One in line that is this late goes to the back. */
  private static final long SLOW_CHILD_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * One that has neither taken nor said anything for so long is frozen or cut off, and must not
   * count.
   */
  private static final long STUCK_CHILD_NANOS = Duration.ofSeconds(2).toNanos();

  /** Delays this soon after catching up may be its doing, and are no reason to shed anyone. */
  private static final long DRAIN_NANOS = Duration.ofMillis(400).toNanos();

  /** Starting one that lacks nothing still adds to the load. */
  private static final long MIN_CHARGE_BYTES = 1 << 10;

  /** A link that is full with less than this share of it left for catching up takes no more. */
  private static final double MIN_SPARE_SHARE = 0.15;

  /** In this time and a round, a child shows whether it has a stand-in. */
  private static final long STAND_IN_NANOS = Duration.ofMillis(1600).toNanos();

  private static final long EASE_NANOS = Duration.ofMinutes(1).toNanos();

  /** A child's frames may be 100 ms apart, so most looks find none on its way. */
  private static final long LATE_ACK_VALID_NANOS = Duration.ofMillis(250).toNanos();

  /** Raft's word of a queue is about this old when it comes. */
  private static final long RAFT_LAG_NANOS = Duration.ofMillis(100).toNanos();

  /** So many in quick succession may be too many, although each lacks little. */
  private static final int CROWD = 8;

  private static final int GIVE_WAY_ONE_IN = 3;

  /** So many ask little of a stand-in. Only a delay that stands leaves it more. */
  private static final int CHILDREN_A_STAND_IN = 16;

  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long CALM_NANOS = Duration.ofSeconds(10).toNanos();

  /** What the queue may do with a child. */
  interface Feeder {
    /** Whether it lacks more than should be sent at once. */
    boolean isFarBehind(Child child);

    /** Sends it one frame of what it lacks. */
    void catchUp(Child child);

    void start(Child child);

    /** Also tells it that it waits. */
    void stop(Child child);

    /** All that every child has been sent. */
    long sentBytes();
  }

  final GapAnswers gaps = new GapAnswers();

  private final Env env;
  private final Feeder feeder;
  private final OriginLoad load;
  private final OriginLoad.Part part;
  private final Overload overload = new Overload();
  private final CatchUpRate rate = new CatchUpRate();

  /** In the order of their admission. */
  private final SequencedSet<Child> fed = new LinkedHashSet<>();

  private final SequencedSet<Child> line = new LinkedHashSet<>();

  /** Those that are fed and have all of a selection, listed at most once for each look. */
  private final Map<Selection, List<Child>> standInsWith = new HashMap<>();

  private volatile int waiting;
  private int children;
  private long delayedNanos = Live.NEVER;
  private long waitedNanos = Live.NEVER;
  private long caughtUpNanos = Live.NEVER;
  private long easedUntilNanos = Live.NEVER;
  private long lateAckNanos = Live.NEVER;
  private long relievedNanos = Live.NEVER;
  private long addedNanos = Live.NEVER;
  private int newcomers;
  private int easedCount;
  private boolean delayed;
  private boolean looking;

  // The period over which the spare share is taken.
  private long periodNanos = Live.NEVER;
  private long sentBeforePeriod;
  private long caughtUpBytes;

  AdmissionQueue(Env env, OriginLoad load, Feeder feeder) {
    this.load = load;
    this.part = load.join();
    this.env = env;
    this.feeder = feeder;
  }

  /**
   * Starts the child at once, or tells it that it waits.
   *
   * @param connected the table's connections, with the idle ones: a crowd may be right behind it
   */
  void add(Child child, int connected) {
    long now = env.clock().nanos();
    if (line.isEmpty()) {
      beginPeriod(now);
    }
    boolean unpaced =
        fed.isEmpty()
            || (fed.size() < Overload.FEW && (connected <= Overload.FEW || !rate.isSpent()));
    child.lacksStandIn = false;
    if (unpaced && line.isEmpty() && now - waitedNanos > CALM_NANOS) {
      start(child);
    } else if (line.isEmpty() && hasRoom(now) && fed.size() < share()) {
      // It must not hear of a line unless it is left in one.
      advance(child);
    }
    if (!fed.contains(child)) {
      child.linedNanos = now;
      line.add(child);
      count();
      feeder.stop(child);
    }
    newcomers = now - addedNanos < PERIOD_NANOS ? newcomers + 1 : 1;
    addedNanos = now;
    if (newcomers >= CROWD || !line.isEmpty()) {
      load.onCrowd(now);
    }
    lookSoon();
  }

  void remove(Child child) {
    fed.remove(child);
    line.remove(child);
    count();
  }

  /** Says how many children the table has, with those that only poll. */
  void onChildren(int greeted) {
    children = greeted;
    count();
  }

  private void count() {
    waiting = line.size();
    part.count(children, fed.size(), waiting);
  }

  /** See {@link OriginLoad#roundNanos}. */
  long roundNanos() {
    return load.roundNanos();
  }

  private int share() {
    return Math.max(Overload.FEW, load.share());
  }

  boolean isWaiting(Child child) {
    return line.contains(child);
  }

  List<Child> standInsFor(Child child) {
    return standInsWith.computeIfAbsent(
        child.selection, wanted -> fed.stream().filter(it -> it.selection.covers(wanted)).toList());
  }

  /**
   * Feeds one that waits, however full the link is, if none that is fed has its groups. It then
   * stands in for the rest of its slice.
   */
  boolean startIfFirstOfItsKind(Child child) {
    boolean first = !fed.isEmpty() && standInsFor(child).isEmpty();
    if (first) {
      start(child);
    }
    return first;
  }

  /** How many are in line. Safe on any thread. */
  int waiting() {
    return waiting;
  }

  /** Whether frames are late, so that nothing should be added to them. */
  boolean isDelayed() {
    return delayed;
  }

  /** A few children of each of many tables can fill the link too. */
  void beforeRound() {
    if (!looking && isCrowdingRaft()) {
      lookSoon();
    }
  }

  private boolean isCrowdingRaft() {
    long now = env.clock().nanos();
    return fed.size() > 1
        && (load.fedLinks() > Overload.FEW || load.isShedding(now))
        && load.raftQueueNanos(now) >= Overload.TARGET_NANOS;
  }

  private void lookSoon() {
    if (!looking
        && (fed.size() >= Overload.FEW
            || !line.isEmpty()
            || delayed
            || gaps.isScarce()
            || rate.isSpent()
            || isCrowdingRaft())) {
      looking = true;
      long dueNanos = env.clock().nanos() + LOOK_EVERY.toNanos();
      // As a task it waits behind the frames that are still to be written.
      env.loop().schedule(LOOK_EVERY, () -> env.loop().execute(() -> look(dueNanos)));
    }
  }

  private void look(long dueNanos) {
    looking = false;
    standInsWith.clear();
    long now = env.clock().nanos();
    long ofNodeNanos = load.onLook(now - dueNanos, now);
    long lateNanos = fed.size() < Overload.FEW ? 0 : ofNodeNanos;
    long ackNanos = ackDelayNanos(now);
    long linkNanos = fed.size() < Overload.FEW ? 0 : ackNanos;
    // Raft may be late for want of a core, and children for their own links. Both show a full link.
    long queueNanos = now - lateAckNanos < LATE_ACK_VALID_NANOS ? load.raftQueueNanos(now) : 0;
    boolean linkIsFull = queueNanos >= Overload.TARGET_NANOS;
    if (linkIsFull && (!line.isEmpty() || load.isShedding(now)) && now >= relievedNanos) {
      giveWayToRaft(queueNanos, now);
    } else if (linkNanos >= Overload.TARGET_NANOS && now >= easedUntilNanos) {
      ease(now);
    }
    long delayNanos = Math.max(lateNanos, Math.max(linkNanos, queueNanos));
    delayed = delayNanos >= Overload.TARGET_NANOS;
    delayedNanos = delayed ? now : delayedNanos;
    if (delayNanos > STUCK_CHILD_NANOS) {
      stop(
          fed.stream()
              .filter(child ->
                  Math.min(child.sendDelayNanos(), now - child.heardNanos) > STUCK_CHILD_NANOS)
              .toList());
    }
    int excess =
        overload.onDelay(
            now - caughtUpNanos < DRAIN_NANOS ? 0 : delayNanos,
            fed.size(),
            linkIsFull ? 1 : Overload.FEW,
            now);
    if (excess > 0) {
      shed(excess, linkIsFull || lateNanos >= Overload.TARGET_NANOS);
      LOG.warn(
          "frames are delayed by {} ms: feeding {} subscribers, while {} wait and ask every {} ms",
          delayNanos / 1_000_000,
          fed.size(),
          line.size(),
          roundNanos() / 1_000_000);
    }
    if (line.isEmpty() || overload.isAtLimit(fed.size(), now)) {
      beginPeriod(now);
    } else if (now - periodNanos >= PERIOD_NANOS) {
      endPeriod(now);
    }
    waitedNanos = line.isEmpty() ? waitedNanos : now;
    if (overload.isAtLimit(fed.size(), now) || now - waitedNanos > PERIOD_NANOS) {
      rate.restart();
    }
    if (now - Math.max(waitedNanos, delayedNanos) > CALM_NANOS) {
      overload.forget();
    }
    boolean raftMetQueue = now - relievedNanos < EASE_NANOS;
    rate.onLook(delayed, load.tablesWithLine(), raftMetQueue);
    admit(now);
    gaps.onLook(!line.isEmpty(), delayed, load.tablesWithLine(), raftMetQueue);
    lookSoon();
  }

  /**
   * While stand-ins deliver, a full link gains little and delays every write. So at its first sign
   * a fifth are handed to them, and none that they serve is taken back for a while.
   */
  private void ease(long now) {
    if (line.stream().limit(FRONT).anyMatch(child -> hasStandIn(child, now))) {
      handToStandIns(
          fed.reversed().stream()
              .limit(Math.min(fed.size() / 5, fed.size() - Overload.FEW))
              .toList(),
          now);
    }
  }

  /**
   * The same when Raft meets the delay, without waiting to see whether it stands. Those that have
   * no stand-in go only for more than the delay that catching up causes.
   */
  private void giveWayToRaft(long queueNanos, long now) {
    relievedNanos = now + RAFT_LAG_NANOS + Math.min(queueNanos, DRAIN_NANOS);
    int spare = fed.size() - Math.ceilDiv(fed.size() + line.size(), CHILDREN_A_STAND_IN);
    List<Child> newest =
        fed.reversed().stream()
            .filter(child -> !child.lacksStandIn || queueNanos >= 2 * Overload.TARGET_NANOS)
            .limit(Math.max(0, Math.min(spare, Math.ceilDiv(fed.size(), GIVE_WAY_ONE_IN))))
            .toList();
    if (!newest.isEmpty()) {
      handToStandIns(newest, now);
      LOG.info(
          "Raft's messages wait {} ms: feeding {} subscribers, while {} use stand-ins",
          queueNanos / 1_000_000,
          fed.size(),
          line.size());
    }
  }

  private void handToStandIns(List<Child> handed, long now) {
    easedUntilNanos = now + EASE_NANOS;
    stop(handed);
    easedCount = fed.size();
  }

  /** Past so many, a child is fed only once stand-ins have had their time and have failed it. */
  private boolean mayStayWithStandIn(Child child, int most, long now) {
    long triedNanos = now - Math.max(child.linedNanos, easedUntilNanos - EASE_NANOS);
    return fed.size() >= most && (hasStandIn(child, now) || isRecent(triedNanos));
  }

  private boolean hasStandIn(Child child, long now) {
    return isRecent(now - child.standInNanos);
  }

  private boolean isRecent(long ageNanos) {
    return ageNanos < STAND_IN_NANOS + roundNanos();
  }

  private void beginPeriod(long now) {
    periodNanos = now;
    sentBeforePeriod = feeder.sentBytes();
    caughtUpBytes = 0;
  }

  /** Catching up fills the link, so its share of a period with delays is what the stream leaves. */
  private void endPeriod(long now) {
    double sentBytes = (double) (feeder.sentBytes() - sentBeforePeriod);
    if (delayedNanos > periodNanos && caughtUpBytes < MIN_SPARE_SHARE * sentBytes) {
      overload.holdAt(Math.max(1, fed.size()), now);
    }
    beginPeriod(now);
  }

  /** The upper quartile, so that a few slow children do not count, and most need have no frame. */
  private long ackDelayNanos(long now) {
    if (fed.isEmpty()) {
      return 0;
    }
    long[] delays = fed.stream().mapToLong(Child::sendDelayNanos).sorted().toArray();
    lateAckNanos = delays[delays.length - 1] > LOOK_EVERY.toNanos() ? now : lateAckNanos;
    return delays[(delays.length - 1) * 3 / 4];
  }

  /**
   * The newest go, so that the others stay current. Unless the origin is late for all, only those
   * that are delayed go: they may be cut off, while the link is free.
   */
  private void shed(int count, boolean originIsLate) {
    stop(
        fed.reversed().stream()
            .filter(child -> originIsLate || child.sendDelayNanos() >= Overload.TARGET_NANOS)
            .limit(count)
            .toList());
  }

  private void stop(List<Child> stopped) {
    for (Child child : stopped) {
      fed.remove(child);
      line.addFirst(child);
      child.linedNanos = env.clock().nanos();
      load.onShed(child.linedNanos);
    }
    count();
    stopped.forEach(feeder::stop);
  }

  private void admit(long now) {
    int clogged = 0;
    int most = Math.min(share(), now < easedUntilNanos ? easedCount : Integer.MAX_VALUE);
    for (Child next : line.stream().limit(FRONT).toList()) {
      if (mayStayWithStandIn(next, most, now) || next.sendDelayNanos() > SLOW_CHILD_NANOS) {
        line.addLast(next);
      } else if (!hasRoom(now) || clogged == MAX_CLOGGED) {
        return;
      } else if (next.sendDelayNanos() > LOOK_EVERY.toNanos()) {
        clogged++;
      } else {
        next.lacksStandIn = fed.size() >= most;
        load.onCrowd(now);
        advance(next);
      }
    }
  }

  private boolean hasRoom(long now) {
    boolean allowed = fed.size() < share() || !load.isFull();
    return allowed && !delayed && !rate.isSpent() && !overload.isAtLimit(fed.size(), now);
  }

  /** Takes the child as far as the allowance goes, and starts it if that is far enough. */
  private void advance(Child child) {
    for (int frames = 0; feeder.isFarBehind(child); frames++) {
      if (rate.isSpent() || frames == FRAMES_A_LOOK) {
        return;
      }
      long before = child.sentBytes;
      feeder.catchUp(child);
      charge(child.sentBytes - before);
      caughtUpNanos = env.clock().nanos();
    }
    start(child);
  }

  private void start(Child child) {
    long before = child.sentBytes;
    line.remove(child);
    fed.add(child);
    count();
    standInsWith.values().removeIf(List::isEmpty);
    feeder.start(child);
    charge(Math.max(MIN_CHARGE_BYTES, child.sentBytes - before));
  }

  private void charge(long bytes) {
    rate.spend(bytes);
    caughtUpBytes += bytes;
  }
}
