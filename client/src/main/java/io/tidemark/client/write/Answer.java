package io.tidemark.client.write;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A write's future, or a stage that depends on it. It knows whether the caller has done anything
 * that would show a failure: a stage such as {@code thenAccept} only passes that on.
 */
final class Answer<T> extends CompletableFuture<T> {
  /** Many writes may be folded into one chain, and each that fails would search all of it. */
  private static final int STAGES_SEARCHED = 256;

  private final UnheardFailures unheard;

  /** Those whose failure this would pass on. Whoever hears this hears them. */
  private final Queue<Answer<?>> sources = new ConcurrentLinkedQueue<>();

  private final Queue<Answer<?>> stages = new ConcurrentLinkedQueue<>();

  // Changed under the lock of `unheard`, since callers may lock the future itself.
  private volatile boolean heard;
  private boolean counted;

  Answer(UnheardFailures unheard) {
    this.unheard = unheard;
  }

  /** Notes the failure that this is about to complete with, and whether somebody is listening. */
  void willFail(Throwable failure) {
    synchronized (unheard) {
      counted = !heard && !isAwaited();
      unheard.add(failure, counted);
    }
  }

  /** A dependent that is no stage is a waiting thread, or comes from allOf or the like. */
  private boolean isAwaited() {
    var left = new ArrayDeque<Answer<?>>(List.of(this));
    for (int seen = 0; seen < STAGES_SEARCHED && !left.isEmpty(); seen++) {
      Answer<?> next = left.remove();
      if (next.getNumberOfDependents() > next.stages.size()) {
        return true;
      }
      left.addAll(next.stages);
    }
    return false;
  }

  private void hear() {
    if (heard) {
      return;
    }
    var left = new ArrayDeque<Answer<?>>(List.of(this));
    for (Answer<?> next; (next = left.poll()) != null; next.sources.clear()) {
      synchronized (next.unheard) {
        next.heard = true;
        if (next.counted) {
          next.counted = false;
          next.unheard.remove();
        }
      }
      left.addAll(next.sources);
    }
  }

  private void hearIfDone() {
    if (isDone()) {
      hear();
    }
  }

  private void passTo(Answer<?> stage) {
    if (!heard && super.state() != State.SUCCESS) {
      stages.add(stage);
      stage.sources.add(this);
      if (stage.heard) {
        hear();
      }
    }
  }

  /** Every method that attaches a stage calls this. */
  @Override
  public <U> Answer<U> newIncompleteFuture() {
    var stage = new Answer<U>(unheard);
    passTo(stage);
    return stage;
  }

  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> next) {
    var link = new Answer<U>(unheard);
    return link.standsFor(super.thenCompose(link.before(next)));
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> next) {
    return thenComposeAsync(next, defaultExecutor());
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> next, Executor executor) {
    var link = new Answer<U>(unheard);
    return link.standsFor(super.thenComposeAsync(link.before(next), executor));
  }

  /**
   * Makes this a stage of the write that the function gives, which may run before its own exists.
   */
  private <V> Function<V, CompletionStage<T>> before(
      Function<? super V, ? extends CompletionStage<T>> next) {
    Objects.requireNonNull(next);
    return value -> {
      CompletionStage<T> inner = next.apply(value);
      if (inner instanceof Answer<?> write) {
        write.passTo(this);
      }
      return inner;
    };
  }

  private CompletableFuture<T> standsFor(CompletableFuture<T> stage) {
    passTo((Answer<?>) stage);
    return stage;
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombine(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
    return alsoOf(other, () -> super.thenCombine(other, action));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
    return alsoOf(other, () -> super.thenCombineAsync(other, action));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other,
      BiFunction<? super T, ? super U, ? extends V> action,
      Executor executor) {
    return alsoOf(other, () -> super.thenCombineAsync(other, action, executor));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBoth(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return alsoOf(other, () -> super.thenAcceptBoth(other, action));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return alsoOf(other, () -> super.thenAcceptBothAsync(other, action));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other,
      BiConsumer<? super T, ? super U> action,
      Executor executor) {
    return alsoOf(other, () -> super.thenAcceptBothAsync(other, action, executor));
  }

  @Override
  public CompletableFuture<Void> runAfterBoth(CompletionStage<?> other, Runnable action) {
    return alsoOf(other, () -> super.runAfterBoth(other, action));
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action) {
    return alsoOf(other, () -> super.runAfterBothAsync(other, action));
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return alsoOf(other, () -> super.runAfterBothAsync(other, action, executor));
  }

  @Override
  public <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return alsoOf(other, () -> super.applyToEither(other, action));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action) {
    return alsoOf(other, () -> super.applyToEitherAsync(other, action));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> action, Executor executor) {
    return alsoOf(other, () -> super.applyToEitherAsync(other, action, executor));
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return alsoOf(other, () -> super.acceptEither(other, action));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return alsoOf(other, () -> super.acceptEitherAsync(other, action));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return alsoOf(other, () -> super.acceptEitherAsync(other, action, executor));
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return alsoOf(other, () -> super.runAfterEither(other, action));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
    return alsoOf(other, () -> super.runAfterEitherAsync(other, action));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return alsoOf(other, () -> super.runAfterEitherAsync(other, action, executor));
  }

  /** Makes a stage of two futures one of the second too, which the JDK tells nothing. */
  private <U> CompletableFuture<U> alsoOf(
      CompletionStage<?> other, Supplier<CompletableFuture<U>> stage) {
    if (!(other instanceof Answer<?> write)) {
      return stage.get();
    }
    var link = new Answer<U>(unheard);
    write.passTo(link);
    return link.standsFor(stage.get());
  }

  @Override
  public CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return unlessDoneIn(timeout, unit, () -> completeExceptionally(new TimeoutException()));
  }

  @Override
  public CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    return unlessDoneIn(timeout, unit, () -> complete(value));
  }

  /** The JDK's own stops its timer through {@link #whenComplete}, which would count as hearing. */
  private CompletableFuture<T> unlessDoneIn(long timeout, TimeUnit unit, Runnable action) {
    var timer = new CompletableFuture<Boolean>().completeOnTimeout(true, timeout, unit);
    var _ = timer.thenRun(action);
    var _ = super.whenComplete((_, _) -> timer.cancel(false));
    return this;
  }

  @Override
  public T join() {
    hear();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (ExecutionException e) {
      hear();
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (ExecutionException e) {
      hear();
      throw e;
    }
  }

  @Override
  public T getNow(T otherwise) {
    hearIfDone();
    return super.getNow(otherwise);
  }

  @Override
  public Throwable exceptionNow() {
    hearIfDone();
    return super.exceptionNow();
  }

  @Override
  public boolean isCompletedExceptionally() {
    hearIfDone();
    return super.isCompletedExceptionally();
  }

  @Override
  public State state() {
    hearIfDone();
    return super.state();
  }

  @Override
  public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> action) {
    hear();
    return super.handle(action);
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> action) {
    hear();
    return super.handleAsync(action);
  }

  @Override
  public <U> CompletableFuture<U> handleAsync(
      BiFunction<? super T, Throwable, ? extends U> action, Executor executor) {
    hear();
    return super.handleAsync(action, executor);
  }

  @Override
  public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
    hear();
    return super.whenComplete(action);
  }

  @Override
  public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
    hear();
    return super.whenCompleteAsync(action);
  }

  @Override
  public CompletableFuture<T> whenCompleteAsync(
      BiConsumer<? super T, ? super Throwable> action, Executor executor) {
    hear();
    return super.whenCompleteAsync(action, executor);
  }

  @Override
  public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> action) {
    hear();
    return super.exceptionally(action);
  }

  @Override
  public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> action) {
    hear();
    return super.exceptionallyAsync(action);
  }

  @Override
  public CompletableFuture<T> exceptionallyAsync(
      Function<Throwable, ? extends T> action, Executor executor) {
    hear();
    return super.exceptionallyAsync(action, executor);
  }

  @Override
  public CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> action) {
    hear();
    return super.exceptionallyCompose(action);
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> action) {
    hear();
    return super.exceptionallyComposeAsync(action);
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> action, Executor executor) {
    hear();
    return super.exceptionallyComposeAsync(action, executor);
  }

  @Override
  public CompletionStage<T> minimalCompletionStage() {
    hear(); // What is done with that cannot be seen.
    return super.minimalCompletionStage();
  }
}
