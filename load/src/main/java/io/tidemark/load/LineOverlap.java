package io.tidemark.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lines of a followed file that another follower may have saved.
 *
 * @param after where {@code --resume} goes on. Null if it is not known where those lines end
 */
record LineOverlap(@Nullable TailState after, String question) {
  /** All that the other has saved is here. */
  static LineOverlap whole(Path path, TailState other) throws IOException {
    String next = Tail.preview(path, other).question();
    return new LineOverlap(
        other,
        "a follower with another --name or path has saved %s up to line %d, or a file with the same lines. To go on from there, stop that one, retire its source, and follow once with --resume. If this is another file and no copy, or those lines are to count again, follow once with --again%s"
            .formatted(
                path,
                other.current().line(),
                next == null ? "" : ". The same --resume also answers this: " + next));
  }

  /** Null unless the file at the path may have been copied from the old one while that grew. */
  static @Nullable LineOverlap partial(
      LogFolder folder, @Nullable TailState own, Path old, TailState other) throws IOException {
    LogFile live = folder.live();
    if (live == null || (own != null && !other.isPast(own))) {
      return null;
    }
    try (OpenFile content = OpenFile.open(live)) {
      for (FileOffset saved : other.files().reversed()) {
        if (!content.startsLike(saved)) {
          continue;
        }
        TailState start = TailState.start(folder);
        FileOffset end = endOfCopy(content, start.current(), old, saved);
        if (own != null
            && content.holds(own.current())
            && own.current().offset() >= (end == null ? live.size() : end.offset())) {
          return null;
        }
        return new LineOverlap(
            end == null ? null : new TailState(List.of(end), start.horizonMillis(), false),
            "%s starts with lines that were saved from %s. If it is a copy, %s. If it is no copy, follow once with --again"
                .formatted(
                    folder.path,
                    old,
                    end == null
                        ? "nothing shows where they end: remove them, and follow once with --again"
                        : "follow once with --resume to go on after line " + end.line()));
      }
    }
    return null;
  }

  /** Null if the original is gone, or the shared lines are some that any file might start with. */
  private static @Nullable FileOffset endOfCopy(
      OpenFile copy, FileOffset start, Path old, FileOffset saved) throws IOException {
    LogFile file = Files.isReadable(old) ? new LogFolder(old).live() : null;
    if (file == null) {
      return null;
    }
    try (OpenFile original = OpenFile.open(file)) {
      FileOffset end = copy.afterSharedLines(start, original, saved.offset());
      return original.holds(saved) && copy.repeats(end) ? end : null;
    }
  }
}
