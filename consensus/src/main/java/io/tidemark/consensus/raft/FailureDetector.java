package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static io.tidemark.consensus.raft.Time.SECOND;

import io.tidemark.consensus.raft.Message.Pulse;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who is sick. A member judges its own disk. Links are judged by comparison: a member is blamed
 * only if its links are poor while those among the others are not. Nothing safe rests on any of
 * this.
 */
final class FailureDetector {
  static final long PULSE_EVERY = 20 * MS;
  private static final long GONE = SECOND;

  /**
   * The sum of grades that blames a member with two links, which a loss of 5% one way takes to
   * about 10. Each further link adds one.
   */
  private static final int POOR = 5;

  /** The grade from which a link is not clean. */
  private static final int NOISY = 3;

  /** How much worse its links must be than the others'. */
  private static final int CONTRAST = 4;

  /**
   * The others' hiccups fade by half in a second, so that a lucky moment of theirs blames nobody.
   */
  private static final double FADE = Math.pow(0.5, (double) PULSE_EVERY / SECOND);

  /** What every link suffers is remembered for longer: it fades by half in ten seconds. */
  private static final double COMMON_FADE = Math.pow(FADE, 0.1);

  private static final long BLAMED_TOLERANCE = 60 * MS;
  private static final long BLAME_LASTS = 5 * SECOND;

  /** A member takes over from a sick one only once it has been well for so long. */
  private static final long RECOVERY = 10 * SECOND;

  /** A leader that has been prompt for so long shows that changing leaders helps. */
  private static final long CALM = 5 * SECOND;

  private static final long LEFT_OUT = 3 * SECOND;
  private static final long RESIGNED = 2 * SECOND;
  private static final long TRY_AGAIN = 60 * SECOND;

  private final Self self;
  private final Time time;
  private final @Nullable PeerWatch[] watches;
  private final long[] strangerAt;
  private final long[] blamedAt;
  private final long[] sickAt;
  private final long[] chokedAt;

  /** By member, the grades of the links among the others, and the part of them that fades. */
  private final double[] backgrounds;

  private final double[] hiccups;

  /** The average, over time, of the hiccups of whichever link has the fewest. */
  private double commonHiccups;

  private byte[] grades;
  private long pulseAt;
  private long overloadedAt = Time.LONG_AGO;
  private long poorlyLedAt = Time.LONG_AGO;
  private long changedAt = Time.LONG_AGO;
  private long gaveUpAt = Time.LONG_AGO;
  private int vainChanges;

  /** Where this log and the furthest of the peers' last ended, and since when. */
  private EntryId ownLast = EntryId.NONE;

  private EntryId peersLast = EntryId.NONE;
  private long keptUpAt;
  private long peersMovedAt = Time.LONG_AGO;

  FailureDetector(Self self) {
    this.self = self;
    this.time = self.time;
    this.watches = new PeerWatch[self.size];
    this.strangerAt = new long[self.size];
    Arrays.fill(strangerAt, Time.LONG_AGO);
    this.blamedAt = strangerAt.clone();
    this.sickAt = strangerAt.clone();
    this.chokedAt = strangerAt.clone();
    this.backgrounds = new double[self.size];
    this.hiccups = new double[self.size];
    this.grades = new byte[self.size];
  }

  /** Says whether pulses went out, so that heartbeats can share their packets. */
  boolean tick() {
    if (time.now() < pulseAt) {
      return false;
    }
    pulseAt = time.now() + PULSE_EVERY - Time.TICK / 2;
    grades = new byte[self.size];
    for (int peer : self.peers) {
      PeerWatch watch = watches[peer];
      grades[peer] = (byte) (watch == null ? 0 : watch.grade());
    }
    compareLogs();
    commonHiccups = commonHiccups * COMMON_FADE + fewestHiccups() * (1 - COMMON_FADE);
    for (int member = 0; member < self.size; member++) {
      if (hasPoorLinks(member)) {
        blamedAt[member] = time.now();
      }
      if (isChoked(member)) {
        chokedAt[member] = time.now();
      }
      if (isSick(member)) {
        sickAt[member] = time.now();
      }
    }
    String trouble = Objects.requireNonNullElse(ownTrouble(), "");
    for (int peer : self.peers) {
      PeerWatch watch = watches[peer];
      long echo = watch == null ? 0 : watch.echo();
      self.send(
          peer,
          new Pulse(
              self.life, time.clock(), time.unbroken(), echo, trouble, grades, self.log.last()));
    }
    return true;
  }

  private void compareLogs() {
    EntryId furthest = EntryId.NONE;
    for (int peer : self.peers) {
      PeerWatch watch = watches[peer];
      furthest = watch == null ? furthest : furthest.max(watch.pulse().last());
    }
    if (!furthest.equals(peersLast)) {
      peersLast = furthest;
      peersMovedAt = time.now();
    }
    if (!self.log.last().equals(ownLast)
        || !ownLast.isBelow(furthest)
        || time.since(peersMovedAt) > GONE) {
      ownLast = self.log.last();
      keptUpAt = time.now();
    }
  }

  void onPulse(int from, Pulse pulse) {
    PeerWatch watch = watches[from];
    if (watch == null || watch.life != pulse.life()) {
      watches[from] = new PeerWatch(time, pulse);
    } else {
      watch.onPulse(pulse);
    }
  }

  void onStranger(int from) {
    strangerAt[from] = time.now();
  }

  boolean isStranger(int peer) {
    return time.since(strangerAt[peer]) < GONE;
  }

  private boolean isHeard(int member) {
    PeerWatch watch = watches[member];
    return member == self.rank || (watch != null && watch.silence() < GONE);
  }

  /** The peer whose log ends last, if it is after this one and the peer's disk is in trouble. */
  int strandedPeer() {
    int stranded = Self.NOBODY;
    EntryId best = self.log.last();
    for (int peer : self.peers) {
      PeerWatch watch = watches[peer];
      if (watch != null
          && isHeard(peer)
          && !watch.pulse().trouble().isEmpty()
          && best.isBelow(watch.pulse().last())) {
        stranded = peer;
        best = watch.pulse().last();
      }
    }
    return stranded;
  }

  /** A leader that has just stepped down for want of one does not. */
  boolean hearsMajority() {
    int heard = 1;
    for (int peer : self.peers) {
      PeerWatch watch = watches[peer];
      heard += watch != null && watch.silence() < Leader.MIN_QUORUM_WAIT ? 1 : 0;
    }
    return heard >= self.majority;
  }

  private boolean hasPoorLinks(int member) {
    int own = 0;
    int ownLinks = 0;
    int poorLinks = 0;
    int touchedLinks = 0;
    int rest = 0;
    int restLinks = 0;
    int restHiccups = 0;
    for (int a = 0; a < self.size; a++) {
      for (int b = a + 1; b < self.size; b++) {
        if (isHeard(a) && isHeard(b)) {
          int grade = grade(a, b) + grade(b, a);
          if (a == member || b == member) {
            own += grade;
            ownLinks++;
            poorLinks += grade > 1 ? 1 : 0;
            touchedLinks += grade > 0 ? 1 : 0;
          } else {
            rest += grade;
            restLinks++;
            restHiccups += hiccupsBetween(a, b);
          }
        }
      }
    }
    hiccups[member] = Math.max(restHiccups, hiccups[member] * FADE);
    backgrounds[member] = Math.max(rest, Math.max(hiccups[member], commonHiccups * restLinks));
    return own >= POOR + ownLinks - 2
        && poorLinks >= 2
        && 2 * touchedLinks > ownLinks
        && CONTRAST * backgrounds[member] * ownLinks <= own * restLinks;
  }

  private boolean isChoked(int member) {
    return IntStream.range(0, self.size)
        .anyMatch(to -> isHeard(to) && grade(member, to) >= PeerWatch.CHOKED);
  }

  private int fewestHiccups() {
    int fewest = Integer.MAX_VALUE;
    for (int a = 0; a < self.size; a++) {
      for (int b = a + 1; b < self.size; b++) {
        fewest = isHeard(a) && isHeard(b) ? Math.min(fewest, hiccupsBetween(a, b)) : fewest;
      }
    }
    return fewest == Integer.MAX_VALUE ? 0 : fewest;
  }

  private int hiccupsBetween(int a, int b) {
    return grade(a, b) % PeerWatch.CHOKED + grade(b, a) % PeerWatch.CHOKED;
  }

  private int grade(int from, int to) {
    PeerWatch watch = watches[to];
    byte[] stated = watch == null ? grades : watch.pulse().grades();
    return from < stated.length ? stated[from] : 0;
  }

  private @Nullable String ownTrouble() {
    String disk = self.storage.trouble();
    if (disk != null) {
      return disk;
    }
    if (self.isCrowded()) {
      return "it has long been unable to take a snapshot";
    }
    // It may hear all but the leader, and be heard by all, so that no pulse shows it.
    return time.since(keptUpAt) > LEFT_OUT ? "its link from the leader brings no entries" : null;
  }

  /** What is wrong with a member, in words, or null. */
  @Nullable String trouble(int member) {
    if (!isHeard(member)) {
      if (isStranger(member)) {
        return "it belongs to another cluster";
      }
      return time.now() < GONE ? null : "it does not answer";
    }
    PeerWatch watch = watches[member];
    String stated = watch == null ? ownTrouble() : watch.pulse().trouble();
    if (stated != null && !stated.isEmpty()) {
      return stated;
    }
    return time.since(blamedAt[member]) < BLAME_LASTS ? "its link is lossy or choked" : null;
  }

  boolean isSick(int member) {
    return isHeard(member) && trouble(member) != null;
  }

  boolean hasBeenWell(int member) {
    return time.since(sickAt[member]) > RECOVERY;
  }

  /** How long a silence to bear from a peer. Where elections do not help, they only add load. */
  long patience(int peer) {
    PeerWatch watch = watches[peer];
    long earned = watch == null ? GONE : watch.patience();
    return mayReplace(peer) ? earned : RESIGNED;
  }

  /**
   * How late a leader may be. One that is blamed should be handing over, unless that is late too.
   */
  long tolerance(int peer) {
    PeerWatch watch = watches[peer];
    if (time.since(blamedAt[peer]) < BLAME_LASTS) {
      return BLAMED_TOLERANCE;
    }
    return watch == null ? GONE : watch.tolerance();
  }

  /**
   * How much later its pulses come than anyone else's. What all share is this member's own fault.
   */
  long lateness(int leader) {
    PeerWatch watch = watches[leader];
    return watch == null ? 0 : watch.lateness() - sharedLateness();
  }

  /** The same for the pulse that has yet to come, which tells sooner but needs a steady sender. */
  long overdue(int leader) {
    PeerWatch watch = watches[leader];
    return watch == null ? 0 : watch.overdue() - least(PeerWatch::overdue);
  }

  /** By how much all that this member hears is late. */
  long sharedLateness() {
    return least(PeerWatch::lateness);
  }

  private long least(ToLongFunction<PeerWatch> measure) {
    long shared = Long.MAX_VALUE;
    for (int peer : self.peers) {
      PeerWatch watch = watches[peer];
      if (watch != null && isHeard(peer)) {
        shared = Math.min(shared, measure.applyAsLong(watch));
      }
    }
    return shared == Long.MAX_VALUE ? 0 : shared;
  }

  /** Whether the links among all but this member are clean, so that one of them would do better. */
  boolean othersAreClean(int member) {
    return backgrounds[member] < (self.size - 1) * (self.size - 2) / 2.0 * NOISY;
  }

  /** The leader, which may be this member, is alive but does badly. */
  void onPoorlyLed() {
    poorlyLedAt = time.now();
  }

  /**
   * The leader is late with a large write. The next will seem calm until that is sent again, which
   * shows nothing, so changes of leader go on counting as vain.
   */
  void onOverloaded() {
    overloadedAt = time.now();
  }

  /** A hand-over seems to have come to nothing. Behind a deep queue, the news may only be late. */
  void onGaveUp() {
    onChange();
    gaveUpAt = time.now();
  }

  /** A new leader. Soon after this member gave up handing over, it is the same change. */
  void onChange() {
    boolean counted = time.since(gaveUpAt) < RESIGNED;
    gaveUpAt = Time.LONG_AGO;
    if (!counted && time.since(poorlyLedAt) < CALM) {
      vainChanges++;
      changedAt = time.now();
    }
  }

  /** To be called while there is a leader. */
  void onLed() {
    if (time.since(Math.max(poorlyLedAt, changedAt)) > CALM
        && time.since(overloadedAt) > TRY_AGAIN) {
      vainChanges = 0;
    }
  }

  /**
   * Once the others have had their turn and done no better, a living leader is left in peace,
   * unless it is sick while a majority has been well. A choked link is no such case: the others'
   * may be too, and seem well only while they carry little.
   */
  boolean mayReplace(int leader) {
    return vainChanges < self.size - 1
        || time.since(changedAt) > TRY_AGAIN
        || (isSick(leader)
            && time.since(chokedAt[leader]) > RECOVERY
            && IntStream.range(0, self.size)
                    .filter(member -> isHeard(member) && hasBeenWell(member))
                    .count()
                >= self.majority);
  }
}
