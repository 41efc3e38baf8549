package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Features;
import io.tidemark.core.Majority;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.tree.Situation.Candidate;
import io.tidemark.stream.tree.Situation.Contact;
import io.tidemark.stream.tree.Situation.Trials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's candidates, their penalties and its connections to them. It decides nothing. */
final class ParentSet {
  private static final Logger LOG = LoggerFactory.getLogger(ParentSet.class);
  private static final long PROVEN_NANOS = Duration.ofSeconds(10).toNanos();

  /** A new node's handshakes get this long before it counts as starving. */
  private static final long FIRST_NEWS_NANOS = Duration.ofSeconds(1).toNanos();

  /** Only one dial in this time counts as the one that a subscriber cannot do without. */
  private static final long URGE_EVERY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long FALL_BACK_NANOS = Duration.ofSeconds(8).toNanos();

  private final Env env;
  private final Up.Hello hello;
  private final Live live;
  private final Parent.Owner owner;

  /** In order of rank. */
  private final Map<Node, Candidate> candidates = new LinkedHashMap<>();

  /** Replaced at each change, so that it can be walked while connections close. */
  private List<Parent> connected = List.of();

  /** By the parent's role, so that a dial to a dead relay does not cost an origin's its turn. */
  private final Map<Role, Long> urgedNanos = new EnumMap<>(Role.class);

  private final Lifeline lifeline;

  /** The origin that a subscriber would turn to first; null if it is to hold no link to one. */
  private @Nullable Node firstFallback;

  private int majority;
  private long firstNewsNanos;
  private Trials trials;
  private @Nullable Parent primary;
  private volatile @Nullable String upstream;

  ParentSet(Env env, Up.Hello hello, Live live, Parent.Owner owner) {
    this.env = env;
    this.hello = hello;
    this.live = live;
    this.owner = owner;
    this.lifeline = new Lifeline(env);
    this.trials = Trials.none(luck());
  }

  /** Takes the candidates from this catalog from now on. */
  void tree(Catalog catalog) {
    if (candidates.isEmpty()) {
      firstNewsNanos = env.clock().nanos() + FIRST_NEWS_NANOS;
    }
    Map<Node, Candidate> before = Map.copyOf(candidates);
    candidates.clear();
    List<List<Node>> tiers =
        Candidates.of(hello.node(), catalog).withLastResort(hello.node(), catalog).tiers();
    for (int tier = 0; tier < tiers.size(); tier++) {
      for (Node node : tiers.get(tier)) {
        Candidate known = before.get(node);
        Penalty penalty = known == null ? Penalty.NONE : known.penalty();
        candidates.put(node, new Candidate(node, tier, candidates.size(), penalty));
      }
    }
    majority = Majority.of(catalog.nodes(Role.ORIGIN).size());
    // An origin of an earlier release would take any number, and then refuse its relays.
    boolean holds =
        hello.node().role() == Role.SUBSCRIBER && catalog.features().contains(Features.RELEASE_5);
    firstFallback =
        candidates.values().stream()
            .filter(it -> holds && it.isFallback())
            .map(Candidate::node)
            .findFirst()
            .orElse(null);
  }

  /** Closes every connection, and has no candidates until it is given a tree again. */
  void disconnect() {
    connected.forEach(this::close);
    candidates.clear();
    firstFallback = null;
    lifeline.close();
  }

  List<Parent> all() {
    return connected;
  }

  Parent connection(Node node) {
    return connected.stream().filter(parent -> parent.node.equals(node)).findAny().orElseThrow();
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

  /**
   * Whether this node would hear of anything that the origins save. One origin with no recent tick
   * may be cut off from the others, but nothing is saved without a member of every majority.
   */
  boolean isRooted() {
    long now = env.clock().nanos();
    boolean heard = false;
    int origins = 0;
    for (Parent parent : connected) {
      boolean isOrigin = parent.node.role() == Role.ORIGIN;
      if (parent.isRooted() && !parent.isSilent(now)) {
        if (!isOrigin || parent.isFull() || now - live.newestTickNanos() < Parent.LAGGING_NANOS) {
          return true;
        }
        heard = true;
      }
      // One that is silent counts until it is dropped, as origins under strain often are.
      origins += isOrigin && parent.isRooted() ? 1 : 0;
    }
    return heard && origins >= majority;
  }

  /**
   * Whether this is a subscriber that has just lost its relays and is calling on an origin.
   * Thousands do so together, and must not also each ask the directory.
   */
  boolean isFallingBack() {
    return hello.node().role() == Role.SUBSCRIBER
        && env.clock().nanos() - live.newestTickNanos() < FALL_BACK_NANOS
        && connected.stream().anyMatch(parent -> parent.node.role() == Role.ORIGIN);
  }

  /** Whether it is level with relays that are cut off, and has tried every origin in vain. */
  boolean hasAllInReach() {
    long now = env.clock().nanos();
    if (primary == null || primary.isRooted() || primary.isSilent(now)) {
      return false;
    }
    var untried = new HashSet<>(candidates.keySet());
    untried.removeIf(node -> node.role() != Role.ORIGIN || hasFailed(node));
    for (Parent parent : connected) {
      if (parent.isSilent(now)) {
        untried.remove(parent.node);
      } else if (parent.hasAnswered()
          ? parent.isRooted() || parent.head() > live.head()
          : !hasFailed(parent.node)) {
        return false;
      }
    }
    return untried.isEmpty();
  }

  private boolean hasFailed(Node node) {
    Candidate known = candidates.get(node);
    return known == null || known.penalty().count() > 0;
  }

  /** How things stand. Leads count up to {@code readNanos}, when all input had been read. */
  Situation situation(long headNanos, long readNanos, Duration patience) {
    long now = env.clock().nanos();
    var contacts = new ArrayList<Contact>();
    Contact ofPrimary = null;
    for (Parent parent : connected) {
      Candidate candidate = candidates.get(parent.node);
      Contact contact =
          parent.contact(
              candidate != null
                  ? candidate
                  : new Candidate(parent.node, candidates.size(), Integer.MAX_VALUE, Penalty.NONE),
              primary != null && parent.lead.isOverdue(primary, live, patience, readNanos),
              now);
      contacts.add(contact);
      ofPrimary = isPrimary(parent) ? contact : ofPrimary;
    }
    contacts.sort(Comparator.comparingInt(contact -> contact.candidate().rank()));
    var others = new ArrayList<>(candidates.values());
    others.removeIf(it -> contacts.stream().anyMatch(c -> c.candidate().rank() == it.rank()));
    long newsNanos = Math.max(firstNewsNanos, Math.max(headNanos, live.newestTickNanos()));
    return new Situation(
        contacts, others, ofPrimary, newsNanos, live.newestTickNanos(), isRooted(), trials, now);
  }

  void dial(Node node) {
    var more = new ArrayList<>(connected);
    boolean inCrowd = hello.node().role() == Role.SUBSCRIBER && node.role() == Role.ORIGIN;
    Catalog held = inCrowd ? live.catalog() : null;
    more.add(
        new Parent(env, hello, held, node, receiver -> connect(node, receiver), owner, luck()));
    connected = List.copyOf(more);
  }

  private Link connect(Node node, Link.Receiver receiver) {
    Link ready = lifeline.take(node, receiver);
    return ready != null
        ? ready
        : env.network().connect(node.address(), Plane.STREAM, priority(node), receiver);
  }

  /** Keeps the {@link Lifeline}, unless that origin is among the parents anyway. */
  void reviewLifeline(long now) {
    Node origin = firstFallback;
    for (Parent parent : connected) {
      origin = parent.node.equals(origin) ? null : origin;
    }
    lifeline.review(origin, now);
  }

  /** In a crowd every subscriber is to get one parent before any gets a second. */
  private Priority priority(Node parent) {
    long now = env.clock().nanos();
    boolean fed =
        parent.role() == Role.ORIGIN
            ? isRooted()
            : primary != null && primary.isFeeding() && primary.quietNanos(now) < URGE_EVERY_NANOS;
    if (hello.node().role() != Role.SUBSCRIBER) {
      return Priority.SERVER;
    } else if (fed || now - urgedNanos.getOrDefault(parent.role(), Live.NEVER) < URGE_EVERY_NANOS) {
      return Priority.SPARE;
    }
    urgedNanos.put(parent.role(), now);
    return Priority.USUAL;
  }

  void countTrial(int count) {
    trials = new Trials(count, env.clock().nanos(), luck());
  }

  void drop(Parent parent, String reason, Duration retryAfter) {
    if (penalise(parent.node, retryAfter) == 1 || isPrimary(parent)) {
      LOG.info(
          "dropped {} {} at position {}: {}",
          isPrimary(parent) ? "primary" : "parent",
          parent.node.name(),
          live.head(),
          reason);
    }
    close(parent);
  }

  /** Returns how many times in a row that makes. */
  int penalise(Node node, Duration asked) {
    Candidate known = candidates.get(node);
    if (known == null) {
      return 1;
    }
    Penalty penalty = known.penalty().doubled(asked, luck(), env.clock().nanos());
    candidates.put(node, known.with(penalty));
    return penalty.count();
  }

  /** Forgets the failures of parents that have proved themselves. */
  void forgive(long now) {
    for (Parent parent : connected) {
      if (parent.soundNanos(now) > PROVEN_NANOS) {
        candidates.computeIfPresent(parent.node, (_, known) -> known.with(Penalty.NONE));
      }
    }
  }

  void close(Parent parent) {
    if (isPrimary(parent) && parent.isMidFrame()) {
      // No news came while the large batch did, and that was no stall.
      firstNewsNanos = env.clock().nanos() + FIRST_NEWS_NANOS;
    }
    parent.close();
    connected = connected.stream().filter(other -> !other.equals(parent)).toList();
    if (isPrimary(parent)) {
      primary = null;
      upstream = null;
      env.loop().execute(live::changed);
    }
  }

  private double luck() {
    return 0.5 + env.random().nextDouble();
  }
}
