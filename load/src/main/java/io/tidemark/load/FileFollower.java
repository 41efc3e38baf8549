package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.LineMessage;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves a growing file's lines once each. Its {@link TailState} is saved with every write, so a
 * restart goes on from there, also after the file was rotated or the origins were restored.
 */
public final class FileFollower {
  private static final Duration POLL = Duration.ofMillis(20);

  /** A file that has grown within {@link #ACTIVE} is polled this often. */
  private static final Duration ACTIVE_POLL = Duration.ofMillis(2);

  private static final Duration ACTIVE = Duration.ofSeconds(2);

  /** The least wait after a save. Every host would pay for a busy file's smaller batches. */
  private static final Duration GATHER = Duration.ofMillis(10);

  /** The folder is listed this often even if nothing shows a change. */
  private static final Duration LOOK = Duration.ofMillis(250);

  /** An idle follower asks this often whether its lines are still saved. */
  private static final Duration CONFIRM = Duration.ofSeconds(2);

  private static final Duration CONFIRM_PATIENCE = Duration.ofMillis(500);

  private final Path given;
  private final LogFolder folder;
  private final LoadBookmarks bookmarks;
  private final BookmarkClient bookmark;
  private final Followers followers;
  private final UsedFlags answers;
  private final LastTarget lastTarget;
  private final FeedProof proof;
  private final Consumer<String> progress;

  /**
   * @param given the absolute path that the user gave
   * @param path its form by {@link LogFolder#inRealFolder}
   * @param log the one that the bookmarks were last read from
   */
  public FileFollower(
      Path given,
      Path path,
      LoadBookmarks bookmarks,
      Supplier<LineMessage.Standing> log,
      FeedProof proof,
      Consumer<String> progress) {
    this.given = given;
    this.folder = new LogFolder(path);
    this.bookmarks = bookmarks;
    this.bookmark = bookmarks.ofFollower(path);
    this.followers = new Followers(given, folder, bookmarks);
    this.answers = new UsedFlags(given.normalize(), path, bookmarks, log);
    this.lastTarget = new LastTarget(given.normalize(), path, bookmarks, proof);
    this.proof = proof;
    this.progress = progress;
  }

  /**
   * Ends only by throwing.
   *
   * @param flag holds for the files as they are now, unless it is left from an earlier start
   */
  public void run(Choice flag) throws IOException, InterruptedException {
    Choice answer = answers.spend(flag);
    if (answer != flag) {
      progress.accept(
          "--%s is ignored, as it may be left from an earlier start. Take it out of any service's command line. To use it again, first follow once without it"
              .formatted(flag.name().toLowerCase(Locale.ROOT)));
    }
    takeOver(lastTarget.former(), answer);
    lastTarget.record();
    Bookmark now = bookmark.read();
    TailState beginning = null;
    for (Choice choice = answer; ; choice = Choice.ASK) {
      try {
        TailState state = start(now, beginning, choice);
        followers.record();
        if (proof.start()) {
          progress.accept(
              "reads count the lag of this file from now on, until `tidemark sources retire %s`"
                  .formatted(proof.name()));
        }
        Tail.Store store = (next, changes) -> bookmark.move(next.toNote(), changes);
        try (var tail = new Tail(folder, state, choice, store, progress, System::nanoTime)) {
          try {
            follow(tail);
          } finally {
            beginning = tail.beginning();
          }
        }
      } catch (BookmarkClient.Moved moved) {
        // A killed follower's last write may arrive late, two may overlap in a deploy, and a
        // restore takes the bookmark back.
        now = moved.now;
      }
    }
  }

  /** Takes the place of a follower with another name or path, if that is further on. */
  private void takeOver(List<Path> former, Choice choice) throws IOException {
    Bookmark own = bookmark.read();
    String note = own.place();
    LineOverlap overlap = followers.ahead(note == null ? null : TailState.lastSure(note), former);
    lastTarget.requireSaved(former, overlap, choice);
    if (overlap == null && note == null && choice != Choice.AGAIN) {
      followers.requireNoneEvicted();
      bookmarks.requireAllRecorded(own);
    } else if (overlap == null && choice == Choice.ASK) {
      followers.requireNoEvictedSuccessor();
    }
    if (overlap == null || choice == Choice.AGAIN) {
      return;
    }
    TailState ahead = overlap.after();
    if (ahead == null || choice == Choice.ASK) {
      throw new Failure("nothing was saved: " + overlap.question());
    }
    try {
      // It cannot go back to the first line after a restore, as the backup may hold the other's.
      bookmark.move(new TailState(ahead.files(), ahead.horizonMillis(), false).toNote(), List.of());
    } catch (BookmarkClient.Moved byATwin) {
      takeOver(former, choice);
    }
  }

  private TailState start(Bookmark now, @Nullable TailState beginning, Choice choice)
      throws IOException {
    String note = now.place();
    TailState state = note == null ? null : TailState.lastSure(note);
    if (note != null && note.startsWith(Bookmark.UNSURE) && choice != Choice.AGAIN) {
      throw new Failure(
          "nothing was saved: this cluster has copied some lines of %s after line %d, and did not record how many. `tidemark log` shows the last that came: write the rest, and follow a new file under another --name. To save all after that line again, add --again"
              .formatted(folder.path, state == null ? 0 : state.current().line()));
    }
    state = state != null ? state : bookmark.isGone() ? restart(now, beginning) : begin(choice);
    if (state.complete() && state.files().size() == 1 && state.current().offset() == 0) {
      // Now that a load can see this follower, it looks for one that began meanwhile.
      TailState unsaved = LoadedFile.skipLoaded(state, folder, bookmarks, choice);
      if (!unsaved.equals(state)) {
        bookmark.move(unsaved.toNote(), List.of());
      }
      return unsaved;
    }
    return state;
  }

  private TailState begin(Choice choice) throws IOException {
    TailState state = LoadedFile.skipLoaded(TailState.start(folder), folder, bookmarks, choice);
    if (state.horizonMillis() > 0
        && state.complete()
        && choice != Choice.AGAIN
        && answers.mayBeForgotten()) {
      throw new Failure(
          "nothing was saved: this cluster was restored or was a standby, and has no record of %s. If it was followed before, the lines of its rotated files may be lost: save those with `tidemark write`, oldest first, each under a --name of its own. Then, or if it was never followed, follow once with --again to read only the file at the path"
              .formatted(folder.path));
    }
    bookmark.move(state.toNote(), List.of());
    long line = state.current().line();
    progress.accept(
        "following %s from %s%s"
            .formatted(
                folder.path,
                line == 0 ? "its first line" : "line " + (line + 1),
                state.horizonMillis() == 0 ? "" : ", and none of the files rotated before"));
    return state;
  }

  private TailState restart(Bookmark unknown, @Nullable TailState beginning) {
    if (beginning == null || !bookmark.wentBack(unknown)) {
      throw new Failure(
          "the origins no longer know how far %s is saved. If they were restored from before it was first followed, save its rotated files with `tidemark write`, oldest first, each under a --name of its own. Then follow it again, from its first line"
              .formatted(folder.path));
    }
    bookmark.move(beginning.toNote(), List.of());
    progress.accept(
        "the origins have lost all that was saved of " + folder.path + ": saving it again");
    return beginning;
  }

  private void follow(Tail tail) throws IOException, InterruptedException {
    long confirmedNanos = System.nanoTime();
    long movedNanos = confirmedNanos - ACTIVE.toNanos();
    while (true) {
      Object signs = tail.signs();
      CompletableFuture<Void> level = proof.wanted();
      Path leadsTo = resolveGiven();
      boolean moved = tail.step();
      if (leadsTo != null && !leadsTo.equals(folder.path) && tail.isLevel()) {
        throw new Failure(
            "%s now leads to %s. Following again starts on that file. %s is saved to its end: follow it by that path if it may still grow, and otherwise run `tidemark sources retire %s`"
                .formatted(given, leadsTo, folder.path, proof.name()));
      }
      if (tail.isLevel()) {
        bookmark.vouch();
      }
      boolean proves = !level.isDone() && tail.isLevel() && folder.path.equals(leadsTo);
      if (proves || (!moved && System.nanoTime() - confirmedNanos > CONFIRM.toNanos())) {
        // A restore may have lost what the tail takes for saved.
        if (bookmark.confirm(CONFIRM_PATIENCE) && proves) {
          level.complete(null);
        }
        confirmedNanos = System.nanoTime();
      }
      if (moved) {
        movedNanos = System.nanoTime();
      } else {
        Duration still = Duration.ofNanos(System.nanoTime() - movedNanos);
        Thread.sleep(GATHER.minus(ACTIVE_POLL).minus(still));
        Duration poll = still.compareTo(ACTIVE) < 0 ? ACTIVE_POLL : POLL;
        rest(poll, level, proof::wanted, () -> signs.equals(tail.signs()));
      }
    }
  }

  interface Stillness {
    boolean lasts() throws IOException;
  }

  /** Until a look is due, the files change, or a proof is wanted after one that was given. */
  static void rest(Duration poll, Future<?> last, Supplier<Future<?>> wanted, Stillness files)
      throws IOException, InterruptedException {
    long lookedNanos = System.nanoTime();
    do {
      Thread.sleep(poll);
    } while (last.isDone() == wanted.get().isDone()
        && files.lasts()
        && System.nanoTime() - lookedNanos < LOOK.toNanos());
  }

  /** Null while a link on the way is missing. */
  private @Nullable Path resolveGiven() throws IOException {
    try {
      return LogFolder.inRealFolder(given);
    } catch (NoSuchFileException beingReplaced) {
      return null;
    }
  }
}
