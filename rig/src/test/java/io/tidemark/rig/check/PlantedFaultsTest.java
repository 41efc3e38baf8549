package io.tidemark.rig.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Slice;
import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Fault;
import io.tidemark.rig.history.Event.Healed;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Refused;
import io.tidemark.rig.history.Event.Saved;
import io.tidemark.rig.history.Outage;
import io.tidemark.rig.model.RowHash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A checker that passes everything is worthless: each fault planted here must be named. */
class PlantedFaultsTest {
  private final ImaginedRun run = new ImaginedRun();

  @Test
  void aFaultlessRunBreaksNoPromise() {
    assertThat(run.broken()).isEmpty();
  }

  private void holdSecondHalf(int kept) {
    run.subscriberAlsoSaw.add(new Event.Holds(0, 1, 2));
    run.keeps = key -> Slice.holding(run.workload.key(key), 2).index() == kept;
  }

  @Test
  void aSliceThatSaysNoRowForTheKeysOfAnother() {
    holdSecondHalf(1);
    assertThat(run.broken()).isEmpty();

    run.answerForOthers = 0;
    assertThat(run.broken()).containsExactly(Promise.WHOLE_STATES);
  }

  @Test
  void theWrongSlice() {
    holdSecondHalf(0);

    assertThat(run.broken()).containsExactly(Promise.SAVED_ONCE, Promise.WHOLE_STATES);
  }

  @Test
  void aDoubledIncrement() {
    int position = run.firstLedgerIncrementAfter(100);
    run.timesApplied = at -> at == position ? 2 : 1;
    assertThat(run.broken()).containsExactly(Promise.SAVED_ONCE, Promise.WHOLE_STATES);
  }

  @Test
  void aChangeDroppedAtTheSeam() {
    run.replayedAfter = run.firstLedgerIncrementAfter(ImaginedRun.CUT);
    assertThat(run.broken()).containsExactly(Promise.SAVED_ONCE, Promise.WHOLE_STATES);
  }

  @Test
  void aHalfLoadedVersionThatIsWholeByTheEnd() {
    run.halfLoadedUntil = ImaginedRun.SWITCH + 100;
    assertThat(run.broken()).containsExactly(Promise.WHOLE_STATES);
  }

  @Test
  void anAcknowledgedWriteThatNoSubscriberApplied() {
    int position = run.firstLedgerIncrementAfter(900);
    run.timesApplied = at -> at == position ? 0 : 1;
    assertThat(run.broken()).contains(Promise.SAVED_ONCE);
  }

  @Test
  void anAcknowledgedWriteWhosePositionsWereGivenOutAgain() {
    run.driverAlsoSaw.add(new Saved(ImaginedRun.due(503), 77_777, 2, 501, 502, 0, 0));
    assertThat(run.broken()).containsExactly(Promise.SAVED_ONCE);
  }

  @Test
  void aRetryThatWasSavedTwice() {
    run.driverAlsoSaw.add(new Saved(ImaginedRun.due(2000), 0, 2, 1001, 1002, 0, 0));
    assertThat(run.broken()).contains(Promise.SAVED_ONCE);
  }

  @Test
  void aWriteShownInPart() {
    run.shows = position -> position == 301 || position % 2 == 0;
    assertThat(run.broken()).containsExactly(Promise.WHOLE_STATES);
  }

  @Test
  void lagReportedAsZero() {
    run.delayMicros = 200_000;
    run.reportedStaleness = _ -> 0;
    assertThat(run.broken()).containsExactly(Promise.HONEST_LAG);
  }

  @Test
  void lagReportedAsUnknownIsHonest() {
    run.delayMicros = 200_000;
    run.reportedStaleness = _ -> Event.UNKNOWN;
    assertThat(run.broken()).isEmpty();
  }

  @Test
  void changesThatArriveLateThoughTheLagIsReported() {
    run.delayMicros = 6_000_000;
    assertThat(run.broken()).containsExactly(Promise.FRESH);
  }

  @Test
  void freshnessCountsFromWhenAChangeWasDue() {
    run.delayMicros = 30_000;
    // The first change of a write of two was due a millisecond before the second.
    assertThat(run.evidence().freshness().windows().get(0L).p100Micros()).isEqualTo(31_000);
  }

  @Test
  void aSubscriberThatNeverCatchesUp() {
    run.shows = position -> position < 700 && position % 2 == 0;
    assertThat(run.broken()).contains(Promise.RECOVERS);
  }

  @Test
  void aSubscriberThatHangsButGoesOnReportingIsLateForWhatItNeverShowed() {
    run.shows = position -> position < 700 && position % 2 == 0;
    run.subscriberAlsoSaw.add(new Event.Visible(ImaginedRun.due(7000), 698));
    assertThat(run.broken()).contains(Promise.FRESH, Promise.RECOVERS);
  }

  @Test
  void aHoleInTheLogFailsTheRunWhetherOrNotItStalled() {
    long due = ImaginedRun.due(1004);
    run.driverAlsoSaw.add(new Event.Saved(due + 500, 1002, 2, 1003, 1004, due, due));
    assertThat(Promise.SAVED_ONCE.violations(run.evidence()))
        .contains("no write was acknowledged at positions 1001 to 1002");
    run.driverAlsoSaw.add(new Event.Stalled(due + 1000, "a write was never answered"));
    assertThat(run.broken()).contains(Promise.RECOVERS);
  }

  @Test
  void aSubscriberThatStopsServing() {
    run.subscriberAlsoSaw.add(new Refused(ImaginedRun.due(2000), "not ready"));
    assertThat(run.broken()).containsExactly(Promise.HONEST_LAG);
  }

  @Test
  void aSubscriberThatGoesBack() {
    long hash = RowHash.shortened(RowHash.of(run.workload.key(150), run.workload.initialRow(150)));
    run.subscriberAlsoSaw.add(new Read(ImaginedRun.due(2000), 0, 1, 0, Event.UNKNOWN, 150, hash));
    assertThat(Promise.WHOLE_STATES.violations(run.evidence()))
        .singleElement()
        .asString()
        .contains("went back");
  }

  @Test
  void aChangedByteThatStaysChanged() {
    int position = run.firstLedgerIncrementAfter(100);
    run.timesApplied = at -> at == position ? 2 : 1;
    run.driverAlsoSaw.add(new Fault(ImaginedRun.due(position), "s", Outage.ROT));
    run.driverAlsoSaw.add(new Healed(ImaginedRun.due(500), "s"));
    assertThat(run.broken()).contains(Promise.REPAIRS);
  }

  @ParameterizedTest
  @CsvSource({
    // The byte is changed at 2000, and must be repaired by 3000.
    "1990, 1999, true",
    "1990, 2001, false",
    "2500, 2501, false",
    "2990, 3001, true",
    "1990, 3001, true",
    "3001, 3002, true"
  })
  void aWrongAnswerIsExcusedOnlyIfItEndedWhileTheRigsOwnRotWasAllowed(
      int asked, int answered, boolean blamed) {
    rotFrom2000To3000();
    long at = ImaginedRun.due(asked);
    long took = ImaginedRun.due(answered) - at;
    run.subscriberAlsoSaw.add(new Read(at, took, 2, 1000, Event.UNKNOWN, 150, 1));
    run.subscriberAlsoSaw.add(new Contents(at, took, 2, 1000, 1));
    assertThat(Promise.WHOLE_STATES.violations(run.evidence())).hasSize(blamed ? 2 : 0);
  }

  @ParameterizedTest
  @CsvSource({"1990, false", "3001, true"})
  void onlyATableThatWasAskedForAfterTheRotProvesARepair(int asked, boolean proves) {
    long right = run.evidence().history().all(Contents.class).getFirst().hash();
    rotFrom2000To3000();
    long at = ImaginedRun.due(asked);
    run.subscriberAlsoSaw.add(new Contents(at, ImaginedRun.due(3002) - at, 2, 1000, right));
    assertThat(Promise.REPAIRS.violations(run.evidence())).hasSize(proves ? 0 : 1);
  }

  private void rotFrom2000To3000() {
    run.driverAlsoSaw.add(new Fault(ImaginedRun.due(2000), "s", Outage.ROT));
    run.driverAlsoSaw.add(new Healed(ImaginedRun.due(3000), "s"));
  }
}
