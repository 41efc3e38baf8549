package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Groups;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of consecutive batches, in {@link SegmentBlock}s. While it grows its name gives where it
 * starts; once closed, also where it ends, so that opening a long log reads no closed file. The
 * name of a file of excerpts also gives the {@link Selection} that they all have.
 */
final class Segment {
  /** Releases up to 0.2.0 wrote the digits of the default locale. */
  private static final Pattern NAME =
      Pattern.compile(
          "(.+)_(\\p{Nd}{18})_(\\p{Nd}{18}|open)(?:\\.([0-9a-f]{16})(-outline)?)?\\.log");

  private static final Logger LOG = LoggerFactory.getLogger(Segment.class);
  private static final int INDEX_EVERY_BYTES = 64 << 10;

  private final Disk disk;
  private final String logName;
  private final Selection selection;
  private final long after;

  /** Offsets of some blocks by the position they follow. Reads extend it as they pass. */
  private final TreeMap<Long, Long> index = new TreeMap<>();

  private String name;
  private long through;
  private long syncedThrough;
  private boolean syncedClosed;

  /** An earlier process left it growing, so it may hold what a failed sync never wrote. */
  private boolean doubted;

  /** Where the blocks end that were read and found sound. A bad sector may follow. */
  private long soundBytes;

  private long bytes;
  private long hour;
  private Disk.@Nullable File growing;

  private Segment(
      Disk disk, String logName, Selection selection, String name, long after, long through) {
    this.selection = selection;
    this.disk = disk;
    this.logName = logName;
    this.name = name;
    this.after = after;
    this.through = through;
    this.syncedThrough = through;
    index.put(after, 0L);
  }

  static Segment create(Disk disk, String logName, Selection selection, long after, long hour)
      throws IOException {
    String name = nameOf(logName, selection, after, "open");
    var segment = new Segment(disk, logName, selection, name, after, after);
    segment.hour = hour;
    disk.delete(segment.name);
    segment.growing = disk.open(segment.name);
    return segment;
  }

  private static String nameOf(String logName, Selection selection, long after, String end) {
    String part =
        "."
            + HexFormat.of().toHexDigits(selection.groups().bits())
            + (selection.outline() ? "-outline" : "");
    return String.format(
        Locale.ROOT, "%s_%018d_%s%s.log", logName, after, end, selection.isWhole() ? "" : part);
  }

  private static Selection selectionIn(Matcher name) {
    return name.group(4) == null
        ? Selection.WHOLE
        : new Selection(
            new Groups(HexFormat.fromHexDigitsToLong(name.group(4))), name.group(5) != null);
  }

  /** Each of its batches holds at least this. */
  Selection selection() {
    return selection;
  }

  String name() {
    return name;
  }

  static boolean isSegment(String fileName) {
    return NAME.matcher(fileName).matches();
  }

  /**
   * The segment in a file, closed at its last whole block if it was growing; null if of another
   * log, or if it may lack some of what is needed.
   */
  static @Nullable Segment find(
      Disk disk, String logName, Selection needed, String fileName, boolean durable)
      throws IOException {
    Matcher parts = NAME.matcher(fileName);
    if (!parts.matches() || !parts.group(1).equals(logName) || !selectionIn(parts).covers(needed)) {
      return null;
    }
    boolean wasGrowing = parts.group(3).equals("open");
    var segment =
        new Segment(
            disk,
            logName,
            selectionIn(parts),
            fileName,
            Long.parseLong(parts.group(2)),
            wasGrowing ? Long.MAX_VALUE : Long.parseLong(parts.group(3)));
    try (Disk.File file = disk.open(fileName)) {
      segment.bytes = file.size();
    }
    segment.doubted = wasGrowing && durable;
    long whole = wasGrowing ? segment.wholeThrough() : segment.through;
    try {
      segment.closeAt(whole);
    } catch (IOException e) {
      // It can be read meanwhile, and no sync of the log succeeds before it is confirmed.
      LOG.warn("{} cannot be closed yet: {}", fileName, e.getMessage());
    }
    return segment;
  }

  /** A segment holds the batches of one hour, so that none outlasts the retention by more. */
  static long hourOf(Batch batch) {
    return TimeUnit.MILLISECONDS.toHours(batch.savedAtMillis());
  }

  /** Known only while it grows. */
  long hour() {
    return hour;
  }

  long after() {
    return after;
  }

  long through() {
    return through;
  }

  long syncedThrough() {
    return syncedThrough;
  }

  long bytes() {
    return bytes;
  }

  /** Appends one block. After a failure the next block overwrites what was left of this one. */
  void append(List<Batch> batches) throws IOException {
    Encoder block = SegmentBlock.encode(batches);
    Objects.requireNonNull(growing).write(bytes, block.array(), 0, block.length());
    note(through, bytes);
    bytes += block.length();
    through = batches.getLast().through();
  }

  void sync() throws IOException {
    if (growing != null && syncedThrough < through) {
      growing.sync();
      syncedThrough = through;
    }
  }

  /** Makes a segment durable that could not be closed when it was found. */
  void confirm() throws IOException {
    if (doubted) {
      closeAt(through);
    }
  }

  /** Syncs a segment that was closed without, by this process or an earlier one. */
  void syncClosed() throws IOException {
    if (growing == null && !syncedClosed) {
      try (Disk.File file = disk.open(name)) {
        file.sync();
      }
      syncedClosed = true;
    }
  }

  /** Ends the segment for good at this position. One that is left empty is deleted. */
  void closeAt(long position) throws IOException {
    through = position;
    Disk.File file = growing;
    growing = null;
    if (file != null) {
      file.close();
    }
    if (doubted && through > after) {
      try (Disk.File left = disk.open(name)) {
        left.rewrite(0, soundBytes);
        left.sync();
      }
    }
    doubted = false;
    String closedName =
        nameOf(logName, selection, after, String.format(Locale.ROOT, "%018d", through));
    if (through == after) {
      disk.delete(name);
    } else if (!closedName.equals(name)) {
      disk.rename(name, closedName);
      name = closedName;
    }
  }

  /** Batches after the position, stopping at damage or soon past either limit. */
  List<Batch> read(long position, long limit, int maxBytes, LongPredicate room) throws IOException {
    var found = new ArrayList<Batch>();
    var foundBytes = new AtomicLong();
    try {
      walk(
          Objects.requireNonNull(index.floorEntry(position)),
          room,
          batch -> {
            if (batch.through() > position) {
              found.add(batch);
              foundBytes.addAndGet(Batches.weight(batch));
            }
            return batch.through() < limit && foundBytes.get() < maxBytes;
          });
    } catch (NoRoomException e) {
      if (found.isEmpty()) {
        throw e;
      }
    }
    return found;
  }

  /** Reads the whole file, and returns how far it is undamaged. */
  long wholeThrough() throws IOException {
    return walk(Map.entry(after, 0L), _ -> true, _ -> true);
  }

  /**
   * Visits batches from an entry of the index while the visitor agrees. Returns the position
   * reached.
   */
  private long walk(Map.Entry<Long, Long> from, LongPredicate room, Predicate<Batch> visitor)
      throws IOException {
    long position = from.getKey();
    long offset = from.getValue();
    try (Disk.File file = disk.open(name)) {
      long fileBytes = file.size();
      for (SegmentBlock block;
          position < through
              && (block = SegmentBlock.read(disk, file, offset, fileBytes, room)) != null;
          offset = block.end()) {
        note(position, offset);
        soundBytes = Math.max(soundBytes, block.end());
        for (Batch batch : block.batches()) {
          if (batch.after() != position || batch.through() > through) {
            return position;
          }
          position = batch.through();
          if (!visitor.test(batch)) {
            return position;
          }
        }
      }
    }
    return position;
  }

  private void note(long position, long offset) {
    if (offset - index.lastEntry().getValue() >= INDEX_EVERY_BYTES) {
      index.put(position, offset);
    }
  }
}
