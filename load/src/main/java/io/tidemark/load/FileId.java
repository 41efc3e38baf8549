package io.tidemark.load;

/**
 * Finds a file again after a rename.
 *
 * @param bornMicros tells it from a later file that has the same inode; 0 if that is not known
 */
record FileId(long inode, long bornMicros) {
  /** Of lines that no file holds any more. */
  static final FileId NONE = new FileId(0, 0);

  boolean mayBe(FileId other) {
    return inode == other.inode
        && (bornMicros == other.bornMicros || bornMicros == 0 || other.bornMicros == 0);
  }

  boolean isSurely(FileId other) {
    return bornMicros != 0 && equals(other);
  }
}
