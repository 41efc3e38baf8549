package io.tidemark.publish.build;

import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.Deadlines;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.NameSample;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.upload.BuiltRows;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.upload.UploadedRows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import io.tidemark.publish.work.Workers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** What the origin asks about an upload. */
public sealed interface UploadTask<R> extends Task<R> {
  /** Has a share take rows, and meanwhile sort the log up to the head. */
  record Open(int uploaders, boolean changedOnly, long head) implements UploadTask<Void> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Void> results) throws IOException {
      share.open(this, site);
    }
  }

  /**
   * What has come.
   *
   * @param weight the whole upload's, going by one share
   * @param overLines see {@link UploadedRows#rowsOverLines}
   */
  record Ended(Weight weight, long uploadedBytes, Digest overLines) {
    Ended plus(Ended other) {
      return new Ended(
          weight, uploadedBytes + other.uploadedBytes, overLines.plus(other.overLines));
    }
  }

  /** All uploaders have sent all their rows. See {@link UploadedRows} for the rest. */
  record End(List<String> files, long rows, boolean byDigest) implements UploadTask<Ended> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Ended> results) {
      Intake intake = share.intake();
      intake.end(this, job);
      results.accept(
          new Ended(
              intake.rows().weight(),
              intake.uploadedBytes(),
              intake.rows().rowsOverLines(site.workers(), job)));
    }
  }

  /** See {@link UploadedRows#name}. */
  record Named() implements UploadTask<long[]> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<long[]> results) {
      share.intake().rows().name(results);
    }
  }

  /** See {@link BuiltRows#look}. */
  record Look(List<EncodedRow> keys, int sampled) implements UploadTask<BuiltRows.Seen> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<BuiltRows.Seen> results) {
      share.intake().rows().look(keys, sampled, site.workers(), job, results);
    }
  }

  /** Some rows' keys, and a {@link NameSample} of their tags. */
  record Sampled(List<EncodedRow> keys, List<Long> names) {}

  /** Samples about so many rows that have tags. It holds one partition at a time. */
  record Sample(int rows) implements UploadTask<Sampled> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Sampled> results) {
      var keys = new ArrayList<EncodedRow>();
      var names = new NameSample();
      for (var partitions = site.partitions().iterator();
          partitions.hasNext() && keys.size() < rows; ) {
        job.check();
        share.intake().rows().read(partitions.next()).all().stream()
            .filter(row -> row.tagsLength() > 0)
            .limit(rows)
            .forEach(row -> {
              keys.add(EncodedRow.ofKey(row.key()));
              names.add(row.tags());
            });
      }
      results.accept(new Sampled(keys, names.hashes()));
    }
  }

  /** See {@link UploadedRows#totals}. */
  record Arrived() implements UploadTask<BuildTotals> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<BuildTotals> results) {
      results.accept(share.intake().rows().totals());
    }
  }

  /** Is refused, with the place of a row that is past the limit. */
  record TooLarge(EncodedRow key) implements UploadTask<Void> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Void> results) {
      throw share.intake().rows().tooLarge(key.key());
    }
  }

  /** See {@link Question.EarliestDeadline}. */
  record EarliestDeadline(long enough) implements UploadTask<Long> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Long> results) {
      var earliest = new AtomicLong(Deadlines.NEVER);
      Intake intake = share.intakeIfAny();
      if (intake != null) {
        // The site's workers may all be waiting for this.
        try (Workers own = Workers.forThisMachine()) {
          own.<Long>eachPartition(
              job,
              "reading deadlines",
              site.partitions(),
              intake.rows()::weight,
              partition ->
                  () ->
                      earliest.get() <= enough
                          ? Deadlines.NEVER
                          : earliestIn(intake.rows().read(partition)),
              found -> earliest.accumulateAndGet(found, Math::min));
        }
      }
      results.accept(earliest.get());
    }

    private static long earliestIn(Rows rows) {
      return rows.all().stream()
          .mapToLong(EncodedRow::earliestDeadline)
          .min()
          .orElse(Deadlines.NEVER);
    }
  }
}
