package io.tidemark.stream.tree;

import static io.tidemark.stream.tree.Situation.Condition.DIALLED;
import static io.tidemark.stream.tree.Situation.Condition.FULL;
import static io.tidemark.stream.tree.Situation.Condition.SILENT;
import static io.tidemark.stream.tree.Situation.Condition.SOUND;
import static io.tidemark.stream.tree.Situation.Condition.UNANSWERED;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.stream.tree.Situation.Candidate;
import io.tidemark.stream.tree.Situation.Contact;
import io.tidemark.stream.tree.Situation.Trials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses parents: a pure function from a {@link Situation} to the next {@link ParentStep}. No
 * change waits for it, as standbys deliver what a primary does not.
 *
 * <p>What troubles one child often troubles all, and a handshake costs a parent far more than a
 * poll. So a connection is kept while it may be of use, and past a few, dials are paced.
 */
final class ParentChoice {
  static final int MAX_CONNECTIONS = 6;

  private static final long UNANSWERED_NANOS = Duration.ofSeconds(10).toNanos();

  /** No trial cuts a dial shorter than this: in a crowd of newcomers, handshakes queue. */
  private static final long HANDSHAKE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A new child gives its first choice this much longer to answer than the others took. */
  private static final long FIRST_ANSWER_NANOS = Duration.ofMillis(150).toNanos();

  /** The mean wait before a return, so that a relay that joins gets its share gradually. */
  private static final long SETTLE_NANOS = Duration.ofSeconds(4).toNanos();

  /** Trouble tends to come back, and is over once it has stayed away for this long. */
  private static final long CALM_NANOS = Duration.ofSeconds(30).toNanos();

  /** A line at an origin is given this long to move, as the others most likely have one too. */
  private static final long IN_LINE_NANOS = Duration.ofMillis(1500).toNanos();

  /** A relay that was out of reach for less has only lost a connection. */
  private static final long OUTAGE_NANOS = Duration.ofMillis(1500).toNanos();

  /** TCP repeats an unanswered call about this often. */
  private static final long REDIAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long FIRST_TRIAL_GAP_NANOS = Duration.ofMillis(400).toNanos();
  private static final long ORPHANS_TRIAL_GAP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int TRIALS_A_DOUBLING = 3;

  private final Situation is;
  private final Habits habits;
  private final @Nullable Contact primary;
  private final boolean hasRoom;
  private final boolean inNeed;

  /** Whether it is a subscriber that has had to leave its usual parents, as all its like have. */
  private final boolean displaced;

  /** The first choice and its standbys. */
  private final List<Node> wanted;

  private ParentChoice(Situation situation, Habits habits) {
    this.is = situation;
    this.habits = habits;
    this.primary = situation.primary();
    this.hasRoom = is.connected().size() < MAX_CONNECTIONS;
    this.inNeed = count(parent -> parent.is(SOUND) && parent.tier() == 0) < 2;
    this.displaced = habits.oneOfMany() && primary != null && primary.tier() > 0;
    this.wanted = wanted();
  }

  /** What to do next; nothing once all is as it should be. */
  static Optional<ParentStep> next(Situation situation, Habits habits) {
    var choice = new ParentChoice(situation, habits);
    return choice
        .drop()
        .or(choice::follow)
        .or(choice::fallBack)
        .or(choice::dial)
        .or(choice::trial)
        .or(choice::release);
  }

  /**
   * The best of the usual candidates that are promising, or may be dialled now. A displaced child
   * leaves those that have failed to its trials, or the first relay back would get the whole fleet.
   */
  private List<Node> wanted() {
    var able = new ArrayList<Candidate>();
    is.connected().stream().filter(Contact::isPromising).forEach(it -> able.add(it.candidate()));
    if (hasRoom) {
      is.others().stream()
          .filter(it -> displaced ? it.penalty().count() == 0 : mayDial(it))
          .forEach(able::add);
    }
    return Candidates.firstAndStandbys(
        able.stream()
            .filter(candidate -> candidate.tier() == 0)
            .sorted(Comparator.comparingInt(Candidate::rank))
            .map(Candidate::node)
            .toList());
  }

  private Optional<ParentStep> drop() {
    long deadNanos = habits.dead().toNanos();
    return first(it -> it.quietNanos() > (it.hasAnswered() ? deadNanos : UNANSWERED_NANOS))
        .map(parent -> new ParentStep.Drop(parent.node()));
  }

  private Optional<ParentStep> follow() {
    Contact current = primary;
    if (current == null) {
      boolean awaited = first(it -> isFirstChoice(it) && it.is(DIALLED)).isPresent();
      // If the origin has failed too, this node was cut off, and its relays are about to answer.
      Predicate<Contact> tooSoon =
          it ->
              isFallback(it)
                  && it.candidate().penalty().atNanos() > is.newsNanos()
                  && it.is(SOUND)
                  && it.soundNanos() < REDIAL_NANOS;
      Predicate<Contact> ready =
          tooSoon.negate().and(it -> !awaited || it.ageNanos() > FIRST_ANSWER_NANOS);
      return standIn(ready)
          .or(() -> first(ready.and(it -> it.hasAnswered() && !it.is(SILENT))))
          .map(parent -> new ParentStep.Follow(parent.node(), "it answers", false));
    }
    Optional<Contact> ahead =
        standIn(it -> it.ahead() && (!current.is(SOUND) || !current.rooted() || !isBarred(it)));
    if (ahead.isPresent()) {
      return ahead.map(parent -> new ParentStep.Follow(parent.node(), "it is ahead", true));
    }
    if (current.is(FULL)) {
      return standIn(it -> it.rooted() && it.level())
          .map(it -> new ParentStep.Follow(it.node(), "the primary has no room", false));
    }
    Optional<Contact> full = first(it -> it.is(FULL));
    // A relay that is overrun is worse than a stand-in.
    boolean trails =
        current.node().role() == Role.RELAY
            && full.filter(Contact::ahead).isPresent()
            && is.now() - is.tickNanos() > Parent.LAGGING_NANOS;
    if (trails || (full.isPresent() && count(it -> it.is(SOUND) && it.rooted()) == 0)) {
      return full.map(it -> new ParentStep.Follow(it.node(), "it is worth waiting for", false));
    }
    if (!current.is(SOUND)) {
      return standIn(_ -> true)
          .map(it -> new ParentStep.Follow(it.node(), "the primary is silent or leaving", false));
    }
    return standIn(it -> it.level() && !isBarred(it) && isBetter(it, current))
        .map(parent -> new ParentStep.Follow(parent.node(), "it is the better choice", false));
  }

  private boolean isBetter(Contact parent, Contact current) {
    boolean settled = parent.soundNanos() > (long) (SETTLE_NANOS * parent.luck());
    return parent.tier() < current.tier()
        ? settled || !hasStoodInFor(current, parent)
        : settled
            && isFirstChoice(parent)
            && parent.candidate().rank() < current.candidate().rank();
  }

  /**
   * Whether it is overloaded, or was overtaken lately. A move makes two parents send what was in
   * flight, so when moving does not help, as when every link or core is full, moves must thin out.
   */
  private boolean isBarred(Contact parent) {
    Penalty penalty = parent.candidate().penalty();
    return parent.overloaded()
        || (is.now() - penalty.atNanos() < parent.ageNanos() && !penalty.isOver(is.now(), false));
  }

  /**
   * Dials an origin as soon as no relay delivers, since every moment adds to what the origins must
   * send to a whole fleet. Each is dialled once for a stall, and the next only when the last has
   * failed, or has had no room and no stand-in for a while. A child adds to the load of every
   * origin that it knows, so it seeks no other while its own says that it is overloaded.
   */
  private Optional<ParentStep> fallBack() {
    boolean waits = primary != null && primary.is(FULL);
    boolean stays = waits ? isContentInLine() : (isFed() || is.rooted());
    if (!habits.oneOfMany() || stays) {
      return Optional.empty();
    }
    Predicate<Contact> awaited =
        it ->
            it.isPromising()
                || (it.ageNanos() < (it.is(UNANSWERED) ? HANDSHAKE_NANOS : IN_LINE_NANOS));
    Node replaced = hasRoom ? null : leastUseful();
    if (first(awaited.and(this::isFallback)).isPresent() || (!hasRoom && replaced == null)) {
      return Optional.empty();
    }
    return is.others().stream()
        .filter(it -> it.isFallback() && it.penalty().atNanos() < is.newsNanos())
        .findFirst()
        .map(it -> new ParentStep.Try(it.node(), replaced, is.trials().count()));
  }

  private boolean isContentInLine() {
    return (primary != null && primary.overloaded()) || is.now() - is.newsNanos() <= IN_LINE_NANOS;
  }

  private Optional<ParentStep> dial() {
    return wanted.stream()
        .filter(node -> first(parent -> parent.node().equals(node)).isEmpty())
        .findFirst()
        .map(ParentStep.Dial::new);
  }

  /**
   * Tries one more candidate, ever more slowly: any, while no parent delivers, and otherwise one
   * that could improve on the parents that there are. The tiers take turns, the first twice, so
   * that no number of frozen relays hides the origins. Within a tier the turn is that of the one
   * that failed longest ago.
   */
  private Optional<ParentStep> trial() {
    int tiers = isStarving() ? Integer.MAX_VALUE : tiersWorthTrying();
    Trials trials = is.trials();
    long sinceNanos = is.now() - trials.lastNanos();
    boolean searching =
        primary == null || (displaced && count(it -> it.tier() == 0 && it.hasAnswered()) == 0);
    long longest = searching ? ORPHANS_TRIAL_GAP_NANOS : habits.longestTrialGap().toNanos();
    int doublings = Math.min((trials.count() - 1) / TRIALS_A_DOUBLING, 16);
    long gapNanos = Math.min(FIRST_TRIAL_GAP_NANOS << Math.max(0, doublings), longest);
    if (tiers == 0 || sinceNanos < (long) (gapNanos * trials.luck())) {
      return Optional.empty();
    }
    // One that waits in line looks for relays. Other origins are for fallBack to dial.
    boolean waits = primary != null && primary.is(FULL);
    List<Candidate> free =
        is.others().stream()
            .filter(it -> it.tier() < tiers && mayDial(it) && !(waits && it.isFallback()))
            .toList();
    int[] open = free.stream().mapToInt(Candidate::tier).distinct().toArray();
    Node replaced = hasRoom ? null : leastUseful();
    if (open.length == 0 || (!hasRoom && replaced == null)) {
      return Optional.empty();
    }
    int count = sinceNanos > CALM_NANOS + gapNanos ? 0 : trials.count();
    int tier = open[Math.max(0, count % (open.length + 1) - 1)];
    return free.stream()
        .filter(candidate -> candidate.tier() == tier)
        .min(Comparator.comparingLong(candidate -> candidate.penalty().atNanos()))
        .map(it -> new ParentStep.Try(it.node(), replaced, count + 1));
  }

  /**
   * Whether no parent delivers, and another might. While one is rooted it is the origins that have
   * paused, so the child looks only now and then, in case that parent is mistaken.
   */
  private boolean isStarving() {
    if (is.rooted()) {
      long sinceNanos = is.now() - Math.max(is.newsNanos(), is.trials().lastNanos());
      return sinceNanos > (long) (habits.rootedWait().toNanos() * is.trials().luck());
    }
    return is.connected().isEmpty() || !isFed();
  }

  private boolean isFed() {
    return is.now() - is.newsNanos() <= Parent.SILENT_NANOS;
  }

  /** Those above the primary's, or the first if it holds no standby. A silent one may be slow. */
  private int tiersWorthTrying() {
    if (primary != null && primary.is(FULL)) {
      return Integer.MAX_VALUE;
    }
    long usual = count(it -> it.tier() == 0 && (it.isPromising() || it.is(SILENT)));
    return primary == null || (isFallback(primary) && usual >= 2)
        ? 0
        : Math.max(primary.tier(), usual < 2 ? 1 : 0);
  }

  private @Nullable Node leastUseful() {
    return is.connected().stream()
        .filter(parent -> !parent.equals(primary))
        .filter(parent -> parent.hasAnswered() || parent.ageNanos() > HANDSHAKE_NANOS)
        .min(
            Comparator.comparing(Contact::isPromising)
                .thenComparing(this::isFallback)
                .thenComparing(parent -> parent.is(SILENT))
                .thenComparingLong(parent -> -parent.ageNanos()))
        .map(Contact::node)
        .orElse(null);
  }

  /**
   * A further resort is let go once a nearer one delivers. A spare stays until all is calm, and so
   * does a subscriber's origin, as relays that are back may crash again. One that is only behind
   * stays too: a poll costs far less than dialling it again.
   */
  private Optional<ParentStep> release() {
    Contact current = primary;
    if (current == null || !current.is(SOUND) || !isFed()) {
      return Optional.empty();
    }
    boolean calm = count(it -> it.isPromising() && it.soundNanos() < CALM_NANOS) == 0;
    return first(it ->
            (it.tier() > current.tier() && (calm || !hasStoodInFor(it, current)))
                ? !it.ahead()
                : calm && it.is(SOUND) && !it.equals(current) && !wanted.contains(it.node()))
        .map(parent -> new ParentStep.Release(parent.node()));
  }

  /** Whether the one is an origin that was there through an outage of the other. */
  private boolean hasStoodInFor(Contact origin, Contact relay) {
    return isFallback(origin)
        && origin.hasAnswered()
        && origin.ageNanos() - relay.ageNanos() > OUTAGE_NANOS;
  }

  private boolean isFallback(Contact parent) {
    return habits.oneOfMany() && parent.candidate().isFallback();
  }

  private boolean mayDial(Candidate candidate) {
    return candidate.penalty().isOver(is.now(), inNeed);
  }

  private boolean isFirstChoice(Contact parent) {
    return !wanted.isEmpty() && wanted.getFirst().equals(parent.node());
  }

  /** The best sound parent, other than the primary, that passes. A rooted one comes first. */
  private Optional<Contact> standIn(Predicate<Contact> test) {
    Predicate<Contact> able = it -> it.is(SOUND) && !it.equals(primary) && test.test(it);
    return first(able.and(Contact::rooted)).or(() -> first(able));
  }

  private Optional<Contact> first(Predicate<Contact> test) {
    return is.connected().stream().filter(test).findFirst();
  }

  private long count(Predicate<Contact> test) {
    return is.connected().stream().filter(test).count();
  }
}
