package io.tidemark.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Batch;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.stream.history.History;
import io.tidemark.stream.history.HistoryServer;
import io.tidemark.stream.log.BlockingReader;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.LogRanges;
import io.tidemark.stream.tree.FormerLogReader;
import io.tidemark.stream.tree.Uplink;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The end of the stream at a subscriber, or at one part of a table server. It starts when it is
 * made. The methods that it adds to {@link Feed} are safe on any thread, as is {@link #upstream}.
 */
public final class Follower extends LocalFeed {
  private static final Duration TRIM_EVERY = Duration.ofSeconds(10);

  private final Env env;
  private final Uplink uplink;
  private final long diskBytes;

  /** For the subscribers to which an origin names this one as their stand-in. */
  private final HistoryServer standIn;

  private long keptAfter;

  /** Takes over the disk folder, and passes every catalog on to the bulk plane. */
  public Follower(
      Env env, Disk disk, Node self, Directory directory, Bulk bulk, StreamSettings settings) {
    this(env, disk, self, Selection.of(self.slice()), directory, bulk, settings);
  }

  /** The same for one that takes another part of the log than its slice. */
  public Follower(
      Env env,
      Disk disk,
      Node self,
      Selection selection,
      Directory directory,
      Bulk bulk,
      StreamSettings settings) {
    this.env = env;

    this.uplink = new Uplink(env, disk, self, selection, directory, bulk, settings);
    this.diskBytes = settings.diskBytes();
    this.standIn =
        new HistoryServer(
            env,
            uplink.live(),
            uplink.history(),
            null,
            _ -> CompletableFuture.failedFuture(new IOException("a subscriber gives no digests")),
            settings);
    env.loop().execute(uplink::start);
    if (self.role() == Role.SUBSCRIBER) {
      env.loop().execute(standIn::listen);
    }
    env.loop().schedule(TRIM_EVERY, this::trimAgain);
  }

  @Override
  public long heldThrough(long after) {
    LogRanges.Stretch gap = uplink.log().held().firstGap(after, Long.MAX_VALUE);
    return gap == null ? after : gap.after();
  }

  @Override
  public boolean logIsBeingWritten() {
    return uplink.log().problem() == null && !uplink.log().isStalled();
  }

  @Override
  public @Nullable String upstream() {
    return uplink.upstream();
  }

  @Override
  public boolean parentEndsAt(long position, long chain) {
    return uplink.parentEndsAt(position, chain);
  }

  @Override
  public boolean nothingFresherInReach() {
    return uplink.nothingFresherInReach();
  }

  /**
   * Sets what is reported up the tree. The supplier is called on the loop, a few times a second.
   */
  public void report(Supplier<Health> health) {
    uplink.report(health);
  }

  /** Lets the log up to this position go from the disk. */
  public void keepLogAfter(long position) {
    // While a former log is kept, the position is one of that log.
    env.loop()
        .execute(() -> {
          keptAfter = uplink.keepsFormerLog() ? 0 : position;
          trim(keptAfter);
        });
  }

  /** With no parent it may be the last copy, and stays. */
  @Override
  public void shedLogAfter(long position, long keptBytes) {
    env.loop()
        .execute(() -> {
          if (!uplink.isClosed()
              && !uplink.keepsFormerLog()
              && upstream() != null
              && uplink.log().bytes() > keptBytes) {
            uplink.log().shed(position, keptBytes);
          }
        });
  }

  /** Guards a log that the origins have lost, of which this may be the last copy. */
  public void keepFormerLogFor(FormerLogReader reader) {
    uplink.keepFormerLogFor(reader);
  }

  @Override
  public long restoredHead() {
    return uplink.restoredHead();
  }

  @Override
  public void setFormerLogAside() {
    uplink.setFormerLogAside();
  }

  @Override
  public CompletableFuture<Void> giveUpFormerLog() {
    return uplink.giveUpFormerLog();
  }

  /** Makes the log that has arrived durable, with the catalog that names its history. */
  public CompletableFuture<Void> syncLog() {
    return onLoop(env, uplink::sync);
  }

  /** What is wrong with the disk, the credentials or finding the origins. */
  public List<Problem> problems() {
    return uplink.problems();
  }

  /** Tells the origins that this node is going, and goes on following. */
  public CompletableFuture<Void> announceLeaving() {
    return onLoop(env, uplink::announceLeaving);
  }

  /**
   * Tells the origins that this node is going, then closes. Completes once the log is written out.
   */
  public CompletableFuture<Void> leave() {
    return onLoop(
        env,
        () -> uplink.announceLeaving().thenRun(standIn::close).thenCompose(_ -> uplink.close()));
  }

  /** As {@link OriginFeed#batches}, up to its head. What the disk lacks comes from upstream. */
  public Iterator<Batch> batches(long after, long through) {
    return new BlockingReader(
        uplink.log(),
        position -> onLoop(env, () -> history().read(position, through)),
        after,
        through);
  }

  @Override
  Live live() {
    return uplink.live();
  }

  @Override
  History history() {
    return uplink.history();
  }

  /** A parent's memory can bring back log that the origins have dropped, with erased rows. */
  private void trimAgain() {
    if (uplink.isClosed()) {
      return;
    }
    env.loop().schedule(TRIM_EVERY, this::trimAgain);
    keptAfter = uplink.keepsFormerLog() ? 0 : keptAfter;
    long dropped = Math.min(keptAfter, uplink.live().logAfter());
    trim(
        dropped > 0 && uplink.log().bytes() > 0 && uplink.log().held().after() < dropped
            ? dropped
            : 0);
  }

  private void trim(long through) {
    if (!uplink.isClosed() && (through > 0 || uplink.log().bytes() > diskBytes)) {
      uplink.log().trim(through, head(), diskBytes);
    }
  }
}
