package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.formats.BytesJson;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RolledSnapshot;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.merge.Descent;
import io.tidemark.publish.merge.Found;
import io.tidemark.publish.roll.StoredChunks;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the version that restores an earlier one. Its chain is that one's, or its {@link
 * RolledSnapshot}, with an empty delta, so all that is built are the deltas back from the versions
 * that hosts serve. One that would leave much log to replay gets a snapshot instead, so that the
 * log since is replayed here once, and not by every origin and host.
 */
public final class Rollback {
  private static final Logger LOG = LoggerFactory.getLogger(Rollback.class);

  /** So many are replayed in a fifth of a second. */
  private static final long FEW_CHANGES = 100_000;

  private final Crew crew;

  private final BuildSite site;
  private final long number;
  private final Terms terms;
  private final VersionChain chain;
  private final boolean rolled;
  private final long storedAt;
  private final Job job;
  private boolean inMemory;

  /** The caller holds the log that the chain needs. */
  public Rollback(Crew crew, long number, Terms terms, VersionChain own, Job job) {
    this.crew = crew;
    site = crew.site();
    this.number = number;
    this.terms = terms;
    chain = RolledSnapshot.latest(site.versions(), terms.rollbackOf(), own);
    rolled = !chain.equals(own);
    storedAt = own.last().position();
    this.job = job;
    inMemory = site.versions().isInMemory(terms.rollbackOf());
  }

  public Published commit() throws IOException {
    try {
      return make();
    } catch (NotAllowedException e) {
      if (rolled && site.versions().isLost(chain.snapshot().manifest())) {
        throw new NotAllowedException("version_moved", "a rolled snapshot was lost: try again");
      }
      throw e;
    }
  }

  private Published make() throws IOException {
    Versions versions = site.versions();
    // A version that cannot be loaded gives no delta, and must not prevent leaving it.
    List<Long> bases =
        versions.history().bases(true).stream()
            .filter(base -> !versions.hasLostChain(base))
            .toList();
    boolean extensible = versions.canExtend(terms.rollbackOf()) && !isDamagedBesideMemory();
    if (extensible && !isLate()) {
      return extend(bases);
    }
    Draft built;
    try {
      built =
          withRows(chain, true, order -> SnapshotDraft.build(crew, order, bases, Set.of(), job));
    } catch (NotAllowedException | UncheckedIOException e) {
      if (!extensible || (e instanceof NotAllowedException own && !own.code().equals("no_room"))) {
        throw e;
      }
      LOG.info("the rollback gets no snapshot of its own: {}", e.getMessage());
      return extend(bases);
    }
    try (Draft draft = built) {
      if (mayMisfit(bases)) {
        requireFit(draft.found());
      }
      return draft.commit(terms, null);
    }
  }

  /** Writes were checked against the live table. That is the first base, unless it is lost. */
  private boolean mayMisfit(List<Long> bases) {
    VersionHistory history = site.versions().history();
    long live = history.live().map(Published::number).orElse(0L);
    return !job.consent().allowsMisfits()
        && bases.indexOf(live) == 0
        && history.buildBehind(live) != history.buildBehind(terms.rollbackOf())
        && !site.versions().isKnownToFit(terms.rollbackOf());
  }

  private void requireFit(Found found) {
    EncodedRow overfull = found.newlyOverfull();
    if (overfull != null) {
      throw misfit(
          "the row %s would pass the limit on a row's size"
              .formatted(BytesJson.quote(overfull.key())));
    } else if (found.misfit() != null && hasIncrements()) {
      throw misfit(found.misfit());
    }
  }

  /** Text such as UTC+2 only looks like a sum, which shows if nothing was counted. */
  private boolean hasIncrements() {
    long head = job.await(site.versions().sync());
    for (var batches = site.log().range(storedAt, head); batches.hasNext(); job.check()) {
      var batch = BatchIndex.of(batches.next());
      if (IntStream.range(0, batch.size()).anyMatch(i -> batch.op(i) == Change.Op.INCREMENT)) {
        return true;
      }
    }
    return false;
  }

  private NotAllowedException misfit(String row) {
    return new NotAllowedException(
        "change_does_not_fit",
        "changes that were saved since may not fit version %d: %s. Overwrite such rows first, or to go back with them as they are add --allow-misfits"
            .formatted(terms.rollbackOf(), row));
  }

  /** Compares all the rows, where a delta was given up before it had. */
  private Found compareWith(long base) {
    var endless = new DeltaTask.Limit(Long.MAX_VALUE, Long.MAX_VALUE, /* optional= */ false);
    try (var delta = new Delta(crew, base, job)) {
      var _ = withRows(chain, false, order -> delta.run(site.log(), order, endless, false));
      return delta.pieces.found();
    }
  }

  /**
   * Whether loading its chain would take longer for the log than for the rows. A rolled snapshot is
   * allowed the time in which the next is made.
   */
  private boolean isLate() {
    return !inMemory
        && job.await(site.versions().sync()) - chain.snapshot().position()
            > (rolled
                ? 2 * Math.max(RollbackReadiness.FEW_CHANGES, end().rows())
                : Math.max(FEW_CHANGES, end().rows()));
  }

  /** No scrub reads a retired version, and a lone origin's next start would need its only copy. */
  private boolean isDamagedBesideMemory() {
    try {
      if (inMemory && site.versions().isAlone()) {
        readBack();
      }
      return false;
    } catch (NotAllowedException damaged) {
      return true;
    }
  }

  private void readBack() {
    crew.each(new Task.ReadBack(chain), job, _ -> {});
  }

  /** Reads the restored version from memory while a majority keeps it, and otherwise from disk. */
  private <T> T withRows(VersionChain stored, boolean store, Function<Order, T> work) {
    long version = terms.rollbackOf();
    try (Pinned state = pin()) {
      var restored =
          new Order.Restored(version, stored, state == null ? null : Order.Base.of(version, state));
      Seam seam = Seam.at(state == null ? stored.last().position() : state.position());
      return work.apply(new Order(number, seam, 0, restored, store, Descent.NO_JOB));
    }
  }

  private @Nullable Pinned pin() {
    try {
      return inMemory ? crew.pin(terms.rollbackOf(), 0, job) : null;
    } catch (NotAllowedException gone) {
      inMemory = false;
      return null;
    }
  }

  private Published extend(List<Long> bases) throws IOException {
    var deltas = new ArrayList<Delta>();
    try (Chunks.Writer empty = site.chunks().write();
        var committer = new Committer(site, job)) {

      for (long base : bases) {
        deltas.add(new Delta(crew, base, job));
        if (!withRows(
            chain,
            true,
            order ->
                deltas.getLast().run(site.log(), order, DeltaTask.Limit.beside(chain), false))) {
          deltas.removeLast().close();
        }
      }
      if (mayMisfit(bases)) {
        boolean compared = !deltas.isEmpty() && deltas.getFirst().base == bases.getFirst();
        requireFit(compared ? deltas.getFirst().pieces.found() : compareWith(bases.getFirst()));
      }
      if (!inMemory) {
        // Nothing else has read a retired version lately, and no table could replace what is lost.
        readBack();
      }
      Manifest.Table link = end().restoredAs(number, terms.rollbackOf());
      Cursors cursors = committer.cursorsAfter(terms, null);
      var manifest =
          new Manifest(
              link, List.of(empty.add(new RowChunk(0, Shards.COUNT, new byte[0]))), cursors);
      var last =
          new Transfer(empty.finish(manifest), link.base(), link.position(), manifest.bytes());
      var transfers = new ArrayList<Transfer>();
      var totals = new BuildTotals(link.rows(), link.rowBytes(), link.groups());
      for (Delta delta : deltas) {
        boolean isLink = delta.base == last.base() && delta.position() == last.position();
        transfers.add(isLink ? last : delta.finish(cursors));
        totals = delta.totals();
      }
      var version =
          new NewVersion(
              number,
              last,
              transfers,
              totals.rows(),
              totals.bytes(),
              terms,
              job.await(site.versions().sync()),
              null);
      committer.replicate(version);
      crew.dismiss();
      return committer.commit(version, null);
    } finally {
      deltas.forEach(Delta::close);
    }
  }

  /** The state at the end of the chain. */
  private Manifest.Table end() {
    return Objects.requireNonNull(
        StoredChunks.manifest(site, chain.last().manifest(), job).table());
  }
}
