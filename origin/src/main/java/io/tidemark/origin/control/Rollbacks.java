package io.tidemark.origin.control;

import io.tidemark.core.Failures;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts rollbacks: those that operators ask for, and the one that follows a halt. Thread-safe. */
public final class Rollbacks {
  private record Job(String id, Consent consent, CompletableFuture<Published> result) {}

  /** How many ids keep their target. */
  private static final int REMEMBERED = 1_000;

  /** A caller with a ticket asks again as soon as it is answered. */
  private static final Duration POLLS_WITHIN = Duration.ofSeconds(10);

  private final ControlState state;
  private final Rebuilder.Starter rebuilder;
  private final SequencedMap<String, Long> targets = new LinkedHashMap<>();
  private @Nullable Job last;

  public Rollbacks(ControlState state, Rebuilder.Starter rebuilder) {
    this.state = state;
    this.rebuilder = rebuilder;
  }

  /**
   * Starts a rollback, or finds the one with this id. The caller has synced the state.
   *
   * @param to 0 for the version that was the previous one at the id's first try
   */
  public CompletableFuture<Published> start(String id, long to, boolean oneWave) {
    return start(id, to, oneWave, true, "", _ -> {});
  }

  /**
   * The same, which the new version records as sent by this name.
   *
   * @param allowsMisfits see {@link Consent#allowsMisfits}
   * @param check is given the target before each try, and throws to refuse it
   */
  public CompletableFuture<Published> start(
      String id,
      long to,
      boolean oneWave,
      boolean allowsMisfits,
      String sender,
      LongConsumer check) {
    return start(
        id,
        to,
        oneWave,
        allowsMisfits,
        (number, terms, consent) -> overtaking(number, terms.by(sender), consent, check));
  }

  private synchronized CompletableFuture<Published> start(
      String id, long to, boolean oneWave, boolean allowsMisfits, Rebuilder.Starter builder) {
    Control control = state.control();
    Optional<Published> done = control.history().withId(id);
    if (done.isPresent()) {
      checkRetry(done.get().terms().rollbackOf(), to);
      return CompletableFuture.completedFuture(done.get());
    }
    if (last != null && last.id().equals(id)) {
      CompletableFuture<Published> known = last.result();
      if (known.isCompletedExceptionally()) {
        last = null; // The caller hears of the failure, and its next try builds again.
      } else {
        checkRetry(target(id), to);
      }
      return known;
    }
    if (last != null && !last.result().isDone()) {
      throw new NotAllowedException(
          "rollback_running", "another rollback is being built: see 'tidemark versions' shortly");
    }
    long wanted = to != 0 ? to : targets.getOrDefault(id, 0L);
    long target = control.releases().rollbackTarget(wanted, control.past()).number();
    targets.putLast(id, target);
    if (targets.size() > REMEMBERED) {
      targets.pollFirstEntry();
    }
    Consent consent =
        Tickets.isRollbackId(id) ? Consent.within(POLLS_WITHIN, allowsMisfits) : Consent.ASSUMED;
    CompletableFuture<Published> result =
        builder
            .start(control.history().next(), new Terms(id, target, false, oneWave), consent)
            .thenApply(version -> {
              // Another origin may have committed the id meanwhile.
              checkRetry(version.terms().rollbackOf(), to);
              return version;
            });
    last = new Job(id, consent, result);
    return result;
  }

  /** {@code restored} is the target that the id already has, or 0 if it is a build's. */
  private static void checkRetry(long restored, long to) {
    if (restored == 0 || (to != 0 && to != restored)) {
      throw new NotAllowedException(
          "id_used",
          "this id was used for %s: nothing was rolled back, so give this rollback a new id"
              .formatted(restored == 0 ? "a build" : "a rollback to version " + restored));
    }
  }

  /** What the rollback with this id waits for, if it is being built here. */
  public synchronized Consent consent(String id) {
    return last != null && last.id().equals(id) ? last.consent() : Consent.ASSUMED;
  }

  /** The version that a rollback which was started here restores; 0 if it is not known. */
  public synchronized long target(String id) {
    return targets.getOrDefault(id, 0L);
  }

  /**
   * Builds again whenever a publish takes the number. Were the operator to ask anew, the previous
   * version would by then be the one that they meant to leave.
   */
  private CompletableFuture<Published> overtaking(
      long number, Terms terms, Consent consent, LongConsumer check) {
    check.accept(terms.rollbackOf());
    return rebuilder
        .start(number, terms, consent)
        .exceptionallyCompose(error -> {
          long next = state.control().history().next();
          return next > number
                  && Failures.cause(error) instanceof NotAllowedException refused
                  && refused.code().equals("version_moved")
              ? overtaking(next, terms, consent, check)
              : CompletableFuture.failedFuture(error);
        });
  }

  /** Takes the canaries of a halted version back to the live table, if that is due. */
  public CompletableFuture<?> afterHalt(RandomGenerator random) {
    Control control = state.control();
    if (!control.releases().needsRollback()) {
      return CompletableFuture.completedFuture(null);
    }
    String id = Releases.AFTER_HALT + new UUID(random.nextLong(), random.nextLong());
    return start(
        id,
        control.history().live().orElseThrow().number(),
        /* oneWave= */ true,
        /* allowsMisfits= */ true,
        rebuilder);
  }
}
