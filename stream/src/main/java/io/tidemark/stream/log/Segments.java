package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments of one log in a folder. Every call may block, and one thread calls at a time. */
final class Segments {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);

  /** The live head grows one segment, and each gap that is being filled another. */
  private static final int MAX_GROWING = 4;

  private final Disk disk;
  private final String logName;
  private final Selection selection;
  private final long segmentBytes;
  private final boolean durable;
  private final LogRanges held = new LogRanges();
  private final AtomicLong bytes = new AtomicLong();
  private final TreeMap<Long, Segment> byAfter = new TreeMap<>();

  /** Least recently written first. */
  private final List<Segment> growing = new ArrayList<>();

  private boolean wasOpened;
  private boolean hasStrays;
  private long scrubbedThrough;

  /** The end of the last batch that was given, which the next need not be checked against. */
  private long writtenThrough;

  private long writtenChain = Batch.FIRST_CHAIN;

  /** A durable log syncs each segment before closing it, and checks what is written twice. */
  Segments(Disk disk, String logName, Selection selection, long segmentBytes, boolean durable) {
    this.disk = disk;
    this.logName = logName;
    this.selection = selection;
    this.segmentBytes = segmentBytes;
    this.durable = durable;
  }

  /** Safe on any thread. */
  LogRanges held() {
    return held;
  }

  /** Safe on any thread. */
  long bytes() {
    return bytes.get();
  }

  /** Takes up this log's files if they are to be kept, and deletes all other segments. */
  void open(boolean keep) throws IOException {
    var files = new ArrayList<Segment>();
    for (String name : disk.list()) {
      Segment segment = keep ? Segment.find(disk, logName, selection, name, durable) : null;
      if (segment == null && Segment.isSegment(name)) {
        disk.delete(name);
      } else if (segment != null && segment.through() > segment.after()) {
        files.add(segment);
      }
    }
    if (!keep) {
      // Two histories can share a name, and a power loss must not bring the former back.
      disk.sync();
    }
    files.sort(Comparator.comparingLong(Segment::after).thenComparingLong(Segment::through));
    var found = new ArrayList<Segment>();
    for (Segment segment : files) {
      // A power loss can undo a rename or a deletion, and so bring back an overlap.
      Segment previous = found.isEmpty() ? null : found.getLast();
      if (previous != null && previous.through() >= segment.through()) {
        // Two names that became one are the same file.
        if (previous.after() != segment.after() || previous.through() != segment.through()) {
          segment.closeAt(segment.after());
        }
        continue;
      }
      if (previous != null && previous.through() > segment.after()) {
        previous.closeAt(segment.after());
      }
      found.add(segment);
    }
    for (Segment segment : found) {
      if (segment.through() > segment.after()) {
        byAfter.put(segment.after(), segment);
        held.add(segment.after(), segment.through());
        bytes.addAndGet(segment.bytes());
      }
    }
    wasOpened = true;
    hasStrays = true; // An empty one may not have been deleted.
  }

  boolean wasOpened() {
    return wasOpened;
  }

  /** Opens this log with the files of another name as its own, and deletes all other segments. */
  void takeOver(String otherName) throws IOException {
    delete(disk, name -> !name.startsWith(otherName + "_"));
    // Two histories can share a name, and a power loss must not mix their files.
    disk.sync();
    for (String name : disk.list()) {
      if (Segment.isSegment(name)) {
        disk.rename(name, logName + name.substring(otherName.length()));
      }
    }
    open(true);
  }

  /** Deletes the segments whose file names match. */
  static void delete(Disk disk, Predicate<String> names) throws IOException {
    for (String name : disk.list()) {
      if (Segment.isSegment(name) && names.test(name)) {
        disk.delete(name);
      }
    }
  }

  /** Writes those of the batches that are not yet held. They need not be consecutive. */
  void write(List<Batch> batches) throws IOException {
    var block = new ArrayList<Batch>();
    long blockBytes = 0;
    List<Batch> stored = List.of();
    for (Batch batch : batches) {
      if (!block.isEmpty()
          && (blockBytes >= SegmentBlock.TARGET_BYTES
              || batch.after() != block.getLast().through()
              || Segment.hourOf(batch) != Segment.hourOf(block.getLast()))) {
        append(block);
        block.clear();
        blockBytes = 0;
      }
      if (durable
          && block.isEmpty()
          && (batch.after() != writtenThrough || batch.chainBefore() != writtenChain)) {
        expect(batch.after(), batch.chainBefore());
      }
      if (durable && !isFree(batch)) {
        stored = dropIfDifferent(batch, stored);
      }
      if (isFree(batch)) {
        block.add(batch);
        blockBytes += Batches.weight(batch);
      }
      writtenThrough = batch.through();
      writtenChain = batch.chain();
    }
    if (!block.isEmpty()) {
      append(block);
    }
  }

  /**
   * Drops the segment that holds this position, unless a batch ends there with this chain. It is
   * then of another history. What fills the gap is checked against the segment before it in turn.
   */
  void expect(long position, long chain) throws IOException {
    List<Batch> there;
    try {
      there = read(position - 1, position, 1);
    } catch (IOException e) {
      // What cannot be read is served to nobody, and must not stop what follows from being written.
      LOG.debug("the log before position {} cannot be read", position, e);
      return;
    }
    if (!there.isEmpty()
        && (there.getFirst().through() != position || there.getFirst().chain() != chain)) {
      Segment foreign = Objects.requireNonNull(byAfter.lowerEntry(position)).getValue();
      LOG.warn(
          "the log on disk from position {} through {} is not what was saved: replacing it",
          foreign.after(),
          foreign.through());
      cut(foreign, foreign.after());
      disk.sync();
    }
  }

  /**
   * Some batches after the position; none if it is not held. Damage that it meets becomes a gap.
   */
  List<Batch> read(long after, long through, int maxBytes) throws IOException {
    return read(after, through, maxBytes, _ -> true);
  }

  List<Batch> read(long after, long through, int maxBytes, LongPredicate room) throws IOException {
    Map.Entry<Long, Segment> entry = byAfter.floorEntry(after);
    if (entry == null || entry.getValue().through() <= after) {
      return List.of();
    }
    List<Batch> batches = entry.getValue().read(after, through, maxBytes, room);
    if (batches.isEmpty()) {
      cutDamage(entry.getValue());
    }
    return Batches.take(batches, through, maxBytes);
  }

  Optional<Batch> last() throws IOException {
    while (held.through() > 0) {
      List<Batch> last = read(held.through() - 1, Long.MAX_VALUE, 1);
      if (!last.isEmpty()) {
        return Optional.of(last.getFirst());
      }
    }
    return Optional.empty();
  }

  void sync() throws IOException {
    for (Segment segment : List.copyOf(growing)) {
      sync(segment);
    }
    for (Segment segment : byAfter.values()) {
      if (durable) {
        segment.confirm();
      } else {
        segment.syncClosed();
      }
    }
    disk.sync();
  }

  /** Deletes the oldest segments that end by one position, and by another while over the size. */
  void trim(long through, long ifLargeThrough, long largeBytes) throws IOException {
    deleteStrays();
    // One whose first write failed is not among the others, but may have rows of that write.
    for (Segment segment : List.copyOf(growing)) {
      if (segment.through() == segment.after() && segment.after() < through) {
        cut(segment, segment.after());
      }
    }
    while (!byAfter.isEmpty()) {
      Segment oldest = byAfter.firstEntry().getValue();
      if (oldest.through()
          > (bytes.get() > largeBytes ? Math.max(through, ifLargeThrough) : through)) {
        // What it holds up to there could otherwise stay for as long as it takes to fill.
        if (oldest.after() < through && growing.contains(oldest)) {
          finish(oldest);
        }
        return;
      }
      cut(oldest, oldest.after());
    }
  }

  /** A file that left the books as the disk failed would keep erased rows until a restart. */
  private void deleteStrays() throws IOException {
    if (hasStrays) {
      Set<String> known =
          Stream.concat(byAfter.values().stream(), growing.stream())
              .map(Segment::name)
              .collect(Collectors.toSet());
      delete(disk, name -> name.startsWith(logName + "_") && !known.contains(name));
      hasStrays = false;
    }
  }

  /** Deletes the newest segments after a position, while over the size. */
  void shed(long after, long keptBytes) throws IOException {
    while (bytes.get() > keptBytes && !byAfter.isEmpty()) {
      Segment newest = byAfter.lastEntry().getValue();
      if (newest.after() < after) {
        // What comes next then has a file of its own.
        if (growing.contains(newest)) {
          finish(newest);
        }
        return;
      }
      cut(newest, newest.after());
    }
  }

  /** Reads the next segment in turn, so that damage is found while peers still have the log. */
  void scrubNext() throws IOException {
    Map.Entry<Long, Segment> next = byAfter.ceilingEntry(scrubbedThrough);
    scrubbedThrough = next == null ? 0 : next.getValue().through();
    if (next != null) {
      cutDamage(next.getValue());
    }
  }

  /**
   * The position before the first batch that was saved at or after this time, or before a gap. It
   * is 0 unless an older batch is held, as what precedes the oldest may be missing and not old.
   */
  long positionAt(long wallMillis) throws IOException {
    List<Long> starts = List.copyOf(byAfter.keySet());
    int low = 0;
    for (int high = starts.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      List<Batch> first = read(starts.get(middle), Long.MAX_VALUE, 1);
      if (!first.isEmpty() && first.getFirst().savedAtMillis() < wallMillis) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    long position = 0;
    for (long from = starts.isEmpty() ? 0 : starts.get(low); ; from = position) {
      // Mostly no batch is that old, as the first shows.
      List<Batch> batches = read(from, Long.MAX_VALUE, position == 0 ? 1 : Batches.READ_BYTES);
      for (Batch batch : batches) {
        if (batch.savedAtMillis() >= wallMillis) {
          return position;
        }
        position = batch.through();
      }
      if (batches.isEmpty()) {
        return position;
      }
    }
  }

  void close() throws IOException {
    while (!growing.isEmpty()) {
      finish(growing.getFirst());
    }
  }

  private boolean isFree(Batch batch) {
    return new LogRanges.Stretch(batch.after(), batch.through())
        .equals(held.firstGap(batch.after(), batch.through()));
  }

  /**
   * A restored origin's log may run past its Raft log, and then differ from what Raft goes on to
   * save. Raft decides. Takes and returns the batches last read, to spare a read for each.
   */
  private List<Batch> dropIfDifferent(Batch batch, List<Batch> lastRead) throws IOException {
    List<Batch> stored = Batches.after(lastRead, batch.after());
    if (stored.isEmpty() || stored.getFirst().after() > batch.after()) {
      stored = read(batch.after(), Long.MAX_VALUE, Batches.READ_BYTES);
    }
    if (isFree(batch) || (!stored.isEmpty() && stored.getFirst().chain() == batch.chain())) {
      return stored;
    }
    LOG.warn(
        "the log on disk differs from what was saved after position {}: replacing it",
        batch.after());
    long keep = stored.isEmpty() ? batch.after() : stored.getFirst().after();
    for (Segment segment : List.copyOf(byAfter.values())) {
      if (segment.through() > keep) {
        sync(segment);
        cut(segment, Math.max(segment.after(), keep));
      }
    }
    return List.of();
  }

  private void append(List<Batch> block) throws IOException {
    long after = block.getFirst().after();
    Segment segment =
        growing.stream().filter(open -> open.through() == after).findAny().orElse(null);
    Selection common = commonTo(block);
    if (segment != null
        && (segment.hour() != Segment.hourOf(block.getFirst())
            || !common.covers(segment.selection()))) {
      finish(segment);
      segment = null;
    }
    if (segment == null) {
      if (growing.size() == MAX_GROWING) {
        finish(growing.getFirst());
      }
      segment = Segment.create(disk, logName, common, after, Segment.hourOf(block.getFirst()));
    }
    growing.remove(segment);
    growing.add(segment);
    long before = segment.bytes();
    segment.append(block);
    // Not before it holds something: an empty one would hide another that grows past its start.
    byAfter.put(segment.after(), segment);
    bytes.addAndGet(segment.bytes() - before);
    held.add(after, segment.through());
    if (segment.bytes() >= segmentBytes) {
      finish(segment);
    }
  }

  /** Whole batches go in files that serve any slice, and that release 0.4.1 still reads. */
  private Selection commonTo(List<Batch> block) {
    return selection.isWhole() || block.stream().allMatch(batch -> batch.selection().isWhole())
        ? Selection.WHOLE
        : selection;
  }

  private void finish(Segment segment) throws IOException {
    if (durable) {
      sync(segment);
    }
    cut(segment, segment.through());
  }

  private void sync(Segment segment) throws IOException {
    try {
      segment.sync();
    } catch (IOException e) {
      // The system may have dropped the pages that it failed to write, and would not say so twice.
      cut(segment, segment.syncedThrough());
      throw e;
    }
  }

  private void cutDamage(Segment segment) throws IOException {
    long whole = segment.wholeThrough();
    if (whole < segment.through()) {
      LOG.warn(
          "the log on disk is damaged after position {}: dropping it through {}",
          whole,
          segment.through());
      if (durable) {
        sync(segment);
      }
      cut(segment, whole);
    }
  }

  /**
   * Closes a segment at a position. The books change first, so they are right if the disk fails.
   */
  private void cut(Segment segment, long position) throws IOException {
    growing.remove(segment);
    held.remove(position, segment.through());
    if (position == segment.after()) {
      byAfter.remove(position, segment);
      bytes.addAndGet(-segment.bytes());
    }
    try {
      segment.closeAt(position);
    } catch (IOException e) {
      hasStrays = true;
      throw e;
    }
  }
}
