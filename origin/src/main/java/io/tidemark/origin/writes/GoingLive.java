package io.tidemark.origin.writes;

import io.tidemark.core.io.Clock;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a build go live only where every change before is known to fit it, and every change after is
 * checked against it. Writes go on throughout. For use under the lock of the {@link WriterQueues}.
 *
 * <ol>
 *   <li>The build's rows come level with the log.
 *   <li>Writes are checked against both versions. One that has not passed the build's check is
 *       saved all the same, and the build's count of misfits must then get past it too.
 *   <li>With a count of 0 the command is proposed, in its place among the writes. Those behind it
 *       must pass both checks, until the usual one uses the build's rows.
 * </ol>
 */
final class GoingLive {
  /** Inside a command's deadline. Its sender then asks again. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** How long a write waits for the build's rows, which lag the live ones by a moment. */
  private static final Duration ROWS_PATIENCE = Duration.ofMillis(100);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(2);

  private static final Outcome.Refused UNCHECKED =
      new Outcome.Refused(
          Reason.TABLE_BEHIND,
          "a new version is going live, and changes to its tags cannot be checked yet; send the same write again");

  /** One write's check against the build. */
  static final class Second {
    private @Nullable Attempt attempt;
    private @Nullable RowFetch fetch;
    private long sinceNanos;

    /** The attempt that had ended last when the usual check's rows were asked for. */
    private @Nullable Attempt after;

    /** Whether it was proposed without having passed. */
    private boolean unproved;
  }

  private static final class Attempt {
    final Promotion promotion;
    final Proposal command;
    final BooleanSupplier stillLeads;
    final long endNanos;
    final CompletableFuture<Outcome> result = new CompletableFuture<>();

    /** The last proposal that was not checked against the build, until its outcome is noted. */
    @Nullable CompletableFuture<Outcome> unproved;

    /** The position that the count of misfits must reach. */
    long needed;

    boolean checks;
    boolean proposed;

    Attempt(Promotion promotion, Proposal command, BooleanSupplier stillLeads, long endNanos) {
      this.promotion = promotion;
      this.command = command;
      this.stillLeads = stillLeads;
      this.endNanos = endNanos;
    }
  }

  private final Clock clock;
  private final RecentWrites recent;
  private final LongSupplier head;
  private final Function<Proposal, CompletableFuture<Outcome>> proposer;
  private final BiConsumer<Duration, Runnable> later;

  /** The attempt that has yet to be answered, and the one that writes are checked for. */
  private @Nullable Attempt open;

  private @Nullable Attempt checking;

  /** The last that was proposed, and is no longer checked for. */
  private @Nullable Attempt ended;

  /** {@code later} runs its task under the lock. */
  GoingLive(
      Clock clock,
      RecentWrites recent,
      LongSupplier head,
      Function<Proposal, CompletableFuture<Outcome>> proposer,
      BiConsumer<Duration, Runnable> later) {
    this.clock = clock;
    this.recent = recent;
    this.head = head;
    this.proposer = proposer;
    this.later = later;
  }

  /** {@code stillLeads} is false once another leader may have saved a write. */
  CompletableFuture<Outcome> start(
      Promotion promotion, Proposal command, BooleanSupplier stillLeads) {
    if (open != null && !open.result.isDone()) {
      return CompletableFuture.completedFuture(promotion.refusal(false));
    }
    var attempt = new Attempt(promotion, command, stillLeads, clock.nanos() + PATIENCE.toNanos());
    attempt.needed = head.getAsLong();
    open = attempt;
    review(attempt);
    return attempt.result;
  }

  private void review(Attempt attempt) {
    if (attempt.unproved != null && attempt.unproved.isDone()) {
      attempt.unproved = null;
      attempt.needed = head.getAsLong();
    }
    long fits = attempt.promotion.fitsThrough();
    boolean known = attempt.unproved == null && fits >= attempt.needed;
    if (fits == Promotion.MISFIT
        || !attempt.stillLeads.getAsBoolean()
        || clock.nanos() > attempt.endNanos) {
      stopChecking(attempt);
      attempt.result.complete(attempt.promotion.refusal(fits == Promotion.MISFIT));
    } else if (known && attempt.checks) {
      propose(attempt);
    } else {
      if (known) {
        attempt.checks = true;
        checking = attempt.promotion.canCheckWrites() ? attempt : null;
        attempt.unproved = proposer.apply(attempt.promotion.marker());
      }
      later.accept(LOOK_AGAIN, () -> review(attempt));
    }
  }

  private void propose(Attempt attempt) {
    attempt.proposed = true;
    proposer
        .apply(attempt.command)
        .whenComplete((outcome, failure) -> {
          if (failure == null) {
            attempt.result.complete(outcome);
          } else {
            attempt.result.completeExceptionally(failure);
          }
          later.accept(Duration.ZERO, () -> awaitSwitch(attempt));
        });
  }

  private void awaitSwitch(Attempt attempt) {
    if (attempt.equals(checking)
        && attempt.stillLeads.getAsBoolean()
        && attempt.promotion.isSwitching()) {
      later.accept(LOOK_AGAIN.multipliedBy(10), () -> awaitSwitch(attempt));
    } else {
      stopChecking(attempt);
    }
  }

  private void stopChecking(Attempt attempt) {
    if (attempt.equals(checking)) {
      checking = null;
      ended = attempt.proposed ? attempt : ended;
    }
  }

  /** The attempt that a write must be checked for. Its usual rows may be from before the switch. */
  private @Nullable Attempt dueFor(Second second) {
    return checking != null ? checking : Objects.equals(second.after, ended) ? null : ended;
  }

  /** Starts to get a write's rows in the build, if it needs them and they are on other machines. */
  void admit(Second second, Proposal.Save save) {
    second.after = ended;
    fetch(second, save);
  }

  private void fetch(Second second, Proposal.Save save) {
    Attempt attempt = dueFor(second);
    if (attempt == null || !Vetting.isChecked(save)) {
      second.attempt = null;
    } else if (!attempt.equals(second.attempt)) {
      RemoteRows remote = attempt.promotion.remote();
      second.attempt = attempt;
      second.sinceNanos = 0;
      second.fetch =
          remote == null
              ? null
              : new RowFetch(remote, RowWrite.group(save).rows(), recent, clock.nanos());
    }
  }

  /**
   * Adds the build's check to the usual one. False if the write is to wait for the rows.
   *
   * @param fetched whether the usual one has rows that were asked for when the write came
   */
  boolean prepare(Second second, Vetting.Check check, boolean fetched) {
    second.after = fetched ? second.after : ended;
    fetch(second, check.save());
    Attempt attempt = second.attempt;
    if (attempt == null) {
      return true;
    }
    RowCheck ofBuild;
    try {
      ofBuild = prepare(attempt.promotion, second.fetch, check.save());
    } catch (NotReadyException e) {
      ofBuild = null;
    }
    if (ofBuild != null) {
      check.rows().alsoAgainst(ofBuild);
      return true;
    }
    second.sinceNanos = second.sinceNanos == 0 ? clock.nanos() : second.sinceNanos;
    return clock.nanos() - second.sinceNanos > ROWS_PATIENCE.toNanos();
  }

  private @Nullable RowCheck prepare(
      Promotion build, @Nullable RowFetch fetch, Proposal.Save save) {
    if (fetch != null) {
      CheckedRows rows = fetch.rows(recent, clock.nanos());
      RowCheck check = rows == null ? null : against(rows, save);
      return rows != null && check != null && fetch.hasWhole(check.readWhole(), rows, recent)
          ? check
          : null;
    }
    TableView view = build.view();
    return view == null
        ? null
        : Vetting.unlessTableFails(
            () ->
                view.open().position() >= recent.after()
                    ? against(new ViewRows(view), save)
                    : closed(view),
            () -> closed(view));
  }

  private RowCheck against(CheckedRows rows, Proposal.Save save) {
    return new RowCheck(WriteSurvey.of(save, rows, recent), rows, recent, null);
  }

  private static @Nullable RowCheck closed(TableView view) {
    view.close();
    return null;
  }

  /** What is to be proposed, given the usual check's verdict. */
  Proposal judge(Second second, Vetting.Check check, Proposal verdict) {
    Attempt attempt = dueFor(second);
    if (attempt == null || !(verdict instanceof Proposal.Save kept) || !Vetting.isChecked(kept)) {
      return verdict;
    }
    Proposal ofBuild = attempt.equals(second.attempt) ? check.rows().otherVerdict() : null;
    if (ofBuild instanceof Proposal.Save fitting && kept.faults().containsAll(fitting.faults())) {
      return verdict;
    } else if (!attempt.proposed) {
      second.unproved = true;
      return verdict;
    }
    // The build's verdict serves only if it leaves out all that the usual one does.
    boolean serves =
        ofBuild instanceof Proposal.Save fitting
            ? fitting.faults().containsAll(kept.faults())
            : kept.faults().equals(check.save().faults());
    return ofBuild != null && serves ? ofBuild : new Proposal.Decline(kept.claim(), UNCHECKED);
  }

  /** Notes the write that {@link #judge} has just let through. */
  void proposed(Second second, CompletableFuture<Outcome> outcome) {
    if (second.unproved && checking != null) {
      checking.unproved = outcome;
    }
  }
}
