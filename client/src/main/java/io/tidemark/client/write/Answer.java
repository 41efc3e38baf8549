package io.tidemark.client.write;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A write's future, or a stage that depends on it. It knows whether the caller has done anything
 * that would show a failure: a stage such as {@code thenAccept} only passes that on.
 */
final class Answer<T> extends CompletableFuture<T> {
  private final UnheardFailures unheard;

  /** The write's own future, which keeps the state for all of its stages. */
  private final Answer<?> root;

  // Changed under the lock of `unheard`, since callers may lock the future itself.
  private List<Answer<?>> stages = List.of();
  private volatile boolean heard;
  private boolean counted;

  Answer(UnheardFailures unheard) {
    this.unheard = unheard;
    this.root = this;
  }

  private Answer(Answer<?> root) {
    this.unheard = root.unheard;
    this.root = root;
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
    return getNumberOfDependents() > stages.size() || stages.stream().anyMatch(Answer::isAwaited);
  }

  private void hear() {
    if (!root.heard) {
      synchronized (unheard) {
        root.heard = true;
        if (root.counted) {
          root.counted = false;
          unheard.remove();
        }
      }
    }
  }

  private void hearIfDone() {
    if (isDone()) {
      hear();
    }
  }

  /** Every method that attaches a stage calls this. */
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    if (root.heard) {
      return new CompletableFuture<>();
    }
    var stage = new Answer<U>(root);
    synchronized (unheard) {
      stages = new ArrayList<>(stages);
      stages.add(stage);
    }
    return stage;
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
