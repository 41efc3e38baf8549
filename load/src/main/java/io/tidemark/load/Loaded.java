package io.tidemark.load;

import io.tidemark.formats.Lines;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new follower from the lines that a run has saved. A follower asks both before and after
 * it makes its bookmark, and a run does so of {@link Followed}, so of two that begin at once, one
 * always learns of the other.
 */
final class Loaded {
  private final Folder folder;
  private final RunIndex runs;
  private final boolean resume;

  Loaded(Folder folder, RunIndex runs, boolean resume) {
    this.folder = folder;
    this.runs = runs;
    this.resume = resume;
  }

  /** The place, moved past what a run has saved if the user has said so. Otherwise that throws. */
  Place skip(Place place) throws IOException {
    FeedFile live = folder.list().live();
    Mark start = place.current();
    if (live == null
        || start.offset() > 0
        || !live.id().mayBe(start.file())
        || place.finished().stream().anyMatch(mark -> mark.state() != Mark.State.EARLIER)) {
      return place;
    }
    try (OpenFeed feed = OpenFeed.open(live)) {
      Forerunner run = forerunner(feed, start);
      if (run == null) {
        return place;
      }
      long line = run.saved().line();
      String note = Progress.placeOf(run.bookmark());
      if (note != null && !Progress.hasEnded(note)) {
        throw new Failure(
            "nothing was saved: a run of `tidemark write` has saved %s up to line %d, and has not finished. Finish it with `tidemark write --resume`, and then follow with --resume"
                .formatted(folder.path, line));
      } else if (!resume) {
        throw new Failure(
            "nothing was saved: `tidemark write` has saved the lines of %s up to %d. Add --resume to follow it from there. To save all of it, add --again"
                .formatted(folder.path, line));
      }
      // It cannot go back to its beginning after a restore, as the backup may hold that run.
      return new Place(place.marks(), place.horizonMillis(), Place.Reach.LATEST)
          .with(place.marks().size() - 1, after(feed, start, line));
    }
  }

  private @Nullable Forerunner forerunner(OpenFeed feed, Mark start) throws IOException {
    try (var input = new Spool()) {
      Piece piece = spool(feed, start, input);
      if (input.count() == 0 || !runs.hasAny(input, folder.path)) {
        return null;
      }
      while (piece.bad() == null && piece.end().offset() < feed.size()) {
        piece = spool(feed, piece.end(), input);
      }
      if (!input.hasIncrements()) {
        return null;
      }
      var rivals = new ArrayList<Marker>();
      Forerunner found =
          Forerunner.find(
              input,
              runs.relatives(input).list(),
              runs.earlier(input, folder.path),
              _ -> true,
              runs.markers(),
              rivals);
      try {
        rivals.forEach(rival -> rival.move(Progress.OVERTAKEN, List.of()));
        return found;
      } catch (Marker.Moved savedMeanwhile) {
        return forerunner(feed, start);
      }
    }
  }

  private static Piece spool(OpenFeed feed, Mark from, Spool into) throws IOException {
    Piece piece = Piece.read(feed, from, true);
    piece.lines().forEach(line -> into.add(line.number(), line.change()));
    return piece;
  }

  private Mark after(OpenFeed feed, Mark start, long line) throws IOException {
    Mark mark = start;
    while (mark.line() < line) {
      Lines.Block block = feed.after(mark, false);
      if (block.length() == 0) {
        throw new Failure(
            "nothing was saved: line %d of %s has no line feed yet. Follow it once it has"
                .formatted(line, folder.path));
      }
      mark = Piece.through(feed, mark, block, line);
    }
    return mark;
  }
}
