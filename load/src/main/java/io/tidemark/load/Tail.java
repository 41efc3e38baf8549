package io.tidemark.load;

import io.tidemark.client.Saved;
import io.tidemark.core.Change;
import io.tidemark.transfer.Failure;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a feed's files from a {@link Place}, a step at a time. The finished files are read too, as
 * a producer can keep a renamed file open for as long as it likes.
 */
final class Tail implements Closeable {
  /** What looks wrong for this long is no rotation or edit that is under way. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** For a copy that was seen to appear: syncing a large one delays its truncation. */
  private static final Duration LONG_PATIENCE = Duration.ofMinutes(1);

  /** A folder that was looked at this recently has had at most one rotation. */
  private static final Duration WATCHED = Duration.ofSeconds(2);

  /** Saves changes together with the place after them. */
  interface Store {
    Saved save(Place place, List<Change> changes);
  }

  /** Hears of the bytes between two offsets of a file, before any more of it is saved. */
  interface Witness {
    void reads(OpenFeed feed, long from, long to) throws IOException;
  }

  private record Look(Survey survey, Rotation.Plan plan, List<Spot> spots, boolean lacksPlain) {
    /** All that the reading depends on. */
    List<@Nullable Object> outline() {
      var outline = new ArrayList<@Nullable Object>();
      spots.forEach(spot -> outline.add(spot.id()));
      spots.forEach(spot -> outline.add(spot.feed()));
      outline.add(plan.next() == null ? null : plan.next().id());
      return outline;
    }
  }

  private final Folder folder;
  private final OpenFeeds feeds;
  private final Store store;
  private final Consumer<String> progress;
  private final LongSupplier nanos;
  private final Spell doubted;
  private final Spell pending;
  private final Spell unsure;
  private final Spell torn;
  private final Spell finishedStill;
  private Place place;
  private @Nullable Look settled;
  private long settledNanos;
  private boolean copySeenToAppear;
  private boolean level;
  private boolean noneMissing;
  private Witness witness = (_, _, _) -> {};

  Tail(Folder folder, Place place, Store store, Consumer<String> progress, LongSupplier nanos) {
    this.folder = folder;
    this.feeds = new OpenFeeds(folder);
    this.place = place;
    this.store = store;
    this.progress = progress;
    this.nanos = nanos;
    doubted = new Spell(nanos);
    pending = new Spell(nanos);
    unsure = new Spell(nanos);
    torn = new Spell(nanos);
    finishedStill = new Spell(nanos);
  }

  /**
   * The place before the first line of the file at the path. Those already rotated are not read.
   */
  static Place start(Folder folder) throws IOException {
    Folder.Listing listing = folder.list();
    FeedFile live = listing.live();
    if (live == null) {
      throw new NoSuchFileException(folder.path.toString());
    }
    return after(listing.rotated(), Mark.start(live.id(), live.modifiedMillis()), Place.Reach.ALL);
  }

  private static Place after(List<FeedFile> earlier, Mark current, Place.Reach reach)
      throws IOException {
    var marks = new ArrayList<Mark>();
    for (FeedFile file : Order.TIMES.sorted(earlier)) {
      Mark mark = Mark.start(file.id(), file.modifiedMillis()).as(Mark.State.EARLIER);
      if (!file.isPacked() && Files.isReadable(file.path())) {
        try (OpenFeed feed = OpenFeed.open(file)) {
          mark = feed.moved(mark, feed.size(), 0);
        }
      }
      marks.add(mark);
    }
    marks.add(current);
    return new Place(marks, 0, reach).trimmed();
  }

  /** Where the following began, if every file that has been read since is still there. */
  @Nullable Place beginning() {
    if (settled == null
        || place.reach() != Place.Reach.ALL
        || settled.spots.size() != place.marks().size()) {
      return null;
    }
    for (int i = 0; i < settled.spots.size(); i++) {
      if (settled.spots.get(i).file() == null
          && place.marks().get(i).state() != Mark.State.EARLIER) {
        return null;
      }
    }
    return place.atStart();
  }

  /** Takes the user's word that no file has been removed unread so far. */
  void trustNoneMissing() {
    noneMissing = true;
  }

  void tell(Witness listener) {
    witness = listener;
  }

  /** Changes whenever a step may have something to do. */
  Object signs() throws IOException {
    var held =
        place.marks().stream()
            .map(mark -> feeds.held(mark.file()))
            .filter(Objects::nonNull)
            .toList();
    var signs = new ArrayList<Object>(List.of(folder.modified()));
    for (OpenFeed feed : held) {
      signs.add(feed.size());
    }
    return signs;
  }

  /** Saves some lines, or goes on to the next file. Returns false if there is nothing to do yet. */
  boolean step() throws IOException {
    level = false;
    Doubt doubt;
    try {
      boolean moved = advance();
      doubted.end();
      return moved;
    } catch (Doubt e) {
      doubt = e;
    } catch (NoSuchFileException renamed) {
      doubt = new Doubt("%s keeps being renamed".formatted(renamed.getFile()));
    } catch (ZipException | EOFException e) {
      feeds.close();
      doubt =
          new Doubt(
              "a rotated file of %s is not wholly compressed: %s"
                  .formatted(folder.path, e.getMessage()));
    }
    // A file that is still being compressed may yet settle it.
    long packedBytes =
        folder.list().rotated().stream().filter(FeedFile::isPacked).mapToLong(FeedFile::size).sum();
    if (doubted.hasLasted(List.of(String.valueOf(doubt.getMessage()), packedBytes), PATIENCE)) {
      throw new Failure(String.valueOf(doubt.getMessage()));
    }
    return false;
  }

  /** Whether the last step left no whole line unsaved that the files had when it began. */
  boolean isLevel() {
    return level;
  }

  private Look look() throws IOException, Doubt {
    Folder.Listing before =
        settled != null && nanos.getAsLong() - settledNanos < WATCHED.toNanos()
            ? settled.survey.listing
            : null;
    var survey = new Survey(place, folder.list(), before, feeds);
    String lacking = survey.lastPlainLacking(survey.newer()).orElse(null);
    if (lacking != null
        && !noneMissing
        && !survey.isWatched()
        && (settled == null || !settled.lacksPlain)) {
      throw new Doubt(
          "compression was turned on for %s, and the last plain file from before is gone, so lines may be missing. If it was set aside, as with the ending .backup, name it %s.%s again. If it was saved or cannot be found, follow once with --resume"
              .formatted(folder.path, folder.path, lacking));
    }
    Rotation.Plan plan =
        new Rotation(folder, feeds, place, survey, settled != null, noneMissing).plan();
    var spots = new ArrayList<>(survey.finished);
    spots.add(plan.current());
    return new Look(survey, plan, spots, lacking != null);
  }

  private boolean advance() throws IOException, Doubt {
    Look first = look();
    int index = 0;
    Piece piece = null;
    Piece tornPiece = null;
    long size = 0;
    for (; index < first.spots.size() && piece == null; index++) {
      OpenFeed feed = first.spots.get(index).feed();
      Mark mark = place.marks().get(index);
      if (feed != null && feed.size() > mark.offset() && feed.holds(mark)) {
        boolean ended =
            index < first.spots.size() - 1 || (first.plan.next() != null && !first.plan.unsure());
        size = feed.size();
        Piece read = Piece.read(feed, mark, ended);
        if (read.torn()) {
          tornPiece = read;
        } else if (read.bad() != null || read.end().offset() > mark.offset()) {
          piece = read;
        }
      }
    }
    index--;
    // Again, so that nothing which was read across a rotation is used.
    Look look = look();
    OpenFeed source = look.spots.get(index).feed();
    if (!look.outline().equals(first.outline())
        || (piece != null && (source == null || !source.holds(piece.end())))) {
      return true;
    }
    awaitTruncation(look);
    boolean found = settle(look);
    FeedFile next = look.plan.next();
    boolean last = next == null || (next.equals(look.survey.listing.live()) && next.size() == 0);
    if (piece != null && source != null) {
      witness.reads(source, place.marks().get(index).offset(), piece.end().offset());
      save(
          place.with(
              index,
              piece
                  .end()
                  .in(place.marks().get(index).file(), place.marks().get(index).modifiedMillis())),
          piece,
          index,
          look);
      rewatch(look);
      level = last && piece.reach() >= size && areSaved(look, index + 1);
      return true;
    } else if (tornPiece == null) {
      torn.end();
    } else if (torn.hasLasted(tornPiece.end().print(), LONG_PATIENCE)) {
      throw new Failure(
          "a rotated file of %s ends in half a line: %s"
              .formatted(folder.path, Objects.requireNonNull(tornPiece.bad()).getMessage()));
    }
    if (found) {
      store.save(place, List.of());
    }
    level = last;
    return upgrade(look) || goOn(look) || release(look);
  }

  /** Whether the files from this one on hold no more than is saved. */
  private boolean areSaved(Look look, int from) throws IOException {
    for (int i = from; i < look.spots.size(); i++) {
      OpenFeed feed = look.spots.get(i).feed();
      if (feed != null && feed.size() > place.marks().get(i).offset()) {
        return false;
      }
    }
    return true;
  }

  private void awaitTruncation(Look look) {
    Doubt doubt = look.plan.pending();
    if (doubt == null) {
      pending.end();
      copySeenToAppear = true;
      return;
    }
    copySeenToAppear &= look.survey.isWatched() || pending.hasBegun();
    List<Long> sizes = look.survey.unknown().stream().map(FeedFile::size).toList();
    if (pending.hasLasted(sizes, copySeenToAppear ? LONG_PATIENCE : PATIENCE)) {
      throw new Failure(String.valueOf(doubt.getMessage()));
    }
  }

  /** Ties each mark to the file that holds it now. Returns whether any is another than before. */
  private boolean settle(Look look) throws IOException {
    if (settled == null && place.current().line() > 0) {
      progress.accept(
          "following " + folder.path + ": going on after line " + place.current().line());
      OpenFeed current = look.plan.current().feed();
      if (current != null && current.holds(place.current())) {
        witness.reads(current, 0, place.current().offset());
      }
    }
    settled = look;
    noneMissing = false;
    settledNanos = nanos.getAsLong();
    boolean found = false;
    var kept = new HashSet<FileId>();
    for (int i = 0; i < look.spots.size(); i++) {
      Mark mark = place.marks().get(i);
      FeedFile file = look.spots.get(i).file();
      OpenFeed feed = look.spots.get(i).feed();
      if (file != null) {
        found |= !file.id().equals(mark.file());
        place = place.with(i, mark.in(file.id(), file.modifiedMillis()));
        if (feed != null) {
          feeds.standIn(feed, file.id());
        }
      }
      if (feed != null || i == look.spots.size() - 1) {
        kept.add(place.marks().get(i).file());
      }
    }
    if (look.plan.pending() != null) {
      look.survey.unknown().forEach(file -> kept.add(file.id()));
    }
    for (FeedFile file : new FeedFile[] {look.plan.next(), look.survey.listing.live()}) {
      if (file != null) {
        kept.add(file.id());
      }
    }
    feeds.keepOnly(kept);
    rewatch(look);
    return found;
  }

  private static void rewatch(Look look) {
    OpenFeed feed = look.plan.current().feed();
    if (feed != null) {
      feed.rewatch();
    }
  }

  private void save(Place next, Piece piece, int index, Look look) {
    var sender =
        new Sender(
            (changes, _) -> store.save(next, changes),
            true,
            "; following again goes on from what was saved");
    FeedFile file = look.spots.get(index).file();
    String where = file == null || file.path().equals(folder.path) ? "" : file + ": ";
    sender.skipThrough(place.marks().get(index).line());
    piece.lines().forEach(each -> sender.add(each.number(), each.change()));
    try {
      sender.flush();
    } catch (Failure e) {
      throw new Failure(where + e.getMessage(), e);
    }
    place = next;
    if (piece.bad() != null) {
      throw new Failure(where + piece.bad().getMessage() + "; " + sender.saved(), piece.bad());
    }
  }

  /** Adds to a note of release 0.2.0 the files that lie before its own. */
  private boolean upgrade(Look look) throws IOException, Doubt {
    OpenFeed feed = look.plan.current().feed();
    if (place.reach() != Place.Reach.CURRENT || look.plan.pending() != null) {
      return false;
    }
    Mark current = place.current();
    List<FeedFile> newer = look.survey.newer();
    int from = newer.indexOf(look.plan.current().file());
    var earlier = new ArrayList<>(look.survey.unknown());
    earlier.removeAll(from < 0 ? List.of() : newer.subList(from, newer.size()));
    earlier.remove(look.plan.next());
    if (feed != null) {
      current = feed.moved(current, current.offset(), current.line());
    }
    move(after(earlier, current, Place.Reach.LATEST));
    return true;
  }

  private boolean goOn(Look look) throws IOException, Doubt {
    FeedFile next = look.plan.next();
    if (next == null || (look.plan.unsure() && !unsure.hasLasted(next.id(), PATIENCE))) {
      return false;
    }
    unsure.end();
    Mark left = place.current();
    Place before = place;
    if (look.plan.current().feed() == null) {
      before = place.with(place.marks().size() - 1, left.in(FileId.NONE, left.modifiedMillis()));
      progress.accept(
          "%s was truncated with no copy: any line after %d is lost"
              .formatted(folder.path, left.line()));
    }
    Place after = before.then(Mark.start(next.id(), next.modifiedMillis()));
    look.survey.requireLaterThan(after.horizonMillis(), next);
    move(after);
    progress.accept("following " + next + " from its first line");
    return true;
  }

  /** Closes the finished files that were compressed or removed, so that their room is freed. */
  private boolean release(Look look) throws IOException {
    var sizes = new ArrayList<Object>();
    Place sealed = place;
    for (int i = 0; i < look.spots.size() - 1; i++) {
      Spot spot = look.spots.get(i);
      Mark mark = place.marks().get(i);
      if (spot.feed() != null
          && (spot.file() == null || spot.file().isPacked())
          && spot.feed().size() <= mark.offset()) {
        sizes.add(List.of(mark.file(), spot.feed().size()));
        sealed = sealed.with(i, mark.as(Mark.State.SEALED));
      }
    }
    if (sizes.isEmpty() || !finishedStill.hasLasted(sizes, LONG_PATIENCE)) {
      return false;
    }
    move(sealed);
    return true;
  }

  private void move(Place next) {
    store.save(next, List.of());
    place = next;
  }

  @Override
  public void close() throws IOException {
    feeds.close();
  }
}
