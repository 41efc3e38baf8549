package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.CursorBook;
import io.tidemark.core.Cursors;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows where the sources and named writers stand at the served position, so that the table can
 * seed a new log. It starts from a manifest's cursors, which may lie before that position or past
 * it, and nothing that is served ever waits for it.
 */
final class CursorTracker {
  private static final int SLICE_CHANGES = 1000;

  private final LogReader reader;
  private @Nullable CursorBook book;

  CursorTracker(LogReader reader) {
    this.reader = reader;
  }

  /** The table has switched to a state at this position, from a manifest with these cursors. */
  void loaded(@Nullable Cursors offered, boolean sameHistory, long position) {
    if (!sameHistory || book == null || book.position() < position) {
      book = offered == null ? null : new CursorBook(offered);
    } else if (offered != null) {
      book = withStarts(book, offered);
      book.switchTable(offered);
    }
  }

  /** A commit starts sources, and drops or restores their earlier records, with no batch. */
  private static CursorBook withStarts(CursorBook book, Cursors offered) {
    var news = new ArrayList<Cursors.Source>();
    for (Cursors.Source source : offered.sources()) {
      Cursors.Source known = book.source(source.name());
      if (known == null && source.holders().since() > 0) {
        if (source.lastChange() >= 0) {
          return new CursorBook(offered); // Those changes are still to come here.
        }
        news.add(source);
      } else if (known != null && known.past() == null && source.past() != null) {
        news.add(known.with(source.past())); // No batch has come since the origins' upgrade.
      } else if (known != null
          && source.holders().since() > 0
          && source.holders().lacking() != known.holders().lacking()
          && known.built() <= source.built()) {
        news.add(known.heldBy(source.holders()));
      }
    }
    book.state(new Cursors(book.position(), news, List.of()));
    return book;
  }

  /** The table has applied a batch. */
  void applied(Batch batch, Batch.Contents contents) {
    if (book != null && book.position() == batch.after()) {
      book.apply(contents, BatchId.of(batch));
    }
  }

  /** Reads some of the log that a stage replayed, and tells whether more is at hand. */
  boolean catchUp(long position, long logAfter) {
    var slice = new Slice(SLICE_CHANGES);
    while (book != null && book.position() < position) {
      if (slice.full()) {
        return true;
      }
      Batch batch = reader.next(book.position());
      if (batch == null) {
        book = reader.failing() && book.position() < logAfter ? null : book;
        return false;
      }
      slice.add(batch);
      try {
        book.apply(batch.contents(), BatchId.of(batch));
      } catch (MalformedException e) {
        reader.backOff();
      }
    }
    return false;
  }

  /** That of the last change at whichever position the cursors are known. */
  EpochHistory history() {
    return book == null ? EpochHistory.NONE : book.history();
  }

  /** At whichever position they are known; null if they are not. */
  @Nullable Cursors cursors() {
    return book == null ? null : book.cursors();
  }
}
