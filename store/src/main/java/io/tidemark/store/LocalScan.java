package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.HeldChunk;
import io.tidemark.core.row.HeldRow;
import io.tidemark.core.row.NameTable;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A scan of a table of this process, for which the writer holds the rows. */
final class LocalScan extends Scan {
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
  private long time;
  private long expiredRows;

  LocalScan(Engine engine, State state, Totals totals) {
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

  private LocalScan(LocalScan original) {
    engine = original.engine;
    state = original.state;
    totals = original.totals;
    contents = original.contents;
    rowCounts = original.rowCounts;
    sizes = original.sizes;
    digests = original.digests;
    refused = original.refused;
  }

  /** Passes over what a failed step has left, and says whether the rest is the state's rows. */
  boolean recount() {
    var reader = new ImageReader(engine.dictionary);
    Digest all = Digest.ZERO;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Totals[] sum = {Totals.NONE};
      contents[shard] = contents[shard].asOf(state.step());
      contents[shard].forEach(slot -> {
        if (Slot.live(slot)) {
          sum[0] = sum[0].plus(reader.totals(Slot.address(slot), engine.dictionary.names()));
        }
      });
      rowCounts[shard] = Math.toIntExact(sum[0].rows());
      sizes[shard] = sum[0].rowBytes() + sum[0].rows() * ENTRY_BYTES;
      digests[shard] = sum[0].digest();
      all = all.plus(digests[shard]);
    }
    return all.equals(totals.digest());
  }

  /** Another scan of the same state, for a writer that has only just made this one. */
  LocalScan duplicate() {
    var other = new LocalScan(this);
    engine.reclaimer.hold(other);
    return other;
  }

  @Override
  public long version() {
    return state.version();
  }

  @Override
  public long position() {
    return state.position();
  }

  @Override
  public Digest digest() {
    return totals.digest();
  }

  @Override
  public List<Digest> shardDigests() {
    return List.of(digests);
  }

  @Override
  public long rows() {
    return totals.rows() - expiredRows;
  }

  @Override
  public LocalScan hideExpiredBy(long seconds) {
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

  @Override
  public long time() {
    return time;
  }

  @Override
  public long rowBytes() {
    return totals.rowBytes();
  }

  @Override
  public long shardBytes(int shard) {
    return sizes[shard];
  }

  @Override
  public RowChunk read(int firstShard, int endShard) {
    var out = new Encoder(Math.toIntExact(Arrays.stream(sizes, firstShard, endShard).sum()));
    var reader = new ShardReader(engine.dictionary);
    pass(
        firstShard,
        endShard,
        shard -> reader.read(contents[shard], digests[shard], _ -> true, out));
    return new RowChunk(firstShard, endShard, out.toBytes()).sweptTo(time);
  }

  @Override
  public HeldChunk hold(int firstShard, int endShard) {
    var rows = new ArrayList<HeldRow>();
    var reader = new ShardReader(engine.dictionary);
    pass(firstShard, endShard, shard -> reader.hold(contents[shard], digests[shard], rows));
    return new HeldChunk(firstShard, endShard, rows);
  }

  @Override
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

  void pass(int firstShard, int endShard, IntPredicate readsSoundly) {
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

  ShardRows rows(int shard) {
    return contents[shard];
  }

  Dictionary dictionary() {
    return engine.dictionary;
  }

  /** Has every id of the shards that it has yet to pass. */
  NameTable names() {
    return engine.dictionary.names();
  }

  Digest digest(int shard) {
    return digests[shard];
  }

  /**
   * Reads a shard's rows, even if it is distrusted, and lets go of it. Throws unless its memory was
   * sound throughout, and still the scan's.
   */
  <T> T readImages(int shard, Function<LongStream, T> read) {
    requireOpen();
    Table.require(progress.get(shard) != PASSED, "a shard is scanned twice");
    T result;
    try {
      LongStream.Builder images = LongStream.builder();
      forEachSoundImage(shard, images);
      result = read.apply(images.build());
      forEachSoundImage(shard, _ -> {}); // A row may have rotted between its check and its reading.
    } catch (DivergedException | MalformedException e) {
      requireOpen();
      engine.suspects.add(shard);
      throw Block.damaged(shard);
    } finally {
      requireOpen();
    }
    leave(shard);
    return result;
  }

  /** Checks the rows by their seals and their number. */
  private void forEachSoundImage(int shard, LongConsumer visitor) {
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

  /** For a block that is older than its state, and may yet be of another version. */
  boolean mayRead(long block) {
    int shard = Block.shard(block) % Shards.COUNT;
    return needs(shard) && contents[shard].mayLeadTo(block);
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
