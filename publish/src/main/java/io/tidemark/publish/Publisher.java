package io.tidemark.publish;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.version.VersionChain;
import io.tidemark.net.FileTrees;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Rebuilder;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Crew;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.build.Rollback;
import io.tidemark.publish.build.RollbackReadiness;
import io.tidemark.publish.build.SourceLedger;
import io.tidemark.publish.erasure.ErasureLedger;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.OffsetIndex;
import io.tidemark.publish.remote.RemoteBuilders;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.publish.work.Workers;
import io.tidemark.stream.OriginFeed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An origin's side of the nightly pipeline: cuts, exports, publishes and rollbacks. */
public final class Publisher implements Rebuilder, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

  private final BuildSite site;
  private final RollbackReadiness readiness;

  /**
   * Starts with an empty scratch folder.
   *
   * @param lastChanges each source's latest change's offset; under the empty name, the latest
   *     position with no source
   * @param scratch a folder for this class alone
   */
  public Publisher(
      Versions versions,
      OriginFeed feed,
      Chunks chunks,
      LiveRows live,
      SourceLedger sources,
      ErasureLedger erasures,
      Supplier<Map<String, Long>> lastChanges,
      Path scratch,
      RoomClaims room,
      RemoteBuilders remote)
      throws IOException {
    var workers = Workers.forThisMachine();
    this(
        new BuildSite(
            versions,
            new FeedLog(feed, workers, scratch),
            chunks,
            live,
            sources,
            erasures,
            lastChanges,
            scratch,
            workers,
            room,
            remote));
  }

  Publisher(BuildSite site) throws IOException {
    this.site = site;
    readiness = new RollbackReadiness(site);
    FileTrees.delete(site.scratch());
  }

  /** What publishes, cuts and exports work with. */
  public BuildSite site() {
    return site;
  }

  @Override
  public Published rebuild(long number, Terms terms, Consent consent) throws IOException {
    Runnable resume = readiness.makeWay();
    try {
      return rollBackWhileFree(number, terms, new Job(consent));
    } finally {
      resume.run();
    }
  }

  /** What an origin does ahead of a rollback. */
  public RollbackReadiness readiness() {
    return readiness;
  }

  private Published rollBackWhileFree(long number, Terms terms, Job job) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return rollBack(number, terms, job);
      } catch (NotAllowedException e) {
        // With its number still free, a version that it read has been replaced or stored afresh.
        if (!e.code().equals("version_moved")
            || site.versions().history().next() != number
            || attempt == Publication.ATTEMPTS) {
          throw e;
        }
      } catch (CancellationException e) {
        throw e;
      } catch (IOException | UncheckedIOException | MalformedException | IllegalStateException e) {
        if (job.progress().step().equals(Job.COMMITTING)) {
          throw e;
        }
        LOG.warn("the rollback failed while {}: {}", job.progress().step(), e.toString());
        throw new FailedException(e);
      }
    }
  }

  private Published rollBack(long number, Terms terms, Job job) throws IOException {
    job.await(site.versions().sync());
    try (var lease = new LogLease(site, job)) {
      VersionHistory history = site.versions().history();
      VersionChain chain =
          Stream.concat(
                  history.get(terms.rollbackOf()).map(Published::chain).stream(),
                  site.versions().past().eras().reversed().stream()
                      .filter(era -> era.version() == terms.rollbackOf())
                      .map(Past.Era::chain))
              .filter(stored -> stored.snapshot().position() >= lease.after())
              .findFirst()
              .orElseThrow(() ->
                  new NotAllowedException(
                      "version_gone",
                      "version "
                          + terms.rollbackOf()
                          + " is no longer kept: publish its table again"));
      boolean ofThePast = history.get(terms.rollbackOf()).map(Published::chain).isEmpty();
      try (var _ = ofThePast ? LogLease.forChains(site, List.of(chain), job) : null;
          var crew = new Crew(site, job)) {
        return new Rollback(crew, number, terms, chain, job).commit();
      }
    }
  }

  @Override
  public void close() {
    readiness.close();
    site.workers().close();
  }

  private static final class FeedLog implements Log {
    private final OriginFeed feed;
    private final OffsetIndex offsets;

    FeedLog(OriginFeed feed, Workers workers, Path scratch) {
      this.feed = feed;
      offsets = new OffsetIndex(this, workers, feed::through, scratch);
    }

    @Override
    public boolean isBeingCopied() {
      return feed.copyingThrough() > 0;
    }

    @Override
    public OffsetIndex offsets() {
      return offsets;
    }

    @Override
    public long timeAt(long position) {
      return Log.readTime(this, position);
    }

    @Override
    public long after() {
      return feed.after();
    }

    @Override
    public Iterator<Batch> batches(long after, long through) {
      return feed.batches(after, through);
    }
  }
}
