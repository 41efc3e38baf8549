package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.CursorMove;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.source.CursorBook;
import io.tidemark.core.source.Cursors;
import java.util.List;
import java.util.Objects;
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

  /** The hash chain after the last batch that was read to catch up, if any. */
  private @Nullable Long readChain;

  CursorTracker(LogReader reader) {
    this.reader = reader;
  }

  /** The table has switched to a state at this position, from a manifest with these cursors. */
  void loaded(@Nullable Cursors offered, boolean sameHistory, long position) {
    if (!sameHistory || book == null || book.position() < position) {
      startFrom(offered);
    }
    manifest = offered;
  }

  /** The same, where another has carried that manifest's cursors on beside the stage. */
  void loaded(CursorTracker carried, boolean sameHistory, long position) {
    if (!sameHistory || book == null || book.position() < position) {
      book = carried.book;
      table = carried.table;
      readChain = null;
    }
    manifest = carried.manifest;
  }

  private void startFrom(@Nullable Cursors start) {
    book = start == null ? null : new CursorBook(start);
    table = new TableCursors(start == null ? 0 : start.position());
    readChain = null;
  }

  /** Goes on by what the last writer of a shared table noted of these batches. */
  void replay(List<CursorMargin.Entry> noted) {
    noted.forEach(entry -> apply(entry.move(), entry.id()));
  }

  private void apply(CursorMove move, BatchId id) {
    Objects.requireNonNull(book).apply(move, id);
    table.applied(move);
  }

  /** The table has applied a batch. */
  void applied(Batch batch, CursorMove move) {
    if (book != null && book.position() == batch.after()) {
      apply(move, BatchId.of(batch));
    }
  }

  /**
   * Reads some of the log that the table has already, and tells whether more is at hand. That log
   * counts only if it leads to the table's hash chain, as the origins may have gone back since.
   */
  boolean catchUp(long position, long chain, long logAfter) {
    boolean more = readSlice(position, chain, logAfter);
    reader.turn().release();
    return more;
  }

  private boolean readSlice(long position, long chain, long logAfter) {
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
      boolean follows = readChain == null || readChain == batch.chainBefore();
      boolean leadsThere =
          batch.through() < position || (batch.through() == position && batch.chain() == chain);
      if (!follows || !leadsThere) {
        startFrom(manifest);
        reader.backOff();
        return false;
      }
      try {
        apply(BatchIndex.of(batch).move(), BatchId.of(batch));
        readChain = batch.chain();
      } catch (MalformedException e) {
        reader.backOff();
      }
    }
    return false;
  }

  /** How far it has come; {@link Long#MAX_VALUE} if it has nothing to carry on. */
  long position() {
    return book == null ? Long.MAX_VALUE : book.position();
  }

  boolean isStuck() {
    return reader.failing();
  }

  /** That of the last change at whichever position the cursors are known. */
  EpochHistory history() {
    return book == null ? EpochHistory.NONE : book.history();
  }

  /** See {@link Health#lastErasure}. */
  long lastErasure() {
    Long last = book == null ? null : book.lastErasure();
    return last == null ? Health.NONE : last;
  }

  /** Those of the served version, at whichever position they are known; null if they are not. */
  @Nullable Cursors cursors() {
    if (book == null) {
      return null;
    }
    return manifest == null ? book.cursors() : table.join(book.cursors(), manifest);
  }
}
