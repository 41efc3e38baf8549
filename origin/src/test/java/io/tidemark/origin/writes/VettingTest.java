package io.tidemark.origin.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Restriction;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Loop;
import io.tidemark.core.row.RowEditor;
import io.tidemark.net.SystemClock;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader's queues over a real table, which moves only when a test moves it. */
class VettingTest implements TableChecks, WriterQueues.Applied, Loop, Clock {
  private static final Change COUNT = Change.increment("ann", "n", 1);
  private static final Change REPLACE = Change.put("ann", Map.of("n", "1"));
  private static final Change WIDEN = set("wide", "v".repeat(3 << 20));

  private record Proposed(Proposal proposal, CompletableFuture<Outcome> outcome) {}

  private final Table table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final Deque<Runnable> slowChecks = new ArrayDeque<>();
  private final List<Proposed> proposed = new ArrayList<>();
  private final List<Change> log = new ArrayList<>();
  private final Set<IdempotencyKey> spent = new HashSet<>();
  private final WriterQueues queues =
      new WriterQueues(
          this, this, slowChecks::add, this, this, this::propose, new WriteMemory(4L << 30));
  private Runnable beforeView = () -> {};
  private final Map<String, Long> numbers = new HashMap<>();
  private final Set<IdempotencyKey> early = new HashSet<>();
  private final Build build = new Build();
  private List<Restriction> restrictions = List.of();
  private Headroom.Size size = new Headroom.Size(0, 1);
  private boolean takenOver;
  private long nanos = Duration.ofDays(1).toNanos();

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  private CompletableFuture<Outcome> propose(Proposal proposal) {
    proposed.add(new Proposed(proposal, new CompletableFuture<>()));
    return proposed.getLast().outcome;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public long head() {
    return log.size();
  }

  @Override
  public boolean isSpent(IdempotencyKey claim) {
    return spent.contains(claim);
  }

  @Override
  public boolean isNext(IdempotencyKey claim) {
    return !early.contains(claim);
  }

  @Override
  public boolean hasTakenOver() {
    return takenOver;
  }

  @Override
  public String shortOfDisk() {
    return null;
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return List.of();
  }

  @Override
  public TableView liveView() {
    beforeView.run();
    return table.newView();
  }

  @Override
  public List<Restriction> restrictions() {
    return restrictions;
  }

  @Override
  public Optional<Headroom.Size> tableSize() {
    return Optional.of(size);
  }

  @AfterEach
  void close() {
    table.close();
    build.rows.close();
  }

  private void load(Change... changes) {
    Stage stage = table.stage(1, 0);
    stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    stage.switchOver();
    log.addAll(List.of(changes));
    catchUp();
  }

  private void catchUp() {
    table.apply(log.subList((int) table.position(), log.size()), log.size());
    pass(Duration.ZERO);
  }

  private void pass(Duration time) {
    nanos += time.toNanos();
    tasks.addAll(timers);
    timers.clear();
    runAll();
  }

  private void runLoop() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private void runAll() {
    for (runLoop(); !slowChecks.isEmpty(); runLoop()) {
      slowChecks.remove().run();
    }
  }

  /** Saves all that has been proposed, without the table seeing it. */
  private void commit() {
    commit(this::runAll);
  }

  private void commit(Runnable then) {
    for (Proposed each : proposed) {
      if (each.proposal instanceof Proposal.Save save && spent.add(save.claim())) {
        int after = log.size();
        save.parts().forEach(part -> log.addAll(part.changes()));
        each.outcome.complete(new Outcome.Saved(new Receipt(after, log.size() - after, List.of())));
      }
    }
    then.run();
  }

  private Proposal.Save write(Change... changes) {
    return write("w", changes);
  }

  private Proposal.Save write(String writer, Change... changes) {
    return new Proposal.Save(
        new IdempotencyKey.Numbered(writer, numbers.merge(writer, 1L, Long::sum), 0),
        List.of(Write.of(List.of(changes))),
        false,
        List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterATakeoverACopyAndAnOwnWriteAreNeverUnderWayTogether(boolean copyFirst) {
    load();
    takenOver = true;
    var copied =
        new IdempotencyKey.Copied(
            new IdempotencyKey.Offsets(Copy.SOURCE, 0, 1, 0, "log", FeedNotes.NONE),
            List.of(),
            List.of(),
            false,
            null,
            0);
    var copy = new Proposal.Save(copied, List.of(Write.of(List.of(REPLACE))), false, List.of());
    List<Proposal.Save> both = List.of(copy, write(REPLACE));

    (copyFirst ? both : both.reversed()).forEach(queues::submit);
    pass(Duration.ofMillis(10));
    assertThat(proposed).hasSize(1);

    commit();
    catchUp();
    assertThat(proposed).hasSize(2);
  }

  private static Change set(String name, String value) {
    return Change.setTags("ann", Map.of(name, value));
  }

  /** Why each write that is proposed meanwhile was turned down; null if it was not. */
  private List<Reason> verdicts(Proposal.Save... writes) {
    int before = proposed.size();
    Stream.of(writes).forEach(queues::submit);
    runAll();
    return verdictsAfter(before);
  }

  private List<Reason> verdictsAfter(int before) {
    return proposed.stream()
        .skip(before)
        .map(each -> each.proposal instanceof Proposal.Decline no ? no.refusal().reason() : null)
        .toList();
  }

  /** A version about to go live, in a table that moves only when a test moves it. */
  private final class Build implements Promotion {
    final Table rows = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
    final Proposal command = new Proposal.Command(new byte[] {1});
    final Outcome misfit = new Outcome.Refused(Reason.NOT_A_NUMBER, "misfit");
    final Outcome unknown = new Outcome.Refused(Reason.BUSY, "unknown");
    boolean leads = true;

    /** It has text where the live version has the counter n. Returns once writes meet both. */
    CompletableFuture<Outcome> start() {
      load(set("n", "1"));
      Stage stage = rows.stage(2, 0);
      stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      stage.switchOver();
      rows.apply(List.of(set("n", "n/a")), 1);
      CompletableFuture<Outcome> result = queues.promote(this, command, () -> leads);
      runAll();
      return result;
    }

    void catchUp() {
      rows.apply(log.subList((int) rows.position(), log.size()), log.size());
      pass(Duration.ofMillis(2));
    }

    void commitMarker() {
      proposed.getFirst().outcome.complete(new Outcome.Answered(1, new byte[0]));
      pass(Duration.ofMillis(2));
    }

    boolean isProposed() {
      return proposed.stream().anyMatch(each -> each.proposal.equals(command));
    }

    @Override
    public long fitsThrough() {
      return rows.anomalies() > 0 ? MISFIT : rows.position();
    }

    @Override
    public boolean canCheckWrites() {
      return true;
    }

    @Override
    public TableView view() {
      return rows.newView();
    }

    @Override
    public RemoteRows remote() {
      return null;
    }

    @Override
    public boolean isSwitching() {
      return false;
    }

    @Override
    public Proposal marker() {
      return new Proposal.Command(new byte[0]);
    }

    @Override
    public Outcome refusal(boolean fails) {
      return fails ? misfit : unknown;
    }
  }

  @Test
  void aWriteThatFitsOnlyTheLiveVersionIsSavedAndKeepsTheBuildFromGoingLive() {
    CompletableFuture<Outcome> result = build.start();
    assertThat(verdicts(write(COUNT))).containsExactly((Reason) null);
    build.commitMarker();
    commit();
    pass(Duration.ofMillis(2));
    assertThat(build.isProposed()).as("on a count from before that write").isFalse();

    build.catchUp();
    assertThat(result).isCompletedWithValue(build.misfit);
    assertThat(build.isProposed()).isFalse();
  }

  @Test
  void aBuildGoesLiveAmongWritesThatNeverWaitAndThoseBehindItMustFitIt() {
    CompletableFuture<Outcome> result = build.start();
    Change other = Change.increment("ann", "m", 1);
    assertThat(verdicts(write(other), write(other))).containsExactly(null, null);
    build.commitMarker();
    assertThat(build.isProposed()).as("with those writes under way").isTrue();
    Proposed command = proposed.getLast();

    assertThat(verdicts(write(other), write("late", COUNT)))
        .containsExactly(null, Reason.NOT_A_NUMBER);

    // A halt has come first, so the build is not live after all.
    var answer = new Outcome.Answered(2, new byte[0]);
    command.outcome.complete(answer);
    runAll();
    pass(Duration.ofMillis(2));
    assertThat(result).isCompletedWithValue(answer);
    assertThat(verdicts(write("later", COUNT))).containsExactly((Reason) null);
  }

  @Test
  void aSlowCheckThatOutlastsTheSwitchStillAnswersForTheBuild() {
    build.start();
    build.commitMarker();
    int before = proposed.size();
    queues.submit(write(WIDEN, COUNT));
    runLoop();
    assertThat(slowChecks).hasSize(1);

    proposed.getLast().outcome.complete(new Outcome.Answered(2, new byte[0]));
    runLoop();
    tasks.addAll(timers);
    timers.clear();
    runAll();
    assertThat(verdictsAfter(before)).containsExactly(Reason.NOT_A_NUMBER);
  }

  @Test
  void aLeaderThatHasLostItsTermKnowsNothingOfTheBuild() {
    CompletableFuture<Outcome> result = build.start();
    build.leads = false;
    build.commitMarker();

    assertThat(result).isCompletedWithValue(build.unknown);
    assertThat(build.isProposed()).isFalse();
  }

  private void limitTo(long roomBytes, double packedShare) {
    restrictions = List.of(new Restriction(Restriction.Kind.SIZE, "", 1_000_000, 0, 0, ""));
    size = new Headroom.Size(1_000_000 - roomBytes, packedShare);
  }

  @Test
  void overwritesUnderWayNeverMakeATableFull() {
    Change large = Change.put("ann", Map.of("v", "x".repeat(9_000)));
    Change small = Change.put("bob", Map.of("v", "x".repeat(5_000)));
    load(large);
    limitTo(8_000, 1);
    assertThat(verdicts(write(large), write("app", small)))
        .as("once measured")
        .containsExactly(null, null);
    commit();
    catchUp();

    limitTo(13_000, 1);
    Change added = Change.put("cy", Map.of("v", "x".repeat(5_000)));
    assertThat(verdicts(write(large), write("app", added)))
        .as("at its worst")
        .containsExactly(null, Reason.TABLE_BEHIND);
    assertThat(verdicts(write("huge", Change.put("di", Map.of("v", "x".repeat(20_000))))))
        .containsExactly(Reason.TABLE_FULL);
  }

  @Test
  void atTheLimitTagsThatPackWellMakeNoRoomForOthers() {
    load(set("s".repeat(100), ""), set("n", "10"));
    limitTo(0, 0.1);

    assertThat(
            verdicts(
                write("a", Change.put("ann", Map.of("blob", "x".repeat(90)))),
                write("b", set("n", "11")),
                write("c", Change.removeTags("ann", "absent")),
                write("d", Change.delete("ann"))))
        .containsExactly(Reason.TABLE_FULL, null, null, null);
  }

  @Test
  void aChangeIsTriedOnTopOfAcceptedOnesAndNotOfRefusedOnes() {
    load(set("n", "many"));

    assertThat(
            verdicts(
                write(COUNT),
                write(set("n", "" + Long.MAX_VALUE), COUNT),
                write(COUNT),
                write(Change.delete("ann"), Change.increment("ann", "n", Long.MAX_VALUE)),
                write(COUNT)))
        .containsExactly(
            Reason.NOT_A_NUMBER, Reason.OVERFLOW, Reason.NOT_A_NUMBER, null, Reason.OVERFLOW);
  }

  @Test
  void aRowMayNotGrowPastItsLimitButMayBeRewritten() {
    String third = "v".repeat(Limits.ROW_BYTES / 3);
    load(set("a", third));

    assertThat(
            verdicts(
                write(set("b", third), set("c", third)),
                write(set("a", third), set("b", third), set("b", third))))
        .containsExactly(Reason.ROW_TOO_LARGE, null);
  }

  @Test
  void onlyThePartsAtFaultAreTakenOutOfASubmission() {
    load(set("n", "many"));
    var good = Write.of(List.of(Change.increment("bob", "n", 1)));
    var bad = Write.of(List.of(Change.delete("bob"), COUNT));
    var claim = new IdempotencyKey.Numbered("w", 1, 0);

    verdicts(new Proposal.Save(claim, List.of(good, bad, good), true, List.of()));

    assertThat(proposed.stream().map(Proposed::proposal))
        .containsExactly(
            new Proposal.Save(
                claim,
                List.of(good, good),
                true,
                List.of(new Receipt.Fault(1, 1, RowEditor.Outcome.NOT_A_NUMBER))));
  }

  @Test
  void aRefusedPartLeavesNoTraceForTheNext() {
    load(set("n", "many"));
    var bad = Write.of(List.of(set("n", "" + Long.MAX_VALUE), COUNT));
    var parts = List.of(bad, Write.of(List.of(COUNT)));

    verdicts(new Proposal.Save(new IdempotencyKey.Numbered("w", 1, 0), parts, true, List.of()));

    assertThat(((Proposal.Save) proposed.getFirst().proposal).faults())
        .extracting(Receipt.Fault::outcome)
        .containsExactly(RowEditor.Outcome.OVERFLOW, RowEditor.Outcome.NOT_A_NUMBER);
  }

  @Test
  void theCheckSeesWhatWasAcknowledgedWithoutWaitingForTheTable() {
    load(set("n", "1"));
    verdicts(write("other", set("n", "many")));
    commit();

    assertThat(verdicts(write(COUNT), write(Change.increment("ann", "m", 1))))
        .containsExactly(Reason.NOT_A_NUMBER, null);
  }

  @Test
  void aWriteThatTheTableShowsBeforeItsAnswerComesCountsOnce() {
    load();
    Change nearlyAll = Change.increment("ann", "n", Long.MAX_VALUE - 1);
    verdicts(write(nearlyAll));
    log.add(nearlyAll);
    catchUp();

    assertThat(verdicts(write(COUNT), write(COUNT))).containsExactly(null, Reason.OVERFLOW);
  }

  @Test
  void aWriteThatWasNotSavedIsForgotten() {
    load();
    verdicts(write(set("n", "many")));
    proposed.getFirst().outcome.complete(new Outcome.Refused(Reason.SKIPPED_NUMBER, ""));

    assertThat(verdicts(write(COUNT))).containsOnlyNulls().hasSize(1);
  }

  @Test
  void incrementsAreHeldBackUntilTheTableShowsAnEarlierLeadersWrites() {
    load(set("n", "1"));
    log.add(set("n", "many"));
    assertThat(verdicts(write(COUNT))).isEmpty();
    pass(Duration.ofMillis(50));
    assertThat(verdictsAfter(0)).containsExactly(Reason.TABLE_BEHIND);
    assertThat(verdicts(write(COUNT))).isEmpty();

    catchUp();
    assertThat(verdictsAfter(1)).containsExactly(Reason.NOT_A_NUMBER);
  }

  @Test
  void aWriterWaitsForTheTableToApplyItsOwnChangesAndNobodyElseDoes() {
    load(WIDEN);
    var heavy = Stream.generate(() -> write(set("n", "1"))).limit(10).toArray(Proposal.Save[]::new);
    assertThat(verdicts(heavy)).hasSize(6).containsOnlyNulls();
    commit();
    assertThat(proposed).hasSize(6);

    assertThat(verdicts(write("light", Change.increment("bob", "n", 1)), write("other", COUNT)))
        .hasSize(2)
        .containsOnlyNulls();

    catchUp();
    assertThat(proposed.subList(8, proposed.size()))
        .extracting(Proposed::proposal)
        .containsExactly(Arrays.copyOfRange(heavy, 6, 10));
  }

  @Test
  void aSlowCheckHoldsUpOnlyItsOwnWriter() {
    load(WIDEN);
    List<Proposal.Save> own = List.of(write(COUNT), write(Change.delete("bob")));
    Proposal.Save light = write("light", Change.increment("bob", "n", 1));
    own.forEach(queues::submit);
    queues.submit(light);

    runLoop();
    assertThat(proposed).extracting(Proposed::proposal).containsExactly(light);
    runAll();
    assertThat(proposed)
        .extracting(Proposed::proposal)
        .containsExactly(light, own.get(0), own.get(1));
  }

  @Test
  void aRowThatGrowsAfterAWriteWasSurveyedIsStillHeldToItsLimit() {
    load(
        set("wide", "v".repeat(Limits.ROW_BYTES - 3500)),
        Change.put("bob".getBytes(UTF_8), WIDEN.tags()));
    queues.submit(write(Change.increment("bob", "n", 1)));
    queues.submit(write(set("late", "v".repeat(2000))));
    runLoop();
    queues.submit(write("other", set("early", "v".repeat(2000))));
    runLoop();
    commit(this::runLoop);
    table.apply(log.subList((int) table.position(), log.size()), log.size());
    runAll();

    assertThat(proposed).hasSize(3);
    assertThat(proposed.getLast().proposal)
        .isInstanceOfSatisfying(
            Proposal.Decline.class,
            no -> assertThat(no.refusal().reason()).isEqualTo(Reason.ROW_TOO_LARGE));
  }

  @Test
  void noWriteSlipsInBetweenASlowCheckAndItsIncrement() {
    load(WIDEN);
    Proposal.Save count = write(COUNT);
    Proposal.Save word = write("other", set("n", "many"));

    verdicts(count, word);

    assertThat(proposed).extracting(Proposed::proposal).containsExactly(count, word);
  }

  @Test
  void slowChecksOfOneRowSeeEachOther() {
    load(WIDEN, set("n", "" + (Long.MAX_VALUE - 1)));

    assertThat(verdicts(write(COUNT), write("other", COUNT)))
        .containsExactly(null, Reason.OVERFLOW);
  }

  @Test
  void aWriteToTwoBusyRowsGetsItsTurn() {
    load(WIDEN, Change.put("bob".getBytes(UTF_8), WIDEN.tags()));
    Change bob = Change.increment("bob", "n", 1);
    Proposal.Save both = write("both", COUNT, bob);

    verdicts(write(COUNT), write(COUNT), write("b", bob), write("b", bob), both);

    assertThat(proposed).hasSize(5);
    assertThat(proposed.get(2).proposal).isEqualTo(both);
  }

  @Test
  void aRetryIsNotCheckedAgainEvenIfTheFirstTryIsUnderWay() {
    load(WIDEN);
    Proposal.Save write = write(COUNT);
    assertThat(verdicts(write, write)).hasSize(1);
    beforeView = () -> fail("the table was read");

    commit();
    verdicts(write);

    assertThat(proposed.subList(1, proposed.size()))
        .hasSize(2)
        .allMatch(each -> each.proposal instanceof Proposal.Decline);
  }

  @Test
  void aRetryOfAWriteThatIsUnderWayHoldsUpNoLaterWrite() {
    load(WIDEN);
    Proposal.Save first = write(COUNT);
    Proposal.Save second = write(COUNT);
    assertThat(verdicts(first, first, second, second)).hasSize(2);

    commit();
    verdicts(write(COUNT));

    assertThat(proposed.stream().map(each -> each.proposal instanceof Proposal.Save))
        .containsExactly(true, true, false, false, true);
  }

  @Test
  void largeWritesThatWouldFillTheHeapAreRefusedBeforeTheyWaitAndSmallOnesAreNot() {
    load();
    Change[] most = new Change[Limits.WRITE_CHANGES];
    Arrays.fill(most, Change.delete("k"));
    IntStream.range(0, 10).forEach(i -> queues.submit(write("w" + i, most)));
    assertThat(verdictsAfter(0)).hasSize(6).containsOnly(Reason.BUSY);
    runAll();

    assertThat(verdicts(write("small", COUNT), write("large", most)))
        .containsExactly(null, Reason.BUSY);
    commit();
    assertThat(verdicts(write("later", most))).hasSize(1).containsOnlyNulls();
  }

  @Test
  void aLeaderWithASmallHeapTakesTheLargestWriteAloneAndSmallOnesBesideIt() {
    load();
    var small =
        new WriterQueues(
            this, this, slowChecks::add, this, this, this::propose, new WriteMemory(1L << 29));
    Change[] most = new Change[Limits.WRITE_CHANGES];
    Arrays.fill(most, Change.delete("k".repeat(Limits.WRITE_BYTES / most.length - 8)));
    IntStream.range(0, 3).forEach(i -> small.submit(write("w" + i, most)));
    small.submit(write("small", COUNT));
    runAll();

    assertThat(verdictsAfter(0)).containsExactly(Reason.BUSY, Reason.BUSY, null, null);
  }

  @Test
  void aBugInTheCheckIsNotTakenForABusyTable() {
    load();
    beforeView =
        () -> {
          throw new IllegalStateException("a bug");
        };

    CompletableFuture<Outcome> outcome = queues.submit(write(COUNT));
    runAll();

    assertThat(outcome).isCompletedExceptionally();
    assertThat(proposed).isEmpty();
  }

  @Test
  void aWriteThatIsOutOfTurnSwaysNoOtherCheck() {
    load(set("n", "1"), set("text", "hello"));
    Proposal.Save stray = write("stray", set("n", "oops"), set("text", "5"));
    early.add(stray.claim());
    var answer = queues.submit(stray);

    assertThat(verdicts(write(COUNT), write("other", Change.increment("ann", "text", 1))))
        .containsExactly(null, Reason.NOT_A_NUMBER);
    var skipped = new Outcome.Refused(Reason.SKIPPED_NUMBER, "skips a number", 1);
    proposed.getFirst().outcome.complete(skipped);
    runAll();
    assertThat(answer).isCompletedWithValue(skipped);
  }

  @Test
  void aWriteThatOnlySeemedOutOfTurnIsSaved() {
    load();
    Proposal.Save write = write(COUNT);
    early.add(write.claim());
    var answer = queues.submit(write);
    runAll();
    proposed
        .getFirst()
        .outcome
        .complete(((Proposal.Decline) proposed.getFirst().proposal).refusal());
    runAll();
    commit();

    assertThat(answer.join()).isInstanceOf(Outcome.Saved.class);
    assertThat(log).containsExactly(COUNT);
  }

  @Test
  void whileTheTableLoadsAWritersPlainWriteWaitsBehindItsIncrement() {
    assertThat(verdicts(write(COUNT), write(REPLACE))).isEmpty();
    pass(Duration.ofMillis(50));
    assertThat(verdictsAfter(0)).containsExactly(Reason.TABLE_BEHIND, null);
  }

  @Test
  @ExpectedToFail(
      "a write is checked against the live version alone, and a later one may be fuller")
  void noRowPassesItsLimitInALaterVersion() {
    load();
    Change wider = set("wider", "v".repeat(3 << 20));
    assertThat(verdicts(write(wider))).containsOnlyNulls();
    commit();

    try (var next = new Table(TableSettings.defaults(), SystemClock.INSTANCE)) {
      Stage stage = next.stage(2, 0);
      stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      stage.switchOver();
      next.apply(List.of(WIDEN, log.getFirst()), 2);
      try (TableView view = next.newView().open()) {
        assertThat(view.get("ann".getBytes(UTF_8)).tagsLength())
            .isLessThanOrEqualTo(Limits.ROW_BYTES);
      }
    }
  }

  @Test
  @ExpectedToFail(
      "a write is checked against the live version alone, and a later one may hold text")
  void noIncrementOverwritesTextInALaterVersion() {
    load();
    assertThat(verdicts(write(COUNT))).containsOnlyNulls();
    commit();

    try (var next = new Table(TableSettings.defaults(), SystemClock.INSTANCE)) {
      Stage stage = next.stage(2, 0);
      stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      stage.switchOver();
      next.apply(List.of(set("n", "text"), log.getFirst()), 2);
      try (TableView view = next.newView().open()) {
        assertThat(view.get("ann".getBytes(UTF_8)).tag("n")).isEqualTo("text");
      }
    }
  }

  @Test
  void whileTheTableLoadsNoRowPassesItsLimit() {
    log.add(WIDEN);
    verdicts(write(set("wider", "v".repeat(3 << 20))));
    pass(Duration.ofMillis(50));
    load();
    verdicts(write(set("wider", "v".repeat(3 << 20))));

    assertThat(verdictsAfter(0)).containsExactly(Reason.TABLE_BEHIND, Reason.ROW_TOO_LARGE);
  }

  @Test
  @ExpectedToFail("with no table, nothing tells this from a write that would overfill its row")
  void whileTheTableLoadsNewTagsThatFitAreSaved() {
    verdicts(write(set("small", "v")));
    pass(Duration.ofMillis(50));

    assertThat(verdictsAfter(0)).hasSize(1).containsOnlyNulls();
  }

  @Test
  void whileTheTableLoadsOnlyWritesThatNeedItAreHeldBack() {
    assertThat(
            verdicts(
                write(COUNT),
                write("other", REPLACE, Change.removeTags("bob", "n"), Change.delete("cy"))))
        .containsOnlyNulls()
        .hasSize(1);
    pass(Duration.ofMillis(50));
    assertThat(verdictsAfter(0)).containsExactly(null, Reason.TABLE_BEHIND);
  }

  @Test
  void aWritesOwnDeadlinesCountInItsCheck() {
    load();
    Instant past = Instant.ofEpochSecond(1000);
    assertThat(verdicts(write(set("n", "text").withDeadline(past), COUNT))).containsOnlyNulls();
    assertThat(
            verdicts(
                write(
                    "x",
                    Change.increment("bob", "n", -10).withDeadline(past),
                    Change.increment("bob", "n", Long.MAX_VALUE),
                    Change.increment("bob", "n", 5))))
        .containsExactly(Reason.OVERFLOW);
    assertThat(verdicts(write("y", set("n", "text").withTtl(Duration.ofHours(1)), COUNT)))
        .containsExactly(Reason.NOT_A_NUMBER);
  }

  @Test
  void aWriteToARowWithManyExpiredBytesHasItsShardSweptOnce() {
    load(WIDEN);
    verdicts(write(set("a", "1")));
    commit();
    assertThat(proposed).hasSize(1);

    log.add(Change.delete("ann"));
    log.add(WIDEN.withTtl(Duration.ofSeconds(1)).countedFrom(1000).at(1));
    catchUp();
    Stream.of(write(set("a", "2")), write(set("a", "3"))).forEach(queues::submit);
    runAll();

    int shard = Shards.of(Shards.hash(WIDEN.key(), 0, WIDEN.key().length));
    assertThat(proposed)
        .map(Proposed::proposal)
        .filteredOn(Proposal.Sweep.class::isInstance)
        .containsExactly(new Proposal.Sweep(shard, shard + 1));
  }
}
