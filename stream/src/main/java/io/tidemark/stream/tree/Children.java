package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Plane;
import io.tidemark.stream.Report;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.Window;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the live stream to children. Each has only a cursor into the shared window, so a slow one
 * costs no memory and holds up nobody, and those at the same position share one encoded frame.
 */
public final class Children {
  private static final int FRAME_BYTES = 60 << 10;

  /**
   * A child further behind jumps to the head, and fetches the rest as history, behind live traffic.
   */
  private static final long CATCH_UP_BYTES = 2 << 20;

  /** A child that lacks more has a full link, and a second copy would only add to its load. */
  private static final long MOST_ASKED_BYTES = 256 << 10;

  /** A parent with more children has no time for another's, and would only make its own late. */
  private static final int MOST_FOLLOWING_TO_ANSWER = 500;

  private static final int MOST_CONNECTIONS = 10_000;
  private static final Duration SILENT_LIMIT = Duration.ofSeconds(30);
  private static final Duration RETRY_SOON = Duration.ofMillis(100);
  private static final Duration RETRY_LATER = Duration.ofSeconds(3);

  /** The frame for children at one position, and the position that it takes them to. */
  private record Encoded(List<byte[]> wire, long cursor) {}

  /** Stands in for the cursor of a child that is sent no batches. */
  private static final long HEAD_ONLY = Long.MAX_VALUE;

  private final Env env;
  private final Node self;
  private final Live live;
  private final BooleanSupplier rooted;
  private final Consumer<List<Report>> reports;
  private final int originSubscribers;
  private final Set<Child> all = new LinkedHashSet<>();
  private final Lane relays;
  private final Lane subscribers;
  private final Lane standbys;

  /** The standby children that wait for an answer to an {@link Up.Ask}. */
  private final Set<Child> asking = new LinkedHashSet<>();

  /** The frames made for the children being served, by the cursor they are for. */
  private final Map<Long, Encoded> frames = new HashMap<>();

  private @Nullable Catalog encodedCatalog;
  private List<byte[]> catalogWire = List.of();
  private volatile int following;
  private boolean draining;
  private boolean answerDue;

  /** {@code rooted} tells whether this node is, or hears from, an origin that is in service. */
  public Children(
      Env env,
      Node self,
      Live live,
      BooleanSupplier rooted,
      Consumer<List<Report>> reports,
      StreamSettings settings) {
    this.env = env;
    this.self = self;
    this.live = live;
    this.rooted = rooted;
    this.reports = reports;
    this.originSubscribers = settings.originSubscribers();
    // A primary's longest interval stays under its children's patience with it.
    Duration longest = settings.patience().multipliedBy(5).dividedBy(8);
    Duration perChild = settings.frameTimePerChild();
    relays =
        new Lane(
            env,
            settings.frameInterval().dividedBy(10),
            longest,
            perChild,
            gap -> gap,
            this::serve);
    var cadence = new Cadence(env.clock(), live.window());
    subscribers = new Lane(env, settings.frameInterval(), longest, perChild, cadence, this::serve);
    standbys =
        new Lane(env, Lane.HEARTBEAT, Lane.HEARTBEAT, Duration.ZERO, gap -> gap, this::serve);
  }

  /** Starts to take children. */
  public void listen() {
    env.network()
        .listen(
            Plane.STREAM,
            link -> {
              var child = new Child(env.clock(), link, this);
              all.add(child);
              return child;
            });
    env.every(SILENT_LIMIT, this::dropSilent);
  }

  /** Sends the children whatever is new, as soon as their lanes allow. */
  public void wake() {
    relays.wake();
    subscribers.wake();
    standbys.wake();
    answerSoon();
  }

  /** How many children this node is the primary of. Safe on any thread. */
  public int following() {
    return following;
  }

  /** Asks the children to move elsewhere, and takes no more. */
  public void drain() {
    draining = true;
    wake();
  }

  public void dropAll() {
    List.copyOf(all).forEach(child -> child.onClose("dropped"));
  }

  void greet(Child child, Node node) {
    Catalog catalog = live.catalog();
    if (draining) {
      child.refuse("it is stopping", RETRY_LATER.dividedBy(3));
    } else if (catalog == null || (self.role() == Role.ORIGIN && !rooted.getAsBoolean())) {
      child.refuse("it has not caught up yet", RETRY_SOON);
    } else if (!Candidates.mayFeed(self, node)) {
      child.refuse("it does not rank above this node", RETRY_LATER);
    } else if (node.role() == Role.SUBSCRIBER && isFull(catalog)) {
      child.refuse("it has as many subscribers as it admits", RETRY_LATER);
    } else {
      child.node = node;
      assign(child, false);
      sendCatalog(child);
      serveNow(child);
    }
  }

  void assign(Child child, boolean follows) {
    leaveLane(child);
    Lane lane = !follows ? standbys : child.isRelay() ? relays : subscribers;
    child.following = follows;
    child.lane = lane;
    lane.add(child);
    following = relays.size() + subscribers.size();
  }

  void answerSoon(Child child) {
    if (!child.following && following <= MOST_FOLLOWING_TO_ANSWER) {
      asking.add(child);
      answerSoon();
    }
  }

  private void answerSoon() {
    if (!answerDue && !asking.isEmpty()) {
      answerDue = true;
      env.loop().execute(this::answer);
    }
  }

  private void answer() {
    answerDue = false;
    Window window = live.window();
    for (Child child : List.copyOf(asking)) {
      if (child.cursor < window.head() && child.hasRoom()) {
        asking.remove(child);
        if (window.bytesAfter(child.cursor) <= MOST_ASKED_BYTES) {
          sendBatches(child);
        } else {
          child.send(frame(HEAD_ONLY).wire());
        }
      }
    }
    frames.clear();
  }

  void serveNow(Child child) {
    serve(List.of(child));
  }

  void pass(List<Report> fromBelow) {
    reports.accept(fromBelow);
  }

  void remove(Child child) {
    all.remove(child);
    leaveLane(child);
    following = relays.size() + subscribers.size();
  }

  private void leaveLane(Child child) {
    asking.remove(child);
    if (child.lane != null) {
      child.lane.remove(child);
    }
  }

  private boolean isFull(Catalog catalog) {
    if (self.role() == Role.ORIGIN && !catalog.nodes(Role.RELAY).isEmpty()) {
      return all.stream().filter(child -> child.node != null && !child.isRelay()).count()
          >= originSubscribers;
    }
    return all.size() > MOST_CONNECTIONS;
  }

  private void serve(Collection<Child> children) {
    Window window = live.window();
    for (Child child : children) {
      if (!child.hasRoom()) {
        continue;
      }
      if (!child.following) {
        child.send(frame(HEAD_ONLY).wire());
        continue;
      }
      sendCatalog(child);
      if (!frames.containsKey(child.cursor) && window.isFarBehind(child.cursor, CATCH_UP_BYTES)) {
        child.cursor = window.head();
        child.send(new Down.Jump(window.head(), window.chain()).toWire());
      }
      sendBatches(child);
    }
    frames.clear();
  }

  private void sendBatches(Child child) {
    do {
      Encoded frame = frame(child.cursor);
      child.send(frame.wire());
      child.cursor = frame.cursor();
    } while (child.cursor < live.head() && child.hasRoom());
  }

  private Encoded frame(long cursor) {
    return frames.computeIfAbsent(
        cursor,
        _ -> {
          Window window = live.window();
          List<Batch> batches = window.read(cursor, Long.MAX_VALUE, FRAME_BYTES);
          var frame =
              new Down.Frame(
                  env.clock().nanos(),
                  rooted.getAsBoolean(),
                  draining,
                  window.head(),
                  window.chain(),
                  live.newestTick(),
                  cursor == HEAD_ONLY ? List.of() : live.lastDigests(),
                  batches);
          return new Encoded(
              frame.toWire(), batches.isEmpty() ? cursor : batches.getLast().through());
        });
  }

  /** Compares by identity, as it runs for every child and frame, and a catalog is large. */
  @SuppressWarnings("ReferenceEquality")
  private void sendCatalog(Child child) {
    Catalog catalog = live.catalog();
    if (catalog == null || child.sentCatalog == catalog) {
      return;
    }
    if (encodedCatalog != catalog) {
      encodedCatalog = catalog;
      catalogWire = new Down.NewCatalog(catalog).toWire();
    }
    child.sentCatalog = catalog;
    child.send(catalogWire);
  }

  private void dropSilent() {
    long since = env.clock().nanos() - SILENT_LIMIT.toNanos();
    List.copyOf(all).stream()
        .filter(child -> child.heardNanos < since)
        .forEach(child -> child.onClose("silent"));
  }
}
