package io.tidemark.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a follower's list of files up to date with one {@link FolderScan}. It goes on unasked only
 * by a file's recorded identity, or by a rotation that it has watched. Otherwise it throws an
 * {@link AmbiguousRotation} that says what each answer would read.
 */
final class Rotation {
  /**
   * @param files those to read, the oldest first
   * @param waiting new rotated files that are not among them yet
   * @param pending a question that a truncation may yet answer, while the reading goes on
   * @param behind whether lines may wait in a file that is not listed
   */
  record Plan(
      List<TrackedFile> files,
      long horizonMillis,
      List<LogFile> waiting,
      @Nullable String pending,
      boolean behind) {}

  /**
   * What is known of the time since the last look.
   *
   * @param recent whether it was too short for a file to be filled and truncated unseen
   * @param events those at the path, since the current file was last seen there
   * @param awaitsTruncation whether that look found a copy which the file still started with
   */
  record Interval(boolean recent, PathWatch.Counts events, boolean awaitsTruncation) {}

  private final LogFolder folder;
  private final ArchivedCopies archived;
  private final OpenFiles open;
  private final LateLines late;
  private final FolderScan scan;
  private final Interval interval;
  private final Choice choice;

  /** Whether every file that was ever read is still recorded. */
  private final boolean complete;

  private final List<TrackedFile> files;
  private final List<LogFile> fresh;
  private final @Nullable LogFile live;

  /** Of the current file, as it was recorded. */
  private final FileOffset saved;

  /** Why the plan needs {@code --resume}. */
  private final List<String> doubts = new ArrayList<>();

  private @Nullable String pending;

  Rotation(
      LogFolder folder,
      OpenFiles open,
      LateLines late,
      FolderScan scan,
      FileOffset saved,
      Interval interval,
      Choice choice,
      boolean complete) {
    this.complete = complete;
    this.interval = interval;
    this.archived = new ArchivedCopies(folder, open);
    this.folder = folder;
    this.open = open;
    this.late = late;
    this.scan = scan;
    this.saved = saved;
    this.choice = choice;
    files = new ArrayList<>(scan.tracked);
    fresh = new ArrayList<>(scan.fresh);
    live = scan.listing.live();
  }

  /**
   * @param accepted files that an earlier plan had no room for
   * @param emptyIsNew whether the file at the path has had no whole line for too long to be an
   *     editor's
   */
  Plan plan(long horizonMillis, Set<FileId> accepted, boolean emptyIsNew)
      throws IOException, AmbiguousRotation {
    Plan plan = planListed(horizonMillis, accepted, emptyIsNew);
    requireAnswerAbout(late.grownAndGone());
    return plan;
  }

  private Plan planListed(long horizonMillis, Set<FileId> accepted, boolean emptyIsNew)
      throws IOException, AmbiguousRotation {
    recoverFinished();
    TrackedFile current = files.getLast();
    boolean rotated;
    if (live != null && scan.isLive(current)) {
      rotated = wasRefilled(live) || wasRewritten(live, horizonMillis);
    } else if (live == null && scan.isWatched() && accepted.isEmpty() && !current.isMissing()) {
      rotated = false; // The rotation is still under way.
    } else if (current.file() != null) {
      rotated = wasRenamed(current.file());
    } else {
      rotated = wasCopied(current) || wasReplaced(current, emptyIsNew);
    }
    if (rotated) {
      if (!complete) {
        List<LogFile> earlier = earlierAmongFresh(accepted);
        requireAnswerAbout(earlier);
        fresh.removeAll(earlier);
      }
      scan.requireOrder();
      doubtArchived();
      addSuccessors(accepted);
    }
    if (!doubts.isEmpty() && choice != Choice.RESUME) {
      throw question();
    } else if (rotated || pending != null) {
      boolean behind = pending != null && live != null && !open.of(live).repeats(saved);
      return new Plan(files, horizonMillis, fresh, pending, behind);
    } else if (!scan.isLive(files.getLast())) {
      requireAnswerAbout(complete ? List.of() : earlierAmongFresh(accepted));
      boolean behind = !withLines().isEmpty() || (live != null && live.size() > 0);
      return new Plan(files, horizonMillis, fresh, null, behind);
    }
    List<LogFile> there =
        complete ? List.of() : archived.writtenLate(late.archived(), files, horizonMillis);
    List<LogFile> grown = complete ? List.of() : withLateLines(there);
    requireAnswerAbout(grown);
    // The path has not changed hands, so none of these has had it since. An empty one may be a
    // copy that has only just begun.
    long horizon =
        Stream.of(scan.unknown, grown, seenPacked(there), harmlessCopies(horizonMillis))
            .flatMap(List::stream)
            .filter(file -> file.size() > 0)
            .mapToLong(LogFile::modifiedMillis)
            .reduce(horizonMillis, TailState::raise);
    return new Plan(files, horizon, List.of(), null, false);
  }

  private void requireAnswerAbout(List<LogFile> grown) throws AmbiguousRotation {
    if (!grown.isEmpty() && choice != Choice.RESUME) {
      throw new AmbiguousRotation(
          "%s may have grown, and was rotated so long ago that nothing records how far it is saved. Make its producer reopen %s, and save any late lines with `tidemark write --name NAME`. Then follow once with --resume, which reads none of it"
              .formatted(grown, folder.path));
    }
  }

  /**
   * Those that may have grown, and are older than all that are recorded, so that they cannot have
   * had the path since. Only a copy or a link brings new lines to an old file.
   */
  private List<LogFile> earlierAmongFresh(Set<FileId> accepted) {
    if (isTruncated() || folder.paths().size() > 1) {
      return List.of();
    }
    return fresh.stream()
        .filter(file -> !file.isPacked() && !accepted.contains(file.id()))
        .filter(scan::mayHaveGrown)
        .filter(file ->
            scan.tracked.stream()
                .allMatch(each -> file.id().bornMicros() < each.saved().file().bornMicros()))
        .toList();
  }

  /**
   * The files that are no longer recorded, and may have grown. A producer can hold only one that
   * had the path, and so is older than the one there.
   */
  private List<LogFile> withLateLines(List<LogFile> inSubfolders)
      throws IOException, AmbiguousRotation {
    long liveBornMicros = Objects.requireNonNull(live).id().bornMicros();
    Stream<LogFile> plain =
        Stream.concat(scan.unknown.stream().filter(scan::mayHaveGrown), inSubfolders.stream())
            .filter(file -> !file.isPacked() && file.id().bornMicros() <= liveBornMicros);
    Stream<LogFile> packed =
        Stream.concat(
            fresh.stream().filter(scan::mayHaveGrownBeforePacking),
            inSubfolders.stream().filter(file -> file.isCompressed() && !scan.isWatched()));
    var grown = new ArrayList<>(plain.toList());
    for (LogFile file : packed.toList()) {
      if (!late.isAsReleased(file, open)) {
        grown.add(file);
      }
    }
    grown.sort(Comparator.comparing(LogFile::path));
    return grown;
  }

  /** Those that were compressed under watch, and cannot be the copy from before a truncation. */
  private List<LogFile> seenPacked(List<LogFile> inSubfolders)
      throws IOException, AmbiguousRotation {
    return !inSubfolders.isEmpty() && open.of(Objects.requireNonNull(live)).repeats(saved)
        ? inSubfolders.stream().filter(LogFile::isCompressed).toList()
        : List.of();
  }

  /** No flag answers for a file whose name is older than all that are recorded. */
  private void requireNoneSavedAmong(List<LogFile> unread) throws AmbiguousRotation {
    List<LogFile> recorded =
        scan.tracked.stream()
            .flatMap(each -> Stream.ofNullable(each.file()))
            .filter(file -> !file.rank().isEmpty())
            .toList();
    List<LogFile> suspects =
        unread.stream()
            .filter(file -> file.isPacked() || file.id().bornMicros() <= saved.file().bornMicros())
            .filter(file -> RotationOrder.isBefore(file, recorded))
            .toList();
    if (!complete && !suspects.isEmpty()) {
      throw new AmbiguousRotation(
          "%s may have grown, and by its name was rotated so long ago that nothing records how far it is saved. Make its producer reopen %s, and save any unsaved lines with `tidemark write --name NAME`. Then move it away, and follow again"
              .formatted(suspects, folder.path));
    }
  }

  /**
   * The new files in subfolders that are no copies of the current one. Throws for one that may be,
   * as a truncation leaves no other trace if the saved bytes have come back.
   */
  private List<LogFile> harmlessCopies(long horizonMillis) throws IOException, AmbiguousRotation {
    OpenFile self = open.of(Objects.requireNonNull(live));
    boolean varied = self.repeats(saved);
    if (varied && interval.recent) {
      return List.of();
    }
    var harmless = new ArrayList<LogFile>();
    var doubtful = new ArrayList<LogFile>();
    for (LogFile file : archived.since(saved, horizonMillis)) {
      boolean other =
          (!hasChanged() && self.isEmpty())
              || (file.isReadable()
                  ? isCopyOfNameless(file) || (varied && self.startsWithAllOf(open.of(file)))
                  : varied);
      (other ? harmless : doubtful).add(file);
    }
    if (hasChanged() && !doubtful.isEmpty()) {
      throw archived.question(doubtful);
    }
    return harmless;
  }

  /** Looks for the rotated files that are gone, if lines of theirs may be unsaved. */
  private void recoverFinished() throws IOException, AmbiguousRotation {
    for (int i = 0; i < files.size() - 1; i++) {
      FileOffset old = files.get(i).saved();
      if (!files.get(i).isMissing() || (scan.isWatched() && !old.hasUnsaved()) || recoverMoved(i)) {
        continue;
      }
      LogFile found = old.hasUnsaved() ? holderOfUnsaved(old) : holderOfSaved(old);
      if (found != null) {
        rebind(i, found, true);
      } else {
        archived.requireNoneLonger(old);
        files.set(i, new TrackedFile(old.withSize(Math.min(old.size(), old.offset())), null, null));
      }
      if (old.hasUnsaved()
          || (found != null
              && (files.get(i).saved().hasUnsaved()
                  || !scan.isLive(files.getLast())
                  || hasChanged()))) {
        doubts.add("a rotated file that was saved up to line %d is gone".formatted(old.line()));
      }
    }
  }

  /** Opens a rotated file that has left the listing, since a producer may still add to it. */
  private boolean recoverMoved(int index) throws IOException, AmbiguousRotation {
    FileOffset old = files.get(index).saved();
    LogFile moved = old.copy() ? null : folder.findMoved(old.file());
    if (moved == null || moved.isCompressed()) {
      return false;
    }
    OpenFile content = open.of(moved.asPlain());
    boolean same = moved.id().isSurely(old.file()) ? content.holds(old) : content.repeats(old);
    if (same) {
      files.set(index, TrackedFile.of(old, null, content));
    }
    return same;
  }

  private @Nullable LogFile holderOfUnsaved(FileOffset old) throws IOException, AmbiguousRotation {
    for (LogFile file : RotationOrder.sorted(scan.unknown)) {
      if (file.modifiedMillis() >= old.modifiedMillis()
          && files.stream().noneMatch(each -> file.equals(each.file()))
          && (file.isReadable() || file.isCompressed())
          && !open.isEmpty(file)
          && open.of(file).holds(old)) {
        return file;
      }
    }
    return null;
  }

  /** Lines that recur are no reason to suggest that a new file is partly saved. */
  private @Nullable LogFile holderOfSaved(FileOffset old) throws IOException, AmbiguousRotation {
    for (LogFile file : withLines()) {
      if (file.isReadable()
          && (open.of(file).repeats(old) || open.of(file).equalsSaved(old))
          && (saved.offset() == 0 || !open.of(file).holds(saved))) {
        return file;
      }
    }
    return null;
  }

  private boolean hasChanged() {
    return live == null
        || live.modifiedMillis() != saved.modifiedMillis()
        || live.size() != saved.size();
  }

  /** The current file holds its saved lines. It may still have been copied and truncated. */
  private boolean wasRefilled(LogFile self) throws IOException, AmbiguousRotation {
    for (LogFile file : withLines()) {
      if (file.isReadable() && open.of(self).startsWithAllOf(open.of(file))) {
        pending = spareOrMissed(self, file);
        return false;
      }
      if (file.isReadable() && isCopyOfNameless(file)) {
        continue;
      }
      boolean older = file.modifiedMillis() <= self.modifiedMillis();
      if ((older || hasChanged()) && !isPassedOver(file, self) && mayBeCopy(file)) {
        boolean seen =
            saved.offset() == 0
                && older
                && scan.hasJustAppeared(file)
                && scan.listing.namesakes(file).isEmpty()
                && !repeatsAnother(file);
        takeCopy(file, seen);
        return true;
      }
    }
    return false;
  }

  /** A file that has changed and not grown may have been emptied, and given the same lines. */
  private boolean wasRewritten(LogFile self, long horizonMillis)
      throws IOException, AmbiguousRotation {
    if (pending != null
        || saved.offset() == 0
        || self.size() != saved.offset()
        || self.modifiedMillis() <= saved.modifiedMillis()) {
      return false;
    }
    harmlessCopies(horizonMillis); // A copy in a subfolder makes a better question.
    files.set(files.size() - 1, new TrackedFile(saved, null, null));
    return ask("it has been touched or refilled, as its time has changed and it has not grown");
  }

  /** Whether a file that cannot be read is known to be no copy from before a truncation. */
  private boolean isPassedOver(LogFile file, LogFile self) throws IOException, AmbiguousRotation {
    return !file.isReadable()
        && scan.isWatched()
        && (!hasChanged()
            || open.of(self).repeats(saved)
            || (!file.isCompressed() && !scan.listing.namesakes(file).isEmpty()));
  }

  private static String spareOrMissed(LogFile later, LogFile copy) {
    return "%s starts with all of %s, which is either a spare copy, or the copy from before a truncation. If it is the latter, save it with `tidemark write %s --name NAME`. Then move it away"
        .formatted(later, copy, copy);
  }

  private boolean isCopyOfNameless(LogFile file) throws IOException, AmbiguousRotation {
    return files.size() > 1 && files.get(files.size() - 2).isNamelessOriginalOf(open.of(file));
  }

  private boolean repeatsAnother(LogFile file) throws IOException, AmbiguousRotation {
    for (TrackedFile each : files) {
      if (open.of(file).repeats(each.saved())) {
        return true;
      }
    }
    return false;
  }

  private boolean wasRenamed(LogFile renamed) throws IOException, AmbiguousRotation {
    if (!scan.isWatched()
        && !renamed.id().isSurely(saved.file())
        && renamed.modifiedMillis() != saved.modifiedMillis()
        && !open.of(renamed).repeats(saved)) {
      doubts.add(
          "%s may be a later file with the inode of the one that was read".formatted(renamed));
    }
    if (live == null || !open.of(live).repeats(saved) || !withLines().isEmpty()) {
      return true;
    }
    return ask("it has become " + renamed + ", which may be an editor's backup");
  }

  /** The current file is gone or truncated, and a rotated one may hold its lines. */
  private boolean wasCopied(TrackedFile current) throws IOException, AmbiguousRotation {
    if (!current.isMissing()) {
      return false;
    }
    boolean seen = scan.isWatched() && isTruncated();
    for (LogFile file : withLines()) {
      if (mayBeCopy(file)) {
        takeCopy(file, seen);
        requireOnlyCopy(file);
        return true;
      }
    }
    for (LogFile file : fresh) {
      // It was copied just before its first line came.
      if (seen && open.isEmpty(file) && !open.of(Objects.requireNonNull(live)).startsLike(saved)) {
        takeCopy(file, true);
        return true;
      }
    }
    return false;
  }

  /** Of two copies of the same lines, the first may have been followed by no truncation. */
  private void requireOnlyCopy(LogFile copy) throws IOException, AmbiguousRotation {
    for (LogFile later : scan.isWatched() ? withLines() : List.<LogFile>of()) {
      if ((interval.awaitsTruncation || open.of(later).repeats(saved))
          && open.of(later).startsWithAllOf(open.of(copy))) {
        throw new AmbiguousRotation(spareOrMissed(later, copy));
      }
    }
  }

  /** A copy is shorter than what is saved if lines came between it and the truncation. */
  private boolean mayBeCopy(LogFile file) throws IOException, AmbiguousRotation {
    OpenFile content = open.of(file);
    return content.holds(saved)
        || ((scan.isWatched() || file.modifiedMillis() <= saved.modifiedMillis())
            && content.startsLike(saved)
            && content.size() < saved.offset());
  }

  private void takeCopy(LogFile copy, boolean seen) throws IOException, AmbiguousRotation {
    rebind(files.size() - 1, copy, true);
    if (!seen || !(interval.recent || hasPredecessor() || open.of(copy).repeats(saved))) {
      doubts.add(
          "%s may be the file that was saved up to line %d, or another"
              .formatted(copy, saved.line()));
    }
  }

  /** Rotation removes the oldest first, so while that file is left, no later one is removed. */
  private boolean hasPredecessor() {
    LogFile before = predecessor();
    return before != null && scan.listing.namesakes(before).isEmpty();
  }

  private @Nullable LogFile predecessor() {
    return files.size() < 2 ? null : files.get(files.size() - 2).file();
  }

  /** No rotated file holds the saved lines: theirs was edited, truncated or moved elsewhere. */
  private boolean wasReplaced(TrackedFile current, boolean emptyIsNew)
      throws IOException, AmbiguousRotation {
    OpenFile old = current.content();
    LogFile aside = folder.findAside(saved.file());
    if (old == null && aside != null && open.of(aside).holds(saved)) {
      files.set(files.size() - 1, TrackedFile.of(saved, null, open.of(aside)));
    }
    LogFile copy =
        interval.recent && old == null && isTruncated() ? archived.ofTruncated(saved) : null;
    if (copy != null && !open.of(Objects.requireNonNull(live)).repeats(saved)) {
      files.set(files.size() - 1, TrackedFile.of(saved.in(copy, true), null, open.of(copy)));
      return true;
    }
    boolean skipped = interval.events.arrivals() > 1;
    if (live != null
        && interval.recent
        && !skipped
        && old != null
        && (aside == null || !aside.isBackup())
        && !mayBeEdited(open.of(live), old)) {
      return emptyIsNew || open.of(live).hasWholeLine();
    }
    String event =
        aside != null
            ? "it has become " + aside
            : isTruncated() ? "it has been truncated or edited" : "that file is gone";
    return ask(skipped ? event + ", and others may have come and gone unread" : event);
  }

  private boolean mayBeEdited(OpenFile next, OpenFile old) throws IOException {
    boolean rotates = saved.file().isOpenAndLinked();
    if (saved.offset() == 0) {
      return !old.isEmpty() && !next.isEmpty() && !rotates;
    }
    return next.holds(saved)
        || (!rotates && interval.events.edits() > 0)
        || ((!rotates || old.wasVaried()) && (next.startsLike(saved) || next.hasLastLineOf(old)));
  }

  private boolean isTruncated() {
    return live != null && live.id().mayBe(saved.file());
  }

  /** Asks what the file at the path is. Returns true if it is a new one. */
  private boolean ask(String event) throws IOException, AmbiguousRotation {
    boolean holds = live != null && open.of(live).holds(saved);
    if (live != null && choice == Choice.AGAIN) {
      requireNoneSavedAmong(withLines());
      doubts.clear();
      append(withLines());
      return true;
    } else if (live != null && holds && choice == Choice.RESUME) {
      rebind(files.size() - 1, live, false);
      return false;
    }
    List<LogFile> others = withLines();
    var text =
        new StringBuilder(
            "%s was saved up to line %d, and %s".formatted(folder.path, saved.line(), event));
    if (files.getLast().isMissing()) {
      text.append(
          ", so lines may be missing. If it was moved, put it back under a rotated name, such as %s.1"
              .formatted(folder.path));
    }
    doubts.forEach(doubt -> text.append(". Also, ").append(doubt));
    if (holds) {
      text.append(
          ". If the file at the path is that one, edited or copied, follow once with --resume to go on after that line");
      text.append(others.isEmpty() ? "" : ", and to read none of " + others);
    }
    if (live != null) {
      text.append(
          ". If no line of the file at the path is saved, follow once with --again to read all of it");
      text.append(others.isEmpty() ? "" : ", after all of " + others);
    }
    throw new AmbiguousRotation(text.toString());
  }

  /** A rotation that nobody saw may have gone to a subfolder, though the current file did not. */
  private void doubtArchived() throws IOException, AmbiguousRotation {
    if (files.getLast().file() != null && (!interval.recent || interval.events.arrivals() > 1)) {
      List<LogFile> later = archived.writtenAfter(saved, files);
      if (!later.isEmpty()) {
        doubts.add("%s may have had that path since, and would not be read there".formatted(later));
      }
    }
  }

  /** Adds the files that have had the path since the current one. */
  private void addSuccessors(Set<FileId> accepted) throws IOException, AmbiguousRotation {
    List<LogFile> filled = withLines();
    var between = new ArrayList<>(fresh);
    // The producer that made a displaced file may have yet to write its line.
    between.removeIf(file -> !filled.contains(file) && !wasSeenDisplaced(file));
    if (live != null
        && !between.isEmpty()
        && wasNeverLive(between.getLast())
        && open.of(live).startsWithAllOf(open.of(between.getLast()))) {
      between.removeLast(); // Its truncation may be still to come. The next plan sees to it.
    }
    if (!between.stream().allMatch(file -> accepted.contains(file.id())) && !isUnbroken()) {
      requireNoneSavedAmong(
          between.stream().filter(file -> !accepted.contains(file.id())).toList());
      doubts.add("nothing records that %s ever had that path".formatted(between));
    }
    append(between);
    LogFile newest = files.getLast().file();
    int number = newest == null ? -1 : RotationOrder.number(newest);
    if (!interval.recent
        && number > 1
        && scan.listing.rotated().stream().noneMatch(f -> RotationOrder.number(f) == number - 1)) {
      doubts.add("no rotated file has the number " + (number - 1));
    }
    if (live != null) {
      files.add(TrackedFile.of(FileOffset.start(live, false, 0), live, open.of(live)));
    }
  }

  /** Whether the new files stand where rotations would have put them. */
  private boolean isUnbroken() {
    LogFile current = files.getLast().file();
    if (current == null) {
      return false;
    }
    LogFile before = predecessor();
    boolean rising = before != null && RotationOrder.isNext(before, current, true);
    var series = new ArrayList<>(List.of(current));
    for (LogFile file : fresh) {
      if ((file.size() == 0 && file.modifiedMillis() < current.modifiedMillis())
          || wasSeenDisplaced(file)) {
        continue;
      } else if (!RotationOrder.isNext(series.getLast(), file, rising)
          || (file.isPacked() && !series.getLast().isPacked())
          || scan.listing.namesakes(file).stream()
              .anyMatch(other -> other.modifiedMillis() < file.modifiedMillis())) {
        return false;
      }
      series.add(file);
    }
    Stream.ofNullable(live).forEach(series::add);
    return scan.isWatched() || RotationOrder.wereCreatedInOrder(series);
  }

  /** A spare copy can have such a name too, but then no further file has come to the path. */
  private boolean wasSeenDisplaced(LogFile file) {
    return file.wasDisplaced() && interval.recent && interval.events.arrivals() > 1;
  }

  private boolean wasNeverLive(LogFile file) {
    return isTruncated()
        || (live != null && !file.isPacked() && file.id().bornMicros() > live.id().bornMicros());
  }

  private void append(List<LogFile> rotated) throws IOException, AmbiguousRotation {
    for (LogFile file : rotated) {
      OpenFile content = open.of(file);
      // A compressed one is unpacked only when its turn comes.
      files.add(
          file.isPacked()
              ? new TrackedFile(
                  FileOffset.start(file, true, Math.max(1, file.unpackedSize())), file, null)
              : TrackedFile.of(FileOffset.start(file, wasNeverLive(file), 0), file, content));
      fresh.remove(file);
    }
  }

  private void rebind(int index, LogFile file, boolean copy) throws IOException, AmbiguousRotation {
    files.set(index, TrackedFile.of(files.get(index).saved().in(file, copy), file, open.of(file)));
    fresh.remove(file);
  }

  private List<LogFile> withLines() throws IOException, AmbiguousRotation {
    return open.withLines(fresh);
  }

  private AmbiguousRotation question() {
    List<String> reading =
        files.stream()
            .filter(each -> each.file() != null && (each.saved().hasUnsaved() || scan.isLive(each)))
            .map(each -> each.file() + " from line " + (each.saved().line() + 1))
            .toList();
    return new AmbiguousRotation(
        "lines of %s may be missing or saved already: %s. Put back any file that was removed unread, and move away any that is a spare copy, or was saved before. Then follow once with --resume. With the files as they are, that reads %s"
            .formatted(
                folder.path,
                String.join("; ", doubts),
                reading.isEmpty() ? "nothing yet" : String.join(", then ", reading)));
  }
}
