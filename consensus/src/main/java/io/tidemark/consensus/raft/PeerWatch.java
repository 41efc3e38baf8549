package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static io.tidemark.consensus.raft.Time.SECOND;

import io.tidemark.consensus.raft.Message.Pulse;
import java.util.Arrays;

/** What one process's pulses say of it, and of the link from it. */
final class PeerWatch {
  /** The grade of a link whose pulses are all very late. */
  static final int CHOKED = 8;

  private static final long MIN_PATIENCE = 100 * MS;

  /** What a leader may add to its longest recent silence, which on a calm machine is one pulse. */
  private static final long HEADROOM = 60 * MS;

  private static final long MAX_PATIENCE = SECOND;

  /** A process that has just started is slow. */
  private static final long FIRST_PATIENCE = 400 * MS;

  private static final double MARGIN = 1.5;
  private static final double HALF_LIFE = 10.0 * SECOND;

  /** A lost packet is sent again once the next pulse has arrived, so it is later than this. */
  private static final long HICCUP = Time.STALL + MS;

  /** The two are then read together, which they seldom are behind a mere queue. */
  private static final long BUNCHED = 2 * MS;

  private static final long STEADY = 500 * MS;
  private static final long HICCUP_MEMORY = 2 * SECOND;
  private static final int CHOKED_PULSES = 3;

  /** Clocks drift apart by less than one part in this many. */
  private static final int DRIFT = 1000;

  /** The round trip that the fixed times allow for. */
  private static final long NEAR = 5 * MS;

  /** No path on land is longer, so the rest is a queue. */
  private static final long FARTHEST = 400 * MS;

  /** By 3 ms a minute, so that a choked link is not soon taken for a long one. */
  private static final int CREEP = 20_000;

  /** The first round trips include the wait for a connection, and for code to be loaded. */
  private static final int ECHOES = 10;

  /** A packet that is lost twice holds its connection up for less than so many round trips. */
  private static final int RESENDS = 3;

  final long life;
  private final Time time;
  private final long[] hiccups = new long[CHOKED - 1];
  private int hiccupCount;
  private Pulse last;
  private long heardAt;
  private long heardClock;

  /** This clock less the peer's stamp, for a pulse that met no queue. */
  private long baseline;

  /** The least that was measured. It creeps up, to follow a route that changes. */
  private long roundTrip = FARTHEST;

  private long echoes;
  private long suspected;
  private long lateness;
  private int veryLate;
  private double longestSilence;
  private double newness = FIRST_PATIENCE;
  private double tolerance = FIRST_PATIENCE;

  PeerWatch(Time time, Pulse first) {
    this.life = first.life();
    this.time = time;
    this.last = first;
    this.heardAt = time.now();
    this.heardClock = time.clock();
    this.baseline = time.clock() - first.stamp();
    Arrays.fill(hiccups, Time.LONG_AGO);
  }

  void onPulse(Pulse pulse) {
    if (pulse.stamp() <= last.stamp()) {
      return;
    }
    long offset = time.clock() - pulse.stamp();
    baseline += (time.clock() - heardClock) / DRIFT;
    roundTrip = Math.min(roundTrip + (time.clock() - heardClock) / CREEP, FARTHEST);
    // An echo may be of an earlier process's clock.
    if (pulse.echo() != 0 && pulse.echo() <= time.clock()) {
      roundTrip = Math.min(roundTrip, time.clock() - pulse.echo());
      echoes++;
    }
    if (pulse.echo() != 0) {
      // One way takes no longer than the round trip, even if a clock has jumped.
      baseline = Math.max(baseline, offset - (time.clock() - pulse.echo()));
    }
    baseline = Math.min(baseline, offset);
    // The link is blamed for a pulse only if neither end stood still while it was on its way.
    // Whether the sender did, between stamping and sending it, is known only from the next one.
    boolean stalled = pulse.stamp() - pulse.unbroken() > last.stamp();
    blame(stalled ? 0 : suspected);
    suspected = Math.clamp(offset - baseline - RESENDS * distance(), 0, time.unbroken());
    longestSilence = Math.max(faded(longestSilence), unlessOutage(silence()));
    newness = faded(newness);
    tolerance = learn(tolerance, stalled ? pulse.stamp() - last.stamp() : 0);
    last = pulse;
    heardAt = time.now();
    heardClock = time.clock();
  }

  private void blame(long late) {
    boolean bunched = time.clock() - heardClock < BUNCHED;
    if (late > HICCUP && lateness <= HICCUP && bunched) {
      hiccups[hiccupCount] = time.now();
      hiccupCount = (hiccupCount + 1) % hiccups.length;
    }
    lateness = late;
    veryLate = late > MIN_PATIENCE ? Math.min(veryLate + 1, CHOKED_PULSES) : 0;
    if (veryLate == CHOKED_PULSES) {
      // They are explained, and must not count against the link once its queue has gone.
      Arrays.fill(hiccups, Time.LONG_AGO);
    }
  }

  private double learn(double limit, long pause) {
    return Math.clamp(
        Math.max(faded(limit), MARGIN * unlessOutage(pause)), MIN_PATIENCE, MAX_PATIENCE);
  }

  private double faded(double nanos) {
    return nanos * Math.pow(0.5, silence() / HALF_LIFE);
  }

  /** A silence past the most patience was an outage, and says nothing of the next. */
  private static double unlessOutage(long pause) {
    return pause < MAX_PATIENCE ? (double) pause : 0;
  }

  /** By how much its round trip is longer than one within a region; 0 until that is known. */
  long distance() {
    return echoes < ECHOES ? 0 : Math.max(0, roundTrip - NEAR);
  }

  /** What the distance adds to the wait for an answer, or for a lost packet to be sent again. */
  long allowance() {
    return (long) (MARGIN * distance());
  }

  /** How late it may be as leader. Its own stalls raise this, and a poor link does not. */
  long tolerance() {
    return (long) tolerance;
  }

  /**
   * How long a silence to bear from it as leader: longer, if it has lately paused and come back.
   */
  long patience() {
    long earned =
        (long)
            Math.clamp(
                Math.max(longestSilence + HEADROOM, MARGIN * longestSilence),
                newness,
                MAX_PATIENCE);
    return distance() == 0 ? earned : Math.max(earned, MIN_PATIENCE + allowance());
  }

  long silence() {
    return time.since(heardAt);
  }

  /** By how much the link has lately held up its pulses. */
  long lateness() {
    return lateness;
  }

  /**
   * By how much the next pulse is overdue, going by when the last was sent. A peer that has lately
   * stalled may have done so again, so it is given the benefit of the doubt.
   */
  long overdue() {
    return last.unbroken() < STEADY
        ? 0
        : Math.max(0, suspected + silence() - FailureDetector.PULSE_EVERY);
  }

  /** The link's recent hiccups, from 0 to {@link #CHOKED}. */
  int grade() {
    if (veryLate == CHOKED_PULSES) {
      return CHOKED;
    }
    int recent = 0;
    for (long at : hiccups) {
      recent += time.since(at) < HICCUP_MEMORY ? 1 : 0;
    }
    return recent;
  }

  long echo() {
    return last.stamp() + time.clock() - heardClock;
  }

  Pulse pulse() {
    return last;
  }
}
