package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Change;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves a whole input once under the name that the caller gave it. Every write moves that name's
 * bookmark by compare-and-set, so runs that overlap or follow each other save no line twice.
 */
public final class NamedLoad {
  private final Spool input;
  private final @Nullable Path file;
  private final LoadBookmarks bookmarks;
  private final BookmarkClient bookmark;
  private final Choice choice;
  private final Consumer<String> progress;
  private final Sender sender;
  private Prefix.Hasher hasher = new Prefix.Hasher();

  /** The {@link LoadNote#attempt} that this run works on; 0 until that is known. */
  private long attempt;

  /**
   * @param file null for a pipe
   */
  public NamedLoad(
      Spool input,
      @Nullable Path file,
      LoadBookmarks bookmarks,
      Choice choice,
      Consumer<String> progress) {
    this.input = input;
    this.file = file;
    this.bookmarks = bookmarks;
    this.bookmark = bookmarks.ofLoad();
    this.choice = choice;
    this.progress = progress;
    this.sender =
        new Sender(
            this::piece,
            input.fitsOneWrite(),
            "; the same command, run again, goes on from what was saved");
  }

  /** Returns what this run has saved. */
  public Sender save() throws IOException {
    for (Bookmark now = bookmark.read(); ; ) {
      try {
        saveFrom(now);
        return sender;
      } catch (BookmarkClient.Moved moved) {
        now = moved.now;
      }
    }
  }

  private void saveFrom(Bookmark now) throws IOException {
    boolean first = attempt == 0;
    LoadNote note = LoadNote.of(now);
    note = note != null ? note : unused(now);
    boolean same = note.input().equals(input.id());
    // Once this run's attempt has begun, --again is spent. A restore can undo the attempt, though.
    boolean again = first ? choice == Choice.AGAIN : note.attempt() < attempt;
    if (again && (!same || note.finished())) {
      note = new LoadNote(note.attempt() + 1, input.id(), Prefix.EMPTY, false);
    } else if (!same) {
      requireResumable(note);
    } else if (note.finished()) {
      return;
    } else if (again && now.restored() && note.saved().line() == input.lastLine()) {
      throw new Failure(
          "nothing was saved: the backup, or the cluster that this one followed, had all of this load, and did not show whether its command had finished. If this is its retry, leave out --again. If it is meant anew, do that first, and then run it with --again");
    }
    attempt = note.attempt();
    if (first) {
      announce(note.saved().line());
    }
    send(note.saved().line());
    if (choice == Choice.AGAIN || note.saved().line() == input.lastLine()) {
      finish();
    }
  }

  /** The note to start from under a name that has none. */
  private LoadNote unused(Bookmark now) throws IOException {
    if (bookmark.isGone()) {
      if (!bookmark.wentBack(now)) {
        throw new Failure(
            "the origins no longer know this load. If they were restored from before it began, run the command again");
      }
      progress.accept("the origins have lost what was saved of this load: saving it again");
    }
    requireNotEvicted(bookmarks, choice);
    // Those releases took a short pipe for a command, which was meant each time.
    boolean wasLoad = input.hasIncrements() && (file != null || !input.fitsOneWrite());
    var legacy = new LegacyRuns(bookmarks, wasLoad, input.first(), file);
    LegacyRuns.Run run = legacy.continuedBy(input, choice);
    if (run != null) {
      var note = new LoadNote(1, input.id(), run.saved(), run.saved().line() == input.lastLine());
      bookmark.move(note.toText(), List.of());
      legacy.retire(run);
      return new LoadNote(1, input.id(), run.saved(), false);
    } else if (choice == Choice.RESUME && attempt == 0) {
      throw nothingToResume(bookmarks);
    } else if (choice == Choice.ASK) {
      bookmarks.requireAllRecorded(now);
      LoadedFile.requireNoFollowersName(bookmarks);
    }
    return new LoadNote(1, input.id(), Prefix.EMPTY, false);
  }

  /** For a name that has just been seen to have no bookmark. */
  static void requireNotEvicted(LoadBookmarks bookmarks, Choice choice) {
    if (choice != Choice.AGAIN && bookmarks.wasEvicted(bookmarks.ofLoad(), bookmarks.name())) {
      throw new Failure(
          "nothing was saved: a load named '%s' ran so many loads ago that the origins no longer know which lines it saved. If this is new work, give it another --name. To save all of it under this name, use --again"
              .formatted(bookmarks.name()));
    }
  }

  static Failure nothingToResume(LoadBookmarks bookmarks) {
    return new Failure(
        "nothing was saved: there is no load named '%s' to resume. Check the name, or leave out --resume to save all of this input"
            .formatted(bookmarks.name()));
  }

  private void requireResumable(LoadNote note) throws IOException {
    boolean continues = note.saved().isStartOf(input);
    if (!continues || choice != Choice.RESUME) {
      throw new Failure(
          "%s: the load '%s' has saved other input, up to line %d, and this one %s. If it is new work, give it another --name. To save all of it under this name, %s"
              .formatted(
                  sender.count() == 0 ? "nothing was saved" : "nothing more was saved",
                  bookmarks.name(),
                  note.saved().line(),
                  continues
                      ? "starts with those lines. If it is that input, mended or grown, add --resume to go on after them"
                      : "does not start with those lines. If it is that input, edited, put them back and use --resume, or remove them and use --again",
                  choice == Choice.AGAIN ? "run the command again" : "use --again"));
    }
  }

  /** A follower records itself before it looks for a load too, so one always finds the other. */
  private void announce(long savedLine) throws IOException {
    if (file != null) {
      LoadedFile.record(file, bookmarks);
      if (choice != Choice.AGAIN) {
        new Followers(file, new LogFolder(LogFolder.inRealFolder(file)), bookmarks).requireNone();
      }
    }
    if (savedLine > 0 && savedLine < input.lastLine()) {
      progress.accept("going on after line " + savedLine);
    }
  }

  private void send(long savedLine) throws IOException {
    sender.skipThrough(savedLine);
    hasher = new Prefix.Hasher();
    input.replay((line, change) -> {
      sender.add(line, change); // It sends only the lines before this one.
      hasher.change(line, change);
    });
    sender.flush();
  }

  /** A retry with --again must find the load unfinished if the last answer was lost. */
  private Supplier<Saved> piece(List<Change> changes, long line) {
    String next = note(line == input.lastLine() && choice != Choice.AGAIN);
    return () -> bookmark.move(next, changes);
  }

  private void finish() {
    try {
      bookmark.move(note(true), List.of());
    } catch (UnavailableException | RefusedException e) {
      progress.accept(
          "all is saved, but the load could not be marked as finished, so the next --again may save nothing: "
              + e.getMessage());
    }
  }

  private String note(boolean finished) {
    return new LoadNote(attempt, input.id(), hasher.prefix(), finished).toText();
  }
}
