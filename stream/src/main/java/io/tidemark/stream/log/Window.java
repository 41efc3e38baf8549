package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Limits;
import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The newest batches, without gaps, in memory. All children's cursors share it. */
public final class Window {
  /** Batches this young stay although the window is full, as their readers are still on the way. */
  private static final long YOUNG_NANOS = Duration.ofSeconds(1).toNanos();

  /** A stand-in's children trail it by a round, and at first by a handshake too. */
  private static final long LENT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long LENT_BYTES = 4 << 20;
  private static final long LENDING_NANOS = Duration.ofSeconds(10).toNanos();

  /** When a batch came, and how many bytes had come before it. */
  private record Arrival(long nanos, long bytesBefore) {}

  private final Clock clock;
  private final LongSupplier limitBytes;
  private final LongSupplier heapShareBytes;

  // Entries below the start are evicted. They are removed in bulk, as removal shifts the rest.
  private final ArrayList<Batch> batches = new ArrayList<>();
  private final ArrayList<Arrival> arrivals = new ArrayList<>();
  private int start;

  private long totalBytes;
  private long lendsUntilNanos = Live.NEVER;
  private long chain = Batch.FIRST_CHAIN;
  private volatile long head;

  public Window(Clock clock, LongSupplier limitBytes) {
    this(clock, limitBytes, () -> Long.MAX_VALUE);
  }

  /** A burst may pass the limit, but stays past the table's share of the heap only while young. */
  public Window(Clock clock, LongSupplier limitBytes, LongSupplier heapShareBytes) {
    this.heapShareBytes = heapShareBytes;
    this.clock = clock;
    this.limitBytes = limitBytes;
  }

  /** An empty window with another limit, and the same share of the heap. Safe on any thread. */
  public Window another(Clock itsClock, long itsLimitBytes) {
    return new Window(itsClock, () -> itsLimitBytes, heapShareBytes);
  }

  /** Safe on any thread. */
  public long head() {
    return head;
  }

  /** The chain at the head. */
  public long chain() {
    return chain;
  }

  /** The window holds everything after this position. */
  public long after() {
    return start < batches.size() ? batches.get(start).after() : head;
  }

  /** The batch that ends at the head; null if the window is empty. */
  public @Nullable Batch newest() {
    return batches.isEmpty() ? null : batches.getLast();
  }

  /** The newest batches that together weigh this much, or all if they weigh less. */
  public List<Batch> newest(long bytes) {
    int first = batches.size();
    for (long weight = 0; first > start && weight < bytes; ) {
      weight += Batches.weight(batches.get(--first));
    }
    return List.copyOf(batches.subList(first, batches.size()));
  }

  /** Adds the batch that follows the head. */
  public void append(Batch batch) {
    long now = clock.nanos();
    evict(now, limitBytes.getAsLong(), Limits.BATCH_BYTES);
    batches.add(batch);
    arrivals.add(new Arrival(now, totalBytes));
    totalBytes += Batches.weight(batch);
    chain = batch.chain();
    head = batch.through();
  }

  /** For a while keeps some seconds of log past its limit, as others may take it from here. */
  public void lend() {
    lendsUntilNanos = clock.nanos() + LENDING_NANOS;
  }

  /** Empties the window and puts its head at this position. */
  public void jump(long position, long chainThere) {
    batches.clear();
    arrivals.clear();
    start = 0;
    chain = chainThere;
    head = position;
  }

  /** Some batches after the position; none if it is outside the window. */
  public List<Batch> read(long after, long through, int maxBytes) {
    return after < after()
        ? List.of()
        : Batches.take(Batches.after(batches, after), through, maxBytes);
  }

  /** The batch that follows the position; null if that is outside the window. */
  public @Nullable Batch next(long position) {
    return position < after() || position >= head ? null : batches.get(indexAfter(position));
  }

  /** Whether the window covers this position, and no batch ends there with this chain. */
  public boolean contradicts(long position, long chainThere) {
    if (position >= head || position < after()) {
      return position == head && chainThere != chain;
    }
    Batch next = batches.get(indexAfter(position));
    return next.after() != position || next.chainBefore() != chainThere;
  }

  /**
   * How much follows a position below the head; {@link Long#MAX_VALUE} if the window lacks some.
   */
  public long bytesAfter(long position) {
    return position < after()
        ? Long.MAX_VALUE
        : totalBytes - arrivals.get(indexAfter(position)).bytesBefore();
  }

  /**
   * Whether a reader here has lost the window, or trails the head by both a second and so many
   * bytes.
   */
  public boolean isFarBehind(long position, long bytes) {
    return lagNanos(position) > YOUNG_NANOS && (position < after() || bytesAfter(position) > bytes);
  }

  /** For how long the window has had what follows a position; for ever, if it has lost that. */
  public long lagNanos(long position) {
    if (position >= head || position < after()) {
      return position < head ? Long.MAX_VALUE : 0;
    }
    return clock.nanos() - arrivals.get(indexAfter(position)).nanos();
  }

  /** For a position that the window covers. */
  private int indexAfter(long position) {
    return Batches.indexAfter(batches, position);
  }

  /** Lets go of what a table that has gone quiet holds past its share, even the newest batch. */
  public void trim() {
    long share = heapShareBytes.getAsLong();
    if (start < batches.size() && totalBytes - arrivals.get(start).bytesBefore() > share) {
      evict(clock.nanos(), share, Long.MAX_VALUE);
    }
  }

  private void evict(long now, long keptBytes, long youngBytes) {
    long lentBytes =
        now < lendsUntilNanos ? Math.min(LENT_BYTES, heapShareBytes.getAsLong()) - keptBytes : 0;
    while (start < batches.size()) {
      Arrival oldest = arrivals.get(start);
      long age = now - oldest.nanos();
      long grace = age < YOUNG_NANOS ? youngBytes : age < LENT_NANOS ? Math.max(0, lentBytes) : 0;
      if (totalBytes - oldest.bytesBefore() - keptBytes <= grace) {
        break;
      }
      start++;
    }
    if (start > 0
        && (start == batches.size()
            || arrivals.get(start).bytesBefore() - arrivals.getFirst().bytesBefore()
                > limitBytes.getAsLong() / 16)) {
      batches.subList(0, start).clear();
      arrivals.subList(0, start).clear();
      start = 0;
    }
  }
}
