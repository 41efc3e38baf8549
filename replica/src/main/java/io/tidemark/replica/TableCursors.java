package io.tidemark.replica;

import io.tidemark.core.CursorMove;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import io.tidemark.core.source.TakeoverStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins what the log says of the senders with what a version's manifest says. The manifest has the
 * cursors as that version's commit leaves them. The log tells of a commit only in some later batch,
 * and until then states sources as they were before it.
 */
final class TableCursors {
  /** The end of the last batch that has moved each. */
  private final Map<String, Long> sourcesMoved = new HashMap<>();

  private final Map<String, Long> standingsMoved = new HashMap<>();
  private final long start;

  /** For cursors that are carried along the log from this position. */
  TableCursors(long start) {
    this.start = start;
  }

  void applied(CursorMove batch) {
    Long end = batch.stated().position();
    batch.offsets().keySet().forEach(source -> sourcesMoved.put(source, end));
    batch.stated().sources().forEach(source -> sourcesMoved.put(source.name(), end));
    batch.stated().standings().forEach(standing -> standingsMoved.put(standing.source(), end));
  }

  /**
   * The cursors of the manifest's version at the log's position. They are the manifest's own, at
   * its later position, while the log has yet to bring a source as far as the build has read it.
   */
  Cursors join(Cursors logged, Cursors manifest) {
    boolean reached = logged.position() >= manifest.position();
    var sources = new TreeMap<String, Cursors.Source>();
    logged.sources().forEach(source -> sources.put(source.name(), source));
    for (Cursors.Source own : manifest.sources()) {
      Cursors.Source known = sources.get(own.name());
      boolean isNewer =
          reached
              ? sourcesMoved.getOrDefault(own.name(), start) <= manifest.position()
              : known == null && own.lastChange() < 0;
      if (isNewer) {
        sources.put(own.name(), own);
      } else if (!reached && own.built() > (known == null ? -1 : known.offset())) {
        return manifest;
      } else if (known != null) {
        sources.put(own.name(), known.with(join(known.past(), own.past())));
      }
    }
    var standings = new TreeMap<String, TakeoverStatus>();
    logged.standings().forEach(standing -> standings.put(standing.source(), standing));
    for (TakeoverStatus own : manifest.standings()) {
      if (standingsMoved.getOrDefault(own.source(), start) <= manifest.position()) {
        standings.put(own.source(), own);
      }
    }
    // A rollback can bring back changes with no source, and only a change adds any.
    Boolean sourceless =
        Objects.equals(logged.sourceless(), false) ? manifest.sourceless() : logged.sourceless();
    return logged
        .withSources(List.copyOf(sources.values()))
        .withFeeds(logged.feeds(), List.copyOf(standings.values()))
        .withSourceless(sourceless)
        .withDeadlines(logged.hasDeadlines() || manifest.hasDeadlines())
        .withBuilt(manifest.builtMillis());
  }

  /** The log's may be from before the commit or after a later one, so the stricter word holds. */
  private static @Nullable SourcePast join(@Nullable SourcePast logged, @Nullable SourcePast own) {
    if (logged == null || own == null) {
      return logged == null ? own : logged;
    }
    Span replayed = own.replayed();
    return new SourcePast(
        logged.generation(),
        logged.reused(),
        logged.floor() < 0 ? own.floor() : logged.floor(),
        own.startedBy() > 0 && own.built() >= logged.built() ? own.holders() : logged.holders(),
        Math.max(logged.built(), own.built()),
        replayed == null ? logged.replayed() : replayed.joined(logged.replayed()),
        logged.elections().plus(own.elections()));
  }
}
