package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.codec.Decoder;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the bookmarks that releases 0.2.0 and 0.3.0 kept of their runs, so that a named load does
 * not save those lines again. Both named a run by its bytes. Release 0.3.0 also listed it under its
 * path and its first change.
 */
final class LegacyRuns {
  /** The note of a run that stands for no saved line. */
  private static final String VOID = "overtaken";

  /** Ends the note of a run that other bytes have resumed and finished. */
  private static final String ENDED = " ended";

  private static final int INDEX_BOOKMARKS = 256;

  /**
   * @param sameName whether it had the name that the input has now
   * @param index the bookmark that lists it; null if it was found by the input's very bytes
   */
  record Run(
      String bookmark, Prefix saved, boolean finished, boolean sameName, @Nullable String index) {}

  private final LoadBookmarks bookmarks;
  private final List<LoadBookmarks> names;
  private final List<Run> runs = new ArrayList<>();

  /** Listed runs that a backup lacks. It holds no finished one, nor one that never saved a line. */
  private final Set<String> presumed = new HashSet<>();

  /**
   * @param unnamedToo whether the input may have been written with no name
   * @param first its first change, encoded
   */
  LegacyRuns(LoadBookmarks bookmarks, boolean unnamedToo, byte[] first, @Nullable Path file) {
    this.bookmarks = bookmarks;
    names = unnamedToo ? bookmarks.andUnnamed() : List.of(bookmarks);
    for (LoadBookmarks name : names) {
      String unfinished = "start/" + name.id(first);
      words(unfinished).forEach(run -> add(name, run, note(run), null, unfinished));
      addIndexed(name, name.id(first).a());
      if (file != null) {
        addIndexed(name, name.id(file.normalize()).a());
      }
    }
  }

  List<Run> list() {
    return runs;
  }

  /** The run that the input goes on from, if any. Throws where the user must say. */
  @Nullable Run continuedBy(Spool input, Choice choice) throws IOException {
    for (LoadBookmarks name : names) {
      addByBytes(name, input);
    }
    var related = new ArrayList<Run>();
    for (Run run : runs) {
      if (run.index == null || run.sameName || !run.finished || run.saved.isStartOf(input)) {
        related.add(run);
      }
    }
    Run furthest =
        related.stream()
            .max(
                Comparator.comparing((Run run) -> run.index == null && !run.finished)
                    .thenComparingLong(run -> run.saved.line())
                    .thenComparing(run -> run.index == null))
            .orElse(null);
    if (furthest == null) {
      return null;
    }
    boolean continues = furthest.saved.isStartOf(input);
    boolean retry =
        furthest.index == null
            && (!furthest.finished || (furthest.sameName && choice != Choice.AGAIN));
    if (continues && (retry || choice == Choice.RESUME)) {
      return furthest;
    } else if (continues && choice == Choice.ASK && presumed.contains(furthest.bookmark)) {
      throw new Failure(
          "nothing was saved: the backup, or the cluster that was followed, shows that an earlier release began to load these very lines, up to line %d. The table holds them all, unless that command had saved none by then. Add --resume to go on after them. If it had saved none, or this is new work, add --again"
              .formatted(furthest.saved.line()));
    } else if (choice != Choice.AGAIN) {
      throw new Failure(
          continues
              ? "nothing was saved: an earlier release has saved these very lines, up to line %d. If this is that load, add --resume to go on after them. If it is new work, add --again"
                  .formatted(furthest.saved.line())
              : "nothing was saved: an earlier release has saved %d lines of other input with this path or first change. If this is that input, edited, remove the lines that were saved. Then, or if it is new work, use --again"
                  .formatted(furthest.saved.line()));
    }
    // The user has answered, so the job's next file is not asked about.
    related.stream()
        .map(Run::index)
        .filter(Objects::nonNull)
        .forEach(index -> bookmarks.open(index).set(Bookmark.FINISHED));
    return null;
  }

  /** For a run that has passed to a named load. Under any other name its lines are new work. */
  void retire(Run run) {
    runs.stream()
        .filter(each -> each.saved.equals(run.saved))
        .forEach(each -> bookmarks.open(each.bookmark).set(VOID));
  }

  private void addByBytes(LoadBookmarks name, Spool input) throws IOException {
    String plain = Bookmark.OF_RUN + name.id(input.digest());
    for (int repeat = 0; ; repeat++) {
      String run = repeat == 0 ? plain : plain + "/" + repeat;
      String note = note(run);
      if (note == null || note.equals(VOID)) {
        return;
      }
      // Release 0.2.0 noted only a line.
      long line = note.matches("\\d+") ? Long.parseLong(note) : input.lastLine();
      add(name, run, note, Prefix.of(input, line), null);
      if (!note.endsWith(ENDED)) {
        return;
      }
    }
  }

  private void addIndexed(LoadBookmarks name, long key) {
    String label = Long.toUnsignedString(key, Character.MAX_RADIX) + ":";
    for (String entry : words("runs/keys/" + Math.floorMod(key, INDEX_BOOKMARKS))) {
      if (entry.startsWith(label)) {
        String slot = "runs/slots/" + entry.substring(label.length());
        for (String text : words(slot)) {
          var in = new Decoder(Base64.getDecoder().decode(text));
          if (in.list(Decoder::i64).contains(key)) {
            String run = in.string();
            String note = note(run);
            if (note == null && bookmarks.open(slot).read().restored()) {
              presumed.add(run);
              note = Bookmark.FINISHED;
            }
            add(name, run, note, in.optional(whole -> parse(whole.string())), slot);
          }
        }
      }
    }
  }

  /**
   * @param implied what is saved if the note holds no hash
   */
  private void add(
      LoadBookmarks name,
      String run,
      @Nullable String note,
      @Nullable Prefix implied,
      @Nullable String index) {
    if (note != null && !note.equals(VOID)) {
      Prefix saved = note.contains(" ") ? parse(note) : implied;
      boolean finished = note.equals(Bookmark.FINISHED) || note.endsWith(ENDED);
      if (saved != null) {
        runs.add(new Run(run, saved, finished, name.equals(bookmarks), index));
      }
    }
  }

  private static Prefix parse(String note) {
    String[] field = note.split(" ", -1);
    return new Prefix(Long.parseLong(field[0]), Long.parseLong(field[1]));
  }

  private @Nullable String note(String bookmark) {
    return bookmarks.open(bookmark).read().note();
  }

  private List<String> words(String bookmark) {
    String note = note(bookmark);
    return note == null || note.isEmpty() ? List.of() : List.of(note.split(" ", -1));
  }
}
