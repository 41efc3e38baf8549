package io.tidemark.origin.ledger;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Copy;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.row.Made;
import io.tidemark.core.source.Cursors;
import io.tidemark.origin.ledger.WindowSite.Count;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sources send their records again after a restore, each at its own pace. */
class ResentIncrementsTest {
  private static final int STORIES = Integer.getInteger("stories", 40);
  private static final long START = 1_800_000_000;
  private static final long HOUR = 3600;
  private static final List<String> KEYS = List.of("ann", "bob", "cy");
  private static final List<String> NAMES = List.of("seen", "clicked");

  private static Proposal proofAsOf(long seconds) {
    return new Proposal.Proof("f", List.of(), new Moment(Map.of(1L, SECONDS.toNanos(seconds))));
  }

  private static void tickAt(WindowSite site, long seconds) {
    site.at(seconds);
    var origin = new Node("o", Role.ORIGIN, "", "o:1", "");
    site.apply(new Proposal.Beat(origin, 1, SECONDS.toNanos(seconds), false, List.of()));
  }

  /** With an amount of 0, it removes the counter. */
  private record Event(String source, String key, String name, long by, long made, long deadline) {
    String counter() {
      return key + "." + name;
    }

    Change change() {
      return by == 0
          ? Change.removeTags(key, name)
          : Change.increment(key, name, by)
              .withDeadline(Instant.ofEpochSecond(deadline))
              .madeAt(Instant.ofEpochSecond(made));
    }
  }

  /** Four hours of events. A backup was taken among them, and is restored at their end. */
  private record Story(List<Event> events, int backup, Random random) {
    static final long END = START + 4 * HOUR - 300;

    static Story of(long seed, boolean keyed, boolean fixedWindows) {
      var random = new Random(seed);
      var events = new ArrayList<Event>();
      for (long made = START; made < END; made += random.nextInt(200)) {
        int key = random.nextInt(KEYS.size());
        int name = random.nextInt(NAMES.size());
        long lifetime = keyed && seed % 2 == 1 ? 60 << random.nextInt(8) : HOUR / (1 + name);
        events.add(
            new Event(
                "p" + (keyed ? key % 2 : random.nextInt(3)),
                KEYS.get(key),
                NAMES.get(name),
                keyed && random.nextInt(20) == 0 ? 0 : 1 + random.nextInt(5),
                made,
                fixedWindows ? (made / lifetime + 1) * lifetime : made + lifetime));
      }
      return new Story(events, random.nextInt(events.size() / 2), random);
    }

    /** By the manual's rule, with no restore. */
    Map<String, Count> expected() {
      var counts = new TreeMap<String, Count>();
      for (Event event : events) {
        Count old = counts.remove(event.counter());
        if (event.by != 0) {
          counts.put(
              event.counter(),
              old == null || old.deadline() <= event.made
                  ? new Count(event.by, event.deadline)
                  : new Count(old.sum() + event.by, old.deadline()));
        }
      }
      counts.values().removeIf(count -> count.deadline() <= END);
      return counts;
    }

    Map<String, Count> afterRestore() {
      return afterRestore(List.of(Features.RELEASE_5));
    }

    Map<String, Count> afterRestore(List<String> features) {
      return afterRestore(features, /* placed= */ false);
    }

    Map<String, Count> afterRestore(List<String> features, boolean placed) {
      try (var former = new WindowSite(List.of(), START)) {
        former.apply(new Proposal.Proof("f", List.of("p0", "p1", "p2"), Moment.NONE));
        for (Event event : events.subList(0, backup)) {
          former.at(event.made);
          former.send(event.source, List.of(event.change()));
          former.catchUp();
        }
        try (WindowSite site = restored(former, END, features)) {
          site.placed = placed;
          resend(site);
          Map<String, Count> counts = site.read(1, KEYS, NAMES);
          assertThat(site.read(1 + random.nextInt(100), KEYS, NAMES)).isEqualTo(counts);
          return counts;
        }
      }
    }

    private void resend(WindowSite site) {
      var backlogs = new TreeMap<String, Deque<Change>>();
      for (Event event : events.subList(backup, events.size())) {
        backlogs.computeIfAbsent(event.source, _ -> new ArrayDeque<>()).add(event.change());
      }
      int most = 1 + random.nextInt(40);
      while (!backlogs.isEmpty()) {
        String source = List.copyOf(backlogs.keySet()).get(random.nextInt(backlogs.size()));
        Deque<Change> backlog = backlogs.get(source);
        var records = new ArrayList<Change>();
        for (int left = 1 + random.nextInt(most); left > 0 && !backlog.isEmpty(); left--) {
          records.add(backlog.remove());
        }
        site.send(source, records);
        backlogs.values().removeIf(Deque::isEmpty);
        switch (random.nextInt(8)) {
          case 0 -> site.elect();
          case 1 -> site.sweep();
          case 2, 3 -> site.catchUp();
          default -> {}
        }
      }
    }
  }

  private static WindowSite restored(WindowSite former, long seconds) {
    return restored(former, seconds, List.of(Features.RELEASE_5));
  }

  private static WindowSite restored(WindowSite former, long seconds, List<String> features) {
    var site = new WindowSite(former.changes, seconds);
    site.member.featuresOn = features;
    site.apply(new Proposal.AllowHeldTime());
    site.apply(new Proposal.StartRestore("r", TestLedger.LOG, former.member.ledger.cursors(1)));
    site.apply(new Proposal.FinishRestore("r"));
    return site;
  }

  @Test
  void countersThatOnePartitionFeedsEndAsTheyWere() {
    for (long seed = 0; seed < STORIES; seed++) {
      Story story = Story.of(seed, /* keyed= */ true, /* fixedWindows= */ false);
      assertThat(story.afterRestore()).as("seed %d", seed).isEqualTo(story.expected());
    }
  }

  @Test
  void theyDoWhileSubscribersOfTheLastReleaseMayFollow() {
    for (long seed = 0; seed < STORIES; seed++) {
      Story story = Story.of(seed, /* keyed= */ true, /* fixedWindows= */ false);
      assertThat(story.afterRestore(List.of())).as("seed %d", seed).isEqualTo(story.expected());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOnTableServers(boolean keyed) {
    for (long seed = 0; seed < STORIES; seed++) {
      Story story = Story.of(seed, keyed, /* fixedWindows= */ !keyed);
      assertThat(story.afterRestore(List.of(Features.RELEASE_5), /* placed= */ true))
          .as("seed %d", seed)
          .isEqualTo(story.expected());
    }
  }

  /** As a build or a rollback does, whose counters the leader never saw. */
  @Test
  void theLogFindsTheWindowsOfAnyOtherVersion() {
    for (long seed = 0; seed < STORIES; seed++) {
      Story story = Story.of(seed, /* keyed= */ true, /* fixedWindows= */ false);
      try (var former = new WindowSite(List.of(), START);
          WindowSite site = restored(former, Story.END)) {
        story.resend(site);
        site.changes.addAll(
            0,
            story.events.subList(0, story.backup).stream()
                .map(event -> event.change().at(event.made))
                .toList());
        assertThat(site.read(7, KEYS, NAMES)).as("seed %d", seed).isEqualTo(story.expected());
      }
    }
  }

  @Test
  void aSenderThatResendsAfterTheHoldIsAsked() {
    try (WindowSite former = withOpenWindow();
        WindowSite site = restored(former, START + 2 * HOUR)) {
      site.apply(proofAsOf(START + 2 * HOUR + 60));
      tickAt(site, START + 3 * HOUR);
      Change old = new Event("q", "ann", "seen", 5, START + 9, START + 9 + HOUR).change();
      assertThatThrownBy(() -> site.send("q", List.of(old)))
          .hasMessageContainingAll("resent_late", "no `made`");
      assertThatThrownBy(() -> site.write(old)).hasMessageContaining("resent_late");

      site.send("p0", List.of(old));
      long since = START + 2 * HOUR + 9;
      site.send("q", List.of(new Event("q", "ann", "seen", 1, since, since + HOUR).change()));
      assertThat(site.read(1, KEYS, NAMES))
          .isEqualTo(Map.of("ann.seen", new Count(1, since + HOUR)));
      assertThat(Made.of(site.changes.getLast())).as("it costs the stream nothing").isZero();
    }
  }

  @Test
  void aNamedWriterThatSaysWhenItsIncrementsWereMadeEndsAsItWas() {
    Story story = Story.of(1, /* keyed= */ true, /* fixedWindows= */ false);
    try (var former = new WindowSite(List.of(), START);
        WindowSite site = restored(former, Story.END)) {
      story.events.forEach(event -> site.write(event.change()));
      assertThat(site.read(1, KEYS, NAMES)).isEqualTo(story.expected());
    }
  }

  @Test
  void soDoThoseWithFixedDeadlinesThatSeveralFeed() {
    for (long seed = 0; seed < STORIES; seed++) {
      Story story = Story.of(seed, /* keyed= */ false, /* fixedWindows= */ true);
      assertThat(story.expected()).isNotEmpty();
      assertThat(story.afterRestore(List.of())).as("seed %d", seed).isEqualTo(story.expected());
      assertThat(story.afterRestore()).as("seed %d", seed).isEqualTo(story.expected());
    }
  }

  /** Their windows began where the lost log's order had them begin. */
  @Test
  void othersCountNothingThatIsOlderThanItsLifetime() {
    for (long seed = 0; seed < STORIES; seed++) {
      Story story = Story.of(seed, /* keyed= */ false, /* fixedWindows= */ false);
      var counts = new ArrayList<>(story.afterRestore(List.of()).entrySet());
      counts.addAll(story.afterRestore().entrySet());
      for (var count : counts) {
        long young =
            story.events.stream()
                .filter(event -> event.counter().equals(count.getKey()))
                .filter(event -> event.deadline > Story.END)
                .mapToLong(Event::by)
                .sum();
        assertThat(count.getValue().sum()).as("seed %d", seed).isBetween(1L, young);
      }
    }
  }

  /** Saves each event a moment after it was made, or after the one before it. */
  private static Count countIn(WindowSite site, long notBefore, List<Event> order) {
    long now = notBefore;
    for (Event event : order) {
      now = Math.max(now, event.made);
      site.at(now);
      site.send(event.source, List.of(event.change()));
      site.catchUp();
    }
    return site.read(1, KEYS, NAMES).get("ann.seen");
  }

  private static Count inLostLog(Event... order) {
    try (var lost = new WindowSite(List.of(), START)) {
      return countIn(lost, START, List.of(order));
    }
  }

  private static Count resent(Event... order) {
    try (var former = new WindowSite(List.of(), START);
        WindowSite site = restored(former, START + 50)) {
      return countIn(site, START + 50, List.of(order));
    }
  }

  private static final Event FIRST = new Event("p0", "ann", "seen", 1, START, START + 40);
  private static final Event OTHER = new Event("p1", "ann", "seen", 5, START + 36, START + 76);
  private static final Event LAST = new Event("p0", "ann", "seen", 1, START + 42, START + 82);

  /** See journal/bugs/restore-miscounts-a-counter-that-two-partitions-feed.md. */
  @Test
  void twoLostLogsWithTheSameRecordsCanHaveCountedDifferently() {
    assertThat(inLostLog(FIRST, OTHER, LAST).sum()).isEqualTo(1);
    assertThat(inLostLog(OTHER, FIRST, LAST).sum()).isEqualTo(7);
    assertThat(resent(FIRST, OTHER, LAST)).isEqualTo(inLostLog(FIRST, OTHER, LAST));
  }

  @Test
  @ExpectedToFail("Only the lost log had the order between partitions")
  void aCounterThatTwoPartitionsFeedEndsAsItWas() {
    assertThat(resent(OTHER, FIRST, LAST)).isEqualTo(inLostLog(FIRST, OTHER, LAST));
  }

  @Test
  @ExpectedToFail("Only the lost log had their times")
  void soDoesOneWhoseIncrementsDoNotSayWhenTheyWereMade() {
    Change click = Change.increment("ann", "seen", 1).withTtl(Duration.ofHours(1));
    try (var lost = new WindowSite(List.of(), START);
        WindowSite site = restored(lost, START + 2 * HOUR)) {
      lost.write(click);
      lost.catchUp();
      lost.at(START + 2 * HOUR);
      lost.write(click);
      site.write(click);
      site.write(click);
      assertThat(site.read(1, KEYS, NAMES)).isEqualTo(lost.read(1, KEYS, NAMES));
    }
  }

  private static WindowSite withOpenWindow() {
    var former = new WindowSite(List.of(), START);
    former.apply(new Proposal.Proof("f", List.of("p0"), Moment.NONE));
    former.write(Change.increment("ann", "seen", 7).withTtl(Duration.ofHours(1)));
    return former;
  }

  @ParameterizedTest
  @CsvSource({"set,false", "set,true", "put,false", "put,true", "writer,false", "writer,true"})
  void yesterdayStaysOutOfAWindowThatAnotherSenderOpened(String how, boolean elects) {
    try (var former = new WindowSite(List.of(), START);
        WindowSite site = restored(former, START + 2 * HOUR)) {
      Instant end = Instant.ofEpochSecond(START + 3 * HOUR);
      Map<String, String> one = Map.of("seen", "1");
      switch (how) {
        case "set" -> site.send("reset", List.of(Change.setTags("ann", one).withDeadline(end)));
        case "put" -> site.send("reset", List.of(Change.put("ann", one).withDeadline(end)));
        default -> site.write(Change.increment("ann", "seen", 1).withDeadline(end));
      }
      if (elects) {
        site.elect();
      }
      Change old = new Event("p0", "ann", "seen", 50, START + 9, START + HOUR).change();
      site.send("p0", List.of(old));
      site.write(old);
      assertThat(site.read(1, KEYS, NAMES))
          .isEqualTo(Map.of("ann.seen", new Count(1, START + 3 * HOUR)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butAWindowThatASenderSetsTakesItsOwnShortIncrements(boolean elects) {
    try (var former = new WindowSite(List.of(), START);
        WindowSite site = restored(former, START + 2 * HOUR)) {
      Instant end = Instant.ofEpochSecond(START + 3 * HOUR);
      site.write(Change.setTags("ann", Map.of("seen", "1")).withDeadline(end));
      site.send("p0", List.of(Change.setTags("bob", Map.of("seen", "1")).withDeadline(end)));
      if (elects) {
        site.elect();
      }
      site.write(new Event("", "ann", "seen", 5, START + 9, START + 69).change());
      site.send("p0", List.of(new Event("", "bob", "seen", 5, START + 9, START + 69).change()));
      var six = new Count(6, START + 3 * HOUR);
      assertThat(site.read(1, KEYS, NAMES)).isEqualTo(Map.of("ann.seen", six, "bob.seen", six));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatIsRefusedOpensNoWindow(boolean placed) {
    try (WindowSite former = withOpenWindow();
        WindowSite site = restored(former, START + 600)) {
      site.placed = placed;
      Change reset = Change.setTags("ann", Map.of("seen", "0")).withTtl(Duration.ofHours(1));
      Change text = Change.put("bob", Map.of("seen", "text"));
      assertThatThrownBy(() -> site.write(reset, text, Change.increment("bob", "seen", 1)))
          .hasMessageContaining("not_a_number");
      site.send("p0", List.of(new Event("p0", "ann", "seen", 1, START + 9, START + 69).change()));
      assertThat(site.read(1, KEYS, NAMES))
          .isEqualTo(Map.of("ann.seen", new Count(8, START + HOUR)));
    }
  }

  @Test
  void aDirectIncrementOpensANewWindowWhileTheTimeIsHeld() {
    try (WindowSite former = withOpenWindow();
        WindowSite site = restored(former, START + 2 * HOUR)) {
      Change one = Change.increment("ann", "seen", 1).withTtl(Duration.ofHours(1));
      site.write(one, one);
      site.write(one);
      site.send(
          "p0", List.of(new Event("p0", "ann", "seen", 50, START + 9, START + 9 + HOUR).change()));
      assertThat(site.read(1, KEYS, NAMES))
          .isEqualTo(Map.of("ann.seen", new Count(3, START + 3 * HOUR)));
    }
  }

  @Test
  void theTimeIsHeldUntilTheFeedsHaveCaughtUpAndForTenMinutes() {
    for (long provedAfter : new long[] {1, 900}) {
      try (WindowSite former = withOpenWindow();
          WindowSite site = restored(former, START + HOUR)) {
        long end = Math.max(600, provedAfter + 1);
        LongStream.of(1, 599, 600, 900, 901)
            .forEach(after -> {
              tickAt(site, START + HOUR + after);
              if (after == provedAfter) {
                site.apply(proofAsOf(START + HOUR + after));
              }
              assertThat(site.heldSeconds()).isEqualTo(after < end ? START : 0);
            });
        site.write(Change.delete("bob"));
        assertThat(site.changes.getLast().time()).isEqualTo(START + HOUR + 901);
      }
    }
  }

  @Test
  void aSourceInNoFeedHoldsItForAsLongAsItResends() {
    try (WindowSite former = withOpenWindow();
        WindowSite site = restored(former, START + 3 * HOUR)) {
      site.apply(new Proposal.Retire("f"));
      long now = START + 3 * HOUR;
      // These join a window, open one, and are overtaken.
      for (long made : new long[] {START + 1, START + 3 * HOUR - 1, START + 2}) {
        now += 599;
        tickAt(site, now);
        site.send("q", List.of(new Event("q", "ann", "seen", 1, made, made + HOUR).change()));
        site.catchUp();
      }
      site.elect();
      tickAt(site, now + 599);
      assertThat(site.heldSeconds()).isEqualTo(START);

      for (long made : new long[] {now, 1}) {
        site.send("q", List.of(new Event("q", "bob", "seen", 1, made, now + HOUR).change()));
      }
      tickAt(site, now + 600);
      assertThat(site.heldSeconds()).as("neither is of the former log's end").isZero();
    }
  }

  @Test
  void onlyAProofAsOfTheTakeoverOrLaterEndsIt() {
    try (WindowSite site = standby()) {
      site.apply(new Proposal.Proof("f", List.of("p0"), Moment.NONE));
      site.apply(proofAsOf(START));
      site.apply(new Proposal.Retire(Copy.SOURCE));
      site.elect();
      site.apply(proofAsOf(START + HOUR - 60));
      tickAt(site, START + 2 * HOUR);
      assertThat(site.heldSeconds()).isEqualTo(START);

      site.apply(proofAsOf(START + HOUR + 60));
      tickAt(site, START + 2 * HOUR);
      assertThat(site.heldSeconds()).isZero();
    }
  }

  @Test
  void anIncrementWithAShorterLifetimeThanItsWindowsStillCounts() {
    try (WindowSite former = withOpenWindow();
        WindowSite site = restored(former, START + 600)) {
      site.send("p0", List.of(new Event("p0", "ann", "seen", 1, START + 9, START + 69).change()));
      assertThat(site.read(1, KEYS, NAMES))
          .isEqualTo(Map.of("ann.seen", new Count(8, START + HOUR)));
    }
  }

  private static WindowSite standby() {
    var site = new WindowSite(List.of(), START + HOUR);
    site.apply(new Proposal.AllowHeldTime());
    var cursors =
        new Cursors(0, List.of(Cursors.Source.at(Copy.SOURCE, "log", 0)), List.of())
            .withTime(START);
    site.apply(new Proposal.StartRestore(Copy.SEED, TestLedger.LOG, cursors));
    site.apply(new Proposal.FinishRestore(Copy.SEED));
    return site;
  }

  @Test
  void aTakeoverHoldsThePrimarysTimeAndAStandbyHoldsNone() {
    try (WindowSite site = standby()) {
      assertThat(site.heldSeconds()).isZero();
      site.apply(new Proposal.Retire(Copy.SOURCE));
      assertThat(site.heldSeconds()).isEqualTo(START);
    }
  }

  @Test
  void aRestoreByAnEarlierReleaseIsReplayedAsItWas() {
    try (WindowSite former = withOpenWindow();
        var site = new WindowSite(List.of(), START + HOUR)) {
      site.apply(new Proposal.StartRestore("r", TestLedger.LOG, former.member.ledger.cursors(1)));
      site.apply(new Proposal.FinishRestore("r"));
      site.write(Change.delete("bob"));
      assertThat(site.changes.getLast().time()).isEqualTo(START + HOUR);
    }
  }
}
