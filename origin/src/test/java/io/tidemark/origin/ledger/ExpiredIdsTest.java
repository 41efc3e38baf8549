package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Write;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiredIdsTest {
  private TestLedger member = new TestLedger();

  private Outcome write(String id, long seq) {
    var save =
        new Proposal.Save(new IdempotencyKey.Numbered(id, seq, 0), List.of(), false, List.of());
    return member.apply(save).getFirst();
  }

  private long nextSeqOfExpired(String id) {
    var refusal = (Outcome.Refused) write(id, 9);
    assertThat(refusal.reason()).isEqualTo(Outcome.Reason.WRITER_EXPIRED);
    return refusal.number();
  }

  private void goBackTo(byte[] snapshot) {
    member = new TestLedger();
    member.ledger.restore(snapshot);
  }

  private void pushOutAll() {
    var opens =
        Collections.nCopies(Writers.GENERATED_CAP + ExpiredIds.CAP + 1, new Proposal.OpenWriter(5));
    member.apply(opens.toArray(Proposal[]::new));
  }

  @Test
  void anExpiredIdIsToldHowFarThisLogHasIt() {
    String id = member.open();
    write(id, 1);
    member.nowMillis += 2 * Writers.GENERATED_LIFE.toMillis();
    assertThat(nextSeqOfExpired(id)).isEqualTo(2);

    byte[] copy = member.ledger.snapshot();
    String later = member.open();
    goBackTo(copy);
    assertThat(nextSeqOfExpired(id)).isEqualTo(2);
    assertThat(nextSeqOfExpired(later)).isOne();
    assertThat(nextSeqOfExpired("generated/another-log/9")).isEqualTo(ExpiredIds.UNKNOWN);
  }

  @Test
  void anIdThatIsNoLongerListedIsNotSaidToHaveLostAnything() {
    String id = member.open();
    write(id, 1);
    pushOutAll();
    assertThat(nextSeqOfExpired(id)).isEqualTo(ExpiredIds.UNKNOWN);
  }

  @Test
  void aLossShowsHoweverManyIdsHaveComeSince() {
    String id = member.open();
    byte[] copy = member.ledger.snapshot();
    long confirmed = saveAfterRestart(id, 1);
    goBackTo(copy);
    long other = saveAfterRestart(member.open(), 2);
    pushOutAll();
    assertThat(member.ledger.cursors(0).epochs().getFirst().id())
        .isEqualTo(other)
        .isNotEqualTo(confirmed);
  }

  private long saveAfterRestart(String id, long process) {
    member.apply(
        new Proposal.Beat(new Node("o", Role.ORIGIN, "z", "", ""), process, 0, false, List.of()));
    var parts = List.of(Write.of(List.of(Change.delete("k"))));
    var save = new Proposal.Save(new IdempotencyKey.Numbered(id, 1, 0), parts, false, List.of());
    return ((Outcome.Saved) member.apply(save).getFirst()).epoch();
  }
}
