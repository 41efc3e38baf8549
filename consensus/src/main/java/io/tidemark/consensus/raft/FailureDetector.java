package io.tidemark.consensus.raft;

import static io.tidemark.consensus.raft.Time.MS;
import static io.tidemark.consensus.raft.Time.SECOND;
import static java.util.stream.Collectors.joining;

import io.tidemark.consensus.raft.Message.Pulse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Who is sick. A member judges its own disk. Links are judged by comparison: a member is blamed
 * only if its links are poor while those among the others are not. Nothing safe rests on any of
 * this.
 */
final class FailureDetector {
  static final long PULSE_EVERY = 20 * MS;

  /** What is borne from a leader that is under strain. Its successor would be under the same. */
  static final long STRAINED_PATIENCE = 500 * MS;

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

  /** What is known of one member, which may be this one. */
  private static final class Chart {
    @Nullable PeerWatch watch;
    long strangerAt = Time.LONG_AGO;
    long blamedAt = Time.LONG_AGO;
    List<Pair> blamedFor = List.of();
    long sickAt = Time.LONG_AGO;
    long chokedAt = Time.LONG_AGO;

    /** The grades of the links among the others, and the part of them that fades. */
    double background;

    double hiccups;
  }

  /** The grades of the link between two members that are heard, each way. */
  private record Pair(String a, String b, int there, int back) {
    int hiccups() {
      return there % PeerWatch.CHOKED + back % PeerWatch.CHOKED;
    }

    String words() {
      return a + " to " + b + " " + words(there) + ", back " + words(back);
    }

    private static String words(int grade) {
      return grade == PeerWatch.CHOKED ? "all" : String.valueOf(grade);
    }
  }

  private final Self self;
  private final Time time;
  private final Map<String, Chart> charts = new HashMap<>();

  /** The average, over time, of the hiccups of whichever link has the fewest. */
  private double commonHiccups;

  private Map<String, Integer> grades = Map.of();
  private Strain strain = Strain.NONE;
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
  }

  private Chart chart(String member) {
    return charts.computeIfAbsent(member, _ -> new Chart());
  }

  private Set<String> members() {
    return self.contacts.newest().names();
  }

  /** Says whether pulses went out, so that heartbeats can share their packets. */
  boolean tick() {
    if (time.now() < pulseAt) {
      return false;
    }
    pulseAt = time.now() + PULSE_EVERY - Time.TICK / 2;
    charts
        .keySet()
        .removeIf(name -> !name.equals(self.name) && !self.contacts.addresses().containsKey(name));
    grades = new TreeMap<>();
    for (String peer : self.peers()) {
      PeerWatch watch = chart(peer).watch;
      if (watch != null && watch.grade() > 0) {
        grades.put(peer, watch.grade());
      }
    }
    compareLogs();
    List<Pair> pairs = pairs();
    commonHiccups =
        commonHiccups * COMMON_FADE
            + pairs.stream().mapToInt(Pair::hiccups).min().orElse(0) * (1 - COMMON_FADE);
    for (String member : self.contacts.newest().names()) {
      if (hasPoorLinks(member, pairs) && strain(member) != Strain.SHEDDING) {
        chart(member).blamedFor = pairs;
        chart(member).blamedAt = time.now();
      }
      if (isChoked(member)) {
        chart(member).chokedAt = time.now();
      }
      if (isSick(member)) {
        chart(member).sickAt = time.now();
      }
    }
    String trouble = Objects.requireNonNullElse(ownTrouble(), "");
    for (String peer : self.peers()) {
      PeerWatch watch = chart(peer).watch;
      long echo = watch == null ? 0 : watch.echo();
      self.send(
          peer,
          new Pulse(
              self.life,
              time.clock(),
              time.unbroken(),
              echo,
              trouble,
              grades,
              self.log.last(),
              strain));
    }
    return true;
  }

  /** See {@link Raft#state}. */
  void state(Strain own) {
    strain = own == Strain.NONE && time.isStarved() ? Strain.BUSY : own;
  }

  Strain strain(String member) {
    PeerWatch watch = chart(member).watch;
    return member.equals(self.name) ? strain : watch == null ? Strain.NONE : watch.pulse().strain();
  }

  private void compareLogs() {
    EntryId furthest = EntryId.NONE;
    for (String peer : self.peers()) {
      PeerWatch watch = chart(peer).watch;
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

  void onPulse(String from, Pulse pulse) {
    PeerWatch watch = chart(from).watch;
    if (watch == null || watch.life != pulse.life()) {
      chart(from).watch = new PeerWatch(time, pulse);
    } else {
      watch.onPulse(pulse);
    }
  }

  void onStranger(String from) {
    chart(from).strangerAt = time.now();
  }

  boolean isStranger(String peer) {
    return time.since(chart(peer).strangerAt) < GONE;
  }

  private boolean isHeard(String member) {
    PeerWatch watch = chart(member).watch;
    return member.equals(self.name) || (watch != null && watch.silence() < GONE);
  }

  /** The peer whose log ends last, if it is after this one and the peer's disk is in trouble. */
  Optional<String> strandedPeer() {
    String stranded = null;
    EntryId best = self.log.last();
    for (String peer : self.peers()) {
      PeerWatch watch = chart(peer).watch;
      if (watch != null
          && isHeard(peer)
          && !watch.pulse().trouble().isEmpty()
          && best.isBelow(watch.pulse().last())) {
        stranded = peer;
        best = watch.pulse().last();
      }
    }
    return Optional.ofNullable(stranded);
  }

  /** A leader that has just stepped down for want of one does not. */
  boolean hearsMajority() {
    return self.members()
        .isMajority(member -> member.equals(self.name) || silence(member) < Leader.MIN_QUORUM_WAIT);
  }

  /** For how long no pulse has come from a peer. */
  long silence(String peer) {
    PeerWatch watch = chart(peer).watch;
    return watch == null ? Long.MAX_VALUE : watch.silence();
  }

  private List<Pair> pairs() {
    List<String> heard = members().stream().filter(this::isHeard).toList();
    var pairs = new ArrayList<Pair>();
    for (int i = 0; i < heard.size(); i++) {
      String a = heard.get(i);
      for (String b : heard.subList(i + 1, heard.size())) {
        pairs.add(new Pair(a, b, grade(a, b), grade(b, a)));
      }
    }
    return pairs;
  }

  private boolean hasPoorLinks(String member, List<Pair> pairs) {
    int own = 0;
    int ownLinks = 0;
    int poorLinks = 0;
    int touchedLinks = 0;
    int rest = 0;
    int restLinks = 0;
    int restHiccups = 0;
    for (Pair pair : pairs) {
      int grade = pair.there + pair.back;
      if (pair.a.equals(member) || pair.b.equals(member)) {
        own += grade;
        ownLinks++;
        poorLinks += grade > 1 ? 1 : 0;
        touchedLinks += grade > 0 ? 1 : 0;
      } else {
        rest += grade;
        restLinks++;
        restHiccups += pair.hiccups();
      }
    }
    chart(member).hiccups = Math.max(restHiccups, chart(member).hiccups * FADE);
    chart(member).background =
        Math.max(rest, Math.max(chart(member).hiccups, commonHiccups * restLinks));
    return own >= POOR + ownLinks - 2
        && poorLinks >= 2
        && 2 * touchedLinks > ownLinks
        && CONTRAST * chart(member).background * ownLinks <= own * restLinks;
  }

  private boolean isChoked(String member) {
    return members().stream().anyMatch(to -> isHeard(to) && grade(member, to) >= PeerWatch.CHOKED);
  }

  private int grade(String from, String to) {
    PeerWatch watch = chart(to).watch;
    Map<String, Integer> stated = watch == null ? grades : watch.pulse().grades();
    return stated.getOrDefault(from, 0);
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
  @Nullable String trouble(String member) {
    if (!isHeard(member)) {
      if (isStranger(member)) {
        return "it belongs to another cluster";
      }
      return time.now() < GONE ? null : RaftStatus.SILENT;
    }
    PeerWatch watch = chart(member).watch;
    String stated = watch == null ? ownTrouble() : watch.pulse().trouble();
    if (stated != null && !stated.isEmpty()) {
      return stated;
    }
    return time.since(chart(member).blamedAt) < BLAME_LASTS ? "its link is lossy or choked" : null;
  }

  /** This member's trouble, with the counts that have blamed its link. */
  String diagnosis() {
    Chart own = chart(self.name);
    return ownTrouble() != null
        ? String.valueOf(ownTrouble())
        : own.blamedFor.stream()
            .map(Pair::words)
            .collect(joining("; ", trouble(self.name) + " (late pulses: ", ")"));
  }

  boolean isSick(String member) {
    return isHeard(member) && trouble(member) != null;
  }

  boolean hasBeenWell(String member) {
    return time.since(chart(member).sickAt) > RECOVERY;
  }

  /** How long a silence to bear from a peer. Where elections do not help, they only add load. */
  long patience(String peer) {
    PeerWatch watch = chart(peer).watch;
    long earned = watch == null ? GONE : watch.patience();
    return mayReplace(peer) ? earned : RESIGNED;
  }

  /**
   * How late a leader may be. One that is blamed should be handing over, unless that is late too.
   */
  long tolerance(String peer) {
    PeerWatch watch = chart(peer).watch;
    if (time.since(chart(peer).blamedAt) < BLAME_LASTS) {
      return BLAMED_TOLERANCE + allowance(peer);
    }
    long least = strain(peer) == Strain.SHEDDING ? STRAINED_PATIENCE : 0;
    return watch == null ? GONE : Math.max(least, watch.tolerance()) + watch.allowance();
  }

  /** See {@link PeerWatch#distance}. */
  long distance(String peer) {
    PeerWatch watch = chart(peer).watch;
    return watch == null ? 0 : watch.distance();
  }

  /** See {@link PeerWatch#allowance}. */
  long allowance(String peer) {
    PeerWatch watch = chart(peer).watch;
    return watch == null ? 0 : watch.allowance();
  }

  /** The same for the farthest peer that is heard. */
  long allowance() {
    return self.peers().stream().filter(this::isHeard).mapToLong(this::allowance).max().orElse(0);
  }

  /**
   * How much later its pulses come than anyone else's. What all share is this member's own fault.
   */
  long lateness(String leader) {
    PeerWatch watch = chart(leader).watch;
    return watch == null ? 0 : watch.lateness() - sharedLateness();
  }

  /** The same for the pulse that has yet to come, which tells sooner but needs a steady sender. */
  long overdue(String leader) {
    PeerWatch watch = chart(leader).watch;
    return watch == null ? 0 : watch.overdue() - least(PeerWatch::overdue);
  }

  /** By how much all that this member hears is late. */
  long sharedLateness() {
    return least(PeerWatch::lateness);
  }

  private long least(ToLongFunction<PeerWatch> measure) {
    long shared = Long.MAX_VALUE;
    for (String peer : self.peers()) {
      PeerWatch watch = chart(peer).watch;
      if (watch != null && isHeard(peer)) {
        shared = Math.min(shared, measure.applyAsLong(watch));
      }
    }
    return shared == Long.MAX_VALUE ? 0 : shared;
  }

  /** Whether the links among all but this member are clean, so that one of them would do better. */
  boolean othersAreClean(String member) {
    int others = members().size() - 1;
    return chart(member).background < others * (others - 1) / 2.0 * NOISY;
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
  boolean mayReplace(String leader) {
    return vainChanges < members().size() - 1
        || time.since(changedAt) > TRY_AGAIN
        || (isSick(leader)
            && time.since(chart(leader).chokedAt) > RECOVERY
            && self.members().isMajority(member -> isHeard(member) && hasBeenWell(member)));
  }
}
