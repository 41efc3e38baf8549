package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.Change;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves a growing file's lines once each. Its {@link Place} is saved with every write, so a restart
 * goes on from there, also after the file was rotated or the origins were restored.
 */
public final class FileFollower {
  private static final Duration POLL = Duration.ofMillis(20);

  /** The folder is listed this often even if nothing shows a change. */
  private static final Duration LOOK = Duration.ofMillis(250);

  /** An idle follower asks this often whether its lines are still saved. */
  private static final Duration CONFIRM = Duration.ofSeconds(2);

  private static final Duration CONFIRM_PATIENCE = Duration.ofMillis(500);

  private final Folder folder;
  private final Marker marker;
  private final RunIndex runs;
  private final Openings openings;
  private final FeedProof proof;
  private final boolean again;
  private final Consumer<String> progress;

  /** The file that the origins know the path to be a link to. */
  private @Nullable Path toldTarget;

  public FileFollower(
      Path path,
      Marker marker,
      RunIndex runs,
      FeedProof proof,
      boolean again,
      Consumer<String> progress) {
    this.runs = runs;
    this.openings = new Openings(runs);
    this.again = again;
    this.folder = new Folder(path);
    this.marker = marker;
    this.proof = proof;
    this.progress = progress;
  }

  /**
   * Ends only by throwing.
   *
   * @param resume the user's word that no rotated file has been removed unread so far, and that
   *     lines which a run has saved are these
   */
  public void run(boolean resume) throws IOException, InterruptedException {
    Bookmark bookmark = marker.read();
    Place beginning = null;
    for (boolean trusts = resume; ; trusts = false) {
      try {
        toldTarget = null; // A restore may have lost it.
        tellTarget();
        String note = surePlace(bookmark);
        Place place = note == null ? begin(bookmark, beginning, resume) : Place.fromNote(note);
        Place unsaved = pastRuns(place, resume);
        if (!unsaved.equals(place)) {
          marker.move(unsaved.toNote(), List.of());
        }
        if (proof.start()) {
          progress.accept(
              "reads count the lag of this file from now on, until `tidemark sources retire %s`"
                  .formatted(proof.name()));
        }
        try (var tail =
            new Tail(
                folder,
                unsaved,
                (next, changes) -> marker.move(next.toNote(), changes),
                progress,
                System::nanoTime)) {
          tail.tell(witness(unsaved));
          if (trusts) {
            tail.trustNoneMissing();
          }
          try {
            follow(tail);
          } finally {
            beginning = tail.beginning();
          }
        }
      } catch (Marker.Moved moved) {
        // A killed follower's last write may arrive late, two may overlap in a deploy, and a
        // restore takes the bookmark back.
        bookmark = moved.now;
      }
    }
  }

  private void tellTarget() throws IOException {
    Path target = Followed.targetOf(folder.path);
    if (target != null && !target.equals(toldTarget)) {
      runs.addLink(folder.path, target);
      toldTarget = target;
    }
  }

  /** Null if it has none. */
  private @Nullable String surePlace(Bookmark bookmark) {
    String note = bookmark.place();
    if (note == null || !note.startsWith(Bookmark.UNSURE)) {
      return note;
    }
    String sure = Bookmark.lastSure(note);
    if (!again) {
      throw new Failure(
          "nothing was saved: this cluster has copied some lines of %s after line %d, and its primary did not say how many. Let `tidemark follow` catch up. If the primary is lost, `tidemark log` shows the last lines that came: write the rest, and follow a new file under another --name. To save all after that line again, add --again"
              .formatted(folder.path, sure.isEmpty() ? 0 : Place.fromNote(sure).current().line()));
    }
    return sure.isEmpty() ? null : sure;
  }

  private Place pastRuns(Place place, boolean resume) throws IOException {
    return again ? place : new Loaded(folder, runs, resume).skip(place);
  }

  private void requireNoCopy() throws IOException {
    FeedFile live = folder.describe(folder.path);
    if (live != null) {
      try (OpenFeed feed = OpenFeed.open(live)) {
        requireNoCopy(feed, live.id());
      }
    }
  }

  private void requireNoCopy(OpenFeed feed, @Nullable FileId id) throws IOException {
    try {
      if (!again) {
        openings.requireNoCopy(feed, id, /* load= */ false, runs.ofFollower(folder.path));
      }
    } catch (Failure copy) {
      if (hasIncrements(feed)) {
        throw copy;
      }
    }
  }

  private static boolean hasIncrements(OpenFeed feed) throws IOException {
    for (Mark mark = Mark.start(FileId.NONE, 0); ; ) {
      Piece piece = Piece.read(feed, mark, true);
      if (piece.lines().stream().anyMatch(line -> line.change().op() == Change.Op.INCREMENT)) {
        return true;
      } else if (piece.end().offset() == mark.offset()) {
        return false;
      }
      mark = piece.end();
    }
  }

  /** A follower that was started on an empty file has yet to see whether it gets a copy. */
  private Tail.Witness witness(Place start) {
    var unjudged =
        new AtomicBoolean(
            start.marks().stream()
                .allMatch(mark -> mark.offset() == 0 || mark.state() == Mark.State.EARLIER));
    return (feed, from, to) -> {
      if (unjudged.getAndSet(false)) {
        requireNoCopy(feed, null);
      }
      openings.add(runs.ofFollower(folder.path), feed, from, to);
    };
  }

  private Place begin(Bookmark unknown, @Nullable Place beginning, boolean resume)
      throws IOException {
    if (!marker.isGone()) {
      Place place = pastRuns(Tail.start(folder), resume);
      requireNoCopy();
      marker.move(place.toNote(), List.of());
      progress.accept(
          "following %s from %s%s"
              .formatted(
                  folder.path,
                  place.current().line() == 0
                      ? "its first line"
                      : "line " + (place.current().line() + 1),
                  place.finished().isEmpty() ? "" : ", and none of the files rotated before"));
      return place;
    } else if (beginning == null || !marker.wentBack(unknown)) {
      throw new Failure(
          ("the origins no longer know how far %s is saved. If they were restored from before it"
                  + " was first followed, save its rotated files with `tidemark write`, oldest"
                  + " first. Following it again starts at its first line")
              .formatted(folder.path));
    }
    marker.move(beginning.toNote(), List.of());
    progress.accept(
        "the origins have lost all that was saved of " + folder.path + ": saving it again");
    return beginning;
  }

  private void follow(Tail tail) throws IOException, InterruptedException {
    long confirmedNanos = System.nanoTime();
    while (true) {
      Object signs = tail.signs();
      CompletableFuture<Void> level = proof.wanted();
      tellTarget();
      boolean moved = tail.step();
      if (tail.isLevel()) {
        marker.vouch();
      }
      boolean proves = !level.isDone() && tail.isLevel();
      if (proves || (!moved && System.nanoTime() - confirmedNanos > CONFIRM.toNanos())) {
        // A restore may have lost what the tail takes for saved.
        if (marker.confirm(CONFIRM_PATIENCE) && proves) {
          level.complete(null);
        }
        confirmedNanos = System.nanoTime();
      }
      if (moved) {
        continue;
      }
      long lookedNanos = System.nanoTime();
      do {
        Thread.sleep(POLL);
      } while (signs.equals(tail.signs()) && System.nanoTime() - lookedNanos < LOOK.toNanos());
    }
  }
}
