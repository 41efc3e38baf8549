package io.tidemark.store;

import static io.tidemark.core.codec.Decoder.require;

import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Pins;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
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

  private final ViewSource source;

  /** Where it last pinned a step, if its source has pins. */
  private long @Nullable [] place;

  private long groups;

  /**
   * The state that it last opened. It stays after closing, so that reopening stores no reference.
   */
  private @Nullable ViewState state;

  /** The step that it has pinned, while it is open. */
  private long step = Pins.NO_STEP;

  /** Counts openings and closings, so that a row can tell whether its own opening still lasts. */
  private long opening;

  /** Its {@link #time}, or -1 until that is needed: most views never read the clock. */
  private long time = -1;

  private int foundShard;

  private @Nullable LookupPrefetch ahead;
  private @Nullable TagFinder finder;
  private @Nullable WholeTags spareTags;

  TableView(Engine engine, State.Source published) {
    this(new LocalSource(engine, published));
  }

  TableView(ViewSource source) {
    this.source = source;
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
      ViewState newest = source.newest();
      if (newest == null) {
        throw new NotReadyException("no version of the table is loaded");
      }
      if (pin(newest)) {
        // Storing a reference costs the collector's write barrier, which under G1 has a fence.
        if (state != newest) {
          state = newest;
          groups = source.groups(newest);
        }
        step = newest.step();
        time = -1;
        return this;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean pin(ViewState newest) {
    Pins pins = source.pins();
    if (pins == null) {
      return true;
    }
    if (place == null) {
      place = pins.firstPlace();
    }
    if (!Pins.pin(place, newest.step())) {
      place = pins.pinAnywhere(newest.step());
    }
    // The writer publishes and then looks for pins, so it has seen this one or not moved on.
    if (source.newest() == newest) {
      return true;
    }
    Pins.unpin(place, newest.step());
    return false;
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
      time = source.seconds(state());
    }
    return time;
  }

  @Override
  public void close() {
    if (isOpen()) {
      if (place != null) {
        Pins.unpin(place, step);
      }
      step = Pins.NO_STEP;
      opening++;
    }
  }

  boolean isOf(State.Source states) {
    return source instanceof LocalSource local && local.published().equals(states);
  }

  boolean isOf(FileSource file) {
    return source.equals(file);
  }

  public boolean isOpen() {
    return step != Pins.NO_STEP;
  }

  /** Whether it is open, but has been held for so long that its reads fail. */
  public boolean expired() {
    return isOpen() && !source.stillValid(step);
  }

  /** Throws {@link NotReadyException} if its file's writer has dropped all the rows. */
  public void requireRows() {
    if (state() instanceof FileState shared) {
      shared.requireRows(Long.numberOfTrailingZeros(shared.groups()) * (Shards.COUNT / Long.SIZE));
    }
  }

  /** Closes it, and throws {@link NotReadyException}, if its state only stands for dropped rows. */
  public TableView unlessEmptied() {
    ViewState pinned = state();
    try {
      if (pinned.rows() == 0) {
        var _ = pinned.index(Long.numberOfTrailingZeros(groups) * (Shards.COUNT / Long.SIZE));
      }
      return this;
    } catch (DivergedException | NotReadyException _) {
      close();
      throw new NotReadyException("the table has dropped its rows, to load others in their place");
    }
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
    return source.surelyFreshAsOfNanos(state());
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
    long found = find(Shards.hash(key, offset, length), key, offset, length);
    return found == 0 ? null : new Row().point(this, opening, found, length, foundShard);
  }

  /**
   * As {@link #get}, but points the caller's own row at the result, and says whether there is one.
   */
  public boolean get(byte[] key, int offset, int length, Row into) {
    return get(Shards.hash(key, offset, length), key, offset, length, into);
  }

  /**
   * Looks up the first {@code count} keys, with their cache misses overlapping, and returns how
   * many have rows. Each of the caller's rows then says whether it {@link Row#exists}. Throws as
   * {@link #get} does.
   */
  public int getAll(byte[][] keys, int count, Row[] into) {
    if (ahead == null) {
      ahead = new LookupPrefetch();
    }
    ViewState pinned = state();
    for (int i = 0; i < count; i++) {
      into[i].clear();
    }
    int found = 0;
    for (int first = 0; first < count; first += LookupPrefetch.KEYS) {
      int size = Math.min(count - first, LookupPrefetch.KEYS);
      long[] hashes = ahead.read(pinned, keys, first, size);
      for (int i = 0; i < size; i++) {
        byte[] key = keys[first + i];
        found += get(hashes[i], key, 0, key.length, into[first + i]) ? 1 : 0;
      }
    }
    return found;
  }

  /** The same with new rows, and null for each key that has none. */
  public List<@Nullable Row> getAll(List<byte[]> keys) {
    var rows = new Row[keys.size()];
    Arrays.setAll(rows, _ -> new Row());
    getAll(keys.toArray(new byte[0][]), rows.length, rows);
    var found = new ArrayList<@Nullable Row>(rows.length);
    for (Row row : rows) {
      found.add(row.exists() ? row : null);
    }
    return found;
  }

  /** As {@link Row#tagsLength}, but with the expired tags that await their sweep; 0 for no row. */
  public int storedTagsLength(byte[] key) {
    long found = find(Shards.hash(key, 0, key.length), key, 0, key.length, true);
    return found == 0
        ? 0
        : new Row().point(this, opening, found, key.length, foundShard).storedLength();
  }

  /**
   * Visits the key and the row of each of a shard's rows, in the order of their keys. A shard
   * outside the slice has none. Throws as {@link #get} does.
   */
  public void forEachRow(int shard, BiConsumer<byte[], Row> visitor) {
    Objects.checkIndex(shard, Shards.COUNT);
    for (byte[] key : keysOf(state(), shard)) {
      Row row = get(key);
      if (row != null) {
        visitor.accept(key, row);
      }
    }
  }

  /** Every key that may have a row. Rows move from the index to the buckets, so that goes first. */
  private Set<byte[]> keysOf(ViewState pinned, int shard) {
    while (true) {
      long readable = source.readableBytes();
      var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
      LongConsumer list = slot -> keys.add(Block.key(Slot.address(slot)));
      try {
        if (holds(shard)) {
          long index = pinned.index(shard);
          for (int position = 0; position < Index.capacity(index); position++) {
            long slot = Index.get(index, position);
            if (slot != 0) {
              require(
                  Block.soundImage(slot, shard) && BlockChecksum.holdsFor(slot),
                  "an image is damaged");
              list.accept(slot);
            }
          }
          Buckets.forEach(pinned.buckets(shard), shard, list);
        }
        requireValid(opening);
        return keys;
      } catch (DivergedException | MalformedException e) {
        rethrowUnlessGrown(e, shard, readable);
      }
    }
  }

  private boolean holds(int shard) {
    return (groups >>> Shards.groupOf(shard) & 1) != 0;
  }

  /** What looks like damage may lie in a part of a shared file that was yet to be mapped. */
  private void rethrowUnlessGrown(RuntimeException damage, int shard, long readable) {
    requireValid(opening);
    suspect(shard);
    if (source.readableBytes() == readable) {
      throw damage instanceof DivergedException ? damage : Block.damaged(shard);
    }
  }

  private boolean get(long keyHash, byte[] key, int offset, int length, Row into) {
    into.clear();
    long found = find(keyHash, key, offset, length);
    if (found != 0) {
      into.point(this, opening, found, length, foundShard);
    }
    return found != 0;
  }

  /** The block of the key's image in this state, or 0. */
  private long find(long keyHash, byte[] key, int offset, int length) {
    return find(keyHash, key, offset, length, false);
  }

  private long find(long keyHash, byte[] key, int offset, int length, boolean evenExpired) {
    ViewState pinned = state();
    foundShard = Shards.of(keyHash);
    if (!holds(foundShard)) {
      throw new NotHeldException("the key is outside the slice that this host holds");
    }
    while (true) {
      long readable = source.readableBytes();
      try {
        long image = search(pinned, keyHash, key, offset, length, evenExpired);
        requireValid(opening);
        return image;
      } catch (DivergedException | MalformedException e) {
        rethrowUnlessGrown(e, foundShard, readable);
      }
    }
  }

  private long search(
      ViewState pinned, long keyHash, byte[] key, int offset, int length, boolean evenExpired) {
    int shard = Shards.of(keyHash);
    long slot = Index.find(pinned.index(shard), keyHash, key, offset, length);
    if (slot != 0 && Block.born(Slot.block(slot)) > step) {
      slot = Index.imageAt(step, slot, shard);
    }
    if (!Slot.hasAddress(slot)) {
      slot = Buckets.find(pinned.buckets(shard), keyHash, key, offset, length);
    }
    return Slot.live(slot) && (evenExpired || !hasExpired(Slot.address(slot), length))
        ? Slot.address(slot)
        : 0;
  }

  private boolean hasExpired(long image, int keyLength) {
    long tags = Block.body(image) + RowLayout.prefixBytes(keyLength) + keyLength;
    long end = Block.end(image);
    return TagFinder.mayExpire(tags, end) && !finder().anyLive(tags, end, time());
  }

  private ViewState state() {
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
    if (!source.stillValid(step)) {
      throw new ViewExpiredException("the view was held too long, or its table was closed");
    }
  }

  /** Says that a read has met damage in a shard. */
  void suspect(int shard) {
    source.onDamage(state(), shard);
  }

  Names dictionary() {
    return source.names();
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
        : new WholeTags(new ImageReader(dictionary()), new Encoder(0), new TagCursor());
  }

  void giveBack(WholeTags lent) {
    if (lent.buffer.array().length <= KEPT_BUFFER_BYTES) {
      spareTags = lent;
    }
  }
}
