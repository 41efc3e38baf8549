package io.tidemark.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A file in a followed path's folder, as it was listed.
 *
 * @param rank what a rotation has put in its name: a number or a date. Empty for any other name
 * @param packing what follows a rotated name, such as {@code .gz}. Empty if nothing does
 */
record LogFile(Path path, FileId id, long modifiedMillis, long size, String rank, String packing) {
  private static final Pattern BACKUP_NAME = Pattern.compile(".*(~|\\.(bak|backup|orig|save))");
  private static final Pattern COMPRESSED =
      Pattern.compile("\\.(gz|xz|zst|zstd|bz2|lz|lz4|lzma|lzo|Z|7z|zip|br|sz)");

  /** A compressor's ending counts alone, as in {@code .log.gz}, unless another precedes it. */
  static String packingOf(String endings) {
    int last = Math.max(0, endings.lastIndexOf('.'));
    String before = endings.substring(0, last);
    boolean once = !before.endsWith(".tar") && !COMPRESSED.matcher(before).find();
    return once && COMPRESSED.matcher(endings.substring(last)).matches()
        ? endings.substring(last)
        : endings;
  }

  boolean isPacked() {
    return !packing.isEmpty();
  }

  boolean isReadable() {
    return !isPacked() || packing.equals(".gz");
  }

  /** Whether its ending is a compressor's, and so is no checksum's or marker's. */
  boolean isCompressed() {
    return COMPRESSED.matcher(packing).matches();
  }

  /** Whether it is no larger than what its compressor makes of an empty file. */
  boolean isTooSmallForLines() {
    int emptyBytes =
        switch (packing) {
          case ".lz" -> 36;
          case ".xz" -> 32;
          case ".lzma" -> 23;
          case ".bz2", ".lz4", ".zst", ".zstd", ".Z", ".br", ".sz" -> 15;
          default -> 0;
        };
    return size <= emptyBytes;
  }

  /** For a compressed one, as its gzip trailer states it: modulo 4 GiB. */
  long unpackedSize() throws IOException {
    if (!isPacked()) {
      return size;
    }
    try (var file = FileChannel.open(path)) {
      var trailer = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      file.read(trailer, Math.max(0, size - Integer.BYTES));
      return Integer.toUnsignedLong(trailer.getInt(0));
    }
  }

  boolean unpacksTo(long bytes) throws IOException {
    return (int) unpackedSize() == (int) bytes;
  }

  /** Whether it is named as editors name the original of a file that they have replaced. */
  boolean isBackup() {
    return isBackup(path);
  }

  /** Whether logrotate found it at the path just after a rotation, and moved it out of the way. */
  boolean wasDisplaced() {
    return !rank.isEmpty() && isBackup();
  }

  /** The same file, known to be plain whatever its ending. */
  LogFile asPlain() {
    return new LogFile(path, id, modifiedMillis, size, rank, "");
  }

  static boolean isBackup(Path file) {
    return BACKUP_NAME.matcher(file.getFileName().toString()).matches();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
