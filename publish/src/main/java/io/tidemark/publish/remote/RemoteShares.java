package io.tidemark.publish.remote;

import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import io.tidemark.origin.control.Builder;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Crew;
import io.tidemark.publish.build.Lead;
import io.tidemark.publish.build.Question;
import io.tidemark.publish.build.Task;
import io.tidemark.publish.work.Job;
import io.tidemark.store.NotReadyException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table servers' shares of a build, as its origin leads them. There are none unless the table
 * is placed.
 */
public final class RemoteShares implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteShares.class);

  /** Time enough for the servers to dial an origin that has just started. */
  private static final Duration HIRING = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(100);

  private final String name = UUID.randomUUID().toString();

  private final BuildSite site;
  private final Lead lead;
  private final Job job;
  private final Job answering;
  private final List<Builder> builders;
  private final Map<String, Long> uploadedBytes = new ConcurrentHashMap<>();

  /** Most shares ask the same. */
  private final Map<Question, CompletableFuture<Long>> answers = new ConcurrentHashMap<>();

  private long serial;
  private volatile boolean needed = true;
  private volatile boolean closed;

  public RemoteShares(BuildSite site, Lead lead, Job job) throws IOException {
    this.site = site;
    this.lead = lead;
    this.job = job;
    answering = job.branch();
    builders = site.remote().isPlaced() ? hire() : List.of();
    shares(builders).forEach(share -> Thread.startVirtualThread(() -> watch(share)));
  }

  private List<RemoteShare> shares(List<Builder> division) {
    return division.stream()
        .map(each -> new RemoteShare(site.remote(), each, nameOf(each)))
        .toList();
  }

  public String nameOf(Builder builder) {
    return name + "-" + Long.toHexString(builder.groups().bits());
  }

  /** Does without the servers that will not take a share. */
  private List<Builder> hire() throws IOException {
    var unfit = new ConcurrentSkipListMap<String, String>();
    for (long start = System.nanoTime(); ; job.check()) {
      try {
        List<Builder> division = site.remote().divide(unfit.keySet());
        int before = unfit.size();
        job.awaitWork(
            inParallel(
                shares(division),
                share -> {
                  try {
                    share.tell(new BuildWire.Hire(share.name(), BuildWire.FORMAT, share.groups()));
                  } catch (UncheckedIOException e) {
                    unfit.put(share.node().name(), String.valueOf(e.getMessage()));
                  }
                }));
        if (unfit.size() == before) {
          return division;
        }
        LOG.info("a build does without some table servers: {}", unfit.values());
      } catch (NotReadyException e) {
        String why =
            String.join(
                "; ", Stream.concat(Stream.of(e.getMessage()), unfit.values().stream()).toList());
        if (System.nanoTime() - start > HIRING.toNanos()) {
          throw new IOException(why, e);
        }
        unfit.clear();
        LockSupport.parkNanos(HIRING.toNanos() / 20);
      }
    }
  }

  /** Completes once all have ended, or as soon as one fails. */
  private static CompletableFuture<Void> inParallel(
      List<RemoteShare> shares, Consumer<RemoteShare> work) {
    List<CompletableFuture<Void>> each =
        shares.stream()
            .map(share ->
                CompletableFuture.runAsync(() -> work.accept(share), Thread::startVirtualThread))
            .toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new));
    each.forEach(one ->
        one.whenComplete(
            (_, failure) -> Optional.ofNullable(failure).ifPresent(all::completeExceptionally)));
    return all;
  }

  private void watch(RemoteShare share) {
    try {
      while (!closed) {
        share.<BuildWire.News>call(
            new BuildWire.Watch(share.name(), Facts.lostAt(site)),
            new Job(),
            news -> {
              uploadedBytes.put(share.name(), news.uploadedBytes());
              news.questions().forEach(question -> answer(share, question));
            });
      }
    } catch (RuntimeException e) {
      lose(e);
    }
  }

  private void answer(RemoteShare share, Question question) {
    answers
        .computeIfAbsent(
            question,
            _ ->
                CompletableFuture.supplyAsync(
                    () -> lead.ask(question, answering.branch()),
                    Thread.ofPlatform().name("publish-answer").daemon()::start))
        .handleAsync(
            (value, failure) -> {
              share.tell(
                  failure == null
                      ? new BuildWire.Answer(share.name(), question, value, null)
                      : new BuildWire.Answer(
                          share.name(), question, 0, BuildWire.Failure.of(failure)));
              return true;
            },
            Thread::startVirtualThread)
        .whenComplete((_, failure) -> Optional.ofNullable(failure).ifPresent(this::lose));
  }

  private void lose(Throwable cause) {
    if (isNeeded()) {
      needed = false;
      job.fail(new IOException(Failures.cause(cause).getMessage(), cause));
    }
  }

  public List<Builder> builders() {
    return builders;
  }

  public long uploadedBytes() {
    return uploadedBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** False once one is lost, or all are dismissed. */
  public boolean isNeeded() {
    return needed && !closed;
  }

  public void dismiss() {
    needed = false;
  }

  private synchronized Facts facts() {
    return Facts.at(site, ++serial);
  }

  /**
   * See {@link Crew#each}. All but the first share wait for {@code others}, and run only if that is
   * true. The first failure stops the rest.
   */
  public <R> void each(
      Function<Groups, @Nullable Task<R>> tasks,
      boolean sifted,
      Job leader,
      Consumer<R> results,
      CompletableFuture<Boolean> others) {
    Facts facts = facts();
    var runs = new HashMap<RemoteShare, BuildWire.Run>();
    var jobs = new HashMap<RemoteShare, Job>();
    for (RemoteShare share : shares(builders)) {
      Task<R> task = tasks.apply(share.groups());
      if (task != null) {
        runs.put(share, new BuildWire.Run(share.name(), facts, sifted, task));
        jobs.put(share, leader.branch());
      }
    }
    var handed = new ResultQueue<R>();
    handed.endWith(
        inParallel(
            List.copyOf(runs.keySet()),
            share -> {
              Job own = Objects.requireNonNull(jobs.get(share));
              if (share.builder().equals(builders.getFirst()) || others.join()) {
                share.<R>call(
                    Objects.requireNonNull(runs.get(share)),
                    own,
                    result -> handed.put(result, own));
              }
            }));
    try {
      while (handed.take(POLL, results)) {
        report(jobs.values(), leader);
      }
    } finally {
      others.complete(false);
      jobs.values().forEach(Job::cancel);
    }
  }

  /** The step of the share that has come least far. */
  private static void report(Collection<Job> shares, Job leader) {
    leader.check();
    shares.stream()
        .map(Job::progress)
        .filter(progress -> !progress.step().equals(Job.STARTING))
        .min(Comparator.comparingDouble(Job.Progress::share))
        .ifPresent(least -> leader.report(least.step(), least.share()));
  }

  @Override
  public void close() {
    closed = true;
    answering.cancel();
    // One that does not hear this drops its share once nobody watches it.
    var _ = inParallel(shares(builders), share -> share.tell(new BuildWire.Dismiss(share.name())));
  }
}
