package io.tidemark.store;

import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowLayout;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import org.jspecify.annotations.Nullable;

/**
 * One whole state of a table, for any number of reads. Takes no lock, and need make no garbage.
 *
 * <p>A view belongs to one thread at a time, and may be opened again after it is closed. One that
 * keeps replaced rows from being freed for longer than {@link TableSettings#viewLifetime} expires.
 * Every read checks for that <em>after</em> touching memory, so it never returns reused bytes.
 */
public final class TableView implements AutoCloseable {
  /** A view keeps no larger buffer than this between reads. */
  private static final int KEPT_BUFFER_BYTES = 64 << 10;

  private final Engine engine;
  private final State.Source source;
  private long[] place;

  /**
   * The state that it last opened. It stays after closing, so that reopening stores no reference.
   */
  private @Nullable State state;

  /** The step that it has pinned, while it is open. */
  private long step = Pins.NO_STEP;

  /** Counts openings and closings, so that a row can tell whether its own opening still lasts. */
  private long opening;

  /** Its {@link #time}, or -1 until that is needed: most views never read the clock. */
  private long time = -1;

  private int foundShard;

  private @Nullable TagFinder finder;
  private @Nullable WholeTags spareTags;

  TableView(Engine engine, State.Source source) {
    this.engine = engine;
    this.source = source;
    place = engine.pins.firstPlace();
  }

  /**
   * Pins the newest state, letting go of any that the view has.
   *
   * @throws NotReadyException if no version is loaded
   */
  @SuppressWarnings("ReferenceEquality")
  public TableView open() {
    close();
    while (true) {
      State newest = source.current;
      if (newest == null) {
        throw new NotReadyException("no version of the table is loaded");
      }
      long newestStep = newest.step();
      if (!Pins.pin(place, newestStep)) {
        place = engine.pins.pinAnywhere(newestStep);
      }
      // The writer publishes and then looks for pins, so it has seen this one or not moved on.
      if (source.current == newest) {
        // Storing a reference costs the collector's write barrier, which under G1 has a fence.
        if (state != newest) {
          state = newest;
        }
        step = newestStep;
        time = -1;
        return this;
      }
      Pins.unpin(place, newestStep);
    }
  }

  /** As {@link #open}, with this {@link #time} in place of the clock's. */
  public TableView openAt(long seconds) {
    open().time = Math.max(0, seconds);
    return this;
  }

  /**
   * The Unix second by which it hides expired tags and rows. That is fixed when it is first needed,
   * and is no earlier than that of any view before, or of any change that it shows.
   */
  public long time() {
    if (time < 0) {
      time = engine.viewClock.seconds();
    }
    return time;
  }

  @Override
  public void close() {
    if (isOpen()) {
      Pins.unpin(place, step);
      step = Pins.NO_STEP;
      opening++;
    }
  }

  boolean isOf(State.Source states) {
    return source.equals(states);
  }

  public boolean isOpen() {
    return step != Pins.NO_STEP;
  }

  /** Whether it is open, but has been held for so long that its reads fail. */
  public boolean expired() {
    return isOpen() && !engine.pins.stillValid(step);
  }

  public long version() {
    return state().version();
  }

  public long position() {
    return state().position();
  }

  public long rows() {
    return state().rows();
  }

  /** When this state was known to be the head, on the table's clock, or {@link Table#UNKNOWN}. */
  public long freshAsOfNanos() {
    return state().freshAsOfNanos();
  }

  /** As {@link #freshAsOfNanos}, less any time that the table's clock may since have missed. */
  public long surelyFreshAsOfNanos() {
    return engine.pauses.earliest(freshAsOfNanos());
  }

  public @Nullable Row get(byte[] key) {
    return get(key, 0, key.length);
  }

  /**
   * The key's row, valid until the view closes, or null if there is none. The row is a small
   * handle; {@link #get(byte[], int, int, Row)} allocates nothing.
   *
   * @throws DivergedException if the key's shard cannot be vouched for
   * @throws ViewExpiredException if the view is closed or has expired
   */
  public @Nullable Row get(byte[] key, int offset, int length) {
    long found = find(key, offset, length);
    return found == 0 ? null : new Row().point(this, opening, found, length, foundShard);
  }

  /**
   * As {@link #get}, but points the caller's own row at the result, and says whether there is one.
   */
  public boolean get(byte[] key, int offset, int length, Row into) {
    into.clear();
    long found = find(key, offset, length);
    if (found != 0) {
      into.point(this, opening, found, length, foundShard);
    }
    return found != 0;
  }

  /** The block of the key's image in this state, or 0. */
  private long find(byte[] key, int offset, int length) {
    State pinned = state();
    long keyHash = Shards.hash(key, offset, length);
    int shard = Shards.of(keyHash);
    try {
      long slot = Index.find(pinned.index(shard), keyHash, key, offset, length);
      if (slot != 0 && Block.born(Slot.address(slot)) > step) {
        slot = imageAt(step, slot, shard);
      }
      if (!Slot.hasAddress(slot)) {
        slot = Buckets.find(pinned.buckets(shard), keyHash, key, offset, length);
      }
      foundShard = shard;
      return Slot.live(slot) && !hasExpired(Slot.address(slot), length) ? Slot.address(slot) : 0;
    } catch (MalformedException e) {
      suspect(shard);
      throw Block.damaged(shard);
    } catch (DivergedException e) {
      suspect(shard);
      throw e;
    } finally {
      requireValid(opening);
    }
  }

  private boolean hasExpired(long image, int keyLength) {
    long tags = Block.body(image) + RowLayout.prefixBytes(keyLength) + keyLength;
    long end = Block.end(image);
    return TagFinder.mayExpire(tags, end) && !finder().anyLive(tags, end, time());
  }

  /** Walks back from a row's newest image to the one that a step saw. */
  private static long imageAt(long step, long newest, int shard) {
    long slot = newest;
    for (long later = Long.MAX_VALUE; Slot.address(slot) != 0; ) {
      long block = Block.image(slot, shard);
      long born = Block.born(block);
      if (born <= step) {
        if (!Seal.holdsFor(slot)) {
          throw Block.damaged(shard);
        }
        break;
      }
      if (born >= later) {
        throw Block.damaged(shard);
      }
      later = born;
      slot = Block.previous(block);
    }
    return slot;
  }

  private State state() {
    if (state == null || !isOpen()) {
      throw new ViewExpiredException("the view is closed");
    }
    return state;
  }

  /** Throws unless all that was read so far was the state's, in this opening of the view. */
  void requireValid(long rowOpening) {
    if (rowOpening != opening) {
      throw new ViewExpiredException("the row's view is closed");
    }
    if (!engine.pins.stillValid(step)) {
      throw new ViewExpiredException("the view was held too long, or its table was closed");
    }
  }

  /** Has the writer look at a shard in which a read has met damage. */
  void suspect(int shard) {
    if (!state().shards()[shard].refusesReads()) {
      engine.suspects.add(shard);
    }
  }

  Dictionary dictionary() {
    return engine.dictionary;
  }

  TagFinder finder() {
    if (finder == null) {
      finder = new TagFinder();
    }
    return finder;
  }

  /** What it takes to read all of a row's tags. */
  record WholeTags(ImageReader reader, Encoder buffer, TagCursor cursor) {}

  /** Lends the buffers that rows unpack their tags into. Visits may nest. */
  WholeTags borrow() {
    WholeTags lent = spareTags;
    spareTags = null;
    return lent != null
        ? lent
        : new WholeTags(new ImageReader(engine.dictionary), new Encoder(0), new TagCursor());
  }

  void giveBack(WholeTags lent) {
    if (lent.buffer.array().length <= KEPT_BUFFER_BYTES) {
      spareTags = lent;
    }
  }
}
