package io.tidemark.publish.build;

import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Entrance;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.publish.work.Job;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a draft's chunks to a majority of the origins, and commits it. For the leading thread. */
final class Committer implements AutoCloseable {
  private final BuildSite site;
  private final Versions versions;
  private final Job job;
  private Shipment shipment = Shipment.draw(new SecureRandom());
  private final List<ChunkId> instalments = new ArrayList<>();

  /** Whether the origins may be staging a version that is sure not to have been committed. */
  private boolean stranded;

  private CompletableFuture<?> told = CompletableFuture.completedFuture(null);

  Committer(BuildSite site, Job job) {
    this.site = site;
    this.job = job;
    versions = site.versions();
  }

  /** For new rows, which no other origin loads before this one has. */
  static Committer ofBuild(BuildSite site, Job job) {
    var committer = new Committer(site, job);
    committer.shipment = committer.versions.onTrialHere(committer.shipment);
    return committer;
  }

  /**
   * Has the other origins copy part of a snapshot while the rest is built. The build never waits
   * for this, and a failure costs only the head start.
   *
   * @param toFleet whether the whole fleet is to do so. The first call decides that
   */
  void sendAhead(ChunkId instalment, boolean toFleet) {
    shipment = (toFleet && instalments.isEmpty()) ? shipment.forFleet() : shipment;
    instalments.add(instalment);
    tell(List.copyOf(instalments));
  }

  private void tell(List<ChunkId> all) {
    told = told.thenCompose(_ -> versions.sendAhead(shipment, all)).handle((_, _) -> true);
  }

  /** A subscriber can be backed up as soon as it serves the table, before any batch tells of it. */
  Cursors cursorsAfter(Terms terms, @Nullable Premises premises) {
    job.report("syncing its chunks", 0);
    VersionHistory history = versions.history();
    // Changed rows leave the table as old as it was.
    long agesWith =
        terms.basis() != null && terms.basis().isChangedOnly()
            ? history.latest().map(Published::number).orElse(0L)
            : terms.rollbackOf();
    return site.sources()
        .cursorsAfter(gate -> new Entrance(history, gate).admit(terms, premises))
        .withBuilt(site.sources().builtMillis(agesWith) - terms.ageMillis());
  }

  /** Returns once a majority has the version's whole chain, and its deltas, and may load it. */
  void replicate(NewVersion version) {
    job.report("copying it to a majority", 0);
    job.awaitTable(
        told.thenCompose(_ -> versions.replicate(shipment, version)), version.rowBytes());
    stranded = true;
    if (shipment.isOnTrial()) {
      // A rollback's rows have been loaded before, and it must not wait.
      if (version.terms().rollbackOf() == 0) {
        awaitTrial(version);
      }
      passOn(version);
    }
  }

  private void awaitTrial(NewVersion version) {
    job.report("loading it at this origin", 0);
    var tried = versions.tried(version.number(), version.link());
    try {
      job.awaitTable(tried, version.rowBytes());
    } finally {
      tried.cancel(false);
    }
  }

  /** The new hold comes first, so that this origin keeps what it has loaded. */
  private void passOn(NewVersion version) {
    String trial = shipment.name();
    shipment = shipment.passed();
    CompletableFuture<?> released;
    try {
      job.await(versions.replicate(shipment, version));
    } finally {
      released = versions.release(trial);
    }
    job.await(released);
  }

  /** Has the origins drop a replicated version that must not be committed. */
  void withdraw() {
    job.await(versions.release(shipment.name()));
  }

  /** Publishes a replicated version on its caller's word. */
  Published commit(NewVersion version, @Nullable Premises premises) {
    job.report(Job.COMMITTING, 0);
    while (true) {
      String ticket = job.awaitConsent();
      // The origins may have changed during the wait, and with them what a majority is.
      job.await(versions.replicate(shipment, version));
      try {
        stranded = false;
        return job.await(versions.commit(version, premises, ticket));
      } catch (NotAllowedException e) {
        stranded = true;
        // A caller that is still there can open another.
        boolean late = ticket != null && e.code().equals(Proposal.Ticketed.LATE.reason().code());
        if (!late && !e.code().equals(Versions.NOT_LOADED)) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    if (stranded) {
      var _ = versions.release(shipment.name());
    }
    if (!instalments.isEmpty()) {
      tell(List.of());
    }
  }
}
