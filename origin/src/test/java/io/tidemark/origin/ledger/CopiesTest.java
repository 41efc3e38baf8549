package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.simkit.Seed;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A followed cluster's log, beside a connector that reads the same topic. */
class CopiesTest {
  private final TestLedger member = new TestLedger();

  /** The records after one offset, each of two changes. */
  private static Write records(long after, long through, long gap) {
    List<Long> offsets =
        LongStream.rangeClosed(after + 1, through)
            .flatMap(o -> LongStream.of(o, o))
            .boxed()
            .toList();
    return new Write(offsets.stream().map(o -> Change.delete("k" + o)).toList(), "t", offsets, gap);
  }

  private static Proposal copy(String log, long after, Write write) {
    var own =
        new IdempotencyKey.Offsets(Copy.SOURCE, after, after + write.changes().size(), 0, log);
    var reach = new Copy.Reach("t", "topic", write.offsets().getLast(), write.gap() < 0);
    return new Proposal.Save(
        new IdempotencyKey.Copied(own, List.of(reach)), List.of(write), false, List.of());
  }

  private List<Long> loggedOffsets() {
    return member.batches.stream()
        .flatMap(batch -> batch.writes().stream())
        .flatMap(write -> write.offsets().stream())
        .toList();
  }

  private long offsetOfTopic() {
    return member.ledger.sources().stream()
        .filter(source -> source.name().equals("t"))
        .mapToLong(Source::offset)
        .findFirst()
        .orElse(-1);
  }

  @Test
  void aCopyAndAConnectorThatOvertakeEachOtherSaveEachRecordOnceAndInOrder() {
    var random = new Random(Seed.fresh());
    long copied = -1;
    for (int step = 0; step < 500; step++) {
      long more = random.nextInt(1, 6);
      if (random.nextInt(3) > 0) {
        Proposal next = copy("log", 2 * (copied + 1), records(copied, copied + more, 0));
        assertThat(member.refusal(next)).isNull();
        assertThat(member.refusal(next)).isEqualTo(Reason.WRONG_OFFSET);
        copied += more;
      } else {
        long after = offsetOfTopic();
        var claim = new IdempotencyKey.Offsets("t", after, after + more, 0, "topic");
        member.apply(
            new Proposal.Save(claim, List.of(records(after, after + more, 0)), false, List.of()));
      }
    }
    assertThat(loggedOffsets()).isEqualTo(records(-1, offsetOfTopic(), 0).offsets());
  }

  @Test
  void offsetsThatTheFollowedSourceUsedAgainAreCopiedAgain() {
    member.apply(copy("log", 0, records(-1, 2, 0)), copy("log", 6, records(0, 1, -1)));
    assertThat(loggedOffsets()).containsExactly(0L, 0L, 1L, 1L, 2L, 2L, 1L, 1L);
    assertThat(offsetOfTopic()).isEqualTo(1);
  }

  @Test
  void aRewindIsRefusedWhileAConnectorHereReadsTheSource() {
    var notes = new FeedNotes(null, "epoch 1", false, FieldCounts.NONE, List.of());
    var claim = new IdempotencyKey.Offsets("t", -1, 1, 0, "topic", notes);
    member.apply(new Proposal.Save(claim, List.of(records(-1, 1, 0)), false, List.of()));
    assertThat(member.refusal(copy("log", 0, records(0, 1, -1)))).isEqualTo(Reason.IDENTITY_TAKEN);
    assertThat(loggedOffsets()).containsExactly(0L, 0L, 1L, 1L);
  }

  @Test
  void aCopyOfAnotherLogIsRefused() {
    member.apply(copy("log", 0, records(-1, 0, 0)));
    assertThat(member.refusal(copy("other", 2, records(0, 1, 0)))).isEqualTo(Reason.WRONG_IDENTITY);
    assertThat(loggedOffsets()).containsExactly(0L, 0L);
  }

  @Test
  void aSeedKeepsItsSourcesOnceItHasItsTable() {
    var restored =
        new TestLedger() {
          @Override
          public List<String> features() {
            return Features.supported();
          }

          @Override
          public boolean hasVersions() {
            return ledger.seed() != null;
          }
        };
    member.apply(copy("log", 0, records(-1, 0, 0)));
    restored.apply(new Proposal.StartRestore("seed", TestLedger.LOG, member.ledger.cursors(1)));
    member.apply(copy("log", 2, records(0, 1, 0)));
    restored.apply(new Proposal.StartRestore("seed", TestLedger.LOG, member.ledger.cursors(1)));
    assertThat(restored.ledger.offset("t")).isZero();
  }
}
