package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node connected to its first choice and two standbys, and to others while it needs them.
 *
 * <p>What troubles one child often troubles all, and a handshake costs a parent far more than a
 * poll. So a connection is kept while it may be of use, and a child that has its fill of them waits
 * for their answers.
 */
final class Roster {
  private static final Logger LOG = LoggerFactory.getLogger(Roster.class);
  private static final int MOST_CONNECTIONS = 6;
  private static final Duration LAGGARD_WAIT = Duration.ofSeconds(20);
  private static final long UNANSWERED_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long PROVEN_NANOS = Duration.ofSeconds(5).toNanos();

  private final Env env;
  private final Node self;
  private final Live live;
  private final Intake intake;
  private final Parent.Owner owner;
  private final Consumer<Parent> onClosed;
  private final Shunned shunned;
  private final Scouting scouting;
  private final long deadNanos;
  private final Map<Node, Parent> connected = new LinkedHashMap<>();

  private Candidates candidates = Candidates.NONE;
  private int majority;
  private @Nullable Parent primary;
  private @Nullable Node wantedPrimary;
  private List<Node> wantedStandbys = List.of();
  private @Nullable Node scout;
  private volatile @Nullable String upstream;

  Roster(
      Env env, Node self, Live live, Intake intake, Parent.Owner owner, Consumer<Parent> onClosed) {
    this.env = env;
    this.self = self;
    this.live = live;
    this.intake = intake;
    this.owner = owner;
    this.onClosed = onClosed;
    this.shunned = new Shunned(env);
    this.scouting = new Scouting(env, self.role());
    this.deadNanos = Duration.ofSeconds(self.role() == Role.RELAY ? 2 : 5).toNanos();
  }

  /** Takes the candidates from this catalog from now on. */
  void tree(Catalog catalog) {
    candidates = Candidates.of(self, catalog);
    majority = catalog.nodes(Role.ORIGIN).size() / 2 + 1;
    shunned.keepOnly(catalog.nodes());
  }

  /** Closes every connection, and opens none until it is given a tree again. */
  void disconnect() {
    List.copyOf(connected.values()).forEach(this::close);
    candidates = Candidates.NONE;
  }

  Collection<Parent> all() {
    return connected.values();
  }

  @Nullable Parent primary() {
    return primary;
  }

  void primary(Parent parent) {
    primary = parent;
    upstream = parent.node.name();
  }

  /** The primary's name. Safe on any thread. */
  @Nullable String upstream() {
    return upstream;
  }

  boolean isPrimary(Parent parent) {
    return parent.equals(primary);
  }

  /** The parent that the node would rather follow; null if none will do. */
  @Nullable Parent firstChoice() {
    return connected.get(wantedPrimary);
  }

  boolean isLastResort(Parent parent) {
    return !candidates.usual().contains(parent.node);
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
        if (!isOrigin || now - live.newestTickNanos() < Parent.LAGGING_NANOS) {
          return true;
        }
        heard = true;
      }
      // One that is silent counts until it is dropped, as origins under strain often are.
      origins += isOrigin && parent.isRooted() ? 1 : 0;
    }
    return heard && origins >= majority;
  }

  /** Drops a parent that is dead, and forgets the failures of one that has proved itself. */
  void inspect(Parent parent, long now) {
    if (parent.quietNanos(now) > (parent.hasAnswered() ? deadNanos : UNANSWERED_NANOS)) {
      drop(parent, "it went silent", Duration.ZERO);
    } else if (parent.ageNanos(now) > PROVEN_NANOS && parent.isSound(now)) {
      shunned.forgive(parent.node);
    }
  }

  /** Connects to the parents that the node should have, and lets go of those that it need not. */
  void replan(long now) {
    boolean rooted = isRooted();
    // Without a standby a node retries soon. So does a relay that is cut off, being one of few.
    boolean inNeed =
        connected.size() < 2 || (self.role() == Role.RELAY ? !rooted : primary == null);
    boolean hasRoom = connected.size() < MOST_CONNECTIONS || expendable(now, false) != null;
    Predicate<Node> free = node -> !connected.containsKey(node) && !shunned.has(node, now, inNeed);
    long turnNanos = turnNanos(free, now);
    Predicate<Node> willDo =
        node -> {
          Parent parent = connected.get(node);
          return parent == null
              ? hasRoom && free.test(node) && shunned.failedNanos(node) <= turnNanos
              : !parent.isSilent(now) && (!parent.hasAnswered() || parent.isSound(now));
        };
    Node first = candidates.primary(willDo);
    wantedPrimary = first;
    wantedStandbys = first == null ? List.of() : candidates.standbys(first, willDo);
    dial(first, false);
    wantedStandbys.forEach(node -> dial(node, false));
    scout(now, rooted, free);
    closeSpares(now);
  }

  void drop(Parent parent, String reason, Duration retryAfter) {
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

  /**
   * Candidates that failed after this time wait for their turn. A dial that gets no answer outlasts
   * the wait after it, so a node with no primary would otherwise go round its first few for ever.
   */
  private long turnNanos(Predicate<Node> free, long now) {
    if (primary != null || connected.values().stream().noneMatch(parent -> parent.isSilent(now))) {
      return Long.MAX_VALUE;
    }
    return Stream.concat(candidates.usual().stream(), candidates.lastResort().stream())
        .filter(free)
        .mapToLong(shunned::failedNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void scout(long now, boolean rooted, Predicate<Node> free) {
    if (primary == null
        || !scouting.isCalledFor(
            Math.max(live.newestTickNanos(), intake.headNanos()), rooted, now)) {
      scout = null;
      return;
    }
    Node next = scouting.next(candidates, free, now);
    if (next != null) {
      scout = next;
      dial(next, true);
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
      } else if (parent.isSound(now)
          && (now - parent.neededNanos > Scouting.CALM_NANOS
              || (primary != null && primary.isSound(now) && isLastResort(parent)))) {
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
      } else if (spare.isSound(now)) {
        close(spare);
      } else {
        drop(
            spare,
            "it is silent or behind",
            spare.isLagging() && self.role() != Role.RELAY ? LAGGARD_WAIT : Duration.ZERO);
      }
    }
    connected.put(node, new Parent(env, self, node, owner));
  }

  /**
   * The spare to give up for a new connection. One that is level is as good as any, and one that is
   * silent may be only slow, so those make way for nothing but a scout, whose dials are paced.
   */
  private @Nullable Parent expendable(long now, boolean forScout) {
    return connected.values().stream()
        .filter(this::isSpare)
        .filter(parent ->
            parent.isLagging() || (forScout && (parent.hasAnswered() || parent.isSilent(now))))
        .max(Comparator.comparing(parent -> !parent.isSound(now)))
        .orElse(null);
  }

  private void close(Parent parent) {
    parent.close();
    connected.remove(parent.node);
    onClosed.accept(parent);
    if (isPrimary(parent)) {
      primary = null;
      upstream = null;
      env.loop().execute(live::changed);
    }
  }

  private boolean isSpare(Parent parent) {
    Node node = parent.node;
    return !isPrimary(parent)
        && !node.equals(wantedPrimary)
        && !wantedStandbys.contains(node)
        && !node.equals(scout);
  }
}
