package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node connected to a primary and two standbys, and moves it when they fail.
 *
 * <p>Two things go on. Failover is at once and opens no connection: a standby takes over when the
 * primary closes, or when it has been ahead for a moment. Behind that, a periodic review connects
 * to the parents that the node should have, and moves it back to them at a random time.
 *
 * <p>What troubles one child often troubles all, and a handshake costs a parent as much as hundreds
 * of frames. So a connection is kept while it may be of use, and a child that has its fill of them
 * waits for their answers.
 */
final class Parents implements Parent.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Parents.class);
  private static final int MOST_CONNECTIONS = 6;
  private static final int MOST_ASKED = 2;
  private static final long LAGGING_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration LAGGARD_WAIT = Duration.ofSeconds(20);
  private static final long UNANSWERED_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long PROVEN_NANOS = Duration.ofSeconds(5).toNanos();

  private final Env env;
  private final Node self;
  private final Live live;
  private final Intake intake;
  private final Runnable onNewPrimary;
  private final Patience patience;
  private final Shunned shunned;
  private final Scouting scouting;
  private final Return homing;
  private final Hedge hedge;
  private final Watch watch;
  private final long deadNanos;
  private final Map<Node, Parent> connected = new LinkedHashMap<>();
  private final Map<Node, Lead> leads = new HashMap<>();

  private Candidates candidates = Candidates.NONE;
  private int majority;
  private @Nullable Parent primary;
  private @Nullable Node wantedPrimary;
  private List<Node> wantedStandbys = List.of();
  private @Nullable Node scout;
  private volatile @Nullable String upstream;

  private long reviewedNanos;

  Parents(
      Env env,
      Node self,
      Live live,
      Intake intake,
      Runnable onNewPrimary,
      StreamSettings settings) {
    this.env = env;
    this.self = self;
    this.live = live;
    this.intake = intake;
    this.onNewPrimary = onNewPrimary;
    this.patience = new Patience(live, settings.patience());
    this.shunned = new Shunned(env);
    this.homing = new Return(env);
    this.hedge = new Hedge(env, live, this::primary, this::askable, settings.patience());
    this.watch = new Watch(live);
    this.scouting = new Scouting(env, self.role());
    this.deadNanos = Duration.ofSeconds(self.role() == Role.RELAY ? 2 : 5).toNanos();
  }

  /** Takes the candidates from this catalog from now on. */
  void tree(Catalog catalog) {
    candidates = Candidates.of(self, catalog);
    majority = catalog.nodes(Role.ORIGIN).size() / 2 + 1;
    shunned.keepOnly(catalog.nodes());
  }

  @Nullable Parent primary() {
    return primary;
  }

  /** Safe on any thread. */
  @Nullable String upstream() {
    return upstream;
  }

  /**
   * Whether this node would hear of anything that the origins save. One origin with no recent tick
   * may be cut off from the others, but nothing is saved without a member of every majority.
   */
  boolean isRooted() {
    long now = env.clock().nanos();
    boolean heard = false;
    int origins = 0;
    for (Parent parent : connected.values()) {
      boolean isOrigin = parent.node.role() == Role.ORIGIN;
      if (parent.isRooted() && !parent.isSilent(now)) {
        if (!isOrigin || now - live.newestTickNanos() < LAGGING_NANOS) {
          return true;
        }
        heard = true;
      }
      // One that is silent counts until it is dropped, as origins under strain often are.
      origins += isOrigin && parent.isRooted() ? 1 : 0;
    }
    return heard && origins >= majority;
  }

  /** The parents that answer, the primary first. */
  List<Node> sources() {
    return connected.values().stream()
        .filter(Parent::hasAnswered)
        .sorted(Comparator.comparing(parent -> !isPrimary(parent)))
        .map(parent -> parent.node)
        .toList();
  }

  /** Closes every connection, and opens none until it is given a tree again. */
  void disconnect() {
    List.copyOf(connected.values()).forEach(this::close);
    candidates = Candidates.NONE;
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
    for (Parent parent : List.copyOf(connected.values())) {
      if (stoodStill) {
        parent.excuse(now);
      }
      inspect(parent, pollsDue, now);
    }
    replan(now);
  }

  @Override
  public void onFrame(Parent parent, Down.Frame frame) {
    long before = live.head();
    if (!intake.take(parent, frame, isPrimary(parent))) {
      // Unless this node gave up its own log for the parent's, which closed every connection.
      if (!parent.isClosed()) {
        onLost(parent, "it follows another history of the log", Duration.ZERO);
      }
      return;
    }
    parent.lagNanos = live.newestTickNanos() - parent.tickNanos();
    if (isPrimary(parent) && !frame.batches().isEmpty()) {
      hedge.onPrimaryBatches(frame.sentNanos());
    }
    if (live.head() > before) {
      hedge.restart();
    } else if (frame.head() > before || parent.isNew()) {
      hedge.start();
    }
    if (isPrimary(parent) || parent.isClosed()) {
      return;
    }
    long now = env.clock().nanos();
    Parent current = primary;
    if (isLagging(parent)) {
      leads.remove(parent.node);
    } else if (parent.node.equals(wantedPrimary)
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
    boolean wasPrimary = isPrimary(parent);
    drop(parent, reason, retryAfter);
    long now = env.clock().nanos();
    if (wasPrimary) {
      promoteAny(now, "the primary was lost");
    }
    replan(now);
  }

  private boolean isOvertaken(Parent standby, long byNanos) {
    Lead lead = leads.get(standby.node);
    return lead != null
        && lead.nanos(primary, live, byNanos) >= patience.nanos(primary, env.clock().nanos());
  }

  private void followIfAhead(Parent standby, long byNanos) {
    if (standby.isClosed() || !isOvertaken(standby, byNanos)) {
      return;
    }
    Parent former = primary;
    patience.onSwitch(env.clock().nanos());
    promote(standby, "it is ahead");
    if (former != null) {
      former.timesOvertaken++;
      if (former.isMidFrame()) {
        // The rest would share the link with the new primary's copy.
        drop(former, "it was overtaken in a large frame", Duration.ZERO);
      }
    }
  }

  /** The parents to ask for late batches, the furthest first. */
  private List<Parent> askable() {
    long now = env.clock().nanos();
    return connected.values().stream()
        .filter(parent -> !isPrimary(parent) && isSound(parent, now))
        .sorted(Comparator.comparingLong(Parent::head).reversed())
        .limit(MOST_ASKED)
        .toList();
  }

  private void inspect(Parent parent, boolean pollsDue, long now) {
    if (parent.quietNanos(now) > (parent.hasAnswered() ? deadNanos : UNANSWERED_NANOS)) {
      drop(parent, "it went silent", Duration.ZERO);
      return;
    }
    if (isPrimary(parent)) {
      parent.pingIfDue(now);
    } else if (pollsDue || parent.node.equals(wantedPrimary)) {
      // The first choice is polled every time, as the child returns to it on a frame from it.
      parent.poll(now);
    }
    if (parent.ageNanos(now) > PROVEN_NANOS && isSound(parent, now)) {
      shunned.forgive(parent.node);
    }
  }

  private void replan(long now) {
    if (primary == null) {
      promoteAny(now, "it answered");
    }
    boolean rooted = isRooted();
    // A relay has children to think of, and is one of few, so it always retries soon.
    boolean inNeed = self.role() == Role.RELAY ? !rooted || connected.size() < 2 : primary == null;
    boolean hasRoom = connected.size() < MOST_CONNECTIONS || expendable(now, false) != null;
    Predicate<Node> willDo =
        node -> {
          Parent parent = connected.get(node);
          return parent == null
              ? hasRoom && !shunned.has(node, now, inNeed)
              : !parent.isSilent(now) && (!parent.hasAnswered() || isSound(parent, now));
        };
    Node first = candidates.primary(willDo);

    wantedPrimary = first;
    wantedStandbys = first == null ? List.of() : candidates.standbys(first, willDo);
    dial(first, false);
    wantedStandbys.forEach(node -> dial(node, false));
    scout(now, rooted, inNeed);
    planReturn(connected.get(first), now);
    closeSpares(now);
  }

  private void scout(long now, boolean rooted, boolean inNeed) {
    if (primary == null
        || !scouting.isCalledFor(
            Math.max(live.newestTickNanos(), intake.headNanos()), rooted, now)) {
      scout = null;
      return;
    }
    Node next =
        scouting.next(
            candidates,
            node -> !connected.containsKey(node) && !shunned.has(node, now, inNeed),
            now);
    if (next != null) {
      scout = next;
      dial(next, true);
    }
  }

  private void planReturn(@Nullable Parent first, long now) {
    Parent current = primary;
    if (current == null || first == null || current.equals(first) || !isSound(first, now)) {
      homing.cancel();
      return;
    }
    boolean hurry =
        current.isDraining() || current.isSilent(now) || !candidates.usual().contains(current.node);
    if (hurry
        || Math.max(first.tickAgeNanos(), now - live.newestTickNanos()) < Parent.SILENT_NANOS) {
      homing.plan(first, hurry, now);
    } else {
      homing.cancel();
    }
  }

  /**
   * Trouble tends to come back, so a spare stays until it has not been needed for a while. A last
   * resort has few places, and is let go at once.
   */
  private void closeSpares(long now) {
    for (Parent parent : List.copyOf(connected.values())) {
      if (!isSpare(parent)) {
        parent.neededNanos = now;
      } else if (isSound(parent, now)
          && (now - parent.neededNanos > Scouting.CALM_NANOS
              || (isSound(primary, now) && !candidates.usual().contains(parent.node)))) {
        close(parent);
      }
    }
  }

  private void dial(@Nullable Node node, boolean isScout) {
    if (node == null || connected.containsKey(node)) {
      return;
    }
    if (connected.size() == MOST_CONNECTIONS) {
      long now = env.clock().nanos();
      Parent spare = expendable(now, isScout);
      if (spare == null) {
        return;
      } else if (isSound(spare, now)) {
        close(spare);
      } else {
        drop(spare, "it is silent or behind", isLagging(spare) ? LAGGARD_WAIT : Duration.ZERO);
      }
    }
    connected.put(node, new Parent(env, self, node, this));
  }

  /**
   * The spare to give up for a new connection. One that is level is as good as any, and one that is
   * silent may be only slow, so those make way for nothing but a scout, whose dials are paced.
   */
  private @Nullable Parent expendable(long now, boolean forScout) {
    return connected.values().stream()
        .filter(this::isSpare)
        .filter(parent ->
            isLagging(parent) || (forScout && (parent.hasAnswered() || parent.isSilent(now))))
        .max(Comparator.comparing(parent -> !isSound(parent, now)))
        .orElse(null);
  }

  private void promoteAny(long now, String reason) {
    connected.values().stream()
        .filter(parent -> parent.hasAnswered() && !parent.isSilent(now))
        .max(
            Comparator.comparing((Parent parent) -> isSound(parent, now))
                .thenComparing(Parent::isRooted)
                .thenComparing(parent -> parent.node.equals(wantedPrimary)))
        .ifPresent(parent -> promote(parent, reason));
  }

  private void promote(Parent parent, String reason) {
    Parent former = primary;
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
    primary = parent;
    upstream = parent.node.name();
    homing.cancel();
    leads.clear();
    onNewPrimary.run();
  }

  private void drop(Parent parent, String reason, Duration retryAfter) {
    if (shunned.fail(parent.node, retryAfter) == 1 || isPrimary(parent)) {
      LOG.info(
          "dropped {} {} at position {}: {}",
          isPrimary(parent) ? "primary" : "parent",
          parent.node.name(),
          live.head(),
          reason);
    }
    close(parent);
  }

  private void close(Parent parent) {
    parent.close();
    connected.remove(parent.node);
    leads.remove(parent.node);
    if (isPrimary(parent)) {
      primary = null;
      upstream = null;
      env.loop().execute(live::changed);
    }
  }

  private boolean isPrimary(Parent parent) {
    return parent.equals(primary);
  }

  private boolean isSpare(Parent parent) {
    Node node = parent.node;
    return !isPrimary(parent)
        && !node.equals(wantedPrimary)
        && !wantedStandbys.contains(node)
        && !node.equals(scout);
  }

  private boolean isLagging(Parent parent) {
    return parent.lagNanos > LAGGING_NANOS;
  }

  private boolean isSound(@Nullable Parent parent, long now) {
    return parent != null
        && parent.hasAnswered()
        && !parent.isSilent(now)
        && !parent.isDraining()
        && !isLagging(parent);
  }
}
