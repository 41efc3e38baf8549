package io.tidemark.core;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The sizes past which input is refused. */
public final class Limits {
  public static final int KEY_BYTES = 1 << 10;
  public static final int TAG_NAME_BYTES = 1 << 10;
  public static final int ROW_BYTES = 4 << 20;

  /**
   * The largest row that a table's file may bring. Writes that could not be checked against each
   * other can take a row past {@link #ROW_BYTES}, and its export must still be fit to publish.
   */
  public static final int OVERFULL_ROW_BYTES = 64 << 20;

  public static final int WRITE_BYTES = 16 << 20;
  public static final int WRITE_CHANGES = 100_000;

  /** A batch before compression: the largest write, with room for its offsets and neighbours. */
  public static final int BATCH_BYTES = 24 << 20;

  /** The cursors of one call of a restore. As JSON they may be half as large again. */
  public static final int SEED_BYTES = BATCH_BYTES - (4 << 20);

  /** A chunk before compression. A chunk holds at least one whole shard. */
  public static final int CHUNK_BYTES = 256 << 20;

  /** A table's keys, names and values. That leaves each shard a tenth of its chunk to spare. */
  public static final long TABLE_BYTES = 1_000_000_000_000L;

  private static final int ID_BYTES = 200;

  private Limits() {}

  /**
   * Throws {@link IllegalArgumentException}, naming the thing and its limit, if it is too large.
   */
  public static void check(String what, long bytes, int limit) {
    if (bytes > limit) {
      throw new IllegalArgumentException(
          "%s of %d bytes is over the limit of %d".formatted(what, bytes, limit));
    }
  }

  /** Refuses the id of a publish or rollback that is too long. */
  public static void checkId(String id) {
    check("an id", id.getBytes(UTF_8).length, ID_BYTES);
  }
}
