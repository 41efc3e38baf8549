package io.tidemark.bulk;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Link;
import io.tidemark.core.version.ChunkId;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One manifest's connections: lets neighbours in, and passes each message to the part it is for.
 */
final class Swarm implements Holdings.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Swarm.class);
  private static final int RETRY_MILLIS = 200;

  private record Waiting(BulkMessage.Join join, long notBefore) {}

  final ChunkId id;
  final Holdings holdings;
  final Puller puller;
  final SwarmParents parents;
  final SwarmPeers peers;
  private final SwarmHost site;
  private final SwarmChildren children;
  private final Set<Neighbour> neighbours = new LinkedHashSet<>();
  private final Map<Neighbour, Waiting> waiting = new LinkedHashMap<>();
  private final Set<Neighbour> dialling = new HashSet<>();
  private boolean reviewDue;
  private boolean wanted;
  private Chunks.@Nullable Fetch prefetch;
  private Chunks.Fetch childUrgency = Chunks.Fetch.BACKGROUND;

  Swarm(SwarmHost site, ChunkId id) {
    this.site = site;
    this.id = id;
    this.holdings = new Holdings(site, id, this);
    this.puller = new Puller(site, holdings);
    this.parents = new SwarmParents(site, this);
    this.peers = new SwarmPeers(site, this);
    this.children = new SwarmChildren(site, holdings);
  }

  /**
   * Fetches every chunk that is kept with this urgency, though no download wants it; null to stop.
   */
  void prefetch(Chunks.@Nullable Fetch urgency) {
    prefetch = urgency;
    updateDemand();
  }

  /** Whether a download, a child or the catalog needs this swarm. */
  boolean isNeeded() {
    return holdings.hasDownloads() || !children.isEmpty() || prefetch != null;
  }

  boolean hasNeighbours() {
    return !neighbours.isEmpty();
  }

  boolean isActive() {
    return hasNeighbours() || holdings.wantsMore();
  }

  /** Until the manifest is here, it is asked of one node at a time. */
  boolean mayDial() {
    return holdings.hasManifest() || dialling.isEmpty();
  }

  Neighbour dial(Node node, Neighbour.Kind kind) {
    var neighbour = new Neighbour(site, this, node, kind, null);
    neighbours.add(neighbour);
    dialling.add(neighbour);
    if (kind == Neighbour.Kind.PEER) {
      peers.add(neighbour);
    }
    neighbour.send(
        new BulkMessage.Join(
            site.self,
            id,
            kind == Neighbour.Kind.PARENT,
            !holdings.hasManifest(),
            holdings.urgency()));
    return neighbour;
  }

  /** Takes in a node that has connected, or refuses it and returns null. */
  @Nullable Neighbour accept(Link link, BulkMessage.Join join) {
    Node node = join.node();
    long notBefore = site.now();
    if (join.asChild()) {
      ChildAdmission.Verdict verdict = site.admission.admit(join);
      if (!verdict.admitted()) {
        return refuse(
            link,
            new BulkMessage.Refuse(
                true, (int) verdict.delay().toMillis(), children.siblingsOf(node)));
      }
      notBefore += verdict.delay().toNanos();
    } else if ((node.role() != site.self.role() && node.role() != Role.ORIGIN)
        || site.isBanned(node)
        || !peers.makeRoomFor(node)) {

      return refuse(link, new BulkMessage.Refuse(false, RETRY_MILLIS, List.of()));
    }
    var neighbour =
        new Neighbour(
            site, this, node, join.asChild() ? Neighbour.Kind.CHILD : Neighbour.Kind.PEER, link);
    neighbours.add(neighbour);
    waiting.put(neighbour, new Waiting(join, notBefore));
    if (join.asChild()) {
      children.add(neighbour);
      childUrgency = childUrgency.atLeast(join.urgency());
      updateDemand();
    } else {
      peers.add(neighbour);
    }
    review();
    return neighbour;
  }

  /** Those of the newest connection from this node, as an older one may not yet be known dead. */
  @Nullable Lanes lanesOf(Node node) {
    Lanes newest = null;
    for (Neighbour neighbour : neighbours) {
      if (!neighbour.dialled && neighbour.isJoined() && neighbour.node.equals(node)) {
        newest = neighbour.lanes;
      }
    }
    return newest;
  }

  void onMessage(Neighbour from, BulkMessage message) {
    if (!from.isJoined()) {
      Decoder.require(from.dialled, "it spoke before it was welcome");
      onAnswer(from, message);
      return;
    }
    boolean child = from.kind == Neighbour.Kind.CHILD;
    boolean parent = from.kind == Neighbour.Kind.PARENT;
    switch (message) {
      case BulkMessage.Have have when !child && !parent -> {
        puller.onHave(from, have.chunks());
        peers.onHave(from, have.satisfied());
        if (!puller.couldUse(from)) {
          return;
        }
      }
      case BulkMessage.Have _ -> {
        return;
      }
      case BulkMessage.Lack lack when !child -> {
        puller.onLack(from, lack.chunk());
        if (!parent) {
          peers.onLack(from, lack.chunk());
        }
      }
      case BulkMessage.Ask ask when child -> {
        children.onAsk(from, ask);
        if (site.self.role() == Role.RELAY && site.isPlaced()) {
          holdings.wantForChildren(ask.chunks());
        }
      }
      case BulkMessage.Offer offer when parent -> {
        puller.onHave(from, offer.chunks());
        parents.onOffer(from, offer);
      }
      case BulkMessage.Introduce _ when child ->
          from.send(new BulkMessage.Introduce(children.siblingsOf(from.node)));
      case BulkMessage.Introduce introduce when parent -> meet(from, introduce.siblings());
      case BulkMessage.Request request when !parent -> {
        site.uploader.onRequest(from, holdings, child ? request : peers.admit(from, request));
        return;
      }
      case BulkMessage.Block block when !child -> {
        puller.onBlock(from, block);
        parents.onBlock(from);
      }
      case BulkMessage.Cancel cancel -> site.uploader.cancel(from, cancel.chunk());
      default -> throw new MalformedException("a bulk message out of place");
    }
    if (!child) {
      site.wake();
    }
  }

  void onClosed(Neighbour neighbour, String reason) {
    LOG.debug("{}: parted from a {} {}: {}", id, neighbour.kind, neighbour.node.role(), reason);
    neighbours.remove(neighbour);
    waiting.remove(neighbour);
    dialling.remove(neighbour);
    if (neighbour.kind == Neighbour.Kind.CHILD) {
      children.remove(neighbour);
      site.admission.left(neighbour.node);
      updateDemand();
    } else {
      peers.remove(neighbour);
      puller.remove(neighbour);
      parents.onClosed(neighbour, reason);
    }
    review();
  }

  @Override
  public void onScanned() {
    review();
  }

  @Override
  public void onGained(int chunk) {
    children.onGained(chunk);
  }

  @Override
  public void onLost(int chunk) {
    peers.onLost(chunk);
  }

  /** Does whatever has become possible. */
  void step() {
    if (!holdings.isLoaded()) {
      return;
    }
    boolean wants = holdings.wantsMore();
    // Blocks come far more often than there is reason to think about neighbours.
    boolean review = reviewDue || wants != wanted;
    reviewDue = false;
    wanted = wants;
    if (review) {
      List.copyOf(waiting.keySet()).forEach(this::answer);
      if (wants) {
        peers.maintain();
        parents.maintain();
      } else {
        parents.release();
      }
    }
    if (holdings.hasManifest()) {
      puller.pull();
      if (wants) {
        parents.ask();
      }
      if (review) {
        peers.announce(!wants);
      }
    }
  }

  void tick() {
    reviewDue = true;
    boolean satisfied = !holdings.wantsMore();
    for (Neighbour neighbour : List.copyOf(neighbours)) {
      neighbour.tick(patienceWith(neighbour), satisfied);
    }
  }

  void close() {
    List.copyOf(neighbours).forEach(neighbour -> neighbour.close("closing"));
    holdings.close();
  }

  /**
   * Only a join that holds the download up is given up early. Any other may well be slow rather
   * than dead, and dialling again would cost both ends another handshake.
   */
  private Duration patienceWith(Neighbour neighbour) {
    return dialling.contains(neighbour) && (!holdings.hasManifest() || parents.includes(neighbour))
        ? parents.patience(neighbour)
        : Neighbour.SILENCE;
  }

  private void onAnswer(Neighbour from, BulkMessage answer) {
    switch (answer) {
      case BulkMessage.Welcome welcome -> {
        if (!holdings.hasManifest()) {
          Decoder.require(ChunkId.of(welcome.manifest()).equals(id), "not the manifest asked for");
          holdings.receiveManifest(welcome.manifest());
        }
        dialling.remove(from);
        from.markJoined();
        puller.add(from);
        puller.onHave(from, welcome.has());
        parents.onWelcome(from);
        meet(from, welcome.siblings());
      }
      case BulkMessage.Refuse refusal -> {
        parents.onRefuse(from, refusal);
        meet(from, refusal.siblings());
        from.close(refusal.busy() ? "it is busy" : "it cannot give this");
      }
      default -> throw new MalformedException("no answer to the join");
    }
    review();
  }

  private void review() {
    reviewDue = true;
    site.wake();
  }

  private void meet(Neighbour introducer, List<Node> siblings) {
    if (introducer.kind == Neighbour.Kind.PARENT && !holdings.passesThrough()) {
      peers.onIntroduced(siblings);
    }
  }

  /** Welcomes or refuses a node that has joined, unless it is worth its while to wait. */
  private void answer(Neighbour joiner) {
    Waiting wait = Objects.requireNonNull(waiting.get(joiner));
    BulkMessage.Join join = wait.join();
    // Two peers that both lack the manifest would wait for each other.
    boolean hopeless =
        holdings.hasManifest()
            ? join.asChild()
                && !site.disk.works()
                && holdings.stored().cardinality() < holdings.size()
            : !holdings.wantsMore() || (!join.asChild() && join.needsManifest());
    if (hopeless) {
      joiner.send(new BulkMessage.Refuse(false, RETRY_MILLIS, List.of()));
      joiner.close("nothing to give");
    } else if (holdings.hasManifest() && site.now() >= wait.notBefore()) {
      waiting.remove(joiner);
      joiner.markJoined();
      byte[] manifest = join.needsManifest() ? holdings.manifestBytes() : new byte[0];
      if (join.asChild()) {
        joiner.send(
            new BulkMessage.Welcome(manifest, new BitSet(), children.siblingsOf(joiner.node)));
        children.tellIfAlone();
      } else {
        puller.add(joiner);
        joiner.send(new BulkMessage.Welcome(manifest, peers.greet(joiner), List.of()));
      }
    }
  }

  /** A relay fetches whatever its children ask for, in the catalog or not. */
  private void updateDemand() {
    if (children.isEmpty()) {
      childUrgency = Chunks.Fetch.BACKGROUND;
      holdings.forgetChildren();
    }
    boolean forChildren = site.self.role() == Role.RELAY && !children.isEmpty();
    Chunks.Fetch forAll = prefetch == null ? childUrgency : childUrgency.atLeast(prefetch);
    holdings.wantAll(forChildren ? forAll : prefetch);
  }

  static @Nullable Neighbour refuse(Link link, BulkMessage.Refuse refusal) {
    link.send(BulkWire.encode(refusal));
    link.close();
    return null;
  }
}
