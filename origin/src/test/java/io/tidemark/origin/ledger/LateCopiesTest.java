package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write is refused, its row is mended, and a copy that was held up passes the leader's check. */
class LateCopiesTest {
  private TestLedger member = new TestLedger();

  private static Proposal save(IdempotencyKey claim) {
    var write = Write.of(List.of(Change.increment("k", "n", 1)));
    return new Proposal.Save(claim, List.of(write), false, List.of());
  }

  private void refuse(IdempotencyKey claim, Reason reason) {
    member.apply(new Proposal.Decline(claim, new Outcome.Refused(reason, "no")));
  }

  private void restart() {
    byte[] snapshot = member.ledger.snapshot();
    member = new TestLedger();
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

  @Test
  @ExpectedToFail("the copy is just like a source's new try, after the row was mended")
  void aSourcesRefusedWriteIsNotSavedLater() {
    var claim = new IdempotencyKey.Offsets("s", -1, 0, 0, "");
    refuse(claim, Reason.NOT_A_NUMBER);
    var write = new Write(List.of(Change.increment("k", "n", 1)), "s", List.of(0L));
    member.apply(new Proposal.Save(claim, List.of(write), false, List.of()));
    assertThat(member.ledger.head()).isZero();
  }
}
