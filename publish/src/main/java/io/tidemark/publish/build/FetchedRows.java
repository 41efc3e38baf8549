package io.tidemark.publish.build;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.tables.ReadState;
import io.tidemark.origin.tables.TableRows;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Looks rows up on the servers of a placed table. */
public record FetchedRows(TableRows table, Versions versions) implements LiveRows {
  @Override
  public LiveRows.@Nullable State read(
      Set<EncodedRow> keys, BiPredicate<EncodedRow, TagCursor> wanted, long atLeast, Job job) {
    List<byte[]> asked = keys.stream().map(EncodedRow::key).toList();
    for (int attempt = 0;
        attempt < ViewedRows.ATTEMPTS && versions.history().live().isPresent();
        attempt++) {
      try (ReadState state = job.await(table.read(asked, atLeast)).orElse(null)) {
        if (state != null) {
          var rows = new HashMap<EncodedRow, Tags>();
          for (EncodedRow key : keys) {
            Tags row = state.rows(List.of(key.key())).getFirst();
            if (row != null) {
              rows.put(key, ViewedRows.kept(row, tag -> wanted.test(key, tag)));
            }
          }
          return new LiveRows.State(state.position(), rows);
        }
      } catch (NotAllowedException tooLarge) {
        // The audit then does without counters.
        return null;
      }
      LockSupport.parkNanos(ViewedRows.PAUSE.toNanos());
    }
    return null;
  }
}
