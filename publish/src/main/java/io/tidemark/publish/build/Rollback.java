package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Cursors;
import io.tidemark.core.Manifest;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.VersionChain;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RefusedException;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.Versions;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the version that restores an earlier one. Its chain is that one's with an empty delta, so
 * all that is built are the deltas back from the versions that hosts serve. A late one gets a
 * snapshot instead, so that the log since is replayed here once, and not by every origin and host.
 */
public final class Rollback {
  private static final Logger LOG = LoggerFactory.getLogger(Rollback.class);

  /** So many are replayed in a fifth of a second. */
  private static final long FEW_CHANGES = 100_000;

  private interface Work<T> {
    T with(Plan plan) throws IOException;
  }

  private final BuildSite site;
  private final long number;
  private final Terms terms;
  private final VersionChain chain;
  private final Job job;
  private boolean inMemory;

  /** The caller holds the log that the chain needs. */
  public Rollback(BuildSite site, long number, Terms terms, VersionChain chain, Job job) {
    this.site = site;
    this.number = number;
    this.terms = terms;
    this.chain = chain;
    this.job = job;
    inMemory = site.versions().isInMemory(terms.rollbackOf());
  }

  public Published commit() throws IOException {
    Versions versions = site.versions();
    // A version that cannot be loaded gives no delta, and must not prevent leaving it.
    List<Long> bases =
        versions.history().bases(true).stream()
            .filter(base -> !versions.hasLostChain(base))
            .toList();
    try (var stored = new StoredChain(site, chain, Chunks.Fetch.TABLE, job)) {
      boolean extensible = versions.canExtend(terms.rollbackOf()) && !isDamagedBesideMemory(stored);
      if (extensible && !isLate(stored)) {
        return extend(stored, bases);
      }
      Draft built;
      VersionChain latest = RolledSnapshot.latest(versions, terms.rollbackOf(), chain);
      try (var rolled = new StoredChain(site, latest, Chunks.Fetch.TABLE, job)) {
        built = withRows(rolled, plan -> SnapshotDraft.build(site, plan, bases, job));
      } catch (RefusedException | IOException | UncheckedIOException e) {
        if (!extensible || (e instanceof RefusedException own && !own.code().equals("no_room"))) {
          throw e;
        }
        LOG.info("the rollback gets no snapshot of its own: {}", e.getMessage());
        return extend(stored, bases);
      }
      try (Draft draft = built) {
        return draft.commit(terms, null);
      }
    }
  }

  /** Whether loading its chain would take longer for the log than for the rows. */
  private boolean isLate(StoredChain stored) {
    return !inMemory
        && job.await(site.versions().sync()) - chain.snapshot().position()
            > Math.max(FEW_CHANGES, stored.weight().rows());
  }

  /** No scrub reads a retired version, and a lone origin's next start would need its only copy. */
  private boolean isDamagedBesideMemory(StoredChain stored) {
    try {
      if (inMemory && site.versions().isAlone()) {
        readBack(stored);
      }
      return false;
    } catch (RefusedException damaged) {
      return true;
    }
  }

  private void readBack(StoredChain stored) {
    job.report("reading the stored version back", 0);
    stored.readBack();
  }

  /** Reads the restored version from memory while a majority keeps it, and otherwise from disk. */
  private <T> T withRows(StoredChain stored, Work<T> work) throws IOException {
    try (Scan scan = scan()) {
      return work.with(
          scan == null
              ? plan(stored, stored.rollTo(0, job))
              : plan(new ScannedRows(scan), scan.position()));
    }
  }

  private @Nullable Scan scan() {
    try {
      return inMemory ? job.await(site.versions().scan(terms.rollbackOf(), 0), Scan::close) : null;
    } catch (RefusedException gone) {
      inMemory = false;
      return null;
    }
  }

  private Plan plan(RowSource rows, long position) {
    var kin = new Plan.Kin(terms.rollbackOf(), position);
    return new Plan(
        number, rows, Seam.at(position), kin, /* restores= */ true, /* store= */ true, null);
  }

  private Published extend(StoredChain stored, List<Long> bases) throws IOException {
    var deltas = new ArrayList<DeltaBuild>();
    try (var empty = new ChunkOutput(site.chunks().write());
        var committer = new Committer(site, job)) {

      for (long base : bases) {
        boolean pays =
            withRows(
                stored,
                plan -> {
                  deltas.add(new DeltaBuild(site, plan, base, job));
                  return deltas.getLast().run(DeltaBuild.Limit.beside(chain), null);
                });
        if (!pays) {
          deltas.removeLast().close();
        }
      }
      if (!inMemory) {
        // Nothing else has read a retired version lately, and no table could replace what is lost.
        readBack(stored);
      }
      Manifest.Table link = emptyLink();
      empty.join(new RowChunk(0, Shards.COUNT, new byte[0]));
      Cursors cursors = committer.cursorsAfter(terms, null);
      Transfer last = empty.finish(empty.manifest(link), cursors);
      var transfers = new ArrayList<Transfer>();
      var totals = new BuildTotals(link.rows(), link.rowBytes(), link.groups());
      for (DeltaBuild delta : deltas) {
        boolean isLink = delta.base() == last.base() && delta.position() == last.position();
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
      return committer.commit(version, null);
    } finally {
      deltas.forEach(DeltaBuild::close);
    }
  }

  /** The state at the end of the chain, under the new number. */
  private Manifest.Table emptyLink() {
    Manifest.Table end =
        Objects.requireNonNull(StoredChunks.manifest(site, chain.last().manifest(), job).table());
    return end.restoredAs(number, terms.rollbackOf());
  }
}
