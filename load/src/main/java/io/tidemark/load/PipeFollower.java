package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Erased;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.write.Carrier;
import io.tidemark.client.write.Pipeline;
import io.tidemark.core.Change;
import io.tidemark.formats.FormatException;
import io.tidemark.transfer.Failure;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Saves a pipe's lines as they arrive. */
public final class PipeFollower {
  /** Stands for {@link LoadNote#input}, which is not known until a pipe ends. */
  private static final String PIPE = "pipe";

  private PipeFollower() {}

  /** Saves every line, and records nothing. Returns what was saved. */
  public static Sender follow(InputStream in, Carrier carrier, Duration timeout, Erased erased)
      throws IOException {
    var pipeline = new Pipeline(carrier, Sender.PIECE_BYTES, timeout, erased);
    var sender =
        new Sender(
            (changes, _) ->
                () ->
                    pipeline.submit(changes, changes.stream().mapToLong(Change::size).sum()).join(),
            false,
            "");
    try (Closeable _ = pipeline::close) {
      read(in, sender, sender::add);
    }
    return sender;
  }

  /** Saves the lines as a named load. Returns what this run has saved. */
  public static Sender follow(InputStream in, LoadBookmarks bookmarks, Choice choice)
      throws IOException {
    BookmarkClient bookmark = bookmarks.ofLoad();
    LoadNote start = start(bookmark.read(), bookmarks, choice);
    Prefix saved = start.saved();
    var hasher = new Prefix.Hasher();
    Function<Boolean, String> note =
        finished -> new LoadNote(start.attempt(), PIPE, hasher.prefix(), finished).toText();
    var sender =
        new Sender(
            (changes, _) -> {
              String next = note.apply(false);
              return () -> bookmark.move(next, changes);
            },
            false,
            "; the same input, with --resume, goes on from what was saved");
    sender.skipThrough(saved.line());
    try {
      read(
          in,
          sender,
          (line, change) -> {
            if (line > saved.line()) {
              requireStart(saved, hasher.prefix());
            }
            sender.add(line, change);
            hasher.change(line, change);
          });
      requireStart(saved, hasher.prefix());
      bookmark.move(note.apply(true), List.of());
    } catch (BookmarkClient.Moved e) {
      throw new Failure(
          "another run of the load '%s', or a restore, has moved its bookmark. Send the input again from its first line, with --resume"
              .formatted(bookmarks.name()),
          e);
    } catch (UnavailableException e) {
      // Every line is saved. Being finished only lets the bookmark be forgotten sooner.
    }
    return sender;
  }

  private static LoadNote start(Bookmark now, LoadBookmarks bookmarks, Choice choice) {
    LoadNote note = LoadNote.of(now);
    if (note == null) {
      NamedLoad.requireNotEvicted(bookmarks, choice);
    }
    if (note == null && choice == Choice.RESUME) {
      throw NamedLoad.nothingToResume(bookmarks);
    } else if (note == null && choice == Choice.ASK) {
      bookmarks.requireAllRecorded(now);
      LoadedFile.requireNoFollowersName(bookmarks);
    }
    if (note == null || choice == Choice.AGAIN) {
      return new LoadNote(note == null ? 1 : note.attempt() + 1, PIPE, Prefix.EMPTY, false);
    } else if (choice == Choice.ASK) {
      throw new Failure(
          "nothing was saved: the load '%s' has saved input up to line %d. If this pipe starts with those lines, add --resume to go on after them. If all its lines are new, give it another --name, or add --again"
              .formatted(bookmarks.name(), note.saved().line()));
    }
    return note;
  }

  private static void requireStart(Prefix saved, Prefix read) {
    if (read.line() <= saved.line() && !read.equals(saved)) {
      throw new Failure(
          "nothing was saved: this pipe does not start with the %d lines that its load has saved. If all its lines are new, give it another --name, or use --again"
              .formatted(saved.line()));
    }
  }

  private static void read(InputStream in, Sender sender, Spool.Visitor visitor)
      throws IOException {
    var flushing =
        new FilterInputStream(in) {
          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            if (available() == 0) {
              sender.flush(); // The read may wait for a long time.
            }
            return super.read(into, offset, length);
          }
        };
    try {
      Spool.parse(flushing, visitor);
    } catch (FormatException e) {
      sender.flush();
      throw new Failure(e.getMessage() + "; " + sender.saved(), e);
    }
    sender.flush();
  }
}
