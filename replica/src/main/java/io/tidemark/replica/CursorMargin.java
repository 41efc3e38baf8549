package io.tidemark.replica;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.CursorMove;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.source.Cursors;
import io.tidemark.store.ResumePoint;
import io.tidemark.store.TableFullException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps the cursors in a shared table's {@link ResumePoint} level with its rows. The note has them
 * whole, and before each step its margin gains what that step's batches do to them.
 */
final class CursorMargin {
  private static final int LEAST_BYTES = 8 << 10;

  record Entry(BatchId id, CursorMove move) {}

  private final ResumePoint bookmark;
  private int usedBytes;

  /** The position to which the note and its margin lead; -1 if that is not known. */
  private long through = -1;

  CursorMargin(ResumePoint bookmark) {
    this.bookmark = bookmark;
  }

  boolean reaches(long position) {
    return through >= position;
  }

  /** The table is about to switch, which brings another note. */
  void forget() {
    through = -1;
  }

  /** Starts a new note. Its margin is as large again, so that this is seldom needed. */
  void restart(Resumption state, int spareBytes) {
    byte[] note = state.encode();
    try {
      bookmark.amend(note, LEAST_BYTES + note.length + spareBytes);
      Cursors cursors = state.cursors();
      through = cursors == null ? Long.MAX_VALUE : cursors.position();
      usedBytes = 0;
    } catch (TableFullException e) {
      // The older ones are of the same history, and the log can carry them on.
    }
  }

  /** Comes before a step. What a step that fails leaves is passed over when it is read. */
  void add(List<Batch> run, List<CursorMove> moves, Supplier<Resumption> before) {
    byte[] entries = encode(run, moves);
    if (!reaches(run.getFirst().after()) || !append(entries)) {
      forget();
      restart(before.get(), entries.length);
      if (!reaches(run.getFirst().after()) || !append(entries)) {
        return;
      }
    }
    through = Math.max(through, run.getLast().through());
  }

  private boolean append(byte[] entries) {
    boolean fits = bookmark.writeInMargin(usedBytes, entries);
    usedBytes += fits ? entries.length : 0;
    return fits;
  }

  private static byte[] encode(List<Batch> run, List<CursorMove> moves) {
    var out = new Encoder();
    for (int i = 0; i < run.size(); i++) {
      Batch batch = run.get(i);
      CursorMove move = moves.get(i);
      byte[] entry =
          FieldWriter.toBytes(to ->
              to.uint(1, batch.after())
                  .fixed(2, batch.chainBefore())
                  .value(3, BatchId.of(batch), BatchId::encode)
                  .message(4, move::write));
      out.varint(entry.length).raw(entry).i64(Shards.hash(entry, 0, entry.length));
    }
    return out.toBytes();
  }

  /** The batches that lead from a position to a state; none unless it has them all. */
  List<Entry> between(long after, long position, long chain) {
    var way = new ArrayList<Entry>();
    long at = position;
    long chainAt = chain;
    for (FieldReader noted : entries().reversed()) {
      var entry = new Entry(noted.value(3, BatchId::decode), noted.message(4, CursorMove::read));
      if (at > after && entry.move.stated().position() == at && entry.id.chain() == chainAt) {
        way.add(entry);
        at = noted.uint(1);
        chainAt = noted.fixed(2);
      }
    }
    return at == after ? way.reversed() : List.of();
  }

  private List<FieldReader> entries() {
    var entries = new ArrayList<FieldReader>();
    try {
      for (var in = new Decoder(bookmark.margin()); in.hasMore(); ) {
        byte[] entry = in.raw(in.count());
        Decoder.require(
            entry.length > 0 && in.i64() == Shards.hash(entry, 0, entry.length), "no entry");
        entries.add(FieldReader.of(entry));
      }
    } catch (MalformedException _) {
      // The rest was never written.
    }
    return entries;
  }
}
