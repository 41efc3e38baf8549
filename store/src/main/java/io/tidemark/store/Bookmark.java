package io.tidemark.store;

import io.tidemark.core.Decoder;

/**
 * What the writer of a shared table leaves for its successor, to go on from a state: the log's hash
 * chain at its position, and a note. Both are published with the state. Belongs to the writer.
 */
public final class Bookmark {
  private final Engine engine;
  private long chain;
  private long note;
  private long tickEpoch;

  private long comingPosition = -1;
  private long comingChain;
  private long switchChain;
  private long switchNote;

  Bookmark(Engine engine) {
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
    var bytes = new byte[note == 0 ? 0 : Block.length(note)];
    Block.read(Block.body(note), bytes, 0, bytes.length);
    return bytes;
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
  }

  private long write(byte[] bytes) {
    long block = engine.shards.newBlock(0, bytes.length);
    Block.write(Block.body(block), bytes, 0, bytes.length);
    Seal.write(block, Slot.ROW);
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
    note = last.place().noteOffset() == 0 ? 0 : last.origin() + last.place().noteOffset();
    Decoder.require(
        note == 0
            || (Block.sound(note, 0) && Seal.holds(note, Slot.ROW) && engine.allocator.claim(note)),
        "its bookmark is damaged");
  }
}
