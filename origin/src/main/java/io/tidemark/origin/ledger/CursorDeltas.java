package io.tidemark.origin.ledger;

import io.tidemark.core.Batch;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.CursorBook;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.PositionalCursors;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Chooses the cursors that each batch states. It keeps the same book of sources as a subscriber,
 * and states a source only where that book would be wrong.
 */
final class CursorDeltas {
  /** Of each kind, how many cursors that moved without a change one batch takes along. */
  private static final int QUIET_PER_BATCH = 500;

  private final CursorBook told;
  private final Moved sources = new Moved();
  private final Moved writers = new Moved();
  private final Moved bookmarks = new Moved();
  private final Moved feeds = new Moved();
  private final Moved standings = new Moved();

  /** The names of one kind whose cursors have moved since they were last looked at. */
  private static final class Moved {
    /** With changes in the entry being applied, so the batch must show it. */
    private final Set<String> urgent = new TreeSet<>();

    private final TreeSet<String> quiet = new TreeSet<>();

    void add(String name, boolean changed) {
      (changed ? urgent : quiet).add(name);
    }

    /**
     * Those to state now. One that moved quietly is stated even if it has moved back, as a manifest
     * may have caught it in between.
     */
    Set<String> take(Predicate<String> surprising) {
      var names = new TreeSet<String>();
      for (String name : urgent) {
        if (quiet.remove(name) || surprising.test(name)) {
          names.add(name);
        }
      }
      urgent.clear();
      for (int i = 0; i < QUIET_PER_BATCH && !quiet.isEmpty(); i++) {
        names.add(quiet.removeFirst());
      }
      return names;
    }
  }

  CursorDeltas() {
    this(Cursors.none(0));
  }

  private CursorDeltas(Cursors start) {
    told = new CursorBook(start);
  }

  /** Notes a write that was saved, with changes or without. */
  void saved(IdempotencyKey claim, boolean changed, Senders senders) {
    switch (claim) {
      case IdempotencyKey.Offsets offsets -> {
        if (changed || surprises(offsets.source(), senders)) {
          sources.add(offsets.source(), changed);
        }
      }
      case IdempotencyKey.Marked marked -> bookmarks.add(marked.name(), changed);
      case IdempotencyKey.Copied copied -> {
        saved(copied.own(), changed, senders);
        copied.sources().forEach(reach -> sources.add(reach.source(), changed));
        copied.bookmarks().forEach(bookmark -> bookmarks.add(bookmark.name(), changed));
        copied.writers().forEach(writer -> writers.add(writer.name(), changed));
      }
      case IdempotencyKey.Resolve resolve -> sources.add(resolve.source(), changed);
      case IdempotencyKey.Numbered numbered -> {
        if (!numbered.writer().startsWith(Writers.GENERATED_PREFIX)) {
          writers.add(numbered.writer(), changed);
        }
      }
    }
  }

  private boolean surprises(String source, Senders senders) {
    return !senders.source(source).equals(told.source(source));
  }

  /** Notes a source that was retired, has joined a feed, or was started or passed by a build. */
  void described(String source) {
    sources.add(source, false);
  }

  /** Notes a feed that was declared or retired, or whose sources have changed. */
  void declared(String feed) {
    feeds.add(feed, false);
  }

  /** Notes a source whose standing in the followed cluster has changed. */
  void stands(String source) {
    standings.add(source, false);
  }

  void forgot(String bookmark) {
    bookmarks.add(bookmark, false);
  }

  /** The batch of these writes, which end at the head. */
  Batch.Contents contents(List<Write> writes, long head, Senders senders) {
    told.apply(new Batch.Contents(writes, Cursors.none(head)));
    List<Cursors.Source> surprises =
        sources.take(name -> surprises(name, senders)).stream().map(senders::source).toList();
    told.state(new Cursors(head, surprises, List.of()));
    var numbers =
        writers.take(_ -> true).stream().map(name -> senders.writers().cursor(name, 1)).toList();
    var places = bookmarks.take(_ -> true).stream().map(senders.bookmarks()::cursor).toList();
    var declared = feeds.take(_ -> true).stream().map(senders.feeds()::cursor).toList();
    var followed =
        standings.take(_ -> true).stream()
            .map(name -> senders.handover().cursor(name, senders.sources()))
            .toList();
    return new Batch.Contents(
        writes, new Cursors(head, surprises, numbers, places).withFeeds(declared, followed));
  }

  void write(FieldWriter out) {
    // The rest of the book depends on whether this member began from an earlier release's snapshot.
    Cursors book = told.cursors();
    out.message(1, new Cursors(book.position(), book.sources(), List.of()), Cursors::write);
    out.strings(2, sources.quiet).strings(3, writers.quiet).strings(4, bookmarks.quiet);
    out.strings(5, feeds.quiet).strings(6, standings.quiet);
  }

  static CursorDeltas read(FieldReader in) {
    var read = new CursorDeltas(in.message(1, Cursors::read));
    read.sources.quiet.addAll(in.strings(2));
    read.writers.quiet.addAll(in.strings(3));
    read.bookmarks.quiet.addAll(in.strings(4));
    read.feeds.quiet.addAll(in.strings(5));
    read.standings.quiet.addAll(in.strings(6));
    return read;
  }

  private List<Moved> kinds(boolean old) {
    return old
        ? List.of(sources, writers, bookmarks)
        : List.of(sources, writers, bookmarks, feeds, standings);
  }

  /**
   * @param old whether release 0.2.0 wrote it
   */
  static CursorDeltas decode(Decoder in, boolean old) {
    var cursorDeltas = new CursorDeltas(PositionalCursors.decode(in));
    for (Moved moved : cursorDeltas.kinds(old)) {
      moved.quiet.addAll(in.list(Decoder::string));
    }
    return cursorDeltas;
  }
}
