package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Selection;
import io.tidemark.core.Tick;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node knows of the head of the log: the window, ticks, agreed digests and the catalog. */
public final class Live {
  /** The time of the newest tick before there is one: earlier than any, and safe to subtract. */
  public static final long NEVER = Long.MIN_VALUE / 4;

  private static final Logger LOG = LoggerFactory.getLogger(Live.class);
  private static final int TICKS = 512;
  private static final int DIGESTS = 64;
  private static final int VERSIONS = 8;

  private final Window window;
  private final Selection selection;

  /** In order of position, and so of time. Nearly every look is at the last. */
  private final ArrayList<Tick> ticks = new ArrayList<>();

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final ArrayDeque<StateDigest> digests = new ArrayDeque<>();
  private List<StateDigest> digestsInOrder = List.of();
  private List<StateDigest> lastDigests = List.of();
  private volatile @Nullable Tick newestTick;
  private volatile @Nullable Catalog catalog;

  public Live(Clock clock, LongSupplier windowBytes) {
    this(new Window(clock, windowBytes));
  }

  public Live(Window window) {
    this(window, Selection.WHOLE);
  }

  public Live(Window window, Selection selection) {
    this.window = window;
    this.selection = selection;
  }

  /** What this node takes. Every batch that it holds has at least that. */
  public Selection selection() {
    return selection;
  }

  public Window window() {
    return window;
  }

  /** Safe on any thread. */
  public long head() {
    return window.head();
  }

  /** Safe on any thread. */
  public @Nullable Catalog catalog() {
    return catalog;
  }

  public void catalog(Catalog newer) {
    catalog = newer;
  }

  /** The position up to which the origins have dropped the log. */
  public long logAfter() {
    Catalog known = catalog;
    return known == null ? 0 : known.logAfter();
  }

  /** Takes a tick on this node's clock, at or below the head. False if it proves nothing new. */
  public boolean tick(Tick tick) {
    window.trim();
    Tick below = tickAt(tick.position());
    if (below != null && below.atNanos() >= tick.atNanos()) {
      return false;
    }
    int place = ticksThrough(tick.position() - 1);
    while (place < ticks.size() && ticks.get(place).atNanos() <= tick.atNanos()) {
      ticks.remove(place);
    }
    ticks.add(place, tick);
    if (ticks.size() == 2 * TICKS) {
      ticks.subList(0, TICKS).clear();
    }
    newestTick = ticks.getLast();
    return true;
  }

  public @Nullable Tick tickAt(long position) {
    int count = ticksThrough(position);
    return count == 0 ? null : ticks.get(count - 1);
  }

  private int ticksThrough(long position) {
    int count = ticks.size();
    while (count > 0 && ticks.get(count - 1).position() > position) {
      count--;
    }
    return count;
  }

  public @Nullable Tick newestTick() {
    return newestTick;
  }

  /** Safe on any thread. */
  public long newestTickNanos() {
    Tick tick = newestTick;
    return tick == null ? NEVER : tick.atNanos();
  }

  /**
   * Takes an agreed digest. False if it is known, or its version has a later one. Another at the
   * same position is of a version that has taken a lost one's number.
   */
  public boolean agreed(StateDigest digest) {
    for (StateDigest last : lastDigests) {
      if (last.equals(digest)
          || (last.version() == digest.version() && last.position() > digest.position())) {
        return false;
      }
    }
    var last = new ArrayList<>(lastDigests);
    last.removeIf(old -> old.version() == digest.version());
    last.add(digest);
    last.sort(
        Comparator.comparingLong(StateDigest::position).thenComparingLong(StateDigest::version));
    if (last.size() > VERSIONS) {
      last.removeFirst();
    }
    lastDigests = List.copyOf(last);

    digests.add(digest);
    if (digests.size() > DIGESTS) {
      digests.removeFirst();
    }
    var all = new ArrayList<>(lastDigests);
    all.removeAll(digests);
    all.addAll(digests);
    digestsInOrder = List.copyOf(all);
    return true;
  }

  /** The recent agreed digests and the last of each version, oldest first. */
  public List<StateDigest> agreedDigests() {
    return digestsInOrder;
  }

  /** The last agreed digest of each recent version. */
  public List<StateDigest> lastDigests() {
    return lastDigests;
  }

  /** Forgets a log that was replaced. */
  public void forget() {
    window.jump(0, Batch.FIRST_CHAIN);
    ticks.clear();
    newestTick = null;
    digests.clear();
    digestsInOrder = List.of();
    lastDigests = List.of();
  }

  /** Adds a listener, and returns the action that removes it. Safe on any thread. */
  public Runnable listen(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Calls the listeners. One that throws does not stop the stream. */
  public void changed() {
    for (Runnable listener : listeners) {
      try {
        listener.run();
      } catch (RuntimeException e) {
        LOG.error("a listener of the stream failed", e);
      }
    }
  }
}
