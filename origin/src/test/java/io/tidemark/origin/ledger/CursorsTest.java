package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.PlainLayout;
import io.tidemark.core.Write;
import io.tidemark.core.source.CursorBook;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The cursors that batches carry to subscribers, and those that seed a new log. */
class CursorsTest {
  private static final UUID FORMER = new UUID(7, 7);
  private static final List<Change> ONE = List.of(Change.delete("k"));

  private static Proposal numbered(
      String writer, long seq, long fingerprint, List<Change> changes) {
    var claim = new IdempotencyKey.Numbered(writer, seq, fingerprint);
    return new Proposal.Save(claim, List.of(Write.of(changes)), false, List.of());
  }

  /** A change at the next offset or none, and then some offsets that hold nothing. */
  private static Proposal sourced(String source, long after, boolean changes, int unused) {
    var claim =
        new IdempotencyKey.Offsets(
            source, after, after + (changes ? 1 : 0) + unused, 0, "topic-id");
    List<Write> parts = changes ? List.of(new Write(ONE, source, List.of(after + 1))) : List.of();
    return new Proposal.Save(claim, parts, false, List.of());
  }

  private static Proposal junk(String source, long after) {
    var record =
        new Unusable(after + 1, after + 1, 1, "bad_change", "secret", null, new byte[] {7});
    var notes = new FeedNotes(null, "mark-" + after, false, FieldCounts.NONE, List.of(record));
    var claim = new IdempotencyKey.Offsets(source, after, after + 1, 1, "topic-id", notes);
    return new Proposal.Save(claim, List.of(), false, List.of());
  }

  /**
   * Saves a change at the offset of the source's oldest record that is set aside, if it has one.
   */
  private static Proposal replay(TestLedger log, String name) {
    return log.ledger.sources().stream()
        .filter(source -> source.name().equals(name))
        .flatMap(source -> source.kept().stream())
        .<Proposal>map(kept ->
            new Proposal.Save(
                new IdempotencyKey.Resolve(name, List.of(kept.id())),
                List.of(new Write(ONE, name, List.of(kept.record().offset()))),
                false,
                List.of()))
        .findFirst()
        .orElse(new Proposal.Retire(name));
  }

  private static Proposal copy(TestLedger log, TakeoverStatus there) {
    long at = log.ledger.offset(Copy.SOURCE);
    var own = new IdempotencyKey.Offsets(Copy.SOURCE, at, at + 1, 0, "");
    var claim = new IdempotencyKey.Copied(own, List.of(), List.of(), false, List.of(there), 0);
    return new Proposal.Save(claim, List.of(), false, List.of());
  }

  @Test
  void aTakeoverStatesTheFeedOfASourceThatHasReadNothing() {
    var log = new TestLedger();
    log.apply(
        new Proposal.Save(
            new IdempotencyKey.Offsets("t", -1, -1, 0, ""), List.of(), false, List.of()));
    log.apply(copy(log, new TakeoverStatus("t", "f", 0, 0, -1)), numbered("w", 1, 1, ONE));
    var book = new CursorBook(log.ledger.cursors(1));
    log.apply(new Proposal.Retire(Copy.SOURCE));
    log.apply(numbered("w", 2, 2, ONE));
    book.apply(log.batches.getLast().contents());
    assertThat(book.source("t").feed()).isEqualTo("f");
  }

  @Test
  void aFeedWhoseSourcesNeverWriteComesAlongInASubscribersCursors() {
    var former = new TestLedger();
    var book = new CursorBook(former.ledger.cursors(1));
    former.apply(
        new Proposal.Proof("file", List.of("file"), Moment.NONE),
        new Proposal.Proof("ended", List.of(), Moment.NONE),
        new Proposal.Retire("ended"));
    former.apply(numbered("w", 1, 1, ONE));
    book.apply(former.batches.getFirst().contents());

    var log = new TestLedger();
    book.cursors()
        .split(1)
        .forEach(part -> log.apply(new Proposal.StartRestore("a", FORMER, part)));
    assertThat(log.ledger.feeds())
        .containsExactly(new Feeds.Feed("file", Set.of("file"), Moment.NONE));
  }

  @Test
  void whatIsSetAsideComesAlongWholeOrIsAtLeastCounted() {
    var former = new TestLedger();
    former.apply(junk("tags-0", -1), junk("tags-0", 0));
    for (int most : List.of(1, 1000)) {
      var log = new TestLedger();
      var startRestore = new Proposal.StartRestore("a", FORMER, former.ledger.cursors(most));
      log.apply(startRestore, startRestore);
      Source source = log.ledger.sources().getFirst();
      assertThat(source.unresolved()).isEqualTo(2);
      assertThat(source.timeline().mark()).isEqualTo("mark-0");
      assertThat(source.kept().getFirst().record().value())
          .isEqualTo(most == 1 ? null : new byte[] {7});
    }
  }

  @Test
  void aBookOpenedAtAnyPositionEqualsTheLedgerAfterEachBatch() {
    var random = new Random(io.tidemark.simkit.Seed.fresh());
    var steady = new TestLedger();
    var restarted = new TestLedger();
    var books = new ArrayList<CursorBook>();
    for (int round = 0; round < 2000; round++) {
      if (round % 10 == 0) {
        books.add(new CursorBook(steady.ledger.cursors(1)));
      }
      String name = "n" + random.nextInt(1 + round / 200);
      Cursors.Source known = new CursorBook(steady.ledger.cursors(1)).source(name);
      long seq = steady.ledger.lastSeq(name) + random.nextInt(2);
      Proposal proposal =
          switch (random.nextInt(14)) {
            case 11 -> new Proposal.Proof("f" + name, List.of(name, "silent"), Moment.NONE);
            case 12 -> new Proposal.Retire(random.nextBoolean() ? "f" + name : Copy.SOURCE);
            case 13 -> copy(steady, new TakeoverStatus(name, "f", random.nextInt(3), 0, -1));
            case 9 -> junk(name, known == null ? -1 : known.offset());
            case 10 -> replay(steady, name);
            case 0 -> new Proposal.Retire(name);
            case 1, 2 -> numbered(name, seq, seq, random.nextBoolean() ? ONE : List.of());
            default ->
                sourced(
                    name,
                    known == null ? -1 : known.offset(),
                    random.nextInt(3) > 0,
                    random.nextInt(4) / 3);
          };
      steady.batches.clear();
      steady.apply(proposal);
      restarted.apply(proposal);
      for (Batch batch : steady.batches) {
        assertThat(restarted.batches.getLast().chain()).isEqualTo(batch.chain());
        for (CursorBook book : books) {
          book.apply(batch.contents());
          assertThat(book.cursors()).isEqualTo(new CursorBook(steady.ledger.cursors(1)).cursors());
        }
      }
      byte[] snapshot = restarted.ledger.snapshot();
      restarted = new TestLedger();
      restarted.ledger.restore(snapshot);
    }
  }

  @Test
  void aSteadySourceAndAGeneratedWriterCostTheStreamNothing() {
    var log = new TestLedger();
    log.apply(sourced("tags-0", -1, true, 0));
    log.apply(sourced("tags-0", 0, true, 0), numbered(log.open(), 1, 1, ONE));
    assertThat(log.batches)
        .extracting(batch -> batch.contents().stated().count())
        .containsExactly(1, 0);
  }

  @Test
  void anEntryOfTheFirstReleaseMakesTheBatchThatItMadeThen() {
    var log = new TestLedger();
    List<Proposal> old = List.of(numbered("w", 1, 1, ONE));
    log.ledger.apply(0, new Entry(TestLedger.LOG, 5, 5, old, FeatureLevel.PLAIN_BATCHES));
    assertThat(log.batches.getFirst().chain())
        .isEqualTo(
            PlainLayout.batch(
                    0,
                    Batch.FIRST_CHAIN,
                    5,
                    new Batch.Contents(List.of(Write.of(ONE)), Cursors.none(0)))
                .chain());
  }

  @Test
  void aSeededLogSavesNothingUntilItIsFinishedAndThenNothingTwice() {
    var former = new TestLedger();
    former.apply(sourced("tags-0", -1, true, 4));
    for (long seq = 1; seq <= 1500; seq++) {
      former.apply(numbered("w", seq, seq, ONE));
    }
    var startRestore = new Proposal.StartRestore("a", FORMER, former.ledger.cursors(3));

    var begun = new TestLedger();
    assertThat(begun.refusal(startRestore)).isNull();
    var log = new TestLedger();
    log.ledger.restore(begun.ledger.snapshot());
    assertThat(log.refusal(sourced("tags-1", -1, true, 0))).isEqualTo(Reason.SEEDING);
    assertThat(log.refusal(numbered("w", 1501, 1, ONE))).isEqualTo(Reason.SEEDING);
    assertThat(log.refusal(new Proposal.StartRestore("b", FORMER, Cursors.none(1))))
        .isEqualTo(Reason.NOT_EMPTY);
    assertThat(log.refusal(new Proposal.FinishRestore("b"))).isEqualTo(Reason.NOT_EMPTY);
    assertThat(log.refusal(new Proposal.FinishRestore("a"))).isNull();

    assertThat(log.refusal(sourced("tags-0", -1, true, 0))).isEqualTo(Reason.WRONG_OFFSET);
    assertThat(log.apply(numbered("w", 1498, 1498, ONE)))
        .containsExactly(new Outcome.Saved(new Receipt(0, 0, List.of())));
    assertThat(log.refusal(numbered("w", 1499, 0, ONE))).isEqualTo(Reason.REUSED_NUMBER);
    assertThat(log.refusal(numbered("w", 1497, 1497, ONE))).isEqualTo(Reason.NUMBER_TOO_OLD);
    assertThat(log.ledger.head()).isZero();

    log.apply(sourced("tags-0", 4, true, 0), numbered("w", 1501, 1501, ONE));
    assertThat(log.refusal(startRestore)).as("a late copy of the first step").isNull();
    assertThat(log.ledger.head()).isEqualTo(2);
    assertThat(log.ledger.cursors(1000).writers())
        .containsExactly(Cursors.Writer.of("w", 1501, 1498, 1499, 1500, 1501).withFirst(1));
    assertThat(log.ledger.sources().getFirst().offset()).isEqualTo(5);
  }

  @Test
  void aSeededLogRefusesAWriteThatWasScreenedBeforeItsSeed() {
    var screened = (Proposal.Save) numbered("w", 1, 1, ONE);
    var early = new Proposal.Save(screened.claim(), screened.parts(), false, List.of(), true);
    assertThat(new TestLedger().refusal(early)).isNull();

    var log = new TestLedger();
    log.apply(
        new Proposal.StartRestore("a", FORMER, Cursors.none(9)), new Proposal.FinishRestore("a"));
    assertThat(log.refusal(early)).isEqualTo(Reason.SEEDING);
    assertThat(log.refusal(screened)).isNull();
    assertThat(log.refusal(early)).as("a retry of what is saved").isNull();
    assertThat(log.ledger.head()).isEqualTo(1);
  }

  @Test
  void aLogWithAChangeTakesNoSeed() {
    var log = new TestLedger();
    log.apply(numbered("w", 1, 1, ONE));
    assertThat(log.refusal(new Proposal.StartRestore("a", FORMER, Cursors.none(9))))
        .isEqualTo(Reason.NOT_EMPTY);
    assertThat(log.refusal(numbered("w", 2, 2, ONE))).isNull();
  }
}
