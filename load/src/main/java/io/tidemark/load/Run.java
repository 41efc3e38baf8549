package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.LineMessage;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Saves a whole input under a bookmark that holds the last line saved, so that a run which did not
 * finish is continued by the next, on any machine.
 */
public final class Run {
  /** A run whose bookmark stands still for this long is taken for dead. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  private static final Duration POLL = Duration.ofMillis(50);

  /** What the user says of increments that an earlier run has saved. */
  public enum Repeat {
    ASK,
    AGAIN,
    RESUME
  }

  /** Throws if the input must not be saved. */
  public interface Veto {
    void check() throws IOException;
  }

  private final Spool input;
  private final Function<String, Marker> markers;
  private final Relatives relatives;
  private final @Nullable EarlierRuns earlier;
  private final Repeat repeat;
  private final Consumer<String> progress;

  private final Survival survival = new Survival();
  private String own;

  /** Of its own bookmark, or that of the run which it resumes. */
  private Marker marker;

  private @Nullable Forerunner resumed;
  private Progress.Tally tally = new Progress.Tally();

  /**
   * @param own the name of the bookmark for these very bytes
   * @param earlier null for an input that is meant anew each time
   */
  public Run(
      Spool input,
      String own,
      Function<String, Marker> markers,
      Relatives relatives,
      @Nullable EarlierRuns earlier,
      Repeat repeat,
      Consumer<String> progress) {
    this.input = input;
    this.own = own;
    this.markers = markers;
    this.relatives = relatives;
    this.earlier = earlier;
    this.repeat = repeat;
    this.progress = progress;
    marker = markers.apply(own);
  }

  /** Saves what is left, and reports before it finishes: a kill in between then repeats nothing. */
  public void save(Consumer<Sender> report) throws IOException, InterruptedException {
    save(() -> {}, report);
  }

  /** The veto is asked before the run makes itself known to others, and again after. */
  public void save(Veto veto, Consumer<Sender> report) throws IOException, InterruptedException {
    try {
      veto.check();
      Bookmark first = first();
      veto.check();
      saveFrom(first, report);
    } catch (UnavailableException e) {
      throw new Failure("no origin answered, and nothing more was saved: " + e.getCause(), e);
    }
  }

  /** See {@link io.tidemark.client.write.Carrier#onNewLog}. */
  public void onNewLog(UUID from, LineMessage.Former former) {
    survival.moved(from, former);
  }

  private Bookmark first() throws IOException, InterruptedException {
    String plain = own;
    Bookmark bookmark;
    do {
      own = plain;
      marker = markers.apply(own);
      bookmark = begin();
    } while (bookmark == null);
    return bookmark;
  }

  /** Null if another run has begun or moved meanwhile, so that the input must be judged again. */
  private @Nullable Bookmark begin() throws IOException, InterruptedException {
    Bookmark bookmark = marker.read();
    // A bookmark in which a resumed run has ended stays with that input, which may grow again.
    String plain = own;
    for (int next = 1; Progress.hasEnded(bookmark.place()); next++) {
      own = plain + "/" + next;
      marker = markers.apply(own);
      bookmark = marker.read();
    }
    String place = Progress.placeOf(bookmark);
    if (place != null) {
      boolean mayHaveFinished =
          bookmark.restored() && Progress.fromNote(place).line() >= input.lastLine();
      if (!mayHaveFinished || repeat == Repeat.RESUME || isRefusedAgain()) {
        return bookmark;
      }
      settle(bookmark);
      return null;
    } else if ((!Progress.isBlank(bookmark) || !own.equals(plain)) && isRefusedAgain()) {
      throw savedBefore();
    } else if (repeat == Repeat.RESUME && !input.hasIncrements()) {
      throw new Failure(
          "nothing was saved: this input has no increment, so nothing records which of its lines an earlier run has saved. Write only the new lines, or leave out --resume to save all of it");
    }
    var rivals = new ArrayList<Marker>();
    Forerunner before = isRefusedAgain() ? forerunner(rivals) : null;
    try {
      rivals.forEach(rival -> rival.move(Progress.OVERTAKEN, List.of()));
    } catch (Marker.Moved savedMeanwhile) {
      return null;
    }
    if (before != null) {
      if (earlier != null && !earlier.add(before.name(), before.whole())) {
        return null;
      }
      resumed = before;
      marker = before.marker();
      return before.bookmark();
    }
    if (earlier != null && input.hasIncrements()) {
      var whole = new Progress.Tally();
      input.replay(whole);
      if (!earlier.add(own, whole.progress())) {
        return null;
      }
    }
    if (input.hasIncrements() && !input.fitsOneWrite()) {
      relatives.add(own);
    }
    return bookmark;
  }

  /**
   * Another log has saved all of this input, which may be meant anew, and its end is not known
   * here. A follower that still runs brings that soon. Returns once the bookmark has moved.
   */
  private void settle(Bookmark theirs) throws InterruptedException {
    if (!awaitQuiet(theirs).equals(theirs)) {
      return;
    } else if (repeat == Repeat.AGAIN) {
      throw new Failure(
          "nothing was saved: the backup, or the cluster that this one followed, had a run of the same input, and did not show whether that had finished. If this is its retry, run it with --resume alone. If it is meant anew, do that first, and then run it again");
    }
    try {
      marker.move(Bookmark.FINISHED, List.of()); // With no increment, it is safe to save again.
    } catch (Marker.Moved meanwhile) {
      // The input is judged again in any case.
    }
  }

  private @Nullable Forerunner forerunner(List<Marker> rivals) throws IOException {
    Forerunner found =
        Forerunner.find(
            input, relatives.list(), earlier, name -> !name.equals(own), markers, rivals);
    if (found == null && repeat == Repeat.RESUME) {
      throw new Failure(
          "nothing was saved: no earlier run has saved the start of this input. Leave out any lines that are saved, and --resume");
    } else if (found != null && repeat == Repeat.ASK) {
      throw new Failure(
          ("nothing was saved: the lines up to %d are those that an earlier run has saved. If this"
                  + " is that input, mended or grown, add --resume to go on after them. To save all"
                  + " of it, add --again")
              .formatted(found.saved().line()));
    }
    return found;
  }

  private void saveFrom(Bookmark first, Consumer<Sender> report)
      throws IOException, InterruptedException {
    Sender sender = sender();
    boolean contested = false;
    boolean reported = false;
    for (Bookmark bookmark = first; ; ) {
      contested |= Progress.placeOf(bookmark) != null;
      bookmark = awaitQuiet(bookmark);
      if (Progress.OVERTAKEN.equals(bookmark.note()) && !bookmark.equals(first)) {
        if (isRefusedAgain()) {
          throw new Failure(
              "no increment was saved: a run of a grown or edited copy of this input has begun meanwhile, and goes on in its place");
        }
        contested = false;
      }
      String place = Progress.placeOf(bookmark);
      long done = 0;
      if (marker.isGone() && reported && survival.verdict() == Survival.Verdict.ALL) {
        return;
      } else if (marker.isGone()) {
        requireLost(bookmark);
        sender = sender();
        contested = false;
        reported = false;
      } else if (place != null) {
        done = savedLine(place);
      } else if (resumed != null) {
        done = resumed.finishedLine(input);
      } else if (contested) {
        // Equal small writes at once may each be meant; a large load started twice is not.
        if (reported || !input.fitsOneWrite()) {
          progress.accept("another run of the same input overlapped: it was saved once, for both");
          if (!reported) {
            report.accept(sender);
          }
          return;
        } else if (isRefusedAgain()) {
          throw savedBefore();
        }
      }
      try {
        send(sender, done);
        if (!reported) {
          report.accept(sender);
          reported = true;
        }
        finish();
        return;
      } catch (Marker.Moved moved) {
        bookmark = moved.now;
        contested |= bookmark.note() != null;
      }
    }
  }

  private Sender sender() {
    return new Sender(
        (changes, _) -> survival.saved(marker.move(tally.progress().toNote(), changes)),
        input.fitsOneWrite(),
        "; the same input, written again, goes on from what was saved");
  }

  private void send(Sender sender, long done) throws IOException {
    if (done > 0) {
      progress.accept(
          (resumed == null ? "a run of the same input did not finish: " : "")
              + "going on after line "
              + done);
    }
    sender.skipThrough(done);
    tally = new Progress.Tally();
    input.replay((line, change) -> {
      sender.add(line, change); // It sends only the lines before this one.
      tally.change(line, change);
    });
    sender.flush();
  }

  private long savedLine(String note) throws IOException {
    Progress saved = Progress.fromNote(note);
    if (saved.hash().isPresent() && !saved.isStartOf(input)) {
      throw new Failure(
          "a mended or grown copy of this input has been saved up to line %d: go on with that one"
              .formatted(saved.line()));
    }
    return saved.line();
  }

  private void requireLost(Bookmark unknown) {
    Survival.Verdict verdict = survival.verdict();
    if (resumed != null || verdict == Survival.Verdict.ALL || verdict == Survival.Verdict.UNKNOWN) {
      throw new Failure(
          "the origins were restored, and no longer know this run: the backup is from before it began, or after it was finished. See which lines the table holds, and write the others with --again");
    } else if (!marker.wentBack(unknown)) {
      throw new Failure(
          "the origins no longer know this run. If they were restored from before it began, write the input again");
    }
    progress.accept("the origins have lost all that was saved of this input: saving it again");
    if (input.hasIncrements() && !input.fitsOneWrite()) {
      relatives.add(own);
    }
  }

  private boolean isRefusedAgain() {
    return input.hasIncrements() && repeat != Repeat.AGAIN;
  }

  private static Failure savedBefore() {
    return new Failure(
        "nothing more was saved: a run of these very bytes has finished, and their increments would count twice. If that is meant, add --again");
  }

  /** Waits for as long as another run keeps moving the bookmark. */
  private Bookmark awaitQuiet(Bookmark first) throws InterruptedException {
    Bookmark last = first;
    long sinceNanos = System.nanoTime();
    while (Progress.placeOf(last) != null
        && !Progress.hasEnded(last.place())
        && System.nanoTime() - sinceNanos < QUIET.toNanos()) {
      Thread.sleep(POLL);
      long askedNanos = System.nanoTime();
      Bookmark now = marker.read();
      // Origins that were slow to answer have held the other run up too.
      if (now.seq() != last.seq() || System.nanoTime() - askedNanos > QUIET.toNanos() / 3) {
        sinceNanos = System.nanoTime();
      }
      last = now;
    }
    return last;
  }

  /** Throws {@link Marker.Moved} if another run has taken over, or a restore has lost lines. */
  private void finish() {
    try {
      if (resumed != null) {
        marker.move(tally.progress().toEndedNote(), List.of());
        finishOwn();
        relatives.remove(resumed.name());
        return;
      }
      marker.move(Bookmark.FINISHED, List.of());
      if (input.hasIncrements() && !input.fitsOneWrite() && repeat == Repeat.AGAIN) {
        relatives
            .clear(); // The user has answered for them, and a run that was given up never ends.
      } else if (input.hasIncrements() && !input.fitsOneWrite()) {
        relatives.remove(own);
      }
    } catch (UnavailableException | RefusedException e) {
      progress.accept(
          "all is saved, but the run could not be marked as finished, so the next of the same"
              + " input may save nothing: "
              + e.getMessage());
    }
  }

  private void finishOwn() {
    Marker mended = markers.apply(own);
    try {
      if (Progress.isBlank(mended.read())) {
        mended.move(Bookmark.FINISHED, List.of());
      }
    } catch (Marker.Moved begunAgain) {
      // Another run has been told to save these bytes once more.
    }
  }
}
