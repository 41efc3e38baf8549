package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.source.CursorBook;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.core.source.Unusable;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Versions that commit in a real ledger, beside feeds, replays and seeds. */
class AdmissionTest {
  private static final String TAKEN = "";

  private final TestLedger output = new TestLedger();
  private ControlState control = new ControlState();
  private Ledger ledger = new Ledger(1, control, output);
  private FeatureLevel level = FeatureLevel.CURRENT;
  private long startsBy;
  private int drafts;
  private long seq;

  /** Every step goes through an entry's bytes and then a snapshot's. */
  private Outcome apply(Proposal proposal) {
    var out = new Encoder();
    new Entry(TestLedger.LOG, 1_000_000, 5, List.of(proposal)).encode(out);
    List<Proposal> read = Decoder.whole(out.toBytes(), Entry::decode).proposals();
    var entry = new Entry(TestLedger.LOG, 1_000_000, 5, read, level);
    Outcome outcome = ledger.apply(ledger.index() + 1, entry).getFirst();
    byte[] snapshot = ledger.snapshot();
    empty();
    ledger.restore(snapshot);
    return outcome;
  }

  private void empty() {
    control = new ControlState();
    ledger = new Ledger(1, control, output);
  }

  private Reason refusal(Proposal proposal) {
    return apply(proposal) instanceof Outcome.Refused refused ? refused.reason() : null;
  }

  /** Gives the code of its refusal. */
  private String command(Command command) {
    var answered = (Outcome.Answered) apply(new Proposal.Command(command.toBytes()));
    return FieldReader.of(answered.answer()).string(2);
  }

  private NewVersion draft(Terms terms, boolean held) {
    ChunkId manifest = ChunkId.of(new byte[] {(byte) ++drafts});
    if (held) {
      command(
          new Command.TakeHold(
              "copy-" + drafts,
              Hold.Kind.REPLICATION,
              Hold.HEAD,
              Hold.NO_VERSION,
              List.of(manifest),
              60_000));
    }
    var snapshot = new Transfer(manifest, 0, ledger.head(), 1);
    return new NewVersion(control.control().history().next(), snapshot, List.of(), 1, 1, terms);
  }

  private static Terms terms(String id, Map<String, Long> offsets) {
    return new Terms(id, 0, false, true, new Basis(0, offsets, 0, ""));
  }

  private long live() {
    return control.control().history().live().map(Published::number).orElse(0L);
  }

  private Premises premises(Guess... forced) {
    return new Premises(ledger.head(), live(), Set.of(), false, Set.of(forced), false, null);
  }

  /** A trial must say what the commit then says. */
  private String publish(Terms terms, Premises premises) {
    String tried = command(new Command.Trial(terms, premises));
    assertThat(command(new Command.Commit(draft(terms, true), premises))).isEqualTo(tried);
    return tried;
  }

  private String publish(long offset, Guess... forced) {
    return publish(terms("", Map.of("t", offset)), premises(forced));
  }

  private static Write change(long offset) {
    return new Write(List.of(Change.increment("k", "n", 1)), "t", List.of(offset));
  }

  private Proposal move(long after, long through, List<Write> parts, Unusable... unusable) {
    var notes = new FeedNotes(null, null, false, FieldCounts.NONE, List.of(unusable));
    var claim = new IdempotencyKey.Offsets("t", after, through, unusable.length, "", notes);
    return new Proposal.Save(claim, parts, false, List.of());
  }

  private void feed(long through, Unusable... unusable) {
    assertThat(refusal(move(ledger.offset("t"), through, List.of(change(through)), unusable)))
        .isNull();
  }

  private void direct(Change change) {
    var claim = new IdempotencyKey.Numbered("w", ++seq, 0);
    apply(new Proposal.Save(claim, List.of(Write.of(List.of(change))), false, List.of()));
  }

  private static Unusable junk(long offset) {
    return new Unusable(offset, offset, 1, "bad_change", "", null, new byte[1]);
  }

  private List<SetAside.Kept> kept() {
    return ledger.sources().stream().flatMap(source -> source.kept().stream()).toList();
  }

  private Proposal replay() {
    SetAside.Kept first = kept().getFirst();
    var claim = new IdempotencyKey.Resolve("t", List.of(first.id()));
    return new Proposal.Save(claim, List.of(change(first.record().offset())), false, List.of());
  }

  private void startRestore(String id, Cursors cursors) {

    empty();
    var startRestore = new Proposal.StartRestore(id, new UUID(7, 7), cursors);
    assertThat(refusal(startRestore)).isNull();
  }

  private void restore(Cursors cursors) {
    startRestore("restore", cursors);
    assertThat(publish(terms("restore", null), premises(Guess.values()))).isEqualTo(TAKEN);
    apply(new Proposal.FinishRestore("restore"));
  }

  @Test
  void onlyACommitThatIsTakenStartsASource() {
    Terms terms = terms("night", Map.of("t", 999L));
    assertThat(command(new Command.Trial(terms, premises()))).isEqualTo(TAKEN);
    assertThat(command(new Command.Commit(draft(terms, false), premises())))
        .isEqualTo("hold_expired");
    assertThat(ledger.sources()).isEmpty();

    assertThat(publish(terms, premises())).isEqualTo(TAKEN);
    assertThat(ledger.offset("t")).isEqualTo(999);
  }

  @Test
  void aSourceThatStartsOrGoesBackJustBeforeTheCommitRefusesIt() {
    feed(9);
    var unheard = new Premises(0, live(), Set.of("t"), false, Set.of(), false, null);
    assertThat(publish(terms("", Map.of("t", 9L)), unheard)).isEqualTo("source_started");

    apply(move(9, 4, List.of()));
    assertThat(publish(7)).isEqualTo("offset_reused");
    assertThat(publish(7, Guess.REUSED)).isEqualTo("stamp_in_future");
    assertThat(publish(4)).isEqualTo(TAKEN);
  }

  @Test
  void aRollbackToBeforeASourcesStartLeavesItsRecordsSetAsideUntilABuildBringsThem() {
    publish(terms("", null), premises());
    publish(999);
    assertThat(command(new Command.Commit(draft(new Terms("", 1, false, true), true))))
        .isEqualTo(TAKEN);
    assertThat(kept()).singleElement().matches(each -> each.record().records() == 1000);

    publish(999);
    assertThat(kept()).isEmpty();
  }

  private void rollBackTo(long version) {
    assertThat(command(new Command.Commit(draft(new Terms("", version, false, true), true))))
        .isEqualTo(TAKEN);
  }

  @Test
  void aRollbackTakesBackWhatALaterBuildWasForcedToDrop() {
    apply(move(-1, 9, List.of()));
    direct(Change.delete("k"));
    restore(ledger.cursors(1));
    feed(20, junk(15));
    apply(replay());
    publish(5, Guess.values());
    rollBackTo(1);
    assertThat(publish(5)).isEqualTo("stamp_before_start");

    publish(20, Guess.values());
    rollBackTo(1);
    assertThat(publish(20)).isEqualTo("replayed_records");
    assertThat(publish(20, Guess.REPLAYED)).isEqualTo("former_changes");
  }

  @Test
  void buildsByPositionAndTheirRollbacksDoNotBringBackWhatASourceWasStartedPast() {
    publish(terms("", null), premises());
    publish(99);
    rollBackTo(1);
    publish(terms("", null), premises());
    rollBackTo(4);
    assertThat(kept()).hasSize(1);
  }

  @Test
  void aClusterThatTheFormerReleaseRestoredIsAskedAboutDirectWritesToo() {
    level = FeatureLevel.STATED_CURSORS;
    startRestore("restore", Cursors.none(5));
    command(new Command.Commit(draft(terms("restore", null), true)));
    apply(new Proposal.FinishRestore("restore"));
    level = FeatureLevel.CURRENT;
    assertThat(publish(0)).isEqualTo("former_changes");
  }

  @Test
  void aSourceThatTheFormerReleasePlacedHasAFloor() {
    level = FeatureLevel.STATED_CURSORS;
    apply(move(-1, 999, List.of()));
    level = FeatureLevel.CURRENT;
    assertThat(publish(499)).isEqualTo("stamp_before_start");
    assertThat(publish(999)).isEqualTo(TAKEN);
  }

  @Test
  void aWriteThatTheFormerReleaseSavedAtAStandbyMayBeDirect() {
    level = FeatureLevel.STATED_CURSORS;
    startRestore("follow", Cursors.none(5));
    apply(new Proposal.FinishRestore("follow"));
    direct(Change.increment("k", "n", 1));
    level = FeatureLevel.CURRENT;
    feed(0);
    assertThat(ledger.seed().lastDirectWrite()).isEqualTo(1);
  }

  @Test
  void aStandbyOfTheFormerReleaseKnowsWhichVersionsItHasTaken() {
    for (long startedBy : List.of(2L, 3L)) {
      empty();
      level = FeatureLevel.STATED_CURSORS;
      startRestore("follow", Cursors.none(5));
      apply(new Proposal.FinishRestore("follow"));
      command(new Command.Commit(draft(terms("follow-v2-at-5", null), true)));
      level = FeatureLevel.CURRENT;
      var own = new IdempotencyKey.Offsets(Copy.SOURCE, -1, 5, 0, "log");
      var reaches = List.of(new Copy.Reach("t", "", 9, false));
      var standings = List.of(new TakeoverStatus("t", "", 0, startedBy, 9));
      var claim = new IdempotencyKey.Copied(own, reaches, List.of(), false, standings, 0);
      apply(new Proposal.Save(claim, List.of(), false, List.of()));
      apply(new Proposal.Retire(Copy.SOURCE));
      assertThat(kept()).hasSize(startedBy == 2 ? 0 : 1);
    }
  }

  @Test
  void aSourceThatTheFormerReleaseStampedHasAFloor() {
    level = FeatureLevel.STATED_CURSORS;
    apply(move(-1, 999, List.of()));
    command(new Command.Commit(draft(terms("", Map.of("t", 999L)), true), null));
    feed(1199);
    level = FeatureLevel.CURRENT;
    assertThat(publish(499)).isEqualTo("stamp_before_start");
    assertThat(publish(999)).isEqualTo(TAKEN);
  }

  @Test
  void aSourceThatTheFormerReleasePlacedAndFedHasAFloor() {
    level = FeatureLevel.STATED_CURSORS;
    apply(move(-1, 999, List.of()));
    feed(1199);
    level = FeatureLevel.CURRENT;
    assertThat(publish(499)).isEqualTo("stamp_before_start");
    assertThat(publish(1199)).isEqualTo(TAKEN);
  }

  @Test
  void theNightsOfTheFormerReleaseGoOnAcrossTheUpgrade() {
    for (long stamp : List.of(-1L, 10L)) {
      empty();
      level = FeatureLevel.STATED_CURSORS;
      feed(20, junk(15));
      command(new Command.Commit(draft(terms("", Map.of("t", stamp)), true)));
      feed(40);
      level = FeatureLevel.CURRENT;
      assertThat(publish(30)).isEqualTo(TAKEN);
    }
  }

  @Test
  void aBuildThatMayPassAReplayOfTheFormerReleaseIsAskedOnce() {
    level = FeatureLevel.STATED_CURSORS;
    feed(5, junk(3));
    apply(replay());
    Cursors backup = ledger.cursors(1);
    level = FeatureLevel.CURRENT;
    assertThat(publish(5)).isEqualTo("replayed_records");
    assertThat(publish(5, Guess.REPLAYED)).isEqualTo(TAKEN);
    feed(9);
    assertThat(publish(9)).isEqualTo(TAKEN);

    restore(backup);
    assertThat(publish(5, Guess.FORMER)).isEqualTo("replayed_records");
  }

  private void publishUnderTheFormerRelease(Map<String, Long> offsets) {
    level = FeatureLevel.STATED_CURSORS;
    assertThat(command(new Command.Commit(draft(terms("", offsets), true)))).isEqualTo(TAKEN);
  }

  /** Version 2 starts the source at 99. */
  private void startUnderTheFormerRelease() {
    publishUnderTheFormerRelease(null);
    apply(move(-1, 99, List.of()));
    publishUnderTheFormerRelease(Map.of("t", 99L));
  }

  private String publishCutAt(long version) {
    return publish(
        terms("", null), new Premises(0, version, Set.of(), false, Set.of(), false, null));
  }

  @Test
  void aTableFromBeforeTheFormerReleaseStartedASourceDoesNotHideItsRecords() {
    startUnderTheFormerRelease();
    feed(100);
    level = FeatureLevel.CURRENT;
    assertThat(publishCutAt(1)).isEqualTo("stamp_before_start");
    rollBackTo(1);
    assertThat(kept()).singleElement().matches(each -> each.record().records() == 100);
    rollBackTo(2);
    assertThat(kept()).isEmpty();
  }

  @Test
  void theFormerReleasesLaterTablesHoldWhatItStartedASourcePast() {
    startUnderTheFormerRelease();
    publishUnderTheFormerRelease(null);
    feed(120);
    publishUnderTheFormerRelease(Map.of("t", 110L));
    level = FeatureLevel.CURRENT;
    for (long version : List.of(4L, 3L, 2L)) {
      assertThat(publishCutAt(version)).isEqualTo(TAKEN);
      rollBackTo(version);
      assertThat(kept()).isEmpty();
    }
  }

  @Test
  void theFormerReleasesRollbackToBeforeAStartShowsAtTheUpgradeUnlessABuildHasMendedIt() {
    for (boolean mended : List.of(false, true)) {
      empty();
      startUnderTheFormerRelease();
      rollBackTo(1);
      publishUnderTheFormerRelease(mended ? Map.of("t", 99L) : null);
      level = FeatureLevel.CURRENT;
      feed(100);
      assertThat(kept()).hasSize(mended ? 0 : 1);
      rollBackTo(3);
      assertThat(kept()).hasSize(1);
    }
  }

  @Test
  @ExpectedToFail("its cursors do not say which versions hold a source's first records")
  void aBackupOfTheFormerReleaseShowsThatItsTableIsFromBeforeAStart() {
    startUnderTheFormerRelease();
    rollBackTo(1);
    Cursors backup = ledger.cursors(1);
    level = FeatureLevel.CURRENT;
    restore(backup);
    assertThat(kept()).hasSize(1);
  }

  /** The followed cluster's source comes into view with a change at this offset. */
  private void followTheFormerRelease(long offset, long itsStartsBy) {
    followTheFormerRelease(change(offset), offset, itsStartsBy);
  }

  private void followTheFormerRelease(Write first, long offset, long itsStartsBy) {
    empty();
    startRestore("follow", Cursors.none(0));
    apply(new Proposal.FinishRestore("follow"));
    follow("a", 1);
    startsBy = itsStartsBy;
    copy(first, offset);
  }

  @Test
  void aFollowerOfTheFormerReleaseShowsARollbackToBeforeAStart() {
    followTheFormerRelease(100, 2);
    follow("b", 2);
    apply(new Proposal.Retire(Copy.SOURCE));
    assertThat(kept()).isEmpty();
    rollBackTo(1);
    assertThat(kept()).singleElement().matches(each -> each.record().records() == 100);
    rollBackTo(2);
    assertThat(kept()).isEmpty();
  }

  @Test
  void andATakeoverBeforeTheTableThatMayHaveStartedIt() {
    followTheFormerRelease(100, 3);
    follow("b", 2);
    apply(new Proposal.Retire(Copy.SOURCE));
    assertThat(kept()).hasSize(1);

    followTheFormerRelease(Write.of(List.of()), 99, 1);
    apply(new Proposal.Retire(Copy.SOURCE));
    assertThat(kept()).as("seen between its start and the commit").hasSize(1);
  }

  @Test
  void butNoSourceThatItReadFromTheStartOrThatCameAfterItsLastBuild() {
    followTheFormerRelease(0, 2);
    follow("b", 2);
    apply(new Proposal.Retire(Copy.SOURCE));
    rollBackTo(1);
    assertThat(kept()).isEmpty();

    followTheFormerRelease(100, 1);
    apply(new Proposal.Retire(Copy.SOURCE));
    assertThat(publishCutAt(1)).isEqualTo(TAKEN);
    rollBackTo(1);
    assertThat(kept()).isEmpty();
  }

  @Test
  @ExpectedToFail("the former release shows it just as a source that a build started")
  void norOneThatCountsFromOne() {
    followTheFormerRelease(1, 2);
    follow("b", 2);
    apply(new Proposal.Retire(Copy.SOURCE));
    rollBackTo(1);
    assertThat(kept()).isEmpty();
  }

  @Test
  void aLossBelowAStampOfTheFormerReleaseSetsTheSourceAdrift() {
    for (long stamp : List.of(9L, 14L)) {
      empty();
      level = FeatureLevel.STATED_CURSORS;
      var notes = new FeedNotes(null, "mark", false, FieldCounts.NONE, List.of());
      var claim = new IdempotencyKey.Offsets("t", -1, 19, 0, "", notes);
      apply(new Proposal.Save(claim, List.of(change(19)), false, List.of()));
      publishUnderTheFormerRelease(Map.of("t", stamp));
      level = FeatureLevel.CURRENT;
      apply(move(19, 9, List.of()));
      assertThat(ledger.sources().getFirst().timeline().mark())
          .isEqualTo(stamp > 9 ? "adrift" : "");
    }
  }

  @Test
  void aRecordThatTheFormerReleasesBuildHasPassedIsNotReplayedAfterARestore() {
    level = FeatureLevel.STATED_CURSORS;
    feed(2, junk(1));
    publishUnderTheFormerRelease(Map.of("t", 2L));
    Cursors before = ledger.cursors(1);
    level = FeatureLevel.CURRENT;
    direct(Change.delete("k"));
    var subscriber = new CursorBook(before);
    subscriber.apply(output.batches.getLast().contents());

    for (Cursors backup : List.of(before, ledger.cursors(1), subscriber.cursors())) {
      restore(backup);
      assertThat(refusal(replay())).isEqualTo(Reason.ALREADY_BUILT);
    }
  }

  @Test
  void aClusterThatTheFormerReleaseRestoredDoesNotKnowWhatItsBuildsHadPassed() {
    level = FeatureLevel.STATED_CURSORS;
    feed(2, junk(1));
    startRestore("restore", ledger.cursors(1));
    command(new Command.Commit(draft(terms("restore", null), true)));
    apply(new Proposal.FinishRestore("restore"));
    level = FeatureLevel.CURRENT;
    assertThat(refusal(replay())).isEqualTo(Reason.ALREADY_BUILT);
  }

  @Test
  void aRecordThatNoBuildHasPassedIsReplayedAfterAnUpgradeOrARestore() {
    publishUnderTheFormerRelease(null);
    feed(2, junk(1));
    level = FeatureLevel.CURRENT;
    assertThat(refusal(replay())).isNull();

    empty();
    feed(2, junk(1));
    restore(ledger.cursors(1));
    assertThat(refusal(replay())).isNull();
  }

  @Test
  void aSourceThatTheFormerReleasePlacedHasAFloorAfterARestore() {
    level = FeatureLevel.STATED_CURSORS;
    apply(move(-1, 999, List.of()));
    Cursors backup = ledger.cursors(1);
    level = FeatureLevel.CURRENT;
    restore(backup);
    assertThat(publish(499, Guess.FORMER)).isEqualTo("stamp_before_start");
    assertThat(publish(999, Guess.FORMER)).isEqualTo(TAKEN);
  }

  @Test
  void aRollbackGoesByWhetherItsOwnTableHoldsWhatASourceWasStartedPast() {
    publish(terms("", null), premises());
    publish(99);
    rollBackTo(1);
    publish(terms("", null), premises());

    rollBackTo(2);
    assertThat(kept()).isEmpty();
    var cutAtFour = new Premises(0, 4, Set.of(), false, Set.of(), false, null);
    assertThat(publish(terms("", null), cutAtFour)).isEqualTo("stamp_before_start");
    rollBackTo(4);
    assertThat(kept()).hasSize(1);
    publish(99);
    rollBackTo(2);
    assertThat(kept()).isEmpty();
  }

  @Test
  void aStampFromBeforeRecordsThatTheLogPassedUnreadIsRefused() {
    publish(999);
    feed(1199);
    assertThat(publish(499)).isEqualTo("stamp_before_start");
    assertThat(publish(499, Guess.SEAM)).isEqualTo("stamp_before_start");
    apply(move(1199, 1300, List.of()));
    assertThat(publish(999)).as("a heartbeat passes nothing unread").isEqualTo(TAKEN);

    apply(
        move(
            1300,
            1400,
            List.of(),
            new Unusable(1301, 1400, 100, Unusable.EXPIRED, "", null, null)));
    assertThat(publish(1399)).isEqualTo("stamp_before_start");
    assertThat(publish(1399, Guess.GAP)).isEqualTo(TAKEN);
    assertThat(publish(1399)).as("the table lacks them already").isEqualTo(TAKEN);
    assertThat(publish(1400)).isEqualTo(TAKEN);
    assertThat(publish(1399)).isEqualTo("stamp_before_start");
  }

  @Test
  void aSourceThatAnOperatorPlacedHasAFloorToo() {
    apply(move(-1, 999, List.of()));
    assertThat(publish(998)).isEqualTo("stamp_before_start");
    assertThat(publish(999)).isEqualTo(TAKEN);
  }

  @Test
  void aRollbackSetsAsideWhatABuildBroughtOfAPlacedSource() {
    publish(terms("", null), premises());
    apply(move(-1, 99, List.of()));
    publish(99);
    publish(99);
    rollBackTo(2);
    assertThat(kept()).isEmpty();
    rollBackTo(1);
    assertThat(kept()).singleElement().matches(each -> each.record().records() == 100);
  }

  @Test
  void alsoAfterATakeoverWithTablesThatMayHaveHadThem() {
    for (boolean restored : List.of(false, true)) {
      empty();
      apply(move(-1, 99, List.of()));
      startRestore("follow", ledger.cursors(0));
      apply(new Proposal.FinishRestore("follow"));
      follow("a", 1);
      follow("b", 2);
      apply(new Proposal.Retire(Copy.SOURCE));
      if (restored) {
        restore(ledger.cursors(2));
      }
      long copied = control.control().history().next() - 1;
      assertThat(publish(99, Guess.FORMER)).isEqualTo(TAKEN);
      assertThat(publish(99, Guess.FORMER)).isEqualTo(TAKEN);
      rollBackTo(copied + 1);
      assertThat(kept()).isEmpty();
      rollBackTo(copied);
      assertThat(kept()).singleElement().matches(each -> each.record().records() == 100);
    }
  }

  @Test
  void aRecordThatABuildHasPassedIsNotReplayed() {
    feed(2, junk(1));
    publish(2);
    assertThat(refusal(replay())).isEqualTo(Reason.ALREADY_BUILT);
    assertThat(ledger.head()).isEqualTo(1);
    assertThat(kept()).hasSize(1);
  }

  @Test
  void theFirstBuildThatPassesAReplayMustBeForced() {
    feed(2, junk(1));
    assertThat(refusal(replay())).isNull();
    assertThat(publish(0)).isEqualTo(TAKEN);
    assertThat(publish(2)).isEqualTo("replayed_records");
    var overtaken = new Premises(1, live(), Set.of(), false, Set.of(Guess.REPLAYED), false, null);
    assertThat(publish(terms("", Map.of("t", 2L)), overtaken)).isEqualTo("replayed_records");
    assertThat(publish(2, Guess.REPLAYED)).isEqualTo(TAKEN);
    assertThat(publish(2)).isEqualTo(TAKEN);
  }

  @Test
  void replayingOneRecordOfARangeLeavesTheRest() {
    feed(600, Unusable.notKept(0, 599, 500));
    Proposal one = replay();
    assertThat(refusal(one)).isNull();
    assertThat(refusal(one)).isEqualTo(Reason.NOT_SET_ASIDE);
    assertThat(kept())
        .singleElement()
        .matches(each -> each.record().equals(Unusable.notKept(0, 599, 499)));
  }

  @Test
  void nothingButItsOwnTableIsPublishedBeforeARestoreHasFinished() {
    var awaiting = new Premises(0, live(), Set.of(), false, Set.of(Guess.values()), true, null);
    assertThat(publish(terms("night", null), awaiting)).isEqualTo("seeding");
    startRestore("restore", Cursors.none(5));
    assertThat(publish(terms("night", null), premises())).isEqualTo("seeding");
    assertThat(publish(terms("restore", null), awaiting)).isEqualTo(TAKEN);
    assertThat(publish(terms("night", null), premises())).isEqualTo("seeding");
    apply(new Proposal.FinishRestore("restore"));
    assertThat(publish(terms("night", null), awaiting)).isEqualTo(TAKEN);
  }

  @Test
  void aLogWithATableTakesNoSeed() {
    publish(terms("", null), premises());
    assertThat(refusal(new Proposal.StartRestore("restore", new UUID(7, 7), Cursors.none(5))))
        .isEqualTo(Reason.NOT_EMPTY);
  }

  @Test
  void aStandbyBeginsWithAFollowedTableAndTakesOnlyNewerOnes() {
    startRestore("follow", Cursors.none(5));
    apply(new Proposal.FinishRestore("follow"));
    assertThat(publish(terms("night", null), premises())).isEqualTo("seeding");
    assertThat(follow("a", 1)).isEqualTo(TAKEN);
    assertThat(follow("c", 3)).isEqualTo(TAKEN);
    assertThat(follow("c", 3)).as("a retry").isEqualTo(TAKEN);
    assertThat(follow("b", 2)).isEqualTo("not_newer");
    assertThat(follow("d", 3)).isEqualTo("not_newer");
  }

  private String follow(String id, long version) {
    return publish(
        terms(id, null), new Premises(0, live(), Set.of(), false, Set.of(), false, version));
  }

  @Test
  void afterARestoreOffsetsAloneDoNotDropTheFormerLogsDirectWrites() {
    feed(0);
    direct(Change.delete("k"));
    restore(ledger.cursors(1));
    assertThat(publish(0)).isEqualTo("former_changes");
    var fromACut = new Premises(0, live(), Set.of(), true, Set.of(), false, null);
    assertThat(publish(terms("", Map.of("t", 0L)), fromACut)).isEqualTo(TAKEN);

    restore(ledger.cursors(1));
    assertThat(publish(0)).as("after a second restore").isEqualTo("former_changes");
    assertThat(publish(0, Guess.FORMER)).isEqualTo(TAKEN);
    assertThat(publish(0)).isEqualTo(TAKEN);
  }

  @Test
  void aFormerLogWithNoDirectWritesButErasuresStopsNoBuildUnlessItCannotSaySo() {
    feed(0);
    direct(Change.erase("k"));
    assertThat(ledger.lastChanges()).doesNotContainKey("");
    Cursors cursors = ledger.cursors(1);
    restore(cursors);
    assertThat(publish(0)).isEqualTo(TAKEN);

    restore(cursors.withSourceless(null));
    assertThat(publish(0)).isEqualTo("former_changes");
  }

  @Test
  void aSubscribersCursorsCarryAllThatLaterStampsAndReplaysNeed() {
    var book = new CursorBook(ledger.cursors(1));
    publish(99);
    feed(110, junk(101));
    publish(105);
    feed(120, junk(111));
    apply(move(120, 115, List.of()));
    long listed = kept().get(1).id();
    apply(
        new Proposal.Save(
            new IdempotencyKey.Resolve("t", List.of(listed)),
            List.of(change(111)),
            false,
            List.of()));
    feed(130);
    direct(Change.delete("k"));
    output.batches.stream().map(Batch::contents).forEach(book::apply);
    assertThat(book.cursors()).isEqualTo(ledger.cursors(1));

    restore(book.cursors());
    assertThat(ledger.sources().getFirst().timeline().generation()).isEqualTo(1);
    assertThat(kept().getFirst().id()).isGreaterThan(listed);
    assertThat(refusal(replay())).isEqualTo(Reason.ALREADY_BUILT);
    assertThat(publish(98)).isEqualTo("stamp_before_start");
    assertThat(publish(118)).isEqualTo("offset_reused");
    assertThat(publish(130)).isEqualTo("replayed_records");
    assertThat(publish(130, Guess.REPLAYED)).isEqualTo("former_changes");
  }

  @Test
  void aSourceThatARestoredLogLacksStartsFromItsVeryBeginning() {
    restore(Cursors.none(5));
    assertThat(apply(move(0, 1, List.of(change(1)))))
        .matches(outcome -> outcome instanceof Outcome.Refused refused && refused.number() == -1);
    assertThat(refusal(move(-1, 1, List.of(change(1))))).isNull();
  }

  @Test
  void entriesOfTheFormerReleaseGoByItsRulesAndItsStampsStillCount() {
    level = FeatureLevel.STATED_CURSORS;
    feed(5, junk(1), junk(2));
    command(new Command.Commit(draft(terms("", Map.of("t", 5L)), true)));
    assertThat(refusal(replay())).isNull();
    apply(move(5, 4, List.of()));
    direct(Change.erase("k"));
    assertThat(ledger.lastChanges()).containsEntry("", 3L);
    assertThat(
            output.batches.stream().flatMap(batch -> batch.contents().stated().sources().stream()))
        .isNotEmpty()
        .allMatch(source -> source.past() == null);

    level = FeatureLevel.CURRENT;
    assertThat(refusal(replay())).isEqualTo(Reason.ALREADY_BUILT);
  }

  private void copy(Write write, long reach) {
    assertThat(refusal(copying(write, reach))).isNull();
  }

  private Proposal copying(Write write, long reach) {
    long after = Math.max(0, ledger.offset(Copy.SOURCE));
    var own =
        new IdempotencyKey.Offsets(Copy.SOURCE, ledger.offset(Copy.SOURCE), after + 1, 0, "log");
    var reaches = List.of(new Copy.Reach("t", "", reach, false));
    var claim = new IdempotencyKey.Copied(own, reaches, List.of(), false, null, startsBy);
    return new Proposal.Save(claim, List.of(write), false, List.of());
  }

  private void copyReplay(long offset) {
    copy(new Write(change(offset).changes(), "t", List.of(offset), -1), offset);
  }

  @Test
  void aCopyOfTheLatestRecordEndsItsWaitAtTheStandby() {
    copy(change(0), 0);
    apply(move(0, 1, List.of(), junk(1)));
    copy(change(1), 1);
    assertThat(ledger.head()).isEqualTo(2);
    assertThat(kept()).isEmpty();
  }

  @Test
  void theReplayOfASourcesLatestRecordIsMarkedToo() {
    feed(0);
    apply(move(0, 1, List.of(), junk(1)));
    apply(replay());
    assertThat(output.batches.getLast().writes().getFirst().gap()).isNegative();
  }

  @Test
  void anUnmarkedReplayIsCopiedThoughAConnectorHereHasSavedLaterRecords() {
    copy(change(0), 1);
    feed(3);
    var both = List.of(Change.delete("replayed"), Change.delete("saved here"));
    copy(new Write(both, "t", List.of(1L, 3L)), 3);
    assertThat(output.batches.getLast().changes()).containsExactly(both.getFirst());
  }

  @Test
  void aWriteThatReachesPastALostTailIsNotTakenForAReplay() {
    copy(change(0), 0);
    feed(5);
    var again = List.of(Change.delete("a"), Change.delete("b"));
    assertThat(refusal(copying(new Write(again, "t", List.of(4L, 9L), -1), 9)))
        .isEqualTo(Reason.IDENTITY_TAKEN);
  }

  @Test
  void aFollowedTableByOffsetsIsRefusedIfAReplayWasCopiedSinceItsCut() {
    copy(change(2), 2);
    copyReplay(1);
    for (long at : List.of(1L, 2L)) {
      var terms = new Terms("", 0, false, true, new Basis(at, Map.of("t", 2L), 0, ""));
      var premises = new Premises(2, live(), Set.of(), false, Set.of(Guess.values()), false, 7L);
      assertThat(publish(terms, premises)).isEqualTo(at == 1 ? "replayed_records" : TAKEN);
    }
  }

  @Test
  void aReplayIsCopiedOnlyIfNoConnectorHereCanHaveSavedItsRecord() {
    copy(change(0), 0);
    feed(1);
    copy(change(3), 3);
    feed(5, junk(4));

    copyReplay(2);
    copyReplay(4);
    assertThat(ledger.head()).as("one that the copy passed, and one set aside here").isEqualTo(6);
    assertThat(kept()).isEmpty();

    copyReplay(1);
    assertThat(ledger.head()).isEqualTo(6);
    assertThat(kept()).singleElement().matches(each -> each.record().offset() == 1);
    assertThat(publish(5)).isEqualTo("replayed_records");
  }
}
