package io.tidemark.publish.merge;

import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.merge.Descent.Kept;
import io.tidemark.publish.merge.EarlierRows.Dated;
import io.tidemark.publish.merge.LaterBuilds.Value;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides about the rows that {@link LaterBuilds} leaves with no tags. Such a row is absent if its
 * last tag expired and empty if that was removed, which only the order of events shows. So the
 * edits are replayed as writes at their cuts, among the changes that the job lacks.
 *
 * <p>A record of release 0.4.1 names a tag, but does not say if it was set or removed. The version
 * that it made shows a tag that was set, unless that had expired by then. For any other, every
 * reading is replayed. Safe on any thread.
 */
final class BareRows implements Closeable {
  /**
   * One build's record of one row.
   *
   * @param recorded null for a deletion
   * @param names the tags whose edits are kept
   */
  record Entry(
      Kept build, long cutTime, @Nullable Map<ByteBuffer, Value> recorded, Set<ByteBuffer> names) {
    private boolean isUnmarked() {
      return recorded != null && recorded.values().stream().anyMatch(BuildEdits::isUnmarked);
    }
  }

  /** The readings of a row's unmarked edits: each can have any of these deadlines. */
  private record Fates(long[] deadlines, int edits) {
    private static final int MOST_READINGS = 1024;

    boolean areTooMany() {
      return Math.pow(deadlines.length, edits) > MOST_READINGS;
    }

    int readings() {
      return (int) Math.pow(deadlines.length, edits);
    }

    /** Gives the edits' deadlines in turn. In reading 0, all are removals. */
    LongSupplier of(int reading) {
      return LongStream.iterate(reading, rest -> rest / deadlines.length)
              .map(rest -> deadlines[(int) (rest % deadlines.length)])
              .iterator()
          ::nextLong;
    }
  }

  /** The deadline that stands for a removal. */
  private static final long REMOVED = 0;

  private final Stamp stamp;
  private final boolean expiring;
  private final PastVersions versions;

  BareRows(RowSite site, Stamp stamp, Job job) {
    this.stamp = stamp;
    expiring = site.sources().hasDeadlines();
    versions = new PastVersions(site, job);
  }

  /**
   * Makes each of these rows of the next version empty or absent.
   *
   * @param built the rows as the job gave them
   * @return one that could be either, and is left absent; null if there is none
   */
  @Nullable EncodedRow settle(
      int partition,
      Map<EncodedRow, List<Entry>> bare,
      Keys built,
      Rows next,
      Rows base,
      RollForward log) {
    long time = log.time();
    Keys keys = Keys.of(bare.keySet());
    var lacked = new HashMap<EncodedRow, List<Logged>>();
    var logged = new Keys();
    bare.keySet().forEach(key -> lacked.put(key, new ArrayList<>()));
    log.stretch(partition, keys)
        .forEachPiece(piece -> {
          for (Logged one : piece) {
            EncodedRow key = EncodedRow.ofKey(one.change().key());
            logged.add(key);
            if (stamp.lacks(one)) {
              Objects.requireNonNull(lacked.get(key)).add(one);
            }
          }
        });
    var read = new HashMap<Long, Dated>();
    Function<Entry, Dated> shown =
        entry ->
            read.computeIfAbsent(
                entry.build.version(),
                number -> versions.read(number, partition, keys).orElse(new Dated(base, time)));
    EncodedRow doubted = null;
    for (var each : bare.entrySet()) {
      EncodedRow key = each.getKey();
      List<Logged> changes = Objects.requireNonNull(lacked.get(key));
      Fates fates = fates(each.getValue(), changes, time);
      List<Boolean> exists =
          IntStream.range(0, fates.areTooMany() ? 1 : fates.readings())
              .mapToObj(reading -> {
                var rows = new Rows(keys);
                rows.set(key, built.get(key));
                rows.apply(history(key, each.getValue(), changes, shown, fates.of(reading)));
                return rows.at(key, time) != null;
              })
              .distinct()
              .limit(2)
              .toList();
      // An edit alone can have left the live row empty only by a removal.
      boolean alone = !logged.contains(key) && isAlone(each.getValue(), log);
      EncodedRow live = base.at(key, time);
      boolean removed = alone && live != null && LaterBuilds.tags(live).isEmpty();
      boolean known = (exists.size() == 1 && !fates.areTooMany()) || removed;
      doubted = known ? doubted : key;
      boolean empty = known && exists.getFirst();
      next.set(key, empty ? EncodedRow.ofKey(key.key()) : null);
    }
    return doubted;
  }

  /** Whether one build edited the row, and the log shows all that has happened since its cut. */
  private static boolean isAlone(List<Entry> entries, RollForward log) {
    return entries.size() == 1 && entries.getFirst().build.cut() >= log.after();
  }

  /** A tag can have been removed, or have expired by now or before any later removal. */
  private Fates fates(List<Entry> entries, List<Logged> changes, long time) {
    LongStream removals =
        LongStream.concat(
            entries.stream().skip(1).mapToLong(Entry::cutTime),
            changes.stream()
                .map(Logged::change)
                .filter(change -> change.op() == Change.Op.REMOVE_TAGS)
                .mapToLong(Change::time));
    return new Fates(
        LongStream.concat(LongStream.of(REMOVED, time), removals).distinct().toArray(),
        entries.stream()
            .filter(entry -> expiring && entry.isUnmarked())
            .mapToInt(entry -> entry.names.size())
            .sum());
  }

  private List<Change> history(
      EncodedRow key,
      List<Entry> entries,
      List<Logged> changes,
      Function<Entry, Dated> shown,
      LongSupplier assumed) {
    var all = new ArrayList<>(changes);
    for (Entry entry : entries) {
      Dated version = expiring && entry.isUnmarked() ? shown.apply(entry) : null;
      long cut = entry.build.cut();
      for (Change write : writes(key, entry, version, assumed)) {
        all.add(new Logged(cut, "", cut, false, write.at(entry.cutTime)));
      }
    }
    all.sort(Comparator.comparingLong(Logged::position));
    return all.stream().map(Logged::change).toList();
  }

  /**
   * An entry as changes, with the tags' deadlines but not their values.
   *
   * @param version rows from after its build; null if the record says enough
   * @param assumed gives the deadline of each tag that those lack, if it had passed by their time
   */
  private static List<Change> writes(
      EncodedRow key, Entry entry, @Nullable Dated version, LongSupplier assumed) {
    if (entry.recorded == null) {
      return List.of(Change.delete(key.key()));
    }
    Map<ByteBuffer, Value> kept =
        LaterBuilds.tags(version == null ? null : version.rows().get(key));
    var set = new Tags.Builder();
    var removed = new ArrayList<byte[]>();
    for (ByteBuffer name : entry.names) {
      Value tag = entry.recorded.get(name);
      long deadline = tag != null && BuildEdits.isSet(tag) ? tag.deadline() : REMOVED;
      if (version != null) {
        Value seen = kept.get(name);
        deadline = seen != null ? seen.deadline() : Math.min(assumed.getAsLong(), version.time());
        deadline = deadline > entry.cutTime ? deadline : REMOVED;
      }
      if (deadline == REMOVED) {
        removed.add(Counters.bytes(name));
      } else {
        set.put(Counters.bytes(name), new byte[] {'0'}, deadline);
      }
    }
    var changes = new ArrayList<Change>();
    if (entry.names.isEmpty() || removed.size() < entry.names.size()) {
      changes.add(Change.setTags(key.key(), set.build()));
    }
    if (!removed.isEmpty()) {
      changes.add(Change.removeTags(key.key(), removed));
    }
    return changes;
  }

  @Override
  public void close() throws IOException {
    versions.close();
  }
}
