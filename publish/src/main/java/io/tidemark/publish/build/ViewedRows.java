package io.tidemark.publish.build;

import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks rows up in this origin's own copy of the live table. */
public record ViewedRows(Supplier<@Nullable TableView> views) implements LiveRows {
  static final Duration PAUSE = Duration.ofMillis(20);
  static final int ATTEMPTS = 250;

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
        rows.put(key, kept(row.tags(), tag -> wanted.test(key, tag)));
      }
    }
    return new State(view.position(), rows);
  }

  static Tags kept(Tags all, Predicate<TagCursor> wanted) {
    var kept = new Tags.Builder();
    for (TagCursor tag = all.cursor(); tag.next(); ) {
      if (wanted.test(tag)) {
        kept.put(tag.name(), tag.value(), tag.deadline());
      }
    }
    return kept.build();
  }
}
