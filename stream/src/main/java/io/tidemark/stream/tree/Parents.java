package io.tidemark.stream.tree;

import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Assembly;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes what a node's parents send, keeps in touch with them, and does as the {@link ParentChoice}
 * says.
 */
final class Parents implements Parent.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Parents.class);
  private static final int MAX_ASKED = 2;
  private static final Duration OVERTAKEN_WAIT = Duration.ofSeconds(5);
  private static final long SETTLE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long SETTLED_GAP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long IDLE_GAP_NANOS = Duration.ofSeconds(15).toNanos();

  private final Env env;
  private final Node self;
  private final Live live;
  private final FrameIntake intake;
  private final Runnable onNewPrimary;
  private final Consumer<Assembly> onUnfinished;
  private final Habits habits;
  private final Duration patience;
  private final ParentSet roster;
  private final Hedge hedge;
  private final StandbyPolling watch;
  private final StandInIntake standIns;
  private final Runnable lookForSilence = this::lookForSilence;

  /** The last time at which all waiting input had been read, or was about to be. */
  private long readNanos;

  private IntSupplier askedMillis;
  private BooleanSupplier lacksLog = () -> false;
  private boolean awaitingSilence;
  private long nextLeadNanos;
  private long chosenNanos = Live.NEVER;

  /** When a parent was last dialled, followed or lost. */
  private long changedNanos = Live.NEVER;

  Parents(
      Env env,
      Node self,
      Live live,
      FrameIntake intake,
      Runnable onNewPrimary,
      Consumer<Assembly> onUnfinished,
      StreamSettings settings) {
    this.env = env;
    this.self = self;
    this.live = live;
    this.intake = intake;
    this.onNewPrimary = onNewPrimary;
    this.onUnfinished = onUnfinished;
    this.habits = Habits.of(self.role());
    this.patience = settings.patience();
    this.askedMillis = () -> (int) settings.askedInterval().toMillis();
    var hello = new Up.Hello(self, (int) settings.frameInterval().toMillis(), live.selection());
    this.roster = new ParentSet(env, hello, live, this);
    this.hedge = new Hedge(env, live, roster::primary, this::askable, settings);
    this.standIns = new StandInIntake(env, live, intake, roster::primary);
    this.watch = new StandbyPolling(live);
    this.readNanos = env.clock().nanos();
    this.nextLeadNanos = readNanos;
  }

  ParentSet roster() {
    return roster;
  }

  /** Sets what it asks of the parents that it follows: see {@link Up.Pace}. */
  void paceBy(IntSupplier intervalMillis) {
    askedMillis = intervalMillis;
  }

  void refillWhile(BooleanSupplier lacking) {
    lacksLog = lacking;
  }

  /** The parents that answer, the primary first. */
  List<Node> sources() {
    return roster.all().stream()
        .filter(Parent::hasAnswered)
        .sorted(Comparator.comparing(parent -> !roster.isPrimary(parent)))
        .map(parent -> parent.node)
        .toList();
  }

  /** Called a few times a second, once the waiting input has been read. */
  void review() {
    long now = env.clock().nanos();
    readNanos = now;
    Parent primary = roster.primary();
    boolean idle = env.loop().isIdle();
    boolean pollsDue =
        primary == null
            ? watch.takeTurn(0, 1, idle, now)
            : watch.takeTurn(primary.intervalNanos(), primary.luck, idle, now);
    for (Parent parent : roster.all()) {
      if (parent.isFeeding()) {
        parent.pingIfDue(now);
        parent.pace(askedMillis.getAsInt());
      } else if (takesCopyFrom(parent)) {
        parent.follow(live.head(), false, now);
      } else if (pollsDue) {
        parent.poll(now);
      }
    }
    standIns.review();
    roster.reviewLifeline(now);
    if (!isSettled(now) || now - chosenNanos >= (idle ? IDLE_GAP_NANOS : SETTLED_GAP_NANOS)) {
      roster.forgive(now);
      choose();
    }
  }

  /** Looks again when the primary will have been silent for too long, unless it speaks. */
  private void awaitSilence(Parent primary, long now) {
    long leftNanos = StandbyLead.longestSilenceNanos(primary, patience) - primary.quietNanos(now);
    awaitingSilence = leftNanos > 0;
    if (awaitingSilence) {
      env.loop().schedule(Duration.ofNanos(leftNanos), lookForSilence);
    } else if (!primary.isOverloaded()) {
      // Those of an overloaded one would poll after every round, at the cost of four more rounds.
      env.loop().afterInput(this::pollIfSilent);
    }
  }

  private void lookForSilence() {
    long now = env.clock().nanos();
    Parent primary = roster.primary();
    awaitingSilence = false;
    if (primary != null && primary.isFeeding()) {
      awaitSilence(primary, now);
    }
    if (primary == null || watch.ticksAreOld(primary.intervalNanos(), now)) {
      env.loop().stir();
    }
  }

  private void pollIfSilent() {
    long now = env.clock().nanos();
    if (!awaitingSilence) {
      env.loop().stir();
      roster.all().stream()
          .filter(parent -> !parent.isFeeding())
          .forEach(parent -> parent.poll(now));
    }
  }

  /** Whether only the slow rules can apply. A choice costs a subscriber as much as a few frames. */
  private boolean isSettled(long now) {
    for (Parent parent : roster.all()) {
      if (!parent.isSound(now)) {
        return false;
      }
    }
    return now - changedNanos > SETTLE_NANOS && now - live.newestTickNanos() < Parent.SILENT_NANOS;
  }

  /** Acts until the choice has nothing more to ask. */
  void choose() {
    chosenNanos = env.clock().nanos();
    Optional<ParentStep> next;
    do {
      next =
          ParentChoice.next(roster.situation(intake.headNanos(), readNanos, patience), habits)
              .filter(this::isPossible);
      next.ifPresent(this::act);
    } while (next.isPresent());
  }

  @Override
  public long head() {
    return live.head();
  }

  @Override
  public void onFrame(Parent parent, Down.Frame frame) {
    if (isTooNew(parent)) {
      return;
    }
    long before = live.head();
    boolean fromPrimary = roster.isPrimary(parent);
    if (!intake.take(parent, frame, fromPrimary)) {
      // Unless this node gave up its own log for the parent's, which closed every connection.
      if (!parent.isClosed()) {
        onLost(parent, "it follows another history of the log", Duration.ZERO);
      }
      return;
    }
    if (hasServedOutOfOrder(parent)) {
      onLost(parent, "it ranks below this relay, and has nothing more for it", Duration.ZERO);
      return;
    }
    long now = env.clock().nanos();
    parent.compare(live, now);
    if (!habits.takesEveryCopy()) {
      hedge.onFrame(parent, frame, before);
    }
    Parent primary = roster.primary();
    if (!fromPrimary) {
      parent.lead.onFrame(parent, primary, live, now);
    } else if (parent.isFull()) {
      standIns.onHead(parent);
    } else if (!awaitingSilence) {
      awaitSilence(parent, now);
    }
    if (primary == null) {
      choose();
    } else if (now >= nextLeadNanos && isOvertaken(primary, now)) {
      // A lead that the choice will not act on must not cost a choice for every frame.
      nextLeadNanos = now + patience.toNanos() / 2;
      // What the primary owes may be waiting to be read, if this node stood still.
      env.loop()
          .afterInput(() -> {
            readNanos = Math.max(readNanos, now);
            choose();
          });
    }
  }

  @Override
  public void onJump(Parent parent, Down.Jump jump) {
    if (isTooNew(parent)) {
      return;
    }
    if (parent.isFollowed() && !roster.isPrimary(parent) && jump.position() > live.head()) {
      // A slow link to a spare must not tear a gap in what the primary is delivering.
      onLost(parent, "it skipped ahead", Duration.ZERO);
    } else {
      intake.jump(parent, jump);
      standIns.onJump();
    }
  }

  @Override
  public void onVoucher(Parent parent, Down.Voucher voucher) {
    standIns.onVoucher(parent, voucher);
  }

  @Override
  public void onLost(Parent parent, String reason, Duration retryAfter) {
    noteChange();
    roster.drop(parent, reason, retryAfter);
    choose();
  }

  @Override
  public void onUnfinished(Assembly assembly) {
    if (assembly.after() >= live.head()) {
      onUnfinished.accept(assembly);
    }
  }

  /** Such a link is kept only while it is of use, as the other relay may follow this one too. */
  private boolean hasServedOutOfOrder(Parent parent) {
    return !parent.isRooted()
        && parent.head() <= live.head()
        && !Candidates.mayFeed(parent.node, self)
        && Candidates.isListed(self, parent.catalog())
        && !lacksLog.getAsBoolean();
  }

  /** Such a parent is left, and afterwards kept only as a way for this node's reports. */
  private boolean isTooNew(Parent parent) {
    List<String> missing = parent.missingFeatures();
    if (!missing.isEmpty() && parent.isFollowed()) {
      onLost(parent, Features.describeMissing(missing), Duration.ZERO);
    }
    return !missing.isEmpty();
  }

  private boolean isPossible(ParentStep step) {
    return !(step instanceof ParentStep.Follow follow)
        || roster.connection(follow.node()).missingFeatures().isEmpty();
  }

  private void noteChange() {
    changedNanos = env.clock().nanos();
    env.loop().stir();
  }

  private void act(ParentStep action) {
    noteChange();
    switch (action) {
      case ParentStep.Follow follow -> promote(roster.connection(follow.node()), follow);
      case ParentStep.Dial dial -> roster.dial(dial.node());
      case ParentStep.Try trial -> {
        if (trial.replaced() != null) {
          roster.drop(roster.connection(trial.replaced()), "another is tried", Duration.ZERO);
        }
        roster.countTrial(trial.count());
        roster.dial(trial.node());
      }
      case ParentStep.Drop drop ->
          roster.drop(roster.connection(drop.node()), "it went silent", Duration.ZERO);
      case ParentStep.Release release -> roster.close(roster.connection(release.node()));
    }
  }

  private void promote(Parent parent, ParentStep.Follow why) {
    Parent former = roster.primary();
    long now = env.clock().nanos();
    parent.pace(askedMillis.getAsInt());
    parent.follow(live.head(), true, now);
    if (self.role() == Role.SUBSCRIBER && parent.node.role() == Role.ORIGIN) {
      // It may be named as a stand-in.
      live.window().lend();
    }
    // A table server has a primary for each of its parts.
    Consumer<String> log = self.role() == Role.TABLE_SERVER ? LOG::debug : LOG::info;
    log.accept(
        "primary %s -> %s at position %s: %s"
            .formatted(
                former == null ? "none" : former.node.name(),
                parent.node.name(),
                live.head(),
                why.reason()));
    roster.primary(parent);
    if (former != null) {
      demote(former, why.overtook(), now);
    }
    roster.all().forEach(Parent::onMove);
    hedge.forgetPrimary();
    if (former != null && !habits.takesEveryCopy()) {
      hedge.onMove();
    }
    onNewPrimary.run();
  }

  private void demote(Parent former, boolean overtaken, long now) {
    if (habits.takesEveryCopy()) {
      former.follow(live.head(), false, now);
    } else if (former.isMidFrame()) {
      // The rest would share the link with the new primary's copy.
      roster.drop(former, "it was left in a large frame", Duration.ZERO);
      return;
    } else {
      former.standDown(now);
    }
    if (overtaken) {
      former.onOvertaken(now);
      roster.penalise(former.node, OVERTAKEN_WAIT);
    }
  }

  /** Not until this node is level with it, or both it and the primary would send the backlog. */
  private boolean takesCopyFrom(Parent parent) {
    return habits.takesEveryCopy()
        && roster.primary() != null
        && parent.hasAnswered()
        && parent.head() <= live.head();
  }

  private boolean isOvertaken(Parent primary, long now) {
    List<Parent> parents = roster.all();
    for (int i = 0; i < parents.size(); i++) {
      if (parents.get(i).lead.isOverdue(primary, live, patience, now)) {
        return true;
      }
    }
    return false;
  }

  /** The parents to ask for late batches, the furthest first. */
  private List<Parent> askable() {
    long now = env.clock().nanos();
    return roster.all().stream()
        .filter(parent -> !parent.isFollowed() && parent.isSound(now))
        .sorted(Comparator.comparingLong(Parent::head).reversed())
        .limit(MAX_ASKED)
        .toList();
  }
}
