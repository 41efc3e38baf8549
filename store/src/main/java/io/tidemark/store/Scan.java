package io.tidemark.store;

import io.tidemark.core.Digest;
import io.tidemark.core.Encoder;
import io.tidemark.core.HeldChunk;
import io.tidemark.core.HeldRow;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One exact state of a table, read out as chunks while the table moves on, across switches too.
 *
 * <p>Any number of threads may take chunks at once. Each shard can be read once, and from then on
 * the scan holds none of its memory. A scan has no lifetime, but expires if the table needs its
 * memory to apply changes.
 */
public final class Scan implements AutoCloseable {
  private static final int UNREAD = 0;
  private static final int READING = 1;
  private static final int PASSED = 2;

  /** A generous share of each entry's framing, so that the buffer need not grow. */
  private static final int ENTRY_BYTES = 6;

  /** Also keeps the memory of a table that its owner dropped without closing it. */
  private final Engine engine;

  private final State state;
  private final Totals totals;
  private final ShardRows[] contents;
  private final int[] rowCounts;
  private final long[] sizes;
  private final Digest[] digests;
  private final BitSet refused;
  private final AtomicIntegerArray progress = new AtomicIntegerArray(Shards.COUNT);
  private final AtomicInteger unpassed = new AtomicInteger(Shards.COUNT);
  private final AtomicInteger furthest = new AtomicInteger();
  private volatile boolean closed;
  private int nextShard;
  private long time;
  private long expiredRows;

  Scan(Engine engine, State state, Totals totals) {
    this.engine = engine;
    this.state = state;
    this.totals = totals;
    contents = new ShardRows[Shards.COUNT];
    rowCounts = new int[Shards.COUNT];
    sizes = new long[Shards.COUNT];
    digests = new Digest[Shards.COUNT];
    refused = new BitSet();
    for (Shard shard : state.shards()) {
      rowCounts[shard.number] = shard.rows;
      contents[shard.number] = shard.content();
      sizes[shard.number] = shard.rowBytes + (long) shard.rows * ENTRY_BYTES;
      digests[shard.number] = shard.digest();
      refused.set(shard.number, shard.refusesReads());
    }
  }

  private Scan(Scan original) {
    engine = original.engine;
    state = original.state;
    totals = original.totals;
    contents = original.contents;
    rowCounts = original.rowCounts;
    sizes = original.sizes;
    digests = original.digests;
    refused = original.refused;
  }

  /** Another scan of the same state, for a writer that has only just made this one. */
  Scan duplicate() {
    var other = new Scan(this);
    engine.reclaimer.hold(other);
    return other;
  }

  public long version() {
    return state.version();
  }

  public long position() {
    return state.position();
  }

  public Digest digest() {
    return totals.digest();
  }

  public List<Digest> shardDigests() {
    return List.of(digests);
  }

  public long rows() {
    return totals.rows() - expiredRows;
  }

  /**
   * Has {@link #next}, {@link #read} and {@link #rows} leave out what has expired by this Unix
   * second. It is called before any of them, and walks all the rows.
   */
  public Scan hideExpiredBy(long seconds) {
    time = seconds;
    expiredRows = 0;
    var finder = new TagFinder();
    try {
      for (int shard = 0; shard < Shards.COUNT && seconds > 0; shard++) {
        requireOpen();
        if (!refused.get(shard)) {
          Sweep.forEachExpiring(
              contents[shard],
              seconds,
              image ->
                  expiredRows +=
                      finder.anyLive(Block.tags(image), Block.end(image), seconds) ? 0 : 1);
        }
      }
    } catch (DivergedException | MalformedException e) {
      requireOpen();
      close();
      throw new DivergedException("a shard's memory is damaged; it awaits repair");
    }
    requireOpen();
    return this;
  }

  /** See {@link #hideExpiredBy}; 0 if it hides nothing. */
  public long time() {
    return time;
  }

  public long rowBytes() {
    return totals.rowBytes();
  }

  /**
   * The next whole shards, about {@link RowChunk#TARGET_BYTES} of them, or null after the last.
   * Throws as {@link #read} does.
   */
  public @Nullable RowChunk next() {
    return next(RowChunk.TARGET_BYTES, this::read);
  }

  /** As {@link #next}, for about this many bytes of rows, which are as {@link #hold} gives them. */
  public @Nullable HeldChunk holdNext(int targetBytes) {
    return next(targetBytes, this::hold);
  }

  private <T> @Nullable T next(int targetBytes, BiFunction<Integer, Integer, T> shards) {
    int first;
    int end;
    synchronized (this) {
      first = nextShard;
      for (long bytes = 0; nextShard < Shards.COUNT && bytes < targetBytes; ) {
        bytes += sizes[nextShard++];
      }
      end = nextShard;
    }
    return first == end ? null : shards.apply(first, end);
  }

  /**
   * The rows of these shards, for callers that choose their own ranges instead of {@link #next}.
   *
   * @throws DivergedException if a shard is distrusted, or its memory fails its digest
   * @throws ViewExpiredException if the scan is closed or has expired
   */
  public RowChunk read(int firstShard, int endShard) {
    var out = new Encoder(Math.toIntExact(Arrays.stream(sizes, firstShard, endShard).sum()));
    var reader = new ShardReader(engine.dictionary);
    pass(
        firstShard,
        endShard,
        shard -> reader.read(contents[shard], digests[shard], _ -> true, out));
    return new RowChunk(firstShard, endShard, out.toBytes()).sweptTo(time);
  }

  /**
   * As {@link #read}, with packed rows left packed. Their digests have been checked, but not the
   * text of their names: packing does that, and whoever spells one out must hash it again.
   */
  public HeldChunk hold(int firstShard, int endShard) {
    var rows = new ArrayList<HeldRow>();
    var reader = new ShardReader(engine.dictionary);
    pass(firstShard, endShard, shard -> reader.hold(contents[shard], digests[shard], rows));
    return new HeldChunk(firstShard, endShard, rows);
  }

  /**
   * The rows that these keys have, as {@link #hold} gives them, but checked by their seals alone.
   * Their shards must not have been read.
   */
  public List<HeldRow> find(Iterable<byte[]> keys) {
    var rows = new ArrayList<HeldRow>();
    var reader = new ImageReader(engine.dictionary);
    try {
      for (byte[] key : keys) {
        requireOpen();
        long hash = Shards.hash(key, 0, key.length);
        int shard = Shards.of(hash);
        Table.require(progress.get(shard) == UNREAD, "a shard is scanned twice");
        if (refused.get(shard)) {
          throw distrusted(shard);
        }
        long slot = contents[shard].find(hash, key, 0, key.length);
        if (slot != 0 && !Slot.tombstone(slot)) {
          rows.add(reader.hold(Slot.address(slot), engine.dictionary.names()));
        }
      }
    } finally {
      requireOpen();
    }
    return rows;
  }

  private static DivergedException distrusted(int shard) {
    return new DivergedException("shard " + shard + " cannot be vouched for; it awaits repair");
  }

  private void pass(int firstShard, int endShard, IntPredicate readsSoundly) {
    for (int shard = firstShard; shard < endShard; shard++) {
      requireOpen();
      Table.require(progress.compareAndSet(shard, UNREAD, READING), "a shard is scanned twice");
      boolean sound = !refused.get(shard) && readsSoundly.test(shard);
      requireOpen();
      if (!sound) {
        throw distrusted(shard);
      }
      leave(shard);
    }
  }

  /** Lets go of a shard's memory. */
  void leave(int shard) {
    if (progress.getAndSet(shard, PASSED) != PASSED) {
      furthest.accumulateAndGet(shard + 1, Math::max);
      unpassed.decrementAndGet();
    }
  }

  Digest digest(int shard) {
    return digests[shard];
  }

  /**
   * Visits a shard's rows, within {@link #guard}. They are checked by their seals and their number,
   * and are given even if the shard is distrusted.
   */
  void forEachImage(int shard, LongConsumer visitor) {
    var count = new int[1];
    contents[shard].forEach(slot -> {
      if (Slot.live(slot)) {
        count[0]++;
        visitor.accept(Slot.address(slot));
      }
    });
    if (count[0] != rowCounts[shard]) {
      throw Block.damaged(shard);
    }
  }

  /** Runs a read of a shard's memory. Throws unless that was sound, and still the scan's. */
  void guard(int shard, Runnable read) {
    requireOpen();
    Table.require(progress.get(shard) != PASSED, "a shard is scanned twice");
    try {
      read.run();
    } catch (DivergedException | MalformedException e) {
      requireOpen();
      engine.suspects.add(shard);
      throw Block.damaged(shard);
    } finally {
      requireOpen();
    }
  }

  void requireOpen() {
    VarHandle.loadLoadFence();
    if (closed) {
      throw new ViewExpiredException("the scan was closed, or the table needed its memory");
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  long step() {
    return state.step();
  }

  boolean needs(int shard) {
    return !closed && progress.get(shard) != PASSED;
  }

  /** It still needs every shard from this one on. */
  int needsAllFrom() {
    return closed ? Shards.COUNT : furthest.get();
  }

  boolean needsIndex(int shard, long index) {
    return contents[shard].index() == index && needs(shard);
  }

  boolean finished() {
    return closed || unpassed.get() == 0;
  }
}
