package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A run of other bytes that has saved the start of an input. All runs that resume it, or each
 * other, move its one bookmark, so no two save the same line. Only its own bytes finish that
 * bookmark, so a finished one always stands for the same lines.
 *
 * @param name of its bookmark
 * @param saved what that stood for when it was read
 * @param whole what it stands for once it is finished, if that is known
 */
record Forerunner(
    String name, Marker marker, Bookmark bookmark, Progress saved, @Nullable Progress whole) {
  /**
   * The one that has saved the most. Throws if another may have saved more of this input.
   *
   * @param others tells the bookmarks of other inputs from this one's
   * @param rivals gains the runs that have saved no increment yet, and may be about to save some of
   *     this input's
   */
  static @Nullable Forerunner find(
      Spool input,
      List<String> relatives,
      @Nullable EarlierRuns index,
      Predicate<String> others,
      Function<String, Marker> markers,
      List<Marker> rivals)
      throws IOException {
    List<EarlierRuns.Earlier> earlier = index == null ? List.of() : index.list();
    var names = new LinkedHashSet<>(relatives);
    earlier.forEach(run -> names.add(run.bookmark()));
    names.removeIf(others.negate());
    Forerunner longest = null;
    long unlikeLine = 0;
    long editedLine = 0;
    for (String name : names) {
      var listed = earlier.stream().filter(run -> run.bookmark().equals(name)).toList();
      Progress whole = null;
      for (EarlierRuns.Earlier run : listed) {
        whole = whole == null ? run.whole() : whole;
      }
      Marker marker = markers.apply(name);
      Bookmark bookmark = marker.read();
      Progress saved = savedBy(bookmark, whole);
      boolean unfinished = Progress.placeOf(bookmark) != null && relatives.contains(name);
      if (Progress.isBlank(bookmark) || (saved != null && !saved.increments() && !unfinished)) {
        if (resemble(listed, input) || (whole != null && whole.isStartOf(input))) {
          rivals.add(marker);
        }
        continue;
      }
      if (saved != null && saved.isStartOf(input)) {
        if (longest == null || saved.line() > longest.saved.line()) {
          longest = new Forerunner(name, marker, bookmark, saved, whole);
        }
      } else if (saved == null || saved.increments()) {
        long line = saved == null ? Long.MAX_VALUE : saved.line();
        unlikeLine = unfinished ? line : unlikeLine;
        editedLine = resemble(listed, input) ? Math.max(editedLine, line) : editedLine;
      }
    }
    if (longest == null && unlikeLine > 0) {
      throw new Failure(
          ("nothing was saved: an unfinished run has saved %d lines of an input that starts with the"
                  + " same change, and differs later. If this is that input, mended, remove the lines"
                  + " that were saved. To save all of it, add --again")
              .formatted(unlikeLine));
    } else if (editedLine > (longest == null ? 0 : longest.saved.line())
        || (longest != null && index != null && longest.isRestSaved(input, index, markers))) {
      throw new Failure(
          "nothing was saved: this input repeats increments that an earlier run has saved. If it is that input, edited, reordered or joined to others, write only the lines that are new, with --again. To save all of it, add --again");
    }
    return longest;
  }

  /** Whether the lines that this run has not saved repeat those of another. */
  private boolean isRestSaved(Spool input, EarlierRuns index, Function<String, Marker> markers)
      throws IOException {
    try (var rest = new Spool()) {
      input.replay((line, change) -> {
        if (line > saved.line()) {
          rest.add(line - saved.line(), change);
        }
      });
      if (!rest.hasIncrements()) {
        return false;
      }
      for (EarlierRuns.Earlier run : index.list(rest)) {
        if (run.bookmark().equals(name)) {
          continue;
        }
        Bookmark theirs = markers.apply(run.bookmark()).read();
        Progress done = savedBy(theirs, run.whole());
        if (Progress.isBlank(theirs)
            || (done != null && (!done.increments() || done.isStartOf(input)))) {
          continue;
        }
        if ((done != null && done.isStartOf(rest)) || run.sketch().isRepeatedBy(rest)) {
          return true;
        }
      }
      return false;
    }
  }

  private static @Nullable Progress savedBy(Bookmark bookmark, @Nullable Progress whole) {
    String place = Progress.placeOf(bookmark);
    return place == null ? whole : Progress.fromNote(place);
  }

  private static boolean resemble(List<EarlierRuns.Earlier> runs, Spool input) throws IOException {
    for (Sketch sketch : runs.stream().map(EarlierRuns.Earlier::sketch).distinct().toList()) {
      if (sketch.isLike(input)) {
        return true;
      }
    }
    return false;
  }

  /** How far the input is saved, now that this run's own bytes have finished the bookmark. */
  long finishedLine(Spool input) throws IOException {
    if (whole == null || !whole.isStartOf(input)) {
      throw new Failure(
          "the run that this one resumes has finished meanwhile, with lines that this input may not have. See which lines the table holds, and write the others with --again");
    }
    return whole.line();
  }
}
