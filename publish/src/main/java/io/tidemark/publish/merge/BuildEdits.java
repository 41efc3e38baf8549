package io.tidemark.publish.merge;

import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Features;
import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.ChunkOutput;
import io.tidemark.publish.build.ErasedRows;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.merge.LaterBuilds.Value;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.RowSource;
import io.tidemark.publish.rows.Rows;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Records what a build of changed rows does to its base, for {@link LaterBuilds}. The record has a
 * delta's form: a tombstone for each row that is deleted, and for each other row that changes, the
 * names of the tags that are set or removed. Each has a value that says which, and one that is set
 * has its deadline. Release 0.4.1 writes and reads only the names.
 *
 * <p>Since {@code release-5-1} an entry of the kind {@code EDIT} may follow, which is no edit. It
 * has the whole row as the new version does at the record's position. Alone, it marks the deletion
 * of a row that was absent, which only a revert heeds. Safe on any thread.
 */
public final class BuildEdits {
  private static final byte[] REMOVED = {'-'};
  private static final byte[] SET = {'+'};

  /** In their place, for what a merge has named and its cut had already. */
  private static final byte[] STILL_REMOVED = {'~'};

  private static final byte[] STILL_SET = {'='};

  /** As the names that a whole row's entry removes, it says that there is no such row. */
  private static final byte[] ABSENT =
      new Tags.Builder().put(REMOVED, new byte[0]).build().encoded();

  private final ChunkOutput output;
  private final RowSource sent;
  private final LiveTable live;
  private final ErasedRows erased;
  private final boolean expiring;
  private final boolean marksAbsent;
  private final boolean withRows;

  /** The remainders of partitions that have overtaken an earlier one. */
  private final Map<Integer, RowChunk> waiting = new HashMap<>();

  private final Deque<Integer> unjoined;

  BuildEdits(RowSite site, RowSource sent, LiveTable live, ErasedRows erased, boolean expiring) {
    this.sent = sent;
    this.erased = erased;
    this.expiring = expiring;
    this.live = live;
    marksAbsent = site.catalog().features().contains(Features.RELEASE_5_1);
    withRows = marksAbsent && mayNeedRows(site);
    output = new ChunkOutput(site, true);
    unjoined = new ArrayDeque<>(site.partitions());
  }

  /** Only a job by offsets keeps a build that another whole build has been merged with. */
  private static boolean mayNeedRows(RowSite site) {
    VersionHistory history = site.versions().history();
    return history
        .latest()
        .map(latest -> history.wholeBuildBehind(latest).terms().basis())
        .filter(last -> last.offsets() == null && last.at() > 0)
        .isEmpty();
  }

  /** Whether an entry gives a whole row, and no edit. */
  static boolean isWholeRow(RowChunk.Cursor entry) {
    return entry.kind() == RowChunk.Kind.EDIT;
  }

  /** Whether such an entry says that there is none. */
  static boolean isAbsent(RowChunk.Cursor entry) {
    return entry.removedLength() > 0;
  }

  static boolean isSet(Value recorded) {
    return !isUnmarked(recorded)
        && (recorded.bytes().get(0) == SET[0] || recorded.bytes().get(0) == STILL_SET[0]);
  }

  /** Whether an entry has only what a merge named without changing it. */
  static boolean onlyConfirms(EncodedRow entry) {
    Collection<Value> marks = LaterBuilds.tags(entry).values();
    return !marks.isEmpty()
        && marks.stream()
            .allMatch(mark ->
                !isUnmarked(mark)
                    && (mark.bytes().get(0) == STILL_SET[0]
                        || mark.bytes().get(0) == STILL_REMOVED[0]));
  }

  /** The names in an entry that stand for all which begin so, as a merge replaced those. */
  static List<ByteBuffer> prefixes(EncodedRow entry) {
    var prefixes = new ArrayList<ByteBuffer>();
    for (TagCursor tag = entry.tags(); tag.next(); ) {
      if (tag.valueLength() > SET.length) {
        prefixes.add(ByteBuffer.wrap(tag.name()));
      }
    }
    return prefixes;
  }

  static boolean isUnder(Collection<ByteBuffer> prefixes, ByteBuffer name) {
    return prefixes.stream()
        .anyMatch(prefix -> name.slice(0, Math.min(name.limit(), prefix.limit())).equals(prefix));
  }

  /** Whether release 0.4.1 recorded it, so that it may be set or removed. */
  static boolean isUnmarked(Value recorded) {
    return !recorded.bytes().hasRemaining();
  }

  /**
   * Takes one partition of both tables, at one position. A row that the log or a deadline may have
   * changed since the stamp is compared there instead, if a stored chain still gives the base. An
   * erased key is never recorded.
   *
   * @param named the keys in the job's files
   * @param built the rows that it gave them
   * @param doubts told of the rows in which what the job left out may or may not be an edit
   */
  void note(
      int partition,
      Keys named,
      Keys built,
      Rows base,
      Rows next,
      RollForward log,
      BiConsumer<EncodedRow, Ambiguity> doubts) {
    long time = log.time();
    // A sweep may have left no trace of what expired.
    Keys blurred = expiring ? named : new Keys();
    if (!expiring) {
      log.stretch(partition, named)
          .forEachPiece(
              piece -> piece.forEach(one -> blurred.add(EncodedRow.ofKey(one.change().key()))));
    }
    EarlierRows.Dated read = live.earlier().atStamp(partition, blurred, log);
    LongPredicate expired = deadline -> live.jobTime().hadPassed(deadline, time);
    Map<EncodedRow, RowSource.Named> lines = sent.named(partition);
    var keys = new Rows();
    Predicate<byte[]> ignored = erased.test();
    named.all().stream().filter(key -> !ignored.test(key.key())).forEach(keys::add);
    List<List<EncodedRow>> shards = keys.byShard();
    ChunkOutput.ShardEntries edits =
        (shard, entries) -> {
          for (EncodedRow key : shards.get(shard)) {
            int start = entries.length();
            LongPredicate dropped =
                deadline -> {
                  if (live.jobTime().isGuessedPast(deadline, time)) {
                    doubts.accept(key, Ambiguity.REMOVAL);
                  }
                  return expired.test(deadline);
                };
            RowSource.Named line = lines.get(key);
            UnaryOperator<Tags.Builder> stated = changed -> mark(changed, line, built.get(key));
            if (line != null && line.deletes()) {
              RowChunk.addTombstone(entries, key.key());
            } else if (line != null && !built.contains(key)) {
              addRow(entries, key, stated.apply(new Tags.Builder()).build());
            } else if (read != null && blurred.contains(key)) {
              EncodedRow old = read.rows().at(key, read.time());
              add(entries, key, stated, old, built.get(key), read.time(), dropped);
            } else {
              // A deletion counts even if the log has since made the row anew.
              EncodedRow later = built.contains(key) ? next.get(key) : null;
              add(entries, key, stated, base.at(key, time), later, time, dropped);
            }
            if (entries.length() > start ? withRows : marksAbsent && !built.contains(key)) {
              addWholeRow(entries, key, next.get(key));
            }
          }
        };
    join(partition, output.write(partition, edits));
    if (read != null || !expiring || live.jobTime().dropsNone()) {
      return;
    }
    Keys deleted = Keys.of(keys.all().stream().filter(key -> !built.contains(key)).toList());
    Rows written = log.alone(partition, deleted);
    deleted.all().stream()
        .filter(key -> isOnlyWritten(base.at(key, time), written.get(key), expired))
        .forEach(key -> doubts.accept(key, Ambiguity.DELETION));
    if (live.jobTime().isOpen(time)) {
      // Nothing shows any more which tags have expired since the job read the rows.
      keys.all().forEach(key -> doubts.accept(key, Ambiguity.REMOVAL));
    }
  }

  /** Whatever a merge's line names is an edit, even if the cut agrees. */
  private static Tags.Builder mark(
      Tags.Builder marks, RowSource.@Nullable Named line, @Nullable EncodedRow built) {
    if (line != null) {
      var differing = LaterBuilds.tags(EncodedRow.of(line.tags().key(), marks.build())).keySet();
      Map<ByteBuffer, Value> given = LaterBuilds.tags(built);
      for (TagCursor tag = line.tags().tags(); tag.next(); ) {
        Value value = given.get(ByteBuffer.wrap(tag.name()));
        boolean differs = differing.contains(ByteBuffer.wrap(tag.name()));
        byte[] mark =
            value == null ? (differs ? REMOVED : STILL_REMOVED) : (differs ? SET : STILL_SET);
        marks.put(
            tag.name(),
            tag.valueLength() == 0 ? mark : new byte[] {mark[0], UploadBlock.PREFIX},
            value == null ? Deadlines.NEVER : value.deadline());
      }
    }
    return marks;
  }

  private static void addRow(Encoder entries, EncodedRow key, Tags names) {
    EncodedRow edit = EncodedRow.of(key.key(), names);
    RowChunk.addRow(entries, edit.array(), edit.offset(), edit.length());
  }

  private static void addWholeRow(Encoder entries, EncodedRow key, @Nullable EncodedRow row) {
    EncodedRow given = row == null ? EncodedRow.ofKey(key.key()) : row;
    RowChunk.addEdit(
        entries,
        Arrays.copyOfRange(given.array(), given.offset(), given.offset() + given.length()),
        row == null ? ABSENT : new byte[0]);
  }

  /** Whether all that the job could not have dropped as expired came with these changes. */
  private static boolean isOnlyWritten(
      @Nullable EncodedRow row, @Nullable EncodedRow written, LongPredicate expired) {
    Map<ByteBuffer, Value> lasting = LaterBuilds.tags(row);
    boolean bare = lasting.isEmpty();
    lasting.values().removeIf(tag -> expired.test(tag.deadline()));
    return row != null
        && written != null
        && (bare || !lasting.isEmpty())
        && LaterBuilds.tags(written).keySet().containsAll(lasting.keySet());
  }

  /** Compares two rows of one time. Leaving out what had expired for the job is no edit. */
  private void add(
      Encoder entries,
      EncodedRow key,
      UnaryOperator<Tags.Builder> stated,
      @Nullable EncodedRow old,
      @Nullable EncodedRow later,
      long time,
      LongPredicate expired) {
    TagCursor before = old == null ? Tags.EMPTY.cursor() : old.tags();
    TagCursor after = later == null ? Tags.EMPTY.cursor() : later.tags();
    var changed = new Tags.Builder();
    for (boolean moreOld = before.next(), moreNew = after.next(); moreOld || moreNew; ) {
      int order = moreOld && moreNew ? before.compareName(after) : moreOld ? -1 : 1;
      if (order < 0 && !expired.test(before.deadline())) {
        changed.put(before.name(), REMOVED);
      } else if (order == 0 ? !before.sameValue(after) : order > 0 && after.deadline() > time) {
        changed.put(after.name(), SET, after.deadline());
      }
      moreOld = order <= 0 ? before.next() : moreOld;
      moreNew = order >= 0 ? after.next() : moreNew;
    }
    Tags names = stated.apply(changed).build();
    boolean any = !names.equals(Tags.EMPTY);
    if (later == null || later.at(time) == null) {
      if (old != null && (any || old.tagsLength() == 0)) {
        RowChunk.addTombstone(entries, key.key());
      }
    } else if (any || old == null) {
      addRow(entries, key, names);
    }
  }

  private synchronized void join(int partition, RowChunk rest) {
    waiting.put(partition, rest);
    while (waiting.containsKey(unjoined.peekFirst())) {
      output.join(Objects.requireNonNull(waiting.remove(unjoined.removeFirst())));
    }
  }

  /** The caller closes it. */
  public ChunkOutput output() {
    return output;
  }
}
