package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.io.Env;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses which of a node's connected parents it follows.
 *
 * <p>Failover is at once and opens no connection: a standby takes over when the primary closes, or
 * when it has been ahead for a moment. Later the node returns to its first choice, at a random
 * time.
 */
final class Parents implements Parent.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Parents.class);
  private static final int MOST_ASKED = 2;

  private final Env env;
  private final Live live;
  private final Intake intake;
  private final Runnable onNewPrimary;
  private final Roster roster;
  private final Patience patience;
  private final Return homing;
  private final Hedge hedge;
  private final Watch watch;
  private final Map<Node, Lead> leads = new HashMap<>();

  private long reviewedNanos;

  Parents(
      Env env,
      Node self,
      Live live,
      Intake intake,
      Runnable onNewPrimary,
      StreamSettings settings) {
    this.env = env;
    this.live = live;
    this.intake = intake;
    this.onNewPrimary = onNewPrimary;
    this.roster = new Roster(env, self, live, intake, this, closed -> leads.remove(closed.node));
    this.patience = new Patience(live, settings.patience());
    this.homing = new Return(env);
    this.hedge = new Hedge(env, live, roster::primary, this::askable, settings.patience());
    this.watch = new Watch(live);
  }

  Roster roster() {
    return roster;
  }

  /** The parents that answer, the primary first. */
  List<Node> sources() {
    return roster.all().stream()
        .filter(Parent::hasAnswered)
        .sorted(Comparator.comparing(parent -> !roster.isPrimary(parent)))
        .map(parent -> parent.node)
        .toList();
  }

  /**
   * Drops parents that are dead, connects to those it wants, and moves if it is time. One that is
   * only behind stays: a poll a second costs far less than the handshakes of dialling it again.
   */
  void review() {
    long now = env.clock().nanos();
    boolean stoodStill = now - reviewedNanos > Parent.SILENT_NANOS;
    reviewedNanos = now;
    boolean pollsDue = watch.takeTurn(now);
    for (Parent parent : List.copyOf(roster.all())) {
      if (stoodStill) {
        parent.excuse(now);
      }
      roster.inspect(parent, now);
      if (!parent.isClosed()) {
        keepInTouch(parent, pollsDue, now);
      }
    }
    replan(now);
  }

  @Override
  public void onFrame(Parent parent, Down.Frame frame) {
    long before = live.head();
    if (!intake.take(parent, frame, roster.isPrimary(parent))) {
      // Unless this node gave up its own log for the parent's, which closed every connection.
      if (!parent.isClosed()) {
        onLost(parent, "it follows another history of the log", Duration.ZERO);
      }
      return;
    }
    parent.lagNanos = live.newestTickNanos() - parent.tickNanos();
    if (roster.isPrimary(parent) && !frame.batches().isEmpty()) {
      hedge.onPrimaryBatches(frame.sentNanos());
    }
    if (live.head() > before) {
      hedge.restart();
    } else if (frame.head() > before || parent.isNew()) {
      hedge.start();
    }
    if (roster.isPrimary(parent) || parent.isClosed()) {
      return;
    }
    long now = env.clock().nanos();
    Parent current = roster.primary();
    if (parent.isLagging()) {
      leads.remove(parent.node);
    } else if (parent.equals(roster.firstChoice())
        && (current == null || homing.isDue(parent, live.head(), now))) {
      promote(parent, "it is the first choice");
    } else {
      Lead lead = leads.computeIfAbsent(parent.node, _ -> new Lead());
      lead.onFrame(parent, current, live, now);
      if (isOvertaken(parent, now)) {
        // What the primary owes may be waiting to be read, if this node stood still.
        env.loop().afterInput(() -> followIfAhead(parent, now));
      }
    }
  }

  @Override
  public void onJump(Parent parent, Down.Jump jump) {
    intake.jump(jump);
  }

  @Override
  public void onLost(Parent parent, String reason, Duration retryAfter) {
    boolean wasPrimary = roster.isPrimary(parent);
    roster.drop(parent, reason, retryAfter);
    long now = env.clock().nanos();
    if (wasPrimary) {
      promoteAny(now, "the primary was lost");
    }
    replan(now);
  }

  private boolean isOvertaken(Parent standby, long byNanos) {
    Lead lead = leads.get(standby.node);
    return lead != null
        && lead.nanos(roster.primary(), live, byNanos)
            >= patience.nanos(roster.primary(), env.clock().nanos());
  }

  private void followIfAhead(Parent standby, long byNanos) {
    if (standby.isClosed() || !isOvertaken(standby, byNanos)) {
      return;
    }
    Parent former = roster.primary();
    patience.onSwitch(env.clock().nanos());
    promote(standby, "it is ahead");
    if (former != null) {
      former.timesOvertaken++;
      if (former.isMidFrame()) {
        // The rest would share the link with the new primary's copy.
        roster.drop(former, "it was overtaken in a large frame", Duration.ZERO);
      }
    }
  }

  /** The parents to ask for late batches, the furthest first. */
  private List<Parent> askable() {
    long now = env.clock().nanos();
    return roster.all().stream()
        .filter(parent -> !roster.isPrimary(parent) && parent.isSound(now))
        .sorted(Comparator.comparingLong(Parent::head).reversed())
        .limit(MOST_ASKED)
        .toList();
  }

  private void keepInTouch(Parent parent, boolean pollsDue, long now) {
    if (roster.isPrimary(parent)) {
      parent.pingIfDue(now);
    } else if (pollsDue || parent.equals(roster.firstChoice())) {
      // The first choice is polled every time, as the child returns to it on a frame from it.
      parent.poll(now);
    }
  }

  private void replan(long now) {
    if (roster.primary() == null) {
      promoteAny(now, "it answered");
    }
    roster.replan(now);
    planReturn(now);
  }

  private void planReturn(long now) {
    Parent first = roster.firstChoice();
    Parent current = roster.primary();
    if (current == null || first == null || current.equals(first) || !first.isSound(now)) {
      homing.cancel();
      return;
    }
    boolean hurry = current.isDraining() || current.isSilent(now) || roster.isLastResort(current);
    if (hurry
        || Math.max(first.tickAgeNanos(), now - live.newestTickNanos()) < Parent.SILENT_NANOS) {
      homing.plan(first, hurry, now);
    } else {
      homing.cancel();
    }
  }

  private void promoteAny(long now, String reason) {
    roster.all().stream()
        .filter(parent -> parent.hasAnswered() && !parent.isSilent(now))
        .max(
            Comparator.comparing((Parent parent) -> parent.isSound(now))
                .thenComparing(Parent::isRooted)
                .thenComparing(parent -> parent.equals(roster.firstChoice())))
        .ifPresent(parent -> promote(parent, reason));
  }

  private void promote(Parent parent, String reason) {
    Parent former = roster.primary();
    long now = env.clock().nanos();
    parent.follow(live.head(), now);
    if (former != null) {
      former.standDown(now);
    }
    LOG.info(
        "primary {} -> {} at position {}: {}",
        former == null ? "none" : former.node.name(),
        parent.node.name(),
        live.head(),
        reason);
    roster.primary(parent);
    homing.cancel();
    leads.clear();
    onNewPrimary.run();
  }
}
