package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyRulesTest {
  private final TestLedger member =
      new TestLedger() {
        @Override
        public List<String> features() {
          return Features.supported();
        }
      };

  private static Proposal save(IdempotencyKey claim, long second) {
    return new Proposal.Save(
        claim, List.of(Write.of(List.of(Change.delete("k"))).at(second)), false, List.of());
  }

  private static Proposal copy(
      long after, long second, List<Cursors.Bookmark> bookmarks, List<Cursors.Writer> writers) {
    var own = new IdempotencyKey.Offsets(Copy.SOURCE, after, after + 1, 0, "log");
    return save(
        new IdempotencyKey.Copied(own, List.of(), bookmarks, false, null, 0, List.of(), writers),
        second);
  }

  @Test
  void aWriterThatWroteToBothStopsTheCopyAlthoughEarlierWritersWereNotCounted() {
    member.apply(copy(0, 0, List.of(), List.of()), save(new IdempotencyKey.Numbered("w", 1, 7), 0));
    assertThat(member.refusal(copy(1, 0, List.of(), List.of(Cursors.Writer.of("w", 1)))))
        .isEqualTo(Outcome.Reason.FOLLOWED_TWICE);
  }

  @Test
  void soDoesAnEarlierReleasesRunThatALoadHereHasTakenOver() {
    member.apply(copy(0, 0, List.of(new Cursors.Bookmark("write/x", 1, "10 1")), List.of()));
    assertThat(
            member.refusal(
                copy(1, 0, List.of(new Cursors.Bookmark("write/x", 2, "20 1")), List.of())))
        .isNull();
    member.apply(save(new IdempotencyKey.Marked("write/x", 3, "overtaken", 7, null), 0));
    assertThat(
            member.refusal(
                copy(2, 0, List.of(new Cursors.Bookmark("write/x", 3, "30 1")), List.of())))
        .isEqualTo(Outcome.Reason.FOLLOWED_TWICE);
  }

  @Test
  void ownWritesAndSweepsLeaveLaterCopiesTheirTimes() {
    member.apply(
        copy(0, 990, List.of(), List.of()),
        new Proposal.Proof(Copy.SOURCE, List.of(Copy.SOURCE), Moment.NONE));
    member.apply(new Proposal.Level(1, Moment.NONE, 995_000));
    member.apply(save(new IdempotencyKey.Numbered("w", 1, 7), 0), new Proposal.Sweep(0, 1));
    member.apply(copy(1, 996, List.of(), List.of()), new Proposal.Retire(Copy.SOURCE));
    member.apply(save(new IdempotencyKey.Numbered("w", 2, 7), 0));
    assertThat(member.batches.stream().flatMap(batch -> batch.writes().stream()).map(Write::time))
        .containsExactly(990L, 995L, 995L, 996L, 996L);
  }

  @Test
  void aTakeoverKeepsWhatThePrimarysFeedsHadPassedBeforeAnyFeatureIsEnabled() {
    var standby = new TestLedger();
    standby.apply(
        copy(0, 0, List.of(), List.of()),
        new Proposal.Proof(
            Copy.SOURCE, List.of(Copy.SOURCE), Moment.NONE.withPosition(TestLedger.LOG, 1)));
    standby.apply(new Proposal.Retire(Copy.SOURCE));
    assertThat(standby.ledger.followedFeedsPassed()).isEqualTo(1);
  }

  /** As a leader of release 0.4.0 lets it, until the strict rules are enabled. */
  @Test
  void aCopiedWriterThatStartedAgainAtOneConfusesNeitherALaterCopyNorAnHeir() {
    var old = new TestLedger();
    List<Cursors.Writer> there = List.of(Cursors.Writer.of("w", 2).withFirst(5));
    old.apply(copy(0, 0, List.of(), there));
    member.apply(new Proposal.StartRestore("seed", TestLedger.LOG, old.ledger.cursors(1)));
    member.apply(new Proposal.FinishRestore("seed"));
    assertThat(old.refusal(save(new IdempotencyKey.Numbered("w", 1, 7), 0))).isNull();
    assertThat(old.refusal(save(new IdempotencyKey.Numbered("w", 2, 8), 0))).isNull();
    assertThat(old.refusal(copy(1, 0, List.of(), there))).isNull();
    assertThat(old.ledger.head()).isEqualTo(4);
    assertThat(member.refusal(save(new IdempotencyKey.Numbered("w", 3, 9), 0)))
        .isEqualTo(Outcome.Reason.WRITER_NOT_COPIED);
  }
}
