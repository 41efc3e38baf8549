package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.CursorBook;
import io.tidemark.core.Cursors;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.MalformedException;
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
  private TableCursors table = new TableCursors(0);
  private @Nullable Cursors manifest;

  CursorTracker(LogReader reader) {
    this.reader = reader;
  }

  /** The table has switched to a state at this position, from a manifest with these cursors. */
  void loaded(@Nullable Cursors offered, boolean sameHistory, long position) {
    if (!sameHistory || book == null || book.position() < position) {
      book = offered == null ? null : new CursorBook(offered);
      table = new TableCursors(offered == null ? 0 : offered.position());
    }
    manifest = offered;
  }

  private void apply(CursorBook to, Batch batch, Batch.Contents contents) {
    to.apply(contents, BatchId.of(batch));
    table.applied(contents);
  }

  /** The table has applied a batch. */
  void applied(Batch batch, Batch.Contents contents) {
    if (book != null && book.position() == batch.after()) {
      apply(book, batch, contents);
    }
  }

  /** Reads some of the log that a stage replayed, and tells whether more is at hand. */
  boolean catchUp(long position, long logAfter) {
    var limit = new UnpackLimit(SLICE_CHANGES);
    while (book != null && book.position() < position) {
      if (limit.full()) {
        return true;
      }
      Batch batch = reader.next(book.position());
      if (batch == null) {
        book = reader.failing() && book.position() < logAfter ? null : book;
        return false;
      }
      limit.add(batch);
      try {
        apply(book, batch, batch.contents());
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

  /** Those of the served version, at whichever position they are known; null if they are not. */
  @Nullable Cursors cursors() {
    if (book == null) {
      return null;
    }
    return manifest == null ? book.cursors() : table.join(book.cursors(), manifest);
  }
}
