package io.tidemark.store;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.store.file.LeftState;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What the writer of a shared table leaves for its successor, to go on from a state: the log's hash
 * chain at its position, and a note. Both are published with the state. Belongs to the writer.
 *
 * <p>A note may have a margin: a block that is written in place. The note then ends in a field that
 * names it, which release 0.4.0 passes over. As that frees the block, both have the same random
 * stamp.
 */
public final class ResumePoint {
  /** Field 14 of a message, of 24 bytes: this word, the margin's offset and its stamp. */
  private static final byte[] LINK_START = {14 << 3 | 2, 24, 'M', 'A', 'R', 'G', 'I', 'N', 0, 1};

  private static final int LINK_BYTES = LINK_START.length + 2 * Long.BYTES;

  private final Engine engine;
  private long chain;
  private long note;
  private long margin;
  private long tickEpoch;

  private long comingPosition = -1;
  private long comingChain;
  private long switchChain;
  private long switchNote;
  private @Nullable LeftState displaced;

  ResumePoint(Engine engine) {
    this.engine = engine;
  }

  public long chain() {
    return chain;
  }

  /** The epoch of the tick that the state's freshness comes from; 0 if none was given. */
  public long tickEpoch() {
    return tickEpoch;
  }

  /** Gives that of the tick which the table is about to be told of. */
  public void beforeTick(long epoch) {
    tickEpoch = epoch;
  }

  /** Empty if none was given. */
  public byte[] note() {
    byte[] bytes = body(note);
    return hasLink(bytes) ? Arrays.copyOf(bytes, bytes.length - LINK_BYTES) : bytes;
  }

  private static boolean hasLink(byte[] note) {
    int at = note.length - LINK_BYTES;
    return at >= 0
        && Arrays.equals(note, at, at + LINK_START.length, LINK_START, 0, LINK_START.length);
  }

  private static byte[] body(long block) {
    var bytes = new byte[block == 0 ? 0 : Block.length(block)];
    Block.read(Block.body(block), bytes, 0, bytes.length);
    return bytes;
  }

  /** The whole margin, with no checksum, and anything at all where nothing was written. */
  public byte[] margin() {
    return margin == 0
        ? new byte[0]
        : Arrays.copyOfRange(body(margin), Long.BYTES, Block.length(margin));
  }

  /** Writes at once, unless the margin has no room there. */
  public boolean writeInMargin(int offset, byte[] bytes) {
    boolean fits = margin != 0 && Long.BYTES + offset + bytes.length <= Block.length(margin);
    if (fits) {
      Block.write(Block.body(margin) + Long.BYTES + offset, bytes, 0, bytes.length);
    }
    return fits;
  }

  /** The state of the file that was not taken over, and that readers still have; null if none. */
  public @Nullable LeftState displaced() {
    return displaced;
  }

  void displacing(@Nullable LeftState left) {
    displaced = left;
  }

  /** Gives the chain at the position to which the table is about to apply changes. */
  public void beforeApplying(long through, long newChain) {
    comingPosition = through;
    comingChain = newChain;
  }

  /**
   * Gives both for the state that is about to be switched to.
   *
   * @throws TableFullException if the file has no room for the note
   */
  public void beforeSwitching(long newChain, byte[] newNote) {
    switchNote = replace(switchNote, write(newNote));
    switchChain = newChain;
  }

  /** Replaces the note, from the next step on. Throws as {@link #beforeSwitching} does. */
  public void amend(byte[] newNote) {
    note = replace(note, write(newNote));
    margin = replace(margin, 0);
  }

  /** The same, with a new margin of this size. */
  public void amend(byte[] newNote, int marginBytes) {
    long block = engine.shards.newBlock(0, Long.BYTES + marginBytes);
    byte[] stamp = new Encoder().i64(ThreadLocalRandom.current().nextLong()).toBytes();
    Block.write(Block.body(block), stamp, 0, stamp.length);
    try {
      amend(
          new Encoder()
              .raw(newNote)
              .raw(LINK_START)
              .i64(block - engine.shared().file.origin)
              .raw(stamp)
              .toBytes());
    } catch (TableFullException e) {
      engine.reclaimer.retire(block);
      throw e;
    }
    margin = block;
  }

  private long write(byte[] bytes) {
    long block = engine.shards.newBlock(0, bytes.length);
    Block.write(Block.body(block), bytes, 0, bytes.length);
    BlockChecksum.write(block, Slot.ROW);
    return block;
  }

  private long replace(long old, long block) {
    if (old != 0) {
      engine.reclaimer.retire(old);
    }
    return block;
  }

  void onSwitch() {
    comingPosition = -1;
    if (switchNote != 0) {
      chain = switchChain;
      note = replace(note, switchNote);
      margin = replace(margin, 0);
      switchNote = 0;
    }
  }

  /** What a state at this position is to be published with. */
  FileState.Place placeAt(long position, long origin) {
    chain = position == comingPosition ? comingChain : chain;
    return new FileState.Place(chain, note == 0 ? 0 : note - origin, tickEpoch);
  }

  void inherit(FileState last) {
    chain = last.place().chain();
    tickEpoch = last.place().tickEpoch();
    note = noteOf(last);
    Decoder.require(note == 0 || engine.allocator.claim(note), "its bookmark is damaged");
    byte[] bytes = body(note);
    if (hasLink(bytes)) {
      var link =
          new Decoder(Arrays.copyOfRange(bytes, bytes.length - 2 * Long.BYTES, bytes.length));
      long block = last.origin() + link.i64();
      var stamp = new byte[Long.BYTES];
      Block.read(Block.body(block), stamp, 0, stamp.length);
      boolean intact = Block.sound(block, 0) && Arrays.equals(stamp, link.raw(Long.BYTES));
      margin = intact && engine.allocator.claim(block) ? block : 0;
    }
  }

  private static long noteOf(FileState state) {
    long block = state.place().noteOffset() == 0 ? 0 : state.origin() + state.place().noteOffset();
    Decoder.require(
        block == 0 || (Block.sound(block, 0) && BlockChecksum.holds(block, Slot.ROW)),
        "its bookmark is damaged");
    return block;
  }

  public static LeftState leftWith(FileState last) {
    return new LeftState(
        last.version(),
        last.position(),
        last.times().adoptions(),
        ByteBuffer.wrap(body(noteOf(last))));
  }
}
