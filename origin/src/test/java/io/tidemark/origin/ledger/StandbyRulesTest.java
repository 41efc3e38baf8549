package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.source.Cursors;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private static void follow(TestLedger standby) {
    var cursors = new Cursors(0, List.of(Cursors.Source.at(Copy.SOURCE, "log", 0)), List.of());
    standby.apply(new Proposal.StartRestore(Copy.SEED, TestLedger.LOG, cursors));
    standby.apply(new Proposal.FinishRestore(Copy.SEED));
    standby.apply(new Proposal.Proof(Copy.SOURCE, List.of(Copy.SOURCE), Moment.NONE));
  }

  @Test
  void aTableInUseThatAnEarlierReleaseCopiedIntoHasTakenOver() {
    follow(member);
    member.apply(save(new IdempotencyKey.Numbered("w", 1, 7), 0));
    assertThat(member.ledger.isFollowing()).isTrue();
    member.apply(new Proposal.Retire(Copy.SOURCE));

    // Its leader let these through.
    member.apply(new Proposal.FinishRestore(Copy.SEED));
    assertThat(member.refusal(copy(0, 0, List.of(), List.of()))).isNull();

    assertThat(member.ledger.isFollowing()).isFalse();
    assertThat(member.ledger.keptRefusal((Proposal.Save) copy(1, 0, List.of(), List.of())).reason())
        .isEqualTo(Outcome.Reason.TAKEN_OVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLedgerRefusesAFollowedTableAfterATakeoverOnceEveryOriginDoes(boolean enabled) {
    var standby =
        new TestLedger() {
          @Override
          public boolean commitsCopy(byte[] command) {
            return true;
          }
        };
    standby.featuresOn = enabled ? Features.supported() : Features.BASELINE;
    follow(standby);
    var commit = new Proposal.Command(new byte[1]);
    assertThat(standby.refusal(commit)).isNull();
    standby.apply(new Proposal.Retire(Copy.SOURCE));
    assertThat(standby.refusal(commit)).isEqualTo(enabled ? Outcome.Reason.TAKEN_OVER : null);
  }

  @Test
  void aSnapshotNamesTheFeatureThatHeldTimeNeeds() {
    var restored = new TestLedger();
    restored.apply(new Proposal.OpenWriter(0));
    assertThat(namedFeatures(restored)).isEmpty();
    restored.apply(new Proposal.AllowHeldTime());
    assertThat(namedFeatures(restored)).containsExactly(Features.RELEASE_5);
  }

  private static List<String> namedFeatures(TestLedger of) {
    var in = new Decoder(of.ledger.snapshot());
    FeatureLevel.decode(in, "Raft snapshot");
    return Features.read(in.nested().fields());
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
