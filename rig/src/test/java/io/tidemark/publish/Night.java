package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Spill;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Churn;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Five minutes of the rig's workload, a build cut in the third, and the live table at the end. */
final class Night implements Log, LiveRows {
  /** How the changes arrive, and so how a build is stamped. */
  enum Feed {
    /** Without sources, stamped with a position. */
    POSITIONS,
    /** Through 16 partitions, each key in one of them. */
    KEYED,
    /** Through 16 partitions, each change in any of them. */
    SCATTERED
  }

  private static final int BATCH = 40;
  private static final int SOURCES = 16;

  private final Workload workload;
  private final Feed feed;
  private final long head;
  private final List<Batch> batches = new ArrayList<>();

  /** For each axis, the position through which the build holds its changes. */
  private final Map<String, Long> cuts = new TreeMap<>();

  private final Rows live;

  /** Each source has a cut of its own. With an odd seed the build holds nothing of one of them. */
  Night(Workload workload, Feed feed, int minute) {
    this.workload = workload;
    this.feed = feed;
    head = 5L * minute;
    var random = new SplittableRandom(workload.seed());
    for (int i = 0; i < (feed == Feed.POSITIONS ? 1 : SOURCES); i++) {
      boolean missing = i == 1 && workload.seed() % 2 == 1;
      cuts.put(source(i), missing ? 0 : 2L * minute + random.nextInt(minute));
    }
    var offsets = new HashMap<String, Long>();
    for (long after = 0; after < head; after += BATCH) {
      var writes = new ArrayList<Write>();
      for (long n = after; n < after + BATCH; n++) {
        Change change = Changes.of(workload, n);
        int spread = feed == Feed.KEYED ? Arrays.hashCode(change.key()) : random.nextInt();
        String source = source(Math.floorMod(spread, SOURCES));
        long offset = offsets.merge(source, 1L, Long::sum) - 1;
        writes.add(
            new Write(List.of(change), source, source.isEmpty() ? List.of() : List.of(offset)));
      }
      batches.add(Batch.of(after, 0, 0, writes));
    }
    live = table(_ -> true);
  }

  private String source(int number) {
    return feed == Feed.POSITIONS ? Stamp.POSITIONS : "tags-" + number;
  }

  long head() {
    return head;
  }

  /** The build's stamp, moved by so many positions on each axis that it holds any of. */
  Stamp stamp(ToIntFunction<String> shift) {
    var ends = new TreeMap<String, Long>();
    cuts.keySet().forEach(axis -> ends.put(axis, Stamp.NOTHING));
    forEach(
        0,
        head,
        change -> {
          long cut = cuts.get(change.source());
          if (change.position() <= cut + (cut > 0 ? shift.applyAsInt(change.source()) : 0)) {
            ends.put(change.source(), change.offset());
          }
        });
    return feed == Feed.POSITIONS ? Stamp.at(ends.get(Stamp.POSITIONS)) : new Stamp(0, ends);
  }

  void build(Churn churn, Spill spill) throws IOException {
    Rows table = table(change -> change.position() <= cuts.get(change.source()));
    var block = new UploadBlock();
    for (int number = 0; number < workload.keys(); number++) {
      String key = workload.key(number);
      EncodedRow row = table.get(EncodedRow.ofKey(key.getBytes(UTF_8)));
      if (row != null) {
        Map<String, String> tags = tags(row).toMap();
        workload.rebuild(number, tags, churn);
        Encoder encoded = new Encoder().string(key).raw(Tags.of(tags).encoded());
        block.add(0, number, encoded.array(), encoded.length());
      }
      if (block.isFull() || number == workload.endKey()) {
        for (byte[] slice : block.pack()) {
          spill.append(slice);
        }
      }
    }
  }

  private Rows table(Predicate<Logged> held) {
    var table = new Rows();
    for (int key = 0; key < workload.rows(); key++) {
      table.apply(List.of(Change.put(workload.key(key), workload.initialRow(key))));
    }
    var changes = new ArrayList<Logged>();
    forEach(0, head, changes::add);
    table.apply(changes.stream().filter(held).map(Logged::change).toList());
    return table;
  }

  private static Tags tags(EncodedRow row) {
    return Tags.fromEncoded(
        Arrays.copyOfRange(row.array(), row.tagsOffset(), row.offset() + row.length()));
  }

  @Override
  public long timeAt(long position) {
    return Log.readTime(this, position);
  }

  @Override
  public long after() {
    return 0;
  }

  @Override
  public Iterator<Batch> batches(long after, long through) {
    return batches.listIterator((int) (after / BATCH));
  }

  @Override
  public State read(
      Set<EncodedRow> keys, BiPredicate<EncodedRow, TagCursor> wanted, long atLeast, Job job) {
    var rows = new HashMap<EncodedRow, Tags>();
    keys.stream().map(live::get).filter(Objects::nonNull).forEach(row -> rows.put(row, tags(row)));
    return new State(head, rows);
  }
}
