package io.tidemark.origin.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Write;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.writes.FoundRow;
import io.tidemark.origin.writes.RemoteRows;
import io.tidemark.origin.writes.TableChecks;
import io.tidemark.origin.writes.ViewRows;
import io.tidemark.origin.writes.WantedRow;
import io.tidemark.origin.writes.WriterQueues;
import io.tidemark.store.Row;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A real ledger behind a leader's real checks, with a table that moves when a test moves it. */
final class WindowSite implements TableChecks, WriterQueues.Applied, Loop, Clock, AutoCloseable {
  /** A counter as a read shows it. */
  record Count(long sum, long deadline) {}

  TestLedger member = new TestLedger();

  /** What the table started from, and then the log. */
  final List<Change> changes = new ArrayList<>();

  private final List<Batch> log = new ArrayList<>();

  /** Whether the leader gets its rows as from table servers. */
  boolean placed;

  private final int base;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final Table table = newTable();
  private WriterQueues queues = newQueues();

  WindowSite(List<Change> earlier, long seconds) {
    changes.addAll(earlier);
    base = earlier.size();
    at(seconds);
    catchUp();
  }

  private Table newTable() {
    var empty = new Table(TableSettings.defaults(), this);
    Stage stage = empty.stage(1, 0);
    stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    stage.switchOver();
    return empty;
  }

  private WriterQueues newQueues() {
    return new WriterQueues(
        this, this, tasks::add, this, this, next -> CompletableFuture.completedFuture(apply(next)));
  }

  void at(long seconds) {
    member.nowMillis = 1000 * seconds;
    table.setTime(member.nowMillis, nanos());
  }

  Outcome apply(Proposal proposal) {
    Outcome outcome = member.apply(proposal).getFirst();
    member.batches.forEach(batch -> batch.writes().forEach(w -> changes.addAll(w.changes())));
    log.addAll(member.batches);
    member.batches.clear();
    return outcome instanceof Outcome.Saved saved
        ? new Outcome.Saved(
            new Receipt(base + saved.receipt().after(), saved.receipt().count(), List.of()))
        : outcome;
  }

  /** A source's next records, as another origin forwards them. */
  void send(String source, List<Change> records) {
    long after = member.ledger.offset(source);
    long through = after + records.size();
    var write =
        new Write(records, source, LongStream.rangeClosed(after + 1, through).boxed().toList());
    submit(new IdempotencyKey.Offsets(source, after, through, 0, ""), write);
  }

  void write(Change... direct) {
    submit(
        new IdempotencyKey.Numbered("w", member.ledger.lastSeq("w") + 1, 0),
        Write.of(List.of(direct)));
  }

  private void submit(IdempotencyKey claim, Write write) {
    byte[] forwarded = new Proposal.Save(claim, List.of(write), false, List.of()).toBytes();
    var saved = queues.submit((Proposal.Save) Proposal.read(FieldReader.of(forwarded)));
    runTasks();
    for (int looks = 0; !saved.isDone() && looks < 3; looks++) {
      tasks.addAll(timers);
      timers.clear();
      runTasks();
    }
    if (saved.getNow(null) instanceof Outcome.Refused refused) {
      throw new IllegalStateException(refused.reason().code() + ": " + refused.message());
    }
    assertThat(saved.getNow(null)).isInstanceOf(Outcome.Saved.class);
  }

  void sweep() {
    queues.sweep(new Proposal.Sweep(0, Shards.COUNT));
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  void catchUp() {
    table.apply(changes.subList((int) table.position(), changes.size()), changes.size());
  }

  /** The next leader knows only what a snapshot holds. */
  void elect() {
    var next = new TestLedger();
    next.nowMillis = member.nowMillis;
    next.featuresOn = member.featuresOn;
    next.ledger.restore(member.ledger.snapshot());
    member = next;
    catchUp();
    queues.close();
    timers.clear();
    queues = newQueues();
  }

  /** What a host reads now, if it has applied the log so many changes at a time. */
  Map<String, Count> read(int step, List<String> keys, List<String> names) {
    try (Table host = newTable()) {
      for (int from = 0; from < changes.size(); from += step) {
        int to = Math.min(from + step, changes.size());
        host.apply(changes.subList(from, to), to);
      }
      host.setTime(member.nowMillis, nanos());
      var counts = new TreeMap<String, Count>();
      try (TableView view = host.newView().open()) {
        for (String key : keys) {
          Row row = view.get(key.getBytes(UTF_8));
          for (String name : names) {
            byte[] sum = row == null ? null : row.tag(name.getBytes(UTF_8));
            if (sum != null) {
              counts.put(
                  key + "." + name,
                  new Count(Long.parseLong(new String(sum, UTF_8)), row.deadline(name)));
            }
          }
        }
      }
      return counts;
    }
  }

  @Override
  public long nanos() {
    return member.nowMillis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return member.nowMillis;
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
    return changes.size();
  }

  @Override
  public long heldSeconds() {
    return member.ledger.heldSeconds();
  }

  @Override
  public Iterator<Batch> heldLog() {
    return log.iterator();
  }

  @Override
  public boolean hasRelease5() {
    return !member.featuresOn.isEmpty();
  }

  @Override
  public Outcome.Refused keptRefusal(Proposal.Save save) {
    return member.ledger.keptRefusal(save);
  }

  @Override
  public boolean isSpent(IdempotencyKey claim) {
    return false;
  }

  @Override
  public boolean isNext(IdempotencyKey claim) {
    return member.ledger.wouldTake(claim);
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
  public RemoteRows remote() {
    return !placed
        ? null
        : new RemoteRows() {
          @Override
          public long position() {
            return table.position();
          }

          @Override
          public CompletableFuture<List<FoundRow>> find(List<WantedRow> wanted, long atLeast) {
            if (table.position() < atLeast) {
              catchUp();
            }
            try (var rows = new ViewRows(table.newView().open())) {
              return CompletableFuture.completedFuture(wanted.stream().map(rows::find).toList());
            }
          }
        };
  }

  @Override
  public TableView liveView() {
    return table.newView();
  }

  @Override
  public void close() {
    queues.close();
    table.close();
  }
}
