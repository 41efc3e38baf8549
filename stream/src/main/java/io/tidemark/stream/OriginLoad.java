package io.tidemark.stream;

import io.tidemark.stream.log.Live;
import java.time.Duration;

/**
 * What subscribers cost an origin over all its tables, which share its cores and its link with
 * Raft. A link is one subscriber of one table. It says how many to feed, and how often the rest may
 * ask for a voucher. Safe on any thread, and Raft's never waits for its lock. See
 * journal/losing-every-relay.md and journal/shedding-before-sickness.md.
 */
public final class OriginLoad {
  /** The time between a waiting subscriber's questions, at an origin that has time for them. */
  public static final Duration SHORTEST_ROUND = Duration.ofMillis(400);

  private static final long LONGEST_ROUND_NANOS = Duration.ofMillis(3200).toNanos();

  /** Tables that state the same round are asked in the same packet. */
  private static final long ROUND_STEP_NANOS = Duration.ofMillis(200).toNanos();

  /** What each link that is not fed adds to the round: two or three times what an answer costs. */
  private static final long NANOS_A_LINK = 60_000;

  /** At the longest interval, so many take a third of the thread that sends their frames. */
  private static final int FED_LINKS = 1000;

  /** Fewer cannot be why the origin is late: the machine is then busy with other work. */
  private static final int MIN_TO_LOAD_NODE = 200;

  /** Raft measures its delay ten times a second, while it hears a peer. */
  private static final long RAFT_VALID_NANOS = Duration.ofMillis(250).toNanos();

  private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();

  /** Twice the delay up to which catching up fills the link, and half of what Raft calls choked. */
  private static final long STRAINED_NANOS = Duration.ofMillis(50).toNanos();

  /** Longer than a crowd takes to come in, and its origin to find what its link carries. */
  private static final long SPELL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Between two spells Raft has time to judge the link. */
  private static final long SPELL_EVERY_NANOS = Duration.ofSeconds(15).toNanos();

  /** Raft holds a late pulse against a link for two seconds. */
  private static final long RELIEF_NANOS = Duration.ofMillis(2500).toNanos();

  /** Answers that seem to have taken longer were held up by a pause. */
  private static final long LONGEST_DEBT_NANOS = Duration.ofMillis(400).toNanos();

  private static final double STRETCH = 1.25;
  private static final double RELAX = 0.9;

  private int links;
  private volatile int fedLinks;
  private volatile int waitingLinks;
  private volatile int tables;
  private volatile int tablesWithLine;
  private volatile Reading raftDelay = Reading.NONE;
  private volatile Reading raftQueue = Reading.NONE;
  private volatile long spellNanos = Live.NEVER;
  private volatile long shedNanos = Live.NEVER;
  private long answeredUntilNanos = Live.NEVER;
  private double stretch = 1;
  private volatile long roundNanos = SHORTEST_ROUND.toNanos();

  // The period over which lateness is averaged.
  private long periodNanos = Live.NEVER;
  private long lateSumNanos;
  private int looks;

  private record Reading(long lateNanos, long heardNanos) {
    static final Reading NONE = new Reading(0, Live.NEVER);

    long at(long now) {
      return now - heardNanos < RAFT_VALID_NANOS ? lateNanos : 0;
    }
  }

  /** One table's part. */
  public final class Part {
    private int own;
    private int ownFed;
    private int ownWaiting;

    /**
     * Says how many children the table has, and how many of those are subscribers that it feeds, or
     * that wait.
     */
    public void count(int children, int fed, int waiting) {
      synchronized (OriginLoad.this) {
        links += children - own;
        fedLinks += fed - ownFed;
        tables += Integer.signum(fed) - Integer.signum(ownFed);
        waitingLinks += waiting - ownWaiting;
        tablesWithLine += Integer.signum(waiting) - Integer.signum(ownWaiting);
        ownWaiting = waiting;
        own = children;
        ownFed = fed;
        setRound();
      }
    }
  }

  public Part join() {
    return new Part();
  }

  /** Takes the queue that Raft's messages meet, on the link or before a core. */
  public void onRaftDelay(Duration delay, long now) {
    raftDelay = new Reading(delay.toNanos(), now);
  }

  /** The same over the last few pulses alone, which tells of a queue before it chokes. */
  public void onRaftQueue(Duration queue, long now) {
    raftQueue = new Reading(queue.toNanos(), now);
  }

  public long raftQueueNanos(long now) {
    return raftQueue.at(now);
  }

  public int fedLinks() {
    return fedLinks;
  }

  /** So many tables divide what the stream leaves of the link. At least 1. */
  public int tablesWithLine() {
    return Math.max(1, tablesWithLine);
  }

  /** Many subscribers have come at once, or one has joined a line, or left it to be fed. */
  public synchronized void onCrowd(long now) {
    if (now - spellNanos > SPELL_EVERY_NANOS) {
      spellNanos = now;
      shedNanos = now;
    }
  }

  public void onShed(long now) {
    shedNanos = now;
  }

  /**
   * Whether a delay on its link may be its own doing, which it can still undo: it has just taken on
   * a crowd, and feeds more than one subscriber of some table, or did a moment ago.
   */
  public boolean isShedding(long now) {
    return now - spellNanos < SPELL_NANOS && (fedLinks > tables || now - shedNanos < RELIEF_NANOS);
  }

  /** Whether so many wait in line that they may keep Raft from its core. */
  public boolean isCrowded() {
    return waitingLinks >= MIN_TO_LOAD_NODE;
  }

  /**
   * Takes the time that a table has just spent on answers to its line, and returns when it may go
   * on. All tables together get one core.
   */
  public synchronized long onAnswered(long beganNanos, long now) {
    answeredUntilNanos =
        Math.min(
            Math.max(answeredUntilNanos, beganNanos) + now - beganNanos, now + LONGEST_DEBT_NANOS);
    return answeredUntilNanos;
  }

  /**
   * Takes how late one table's loop is, and returns the lateness that its children must answer for.
   */
  public synchronized long onLook(long loopNanos, long now) {
    long lateNanos = links < MIN_TO_LOAD_NODE ? 0 : Math.max(loopNanos, raftDelay.at(now));
    lateSumNanos += lateNanos;
    looks++;
    if (now - periodNanos >= PERIOD_NANOS) {
      double most = (double) LONGEST_ROUND_NANOS / unstretchedNanos();
      boolean strained = lateSumNanos / looks >= STRAINED_NANOS;
      boolean rested = now - periodNanos > LONGEST_ROUND_NANOS && !strained;
      stretch = rested ? 1 : Math.clamp(stretch * (strained ? STRETCH : RELAX), 1, most);
      periodNanos = now;
      lateSumNanos = 0;
      looks = 0;
      setRound();
    }
    return lateNanos;
  }

  /** Past so many for one table, a subscriber is fed only if no stand-in keeps it current. */
  public synchronized int share() {
    return FED_LINKS / Math.max(1, tables);
  }

  /** Whether no table may pass its share, even for a subscriber that has no stand-in. */
  public synchronized boolean isFull() {
    return fedLinks >= 2 * FED_LINKS;
  }

  /** The time between a waiting subscriber's questions about one table. */
  public long roundNanos() {
    return roundNanos;
  }

  private long unstretchedNanos() {
    return Math.clamp(
        (links - fedLinks) * NANOS_A_LINK, SHORTEST_ROUND.toNanos(), LONGEST_ROUND_NANOS);
  }

  private void setRound() {
    long nanos = Math.min((long) (stretch * unstretchedNanos()), LONGEST_ROUND_NANOS);
    roundNanos = nanos / ROUND_STEP_NANOS * ROUND_STEP_NANOS;
  }
}
