package io.tidemark.publish.roll;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Groups;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Spill;
import io.tidemark.publish.work.Weight;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings tables to one position, each by the changes that it lacks, in their place in the log's
 * order ({@link CrossedChanges}). The stretch of log is sorted into partitions on disk first, so
 * its length does not count against memory.
 */
public final class RollForward implements Closeable {
  /** So much of a partition's log is decoded at once, for those who need it in order. */
  private static final int PIECE_BYTES = 2 << 20;

  /** What decoded changes take of the heap, for each byte. */
  private static final int DECODED = 5;

  private final RowSite site;
  private final LogRecords records;
  private final Spill spill;
  private final Doubts doubts;
  private final long after;
  private final Horizons horizons;
  private final @Nullable VoidChanges leftOut;
  private long through;
  private boolean torn;
  private long time;

  /** Starts with none of the log, at a position. */
  public RollForward(RowSite site, long after) throws IOException {
    this.site = site;
    this.after = after;
    through = after;
    doubts = new Doubts(site.sources());
    records = new LogRecords();
    horizons = new Horizons();
    leftOut = null;
    spill = new Spill(site.scratch());
  }

  private RollForward(RollForward whole, VoidChanges leftOut) {
    this.leftOut = leftOut;
    site = whole.site;
    records = whole.records;
    spill = whole.spill;
    doubts = whole.doubts;
    after = whole.after;
    horizons = whole.horizons;
    through = whole.through;
    time = whole.time;
  }

  /** The same stretch as if some changes had never been made. Do not extend or close it. */
  public RollForward without(VoidChanges changes) {
    return changes.isEmpty() ? this : new RollForward(this, changes);
  }

  /** Spills the log on through the position to roll to, unless it has got that far. */
  public void extend(long position, Job job) {
    long from = through;
    if (position > from) {
      torn = true;
      var range = new Log.Range(from, position, _ -> true);
      site.log()
          .read(
              site.workers(),
              job,
              range,
              records::sort,
              sorted -> job.spill(bytesOf(sorted), () -> append(sorted)));
      through = position;
      torn = false;
    }
    // An origin that began with an empty disk never held what the others had dropped.
    time = through > site.catalog().logAfter() ? site.log().timeAt(through) : 0;
  }

  /** The time of its last position, as {@link Log#timeAt} gives it. */
  public long time() {
    return time;
  }

  public Horizons horizons() {
    return horizons;
  }

  public long after() {
    return after;
  }

  /** Whether it can be extended to roll a table from the one position to exactly the other. */
  public boolean suits(long from, long to) {
    return !torn && after <= from && through <= to;
  }

  /** What its changes add to the weight of a table that is rolled. */
  public Weight weight() {
    long most =
        Math.max(DECODED * PIECE_BYTES, KeyRuns.GATHERED_BYTES + DECODED * KeyRuns.LIST_BYTES);
    long all = DECODED * spill.rawBytes() * Groups.COUNT / site.groups().size();
    return new Weight(Math.min(all, most * Partitions.COUNT), 0);
  }

  private static long bytesOf(LogRecords.Sorted sorted) {
    return sorted.slices().stream().mapToLong(slice -> slice.length).sum();
  }

  private void append(LogRecords.Sorted sorted) {
    sorted.sweeps().forEach(horizons::add);
    try {
      for (byte[] slice : sorted.slices()) {
        spill.append(slice);
      }
      spill.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Rolls one partition of some tables forward. Safe on any thread.
   *
   * @return the changes that went amiss in the first of them
   */
  public Misfits apply(int partition, List<Rows> tables, List<Stamp> stamps) {
    var misfits = new Misfits();
    // The bases are read by the new version's scope, or whole.
    Shortfall.Stretch stretch = stretch(partition, tables.getLast().scope());
    List<Shortfall> shortfalls =
        IntStream.range(0, tables.size())
            .mapToObj(i -> new Shortfall(stretch, stamps.get(i), doubts, tables.get(i)))
            .toList();
    stretch.forEachRun(
        new long[0],
        piece -> {
          for (int i = 0; i < tables.size(); i++) {
            tables.get(i).apply(shortfalls.get(i).in(piece), i == 0 ? misfits::see : (_, _) -> {});
          }
        });
    for (int i = 0; i < tables.size(); i++) {
      horizons.apply(partition, tables.get(i), stamps.get(i).at(), through);
    }
    misfits.reordered(shortfalls.getFirst().reordered());
    return misfits;
  }

  /** What its changes make of some keys that had no rows. */
  public Rows alone(int partition, Keys keys) {
    var rows = new Rows(keys);
    apply(partition, List.of(rows), List.of(Stamp.at(0)));
    return rows;
  }

  /** A partition's changes to some keys, or with null to all. */
  public Shortfall.Stretch stretch(int partition, @Nullable Keys keys) {
    if (!site.log().covers(keys)) {
      throw new IllegalStateException("the log was read for other keys than these");
    }
    return keys != null && keys.isEmpty() ? (_, _) -> {} : new Pieces(partition, keys);
  }

  /** Is decoded only once if it fits in one piece, as most do. One thread. */
  private final class Pieces implements Shortfall.Stretch {
    private final int partition;
    private final @Nullable Keys keys;
    private @Nullable List<Logged> all;

    Pieces(int partition, @Nullable Keys keys) {
      this.partition = partition;
      this.keys = keys;
    }

    @Override
    public void forEachPiece(@Nullable KeyFilter needed, Consumer<List<Logged>> reader) {
      if (all != null) {
        reader.accept(all);
        return;
      }
      LongPredicate wanted = hash -> mayKnow(hash) && (needed == null || needed.mayContain(hash));
      var piece = new ArrayList<Logged>();
      var bytes = new long[2];
      LogRecords.Cursor record = records.cursor();
      spill.read(
          partition,
          segment -> {
            if (bytes[0] - bytes[1] >= PIECE_BYTES) {
              reader.accept(exact(piece));
              piece.clear();
              bytes[1] = bytes[0];
            }
            for (record.open(segment); record.next(); ) {
              if (wanted.test(record.keyHash())) {
                piece.add(record.decode());
                bytes[0] += record.length;
              }
            }
          });
      reader.accept(exact(piece));
      all = bytes[1] == 0 && needed == null ? piece : null;
    }

    @Override
    public void forEachRun(long[] fences, Consumer<List<Logged>> reader) {
      if (all != null) {
        reader.accept(all);
        return;
      }
      var runs = new KeyRuns(records, this::mayKnow, fences, run -> reader.accept(exact(run)));
      spill.read(partition, runs::add);
      runs.flush();
    }

    private boolean mayKnow(long hash) {
      return keys == null || keys.mayContain(hash);
    }

    private List<Logged> exact(List<Logged> piece) {
      VoidChanges voids = leftOut;
      if (voids != null) {
        piece.removeIf(logged -> voids.has(logged.position()));
      }
      Keys scope = keys;
      if (scope != null) {
        piece.removeIf(logged -> !scope.contains(EncodedRow.ofKey(logged.change().key())));
      }
      return piece;
    }
  }

  /** Adds the keys of some of a partition's changes. */
  public void addKeys(int partition, Predicate<Logged> wanted, Keys keys) {
    addKeys(stretch(partition, null), wanted, keys);
  }

  /** The same among the changes that a sifted log has let through. */
  public void addSiftedKeys(int partition, Predicate<Logged> wanted, Keys keys) {
    addKeys(new Pieces(partition, null), wanted, keys);
  }

  private static void addKeys(Shortfall.Stretch changes, Predicate<Logged> wanted, Keys keys) {
    changes.forEachPiece(piece ->
        piece.stream()
            .filter(wanted)
            .forEach(logged -> keys.add(EncodedRow.ofKey(logged.change().key()))));
  }

  @Override
  public void close() throws IOException {
    spill.close();
  }
}
