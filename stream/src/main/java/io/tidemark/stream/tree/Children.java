package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Plane;
import io.tidemark.stream.OriginLoad;
import io.tidemark.stream.ReportListener;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.history.SpareLink;
import io.tidemark.stream.log.Excerpts;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the live stream to children. Each has only a cursor into the shared window, so a slow one
 * costs no memory and holds up nobody. One for which this node is a standby is sent nothing unless
 * it polls or asks.
 */
public final class Children {
  private static final Logger LOG = LoggerFactory.getLogger(Children.class);
  private static final int MAX_CONNECTIONS = 10_000;

  /** With as many on the shared plane, they leave a node's port room for all that it serves. */
  private static final int MAX_LIFELINES = 4_000;

  /** On both planes together, they take at most a quarter of the process's files. */
  private static final int FILES_A_LIFELINE = 8;

  /** For frames that are made for one child alone: in all queues together, and in each. */
  private static final long ROOM_BYTES = 48 << 20;

  private static final long MIN_ROOM_BYTES = 16 << 10;
  private static final long MAX_ROOM_BYTES = 256 << 10;

  private static final Duration SILENT_LIMIT = Duration.ofSeconds(30);
  private static final Duration RETRY_SOON = Duration.ofMillis(100);
  private static final Duration RETRY_LATER = Duration.ofSeconds(3);

  private final Env env;
  private final Node self;
  private final Live live;
  private final BooleanSupplier rooted;
  private final ReportListener reports;
  private final Set<Child> all = new LinkedHashSet<>();
  private final ParentLanes lanes;
  private final Frames frames;
  private final Asks asks;
  private final CatchUpQueue backlog;
  private final AdmissionQueue admission;
  private final OriginLoad load;
  private final VoucherRounds vouchers;
  private final FullLink link;
  private final AtomicInteger following = new AtomicInteger();
  private Supplier<@Nullable Catalog> offered;
  private int greeted;
  private boolean draining;
  private long sentBytes;

  /**
   * {@code rooted} tells whether this node is an origin in service, or would hear of what they
   * save.
   */
  public Children(
      Env env,
      Node self,
      Live live,
      BooleanSupplier rooted,
      ReportListener reports,
      StreamSettings settings) {
    this.env = env;
    this.self = self;
    this.live = live;
    this.rooted = rooted;
    this.reports = reports;
    load = settings.audience().get().load();
    admission = new AdmissionQueue(env, load, new Feeder());
    link = new FullLink(env.clock());
    lanes =
        new ParentLanes(
            env, self.role(), live, settings, () -> admission.waiting() > 0, this::serveRound);
    offered = live::catalog;
    frames =
        new Frames(
            env,
            live,
            new SelectedWindow(
                live.window(), new Excerpts(env, () -> settings.windowBytes(self.role()))),
            this::onCut,
            () -> offered.get(),
            rooted,
            () -> draining,
            this::isFullFor,
            this::millisWithoutLane);
    vouchers = new VoucherRounds(env, live.window(), frames, admission, load);
    asks = new Asks(env, live.window(), frames, settings);
    backlog = new CatchUpQueue(env.loop(), frames);
  }

  /** Starts to take children. */
  public void listen() {
    int lifelines = Math.min(MAX_LIFELINES, env.network().openFileLimit() / FILES_A_LIFELINE);
    env.network()
        .listen(
            Plane.STREAM,
            accepted -> {
              var child = new Child(env.clock(), accepted, this);
              all.add(child);
              if (all.size() - greeted > lifelines) {
                env.loop().schedule(RETRY_LATER, () -> dropUnlessGreeted(child));
              }
              return child;
            });
    env.every(SILENT_LIMIT, this::dropSilent);
  }

  /** Sets the catalog that children get. It is sent again whenever it is another object. */
  public void offer(Supplier<@Nullable Catalog> catalog) {
    offered = catalog;
  }

  /** What the stream leaves of an origin's link. */
  public SpareLink spareLink() {
    return admission.gaps;
  }

  /** What the subscribers of all of an origin's tables cost it. Safe on any thread. */
  public OriginLoad load() {
    return load;
  }

  /** Sends the children whatever is new, as soon as their lanes allow. */
  public void wake() {
    lanes.wake();
    asks.wake();
  }

  /** How many children this node is the primary of. Safe on any thread. */
  public int following() {
    return following.get();
  }

  /** The slices of the subscribers whose primary or standby this node is. */
  public Set<Slice> slices() {
    var slices = new HashSet<Slice>();
    for (Child child : all) {
      if (child.node != null && child.node.role() == Role.SUBSCRIBER) {
        slices.add(child.node.slice());
      }
    }
    return slices;
  }

  /** How many subscribers wait for this node to have room for them. Safe on any thread. */
  public int waiting() {
    return admission.waiting();
  }

  /** Asks the children to move elsewhere, and takes no more. */
  public void drain() {
    draining = true;
    wake();
  }

  public void dropAll() {
    List.copyOf(all).forEach(child -> child.onClose("dropped"));
  }

  /** Past this, a child gets nothing more until it has read what it has. */
  long roomBytes(boolean sharesFrames) {
    return sharesFrames
        ? MAX_ROOM_BYTES
        : Math.clamp(ROOM_BYTES / (following() + 1), MIN_ROOM_BYTES, MAX_ROOM_BYTES);
  }

  void greet(Child child, Up.Hello hello) {
    Node node = hello.node();
    Catalog catalog = live.catalog();
    if (draining) {
      child.refuse("it is stopping", RETRY_LATER.dividedBy(3));
    } else if (catalog == null || (self.role() == Role.ORIGIN && !rooted.getAsBoolean())) {
      child.refuse("it has not caught up yet", RETRY_SOON);
    } else if (!Candidates.mayFeed(self, node) && rooted.getAsBoolean()) {
      child.refuse("it does not rank above this node", RETRY_LATER);
    } else if (node.role() == Role.SUBSCRIBER && greeted >= MAX_CONNECTIONS) {
      child.refuse("it has as many subscribers as it admits", RETRY_LATER);
    } else {
      admission.onChildren(++greeted);
      child.node = node;
      child.outOfOrder = !Candidates.mayFeed(self, node);
      frames.sendFirstCatalog(child, hello.catalogHash());
      serveNow(child);
    }
  }

  void follow(Child child, boolean asPrimary) {
    standBy(child);
    child.primary = asPrimary;
    if (self.role() != Role.ORIGIN || !child.needsAdmission()) {
      startFeeding(child);
    } else {
      admission.add(child, all.size());
    }
  }

  void standBy(Child child) {
    admission.remove(child);
    stopFeeding(child);
  }

  void onPace(Child child) {
    if (child.node != null && child.askedMillis > 0 && lanes.isSoonerThanAll(child.askedMillis)) {
      // The origins then save in smaller batches, which every host pays for.
      LOG.info("{} asks for frames every {} ms", child.node.name(), child.askedMillis);
    }
    if (child.lane != null) {
      lanes.remove(child);
      lanes.add(child);
      serveNow(child);
    }
  }

  /**
   * What this node asks of its own parents, for its children's sake: see {@link Up.Pace}. Safe on
   * any thread.
   */
  public int askedMillis() {
    return lanes.askedMillis();
  }

  void onAsk(Child child) {
    if (child.lane == null
        && !isFullFor(child)
        && !admission.isDelayed()
        && !isAtCapacity()
        && !link.isFull()) {
      asks.add(child);
    }
  }

  void onVouch(Child child, Up.Vouch asked) {
    if (admission.isWaiting(child)) {
      vouchers.add(child, asked);
    }
  }

  void serveNow(Child child) {
    serve(List.of(child), /* coded= */ false);
  }

  /** As a task, so that no round is under way, and a failure is not lost in a future. */
  private void onCut(Child child) {
    env.loop()
        .execute(() -> {
          if (child.lane != null) {
            serveNow(child);
          }
        });
  }

  void onSent(int bytes) {
    sentBytes += bytes;
  }

  ReportListener reports() {
    return reports;
  }

  void remove(Child child) {
    greeted -= all.remove(child) && child.node != null ? 1 : 0;
    admission.onChildren(greeted);
    standBy(child);
  }

  private void startFeeding(Child child) {
    following.addAndGet(child.primary ? 1 : 0);
    lanes.add(child);
    if (self.role() == Role.ORIGIN || child.isRelay() || !isAtCapacity()) {
      serveNow(child);
    }
  }

  /** Whether the thread has so many children that it sends batches only in rounds. */
  private boolean isAtCapacity() {
    return lanes.isAtCapacity();
  }

  private void stopFeeding(Child child) {
    asks.remove(child);
    backlog.remove(child);
    child.inStep = false;
    if (child.lane != null) {
      following.addAndGet(child.primary ? -1 : 0);
      lanes.remove(child);
    }
  }

  /** Whether the child waits for room, or would have to if it followed. A relay never does. */
  private boolean isFullFor(Child child) {
    return child.lane == null && child.needsAdmission() && admission.waiting() > 0;
  }

  /**
   * A standby states what the child would get, and children poll and ask for vouchers by that. More
   * than the longest interval says that this node is overloaded, so no child moves to it.
   */
  private int millisWithoutLane(Child child) {
    return isFullFor(child)
        ? (int) (load.roundNanos() / StandInIntake.INTERVALS_A_ROUND / 1_000_000)
        : Math.max(lanes.usualMillis(), link.isFull() ? Lane.LONGEST_MILLIS + 1 : 0);
  }

  private void serveRound(Collection<Child> children) {
    if (self.role() == Role.RELAY) {
      link.beforeRound(children);
    } else {
      admission.beforeRound();
    }
    serve(children, /* coded= */ true);
  }

  private void serve(Collection<Child> children, boolean coded) {
    for (Child child : children) {
      child.inStep &= coded;
      if (child.outOfOrder && rooted.getAsBoolean()) {
        env.loop().execute(() -> child.refuse("the origins are back", RETRY_LATER));
      } else if (!child.hasRoom()) {
        child.inStep = false;
      } else if (child.lane == null) {
        frames.sendHead(child);
      } else if (frames.isCatchingUp(child)) {
        backlog.add(child);
        if (coded) {
          // Its turn may be far off, and it must not take this node for dead.
          frames.sendHead(child);
        }
      } else {
        backlog.remove(child);
        frames.sendNews(child, coded && child.lane.isWorthCoding() && !isNearRelay(child));
        child.inStep = child.cursor >= live.head();
      }
    }
    frames.endRound();
  }

  private static void dropUnlessGreeted(Child child) {
    if (child.node == null) {
      child.onClose("it holds as many idle links as it admits");
    }
  }

  /** Those are few, and would have to pack every coded batch again before they passed it on. */
  private boolean isNearRelay(Child child) {
    return child.isRelay() && child.node != null && child.node.sameRegion(self);
  }

  private void dropSilent() {
    long since = env.clock().nanos() - SILENT_LIMIT.toNanos();
    List.copyOf(all).stream()
        .filter(child -> child.heardNanos < since)
        .forEach(child -> child.onClose("silent"));
  }

  private final class Feeder implements AdmissionQueue.Feeder {
    @Override
    public boolean isFarBehind(Child child) {
      return frames.lacksSeveralFrames(child);
    }

    @Override
    public void catchUp(Child child) {
      frames.sendOneFrame(child);
      frames.endRound();
    }

    @Override
    public void start(Child child) {
      startFeeding(child);
    }

    @Override
    public void stop(Child child) {
      stopFeeding(child);
      serveNow(child);
    }

    @Override
    public long sentBytes() {
      return sentBytes;
    }
  }
}
