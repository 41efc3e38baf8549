package io.tidemark.publish.upload;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.api.publish.UploadNames;
import io.tidemark.core.Failures;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.Lead;
import io.tidemark.publish.build.Plan;
import io.tidemark.publish.build.Question;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.build.Share;
import io.tidemark.publish.build.UploadTask;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Spill;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the rows that the uploaders send to one {@link Share}. Safe on any thread. */
public final class Intake implements Closeable {
  /** Kept free beyond what the snapshot will take, so that a publish never stops writes. */
  private static final long SPARE_DISK_BYTES = 256 << 20;

  /**
   * What this process has done for an upload beforehand.
   *
   * @param earlier may hand over what {@link #interrupt} gave
   * @param prepared may share the baseline of the build's cut
   */
  public record Head(Supplier<@Nullable Received> earlier, Supplier<@Nullable Baseline> prepared) {
    public static final Head NONE = new Head(() -> null, () -> null);
  }

  private interface Taker {
    void take() throws IOException;
  }

  private final RowSite site;
  private final boolean changedOnly;

  /** One for each uploader, as each has its own ids for names. */
  private final List<Received> received = new ArrayList<>();

  private final Groundwork groundwork;
  private final AtomicLong uploadedBytes = new AtomicLong();
  private final ReadWriteLock taking = new ReentrantReadWriteLock();
  private boolean interrupted;
  private volatile @Nullable UploadedRows rows;

  public Intake(RowSite site, UploadTask.Open upload, Head head, Lead lead, Job job)
      throws IOException {
    this.site = site;
    changedOnly = upload.changedOnly();
    try {
      while (received.size() < upload.uploaders()) {
        Received kept = upload.uploaders() == 1 ? head.earlier().get() : null;
        received.add(kept == null ? new Received(new Spill(site.scratch())) : kept);
        received.getLast().spill().startAgain();
      }
    } catch (IOException | RuntimeException e) {
      Failures.closeAll(new ArrayDeque<>(received));
      throw e;
    }
    groundwork =
        new Groundwork(
            site,
            received,
            // Which keys a build of changed rows needs is known only once they have all come.
            changedOnly ? 0 : upload.head(),
            own -> lead.ask(new Question.First(), own),
            position -> changedOnly ? null : baseline(position, head, job));
  }

  private @Nullable Baseline baseline(long position, Head head, Job job) throws IOException {
    Baseline prepared = head.prepared().get();
    return prepared != null
        ? prepared
        : Baseline.start(site, position, /* withLines= */ false, job);
  }

  /**
   * The encoded {@link Fingerprints} of some of its partitions from this one on, or of none if none
   * is ready in time.
   */
  public byte[] prints(int partition, Duration patience) {
    return Fingerprints.encode(groundwork.prints(partition, patience));
  }

  /** Whether it has the rows of an earlier attempt. */
  public boolean resumes() {
    return received.getFirst().spill().earlierRawBytes() > 0;
  }

  /** How many ids of names are in use, which an earlier attempt may have sent. */
  public int nameCount() {
    return received.getFirst().nameCount();
  }

  /** Takes one slice of an {@link UploadBlock}. */
  public void add(int uploader, byte[] slice) throws IOException {
    long needed = 2 * uploadedBytes.addAndGet(slice.length) + SPARE_DISK_BYTES;
    if (site.scratch().toFile().getUsableSpace() < needed) {
      throw new IOException(
          "this %s's disk has too little room for the build"
              .formatted(site.groups().isAll() ? "origin" : "table server"));
    }
    Spill spill = from(uploader).spill();
    take(() -> spill.append(slice));
    checkLimit(spill.rawBytes());
  }

  /** Takes an uploader's next list of {@link UploadNames}. */
  public void addNames(int uploader, byte[] list) throws IOException {
    take(() -> from(uploader).addNames(list));
  }

  private Received from(int uploader) {
    Decoder.require(uploader >= 0 && uploader < received.size(), "there is no such part");
    return received.get(uploader);
  }

  private void take(Taker taker) throws IOException {
    taking.readLock().lock();
    try {
      if (interrupted || rows != null) {
        throw new IOException("this attempt has ended");
      }
      taker.take();
    } finally {
      taking.readLock().unlock();
    }
  }

  public static void checkLimit(long rowBytes) {
    if (rowBytes > Limits.TABLE_BYTES) {
      throw new NotAllowedException(
          "table_too_large",
          "a table's rows may take at most %d GB: split it into several tables"
              .formatted(Limits.TABLE_BYTES / 1_000_000_000));
    }
  }

  public long uploadedBytes() {
    return uploadedBytes.get();
  }

  /** For one thread to call often while the rows arrive. */
  public void flush() {
    received.forEach(each -> each.spill().flush());
  }

  /** All rows have come. */
  public void end(UploadTask.End sent, Job job) {
    groundwork.finish(job);
    rows =
        new UploadedRows(
            groundwork.known(),
            site.groups(),
            sent.files(),
            site.groups().shareOf(sent.rows()),
            changedOnly,
            sent.byDigest());
  }

  /** Once it has ended, as are the next two. */
  public UploadedRows rows() {
    return Objects.requireNonNull(rows);
  }

  public Plan.@Nullable Kin kin() {
    return Optional.ofNullable(groundwork.known().baseline()).map(Baseline::kin).orElse(null);
  }

  public @Nullable RollForward sorted() {
    return groundwork.log();
  }

  /**
   * Ends the work of a lone uploader, and gives up its rows for a retry. The caller closes them.
   */
  public @Nullable Received interrupt() throws IOException {
    return received.size() == 1 && stop() ? received.getFirst() : null;
  }

  /** False if it had stopped before. */
  private boolean stop() throws IOException {
    taking.writeLock().lock();
    try {
      if (interrupted) {
        return false;
      }
      interrupted = true;
    } finally {
      taking.writeLock().unlock();
    }
    try (groundwork) {
      return true;
    } catch (IOException | RuntimeException e) {
      Failures.closeAll(new ArrayDeque<>(received));
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    if (stop()) {
      Failures.closeAll(new ArrayDeque<>(received));
    }
  }
}
