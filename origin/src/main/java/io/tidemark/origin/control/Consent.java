package io.tidemark.origin.control;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The caller's word that a finished build may be committed. An open connection does not show that
 * the caller is still there, so only a word that comes after the question counts. Thread-safe.
 */
public final class Consent {
  /** For work that has no caller, or whose caller cannot be asked. */
  public static final Consent ASSUMED = new Consent(null, true);

  private final @Nullable Duration patience;
  private final boolean allowsMisfits;
  private CompletableFuture<Optional<String>> answer =
      CompletableFuture.completedFuture(Optional.empty());
  private CompletableFuture<Boolean> next = new CompletableFuture<>();
  private int questions;

  private Consent(@Nullable Duration patience, boolean allowsMisfits) {
    this.patience = patience;
    this.allowsMisfits = allowsMisfits;
  }

  /** A caller that takes longer to answer has gone. */
  public static Consent within(Duration patience) {
    return within(patience, true);
  }

  static Consent within(Duration patience, boolean allowsMisfits) {
    return new Consent(patience, allowsMisfits);
  }

  /** Whether it extends to a rollback whose rows do not fit the changes that were logged since. */
  public boolean allowsMisfits() {
    return allowsMisfits;
  }

  public Duration patience() {
    return patience == null ? Duration.ZERO : patience;
  }

  /**
   * Completes with the ticket to commit under, if the caller names one. Whoever asks fails it after
   * {@link #patience}, which closes the question.
   */
  public synchronized CompletableFuture<Optional<String>> ask() {
    if (patience != null) {
      questions++;
      answer = new CompletableFuture<>();
      CompletableFuture<Boolean> asked = next;
      next = new CompletableFuture<>();
      asked.complete(true);
    }
    return answer;
  }

  /** Completes when the next question is asked. */
  public synchronized CompletableFuture<?> nextQuestion() {
    // A wait on a shared future that never completes would leave its callback there for ever.
    return patience == null ? new CompletableFuture<>() : next;
  }

  /** The number of the question that is open; 0 if none is. */
  public synchronized int question() {
    return answer.isDone() ? 0 : questions;
  }

  /** Answers the question that is open, if one is. */
  public synchronized void give(@Nullable String ticket) {
    answer.complete(Optional.ofNullable(ticket));
  }
}
