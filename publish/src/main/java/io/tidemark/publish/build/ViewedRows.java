package io.tidemark.publish.build;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks rows up in this origin's own copy of the live table. */
public record ViewedRows(Supplier<@Nullable TableView> views) implements LiveRows {
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final int ATTEMPTS = 250;

  @Override
  public @Nullable State read(
      Set<EncodedRow> keys, BiPredicate<EncodedRow, TagCursor> wanted, long atLeast, Job job) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      try (TableView view = views.get()) {
        if (view == null) {
          return null;
        } else if (view.open().position() >= atLeast) {
          return read(view, keys, wanted);
        }
      } catch (NotReadyException | DivergedException | ViewExpiredException e) {
        // It is loading or under repair. If that lasts, the audit does without counters.
      }
      job.check();
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    return null;
  }

  private static State read(
      TableView view, Set<EncodedRow> keys, BiPredicate<EncodedRow, TagCursor> wanted) {
    var rows = new HashMap<EncodedRow, Tags>();
    for (EncodedRow key : keys) {
      var row = view.get(key.key());
      if (row != null) {
        var kept = new Tags.Builder();
        for (TagCursor tag = row.tags().cursor(); tag.next(); ) {
          if (wanted.test(key, tag)) {
            kept.put(tag.name(), tag.value(), tag.deadline());
          }
        }
        rows.put(key, kept.build());
      }
    }
    return new State(view.position(), rows);
  }
}
