package io.tidemark.store;

import static io.tidemark.core.codec.Decoder.require;
import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.core.row.TagList;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.MappedFile;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Reads the dictionary of a shared file in place. Safe on any thread.
 *
 * <p>It is one block, which has the logarithm of its capacity in place of a shard. Its body is two
 * slots for each id, then where each id's entry is, and then the entries: the slot again, a check,
 * and the name behind its length. {@link NamesMirror} writes it.
 */
final class FileNames implements Names {
  /** Slots are stored under this, so that zeros do not pass for empty ones. */
  static final int EMPTY = 0x5A5A5A5A;

  static final VarHandle INTS = JAVA_INT.varHandle();

  /** A counter of the file's, and the number that no other dictionary of this process has. */
  private record Renumbered(long stored, long own) {}

  private final MappedFile file;
  private final RowUnpacker.Speller speller = this::spell;
  private volatile Renumbered era = new Renumbered(0, Dictionary.newStamp());
  private volatile Renumbered stamp = new Renumbered(0, Dictionary.newStamp());

  FileNames(MappedFile file) {
    this.file = file;
  }

  static int capacity(long block) {
    return 1 << Math.min(Block.shard(block), NameTable.ID_BITS);
  }

  /** Where a slot is. Any position wraps around. */
  static long slot(long block, int position) {
    return Block.body(block) + (long) Integer.BYTES * (position & (2 * capacity(block) - 1));
  }

  /** Where the distance of an id's entry from the block is. */
  static long locator(long block, int id) {
    return Block.body(block) + Integer.BYTES * (2L * capacity(block) + id);
  }

  static int check(long nameHash, int id) {
    return (int) (nameHash >>> 31) ^ id;
  }

  static int intAt(long address) {
    return (int) INTS.getAcquire(MEMORY, address);
  }

  @Override
  public long era() {
    long stored = FileLayout.loadUnchecked(file.origin + FileLayout.NAMES_ERA);
    Renumbered known = era;
    if (known.stored != stored) {
      known = new Renumbered(stored, Dictionary.newStamp());
      era = known;
    }
    return known.own;
  }

  @Override
  public long stamp() {
    long stored = FileLayout.loadUnchecked(file.origin + FileLayout.NAMES_STAMP);
    Renumbered known = stamp;
    if (known.stored != stored) {
      known = new Renumbered(stored, Dictionary.newStamp());
      stamp = known;
    }
    return known.own;
  }

  /** The newest block, as a row that is packed anew may have ids that its step's block lacks. */
  long block() {
    long offset = FileLayout.load(file.origin + FileLayout.NAMES);
    require(offset < file.limitBytes && offset % Long.BYTES == 0, "the dictionary is out of place");
    if (FileLayout.load(file.origin + FileLayout.SIZE) > file.bytes()) {
      file.catchUp();
    }
    long block = file.origin + offset;
    require(
        Block.sound(block, Block.shard(block)) && Block.kind(block) == Block.NAMES,
        "the dictionary is damaged");
    return block;
  }

  /** Checks each entry that it passes, as one that has rotted may be this name's. */
  @Override
  public int find(byte[] name, int hash) {
    long block = block();
    for (int tries = 0; tries < 2 * capacity(block); tries++) {
      int slot = intAt(slot(block, hash + tries)) ^ EMPTY;
      if (slot == 0) {
        return 0;
      }
      int id = slot & NameTable.MAX_ID;
      long entry = entry(block, id);
      require((int) Block.word(entry) == slot, "a name has rotted");
      if ((slot ^ hash) >>> NameTable.ID_BITS == 0 && spells(entry, id, name)) {
        return id;
      }
    }
    throw new MalformedException("the dictionary has no empty slot");
  }

  private boolean spells(long entry, int id, byte[] name) {
    long text = entry + Long.BYTES;
    if (Block.shortLength(text) == name.length
        && Block.equal(text + RowLayout.prefixBytes(name.length), name, 0, name.length)) {
      requireSound(entry, id, name, 0, name.length);
      return true;
    }
    spell(id, new byte[2 + Limits.TAG_NAME_BYTES], 0);
    return false;
  }

  private static long entry(long block, int id) {
    int distance = id < capacity(block) ? intAt(locator(block, id)) : 0;
    require(distance > 0, "a row has a name that the dictionary lacks");
    return block + distance;
  }

  private static void requireSound(long entry, int id, byte[] name, int offset, int length) {
    require(
        (int) (Block.word(entry) >>> 32) == check(Digest.ofName(name, offset, length), id),
        "a name has rotted");
  }

  /** Copies an id's name behind its length, and returns the end. */
  int spell(int id, byte[] to, int at) {
    long entry = entry(block(), id);
    int length = Block.shortLength(entry + Long.BYTES);
    int start = at + RowLayout.prefixBytes(length);
    require(length <= Limits.TAG_NAME_BYTES && start + length <= to.length, "a name has rotted");
    Block.read(entry + Long.BYTES, to, at, start + length - at);
    requireSound(entry, id, to, start, length);
    return start + length;
  }

  @Override
  public void unpack(
      RowUnpacker unpacker, byte[] tags, int length, Encoder out, @Nullable TagList parts) {
    unpacker.unpackTags(tags, 0, length, speller, out);
  }
}
