package io.tidemark.store;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowLayout;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.MappedFile;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps a shared file's {@link FileNames} level with the dictionary. Belongs to the writer. */
final class NamesMirror {
  private final long origin;
  private final FileNames stored;
  private final Dictionary dictionary;
  private final Allocator allocator;
  private final Reclaimer reclaimer;
  private final byte[] spelled = new byte[2 + Limits.TAG_NAME_BYTES];

  private long block;
  private long next;

  /** Within an era ids are given out in order, and all below this one have been copied. */
  private int copiedBelow;

  private long copiedEra = -1;
  private long copiedStamp = -1;

  // Readers only ask whether these have changed, so a successor need not know their last values.
  private long storedEra = ThreadLocalRandom.current().nextLong();
  private long storedStamp = storedEra;

  NamesMirror(MappedFile file, Dictionary dictionary, Allocator allocator, Reclaimer reclaimer) {
    origin = file.origin;
    stored = new FileNames(file);
    this.dictionary = dictionary;
    this.allocator = allocator;
    this.reclaimer = reclaimer;
  }

  /**
   * Copies the names that have been learned. Comes between packing a row and linking it.
   *
   * @throws TableFullException if the file cannot grow
   */
  void catchUp() {
    if (dictionary.stamp() == copiedStamp) {
      return;
    }
    Dictionary.Contents now = dictionary.contents();
    if (now.era() != copiedEra || !append(now)) {
      rewrite(now);
    }
    copiedStamp = now.stamp();
    storedStamp++;
    list();
  }

  private void list() {
    FileLayout.store(origin + FileLayout.NAMES, block - origin);
    FileLayout.store(origin + FileLayout.NAMES_ERA, storedEra);
    FileLayout.store(origin + FileLayout.NAMES_STAMP, storedStamp);
  }

  private boolean append(Dictionary.Contents now) {
    if (now.firstFree() > FileNames.capacity(block) || !Block.sound(block, Block.shard(block))) {
      return false;
    }
    for (; copiedBelow < now.firstFree(); copiedBelow++) {
      if (now.names().has(copiedBelow)
          && FileNames.intAt(FileNames.locator(block, copiedBelow)) == 0
          && !add(now.names(), copiedBelow)) {
        return false;
      }
    }
    return true;
  }

  private void rewrite(Dictionary.Contents now) {
    NameTable names = now.names();
    int capacity = Math.min(names.capacity(), 1 << NameTable.ID_BITS);
    int length = (3 * Integer.BYTES + Long.BYTES) * capacity + names.text().length;
    long fresh = allocator.allocate(Block.HEADER_BYTES + length);
    if (block != 0) {
      reclaimer.retire(block);
    }
    block = fresh;
    Block.writeHeader(
        block, reclaimer.step(), Block.NAMES, Integer.numberOfTrailingZeros(capacity), length);
    MEMORY.asSlice(Block.body(block), 2L * Integer.BYTES * capacity).fill((byte) FileNames.EMPTY);
    MEMORY.asSlice(FileNames.locator(block, 0), (long) Integer.BYTES * capacity).fill((byte) 0);
    next = FileNames.locator(block, capacity);
    dictionary.ids().stream().filter(names::has).forEach(id -> add(names, id));
    copiedBelow = now.firstFree();
    copiedEra = now.era();
    storedEra++;
  }

  /**
   * Says whether there was room. The hash is carried over, so a rotted name still fails its check.
   */
  private boolean add(NameTable names, int id) {
    int prefix = RowLayout.prefixBytes(names.length(id));
    long end = next + Long.BYTES + prefix + names.length(id);
    int hash = (int) names.hashOf(id);
    int tries = 0;
    while (tries < 2 * FileNames.capacity(block)
        && FileNames.intAt(FileNames.slot(block, hash + tries)) != FileNames.EMPTY) {
      tries++;
    }
    if (end > Block.end(block)
        || tries == 2 * FileNames.capacity(block)
        || names.start(id) + names.length(id) > names.text().length) {
      return false;
    }
    int slot = (hash & ~NameTable.MAX_ID) | id;
    MEMORY.set(JAVA_INT_UNALIGNED, next, slot);
    MEMORY.set(JAVA_INT_UNALIGNED, next + Integer.BYTES, FileNames.check(names.hashOf(id), id));
    Block.write(
        next + Long.BYTES, names.text(), names.start(id) - prefix, prefix + names.length(id));
    FileNames.INTS.setRelease(MEMORY, FileNames.locator(block, id), (int) (next - block));
    FileNames.INTS.setRelease(MEMORY, FileNames.slot(block, hash + tries), slot ^ FileNames.EMPTY);
    next = end;
    return true;
  }

  /**
   * Gives the dictionary the names in the file, and returns their block. The next name that is
   * learned goes into a new one, as the last writer may have left half an entry.
   *
   * @throws MalformedException if they are damaged
   */
  long inherit() {
    block = stored.block();
    for (int id = 1; id < FileNames.capacity(block); id++) {
      if (FileNames.intAt(FileNames.locator(block, id)) != 0 && isFound(id)) {
        dictionary.inherit(id, name(id));
      }
    }
    requireSoundSlots(0, 1);
    copiedStamp = dictionary.stamp();
    list();
    return block;
  }

  private byte[] name(int id) {
    return new Decoder(spelled, 0, stored.spell(id, spelled, 0)).bytes();
  }

  private void requireSoundSlots(int first, int stride) {
    for (int position = first; position < 2 * FileNames.capacity(block); position += stride) {
      int slot = FileNames.intAt(FileNames.slot(block, position)) ^ FileNames.EMPTY;
      if (slot != 0) {
        requireFound(slot & NameTable.MAX_ID);
      }
    }
  }

  private void requireFound(int id) {
    Decoder.require(isFound(id), "a name has rotted");
  }

  private boolean isFound(int id) {
    byte[] name = name(id);
    return stored.find(name, NameTable.hash(name, 0, name.length)) == id;
  }

  /**
   * Checks the slots and ids from {@code first} on, at this stride. After rot, the next {@link
   * #catchUp} writes all anew.
   */
  void scrub(int first, int stride) {
    if (block == 0) {
      return;
    }
    list();
    try {
      stored.block();
      requireSoundSlots(first, stride);
      NameTable names = dictionary.names();
      for (int id = first; id < FileNames.capacity(block); id += stride) {
        if (FileNames.intAt(FileNames.locator(block, id)) != 0
            || (id < copiedBelow && dictionary.era() == copiedEra && names.has(id))) {
          requireFound(id);
        }
      }
    } catch (MalformedException e) {
      copiedEra = -1;
      copiedStamp = -1;
    }
  }
}
