package io.tidemark.store;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Longs;
import io.tidemark.store.memory.Slot;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** Every way in which the writer alters a shard's memory, under the eyes of views and scans. */
final class ShardWriter {
  private static final int FULL_PERCENT = 75;
  private static final int REBUILT_PERCENT = 55;

  /** A shard is repacked once one row in this many has a slot that it could do without. */
  static final int LOOSE_SHARE = 32;

  /** Repacking looks at each large row too, so one more slot may be loose for this many of them. */
  private static final int LARGE_ROWS_PER_LOOSE = 8;

  final Extents extents;

  private final Allocator allocator;
  private final Drafting drafting;
  private final Reclaimer reclaimer;
  private final Renewal renewal;

  /** Shards in which tombstones have piled up. */
  final BitSet untidy = new BitSet();

  /** Shards that are due for {@link Repacking}, the earliest first. */
  final Deque<Shard> toRepack = new ArrayDeque<>();

  ShardWriter(Allocator allocator, Drafting drafting, Reclaimer reclaimer, Renewal renewal) {
    this.allocator = allocator;
    this.drafting = drafting;
    this.reclaimer = reclaimer;
    this.renewal = renewal;
    extents = new Extents(allocator, drafting, reclaimer, renewal);
  }

  /** Allocates a block that is not a row's image, for the caller to fill. */
  long newBlock(int shard, int length) {
    return newBlock(shard, Block.NOT_AN_IMAGE, length);
  }

  /** The same, for a block of some {@linkplain Block#kind kind}, or an image after this slot. */
  long newBlock(int shard, long previous, int length) {
    long block = drafting.allocate(Block.HEADER_BYTES + length);
    Block.writeHeader(block, reclaimer.step(), previous, shard, length);
    return block;
  }

  /**
   * Writes a row's next image, after the one in slot {@code previous}, and returns its slot.
   *
   * @param row as an {@link ImagePacker} left it
   */
  long newImage(long keyHash, long previous, boolean exists, byte[] row, int offset, int length) {
    return newImage(
        keyHash, previous, exists, row, offset, length, BlockChecksum.sumOf(row, offset, length));
  }

  /** The same, given the row's {@link BlockChecksum#sumOf}. */
  long newImage(
      long keyHash, long previous, boolean exists, byte[] row, int offset, int length, long sum) {
    int tags = RowLayout.tagsOffset(row, offset, length);
    if (tags < offset + length && row[tags] == RowLayout.PAGED) {
      var pages = new Decoder(row, tags + 1, offset + length - tags - 1);
      long tagsBytes = pages.varint();
      var entries = new Encoder();
      newPages(keyHash, pages, entries);
      return newList(keyHash, previous, row, offset, tags - offset, tagsBytes, entries);
    }
    long hashed = Slot.ofHash(keyHash);
    long block = newBlock(Shards.of(keyHash), hashed | Slot.indexed(previous), length);
    Block.write(Block.body(block), row, offset, length);
    long kind = exists ? Slot.ROW : Slot.TOMBSTONE;
    BlockChecksum.write(block, kind, sum);
    renewal.onWritten(block);
    return Slot.withAddress(hashed | kind, block);
  }

  /** Writes packed pages, and appends their entries for a list. */
  void newPages(long keyHash, Decoder pages, Encoder entries) {
    while (pages.hasMore()) {
      byte[] bytes = pages.bytes();
      long page = newBlock(Shards.of(keyHash), Block.PAGE, Long.BYTES + bytes.length);
      MEMORY.set(JAVA_LONG, Block.body(page), keyHash);
      Block.write(Pages.firstName(page), bytes, 0, bytes.length);
      BlockChecksum.write(page, Slot.ROW);
      renewal.onWritten(page);
      Pages.addEntry(entries, page);
    }
  }

  void copyPage(long page, Encoder entries) {
    Pages.addEntry(entries, copyOf(page));
  }

  /** As {@link #newImage}, for a row in pages. Its key comes behind its length. */
  long newList(
      long keyHash, long previous, byte[] key, int offset, int length, long size, Encoder entries) {
    long hashed = Slot.ofHash(keyHash);
    int list = (int) Pages.list(length);
    long block =
        newBlock(
            Shards.of(keyHash),
            hashed | Slot.indexed(previous),
            list + Long.BYTES + entries.length());
    long body = Block.body(block);
    Block.write(body, key, offset, length);
    MEMORY.set(JAVA_BYTE, body + length, (byte) RowLayout.PAGED);
    Pages.write(body + list, size);
    Block.write(Pages.entry(body + list, 0), entries.array(), 0, entries.length());
    Pages.shift(body + list, Block.end(block), -(body + list));
    BlockChecksum.write(block, Slot.PAGED);
    return Slot.withAddress(hashed | Slot.PAGED, block);
  }

  /** Puts a slot in the place of {@code previous}, which is 0 for a new key. */
  void link(Shard shard, long previous, long slot) {
    link(shard, previous, slot, false);
  }

  /** As {@link #link(Shard, long, long)}, for an image that may have taken over the pages. */
  void link(Shard shard, long replaced, long slot, boolean inherits) {
    long previous = Slot.indexed(replaced);
    shard.beforeAltering();
    if (previous == 0 && lacksRoom(shard, 1)) {
      rebuild(shard, 1);
    } else if (reclaimer.frozen(shard)) {
      moveIndex(shard);
    }
    int position = Index.positionOf(shard.index(), slot, Slot.address(previous));
    if (position < 0) {
      shard.markDamaged();
      return;
    }
    Index.set(shard.index(), position, slot);
    if (previous == 0) {
      shard.slots++;
    } else {
      letGo(shard, previous, !inherits);
    }
    if (Slot.tombstone(slot)) {
      shard.lastTombstoneStep = reclaimer.step();
      untidy.set(shard.number);
    }
    noteLoose(shard, previous, slot);
  }

  private void noteLoose(Shard shard, long previous, long slot) {
    boolean packed = shard.buckets() != Buckets.NONE;
    boolean small = Buckets.take(slot) && (packed || Slot.live(slot));
    if (!small && !(packed && previous == 0)) {
      return;
    }
    shard.loosenedStep = reclaimer.step();
    Shard twin = shard.twin;
    if (packed
        && twin != null
        && twin.buckets() == shard.buckets()
        && !sharedWithTwin(shard, slot)) {
      return; // No repacking can move this row until one of the twins has gone.
    }
    shard.looseSlots += previous == 0 || !Buckets.take(previous) ? 1 : 0;
    repackIfDue(shard);
  }

  void repackIfDue(Shard shard) {
    if (shard.buckets() != Buckets.NONE
        ? shard.looseSlots
            > shard.rows / LOOSE_SHARE
                + Math.max(0, shard.slots - shard.looseSlots) / LARGE_ROWS_PER_LOOSE
        : BucketPacker.worthwhile(shard.looseSlots, shard.rows)
            && shard.rowBytes <= 2L * Buckets.MAX_ROW_BYTES * shard.rows) {
      repackLater(shard);
    }
  }

  /**
   * Has buckets take in what has changed, however little, so that no replaced row stays in them.
   */
  void repackIfLoose(Shard shard) {
    if (shard.buckets() != Buckets.NONE && shard.loosenedStep > 0) {
      repackLater(shard);
    }
  }

  /** Gives a shard that another writer left the tidying that it may have been due for. */
  void onInherited(Shard shard) {
    shard.lastTombstoneStep = reclaimer.step();
    untidy.set(shard.number);
    if (shard.slots > 0) {
      shard.loosenedStep = reclaimer.step();
      shard.looseSlots = shard.slots;
    }
  }

  private void repackLater(Shard shard) {
    if (shard.dueStep < 0) {
      shard.dueStep = shard.loosenedStep;
      toRepack.add(shard);
    }
  }

  /** Whether a slot leads to its own image, in use. A rotted one must not free or share another. */
  boolean genuine(long slot, int shard) {
    return Block.soundImage(slot, shard) && allocator.inUse(Slot.block(slot));
  }

  boolean inUse(long page) {
    return allocator.inUse(page);
  }

  static boolean sharedWithTwin(Shard shard, long slot) {
    return shard.twin != null && Index.holds(shard.twin.index(), slot);
  }

  void letGo(Shard shard, long slot, boolean withPages) {
    if (!sharedWithTwin(shard, slot) && genuine(slot, shard.number)) {
      long image = Slot.address(slot);
      reclaimer.retire(image);
      if (withPages && Pages.paged(image)) {
        retirePages(Pages.list(Block.tags(image)), Block.end(image));
      }
    }
  }

  private void retirePages(long list, long end) {
    for (int number = 0; number < Pages.count(list, end); number++) {
      try {
        retirePage(Pages.block(list, number));
      } catch (MalformedException e) {
        // A page that cannot be told from another's is left where it is.
      }
    }
  }

  private void retirePage(long page) {
    if (inUse(page)) {
      reclaimer.retire(page);
    }
  }

  /**
   * Gives the shard a new index with room for {@code more} keys. Tombstones that no view needs are
   * dropped, except beside a twin, where they mark the staged keys, and over buckets.
   */
  void rebuild(Shard shard, int more) {
    boolean drops = !shard.needsTombstones() && shard.buckets() == Buckets.NONE;
    var dropped = new Longs();
    replaceIndex(
        shard,
        indexWithout(
            shard,
            slot -> {
              if (drops && Slot.tombstone(slot) && unseen(Slot.block(slot), shard.number)) {
                dropped.push(slot);
                return true;
              }
              return false;
            },
            more));
    shard.slots -= dropped.size();
    while (!dropped.isEmpty()) {
      letGo(shard, dropped.pop(), false);
    }
  }

  /** Writes an index with all but some of the shard's slots, and room for {@code more}. */
  long indexWithout(Shard shard, LongPredicate dropped, int more) {
    long old = shard.index();
    var kept = new Longs();
    for (int i = 0; i < Index.capacity(old); i++) {
      long slot = Index.get(old, i);
      if (slot != 0 && !dropped.test(slot)) {
        kept.push(slot);
      }
    }
    long index = kept.size() + more > 0 ? emptyIndex(shard, kept.size() + more) : Index.EMPTY;
    while (!kept.isEmpty()) {
      long slot = kept.pop();
      Index.set(index, Index.positionOf(index, slot, 0), slot);
    }
    return index;
  }

  private static boolean lacksRoom(Shard shard, int more) {
    return ((long) shard.slots + more) * 100 > (long) Index.capacity(shard.index()) * FULL_PERCENT;
  }

  private long emptyIndex(Shard shard, int keys) {
    return Index.cleared(newIndex(shard.number, keys));
  }

  /** One with room for so many keys, which has yet to be {@linkplain Index#cleared cleared}. */
  long newIndex(int shard, int keys) {
    int capacity = (int) (keys * 100L / REBUILT_PERCENT) + 2;
    return Index.of(newBlock(shard, capacity * Long.BYTES), capacity);
  }

  /**
   * Writes the indexes that these drafts need, within {@link Drafting#allOrNone}, so that linking
   * them takes no more memory. Each is for {@link #replaceIndex}, before any draft is linked.
   */
  void draftIndexes(List<ImageDraft> drafts, Map<Shard, Long> indexes) {
    draftIndexes(drafts, indexes, false);
  }

  /**
   * With {@code endsScans}, a scan ends if all fits but the copy of an index that it holds. The
   * step is then worth another try.
   */
  void draftIndexes(List<ImageDraft> drafts, Map<Shard, Long> indexes, boolean endsScans) {
    var frozen = new LinkedHashSet<Shard>();
    try {
      for (ImageDraft draft : drafts) {
        if (draft.slot() != 0 && Slot.indexed(draft.previous()) == 0) {
          draft.shard().draftedKeys++;
          if (draft.sharer() != null) {
            draft.sharer().draftedKeys++;
          }
        }
      }
      for (ImageDraft draft : drafts) {
        if (draft.slot() != 0) {
          draftIndex(draft.shard(), indexes, frozen);
          if (draft.sharer() != null) {
            draftIndex(draft.sharer(), indexes, frozen);
          }
        }
      }
    } finally {
      for (ImageDraft draft : drafts) {
        draft.shard().draftedKeys = 0;
        if (draft.sharer() != null) {
          draft.sharer().draftedKeys = 0;
        }
      }
    }
    for (Shard shard : frozen) {
      try {
        indexes.put(shard, copyOfIndex(shard));
      } catch (TableFullException e) {
        if (endsScans) {
          reclaimer.expireScansOf(shard);
        }
        throw e;
      }
    }
  }

  private void draftIndex(Shard shard, Map<Shard, Long> indexes, Set<Shard> frozen) {
    if (shard.draftedKeys > 0 && lacksRoom(shard, shard.draftedKeys)) {
      indexes.computeIfAbsent(shard, _ -> grownIndex(shard, shard.draftedKeys));
    } else if (reclaimer.frozen(shard)) {
      frozen.add(shard);
    }
  }

  /** It keeps the tombstones, which drafts may replace. */
  private long grownIndex(Shard shard, int more) {
    long old = shard.index();
    long index = emptyIndex(shard, shard.slots + more);
    for (int i = 0; i < Index.capacity(old); i++) {
      long slot = Index.get(old, i);
      if (slot != 0) {
        int position = Index.positionOf(index, slot, 0);
        if (position < 0) {
          shard.markDamaged();
        } else {
          Index.set(index, position, slot);
        }
      }
    }
    return index;
  }

  private boolean unseen(long tombstone, int shard) {
    return Block.sound(tombstone, shard) && Block.born(tombstone) <= reclaimer.horizon();
  }

  /** Gives the shard a copy of its index, in another block. */
  void moveIndex(Shard shard) {
    replaceIndex(shard, copyOfIndex(shard));
  }

  void replaceIndex(Shard shard, long index) {
    if (shard.index() != Index.EMPTY) {
      reclaimer.retire(Index.block(shard.index()));
    }
    shard.index(index);
  }

  private long copyOfIndex(Shard shard) {
    int capacity = Index.capacity(shard.index());
    if (capacity == 0) {
      return Index.EMPTY;
    }
    long old = shard.index();
    long copy = Index.of(newBlock(shard.number, capacity * Long.BYTES), capacity);
    for (int i = 0; i < capacity; i++) {
      Index.set(copy, i, Index.get(old, i));
    }
    return copy;
  }

  /**
   * Moves a block, if it is an index, part of buckets, a newest image or such a one's page, in
   * either twin.
   */
  void move(Shard shard, long block) {
    long kind = Block.kind(block);
    if (kind == Block.BUCKETS || kind == Block.EXTENT) {
      if (!extents.move(shard, block) && shard.twin != null) {
        extents.move(shard.twin, block);
      }
    } else if (kind != Block.PAGE) {
      thaw(shard);
      moveWithTwin(shard, block, 0);
    } else if (!movePage(shard, block) && shard.twin != null) {
      movePage(shard.twin, block);
    }
  }

  /** Gives a newest image of the shard another body, which must spell the same row. */
  void rewrite(Shard shard, long image, Encoder body) {
    thaw(shard);
    long copy = drafting.allocate(Block.HEADER_BYTES + body.length());
    Block.writeHeader(copy, Block.born(image), Block.previous(image), shard.number, body.length());
    Block.write(Block.body(copy), body.array(), 0, body.length());
    BlockChecksum.write(copy, Slot.ROW);
    moveWithTwin(shard, image, copy);
  }

  /** Copies the indexes that scans hold first, so that a move cannot fail between the twins. */
  private void thaw(Shard shard) {
    if (reclaimer.frozen(shard)) {
      moveIndex(shard);
    }
    if (shard.twin != null && reclaimer.frozen(shard.twin)) {
      moveIndex(shard.twin);
    }
  }

  private void moveWithTwin(Shard shard, long block, long existingCopy) {
    long copy = moveWithin(shard, block, existingCopy);
    if (shard.twin != null) {
      moveWithin(shard.twin, block, copy);
    }
  }

  /** The list changes in place. Whoever read the old entry still holds the old page. */
  private boolean movePage(Shard shard, long page) {
    for (long slot : Index.slotsOfHash(shard.index(), Pages.keyHash(page))) {
      long entry = genuine(slot, shard.number) ? Pages.entryOf(Slot.address(slot), page) : 0;
      if (entry != 0) {
        Pages.repoint(entry, page, copyOf(page));
        reclaimer.retire(page);
        return true;
      }
    }
    return false;
  }

  /** The header goes along, so views and scans take the copy for the block itself. */
  private long copyOf(long block) {
    int bytes = Block.HEADER_BYTES + Block.length(block);
    long copy = drafting.allocate(bytes);
    MemorySegment.copy(MEMORY, block, MEMORY, copy, bytes);
    Block.writeHeader(
        copy, Block.born(block), Block.previous(block), Block.shard(block), Block.length(block));
    if (Block.isImage(copy) && Pages.paged(copy)) {
      Pages.shift(Pages.list(Block.tags(copy)), Block.end(copy), block - copy);
    }
    renewal.onWritten(copy);
    return copy;
  }

  private long moveWithin(Shard shard, long block, long existingCopy) {
    if (Index.block(shard.index()) == block) {
      moveIndex(shard);
      return 0;
    }
    int position = Index.positionOf(shard.index(), Block.previous(block), block);
    if (position < 0) {
      return 0;
    }
    long copy = existingCopy == 0 ? copyOf(block) : existingCopy;
    long slot = Index.get(shard.index(), position);
    link(shard, slot, Slot.withAddress(slot, copy), true);
    return copy;
  }

  /** A twin with no rows. */
  Shard emptyTwin(Shard shard) {
    if (shard.twin != null) {
      discard(shard.twin);
    }
    var twin = new Shard(shard.number);
    twin.twin = shard;
    shard.twin = twin;
    shard.level = false;
    return twin;
  }

  /** A twin with the same rows, and room in its index for {@code more}. */
  Shard equalTwin(Shard shard, int more) {
    Shard twin = emptyTwin(shard);
    twin.index(more > 0 && lacksRoom(shard, more) ? grownIndex(shard, more) : copyOfIndex(shard));
    twin.buckets(shard.buckets());
    twin.slots = shard.slots;
    twin.looseSlots = shard.looseSlots;
    if (shard.damaged()) {
      twin.markDamaged();
    }
    twin.count(shard.totals());
    return twin;
  }

  /** Retires the rows of a shard that has no twin, and marks it as damaged. Its totals stay. */
  void clear(Shard shard) {
    shard.markDamaged();
    discard(shard);
    shard.discarded = false;
    shard.buckets(Buckets.NONE);
    shard.index(Index.EMPTY);
    shard.slots = 0;
  }

  /** Retires all that a shard does not share with its twin. Open views go on reading it. */
  void discard(Shard shard) {
    if (shard.discarded) {
      return;
    }
    shard.discarded = true;
    long index = shard.index();
    for (int i = 0; i < Index.capacity(index); i++) {
      long slot = Index.get(index, i);
      if (slot != 0) {
        letGo(shard, slot, true);
      }
    }
    if (index != Index.EMPTY) {
      reclaimer.retire(Index.block(index));
    }
    Shard twin = shard.twin;
    if (twin == null || twin.buckets() != shard.buckets()) {
      extents.retire(shard);
    } else if (twin.slots > 0) {
      // The rows in which the two differed could not be repacked until now.
      twin.loosenedStep = Math.max(twin.loosenedStep, reclaimer.step() - 1);
      if (twin.slots > twin.rows / LOOSE_SHARE) {
        repackIfLoose(twin);
      }
    }
    if (twin != null) {
      twin.twin = null;
      shard.twin = null;
    }
  }
}
