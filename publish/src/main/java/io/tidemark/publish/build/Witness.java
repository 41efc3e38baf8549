package io.tidemark.publish.build;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Spill;
import io.tidemark.publish.work.Weight;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Works out a new version's digest at a later position, from the whole rows that differ from its
 * base. No byte of the delta enters the sum, so it checks the origins that have staged the delta.
 */
final class Witness implements Closeable {
  private final RowSite site;
  private final Spill rows;

  Witness(RowSite site) throws IOException {
    this.site = site.unsifted();
    rows = new Spill(site.scratch());
  }

  /** Keeps both versions' rows of the keys that differ in a partition. Safe on any thread. */
  void see(int partition, Rows before, Rows next) {
    try (Spill.Appender out = rows.appender(partition)) {
      // Side by side, the second of a key's rows compresses to almost nothing.
      for (EncodedRow row : next.all()) {
        add(out, true, row);
        Optional.ofNullable(before.get(row)).ifPresent(old -> add(out, false, old));
      }
      before.all().stream()
          .filter(old -> next.get(old) == null)
          .forEach(old -> add(out, false, old));
    }
  }

  private static void add(Spill.Appender out, boolean isNew, EncodedRow row) {
    out.nextRecord().bool(isNew).bytes(row.array(), row.offset(), row.length());
  }

  /** See {@link Spill#flush}. */
  void flush() {
    rows.flush();
  }

  /** By how much the new version's digest gains on the base's between two positions. */
  Digest gain(long from, long to, Job job) throws IOException {
    var gains = new ArrayList<Digest>();
    try (var log = new RollForward(site, from)) {
      log.extend(to, job);
      site.workers()
          .eachPartition(
              job,
              "checking the staged digest",
              site.partitions(),
              () -> new Weight(rows.rawBytes(), 0).ofAll(site.groups()).copies(2),
              partition -> () -> gain(partition, log, Stamp.at(from)),
              gains::add);
    }
    return gains.stream().reduce(Digest.ZERO, Digest::plus);
  }

  private Digest gain(int partition, RollForward log, Stamp stamp) {
    var touched = new Keys();
    log.addKeys(partition, _ -> true, touched);
    boolean swept = log.horizons().anyIn(partition);
    if (touched.isEmpty() && !swept) {
      return Digest.ZERO;
    }
    var both = new Keys();
    var before = new Rows(both);
    var next = new Rows(both);
    rows.read(
        partition,
        records -> {
          for (var in = new Decoder(records); in.hasMore(); ) {
            Rows table = in.bool() ? next : before;
            int length = in.count();
            EncodedRow row = EncodedRow.of(records, in.skip(length), length);
            if (swept || touched.contains(row)) {
              both.add(row);
              table.add(row);
            }
          }
        });
    Digest excess = excess(next, before);
    log.apply(partition, List.of(next, before), List.of(stamp, stamp));
    return excess(next, before).minus(excess);
  }

  private static Digest excess(Rows next, Rows before) {
    return BuildTotals.of(next.all()).minus(BuildTotals.of(before.all())).digest();
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }
}
