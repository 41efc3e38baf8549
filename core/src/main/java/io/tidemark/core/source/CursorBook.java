package io.tidemark.core.source;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.CursorMove;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * {@link Cursors} carried along the log. A source moves to the offset of its last change, which
 * costs the stream nothing; whatever else moves, a batch states. Not thread-safe.
 */
public final class CursorBook {
  private final Map<String, Cursors.Source> sources = new TreeMap<>();
  private final Map<String, Cursors.Writer> writers = new TreeMap<>();
  private final Map<String, Cursors.Bookmark> bookmarks = new TreeMap<>();
  private final Map<String, DeclaredFeed> feeds = new TreeMap<>();
  private final Map<String, TakeoverStatus> standings = new TreeMap<>();
  private long position;
  private long time;
  private boolean hasDeadlines;
  private @Nullable Long lastErasure;
  private List<Erasing> erasings;
  private List<Epoch> epochs;
  private @Nullable Boolean sourceless;
  private @Nullable Long builtMillis;

  public CursorBook(Cursors start) {
    state(start);
    lastErasure = start.lastErasure();
    erasings = start.erasings();
    epochs = start.epochs();
    sourceless = start.sourceless();
    builtMillis = start.builtMillis();
    time = start.time();
    hasDeadlines = start.hasDeadlines();
  }

  /** Moves past the batch that follows {@link #position}. */
  public void apply(Batch.Contents batch) {
    apply(batch, null);
  }

  /** The same, for a batch that has been saved. */
  public void apply(Batch.Contents batch, @Nullable BatchId id) {
    apply(CursorMove.of(batch), id);
  }

  /** The same, from all that is kept of a batch. */
  public void apply(CursorMove batch, @Nullable BatchId id) {
    time = Math.max(time, batch.time());
    hasDeadlines |= batch.hasDeadlines();
    batch
        .offsets()
        .forEach((name, last) -> {
          if (last != null) {
            sources.compute(
                name,
                (_, known) ->
                    known == null ? Cursors.Source.at(name, "", last) : known.movedTo(last));
          }
        });
    if (batch.sourceless()) {
      sourceless = true;
    }
    position = batch.stated().position();
    epochs = EpochHistory.append(epochs, batch.stated().epochs());
    if (batch.stated().count() > 0) {
      state(batch.stated());
    }
    if (batch.erases()) {
      lastErasure = position;
      erasings = id == null ? List.of() : Erasing.append(erasings, position, id);
    }
  }

  /** Takes these cursors in place of those with the same names. */
  public void state(Cursors stated) {
    stated.sources().forEach(source -> sources.put(source.name(), source));
    stated.writers().forEach(writer -> writers.put(writer.name(), writer));
    for (Cursors.Bookmark bookmark : stated.bookmarks()) {
      // One with no note is finished or forgotten.
      bookmarks.compute(bookmark.name(), (_, _) -> bookmark.note().isEmpty() ? null : bookmark);
    }
    for (DeclaredFeed feed : stated.feeds()) {
      feeds.compute(feed.name(), (_, _) -> feed.ended() ? null : feed);
    }
    for (TakeoverStatus there : stated.standings()) {
      standings.compute(
          there.source(), (name, _) -> there.equals(TakeoverStatus.none(name)) ? null : there);
    }
    position = stated.position();
  }

  public long position() {
    return position;
  }

  /** See {@link Cursors#lastErasure}. */
  public @Nullable Long lastErasure() {
    return lastErasure;
  }

  public Cursors.@Nullable Source source(String name) {
    return sources.get(name);
  }

  /** See {@link Cursors#history}. */
  public EpochHistory history() {
    return EpochHistory.ofChange(epochs, position);
  }

  public Cursors cursors() {
    return new Cursors(
        position,
        List.copyOf(sources.values()),
        List.copyOf(writers.values()),
        List.copyOf(bookmarks.values()),
        lastErasure,
        sourceless,
        erasings,
        epochs,
        List.copyOf(feeds.values()),
        List.copyOf(standings.values()),
        builtMillis,
        time,
        hasDeadlines);
  }
}
