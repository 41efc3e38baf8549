package io.tidemark.client.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Erased;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.write.UnreliableOrigins.Fault;
import io.tidemark.core.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The writer's promises, checked against the log of {@link UnreliableOrigins}. A seed fixes the
 * writes and the draws; the threads are real, so a failure may take several runs to repeat.
 */
class PipelineModelTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<Set<Fault>> WEATHER =
      List.of(
          EnumSet.of(Fault.EXPIRY),
          EnumSet.of(Fault.LOST_ANSWER),
          EnumSet.of(Fault.EXPIRY, Fault.LOST_ANSWER),
          EnumSet.allOf(Fault.class));

  private record Sent(List<Change> changes, CompletableFuture<Saved> answer) {}

  static LongStream seeds() {
    long first = Long.getLong("seed", new Random().nextInt(1_000_000));
    return LongStream.range(first, first + Integer.getInteger("seeds", 16));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersMatchTheLogAndKeepTheOrderOfTheCalls(long seed) {
    Set<Fault> faults = WEATHER.get(Math.floorMod(seed, WEATHER.size()));
    var origins = new UnreliableOrigins(seed, faults);
    var random = new Random(seed);
    var pipeline = new Pipeline(origins, 100_000L << random.nextInt(8), TIMEOUT);
    var callers = new ArrayList<CompletableFuture<List<Sent>>>();
    for (int caller = random.nextInt(3); caller >= 0; caller--) {
      long own = random.nextLong();
      callers.add(
          CompletableFuture.supplyAsync(() -> call(pipeline, own), Thread::startVirtualThread));
    }
    if (random.nextInt(4) > 0) {
      callers.getFirst().join(); // The others may still be calling as it closes.
    }
    if (random.nextBoolean()) {
      Thread.currentThread().interrupt();
    }
    String complaint = "";
    try {
      pipeline.close();
    } catch (UnavailableException e) {
      complaint = e.getMessage();
    }
    Thread.interrupted();

    List<Change> log = origins.finalLog();
    assertThat(log).as("seed %d", seed).doesNotHaveDuplicates();
    long failed = 0;
    for (var caller : callers) {
      failed += check(caller.join(), log, faults.size() > 1, "seed " + seed);
    }
    assertThat(complaint).as("seed %d", seed).matches(failed == 0 ? "" : failed + " writes? .*");
  }

  private static List<Sent> call(Pipeline pipeline, long seed) {
    var random = new Random(seed);
    var sent = new ArrayList<Sent>();
    for (int write = 0; write < 150; write++) {
      String key = seed + "/" + write + "/";
      List<Change> changes =
          random.nextInt(100) == 0
              ? List.of(Change.increment(key, "word", 1))
              : IntStream.rangeClosed(0, random.nextInt(3))
                  .mapToObj(i -> Change.delete(key + i))
                  .toList();
      try {
        // The stated size decides how writes are batched and how many requests are in flight.
        sent.add(new Sent(changes, pipeline.submit(changes, 1L << random.nextInt(5, 19))));
      } catch (IllegalStateException closed) {
        break;
      }
    }
    return sent;
  }

  /** Returns how many failed. */
  private static long check(List<Sent> writes, List<Change> log, boolean mayDoubt, String seed) {
    long failed = 0;
    long last = 0;
    for (Sent write : writes) {
      assertThat(write.answer().isDone()).as(seed).isTrue();
      int at = Collections.indexOfSubList(log, write.changes());
      if (!write.answer().isCompletedExceptionally()) {
        Saved saved = write.answer().join();
        assertThat(saved).as(seed).isEqualTo(new Saved(at + 1, at + write.changes().size()));
        assertThat(saved.first()).as(seed).isGreaterThan(last);
        last = saved.last();
        continue;
      }
      failed++;
      if (write.answer().exceptionNow() instanceof RefusedException) {
        assertThat(UnreliableOrigins.refuses(write.changes())).as(seed).isTrue();
        assertThat(at).as(seed).isNegative();
      } else {
        assertThat(write.answer().exceptionNow()).as(seed).isInstanceOf(UnavailableException.class);
        assertThat(mayDoubt).as("%s: one kind of fault alone is always overcome", seed).isTrue();
      }
    }
    return failed;
  }

  @Test
  void aStageThatTakesNoFailureOrAWaitThatEndedEarlyIsNotLooking() {
    var gate = new CompletableFuture<Void>();
    var origins = new UnreliableOrigins(1, Set.of());
    Carrier held =
        (call, deadline, onDoubt) -> gate.thenCompose(_ -> origins.send(call, deadline, onDoubt));
    var pipeline = new Pipeline(held, 1 << 20, TIMEOUT);
    List<Change> bad = List.of(Change.increment("k", "word", 1));
    var _ = pipeline.submit(bad, 1).thenAccept(_ -> {}).thenRun(() -> {});
    assertThatThrownBy(() -> pipeline.submit(bad, 1).get(1, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    var _ = pipeline.submit(bad, 1).thenAccept(_ -> {}).exceptionally(_ -> null);
    var joined = pipeline.submit(bad, 1).thenApply(Saved::last);
    var all = CompletableFuture.allOf(pipeline.submit(bad, 1).thenApply(Saved::last));
    gate.complete(null);

    assertThatThrownBy(joined::join).hasCauseInstanceOf(RefusedException.class);
    assertThatThrownBy(all::join).hasCauseInstanceOf(RefusedException.class);
    assertThatThrownBy(pipeline::close).hasMessageStartingWith("2 writes failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeoutOrAChainOfWritesOnlyPassesAFailureOn(boolean asks) {
    var pipeline = new Pipeline(new UnreliableOrigins(1, Set.of()), 1 << 20, TIMEOUT);
    Supplier<CompletableFuture<Saved>> bad =
        () -> pipeline.submit(List.of(Change.increment("k", "word", 1)), 1);
    CompletableFuture<Saved> good = pipeline.submit(List.of(Change.delete("k")), 1);
    var futures =
        List.of(
            bad.get().orTimeout(1, TimeUnit.HOURS),
            bad.get().completeOnTimeout(new Saved(0, 0), 1, TimeUnit.HOURS),
            good.thenCompose(_ -> bad.get()).thenApply(Saved::last),
            good.thenComposeAsync(_ -> bad.get()));
    good.join();
    while (!futures.stream().allMatch(CompletableFuture::isDone)) {
      LockSupport.parkNanos(1_000_000);
    }

    if (asks) {
      futures.forEach(
          each -> assertThatThrownBy(each::join).hasCauseInstanceOf(RefusedException.class));
      pipeline.close();
    } else {
      assertThatThrownBy(pipeline::close).hasMessageStartingWith("4 writes failed");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aStageOfTwoWritesOnlyPassesOnTheFailureOfTheSecond(boolean asks, boolean failsFirst) {
    var gate = new CompletableFuture<Void>();
    var origins = new UnreliableOrigins(1, Set.of());
    Carrier held =
        (call, deadline, onDoubt) -> gate.thenCompose(_ -> origins.send(call, deadline, onDoubt));
    var pipeline = new Pipeline(held, 1 << 20, TIMEOUT);
    Supplier<CompletableFuture<Saved>> bad =
        () ->
            failsFirst
                ? refused(pipeline)
                : pipeline.submit(List.of(Change.increment("k", "word", 1)), 1);
    if (failsFirst) {
      gate.complete(null);
    }
    CompletableFuture<Saved> good = pipeline.submit(List.of(Change.delete("k")), 1);
    var stages =
        List.of(
            good.thenCombine(bad.get(), (_, _) -> 0),
            good.thenAcceptBothAsync(bad.get(), (_, _) -> {}),
            good.runAfterBothAsync(bad.get(), () -> {}, Runnable::run),
            good.applyToEither(bad.get(), Saved::last),
            good.acceptEitherAsync(bad.get(), _ -> {}),
            good.runAfterEitherAsync(bad.get(), () -> {}, Runnable::run));
    gate.complete(null);

    if (asks) {
      stages.forEach(stage -> stage.handle((_, _) -> 0).join());
      pipeline.close();
    } else {
      assertThatThrownBy(pipeline::close).hasMessageStartingWith("6 writes failed");
    }
  }

  @Test
  void manyFailuresThatAreFoldedIntoOneStageAreReportedInTime() {
    var unheard = new UnheardFailures();
    var writes = IntStream.range(0, 100_000).mapToObj(_ -> new Answer<Integer>(unheard)).toList();
    CompletableFuture<Integer> all = new Answer<>(unheard);
    for (var write : writes) {
      all = all.thenCombine(write, Integer::sum);
    }
    var failure = new IllegalStateException("no origin");
    long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    for (var write : writes) {
      write.willFail(failure);
      assertThat(deadline - System.nanoTime()).isPositive();
    }
    assertThatThrownBy(unheard::throwIfAny).hasMessageStartingWith("100000 writes failed");

    var _ = all.handle((_, _) -> 0);
    unheard.throwIfAny();
  }

  @Test
  @ExpectedToFail("allOf reads a finished future's private field, and calls none of its methods")
  void allOfCountsAsWaitingForAWriteThatHadAlreadyFailed() {
    var pipeline = new Pipeline(new UnreliableOrigins(1, Set.of()), 1 << 20, TIMEOUT);
    assertThatThrownBy(CompletableFuture.allOf(refused(pipeline))::join)
        .hasCauseInstanceOf(RefusedException.class);
    pipeline.close();
  }

  private static CompletableFuture<Saved> refused(Pipeline pipeline) {
    var write = pipeline.submit(List.of(Change.increment("k", "word", 1)), 1);
    while (!write.isDone()) {
      LockSupport.parkNanos(1_000_000);
    }
    return write;
  }

  @Test
  void aFuturesOwnTimeoutStillEndsIt() {
    assertThatThrownBy(
            new Answer<Saved>(new UnheardFailures()).orTimeout(1, TimeUnit.MILLISECONDS)::join)
        .hasCauseInstanceOf(TimeoutException.class);
    assertThat(
            new Answer<String>(new UnheardFailures())
                .completeOnTimeout("late", 1, TimeUnit.MILLISECONDS)
                .join())
        .isEqualTo("late");
  }

  @Test
  void aCallbackThatBlocksKeepsNoOtherFutureOpen() throws Exception {
    var gate = new CompletableFuture<Void>();
    var origins = new UnreliableOrigins(1, Set.of());
    Carrier held =
        (call, deadline, onDoubt) -> gate.thenCompose(_ -> origins.send(call, deadline, onDoubt));
    var pipeline = new Pipeline(held, 1 << 20, TIMEOUT);
    var blocker = new CompletableFuture<Void>();
    for (int i = 0; i < 100; i++) {
      var _ = pipeline.submit(List.of(Change.delete("blocks")), 1).thenRun(blocker::join);
    }
    var own = pipeline.submit(List.of(Change.delete("own")), 1);
    gate.complete(null);

    assertThat(own.get(20, TimeUnit.SECONDS).last()).isEqualTo(101);
    blocker.complete(null);
    pipeline.close();
  }

  @Test
  void quickCallbacksTakeFewThreadsAndHaveAllRunWhenItCloses() {
    var gate = new CompletableFuture<Void>();
    var origins = new UnreliableOrigins(1, Set.of());
    Carrier held =
        (call, deadline, onDoubt) -> gate.thenCompose(_ -> origins.send(call, deadline, onDoubt));
    var threads = new AtomicInteger();
    var called = new AtomicInteger();
    var pipeline =
        new Pipeline(
            held,
            16 << 20,
            TIMEOUT,
            Erased.ASK,
            task -> {
              threads.incrementAndGet();
              task.run();
            });
    for (int i = 0; i < 20_000; i++) {
      var _ = pipeline.submit(List.of(Change.delete("k")), 1).thenRun(called::incrementAndGet);
    }
    gate.complete(null);
    pipeline.close();

    assertThat(called).hasValue(20_000);
    assertThat(threads).hasValueLessThan(1000);
  }

  @Test
  void noWriteIsTriedForMuchLongerThanItsTimeout() throws Exception {
    var pause = Duration.ofSeconds(1);
    var deadlines = new LinkedBlockingQueue<Long>();
    var outage = new CompletableFuture<byte[]>();
    var origins = new UnreliableOrigins(1, Set.of());
    Carrier held =
        (call, deadline, onDoubt) -> {
          deadlines.add(deadline);
          return outage.thenCompose(_ -> origins.send(call, deadline, onDoubt));
        };
    var pipeline = new Pipeline(held, 1 << 20, pause.multipliedBy(10));
    var _ = pipeline.submit(List.of(Change.delete("first")), 1);
    deadlines.take();
    var early = pipeline.submit(List.of(Change.delete("early")), 1);
    long dueNanos = System.nanoTime() + pause.multipliedBy(10).toNanos();
    Thread.sleep(pause);
    var _ = pipeline.submit(List.of(Change.delete("late")), 1);
    outage.complete(new byte[0]);
    early.join();

    deadlines.take();
    assertThat(deadlines.take() - dueNanos).isLessThan(pause.toNanos() / 2);
    pipeline.close();
  }

  @Test
  void closingComplainsOnlyOfFailuresThatNobodyLookedAt() {
    var pipeline = new Pipeline(new UnreliableOrigins(1, Set.of()), 1 << 20, TIMEOUT);
    List<Change> bad = List.of(Change.increment("k", "word", 1));
    var joined = pipeline.submit(bad, 1);
    var _ = pipeline.submit(bad, 1).exceptionally(_ -> null);
    var askedLate = pipeline.submit(bad, 1);
    assertThatThrownBy(joined::join).hasCauseInstanceOf(RefusedException.class);
    assertThatThrownBy(pipeline::flush).hasMessageStartingWith("1 write failed");

    assertThat(askedLate.exceptionNow()).isInstanceOf(RefusedException.class);
    pipeline.close();
  }
}
