package io.tidemark.origin.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Loop;
import io.tidemark.core.row.RowDraft;
import io.tidemark.core.row.RowEditor;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Outcome.Reason;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The leader's queues over rows that come from elsewhere. Each comes as of a position of its own,
 * late, and perhaps before the leader has heard that the write which made it was saved.
 */
class FetchedChecksTest implements TableChecks, RemoteRows, WriterQueues.Applied, Loop, Clock {
  /** A fourth increment overflows, so one that is counted twice or not at all changes a verdict. */
  private static final long STEP = Long.MAX_VALUE / 3;

  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final List<Runnable> answers = new ArrayList<>();
  private final Deque<Runnable> outcomes = new ArrayDeque<>();
  private final List<Change> log = new ArrayList<>();
  private final List<Change> sent = new ArrayList<>();
  private final List<Reason> refusals = new ArrayList<>();
  private final WriterQueues queues =
      new WriterQueues(this, this, tasks::add, this, this, this::propose);
  private final Random random = new Random(1);
  private long nanos = Duration.ofDays(1).toNanos();
  private long head;
  private long shown;

  private RowDraft row(byte[] key, long position) {
    RowDraft row = RowDraft.absent();
    log.stream()
        .limit(position)
        .filter(change -> Arrays.equals(change.key(), key))
        .forEach(change -> row.apply(change, null));
    return row;
  }

  /** Holds each verdict to the whole log, and saves the write at once. Its outcome comes later. */
  private CompletableFuture<Outcome> propose(Proposal proposal) {
    IdempotencyKey claim =
        proposal instanceof Proposal.Save save
            ? save.claim()
            : ((Proposal.Decline) proposal).claim();
    Change change = sent.get(Integer.parseInt(((IdempotencyKey.Numbered) claim).writer()));
    RowEditor.Outcome expected = row(change.key(), log.size()).apply(change, null);
    if (proposal instanceof Proposal.Decline no) {
      refusals.add(no.refusal().reason());
      assertThat(no.refusal().reason().name()).isEqualTo(expected.name());
      return CompletableFuture.completedFuture(no.refusal());
    }
    assertThat(expected).isEqualTo(RowEditor.Outcome.APPLIED);
    var outcome = new CompletableFuture<Outcome>();
    long after = log.size();
    log.add(change);
    outcomes.add(() -> {
      head = after + 1;
      outcome.complete(new Outcome.Saved(new Receipt(after, 1, List.of())));
    });
    return outcome;
  }

  @Override
  public CompletableFuture<List<FoundRow>> find(List<WantedRow> wanted, long atLeast) {
    var answer = new CompletableFuture<List<FoundRow>>();
    List<FoundRow> found =
        wanted.stream().map(each -> find(each, random.nextLong(atLeast, log.size() + 1L))).toList();
    answers.add(() -> answer.complete(found));
    return answer;
  }

  private FoundRow find(WantedRow wanted, long position) {
    RowDraft row = row(wanted.key(), position);
    var tags = new Encoder();
    row.writeTo(tags);
    boolean sizeAlone = wanted.counters() != null && wanted.counters().isEmpty();
    return new FoundRow(
        position, 0, tags.length(), false, row.exists() && !sizeAlone ? tags.toBytes() : null);
  }

  private void submit(Change change) {
    var claim = new IdempotencyKey.Numbered("" + sent.size(), 1, 0);
    sent.add(change);
    queues.submit(new Proposal.Save(claim, List.of(Write.of(List.of(change))), false, List.of()));
  }

  private void step() {
    if (!answers.isEmpty() && random.nextBoolean()) {
      answers.remove(random.nextInt(answers.size())).run();
    }
    if (!outcomes.isEmpty() && random.nextBoolean()) {
      outcomes.remove().run();
    }
    shown = random.nextInt(10) == 0 ? log.size() : shown;
    nanos += 100_000;
    tasks.addAll(timers);
    timers.clear();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private void finish() {
    IntStream.range(0, 300).forEach(_ -> step());
    assertThat(log.size() + refusals.size()).isEqualTo(sent.size());
  }

  @Test
  void everyVerdictIsThatOfTheHead() {
    for (int i = 0; i < 1000; i++) {
      String key = "k" + random.nextInt(3);
      submit(
          switch (random.nextInt(12)) {
            case 0 -> Change.setTags(key, Map.of("n", "text"));
            case 1, 2 -> Change.put(key, Map.of("n", "0"));
            case 3 -> Change.delete(key);
            default -> Change.increment(key, "n", STEP);
          });
      IntStream.range(0, random.nextInt(12)).forEach(_ -> step());
    }
    finish();
    assertThat(refusals).contains(Reason.OVERFLOW, Reason.NOT_A_NUMBER);
  }

  @Test
  void aRowNearItsLimitIsFetchedWhole() {
    String half = "v".repeat(Limits.ROW_BYTES / 2);
    for (String name : List.of("a", "a", "b")) {
      submit(Change.setTags("wide", Map.of(name, half)));
      finish();
    }
    assertThat(refusals).containsExactly(Reason.ROW_TOO_LARGE);
  }

  @Override
  public long position() {
    return shown;
  }

  @Override
  public RemoteRows remote() {
    return this;
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return List.of();
  }

  @Override
  public TableView liveView() {
    throw new AssertionError("there are no rows here");
  }

  @Override
  public long head() {
    return head;
  }

  @Override
  public boolean isSpent(IdempotencyKey claim) {
    return false;
  }

  @Override
  public boolean isNext(IdempotencyKey claim) {
    return true;
  }

  @Override
  public String shortOfDisk() {
    return null;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 0;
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
}
