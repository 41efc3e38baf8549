package io.tidemark.load;

import io.tidemark.client.Saved;
import io.tidemark.core.Change;
import io.tidemark.transfer.Failure;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a followed path's files from a {@link TailState}, a step at a time. The rotated files are
 * read too, as a producer can keep a renamed file open for as long as it likes.
 */
final class Tail implements Closeable {
  /** What looks wrong for this long is no rotation or edit that is under way. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** For a copy that was seen to appear: syncing a large one delays its truncation. */
  private static final Duration LONG_PATIENCE = Duration.ofMinutes(1);

  /** A folder that was looked at this recently has had at most one truncation. */
  private static final Duration RECENT = Duration.ofSeconds(2);

  /** A file's times can be this far behind the clock. */
  private static final Duration FILE_CLOCK_TICK = Duration.ofMillis(20);

  /** How many rotated files that are saved to their ends stay recorded, for their late lines. */
  private static final int FINISHED_KEPT = 4;

  /** Saves changes together with the state after them. */
  interface Store {
    Saved save(TailState state, List<Change> changes);
  }

  private record Look(
      long nanos, long wallMillis, PathWatch.Counts events, FolderScan scan, Rotation.Plan plan) {
    List<FileId> ids() {
      return plan.files().stream().map(each -> each.saved().file()).toList();
    }
  }

  /** A piece of the file with this index, and the size that the file had before it was read. */
  private record Read(int index, OpenFile content, long size, LineRun piece) {}

  private final LogFolder folder;
  private final OpenFiles open;
  private final LateLines late;
  private final PathWatch watch;
  private final Store store;
  private final Consumer<String> progress;
  private final LongSupplier nanos;
  private final Spell doubted;
  private final Spell pending;
  private final Spell blank;
  private final Spell torn;
  private final Spell finishedStill;

  /**
   * The files that have been seen at the path with no whole line, since the current one left it.
   */
  private final Map<FileId, OpenFile> blanks = new HashMap<>();

  /** Where the path led at the last look. Empty unless the current file had it, and none waited. */
  private List<Path> settledPaths = List.of();

  private TailState stored;
  private List<TrackedFile> files;
  private long horizonMillis;
  private boolean complete;
  private Set<FileId> accepted = Set.of();
  private Choice choice;
  private LogFolder.@Nullable Listing listing;
  private long listedNanos;
  private long listedWallMillis;
  private PathWatch.Counts explained = PathWatch.Counts.NONE;
  private boolean copySeenToAppear;
  private boolean emptyIsNew;
  private boolean level;

  /**
   * @param choice answers for the files as they are now, and for no later change
   */
  Tail(
      LogFolder folder,
      TailState state,
      Choice choice,
      Store store,
      Consumer<String> progress,
      LongSupplier nanos) {
    this.folder = folder;
    this.open = new OpenFiles(folder);
    this.late = new LateLines(folder, state.released(), nanos);
    this.watch = new PathWatch();
    this.stored = state;
    this.choice = choice;
    this.store = store;
    this.progress = progress;
    this.nanos = nanos;
    files = state.files().stream().map(each -> new TrackedFile(each, null, null)).toList();
    horizonMillis = state.horizonMillis();
    complete = state.complete();
    doubted = new Spell(nanos);
    pending = new Spell(nanos);
    blank = new Spell(nanos);
    torn = new Spell(nanos);
    finishedStill = new Spell(nanos);
  }

  /** Where the following began, if every line that has been read since is still there. */
  @Nullable TailState beginning() {
    if (!complete
        || files.stream()
            .anyMatch(each -> each.file() == null || each.saved().size() < each.saved().offset())) {
      return null;
    }
    return new TailState(
        files.stream().map(each -> each.saved().at(0, 0, 0, 0)).toList(), horizonMillis, true);
  }

  /** Changes whenever a step may have something to do. */
  Object signs() throws IOException {
    var signs = new ArrayList<Object>(List.of(folder.modified()));
    for (OpenFile content : held()) {
      signs.add(content.size());
    }
    return signs;
  }

  /** Saves some lines, or records a new file. Returns false if there is nothing to do yet. */
  boolean step() throws IOException {
    level = false;
    String question;
    try {
      boolean moved = advance();
      doubted.end();
      return moved;
    } catch (AmbiguousRotation e) {
      question = String.valueOf(e.getMessage());
    } catch (NoSuchFileException renamed) {
      question = renamed.getFile() + " keeps being renamed";
    } catch (ZipException | EOFException e) {
      question =
          "a rotated file of %s is not wholly compressed: %s"
              .formatted(folder.path, e.getMessage());
    } finally {
      // A truncated file stays open too, for what was seen of it.
      open.keepOnly(
          Stream.concat(held().stream(), blanks.values().stream()).toList(),
          files.getLast().saved().file());
    }
    // A file that is still being compressed may yet settle it.
    LogFolder.Listing now = folder.list();
    long packedBytes =
        now.rotated().stream().filter(LogFile::isPacked).mapToLong(LogFile::size).sum();
    if (doubted.hasLasted(List.of(question, packedBytes), PATIENCE)) {
      recordTruncation();
      throw new Failure(question);
    }
    return false;
  }

  /** By the next start the file may have the saved bytes again, and look as if it had grown. */
  private void recordTruncation() throws IOException {
    TrackedFile current = files.getLast();
    OpenFile content = current.content();
    if (content != null && content.wasShorterThan(current.saved())) {
      files.set(files.size() - 1, new TrackedFile(current.saved().inNoFile(), null, null));
      record();
    }
  }

  /** Whether the last step left no whole line unsaved that the files had when it began. */
  boolean isLevel() {
    return level;
  }

  /**
   * What a follower would find at its start.
   *
   * @param question the one that it would ask, if any
   * @param saved whether the record shows that no line is left
   */
  record Preview(@Nullable String question, boolean saved) {}

  /** Looks once, and saves nothing. */
  static Preview preview(Path path, TailState state) throws IOException {
    Store none =
        (_, _) -> {
          throw new IllegalStateException("a preview saves nothing");
        };
    try (var tail = new Tail(new LogFolder(path), state, Choice.ASK, none, _ -> {}, () -> 0)) {
      Rotation.Plan plan = tail.look().plan;
      boolean read = plan.files().stream().noneMatch(each -> each.saved().hasUnsaved());
      return new Preview(plan.pending(), read && !plan.behind() && plan.pending() == null);
    } catch (AmbiguousRotation e) {
      return new Preview(e.getMessage(), false);
    } catch (FileSystemException | ZipException | EOFException goneOrChanging) {
      return new Preview(null, false);
    }
  }

  private Look look() throws IOException, AmbiguousRotation {
    long startNanos = nanos.getAsLong();
    long startMillis = System.currentTimeMillis();
    LogFolder.Listing now = folder.list();
    long horizon = horizonFor(now);
    var scan = new FolderScan(files, horizon, now, listing, open);
    boolean recent = listing != null && nanos.getAsLong() - listedNanos < RECENT.toNanos();
    PathWatch.Counts events = watch.count(folder.paths(), !scan.isLive(scan.tracked.getLast()));
    var interval =
        new Rotation.Interval(recent, unexplained(events, scan.listing.live()), pending.hasBegun());
    var rotation =
        new Rotation(folder, open, late, scan, files.getLast().saved(), interval, choice, complete);
    return new Look(
        startNanos, startMillis, events, scan, rotation.plan(horizon, accepted, emptyIsNew));
  }

  /** Covers the files beside a link's new target that were rotated before it led there. */
  private long horizonFor(LogFolder.Listing now) throws IOException {
    Duration unseen = Duration.ofNanos(nanos.getAsLong() - listedNanos);
    if (listing == null
        || settledPaths.isEmpty()
        || settledPaths.equals(folder.paths())
        || unseen.compareTo(RECENT) >= 0) {
      return horizonMillis;
    }
    long listedMillis = listedWallMillis - FILE_CLOCK_TICK.toMillis();
    long horizon = horizonMillis;
    for (LogFile file : now.rotated()) {
      if (!listing.has(file.id())) {
        if (!LogFolder.restsSince(file, listedMillis)) {
          return horizonMillis;
        }
        horizon = TailState.raise(horizon, file.modifiedMillis());
      }
    }
    return horizon;
  }

  /** A file that has come and gone is harmless if it is held open, and is still empty. */
  private PathWatch.Counts unexplained(PathWatch.Counts events, @Nullable LogFile live)
      throws IOException {
    long empty = 0;
    for (var each : blanks.entrySet()) {
      boolean gone = live == null || !live.id().equals(each.getKey());
      empty += gone && each.getValue().isEmpty() ? 1 : 0;
    }
    return new PathWatch.Counts(
        events.arrivals() - explained.arrivals() - empty, events.edits() - explained.edits());
  }

  private boolean advance() throws IOException, AmbiguousRotation {
    Look first = look();
    Read read = read(first.plan.files());
    // Again, so that nothing which was read or judged across a rotation is used.
    Look look = look();
    if (!look.ids().equals(first.ids())
        || (read != null && !read.content.holds(read.piece.end()))) {
      return true;
    }
    awaitTruncation(look);
    List<FileId> before = ids();
    adopt(look, Math.min(first.plan.horizonMillis(), look.plan.horizonMillis()));
    LogFile live = look.scan.listing.live();
    if (look.scan.isLive(look.plan.files().getLast())) {
      explained = first.events; // Later ones may be of a file that neither look has seen.
      blanks.clear();
    } else if (live != null) {
      blanks.put(live.id(), open.of(live));
    }
    boolean listed = !look.plan.behind() && accepted.isEmpty();
    int index = read == null ? -1 : ids().lastIndexOf(look.ids().get(read.index));
    if (read == null || index < 0) {
      release();
      record();
      level = listed && read == null;
      return read != null || !ids().equals(before);
    } else if (!ids().equals(before)) {
      record(); // Even if the lines are then refused.
    }
    save(index, read);
    level =
        listed
            && read.piece.reach() >= read.size
            && files.stream().skip(index + 1L).noneMatch(each -> each.saved().hasUnsaved());
    return true;
  }

  /** The next lines of the oldest file that has any. */
  private @Nullable Read read(List<TrackedFile> planned) throws IOException, AmbiguousRotation {
    LineRun half = null;
    for (int i = 0; i < planned.size(); i++) {
      TrackedFile each = planned.get(i);
      FileOffset saved = each.saved();
      if (!saved.hasUnsaved()) {
        continue;
      }
      OpenFile content =
          each.content() != null ? each.content() : open.of(Objects.requireNonNull(each.file()));
      long size = content.size();
      if (size <= saved.offset() || !content.holds(saved)) {
        throw new AmbiguousRotation(
            "%s lacks lines that it had. Move it away, and put back the whole file if there is one"
                .formatted(Objects.requireNonNullElse(each.file(), folder.path)));
      }
      LineRun piece = LineRun.read(content, saved, i < planned.size() - 1);
      if (piece.torn()) {
        half = piece;
      } else if (piece.bad() != null || piece.end().offset() > saved.offset()) {
        return new Read(i, content, size, piece);
      }
    }
    if (half == null) {
      torn.end();
    } else if (torn.hasLasted(half.end().fingerprint(), LONG_PATIENCE)) {
      throw new Failure(
          "a rotated file of %s ends in half a line: %s"
              .formatted(folder.path, Objects.requireNonNull(half.bad()).getMessage()));
    }
    return null;
  }

  private void awaitTruncation(Look look) {
    String question = look.plan.pending();
    if (question == null) {
      pending.end();
      copySeenToAppear = true;
      return;
    }
    copySeenToAppear &= look.scan.isWatched();
    List<Long> sizes = look.plan.waiting().stream().map(LogFile::size).toList();
    if (pending.hasLasted(sizes, copySeenToAppear ? LONG_PATIENCE : PATIENCE)) {
      throw new Failure(question);
    }
  }

  private void adopt(Look look, long horizon) throws IOException, AmbiguousRotation {
    FileOffset current = files.getLast().saved();
    var next = new ArrayList<>(look.plan.files());
    long raised = trim(next, look.plan.waiting(), horizon);
    if (listing == null && current.line() > 0) {
      progress.accept("following " + folder.path + ": going on after line " + current.line());
    }
    List<TrackedFile> added = look.plan.files().subList(files.size(), look.plan.files().size());
    if (!added.isEmpty() && look.plan.files().get(files.size() - 1).isMissing()) {
      progress.accept(
          "%s was truncated or removed with no copy: any line after %d is lost"
              .formatted(folder.path, current.line()));
    }
    complete &= next.size() == look.plan.files().size();
    List<TrackedFile> later = next.subList(Math.min(next.size(), TailState.MAX_FILES), next.size());
    accepted = later.stream().map(each -> each.saved().file()).collect(Collectors.toSet());
    later.clear();
    added.stream()
        .filter(next::contains)
        .forEach(each -> progress.accept("following " + each.file() + " from its first line"));
    files = next;
    horizonMillis = raised;
    choice = Choice.ASK;
    listing = look.scan.listing;
    listedNanos = look.nanos;
    listedWallMillis = look.wallMillis;
    boolean settled = look.scan.isLive(files.getLast()) && look.plan.waiting().isEmpty();
    settledPaths = settled ? folder.paths() : List.of();
    LogFile live = listing.live();
    if (live == null || look.scan.isLive(files.getLast())) {
      blank.end();
      emptyIsNew = false;
    } else {
      emptyIsNew = blank.hasLasted(live.id(), PATIENCE);
    }
    held().forEach(OpenFile::rewatch);
    if (!complete && settled) {
      late.settle(look.scan.unknown, horizonMillis);
    }
  }

  /**
   * Lets go of the saved files that are gone, and then of the idlest, so that one which a producer
   * has never closed stays. Returns the horizon that covers them.
   */
  private long trim(List<TrackedFile> all, List<LogFile> waiting, long horizon)
      throws IOException, AmbiguousRotation {
    // The horizon must stay before every file with lines that is not recorded.
    long limit =
        LongStream.concat(
                open.withLines(waiting).stream().mapToLong(LogFile::modifiedMillis),
                all.stream()
                    .skip(TailState.MAX_FILES)
                    .filter(each -> each.file() != null && !each.file().rank().isEmpty())
                    .mapToLong(each -> each.saved().modifiedMillis()))
            .min()
            .orElse(Long.MAX_VALUE);
    var finished = new ArrayList<>(all.subList(0, all.size() - 1));
    finished.removeIf(each -> each.saved().hasUnsaved());
    int spare = finished.size() - FINISHED_KEPT;
    var changedMillis = new HashMap<TrackedFile, Long>();
    for (TrackedFile each : finished) {
      LogFile moved =
          spare > 0 && each.file() == null ? folder.findMoved(each.saved().file()) : null;
      if (moved != null) {
        changedMillis.put(each, moved.modifiedMillis());
      }
    }
    finished.sort(
        Comparator.comparing((TrackedFile each) -> !each.isMissing())
            .thenComparingLong(
                each -> changedMillis.getOrDefault(each, each.saved().modifiedMillis())));
    long raised = horizon;
    for (TrackedFile each : finished) {
      long millis = changedMillis.getOrDefault(each, each.saved().modifiedMillis());
      if ((each.isMissing() || spare > 0) && millis < limit) {
        all.remove(each);
        late.release(each.saved());
        spare--;
        raised = TailState.raise(raised, millis);
      }
    }
    if (all.size() > TailState.MAX_FILES && spare + FINISHED_KEPT >= TailState.MAX_FILES) {
      throw new AmbiguousRotation(
          "rotated files that are not read yet are no later than those that are saved, and would be taken for old ones. Give them later times, one after the other, with touch: "
              + all.stream().skip(TailState.MAX_FILES).map(TrackedFile::file).toList());
    }
    return raised;
  }

  private void save(int index, Read read) {
    TrackedFile before = files.get(index);
    FileOffset end = read.piece.end();
    FileOffset after =
        before
            .saved()
            .withSize(
                Math.max(end.offset(), before.saved().copy() ? read.size : before.saved().size()))
            .at(end.offset(), end.line(), end.fingerprint(), end.firstLine());
    files.set(index, new TrackedFile(after, before.file(), read.content));
    var sender =
        new Sender(
            (changes, _) -> () -> record(changes),
            true,
            "; following again goes on from what was saved");
    LogFile file = before.file();
    String where = file == null || file.path().equals(folder.path) ? "" : file + ": ";
    sender.skipThrough(before.saved().line());
    read.piece.lines().forEach(each -> sender.add(each.number(), each.change()));
    try {
      sender.flush();
    } catch (Failure e) {
      throw new Failure(where + e.getMessage(), e);
    }
    record();
    if (read.piece.bad() != null) {
      throw new Failure(
          where + read.piece.bad().getMessage() + "; " + sender.saved(), read.piece.bad());
    }
  }

  /** Closes the saved files that were compressed or removed, so that their room is freed. */
  private void release() throws IOException {
    var done = new ArrayList<TrackedFile>();
    for (TrackedFile each : files.subList(0, files.size() - 1)) {
      if (each.content() != null
          && !each.saved().hasUnsaved()
          && (each.saved().copy()
              || (each.file() == null && !each.saved().file().isOpenAndLinked()))) {
        done.add(each);
      }
    }
    if (finishedStill.hasLasted(done.stream().map(TrackedFile::saved).toList(), LONG_PATIENCE)) {
      files.replaceAll(
          each -> done.contains(each) ? new TrackedFile(each.saved(), each.file(), null) : each);
    }
  }

  private void record() {
    if (!state().equals(stored)) {
      record(List.of());
    }
  }

  private Saved record(List<Change> changes) {
    Saved saved = store.save(state(), changes);
    stored = state();
    return saved;
  }

  private TailState state() {
    return new TailState(
        files.stream().map(TrackedFile::saved).toList(), horizonMillis, complete, late.released());
  }

  private List<FileId> ids() {
    return files.stream().map(each -> each.saved().file()).toList();
  }

  private List<OpenFile> held() {
    return files.stream().map(TrackedFile::content).filter(Objects::nonNull).toList();
  }

  @Override
  public void close() throws IOException {
    try (watch;
        late) {
      open.close();
    }
  }
}
