package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.Receipt;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.write.Carrier;
import io.tidemark.core.Change;
import io.tidemark.core.codec.Decoder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Reads one bookmark at the origins, and moves it along with the changes that it saves. */
public final class BookmarkClient {
  /** Another process has moved the bookmark since it was last seen, or a restore has. */
  static final class Moved extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final transient Bookmark now;

    Moved(Bookmark now) {
      this.now = now;
    }
  }

  private final Carrier carrier;
  private final Duration timeout;
  private final String name;
  private final String load;
  private final long sender = ThreadLocalRandom.current().nextLong();
  private final Erased erased;
  private boolean vouched;
  private long seq;
  private @Nullable String note;

  /** The number that the bookmark had when it was last known to exist; 0 if it never was. */
  private long knownSeq;

  /** The highest number that it had before the last answer. */
  private long highestSeq;

  public BookmarkClient(Carrier carrier, Duration timeout, String name) {
    this(carrier, timeout, name, Erased.ASK, "");
  }

  /** The log names {@code load} as the writer, unless that is empty. */
  public BookmarkClient(
      Carrier carrier, Duration timeout, String name, Erased erased, String load) {
    this.load = load;
    this.erased = erased;
    this.carrier = carrier;
    this.timeout = timeout;
    this.name = name;
  }

  public String name() {
    return name;
  }

  public Bookmark read() {
    return read(timeout);
  }

  /**
   * Returns whether the origins answered soon. Throws {@link Moved} if the bookmark is then not as
   * it was left.
   */
  boolean confirm(Duration patience) {
    String left = note;
    try {
      Bookmark now = read(patience);
      if (!Objects.equals(now.note(), left)) {
        throw new Moved(now);
      }
      return true;
    } catch (UnavailableException e) {
      return false; // Nothing waits to be saved, so an outage does no harm yet.
    }
  }

  /**
   * Says that a followed file is saved to its end, so that no later line repeats one of a former
   * log. That holds until the bookmark turns out to stand elsewhere.
   */
  void vouch() {
    vouched = true;
  }

  /** Whether the bookmark did exist, and is unknown now. */
  boolean isGone() {
    return note == null && knownSeq > 0;
  }

  /** Whether one that is gone took its changes along, and was not just the idlest of too many. */
  boolean wentBack(Bookmark now) {
    return isGone() && now.forgotten() < knownSeq;
  }

  /** Whether it has been seen with a higher number, so that the origins have lost those moves. */
  boolean isBelowItsHighest() {
    return seq < highestSeq;
  }

  private Bookmark read(Duration patience) {
    Decoder answer = send(0, "", List.of(), patience);
    Decoder.require(!answer.bool(), "a write numbered 0 was saved");
    return seen(answer);
  }

  /** Saves the changes and the note together, or throws {@link Moved}. */
  Saved move(String next, List<Change> changes) {
    Decoder answer = send(seq + 1, next, changes, timeout);
    if (!answer.bool()) {
      String left = note;
      long tried = seq;
      Bookmark now = seen(answer);
      // An unknown name has no number of its own, and the one that it was lent can lapse.
      if (left == null && now.note() == null && now.seq() != tried) {
        return move(next, changes);
      }
      throw new Moved(now);
    }
    knownSeq = ++seq;
    note = next;
    Receipt receipt = Receipt.decode(answer);
    return new Saved(receipt.after() + 1, receipt.after() + receipt.count());
  }

  /** Gives it this note, whatever it holds. */
  void set(String next) {
    for (Bookmark now = read(); !next.equals(now.note()); ) {
      try {
        move(next, List.of());
        return;
      } catch (Moved moved) {
        now = moved.now;
      }
    }
  }

  /** Makes it hold the other's name. It is forgotten as a finished load is. */
  void pointTo(BookmarkClient other) {
    set(other.name + Bookmark.LOADED);
  }

  /** The name that {@link #pointTo} gave it. */
  Optional<String> target() {
    return Optional.ofNullable(read().place()).map(text -> text.replace(Bookmark.LOADED, ""));
  }

  private Bookmark seen(Decoder answer) {
    Bookmark bookmark = Bookmark.decode(answer);
    if (!Objects.equals(note, bookmark.note())) {
      vouched = bookmark.vouched() && name.startsWith(Bookmark.OF_FILE);
    }
    highestSeq = Math.max(highestSeq, knownSeq);
    seq = bookmark.seq();
    note = bookmark.note();
    knownSeq = note == null ? knownSeq : seq;
    return bookmark;
  }

  private Decoder send(long number, String next, List<Change> changes, Duration patience) {
    Erased choice = vouched ? Erased.SAVE : erased;
    return deliver(
        new BookmarkedWrite(
            name, number, Follows.of(note), next, sender, choice, erased, changes, true, load),
        patience);
  }

  private Decoder deliver(BookmarkedWrite write, Duration patience) {
    Call call = Call.post(BookmarkedWrite.PATH).body(Call.BINARY, write.toBytes());
    var doubtful = new AtomicBoolean();
    try {
      return new Decoder(
          carrier.deliver(call, carrier.nanos() + patience.toNanos(), () -> doubtful.set(true)));
    } catch (RefusedException refusal) {
      // One that blames a change comes from the log, which gives it to every copy of the write.
      if (write.seq() == 0 || !doubtful.get() || !refusal.field("change", "").isEmpty()) {
        throw refusal;
      }
      throw Carrier.refusedInDoubt(refusal);
    }
  }
}
