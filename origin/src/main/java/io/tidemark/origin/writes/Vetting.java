package io.tidemark.origin.writes;

import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks writes against the live table, and decides what becomes of them when it is of no use. It
 * never waits. For use under the lock of the {@link WriterQueues}, except where a method says
 * otherwise.
 */
final class Vetting {
  private static final Duration REMEMBERED = Duration.ofMillis(250);

  /** A survey whose sizes may be further off than this is made again. */
  private static final long MAX_SLACK_BYTES = 64 << 10;

  private static final String OWN_TABLE_BEHIND = "the leader's table is loading or behind";

  /**
   * A check that is ready to run, on any one thread.
   *
   * @param lack why it lacks a table that exists; null if it does not
   */
  record Check(Proposal.Save save, RowCheck rows, @Nullable String lack) {
    /** Whether it can only turn the write down, for want of the table. */
    boolean isFutile() {
      return lack != null && (isChecked(save) || rows.isTight());
    }
  }

  private final TableChecks tables;
  private final RecentWrites recent;
  private final Clock clock;
  private final WriterQueues.Applied applied;
  private final WindowOpeners openers;
  private final Loop loop;
  private volatile boolean watchesHold;
  private volatile boolean closed;

  /** Those of the writes whose turn has come. The recent writes are kept for their answers. */
  private final Set<RowFetch> awaited = new HashSet<>();

  private volatile long tablelessAtNanos;

  Vetting(
      TableChecks tables,
      RecentWrites recent,
      Clock clock,
      WriterQueues.Applied applied,
      Loop loop,
      Executor workers) {
    this.loop = loop;
    this.applied = applied;
    this.openers = new WindowOpeners(workers, applied::heldLog);
    this.clock = clock;
    this.tablelessAtNanos = clock.nanos() - REMEMBERED.toNanos();
    this.tables = tables;
    this.recent = recent;
  }

  /** Forgets the writes that the table shows, and tells whether it is working through the rest. */
  boolean follow() {
    RemoteRows remote = tables.remote();
    if (remote != null) {
      long shown = Math.min(remote.position(), recent.savedThrough());
      recent.trim(
          awaited.stream().mapToLong(RowFetch::atLeast).reduce(shown, Math::min), clock.nanos());
      return true;
    }
    return unlessTableFails(
        () -> {
          try (TableView view = open(TableView::open)) {
            return view != null;
          }
        },
        () -> false);
  }

  /** Does part of a later {@link #prepare} now. Null if there is no table to do it with. */
  @Nullable WriteSurvey survey(Proposal.Save save) {
    if (tables.remote() != null) {
      return null;
    }
    return unlessTableFails(
            () -> {
              try (TableView view = open(TableView::open)) {
                return Optional.ofNullable(view)
                    .map(open -> WriteSurvey.of(save, new ViewRows(open), recent));
              }
            },
            Optional::<WriteSurvey>empty)
        .orElse(null);
  }

  /** Starts to get a write's rows, if they are on other machines. It must be {@link #forget}ten. */
  @Nullable RowFetch fetch(Proposal.Save save) {
    RemoteRows remote = tables.remote();
    return remote == null
        ? null
        : new RowFetch(
            remote,
            isChecked(save) ? RowWrite.group(save).rows() : List.of(),
            recent,
            clock.nanos());
  }

  void forget(@Nullable RowFetch fetch) {
    awaited.remove(fetch);
  }

  /** A check against fetched rows; null while they are awaited. */
  @Nullable Check prepare(Proposal.Save sent, RowFetch fetch) {
    awaited.add(fetch);
    follow();
    try {
      CheckedRows rows = fetch.rows(recent, clock.nanos());
      if (rows == null) {
        return null;
      }
      long heldSeconds = heldSeconds();
      Proposal.Save save = heldSeconds == 0 ? sent : signed(sent);
      if (heldSeconds != 0 && isChecked(save)) {
        save =
            new CounterWindows(rows, heldSeconds, recent, openers, rows.time(), true).place(save);
      }
      var check = new RowCheck(WriteSurvey.of(save, rows, recent), rows, recent, headroom(save));
      return !(isChecked(save) || check.isTight())
              || fetch.hasWhole(check.readWhole(), rows, recent)
          ? new Check(save, check, null)
          : null;
    } catch (NotReadyException e) {
      return blind(sent, Failures.describe(e));
    }
  }

  private Check blind(Proposal.Save save, String lack) {
    return new Check(
        save, new RowCheck(WriteSurvey.of(save, null, recent), null, recent, headroom(save)), lack);
  }

  /** Asked after the recent writes are trimmed, so that each counts at least once. */
  private @Nullable Headroom headroom(Proposal.Save save) {
    return save.claim() instanceof IdempotencyKey.Copied
        ? null
        : Headroom.of(applied.restrictions(), applied::tableSize);
  }

  /** The check must be run, or its rows closed. */
  Check prepare(Proposal.Save sent, @Nullable WriteSurvey ahead) {
    long heldSeconds = heldSeconds();
    boolean held = heldSeconds != 0 && needsRows(sent);
    return unlessTableFails(
        () -> {
          Proposal.Save save = held ? inWindows(signed(sent), heldSeconds) : sent;
          TableView view = open(TableView::open);
          CheckedRows rows = view == null ? null : new ViewRows(view);
          try {
            WriteSurvey survey =
                (!held && ahead != null && ahead.slackBytes(recent) <= MAX_SLACK_BYTES)
                    ? ahead
                    : WriteSurvey.of(save, rows, recent);
            return new Check(save, new RowCheck(survey, rows, recent, headroom(save)), null);
          } catch (RuntimeException e) {
            if (view != null) {
              view.close();
            }
            throw e;
          }
        },
        () -> blind(sent, OWN_TABLE_BEHIND));
  }

  private long heldSeconds() {
    long seconds = applied.heldSeconds();
    if (seconds != 0 && !watchesHold) {
      watchesHold = true;
      forgetAfterHold();
    }
    return seconds;
  }

  /** A member that has lost the lead checks no more writes, so it takes a timer. */
  private void forgetAfterHold() {
    if (applied.heldSeconds() != 0 && !closed) {
      loop.schedule(Duration.ofMinutes(1), this::forgetAfterHold);
    } else {
      openers.clear();
      watchesHold = false;
    }
  }

  /** Returns the write with its writer named as the log will have it. */
  private Proposal.Save signed(Proposal.Save save) {
    openers.missed(recent.missedThrough());
    return !applied.hasRelease5()
        ? save
        : save.withParts(save.parts().stream().map(part -> part.by(save.writerOf(part))).toList());
  }

  /** Takes a write as it is proposed. The result is to hear whether it was saved as that. */
  Consumer<Boolean> proposed(Proposal.Save save) {
    if (heldSeconds() == 0) {
      return _ -> {};
    }
    var draft = WindowOpeners.Draft.of(signed(save).parts());
    openers.proposed(draft);
    return saved -> openers.settle(draft, saved);
  }

  private Proposal.Save inWindows(Proposal.Save save, long heldSeconds) {
    long nowSeconds;
    try (TableView present = open(TableView::open)) {
      if (present == null || save.claim() instanceof IdempotencyKey.Copied) {
        return save;
      }
      nowSeconds = present.time();
    }
    try (TableView held = open(view -> view.openAt(heldSeconds))) {
      return held == null
          ? save
          : new CounterWindows(
                  new ViewRows(held),
                  heldSeconds,
                  recent,
                  openers,
                  nowSeconds,
                  applied.hasRelease5())
              .place(save);
    }
  }

  /** A view over which the recent writes give the head; null if there is no table. */
  private @Nullable TableView open(UnaryOperator<TableView> opener) {
    TableView view = null;
    try {
      TableView unopened = tables.viewForWrites();
      view = unopened == null ? null : opener.apply(unopened);
    } finally {
      if (view == null) {
        recent.trimSaved(clock.nanos());
      }
    }
    if (view != null && !recent.trim(view.position(), clock.nanos())) {
      view.close();
      throw new NotReadyException("the table lacks changes that are no longer at hand");
    }
    return view;
  }

  /** The write as it is to be proposed, which may be without its changes. Any thread. */
  Proposal run(Check check) {
    try (RowCheck rows = check.rows) {
      if (check.save.claim() instanceof IdempotencyKey.Copied) {
        return check.save;
      }
      return check.isFutile()
          ? unchecked(check)
          : unlessTableFails(rows::run, () -> unchecked(check));
    }
  }

  private Proposal unchecked(Check check) {
    Proposal.Save save = check.save;
    if (!needsRows(save) && !check.rows.isTight()) {
      return save;
    }
    tablelessAtNanos = clock.nanos();
    String why =
        Objects.requireNonNullElse(check.lack, OWN_TABLE_BEHIND)
            + ", so changes to tags cannot be checked yet; send the same write again";
    return new Proposal.Decline(save.claim(), new Outcome.Refused(Reason.TABLE_BEHIND, why));
  }

  static boolean isChecked(Proposal.Save save) {
    return !(save.claim() instanceof IdempotencyKey.Copied) && needsRows(save);
  }

  /** An increment could overwrite a non-number, and new tags could overfill their row. */
  private static boolean needsRows(Proposal.Save save) {
    return save.parts().stream()
        .flatMap(part -> part.changes().stream())
        .anyMatch(
            change -> change.op() == Change.Op.INCREMENT || change.op() == Change.Op.SET_TAGS);
  }

  /** Changes are parsed before they get here, so malformed tags are a row that has rotted. */
  static <T extends @Nullable Object> T unlessTableFails(Supplier<T> work, Supplier<T> otherwise) {
    try {
      return work.get();
    } catch (NotReadyException | DivergedException | ViewExpiredException | MalformedException e) {
      return otherwise.get();
    }
  }

  /** Any thread. */
  void close() {
    closed = true;
    openers.clear();
  }

  /** Whether a write was just held back for want of a table. Any thread. */
  boolean lacksTable() {
    return clock.nanos() - tablelessAtNanos < REMEMBERED.toNanos();
  }
}
