package io.tidemark.store.file;

import io.tidemark.core.Shards;
import io.tidemark.store.memory.FileCalls;
import io.tidemark.store.memory.Space;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The first bytes of a shared table's file, which never change.
 *
 * @param limitBytes the size past which the file never grows
 * @param id tells it from another file that has taken its name
 * @param boot the start of the machine from which its times count
 */
public record FileLabel(long limitBytes, long id, UUID boot) {
  /** "TIDEMARK". */
  private static final long MAGIC = 0x4B52414D45444954L;

  private static final long LAYOUT = 1;
  public static final int BYTES = 56;

  static UUID thisBoot() throws IOException {
    return UUID.fromString(
        Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst());
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
    out.putLong(MAGIC).putLong(LAYOUT).putLong(limitBytes).putLong(id);
    out.putLong(boot.getMostSignificantBits()).putLong(boot.getLeastSignificantBits());
    return out.putLong(Shards.hash(out.array(), 0, out.position())).array();
  }

  /** Reads the label of an open file, which it closes if it has none. */
  public static FileLabel read(int descriptor, Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment start = arena.allocate(BYTES);
      FileCalls.call("pread", descriptor, start.address(), BYTES, 0);
      return decode(start.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN));
    } catch (IOException e) {
      FileCalls.attempt("close", descriptor);
      throw new IOException("cannot read " + path + ": " + e.getMessage(), e);
    }
  }

  private static FileLabel decode(ByteBuffer in) throws IOException {
    if (in.getLong() != MAGIC) {
      throw new IOException("it is not a shared table");
    }
    long layout = in.getLong();
    if (layout != LAYOUT) {
      throw new IOException(
          "it has layout " + layout + ", and this release reads layout " + LAYOUT);
    }
    var label = new FileLabel(in.getLong(), in.getLong(), new UUID(in.getLong(), in.getLong()));
    if (!in.rewind().equals(ByteBuffer.wrap(label.encode()))
        || label.limitBytes <= 0
        || label.limitBytes % Space.UNIT_BYTES != 0) {
      throw new IOException("its header is damaged");
    }
    if (!label.boot.equals(thisBoot())) {
      throw new IOException("it was written before this machine last started");
    }
    return label;
  }
}
