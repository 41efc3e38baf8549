package io.tidemark.load;

import io.tidemark.core.codec.Encoder;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a load and a follower that are given the same path or name from saving each other's lines.
 */
final class LoadedFile {
  private LoadedFile() {}

  /** Records that the named load reads this file. */
  static void record(Path file, LoadBookmarks bookmarks) throws IOException {
    bookmarks.ofLoadedFile(file).pointTo(bookmarks.ofLoad());
  }

  static void requireNoFollowersName(LoadBookmarks bookmarks) {
    BookmarkClient pointer = bookmarks.ofFollowersName();
    if (pointer.read().place() != null || bookmarks.wasEvicted(pointer, bookmarks.name())) {
      throw new Failure(
          "nothing was saved: `write --follow` has saved a file under the name '%s'. If these lines are new work, give them another --name, or use --again"
              .formatted(bookmarks.name()));
    }
  }

  /** A new follower's start, past what a load has saved. Throws unless the user has said so. */
  static TailState skipLoaded(
      TailState start, LogFolder folder, LoadBookmarks bookmarks, Choice choice)
      throws IOException {
    LogFile live = folder.live();
    if (choice == Choice.AGAIN || live == null || !live.id().mayBe(start.current().file())) {
      return start;
    }
    try (OpenFile content = OpenFile.open(live)) {
      List<Sender.Line> lines = LineRun.read(content, start.current(), true).lines();
      if (lines.isEmpty()) {
        return start;
      }
      var first = new Encoder();
      lines.getFirst().change().encode(first);
      Map<Prefix, Boolean> loads = loads(folder.path, first.toBytes(), bookmarks);
      Prefix saved = longest(loads.keySet(), content, start.current());
      if (saved.line() == 0) {
        UnnamedLoad.requireNone(folder.path, first.toBytes(), bookmarks);
        return start;
      } else if (!loads.getOrDefault(saved, false)) {
        throw new Failure(
            "nothing was saved: a load has saved %s up to line %d, and has not finished. Finish it with `tidemark write`, and then follow with --resume"
                .formatted(folder.path, saved.line()));
      } else if (choice == Choice.ASK) {
        throw new Failure(
            "nothing was saved: a load has saved the lines of %s up to %d. Add --resume to follow it from there. To save all of it, add --again"
                .formatted(folder.path, saved.line()));
      }
      // It cannot go back to its first line after a restore, as the backup may hold that load.
      FileOffset offset = after(content, start.current(), saved.line());
      return new TailState(List.of(offset), start.horizonMillis(), false);
    }
  }

  /**
   * What each load of the file has saved, and whether it has finished. Throws if one was evicted.
   */
  private static Map<Prefix, Boolean> loads(Path file, byte[] first, LoadBookmarks bookmarks)
      throws IOException {
    var loads = new HashMap<Prefix, Boolean>();
    for (LegacyRuns.Run run : new LegacyRuns(bookmarks, true, first, file).list()) {
      loads.put(run.saved(), run.finished());
    }
    var named = new ArrayList<>(List.of(bookmarks.ofLoad()));
    BookmarkClient pointer = bookmarks.ofLoadedFile(file);
    var unknown = new ArrayList<BookmarkClient>();
    pointer.target().map(bookmarks::open).ifPresentOrElse(named::add, () -> unknown.add(pointer));
    for (BookmarkClient load : named) {
      LoadNote note = LoadNote.of(load.read());
      if (note != null) {
        loads.put(note.saved(), note.finished());
      } else {
        unknown.add(load);
      }
    }
    if (unknown.stream().anyMatch(each -> bookmarks.wasEvicted(each, file.toString()))) {
      throw new Failure(
          "nothing was saved: a load of %s, or one with this --name, ran so many loads ago that the origins no longer know which lines it saved. Remove any such lines from the file, and then follow once with --again to save all that it holds"
              .formatted(file));
    }
    return loads;
  }

  /** The longest of these that the file starts with. */
  private static Prefix longest(Set<Prefix> prefixes, OpenFile content, FileOffset start)
      throws IOException {
    long lastLine = prefixes.stream().mapToLong(Prefix::line).max().orElse(0);
    var hasher = new Prefix.Hasher();
    Prefix longest = Prefix.EMPTY;
    for (FileOffset at = start; at.line() < lastLine; ) {
      LineRun piece = LineRun.read(content, at, true);
      for (Sender.Line line : piece.lines()) {
        hasher.change(line.number(), line.change());
        longest = prefixes.contains(hasher.prefix()) ? hasher.prefix() : longest;
      }
      if (piece.end().offset() == at.offset()) {
        break;
      }
      at = piece.end();
    }
    return longest;
  }

  private static FileOffset after(OpenFile content, FileOffset start, long line)
      throws IOException {
    FileOffset at = start;
    while (at.line() < line && at.offset() < content.size()) {
      at = LineRun.through(content, at, content.after(at, true), line);
    }
    return at;
  }
}
