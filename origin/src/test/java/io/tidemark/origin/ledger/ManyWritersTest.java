package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.api.write.Receipt;
import io.tidemark.api.write.Submission;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.source.Cursors;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyWritersTest {
  private final TestLedger member = new TestLedger();

  private void seed(int writers, int writes) {
    long[] fingerprints = new Random(1).longs(writes).toArray();
    var cursors =
        IntStream.range(0, writers)
            .mapToObj(i -> Cursors.Writer.of("w" + i, writes, fingerprints))
            .toList();
    member.apply(
        new Proposal.StartRestore(
            "s", new UUID(3, 4), new Cursors(0, List.of(), cursors, List.of())),
        new Proposal.FinishRestore("s"));
  }

  private static Proposal.Save write(long seq) {
    var parts = List.of(Write.of(List.of(Change.delete("k"))));
    return new Proposal.Save(new IdempotencyKey.Numbered("w0", seq, seq), parts, false, List.of());
  }

  @Test
  void aSnapshotCopiesNoWritersHistory() {
    seed(1000, Writers.KEPT);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Rope state = member.ledger.capture();
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(state.length() / 4);
    assertThat(state.length()).isGreaterThan(16_000_000);
  }

  private static Proposal.Save faulty(String writer, long seq, List<Receipt.Fault> faults) {
    return new Proposal.Save(
        new IdempotencyKey.Numbered(writer, seq, seq), List.of(), true, faults);
  }

  @Test
  void theWritersWithTheMostFaultsLoseTheirOldestAndARetryOfThoseIsRefused() {
    List<Receipt.Fault> most =
        IntStream.range(0, Submission.MAX_PARTS)
            .mapToObj(part -> new Receipt.Fault(part, 0, RowEditor.Outcome.NOT_A_NUMBER))
            .toList();
    Proposal modest = faulty("modest", 1, most.subList(0, 2));
    List<Outcome> modestAnswer = member.apply(modest);
    var restarted = new TestLedger();
    List<Outcome> lastAnswer = List.of();
    for (int seq = 1; seq <= 700; seq++) {
      if (seq == 400) {
        restarted.ledger.restore(member.ledger.snapshot());
      }
      for (String writer : List.of("a", "b")) {
        lastAnswer = member.apply(faulty(writer, seq, most));
        if (seq >= 400) {
          restarted.apply(faulty(writer, seq, most));
        }
      }
    }

    assertThat(member.ledger.capture().length()).isLessThan((int) Writers.FAULT_BYTES + 100_000);
    assertThat(member.apply(modest)).isEqualTo(modestAnswer);
    assertThat(member.apply(faulty("b", 700, most))).isEqualTo(lastAnswer);
    assertThat(member.apply(faulty("b", 1, most)).getFirst())
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Outcome.Reason.NUMBER_TOO_OLD));
    for (int seq = 1; seq <= 700; seq += 7) {
      Proposal retry = faulty("a", seq, List.of());
      assertThat(restarted.apply(retry)).isEqualTo(member.apply(retry));
    }
  }

  @Test
  void aWriteAfterASnapshotCopiesLittleOfItsWritersHistory() {
    var history = WriterHistory.seeded(Writers.KEPT, Writers.KEPT, new long[Writers.KEPT], 0);
    var receipt = new Receipt(0, 1, List.of());
    history.add(1, receipt, 0);
    history.shareRing(new Rope.Builder());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    history.add(2, receipt, 0);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4000);
  }

  @Test
  void laterWritesLeaveASnapshotAsItWas() {
    seed(2, Writers.KEPT - 3);
    for (long seq = Writers.KEPT - 2; seq < Writers.KEPT + 3; seq++) {
      Rope state = member.ledger.capture();
      byte[] bytes = state.toBytes();
      Outcome saved = member.apply(write(seq)).getFirst();
      assertThat(saved).isInstanceOf(Outcome.Saved.class);
      assertThat(state.toBytes()).isEqualTo(bytes);

      var restarted = new TestLedger();
      restarted.ledger.restore(member.ledger.snapshot());
      assertThat(restarted.apply(write(seq))).containsExactly(saved);
    }
  }
}
