package io.tidemark.publish.remote;

import io.tidemark.core.Groups;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.ServerRows;
import io.tidemark.publish.build.Lead;
import io.tidemark.publish.build.Question;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.build.Share;
import io.tidemark.publish.log.SiftedLog;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.publish.work.Workers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table server's end of one {@link Share}: its tasks, and its questions to the origin. Safe on
 * any thread.
 */
final class HiredShare implements Lead {
  private static final Duration WATCH = Duration.ofMillis(500);

  final Job job = new Job();

  private final Share share;
  private final RowSite site;
  private final Map<Question, CompletableFuture<Long>> answers = new ConcurrentHashMap<>();
  private final ResultQueue<Question> unasked = new ResultQueue<>();

  /** Tasks read, and the end writes. */
  private final ReadWriteLock running = new ReentrantReadWriteLock();

  private volatile @Nullable Facts facts;
  private volatile Set<ChunkId> lost = Set.of();
  private volatile long heardNanos = System.nanoTime();

  HiredShare(ServerRows server, Groups groups, Path scratch, Workers workers) {
    Supplier<Facts> latest = () -> Objects.requireNonNull(facts);
    site =
        new ServerSite(
            server,
            groups,
            latest,
            id -> lost.contains(id),
            new ServerLog(
                server.log(Placement.partOfShard(groups.shards().nextSetBit(0))),
                groups,
                latest,
                this,
                job),
            scratch,
            workers,
            new RoomClaims(System::nanoTime));
    share = new Share(this, server::pinned, Intake.Head.NONE, job);
  }

  @Nullable Intake intake() {
    return share.intakeIfAny();
  }

  Duration silence() {
    return Duration.ofNanos(System.nanoTime() - heardNanos);
  }

  private synchronized void learn(Facts told) {
    Facts known = facts;
    if (known == null || known.serial() < told.serial()) {
      facts = told;
      lost = told.lost();
    }
  }

  void run(BuildWire.Run run, Job own, Consumer<Object> results) throws IOException {
    learn(run.facts());
    running.readLock().lock();
    try {
      own.check();
      run.task()
          .run(
              share,
              run.sifted()
                  ? site.with(SiftedLog.of(site, share.intake().rows().mayKnow(), 0, 0, own))
                  : site,
              own,
              results::accept);
    } finally {
      running.readLock().unlock();
    }
  }

  @Override
  public long ask(Question question, Job asker) {
    var fresh = new CompletableFuture<Long>();
    CompletableFuture<Long> known = answers.putIfAbsent(question, fresh);
    if (known == null) {
      unasked.put(question, job);
    }
    CompletableFuture<Long> answer = known == null ? fresh : known;
    while (true) {
      job.check();
      asker.check();
      if (answer
          .handle((_, _) -> true)
          .completeOnTimeout(false, WATCH.toMillis(), TimeUnit.MILLISECONDS)
          .join()) {
        return asker.awaitWork(answer);
      }
    }
  }

  BuildWire.News watch(BuildWire.Watch watch) {
    heardNanos = System.nanoTime();
    lost = watch.lost();
    var questions = new ArrayList<Question>();
    unasked.take(WATCH, questions::add);
    return new BuildWire.News(
        questions, Optional.ofNullable(intake()).map(Intake::uploadedBytes).orElse(0L));
  }

  void hear(BuildWire.Answer answer) {
    CompletableFuture<Long> open = Objects.requireNonNull(answers.get(answer.question()));
    if (answer.failure() == null) {
      open.complete(answer.value());
    } else {
      open.completeExceptionally(answer.failure().at("the origin"));
    }
  }

  /** Stops its tasks, and waits for them. */
  void close() {
    job.cancel("the origin has ended the build");
    running.writeLock().lock();
    try {
      share.close();
    } finally {
      running.writeLock().unlock();
    }
  }
}
