package io.tidemark.publish.past;

import static java.util.stream.Collectors.toCollection;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Past;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The changes and versions that have touched one key since a time, or since its last erasure. */
public final class KeyHistory {
  private static final long MOST_BYTES = 16 << 20;

  /** So much of the log is gathered, with its objects, so that few changes need spelling out. */
  private static final long WAITING_BYTES = 8 << 20;

  private static final int OBJECT_BYTES = 150;

  /**
   * A change, or with none a version that went live.
   *
   * @param before the tags that differ, as they were; null if there was no row
   * @param after the same as they became
   */
  public record Entry(
      long time,
      long position,
      long version,
      @Nullable Logged change,
      @Nullable Tags before,
      @Nullable Tags after) {
    private Entry dated(Times times) {
      return change == null
          ? this
          : new Entry(times.savedAt(position), position, version, change, before, after);
    }

    private long bytes() {
      return (change == null ? 0L : change.change().size()) + length(before) + length(after);
    }

    private static int length(@Nullable Tags tags) {
      return tags == null ? 0 : tags.encoded().length;
    }
  }

  private final EncodedRow key;
  private final byte @Nullable [] tag;
  private final int limit;
  private ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long bytes;
  private long leftOut;
  private final List<Logged> waiting = new ArrayList<>();
  private long waitingBytes;
  private Rows rows = new Rows();

  /** It keeps the latest {@code limit} entries, and with a {@code tag} only those about it. */
  public KeyHistory(byte[] key, byte @Nullable [] tag, int limit) {
    this.key = EncodedRow.ofKey(key);
    this.tag = tag;
    this.limit = limit;
  }

  /** Reads from a time on, or with null all that is kept. */
  public void read(@Nullable Long since, Times times, BuildSite whole, Job job) throws IOException {
    long position = since == null ? times.eras().getFirst().position() : times.before(since);
    int first = since == null ? 0 : times.eraAt(since - 1);
    List<Past.Era> eras = times.eras();
    BuildSite site = times.sifted(whole, key, eras.stream().skip(first).map(Past.Era::chain), job);
    position = Math.clamp(position, eras.get(first).position(), times.end(first));
    rows = read(key, eras.get(first).chain(), position, site, job);
    Past.Era oldest = eras.getFirst();
    boolean wasPublished =
        oldest.version() == 1
            && whole
                .versions()
                .history()
                .get(1)
                .filter(known -> known.publishedMillis() == oldest.sinceMillis())
                .isPresent();
    if (wasPublished && (since == null || since <= times.earliest())) {
      noteVersion(oldest, new Rows());
    }
    for (int index = first; index < eras.size(); index++) {
      Past.Era era = eras.get(index);
      if (index > first && era.version() != eras.get(index - 1).version()) {
        Rows before = rows;
        rows = read(key, era.chain(), era.position(), site, job);
        noteVersion(era, before);
      }
      forEachChange(
          key, position, times.end(index), site, job, logged -> take(logged, era.version(), job));
      applyWaiting(era.version(), job);
      position = times.end(index);
    }
    entries =
        entries.stream().map(entry -> entry.dated(times)).collect(toCollection(ArrayDeque::new));
  }

  /** Oldest first. */
  public List<Entry> entries() {
    return List.copyOf(entries);
  }

  /** How many earlier ones there were. */
  public long leftOut() {
    return leftOut;
  }

  private void noteVersion(Past.Era era, Rows earlier) {
    long time = era.unixMillis() / 1000;
    Tags before = tags(earlier, key, time);
    Tags after = tags(rows, key, time);
    if (!Objects.equals(before, after)) {
      add(
          new Entry(
              time,
              era.position(),
              era.version(),
              null,
              unlike(before, after, tag),
              unlike(after, before, tag)));
    }
  }

  private void take(Logged logged, long version, Job job) {
    waiting.add(logged);
    waitingBytes += logged.change().size() + OBJECT_BYTES;
    if (waitingBytes > WAITING_BYTES) {
      applyWaiting(version, job);
    }
  }

  /** Comparing the row before and after is the costly part, so only possible entries get it. */
  private void applyWaiting(long version, Job job) {
    int skipped = tag == null ? Math.max(0, waiting.size() - limit) : 0;
    if (skipped > 0) {
      List<Change> changes = waiting.subList(0, skipped).stream().map(Logged::change).toList();
      rows.apply(changes);
      leftOut += entries.size();
      entries.clear();
      bytes = 0;
      changes.forEach(change -> leftOut = change.op() == Change.Op.ERASE ? 1 : leftOut + 1);
    }
    for (Logged logged : waiting.subList(skipped, waiting.size())) {
      job.check();
      apply(logged, version);
    }
    waiting.clear();
    waitingBytes = 0;
  }

  private void apply(Logged logged, long version) {
    Change change = logged.change();
    Tags before = tags(rows, key, change.time());
    rows.apply(List.of(change));
    Tags after = tags(rows, key, change.time());
    if (change.op() == Change.Op.ERASE) {
      entries.clear();
      bytes = 0;
      leftOut = 0;
      before = null;
    }
    add(
        new Entry(
            change.time(),
            logged.position(),
            version,
            logged,
            unlike(before, after, tag),
            unlike(after, before, tag)));
  }

  private void add(Entry entry) {
    Change change = entry.change == null ? null : entry.change.change();
    if (tag == null
        || hasTag(entry.before)
        || hasTag(entry.after)
        || (change != null && (hasTag(change.tags()) || change.op().isListed()))) {
      entries.add(entry);
      bytes += entry.bytes();
    }
    while (entries.size() > limit || (bytes > MOST_BYTES && entries.size() > 1)) {
      bytes -= entries.remove().bytes();
      leftOut++;
    }
  }

  private boolean hasTag(@Nullable Tags tags) {
    for (TagCursor each = orEmpty(tags).cursor(); each.next(); ) {
      if (Arrays.equals(each.name(), tag)) {
        return true;
      }
    }
    return false;
  }

  private static Tags orEmpty(@Nullable Tags tags) {
    return tags == null ? Tags.EMPTY : tags;
  }

  /** The tags of a row that the other lacks just so: all, or only this one. */
  static @Nullable Tags unlike(@Nullable Tags own, @Nullable Tags other, byte @Nullable [] tag) {
    if (own == null) {
      return null;
    }
    var out = new Encoder();
    TagCursor theirs = orEmpty(other).cursor();
    boolean more = theirs.next();
    for (TagCursor each = own.cursor(); each.next(); ) {
      while (more && theirs.compareName(each) < 0) {
        more = theirs.next();
      }
      boolean same = more && theirs.compareName(each) == 0 && theirs.sameValue(each);
      if (!same && (tag == null || each.compareName(tag, 0, tag.length) == 0)) {
        each.copyTo(out);
      }
    }
    return Tags.fromEncoded(out.toBytes());
  }

  static Rows read(EncodedRow key, VersionChain chain, long position, BuildSite site, Job job)
      throws IOException {
    try (var stored = new StoredChain(site, chain, Chunks.Fetch.TABLE, job)) {
      stored.rollTo(position, job);
      return stored.read(Partitions.of(key.hash()), Keys.of(List.of(key)));
    }
  }

  /** The key's tags as they read at a time; null if it has no row. */
  static @Nullable Tags tags(Rows rows, EncodedRow key, long time) {
    EncodedRow row = rows.at(key, time);
    return row == null
        ? null
        : Tags.fromEncoded(
            Arrays.copyOfRange(row.array(), row.tagsOffset(), row.offset() + row.length()));
  }

  static void forEachChange(
      EncodedRow key, long after, long through, BuildSite site, Job job, Consumer<Logged> visitor) {
    site.log()
        .<List<Logged>>read(
            site.workers(),
            job,
            new Log.Range(after, through, hash -> hash == key.hash()),
            Log.Entries::toList,
            some ->
                some.stream()
                    .filter(
                        each -> !each.isSweep() && Arrays.equals(each.change().key(), key.key()))
                    .forEach(visitor));
  }
}
