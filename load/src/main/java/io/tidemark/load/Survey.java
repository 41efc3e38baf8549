package io.tidemark.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One look at a feed's folder: where the finished files are now, and which of the other rotated
 * files are newer than those. A file is known by its inode, or else by what it holds.
 */
final class Survey {
  final Folder.Listing listing;

  /** One for each finished file. */
  final List<Spot> finished = new ArrayList<>();

  private final Place place;
  private final OpenFeeds feeds;
  private final Folder.@Nullable Listing before;
  private final List<FeedFile> unknown;

  /** Whether the names may start over, or are of two series, so that only times give the order. */
  private final boolean wraps;

  /** Every rotated file, the oldest first as far as is known. */
  private final List<FeedFile> all;

  /** Picks the file that a mark's has become, if there is one. */
  private interface Likeness {
    @Nullable FeedFile find(Mark mark, List<FeedFile> files) throws IOException, Doubt;
  }

  /**
   * @param before what the folder held a moment ago; null if nobody has been looking
   */
  Survey(Place place, Folder.Listing listing, Folder.@Nullable Listing before, OpenFeeds feeds)
      throws IOException, Doubt {
    this.place = place;
    this.listing = listing;
    this.before = before;
    this.feeds = feeds;
    this.wraps = Order.mayWrap(listing.rotated()) || Order.areMixed(listing.rotated());
    Order usual = wraps ? Order.TIMES : Order.NAMES;
    this.unknown = usual.sorted(listing.rotated());
    for (Mark mark : place.finished()) {
      finished.add(byInode(mark));
    }
    Order shown = shown();
    this.all = (shown == Order.TIMES ? usual : shown).sorted(listing.rotated());
    for (Likeness likeness : List.<Likeness>of(this::hasItsTime, this::hasItsLines)) {
      for (int i = finished.size() - 1; i >= 0; i--) {
        Mark mark = place.marks().get(i);
        if (finished.get(i).file() == null && !mark.file().equals(FileId.NONE)) {
          finished.set(i, byContent(mark, between(i), likeness));
        }
      }
    }
  }

  boolean isWatched() {
    return before != null;
  }

  /** Whether a finished file is left that is known by more than lines which later files repeat. */
  boolean hasSureFinished() {
    for (int i = 0; i < finished.size(); i++) {
      FeedFile file = finished.get(i).file();
      Mark mark = place.marks().get(i);
      if (file != null
          && !isLeftBehind(file)
          && (mark.telling()
              || file.id().isSurely(mark.file())
              || file.modifiedMillis() == mark.modifiedMillis())) {
        return true;
      }
    }
    return false;
  }

  /** Whether a later file has taken its number, so that it is not removed in its turn. */
  private boolean isLeftBehind(FeedFile file) {
    return listing.rotated().stream()
        .anyMatch(other ->
            other.rank().equals(file.rank()) && other.modifiedMillis() > file.modifiedMillis());
  }

  private Spot byInode(Mark mark) throws IOException, Doubt {
    for (FeedFile file : unknown) {
      if (file.id().mayBe(mark.file())) {
        boolean fixed = file.isPacked() || mark.state() != Mark.State.OPEN;
        boolean untouched =
            file.id().isSurely(mark.file()) || file.modifiedMillis() == mark.modifiedMillis();
        boolean same = (fixed && untouched) || (file.isReadable() && fits(file, mark));
        return same ? take(file, mark, null) : Spot.NOWHERE;
      }
    }
    return Spot.NOWHERE;
  }

  /** Where this finished file would lie among the others, and before the current one. */
  private List<FeedFile> between(int index) {
    var files = new LinkedHashSet<>(between(index, all));
    if (shown() == Order.TIMES) {
      // Nothing shows yet which way the numbers count.
      files.addAll(between(index, Order.TIMES.sorted(all)));
      // Compressing may give a file a new time, but the older ones are compressed first.
      if (all.stream()
          .anyMatch(file -> !file.isPacked() && file.id().isSurely(place.current().file()))) {
        unknown.stream().filter(FeedFile::isPacked).forEach(files::add);
      } else if (finished.stream()
          .skip(index + 1L)
          .map(Spot::file)
          .anyMatch(later -> later != null && !later.isPacked())) {
        unknown.stream().filter(FeedFile::hasTimeOfPacking).forEach(files::add);
      }
    }
    return List.copyOf(files);
  }

  private List<FeedFile> between(int index, List<FeedFile> order) {
    int from = 0;
    int to = order.size();
    for (int i = 0; i < finished.size(); i++) {
      int at = order.indexOf(finished.get(i).file());
      from = at >= 0 && i < index ? Math.max(from, at + 1) : from;
      to = at >= 0 && i > index ? Math.min(to, at) : to;
    }
    return order.subList(Math.min(from, to), to).stream()
        .takeWhile(file -> !file.id().isSurely(place.current().file()))
        .filter(unknown::contains)
        .toList();
  }

  /** It has been compressed, edited or copied, or it is gone. */
  private Spot byContent(Mark mark, List<FeedFile> files, Likeness likeness)
      throws IOException, Doubt {
    OpenFeed held = feeds.held(mark.file());
    FeedFile file = likeness.find(mark, files);
    if (file != null) {
      return take(file, mark, held != null && isPackedFrom(file, held) ? held : null);
    }
    return mark.state() == Mark.State.OPEN && held != null && held.holds(mark)
        ? new Spot(null, held)
        : Spot.NOWHERE;
  }

  private @Nullable FeedFile hasItsTime(Mark mark, List<FeedFile> files) throws IOException, Doubt {
    for (FeedFile file : files) {
      if (file.modifiedMillis() == mark.modifiedMillis()
          && (!file.isReadable() || mark.state() != Mark.State.OPEN || fits(file, mark))) {
        return file;
      }
    }
    return null;
  }

  private @Nullable FeedFile hasItsLines(Mark mark, List<FeedFile> files)
      throws IOException, Doubt {
    OpenFeed held = feeds.held(mark.file());
    Mark current = place.current();
    for (FeedFile file : files) {
      if (held != null
          && before != null
          && before.hasPlain(mark.file())
          && !before.has(file.id())
          && isPackedFrom(file, held)) {
        return file;
      } else if (file.modifiedMillis() > mark.modifiedMillis() && file.isReadable()) {
        if (current.offset() > 0 && fits(file, current)) {
          return null; // This and those after it may be newer files that start alike.
        } else if (mark.offset() > 0
            && (mark.telling() || current.offset() > 0)
            && feeds.of(file).holds(mark)) {
          return file;
        }
      }
    }
    return null;
  }

  private Order shown() {
    return wraps ? Order.TIMES : Order.shownBy(known());
  }

  private List<FeedFile> known() {
    return finished.stream().map(Spot::file).filter(Objects::nonNull).toList();
  }

  private Spot take(FeedFile file, Mark mark, @Nullable OpenFeed original)
      throws IOException, Doubt {
    unknown.remove(file);
    if (mark.state() != Mark.State.OPEN) {
      return new Spot(file, null);
    }
    return new Spot(
        file,
        original != null ? original : file.isReadable() ? feeds.of(file) : feeds.held(file.id()));
  }

  boolean isPackedFrom(FeedFile file, OpenFeed original) throws IOException, Doubt {
    return file.isPacked() && (!file.isReadable() || feeds.of(file).startsLike(original));
  }

  /**
   * Whether the file may be a copy of the mark's. It is shorter if lines were added and saved
   * between a copy and its truncation.
   */
  boolean fits(FeedFile file, Mark mark) throws IOException, Doubt {
    OpenFeed feed = feeds.of(file);
    return feed.holds(mark)
        || ((isWatched() || file.modifiedMillis() <= mark.modifiedMillis())
            && feed.startsLike(mark)
            && feed.size() < mark.offset());
  }

  /** The rotated files that no finished mark stands for. */
  List<FeedFile> unknown() {
    return unknown;
  }

  /** The current file, if it has been rotated, and those that came after it; the oldest first. */
  List<FeedFile> newer() throws IOException, Doubt {
    List<FeedFile> known = known();
    Order shown = shown();
    var newer = new ArrayList<FeedFile>();
    for (FeedFile file : unknown) {
      if (isNewer(file, known, shown)) {
        newer.add(file);
      }
    }
    if (Order.mayWrap(listing.rotated())) {
      // The older files are compressed first, which may give them the later times.
      return shown.sorted(newer).stream()
          .sorted(Comparator.comparing(file -> !file.hasTimeOfPacking()))
          .toList();
    } else if (wraps || shown.ranks(newer)) {
      return shown.sorted(newer);
    }
    // Copying a file back or touching it changes its time, and names can count either way.
    List<FeedFile> byName = Order.NAMES.sorted(newer);
    List<FeedFile> byTime = Order.TIMES.sorted(newer);
    if (byName.equals(byTime)) {
      return byName;
    }
    FeedFile firstByName = byName.getFirst();
    FeedFile firstByTime = byTime.getFirst();
    int evidence = Integer.compare(likeness(firstByName), likeness(firstByTime));
    if (evidence < 0) {
      return Order.RISING_NUMBERS.ranks(newer) && byName.getLast().equals(firstByTime)
          ? byName.reversed()
          : byTime;
    } else if (evidence > 0 || firstByName.equals(firstByTime) || likeness(firstByName) == 0) {
      return byName;
    }
    throw new Doubt(
        "%s is the older by its name, and %s by its time, and both start with the lines that are saved: touch the newer one"
            .formatted(firstByName, firstByTime));
  }

  /** Throws if the files after this one would pass for old ones, once the horizon is there. */
  void requireLaterThan(long horizonMillis, FeedFile next) throws IOException, Doubt {
    List<FeedFile> newer = newer();
    if (shown() != Order.TIMES || !newer.contains(next)) {
      return;
    }
    List<FeedFile> unread = newer.subList(newer.indexOf(next) + 1, newer.size());
    if (unread.stream().anyMatch(file -> file.modifiedMillis() <= horizonMillis)) {
      throw new Doubt(
          "a saved file was compressed or changed after files that are not read yet, and their names do not show their age. Give these later times, one after the other, with touch: %s"
              .formatted(unread));
    }
  }

  /**
   * The series' first number, if the plain files end above it, no earlier than the last finished
   * file, and packed files go on from there. Once it is told to compress, logrotate replaces the
   * plain file with that number or sets it aside.
   */
  Optional<String> lastPlainLacking(List<FeedFile> newer) {
    FeedFile last =
        listing.rotated().stream().filter(file -> !file.isPacked()).max(Order.TIMES).orElse(null);
    if (last == null
        || !last.rank().matches("\\d")
        || !(newer.contains(last)
            || (!finished.isEmpty() && last.equals(finished.getLast().file())))) {
      return Optional.empty();
    }
    return newer.stream()
        .filter(file -> file.isPacked() && Order.TIMES.compare(file, last) > 0)
        .map(FeedFile::rank)
        .filter(rank -> rank.matches("\\d") && rank.compareTo(last.rank()) < 0)
        .min(Comparator.naturalOrder());
  }

  /** How sure it is that this is the current file. */
  private int likeness(FeedFile file) throws IOException, Doubt {
    Mark current = place.current();
    if (!file.isReadable() || !fits(file, current)) {
      return 0;
    }
    return file.id().mayBe(current.file()) ? 2 : 1;
  }

  private boolean isNewer(FeedFile file, List<FeedFile> known, Order shown)
      throws IOException, Doubt {
    if (file.id().mayBe(place.current().file())) {
      return true;
    } else if (!known.isEmpty() && shown.ranks(List.of(file, known.getFirst()))) {
      if (shown.compare(file, known.getFirst()) < 0) {
        return false;
      } else if (shown.compare(file, known.getLast()) > 0) {
        return true;
      }
    }
    return file.modifiedMillis() > place.horizonMillis() && !isPackedLate(file, known);
  }

  /** Whether it is older than all the marks, and has a later time only from its packing. */
  private boolean isPackedLate(FeedFile file, List<FeedFile> known) throws IOException, Doubt {
    if (!file.hasTimeOfPacking() || place.horizonMillis() == 0 || known.isEmpty()) {
      return false;
    }
    Order names = Order.shownBy(known);
    int side =
        names.ranks(List.of(file, known.getFirst())) ? names.compare(file, known.getLast()) : 0;
    FeedFile plain = plainCurrent();
    boolean packedFirst =
        plain != null
            || known.stream()
                .anyMatch(old -> !old.isPacked() || old.modifiedMillis() > file.modifiedMillis());
    if (side > 0 && wraps && packedFirst) {
      side = 0; // It may be from before the numbers started over.
    }
    // The older files are compressed first, and none comes after one that is still to be renamed.
    boolean allOlder = plain != null && (!plain.equals(listing.live()) || rotatesByRenaming());
    if (side < 0 && allOlder && !Order.areMixed(listing.rotated())) {
      return true;
    }
    // Any file fits a mark at the first line.
    boolean wouldPass = place.current().offset() == 0 && (plain != null || !isWatched());
    if (((side == 0 && allOlder) || (side <= 0 && wouldPass)) && !feeds.of(file).isEmpty()) {
      throw new Doubt(
          "%s is either an old file that was compressed late, or a new one. If its lines are saved, move it away. Otherwise unpack it"
              .formatted(file));
    }
    return false;
  }

  /** The current file, if it is surely there and not compressed. */
  private @Nullable FeedFile plainCurrent() {
    FileId current = place.current().file(); // While it is held open, no other gets its inode.
    return Stream.concat(listing.rotated().stream(), Stream.ofNullable(listing.live()))
        .filter(file ->
            !file.isPacked()
                && (file.id().isSurely(current) || (isWatched() && file.id().mayBe(current))))
        .findAny()
        .orElse(null);
  }

  /** A file that is copied and truncated is older than its copies. */
  private boolean rotatesByRenaming() {
    long before = place.finished().getLast().file().bornMicros();
    return before != 0 && before <= place.current().file().bornMicros();
  }
}
