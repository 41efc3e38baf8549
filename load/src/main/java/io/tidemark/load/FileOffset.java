package io.tidemark.load;

/**
 * Which file a follower has met, and how far it is saved.
 *
 * @param copy whether it is a copy or compressed. Such a file never grows, but may be overwritten
 * @param modifiedMillis the file's time when it was last seen, which compressing it keeps
 * @param size its bytes then, unpacked
 * @param line how many lines lie before {@code offset}
 * @param fingerprint a hash of the first and the last bytes before {@code offset}
 * @param firstLine a hash of the first line
 */
record FileOffset(
    FileId file,
    boolean copy,
    long modifiedMillis,
    long size,
    long offset,
    long line,
    long fingerprint,
    long firstLine) {
  static FileOffset start(LogFile file, boolean copy, long size) {
    return new FileOffset(file.id(), copy, file.modifiedMillis(), size, 0, 0, 0, 0);
  }

  /** The same offset, in the file that holds the lines now. */
  FileOffset in(LogFile now, boolean isCopy) {
    return new FileOffset(
        now.id(), isCopy, now.modifiedMillis(), size, offset, line, fingerprint, firstLine);
  }

  /** The same lines, once their file is known to have lost them. */
  FileOffset inNoFile() {
    return new FileOffset(
        new FileId(0, 0), copy, modifiedMillis, size, offset, line, fingerprint, firstLine);
  }

  FileOffset withSize(long bytes) {
    return new FileOffset(file, copy, modifiedMillis, bytes, offset, line, fingerprint, firstLine);
  }

  FileOffset at(long nextOffset, long nextLine, long nextFingerprint, long nextFirstLine) {
    return new FileOffset(
        file, copy, modifiedMillis, size, nextOffset, nextLine, nextFingerprint, nextFirstLine);
  }

  boolean hasUnsaved() {
    return size > offset;
  }
}
