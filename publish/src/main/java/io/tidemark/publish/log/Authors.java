package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.source.Cursors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a batch's writes are named writers'. The log names no authors, but a batch states
 * the number and fingerprint of each one's last write.
 */
public final class Authors {
  private final IdentityHashMap<Write, Cursors.Writer> known = new IdentityHashMap<>();

  public Authors(Batch.Contents batch) {
    var alike = new HashMap<Long, List<Write>>();
    for (Write write : batch.writes()) {
      if (write.source().isEmpty()) {
        for (List<Change> sent : asSent(write)) {
          long fingerprint = Write.fingerprint(List.of(Write.of(sent)));
          alike.computeIfAbsent(fingerprint, _ -> new ArrayList<>()).add(write);
        }
      }
    }
    for (Cursors.Writer writer : batch.stated().writers()) {
      long[] latest = writer.latest();
      List<Write> matches = latest.length == 0 ? null : alike.get(latest[latest.length - 1]);
      if (matches != null && matches.size() == 1) {
        known.put(matches.getFirst(), writer);
      }
    }
  }

  /** Its deadlines may have been sent as ttls, which counted from either end of its second. */
  private static List<List<Change>> asSent(Write write) {
    return Stream.of(
            write.changes(), withTtls(write, write.time()), withTtls(write, write.time() + 1))
        .distinct()
        .toList();
  }

  private static List<Change> withTtls(Write write, long from) {
    return write.changes().stream()
        .map(change -> {
          long deadline = change.earliestDeadline();
          return deadline == Deadlines.NEVER || deadline <= from
              ? change
              : new Change(
                  change.op(),
                  change.key(),
                  change.tags().withDeadline(Deadlines.NEVER),
                  change.by(),
                  0,
                  deadline - from);
        })
        .toList();
  }

  /** The writer whose stated number this very write has; null if none is shown to be. */
  public Cursors.@Nullable Writer of(Write write) {
    return known.get(write);
  }
}
