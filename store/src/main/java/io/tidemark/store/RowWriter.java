package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowSplicer;
import io.tidemark.core.row.TagList;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns changes into new images, and keeps the shards' totals in step. */
final class RowWriter {
  private final ShardWriter shards;
  private final RowEditor editor = new RowEditor();
  private final RowSplicer splicer = new RowSplicer();
  private final TagFinder finder = new TagFinder();
  private final LongConsumer onTime;
  private final Dictionary dictionary;
  private final ImageReader reader;
  private final ImagePacker packer;
  private final PageEditor pages;
  private final Encoder loaded = new Encoder(0);
  private final TagList loadedParts = new TagList();
  private final Encoder packed = new Encoder(0);

  RowWriter(ShardWriter shards, Drafting drafting, Dictionary dictionary, LongConsumer onTime) {
    this.shards = shards;
    this.onTime = onTime;
    this.dictionary = dictionary;
    reader = new ImageReader(dictionary);
    packer = new ImagePacker(dictionary);
    pages = new PageEditor(shards, drafting, reader, packer);
  }

  /** Its buffers grow to the largest row that it has met. */
  long bufferBytes() {
    return Encoder.capacity(loaded, packed) + editor.bufferBytes() + pages.bufferBytes();
  }

  /**
   * Writes the image that a row's changes lead to, within {@link Drafting#allOrNone}. A row that
   * cannot be read marks its shard as damaged.
   *
   * @param sharer a twin that holds the same image, and is to get the same new one
   */
  ImageDraft draft(RowChanges row, Shard shard, @Nullable Shard sharer) {
    onTime.accept(row.changes.getLast().time());
    try {
      NextImage seen = row.workedOut();
      if (seen != null && isNewest(seen.previous(), shard) && row.after(seen.previous()) != null) {
        // Another thread has checked the image, so the writer need not read it.
        return draft(row, shard, sharer, seen);
      }
      long previous = shard.find(row.keyHash, row.key);
      if (Slot.indexed(previous) != 0 && !shards.genuine(previous, shard.number)) {
        throw Block.damaged(shard.number);
      }
      NextImage ready = row.after(previous);
      if (ready != null) {
        return draft(row, shard, sharer, ready);
      }
      long image = Slot.address(previous);
      boolean inPart = Slot.live(previous) && !sweepsAny(row, image);
      if (inPart && Pages.paged(image) && pages.draft(row, image)) {
        boolean inherits = sharer != null || !ShardWriter.sharedWithTwin(shard, previous);
        long slot = pages.write(row, previous, inherits);
        return new ImageDraft(
            shard, sharer, previous, slot, inherits, pages.difference(), pages.anomalies());
      }
      return draft(row, shard, sharer, next(row, previous, inPart));
    } catch (DivergedException | MalformedException e) {
      markDamaged(shard, sharer);
      return new ImageDraft(shard, sharer, 0, 0, false, Totals.NONE, 0);
    }
  }

  private boolean isNewest(long slot, Shard shard) {
    return Slot.indexed(slot) != 0
        && Index.holds(shard.index(), slot)
        && shards.inUse(Slot.block(slot));
  }

  private ImageDraft draft(RowChanges row, Shard shard, @Nullable Shard sharer, NextImage next) {
    long slot = next.length() == 0 ? 0 : write(row.keyHash, next);
    return new ImageDraft(
        shard, sharer, next.previous(), slot, false, next.difference(), next.anomalies());
  }

  /**
   * Works out what a row's changes make of this slot; null for a row in pages, or with no room. It
   * only reads the table, so any thread may call it that has this object to itself.
   */
  @Nullable NextImage workOut(RowChanges row, long previous) {
    boolean live = Slot.live(previous);
    return live && Pages.paged(Slot.address(previous))
        ? null
        : row.keep(next(row, previous, live && !sweepsAny(row, Slot.address(previous))));
  }

  /** The result's bytes are valid until the next call. */
  private NextImage next(RowChanges row, long previous, boolean inPart) {
    if (inPart && splice(row, Slot.address(previous))) {
      var difference = new Totals(splicer.difference(row.key), 0, splicer.grownBytes());
      return new NextImage(
          previous, true, packed.array(), packed.length(), difference, splicer.anomalies());
    }
    Totals before = totalsOf(previous);
    int anomalies = edit(row, previous);
    if (!editor.exists() && !Slot.live(previous)) {
      return new NextImage(previous, false, packed.array(), 0, Totals.NONE, anomalies);
    }
    Totals after = editor.exists() ? Totals.ofRow(editor.array(), 0, editor.length()) : Totals.NONE;
    packer.pack(row.keyHash, editor.array(), 0, editor.length(), loadedParts, packed.length(0));
    return new NextImage(
        previous, editor.exists(), packed.array(), packed.length(), after.minus(before), anomalies);
  }

  /** Whether a change may drop expired tags, for which it needs the whole row. */
  private boolean sweepsAny(RowChanges row, long image) {
    long horizon = 0;
    for (Change change : row.changes) {
      horizon = change.sweeps() ? Math.max(horizon, change.time()) : horizon;
    }
    if (horizon == 0) {
      return false;
    }
    for (Change change : row.changes) {
      if (change.earliestDeadline() <= horizon) {
        return true;
      }
    }
    return finder.anyExpired(Block.tags(image), Block.end(image), horizon);
  }

  /** Leaves the changed row in {@code editor}, and returns how many changes went amiss. */
  private int edit(RowChanges row, long previous) {
    if (Slot.live(previous) && !row.changes.getFirst().op().replaces()) {
      reader.readRow(Slot.address(previous), loaded.length(0), loadedParts);
      editor.load(loaded.array(), 0, loaded.length());
    } else {
      editor.loadAbsent(row.key);
      loadedParts.clear();
    }
    int anomalies = 0;
    for (Change change : row.changes) {
      if (editor.apply(change) != RowEditor.Outcome.APPLIED) {
        anomalies++;
      }
    }
    return anomalies;
  }

  private static void markDamaged(Shard shard, @Nullable Shard sharer) {
    shard.markDamaged();
    if (sharer != null) {
      sharer.markDamaged();
    }
  }

  /** Leaves the next image in {@code packed}, if the row is packed and can stay so. */
  private boolean splice(RowChanges row, long image) {
    long tags = Block.tags(image);
    long length = Block.end(image) - tags;
    if (length <= 0
        || length > RowLayout.MAX_BYTES
        || RowLayout.form(Block.u8(tags)) < RowLayout.NUMBERS_ONLY) {
      return false;
    }
    byte[] bytes = loaded.length(0).reserve((int) length + RowLayout.SLACK_BYTES);
    Block.read(tags, bytes, 0, (int) length);
    return splicer.splice(
        bytes,
        0,
        (int) length,
        row.changes,
        dictionary.names(),
        packer.idsFor(row.keyHash),
        packed.length(0).bytes(row.key));
  }

  /** Puts a draft in its indexes, and returns the difference that it makes. */
  Totals link(ImageDraft draft) {
    if (draft.slot() == 0) {
      return Totals.NONE;
    }
    try {
      link(draft, draft.shard());
      if (draft.sharer() != null) {
        link(draft, draft.sharer());
      }
      return draft.difference();
    } catch (DivergedException | MalformedException e) {
      markDamaged(draft.shard(), draft.sharer());
      return Totals.NONE;
    }
  }

  private void link(ImageDraft draft, Shard shard) {
    shards.link(shard, draft.previous(), draft.slot(), draft.inherits());
    shard.count(draft.difference());
  }

  private long write(long keyHash, NextImage next) {
    return shards.newImage(
        keyHash, next.previous(), next.exists(), next.row(), 0, next.length(), next.sum());
  }

  /** Packs a canonical row to take a slot's place. Its bytes are valid until the next call. */
  NextImage pack(long keyHash, long previous, byte[] row, int length) {
    Totals difference = Totals.ofRow(row, 0, length).minus(totalsOf(previous));
    packer.pack(keyHash, row, 0, length, null, packed.length(0));
    return new NextImage(previous, true, packed.array(), packed.length(), difference, 0);
  }

  /** Sets a row outright, in the place of any in slot {@code previous}. */
  void put(Shard shard, long keyHash, long previous, byte[] row, int length) {
    put(shard, keyHash, pack(keyHash, previous, row, length));
  }

  void put(Shard shard, long keyHash, NextImage next) {
    shards.link(shard, next.previous(), write(keyHash, next));
    shard.count(next.difference());
  }

  /**
   * What the slot's row amounts to, if it has one. Hashes what memory really holds, so that rot in
   * a row shows in the digest when it changes.
   */
  Totals totalsOf(long slot) {
    if (!Slot.live(slot)) {
      return Totals.NONE;
    }
    long image = Slot.address(slot);
    try {
      return reader.totals(image, dictionary.names());
    } catch (MalformedException e) {
      throw new DivergedException("a row's memory is damaged; it awaits repair");
    }
  }

  /** Replaces a buffer's content with the slot's canonical row. */
  void read(long slot, Encoder into) {
    reader.readRow(Slot.address(slot), into.length(0), null);
  }

  /** Packs a served image anew, if more of its names have ids by now. Returns its row's size. */
  int repack(Shard shard, long image) {
    if (!BlockChecksum.holds(image, Slot.ROW)) {
      return Block.length(image);
    }
    try {
      reader.readRow(image, loaded.length(0), loadedParts);
      int keyLength = Block.shortLength(Block.body(image));
      long keyHash = Shards.hash(loaded.array(), RowLayout.prefixBytes(keyLength), keyLength);
      packer.pack(keyHash, loaded.array(), 0, loaded.length(), loadedParts, packed.length(0));
      if (packed.length() < Block.length(image)
          && loaded.length() <= RowLayout.MAX_BYTES
          && Index.positionOf(shard.index(), Block.previous(image), image) >= 0) {
        shards.rewrite(shard, image, packed);
      }
    } catch (MalformedException e) {
      // The scrub finds it.
    }
    return loaded.length();
  }
}
