package io.tidemark.publish.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Groups;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.row.RowChecker;
import io.tidemark.formats.BytesJson;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.BuildTotals;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.RowSource;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Spill;
import io.tidemark.publish.work.Weight;
import io.tidemark.publish.work.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A build as its {@link UploadBlock}s were spilled, with each print replaced by its row. */
public final class UploadedRows implements RowSource, BuiltRows {
  private record Place(int file, long line) {}

  private final Groups groups;
  private final List<String> files;
  private final KnownRows known;

  /** About how many are in its groups. */
  private final long sentRows;

  private final boolean changedOnly;
  private final boolean byDigest;
  private final List<RowChecker.Order> orders;
  private @Nullable KeyFilter allNamed;
  private final AtomicReferenceArray<BuildTotals> totals =
      new AtomicReferenceArray<>(Partitions.COUNT);

  /** For a small upload without prints or ids of names. */
  public UploadedRows(Spill spill, List<String> files) {
    this(new KnownRows(List.of(new Received(spill)), null), Groups.ALL, files, 0, false, false);
  }

  /**
   * @param files how each file's places begin, such as "part-3.csv line"
   * @param changedOnly whether it knows only the keys that it names
   * @param byDigest whether a row counts as for {@link UploadBlock#excess}, or is spelled out and
   *     hashed
   */
  UploadedRows(
      KnownRows known,
      Groups groups,
      List<String> files,
      long sentRows,
      boolean changedOnly,
      boolean byDigest) {
    this.byDigest = byDigest;
    this.groups = groups;
    orders = known.received().stream().map(Received::order).toList();
    this.files = files;
    this.known = known;
    this.sentRows = sentRows;
    this.changedOnly = changedOnly;
  }

  @Override
  public Weight weight() {
    Baseline baseline = known.baseline();
    Weight sent = sent();
    return baseline == null ? sent : sent.plus(baseline.weight());
  }

  @Override
  public Weight weightBeside(Weight base) {
    Baseline baseline = known.baseline();
    if (!changedOnly && (baseline == null || !baseline.isWhole())) {
      return weight().plus(base);
    }
    Weight sent = sent();
    long rowBytes = Math.max(1, base.bytes() / Math.max(1, base.rows()));
    long rows =
        changedOnly
            ? sent.rows()
            : Math.min(sent.rows(), sent.bytes() / rowBytes)
                + Math.max(0, base.rows() - sent.rows());
    return new Weight(2 * (sent.bytes() + rows * rowBytes), 2 * rows);
  }

  /** That of the whole upload, going by its groups. */
  private Weight sent() {
    long bytes =
        known.received().stream()
            .map(Received::spill)
            .mapToLong(spill -> spill.rawBytes() + spill.earlierRawBytes())
            .sum();
    return new Weight(bytes, sentRows).ofAll(groups);
  }

  @Override
  public synchronized LongPredicate mayKnow() {
    if (changedOnly && allNamed == null) {
      name(_ -> {});
    }
    return changedOnly ? Objects.requireNonNull(allNamed).predicate() : _ -> true;
  }

  /** Gives the hashes of each partition's keys, and some more, as {@link #mayKnow} passes them. */
  public synchronized void name(Consumer<long[]> results) {
    var named = new KeyFilter(sentRows);
    for (int partition : Partitions.in(groups)) {
      LongStream.Builder found = LongStream.builder();
      known.earlier(partition).values().forEach(sent -> found.add(sent.row().hash()));
      forEach(
          partition,
          record -> {
            if (record.kind() != UploadBlock.Kind.PRINT) {
              found.add(record.row().hash());
            }
          });
      long[] hashes = found.build().toArray();
      Arrays.stream(hashes).forEach(named::add);
      results.accept(hashes);
    }
    allNamed = named;
  }

  @Override
  public void look(
      Collection<EncodedRow> keys, int sampled, Workers workers, Job job, Consumer<Seen> results) {
    new UploadLook().run(this, keys, sampled, workers, job, results);
  }

  public Rows read(int partition) {
    return read(partition, null);
  }

  /** Checks each row, as the uploader is not trusted to have done so. */
  @Override
  public Rows read(int partition, @Nullable Keys keys) {
    var reading = new Reading(partition, keys);
    for (int uploader = 0; uploader < orders.size(); uploader++) {
      var checker = new RowChecker(orders.get(uploader));
      forEach(known.received().get(uploader), partition, record -> reading.take(record, checker));
    }
    var sums = new GroupDigests.Sums().add(partition * Partitions.SHARDS, reading.sum);
    totals.set(partition, new BuildTotals(reading.count, 0, sums.digests()));
    return reading.finish();
  }

  @Override
  public Map<EncodedRow, Named> named(int partition) {
    var named = new HashMap<EncodedRow, Named>();
    forEach(
        partition,
        record -> {
          if (record.kind() == UploadBlock.Kind.NAMED) {
            named.put(record.row(), new Named(record.row(), record.deletes()));
          }
        });
    return named;
  }

  /** One pass over a partition. A row that equals the baseline's costs it only a bit. */
  private final class Reading {
    private final int partition;
    private final @Nullable FingerprintedRows baseline;
    private final @Nullable Keys scope;
    private final Rows rows;

    /** The keys of {@link #rows} and of deletions, where something needs them. */
    private final Keys named = new Keys();

    /** A merge gives no row for a key that it names only if that is to be absent. */
    private final List<EncodedRow> mentioned = new ArrayList<>();

    private final BitSet unchanged = new BitSet();
    private @Nullable Map<Long, KnownRows.Known> earlier;
    private long count;
    private Digest sum = Digest.ZERO;

    Reading(int partition, @Nullable Keys wanted) {
      this.partition = partition;
      baseline = known.printed(partition);
      scope = changedOnly ? named : baseline == null ? null : wanted;
      rows = new Rows(scope);
    }

    void take(UploadRecords record, RowChecker checker) {
      count += record.kind() == UploadBlock.Kind.NAMED ? 0 : 1;
      switch (record.kind()) {
        case ROW -> {
          EncodedRow row = record.row();
          sum = sum.plus(byDigest ? checker.check(row.held()) : record.hash());
          takeRow(row, baseline == null ? Digest.ZERO : record.hash());
        }
        case PRINT -> sum = sum.plus(takePrint(record.print()));
        case DELETION -> {
          Decoder.require(changedOnly, "a whole table deletes no row");
          sum = sum.plus(record.hash());
          name(record.row());
        }
        case NAMED -> {
          Decoder.require(changedOnly, "a whole table is no merge");
          Decoder.require(Partitions.of(record.row().hash()) == partition, "a row is out of place");
          sum = sum.plus(record.hash());
          mentioned.add(record.row());
        }
      }
    }

    /** The hash serves only to find it in the baseline. */
    private void takeRow(EncodedRow row, Digest hash) {
      int same = baseline == null ? -1 : baseline.find(Fingerprints.of(hash));
      if (baseline != null && same >= 0 && !rows.knows(row) && baseline.hash(same).equals(hash)) {
        takeUnchanged(baseline, same);
      } else {
        name(row);
        rows.add(row);
      }
    }

    private void name(EncodedRow key) {
      Decoder.require(Partitions.of(key.hash()) == partition, "a row is out of place");
      if (rows.get(key) != null || named.contains(key)) {
        throw duplicate(key);
      } else if (changedOnly || baseline != null) {
        named.add(key);
      }
    }

    /** Returns the hash of the print's row. */
    private Digest takePrint(long print) {
      int same = baseline == null ? -1 : baseline.find(print);
      if (baseline != null && same >= 0) {
        takeUnchanged(baseline, same);
        return baseline.hash(same);
      }
      earlier = earlier != null ? earlier : known.earlier(partition);
      KnownRows.Known found = earlier.get(print);
      if (found == null) {
        throw new MalformedException("a print stands for no row that this origin has");
      }
      takeRow(found.row(), found.hash());
      return found.hash();
    }

    private void takeUnchanged(FingerprintedRows printed, int row) {
      if (unchanged.get(row)) {
        throw duplicate(printed.key(row));
      }
      unchanged.set(row);
    }

    Rows finish() {
      mentioned.forEach(named::add);
      if (baseline == null) {
        return rows;
      }
      var wanted = new Keys();
      Keys replaced = scope == null ? new Keys() : scope;
      for (int row = 0; row < baseline.size() && (scope != null || !unchanged.isEmpty()); row++) {
        if (!unchanged.get(row)) {
          replaced.add(baseline.key(row));
        } else if (baseline.isAmong(row, named)) {
          throw duplicate(baseline.key(row));
        } else if (scope != null && baseline.isAmong(row, scope)) {
          wanted.add(baseline.key(row));
        }
      }
      Baseline stored = Objects.requireNonNull(known.baseline());
      if (scope != null) {
        named.all().forEach(scope::add);
        stored.read(partition, wanted).all().forEach(rows::add);
      } else if (!unchanged.isEmpty()) {
        stored.read(partition, null).all().stream()
            .filter(row -> !replaced.contains(row))
            .forEach(rows::add);
      }
      return rows;
    }
  }

  /** The number of rows and the sum of their hashes, once every partition has been read. */
  public BuildTotals totals() {
    return Partitions.in(groups).stream()
        .map(totals::get)
        .reduce(BuildTotals.ZERO, BuildTotals::plus);
  }

  /**
   * What the command's sum lacks of that of the rows' hashes, where it has hashed only their lines.
   */
  public Digest rowsOverLines(Workers workers, Job job) {
    var sums = new ArrayList<Digest>();
    Baseline baseline = known.baseline();
    if (baseline != null && baseline.hasLines()) {
      workers.eachPartition(
          job,
          "matching lines",
          Partitions.in(groups),
          () -> Weight.NONE,
          partition -> () -> rowsOverLines(partition),
          sums::add);
    }
    return sums.stream().reduce(Digest.ZERO, Digest::plus);
  }

  private Digest rowsOverLines(int partition) {
    FingerprintedRows printed = known.printed(partition);
    var sum = new Digest[] {Digest.ZERO};
    forEach(
        partition,
        record -> {
          int row = printed == null ? -1 : printed.find(record.print());
          if (printed != null && row >= 0) {
            sum[0] = sum[0].plus(printed.hash(row)).minus(printed.hashBehind(row, record.print()));
          }
        });
    return sum[0];
  }

  private void forEach(int partition, Consumer<UploadRecords> visitor) {
    known.received().forEach(from -> forEach(from, partition, visitor));
  }

  private void forEach(Received from, int partition, Consumer<UploadRecords> visitor) {
    from.spill()
        .read(
            partition,
            from.reader(record -> {
              Decoder.require(record.file() < files.size(), "a row is from no file");
              visitor.accept(record);
            }));
  }

  /** The first two places that have this key. */
  private SortedSet<Place> placesOf(EncodedRow key) {
    int partition = Partitions.of(key.hash());
    FingerprintedRows printed = known.printed(partition);
    Map<Long, KnownRows.Known> earlier = known.earlier(partition);
    var places = new TreeSet<>(Comparator.comparingInt(Place::file).thenComparingLong(Place::line));
    forEach(
        partition,
        record -> {
          int row = printed == null ? -1 : printed.find(record.print());
          KnownRows.Known sent = earlier.get(record.print());
          boolean has =
              record.kind() != UploadBlock.Kind.PRINT
                  ? record.kind() != UploadBlock.Kind.NAMED && key.equals(record.row())
                  : (printed != null && row >= 0)
                      ? key.equals(printed.key(row))
                      : sent != null && key.equals(sent.row());
          if (has && places.add(new Place(record.file(), record.line())) && places.size() > 2) {
            places.removeLast();
          }
        });
    return places;
  }

  @Override
  public boolean isChangedOnly() {
    return changedOnly;
  }

  /** The refusal of a row that is past the limit. */
  public NotAllowedException tooLarge(byte[] key) {
    EncodedRow wanted = EncodedRow.ofKey(key);
    int bytes = Objects.requireNonNull(read(Partitions.of(key)).get(wanted)).tagsLength();
    String found = "%s: a row of %d bytes".formatted(name(placesOf(wanted).first()), bytes);
    return new NotAllowedException(
        "row_too_large",
        "%s is over the limit of %d, and the live row of %s is not. If it comes from another cluster's export, add --force=size"
            .formatted(found, Limits.ROW_BYTES, BytesJson.quote(key)));
  }

  private NotAllowedException duplicate(EncodedRow repeated) {
    SortedSet<Place> places = placesOf(repeated);
    return new NotAllowedException(
        "duplicate_key",
        "duplicate key %s, at %s and at %s: a table holds each key once"
            .formatted(BytesJson.quote(repeated.key()), name(places.first()), name(places.last())));
  }

  private String name(Place place) {
    return files.get(place.file()) + " " + place.line();
  }
}
