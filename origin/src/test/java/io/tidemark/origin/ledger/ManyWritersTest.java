package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.Change;
import io.tidemark.core.Cursors;
import io.tidemark.core.Rope;
import io.tidemark.core.Write;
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
        new Proposal.Sow("s", new UUID(3, 4), new Cursors(0, List.of(), cursors, List.of())),
        new Proposal.FinishSeed("s"));
  }

  private static Proposal.Save write(long seq) {
    var parts = List.of(Write.of(List.of(Change.delete("k"))));
    return new Proposal.Save(new Claim.Numbered("w0", seq, seq), parts, false, List.of());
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
