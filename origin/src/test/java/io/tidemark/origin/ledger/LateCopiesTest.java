package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Write;
import io.tidemark.core.row.RowEditor;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A write is refused, its row is mended, and a copy that was held up passes the leader's check. */
class LateCopiesTest {
  private final List<String> features = new ArrayList<>();
  private TestLedger member = newMember();

  private TestLedger newMember() {
    return new TestLedger() {
      @Override
      public List<String> features() {
        return features;
      }
    };
  }

  private static Proposal save(IdempotencyKey claim) {
    var write = Write.of(List.of(Change.increment("k", "n", 1)));
    return new Proposal.Save(claim, List.of(write), false, List.of());
  }

  private void refuse(IdempotencyKey claim, Reason reason) {
    member.apply(new Proposal.Decline(claim, new Outcome.Refused(reason, "no")));
  }

  private void restart() {
    byte[] snapshot = member.ledger.snapshot();
    member = newMember();
    member.ledger.restore(snapshot);
    assertThat(member.ledger.snapshot()).isEqualTo(snapshot);
  }

  @Test
  void aWritersRefusedChangesAreSavedOnlyUnderItsNextNumber() {
    refuse(new IdempotencyKey.Numbered("w", 1, 7), Reason.NOT_A_NUMBER);
    refuse(new IdempotencyKey.Numbered("w", 1, 8), Reason.OVERFLOW);
    restart();

    assertThat(member.refusal(save(new IdempotencyKey.Numbered("w", 1, 7))))
        .isEqualTo(Reason.NOT_A_NUMBER);
    assertThat(member.refusal(save(new IdempotencyKey.Numbered("w", 1, 8))))
        .isEqualTo(Reason.OVERFLOW);
    assertThat(member.refusal(save(new IdempotencyKey.Numbered("other", 1, 7)))).isNull();
    assertThat(member.refusal(save(new IdempotencyKey.Numbered("w", 1, 9)))).isNull();
    assertThat(member.refusal(save(new IdempotencyKey.Numbered("w", 2, 7)))).isNull();
  }

  @Test
  void aCommandsRefusedWriteIsSavedOnlyByAnotherRun() {
    var first = new IdempotencyKey.Marked("write/a", 1, "3", 7, Follows.of(null));
    refuse(first, Reason.ROW_TOO_LARGE);

    assertThat(member.refusal(save(first))).isEqualTo(Reason.ROW_TOO_LARGE);
    member.apply(save(new IdempotencyKey.Marked("write/a", 1, "3", 8, Follows.of(null))));
    assertThat(member.ledger.head()).isOne();
  }

  @Test
  void aWriteThatWasOnlyPutOffIsSavedWhenItComesAgain() {
    refuse(new IdempotencyKey.Numbered("w", 1, 7), Reason.TABLE_BEHIND);
    assertThat(member.refusal(save(new IdempotencyKey.Numbered("w", 1, 7)))).isNull();
  }

  private static Proposal.Save tryOf(long attempt, String... keys) {
    var notes = new FeedNotes(null, null, false, FieldCounts.NONE, List.of(), attempt);
    var claim = new IdempotencyKey.Offsets("s", -1, keys.length - 1, 0, "", notes);
    var write =
        new Write(
            Stream.of(keys).map(key -> Change.increment(key, "n", 1)).toList(),
            "s",
            LongStream.range(0, keys.length).boxed().toList());
    return new Proposal.Save(claim, List.of(write), false, List.of());
  }

  private void refuse(Proposal.Save save, int change) {
    member.apply(
        Proposal.Decline.forRow(
            save,
            new Outcome.Refused(
                Reason.NOT_A_NUMBER,
                "no",
                change,
                List.of(new Receipt.Fault(0, change, RowEditor.Outcome.NOT_A_NUMBER)))));
  }

  @Test
  void oneRefusalTooManyForgetsOnlyTheOldestOfAWriter() {
    features.add(Features.STRICT_RULES);
    for (int i = Refusals.CAP; i > 0; i--) {
      refuse(new IdempotencyKey.Numbered("w", 1, i), Reason.OVERFLOW);
    }
    restart();
    refuse(new IdempotencyKey.Numbered("other", 1, 7), Reason.OVERFLOW);
    assertThat(member.ledger.wouldTake(new IdempotencyKey.Numbered("w", 1, Refusals.CAP - 1)))
        .isFalse();
    assertThat(member.ledger.wouldTake(new IdempotencyKey.Numbered("w", 1, Refusals.CAP))).isTrue();
  }

  @Test
  void andOnlyTheOldestOfASource() {
    features.add(Features.STRICT_RULES);
    refuse(tryOf(0, "k0"), 0);
    refuse(tryOf(0, "k1"), 0);
    var fault = new Receipt.Fault(0, 0, RowEditor.Outcome.NOT_A_NUMBER);
    for (int from = 2; from < RefusedRecords.CAP; from += 5000) {
      List<Long> others =
          LongStream.range(from, Math.min(from + 5000, RefusedRecords.CAP)).boxed().toList();
      var refusal =
          new Outcome.Refused(
              Reason.NOT_A_NUMBER, "no", 0, Collections.nCopies(others.size(), fault));
      member.apply(new Proposal.Decline(tryOf(0, "k").claim(), refusal, others));
    }
    restart();
    refuse(tryOf(0, "last"), 0);
    assertThat(member.refusal(tryOf(0, "k1"))).isEqualTo(Reason.NOT_A_NUMBER);
    assertThat(member.refusal(tryOf(0, "k0"))).isNull();
  }

  @Test
  void aSourcesRefusedWriteIsNotSavedLater() {
    refuse(tryOf(0, "k"), 0);
    member.apply(tryOf(0, "k"));
    assertThat(member.ledger.head()).isZero();
  }

  @Test
  void norIsAShorterOrLongerTryWithThatRecordThroughIdleWritesAndRestarts() {
    refuse(tryOf(0, "a", "k", "b"), 1);
    assertThat(member.refusal(tryOf(0))).isNull();
    restart();

    assertThat(member.refusal(tryOf(0, "a", "k"))).isEqualTo(Reason.NOT_A_NUMBER);
    assertThat(member.refusal(tryOf(0, "a", "k", "b", "c"))).isEqualTo(Reason.NOT_A_NUMBER);
    assertThat(member.refusal(tryOf(0, "other", "k", "b"))).isEqualTo(Reason.NOT_A_NUMBER);
    assertThat(member.refusal(tryOf(0, "a", "mended", "b"))).isNull();
  }

  @Test
  void onlyAnAttemptAboveAllThatWereRefusedIsJudgedAnew() {
    refuse(tryOf(3, "k"), 0);
    refuse(tryOf(1, "k"), 0);
    restart();

    assertThat(member.refusal(tryOf(2, "k"))).isEqualTo(Reason.NOT_A_NUMBER);
    assertThat(member.refusal(tryOf(3, "k"))).isEqualTo(Reason.NOT_A_NUMBER);
    assertThat(member.refusal(tryOf(4, "k"))).isNull();
  }
}
