package io.tidemark.origin.placed;

import io.tidemark.core.Tags;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.ServerReply;
import io.tidemark.origin.tables.ReadState;
import io.tidemark.origin.writes.FoundRow;
import io.tidemark.origin.writes.WantedRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Rows that were read from one pinned state. */
record PinnedRows(long version, long position, long time, Map<byte[], FoundRow> found)
    implements ReadState {
  /** As much as an answer to a read may have. */
  private static final long MOST_BYTES = 64 << 20;

  static CompletableFuture<ReadState> read(PinnedState pin, List<WantedRow> wanted) {
    var bytes = new AtomicLong();
    return RowFinder.gather(
            wanted,
            (part, rows) ->
                pin.ask(part, new Ask.Read(pin.id, part, rows), ServerReply.Found.class)
                    .thenApply(some -> counted(some, bytes)))
        .thenApply(rows -> {
          var byKey = new TreeMap<byte[], FoundRow>(Arrays::compare);
          for (int i = 0; i < rows.size(); i++) {
            byKey.put(wanted.get(i).key(), rows.get(i));
          }
          return new PinnedRows(pin.version, pin.position(), pin.seconds(), byKey);
        });
  }

  private static ServerReply.Found counted(ServerReply.Found some, AtomicLong bytes) {
    if (bytes.addAndGet(
            some.rows().stream()
                .map(FoundRow::tags)
                .filter(Objects::nonNull)
                .mapToLong(tags -> tags.length)
                .sum())
        > MOST_BYTES) {
      throw new NotAllowedException(
          "too_large", "these rows come to over 64 MiB; ask for fewer at a time");
    }
    return some;
  }

  @Override
  public List<@Nullable Tags> rows(List<byte[]> keys) {
    var rows = new ArrayList<@Nullable Tags>(keys.size());
    for (byte[] key : keys) {
      byte[] tags = Objects.requireNonNull(found.get(key)).tags();
      rows.add(tags == null ? null : Tags.fromEncoded(tags));
    }
    return rows;
  }

  @Override
  public void close() {}
}
