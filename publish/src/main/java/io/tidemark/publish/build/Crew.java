package io.tidemark.publish.build;

import io.tidemark.core.Groups;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.log.Log;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.remote.RemoteShares;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.work.Job;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Share}s of one build or rollback, which have each group once between them: the
 * origin's own, or a few on each of a placed table's servers. The loss of any fails the job. Safe
 * on any thread.
 */
public final class Crew implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Crew.class);

  private final BuildSite site;
  private final Job job;

  /** For what the shares ask, and do between tasks. */
  private final Job background;

  private final Map<Long, Scan> scans = new ConcurrentHashMap<>();
  private final AtomicInteger numbers = new AtomicInteger();
  private final @Nullable Share own;
  private final RemoteShares remote;
  private volatile ToLongFunction<Job> first = _ -> 0;

  /** For work with no upload. Blocks. */
  public Crew(BuildSite site, Job job) throws IOException {
    this(site, Intake.Head.NONE, job);
  }

  public Crew(BuildSite site, Intake.Head start, Job job) throws IOException {
    this.site = site;
    this.job = job;
    background = job.branch();
    remote = new RemoteShares(site, this::answer, job);
    own =
        remote.builders().isEmpty()
            ? new Share(
                this::answer, (pin, _) -> Objects.requireNonNull(scans.get(pin)), start, background)
            : null;
  }

  /**
   * Has the shares take rows. {@code seam} gives the {@link Seam#first} of those, and may be slow.
   */
  public void open(int uploaders, boolean changedOnly, long head, ToLongFunction<Job> seam) {
    first = seam;
    each(new UploadTask.Open(uploaders, changedOnly, head), job, _ -> {});
  }

  private long answer(Question question, Job asker) {
    return switch (question) {
      case Question.TimeAt(long position) -> site.log().timeAt(position);
      case Question.Reached(Seam seam) -> seam.reached(site.log(), site.catalog().logAfter());
      case Question.First _ -> first.applyAsLong(asker);
      case Question.EarliestDeadline(long enough) ->
          sum(new UploadTask.EarliestDeadline(enough), asker.branch(), Math::min);
    };
  }

  BuildSite site() {
    return site;
  }

  boolean isRemote() {
    return own == null;
  }

  /** Where the uploaders send their rows; null if that is to {@link #servers}. */
  public @Nullable Intake intake() {
    return own == null ? null : own.intake();
  }

  /** The table servers that build, and their groups. */
  public List<Builder> servers() {
    return remote.builders();
  }

  /** By which its server knows a share. */
  public String nameOf(Builder builder) {
    return remote.nameOf(builder);
  }

  /** How much of the upload has come so far. */
  public long uploadedBytes() {
    return own == null ? remote.uploadedBytes() : own.intake().uploadedBytes();
  }

  /** Each share's. */
  Collection<Groups> groups() {
    return own == null ? servers().stream().map(Builder::groups).toList() : List.of(Groups.ALL);
  }

  int nextPiece() {
    return numbers.incrementAndGet();
  }

  /** See {@link Versions#scan}. */
  Pinned pin(long version, long atLeast, Job waiter) {
    if (own == null) {
      CompletableFuture<Pinned> state = site.remote().pin(version, servers());
      try {
        return waiter.await(state, Pinned::close);
      } finally {
        state.cancel(false);
      }
    }
    Scan scan = waiter.await(site.versions().scan(version, atLeast), Scan::close);
    long id = numbers.incrementAndGet();
    scans.put(id, scan);
    return new Pinned(
        id,
        scan.position(),
        scan.rows(),
        scan.rowBytes(),
        scan.shardDigests(),
        () -> {
          scans.remove(id);
          scan.close();
        });
  }

  /** Has every share do a task, and takes their results on this thread. */
  <R> void each(Task<R> task, Job leader, Consumer<R> results) {
    each(_ -> task, leader, results);
  }

  /** The same with the task that suits each one's groups, or with null none. */
  <R> void each(Function<Groups, @Nullable Task<R>> tasks, Job leader, Consumer<R> results) {
    if (own == null) {
      remote.each(tasks, false, leader, results, CompletableFuture.completedFuture(true));
    } else {
      Optional.ofNullable(tasks.apply(Groups.ALL))
          .ifPresent(task -> runHere(task, site, leader, results));
    }
  }

  /**
   * Has one share do a task, and the others only if its first result passes the test.
   *
   * @param log may be sifted for the upload's keys
   */
  <R> void eachAfterOne(Log log, Task<R> task, Job leader, Predicate<R> results) {
    var others = new CompletableFuture<Boolean>();
    Consumer<R> taker = result -> others.complete(results.test(result));
    if (own == null) {
      remote.each(_ -> task, !log.covers(null), leader, taker, others);
    } else {
      runHere(task, site.with(log), leader, taker);
    }
  }

  private <R> void runHere(Task<R> task, RowSite where, Job leader, Consumer<R> results) {
    try {
      task.run(Objects.requireNonNull(own), where, leader, results);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Adds up the one result that each share gives. */
  <R> R sum(Task<R> task, Job leader, BinaryOperator<R> plus) {
    var results = new ArrayList<R>();
    each(task, leader, results::add);
    return results.stream().reduce(plus).orElseThrow();
  }

  void drop(int piece) {
    try {
      if (own != null || remote.isNeeded()) {
        each(new Task.Drop(piece), new Job(), _ -> {});
      }
    } catch (RuntimeException e) {
      LOG.debug("a piece of a build stays until the build ends", e);
    }
  }

  /** A majority has all that the shares made, so from now on the loss of one costs nothing. */
  void dismiss() {
    remote.dismiss();
  }

  @Override
  public void close() {
    background.cancel();
    remote.close();
    if (own != null) {
      own.close();
    }
  }
}
