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
 */
final class Parents implements Parent.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Parents.class);
  private static final int MOST_CONNECTIONS = 6;
  private static final long LAGGING_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long DEAD_NANOS = Duration.ofSeconds(2).toNanos();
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
  private final Map<Node, Parent> connected = new LinkedHashMap<>();
  private final Map<Node, Lead> leads = new HashMap<>();

  private Candidates candidates = Candidates.NONE;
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
  }

  /** Takes the candidates from this catalog from now on. */
  void tree(Catalog catalog) {
    candidates = Candidates.of(self, catalog);
    shunned.keepOnly(catalog.nodes());
  }

  @Nullable Parent primary() {
    return primary;
  }

  /** Safe on any thread. */
  @Nullable String upstream() {
    return upstream;
  }

  /** Whether some parent is being heard, and is itself hearing from an origin. */
  boolean isRooted() {
    long now = env.clock().nanos();
    for (Parent parent : connected.values()) {
      if (parent.isRooted() && !parent.isSilent(now)) {
        return true;
      }
    }
    return false;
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
    } else if (leads
            .computeIfAbsent(parent.node, _ -> new Lead())
            .onFrame(parent, current, live, now)
        >= patience.nanos(current, now)) {
      patience.onSwitch(now);
      promote(parent, "it is ahead");
      if (current != null) {
        current.timesOvertaken++;
        if (current.isMidFrame()) {
          // The rest would share the link with the new primary's copy.
          drop(current, "it was overtaken in a large frame", Duration.ZERO);
        }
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

  /** The parents to ask for late batches, the furthest first. */
  private List<Parent> askable() {
    long now = env.clock().nanos();
    return connected.values().stream()
        .filter(parent -> !isPrimary(parent) && isSound(parent, now))
        .sorted(Comparator.comparingLong(Parent::head).reversed())
        .toList();
  }

  private void inspect(Parent parent, boolean pollsDue, long now) {
    if (parent.quietNanos(now) > (parent.hasAnswered() ? DEAD_NANOS : UNANSWERED_NANOS)) {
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
    Predicate<Node> willDo =
        node -> {
          Parent parent = connected.get(node);
          return parent == null
              ? !shunned.has(node, now, inNeed)
              : !parent.isSilent(now) && (!parent.hasAnswered() || isSound(parent, now));
        };
    Node first = candidates.primary(willDo);

    wantedPrimary = first;
    wantedStandbys = first == null ? List.of() : candidates.standbys(first, willDo);
    dial(first);
    wantedStandbys.forEach(this::dial);
    scout(now, rooted, inNeed);
    planReturn(connected.get(first), now);
    if (isSound(connected.get(first), now)
        && wantedStandbys.stream().allMatch(node -> isSound(connected.get(node), now))) {
      closeSpares(now);
    }
  }

  private void scout(long now, boolean rooted, boolean inNeed) {
    if (primary == null
        || !scouting.isCalledFor(
            now - Math.max(live.newestTickNanos(), intake.headNanos()), rooted)) {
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
      dial(next);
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
   * A silent parent stays until it counts as dead: closed sooner, it would be dialled again at
   * once.
   */
  private void closeSpares(long now) {
    for (Parent parent : List.copyOf(connected.values())) {
      if (isSpare(parent) && isSound(parent, now)) {
        close(parent);
      }
    }
  }

  private void dial(@Nullable Node node) {
    if (node == null || connected.containsKey(node)) {
      return;
    }
    if (connected.size() == MOST_CONNECTIONS) {
      long now = env.clock().nanos();
      Parent spare =
          connected.values().stream()
              .filter(this::isSpare)
              .max(Comparator.comparing(parent -> !isSound(parent, now)))
              .orElseThrow();
      if (isSound(spare, now)) {
        close(spare);
      } else {
        drop(spare, "it is silent or behind", Duration.ZERO);
      }
    }
    connected.put(node, new Parent(env, self, node, this));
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
