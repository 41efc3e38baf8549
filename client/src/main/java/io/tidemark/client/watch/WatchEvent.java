package io.tidemark.client.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Tags;
import io.tidemark.replica.Staleness;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link Watch} tells. Events never change, and may be kept and passed to any thread. */
public sealed interface WatchEvent {
  /** Forget all rows: each one follows again, as a new row. Every watch starts with this. */
  record Reset(String reason) implements WatchEvent {}

  /**
   * A row has changed. The two sides always differ, if only in a deadline.
   *
   * @param key must not be written to
   * @param before what this watch last told of the row; null if the row is new
   * @param after null if the row is gone
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Changed(byte[] key, @Nullable Tags before, @Nullable Tags after) implements WatchEvent {
    /** The key as UTF-8 text. */
    public String keyText() {
      return new String(key, UTF_8);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Changed row
          && Arrays.equals(key, row.key)
          && Objects.equals(before, row.before)
          && Objects.equals(after, row.after);
    }

    @Override
    public int hashCode() {
      return Objects.hash(Arrays.hashCode(key), before, after);
    }
  }

  /**
   * The rows told so far are exactly those of a view with this version, position and time. It
   * follows each group of changes, and comes about once a second when there are none.
   */
  final class Synced implements WatchEvent {
    private final long version;
    private final long position;
    private final long time;
    private final Supplier<Staleness> staleness;

    Synced(long version, long position, long time, Supplier<Staleness> staleness) {
      this.version = version;
      this.position = position;
      this.time = time;
      this.staleness = staleness;
    }

    public long version() {
      return version;
    }

    public long position() {
      return position;
    }

    /** The Unix second by which expired tags have been removed. */
    public long time() {
      return time;
    }

    /**
     * How old those rows may be, as of this call. So it also grows if the watcher falls behind or
     * stops.
     */
    public Staleness staleness() {
      return staleness.get();
    }

    @Override
    public String toString() {
      return "Synced[version=%d, position=%d, time=%d]".formatted(version, position, time);
    }
  }

  /**
   * The host cannot vouch for its table, as it is loading or being repaired. Keep the rows: the
   * watch goes on by itself. This comes about once a second until then.
   */
  record Paused(String reason) implements WatchEvent {}
}
