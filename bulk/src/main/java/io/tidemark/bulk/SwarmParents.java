package io.tidemark.bulk;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a swarm connected to its best sources while it wants something, and never gives up. */
final class SwarmParents {
  private static final Logger LOG = LoggerFactory.getLogger(SwarmParents.class);
  private static final Duration STUCK = Duration.ofSeconds(30);
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Duration RETRY = Duration.ofMillis(100);

  /** Past this, sources simply take turns. */
  private static final int WORST_SCORE = 4;

  /** The second is a standby, and its introductions join the swarms of two relays. */
  private static final int WANTED = 2;

  private static final int MAX = 4;

  /** A table server cannot tell which of its fellows, or which origin, wrote the chunks. */
  private static final int AT_A_SERVER = 12;

  private static final class Candidate {
    ManifestSources.Source source;
    int failures;
    long triedAt;
    long notBefore;
    long usefulAt;
    boolean idle;
    boolean excused;
    boolean dialledWhileStuck;
    @Nullable Neighbour link;
    @Nullable Asker asker;

    Candidate(ManifestSources.Source source) {
      this.source = source;
    }

    int score() {
      return Math.min(WORST_SCORE, failures + source.handicap());
    }
  }

  private final SwarmHost site;
  private final Swarm swarm;
  private final List<Node> holders = new ArrayList<>();
  private final List<Candidate> linked = new ArrayList<>();
  private Map<String, Candidate> candidates = new LinkedHashMap<>();
  private @Nullable List<Node> tree;
  private List<Node> lastResorts = List.of();
  private Groups wanted = Groups.ALL;
  private long dialAt;
  private long wantedSince = -1;
  private boolean stuck;

  /** Since this node got stuck, when a stopgap in another region first answered. */
  private @Nullable Long reopenedAt;

  private String lastFailure = "no source is known";

  SwarmParents(SwarmHost site, Swarm swarm) {
    this.site = site;
    this.swarm = swarm;
  }

  void addHolder(Node holder) {
    holders.remove(holder);
    holders.addFirst(holder);
    if (holders.size() > MAX) {
      holders.removeLast();
    }
    tree = null;
  }

  /** Lets go of every source, as nothing more is wanted. Peers stay until they are done too. */
  void release() {
    wantedSince = -1;
    for (Candidate candidate : List.copyOf(linked)) {
      Neighbour link = Objects.requireNonNull(candidate.link);
      unlink(candidate);
      candidate.failures = 0;
      if (link.kind == Neighbour.Kind.PARENT) {
        link.close("done");
      }
    }
  }

  /** Connects to another source if those at hand are too few or give nothing. */
  void maintain() {
    long now = site.now();
    refresh();
    leaveSpentServers();
    long awake = site.awakeNanos();
    reportIfStuck(awake);
    for (Candidate candidate : linked) {
      long quietNanos = awake - Math.max(candidate.usefulAt, swarm.puller.movedAt());
      if (!candidate.idle && candidate.asker != null && quietNanos > PATIENCE_NANOS) {
        candidate.idle = true;
        candidate.failures++;
      }
    }
    List<Candidate> live = linked.stream().filter(candidate -> !candidate.idle).toList();
    if (now < dialAt || !swarm.mayDial()) {
      return;
    }
    int enough =
        swarm.holdings.passesThrough()
            ? candidates.size()
            : site.self.role() == Role.TABLE_SERVER ? AT_A_SERVER : WANTED;
    Candidate next =
        live.isEmpty() ? best(now) : live.size() < enough ? standby(now) : nearOrigin(now);
    if (next != null) {
      if (linked.size() >= Math.max(enough, MAX)) {
        Candidate oldest =
            linked.stream().filter(candidate -> candidate.idle).findFirst().orElseThrow();
        Objects.requireNonNull(oldest.link).close("it has nothing");
      }
      // Many sources, each in turn and all failing, would otherwise be dialled without a pause.
      dialAt =
          next.score() < WORST_SCORE ? now : now + site.env.jitter(RETRY.multipliedBy(3)).toNanos();
      next.triedAt = now;
      next.dialledWhileStuck = stuck;
      next.link = swarm.dial(next.source.node(), next.source.kind());
      linked.add(next);
    }
  }

  /**
   * Makes room for the table servers that have the groups which are still missing. A reader at an
   * origin keeps all, as it wants one group after another.
   */
  private void leaveSpentServers() {
    wanted = site.isPlaced() ? swarm.holdings.wantedGroups() : Groups.ALL;
    for (Candidate candidate : List.copyOf(linked)) {
      if (candidate.link != null
          && (swarm.holdings.passesThrough()
              ? candidate.source.node().role() == Role.ORIGIN
              : !mayHaveMore(candidate))) {
        candidate.excused = true;
        candidate.link.close("it has none of the groups that are left");
      }
    }
  }

  void ask() {
    for (Candidate candidate : linked) {
      if (candidate.asker != null) {
        candidate.asker.ask();
      }
    }
  }

  void askForSiblings() {
    for (Candidate candidate : linked) {
      if (candidate.link != null
          && candidate.link.kind == Neighbour.Kind.PARENT
          && candidate.link.isJoined()) {
        candidate.link.send(new BulkMessage.Introduce(List.of()));
      }
    }
  }

  boolean includes(Neighbour link) {
    return find(link) != null;
  }

  /** How long a join may take. It grows with failures, as a slow link is slow at that too. */
  Duration patience(Neighbour link) {
    Candidate candidate = find(link);
    return Neighbour.JOIN.multipliedBy(
        candidate == null ? 1 : 1 + Math.min(WORST_SCORE, candidate.failures));
  }

  void onWelcome(Neighbour link) {
    Candidate candidate = find(link);
    if (candidate == null) {
      return;
    }
    if (candidate.dialledWhileStuck && isFarStopgap(candidate)) {
      if (stuck && reopenedAt == null) {
        reopenedAt = site.now();
      }
      if (!stuck || isTurnOfFirstChoices()) {
        // It is known to answer, so it is the next to be tried if they do not.
        candidate.triedAt = Long.MIN_VALUE;
        link.close("the first choices go first");
        return;
      }
    }
    candidate.usefulAt = site.awakeNanos();
    candidate.asker = new Asker(site, swarm, link);
    if (link.isWide()) {
      // They had nothing to give before, and may now have the manifest too.
      fellowOrigins().forEach(fellow -> fellow.notBefore = 0);
    }
  }

  void onRefuse(Neighbour link, BulkMessage.Refuse refusal) {
    Candidate candidate = find(link);
    if (candidate != null) {
      candidate.excused = refusal.busy();
      candidate.notBefore =
          site.now() + site.env.jitter(Duration.ofMillis(refusal.retryMillis())).toNanos();
    }
  }

  void onOffer(Neighbour link, BulkMessage.Offer offer) {
    Candidate candidate = find(link);
    if (candidate != null && candidate.asker != null) {
      candidate.asker.onOffer(offer);
      if (offer.chunks().isEmpty()) {
        candidate.usefulAt = site.awakeNanos();
      }
    }
  }

  void onBlock(Neighbour link) {
    Candidate candidate = find(link);
    if (candidate != null) {
      candidate.failures = 0;
      candidate.idle = false;
      candidate.usefulAt = site.awakeNanos();
      if (link.node.role() == Role.RELAY && !site.self.role().isRoot()) {
        leaveLastResorts(link);
      }
    }
  }

  void onClosed(Neighbour link, String reason) {
    Candidate candidate = find(link);
    if (candidate != null) {
      lastFailure = link.node.role().word() + " " + link.node.name() + ": " + reason;
      candidate.failures = Math.min(WORST_SCORE, candidate.failures + (candidate.excused ? 0 : 1));
      long pause = site.env.jitter(RETRY.multipliedBy(1L << candidate.failures)).toNanos();
      candidate.notBefore = Math.max(candidate.notBefore, site.now() + pause);
      unlink(candidate);
    }
  }

  private void reportIfStuck(long now) {
    wantedSince = wantedSince < 0 ? now : wantedSince;
    boolean was = stuck;
    stuck = now - Math.max(wantedSince, swarm.puller.movedAt()) > STUCK.toNanos();
    if (stuck && !was) {
      lastResorts = site.lastResorts.get();
      tree = null;
      reopenedAt = null;
      LOG.warn(
          "No chunk of {} for {} s, still trying ({})", swarm.id, STUCK.toSeconds(), lastFailure);
    }
  }

  private void leaveLastResorts(Neighbour relay) {
    boolean nearParent = relay.kind == Neighbour.Kind.PARENT && isNear(relay.node);
    for (Candidate candidate : List.copyOf(linked)) {
      Node node = candidate.source.node();
      if (candidate.source.handicap() >= ManifestSources.LAST_RESORT
          && (isNear(node) ? node.role().isRoot() : nearParent)) {
        Objects.requireNonNull(candidate.link).close("a relay delivers again");
      }
    }
  }

  /** Waits for a source that is merely busy, rather than going on to a worse one. */
  private @Nullable Candidate best(long now) {
    boolean mayCross = stuck || candidates.values().stream().noneMatch(this::mayBeAliveNear);
    List<Candidate> free =
        candidates.values().stream()
            .filter(candidate -> isFree(candidate) && (mayCross || isNear(candidate.source.node())))
            .filter(candidate -> !isFarStopgap(candidate) || !isTurnOfFirstChoices())
            .toList();
    int score = free.stream().mapToInt(Candidate::score).min().orElse(0);
    return free.stream()
        .filter(candidate -> candidate.score() == score && candidate.notBefore <= now)
        .min(Comparator.comparingLong(candidate -> candidate.triedAt))
        .orElse(null);
  }

  /** A first choice, which thereby also replaces any stopgap once it is back. */
  private @Nullable Candidate standby(long now) {
    return candidates.values().stream()
        .takeWhile(candidate -> candidate.source.handicap() == 0)
        .filter(candidate -> candidate.notBefore <= now && isFree(candidate))
        .min(Comparator.comparingInt(Candidate::score))
        .orElse(null);
  }

  /** An origin with only far sources must still find the one that fetches for its region. */
  private @Nullable Candidate nearOrigin(long now) {
    if (linked.size() >= MAX
        || linked.stream().anyMatch(candidate -> isNear(candidate.source.node()))) {
      return null;
    }
    return fellowOrigins()
        .filter(candidate -> candidate.notBefore <= now && isFree(candidate))
        .findFirst()
        .orElse(null);
  }

  private Stream<Candidate> fellowOrigins() {
    return site.self.role() == Role.ORIGIN
        ? candidates.values().stream()
            .filter(candidate ->
                candidate.source.node().role() == Role.ORIGIN && isNear(candidate.source.node()))
        : Stream.empty();
  }

  /** While such a parent is left, it is for that one to fetch from another region. */
  private boolean mayBeAliveNear(Candidate candidate) {
    return candidate.source.kind() == Neighbour.Kind.PARENT
        && isNear(candidate.source.node())
        && (candidate.asker != null
            || (candidate.failures == 0 && (candidate.link != null || isFree(candidate))));
  }

  /**
   * When a cut between regions heals, every relay is trying whichever source had its turn. If each
   * went on with that one, each would draw a copy of its own.
   */
  private boolean isTurnOfFirstChoices() {
    return reopenedAt != null && site.now() - reopenedAt < LaneLimits.PATIENCE.toNanos();
  }

  private boolean isFarStopgap(Candidate candidate) {
    return site.self.role() != Role.ORIGIN
        && candidate.source.handicap() > 0
        && Lanes.areUsed(site.self, candidate.source.node());
  }

  private boolean isNear(Node node) {
    return node.sameRegion(site.self);
  }

  private boolean isFree(Candidate candidate) {
    Node node = candidate.source.node();
    return candidate.link == null
        && mayHaveMore(candidate)
        && !site.isBanned(node)
        && !swarm.peers.includes(node);
  }

  /** Of chunks that pass through an origin, its fellows have only the manifest. */
  private boolean mayHaveMore(Candidate candidate) {
    return candidate.source.groups().hasAny(wanted)
        && !(swarm.holdings.passesThrough() && candidate.source.node().role() == Role.ORIGIN);
  }

  private void unlink(Candidate candidate) {
    linked.remove(candidate);
    candidate.link = null;
    candidate.asker = null;
    candidate.idle = false;
    candidate.excused = false;
  }

  private @Nullable Candidate find(Neighbour link) {
    for (Candidate candidate : linked) {
      if (link.equals(candidate.link)) {
        return candidate;
      }
    }
    return null;
  }

  private void refresh() {
    if (!site.tree().equals(tree)) {
      tree = site.tree();
      var fresh = new LinkedHashMap<String, Candidate>();
      var sources = new ArrayList<>(ManifestSources.of(site.self, swarm.id, tree, holders));
      lastResorts.forEach(node ->
          sources.add(
              new ManifestSources.Source(node, Neighbour.Kind.PEER, WORST_SCORE, Groups.ALL)));
      for (ManifestSources.Source source : sources) {
        Candidate candidate = candidates.getOrDefault(source.node().name(), new Candidate(source));
        candidate.source = source;
        fresh.put(source.node().name(), candidate);
      }
      candidates = fresh;
    }
  }
}
