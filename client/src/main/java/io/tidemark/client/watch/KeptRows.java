package io.tidemark.client.watch;

import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.row.Deadlines;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A watch's own copy of its rows, within a limit. It is {@linkplain #isWhole whole} while they all
 * fit. Past that it has only the rows that will lose a tag soonest, up to a {@link #horizon}.
 */
final class KeptRows {
  private static final int OVERHEAD_BYTES = 250;

  /**
   * @param tags as the table holds them, expired or not
   * @param due the next deadline among them
   */
  record Kept(ByteBuffer key, Tags tags, long due) {
    long bytes() {
      return (long) OVERHEAD_BYTES + key.capacity() + tags.encoded().length;
    }
  }

  private final long limitBytes;
  private final Map<Integer, Map<ByteBuffer, Kept>> byShard = new HashMap<>();
  private final NavigableSet<Kept> byDeadline =
      new TreeSet<>(Comparator.comparingLong(Kept::due).thenComparing(Kept::key));
  private long bytes;
  private long horizon = Deadlines.NEVER;

  KeptRows(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean isWhole() {
    return horizon == Deadlines.NEVER;
  }

  /** It has every row that loses a tag by this time. */
  long horizon() {
    return horizon;
  }

  /** Makes it the whole copy of no rows. */
  void clear() {
    byShard.clear();
    byDeadline.clear();
    bytes = 0;
    horizon = Deadlines.NEVER;
  }

  /** Takes note of a row, or of null for none, whose deadlines up to this time have been told. */
  void put(byte[] key, @Nullable Tags tags, long time) {
    var wrapped = ByteBuffer.wrap(key);
    remove(wrapped);
    long due = tags == null ? Deadlines.NEVER : nextDeadline(tags, time);
    if (tags != null && due <= horizon) {
      add(new Kept(wrapped, tags, due));
      shrink();
    }
  }

  private static long nextDeadline(Tags tags, long time) {
    long next = Deadlines.NEVER;
    for (var tag = tags.cursor(); tag.next(); ) {
      if (tag.deadline() > time) {
        next = Math.min(next, tag.deadline());
      }
    }
    return next;
  }

  private void add(Kept row) {
    shardOf(row.key).put(row.key, row);
    bytes += row.bytes();
    if (row.due != Deadlines.NEVER) {
      byDeadline.add(row);
    }
  }

  private void remove(ByteBuffer key) {
    Kept row = bytes == 0 ? null : shardOf(key).remove(key);
    if (row != null) {
      bytes -= row.bytes();
      byDeadline.remove(row);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole key.
  private Map<ByteBuffer, Kept> shardOf(ByteBuffer key) {
    return byShard.computeIfAbsent(Shards.of(key.array()), _ -> new HashMap<>());
  }

  private void shrink() {
    if (bytes > limitBytes && isWhole()) {
      var timed = byDeadline.stream().toList();
      clear();
      horizon = Deadlines.LATEST;
      timed.forEach(this::add);
    }
    while (bytes > limitBytes) {
      Kept latest = byDeadline.last();
      horizon = Math.min(horizon, latest.due - 1);
      remove(latest.key);
    }
  }

  /** A row that loses a tag by this time, or null. */
  @Nullable Kept dueBy(long time) {
    return byDeadline.isEmpty() || byDeadline.first().due > time ? null : byDeadline.first();
  }

  /** A new map of the rows that it has in a shard. */
  Map<ByteBuffer, Tags> rowsOf(int shard) {
    var rows = new LinkedHashMap<ByteBuffer, Tags>();
    byShard.getOrDefault(shard, Map.of()).forEach((key, row) -> rows.put(key, row.tags));
    return rows;
  }
}
