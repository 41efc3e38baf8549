package io.tidemark.stream.tree;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.SubscriberCount;
import io.tidemark.stream.log.Live;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A parent's lanes, and the share of its thread that each may take. */
final class ParentLanes {
  /** What subscribers ask for is rounded down to one of these, so that few lanes serve them all. */
  private static final int[] ASKED_MILLIS = {100, 80, 60, 40, 20, 10, 5, 2, 1};

  /**
   * Those that ask for more add at most one part in so many to the frames that a parent may send.
   */
  private static final int ASKERS_WEIGHT = 4;

  /** An origin's thread also carries the log to its tables, so it sends fewer frames. */
  private static final int ORIGIN_SLOWDOWN = 2;

  private final Env env;
  private final Live live;
  private final Consumer<Collection<Child>> serveRelays;
  private final Consumer<Collection<Child>> serveSubscribers;
  private final long perRelayNanos;
  private final long perSubscriberNanos;
  private final List<Lane> all = new ArrayList<>();
  private final Lane usual;
  private final SubscriberCount.Part audience;

  // By their least interval.
  private final Map<Integer, Lane> ofRelays = new HashMap<>();
  private final Map<Integer, Lane> ofAskers = new HashMap<>();

  private int relays;
  private int subscribers;
  private int askers;
  private int ofOtherTables;
  private long countedHead;
  private volatile int askedMillis;

  ParentLanes(
      Env env,
      Role role,
      Live live,
      StreamSettings settings,
      BooleanSupplier scarce,
      Consumer<Collection<Child>> serve) {
    this.env = env;
    this.live = live;
    audience = settings.audience().get().join();
    serveRelays = serve;
    serveSubscribers =
        role == Role.ORIGIN ? new PacedRound(env.loop(), scarce, serve)::serve : serve;
    perRelayNanos = settings.frameTimePerChild().toNanos();
    perSubscriberNanos = perRelayNanos * (role == Role.ORIGIN ? ORIGIN_SLOWDOWN : 1);
    usual = open((int) settings.frameInterval().toMillis(), this::roundNanos, serveSubscribers);
  }

  void add(Child child) {
    Lane lane = laneFor(child);
    child.lane = lane;
    lane.add(child);
    count(child, lane, 1);
  }

  void remove(Child child) {
    if (child.lane != null) {
      child.lane.remove(child);
      count(child, child.lane, -1);
      child.lane = null;
    }
  }

  void wake() {
    if (subscribers > 0 && live.head() != countedHead) {
      countedHead = live.head();
      long now = env.clock().nanos();
      audience.onChangeSent(subscribers, now);
      ofOtherTables = audience.ofOtherTables();
    }
    for (int i = 0; i < all.size(); i++) {
      all.get(i).wake();
    }
  }

  /** The time between frames to a subscriber that has asked for no other. */
  int usualMillis() {
    return usual.intervalMillis();
  }

  /** Whether the thread has so many children that it sends batches only in rounds. */
  boolean isAtCapacity() {
    return usual.isAtCapacity();
  }

  /**
   * The shortest interval of a lane in use, if that is less than this node's own; or else 0. Safe
   * on any thread.
   */
  int askedMillis() {
    return askedMillis;
  }

  boolean isSoonerThanAll(int millis) {
    return millis < (askedMillis > 0 ? askedMillis : usual.leastMillis());
  }

  private void count(Child child, Lane its, int more) {
    if (child.isRelay()) {
      relays += more;
    } else {
      subscribers += more;
      askers += its.leastMillis() < usual.leastMillis() ? more : 0;
    }
    int least = usual.leastMillis();
    for (Lane lane : all) {
      least = lane.isEmpty() ? least : Math.min(least, lane.leastMillis());
    }
    askedMillis = least < usual.leastMillis() ? least : 0;
  }

  private Lane laneFor(Child child) {
    if (child.isRelay()) {
      return ofRelays.computeIfAbsent(
          child.askedMillis > 0 ? child.askedMillis : child.ownMillis,
          millis -> open(millis, () -> relays * perRelayNanos, serveRelays));
    }
    int millis = roundedDown(child.askedMillis);
    boolean sooner = millis > 0 && child.askedMillis < usual.leastMillis();
    if (!sooner && millis <= usual.leastMillis()) {
      return usual;
    }
    return ofAskers.computeIfAbsent(
        millis,
        _ -> open(millis, sooner ? this::askersRoundNanos : this::roundNanos, serveSubscribers));
  }

  private static int roundedDown(int askedMillis) {
    return Arrays.stream(ASKED_MILLIS).filter(each -> each <= askedMillis).findFirst().orElse(0);
  }

  private long roundNanos() {
    return (subscribers + ofOtherTables) * perSubscriberNanos;
  }

  private long askersRoundNanos() {
    return Math.min(subscribers, ASKERS_WEIGHT * askers) * perSubscriberNanos;
  }

  private Lane open(int leastMillis, LongSupplier roundNanos, Consumer<Collection<Child>> serve) {
    var lane =
        new Lane(env, live, leastMillis, () -> NANOSECONDS.toMillis(roundNanos.getAsLong()), serve);
    all.add(lane);
    return lane;
  }
}
