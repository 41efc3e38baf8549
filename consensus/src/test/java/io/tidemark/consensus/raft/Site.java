package io.tidemark.consensus.raft;

import io.tidemark.consensus.FaultyDisk;
import io.tidemark.consensus.journal.Journal;
import io.tidemark.core.codec.Rope;
import io.tidemark.simkit.SimHost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One machine: the real Raft and the real journal, on a simulated disk. */
final class Site implements Output {
  final int rank;
  final String name;
  final SimHost host;
  final FaultyDisk disk;
  Raft raft;
  Synced synced = new Synced(Stored.EMPTY);

  /** What the disk held before it was swapped or spoiled, until the member has made that good. */
  final List<Synced> forgot = new ArrayList<>();

  long seenTerm;
  EntryId seenLast = EntryId.NONE;
  EntryId applied = EntryId.NONE;
  final List<Event> events = new ArrayList<>();
  final List<String> reasons = new ArrayList<>();
  long syncMicros = 1000;
  boolean refusesSnapshots;

  /** Its disk is of another cluster, so the invariants of this one say nothing of it. */
  boolean foreign;

  /** Its disk is of an abandoned history. The invariants spare it only until it has started. */
  boolean abandoned;

  /** Why it last stopped because a majority ran in another history, or null. */
  String outvoted;

  /** Whether it is started with no founders. */
  boolean joins;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final Deque<Runnable> held = new ArrayDeque<>();
  private final List<Runnable> hung = new ArrayList<>();
  private Journal journal;
  private Set<String> without = Set.of();
  private int life;
  private int lateRemovals;
  private boolean paused;
  private boolean hangs;
  private boolean swapped;
  private boolean snapshotting;
  private long state;
  private long firstProposal;

  Site(Cluster cluster, int rank) {
    this.cluster = cluster;
    this.rank = rank;
    this.name = cluster.names.get(rank);
    this.host = cluster.sim.host(name);
    this.joins = !cluster.founders.contains(name);
    this.disk = new FaultyDisk(host.disk());
    this.random = cluster.sim.random();
  }

  boolean isUp() {
    return raft != null;
  }

  boolean leads() {
    return isUp() && name.equals(raft.leader());
  }

  boolean hasSynced(EntryId id) {
    return synced.holds(id) || forgot.stream().anyMatch(old -> old.holds(id));
  }

  Settings settings() {
    return new Settings(name, joins ? List.of() : cluster.founders, without, cluster.sizes);
  }

  void startWithout(String... peers) {
    without = Set.of(peers);
    start();
  }

  /** Does nothing if the member is up, or its disk cannot be read. */
  void start() {
    if (isUp()) {
      return;
    }
    Journal.Opened opened;
    try {
      opened = Journal.open(disk, settings(), random.nextLong());
    } catch (IOException e) {
      stopIfTripped();
      return;
    }
    if (opened.damage() != null) {
      cluster.invariants.onDamage(this);
      cluster.count("a damaged journal");
    }
    Synced before = synced;
    synced = new Synced(opened.stored());
    if (!swapped) {
      cluster.invariants.onDiskChange(this, before.ballot, cluster.invariants.anchoredOn(before));
    }
    swapped = false;
    journal = opened.journal();
    raft = new Raft(settings(), opened.stored(), clock(), random, this);
    firstProposal = Long.MAX_VALUE;
    seenTerm = raft.term();
    seenLast = EntryId.NONE;
    applied = EntryId.NONE;
    state = 0;
    snapshotting = false;
    after(random.nextLong(10_000), this::tick);
  }

  void kill() {
    life++;
    raft = null;
    paused = false;
    held.clear();
    hung.clear();
    disk.mend();
  }

  void losePower() {
    kill();
    host.powerLoss();
  }

  private boolean stopIfTripped() {
    if (!disk.isTripped()) {
      return false;
    }
    cluster.count("a crash inside a write");
    if (random.nextBoolean()) {
      losePower();
    } else {
      kill();
    }
    cluster.onCrash.accept(this);
    return true;
  }

  void pause() {
    paused = isUp();
  }

  void resume() {
    paused = false;
    while (!paused && !held.isEmpty()) {
      input(held.remove());
    }
  }

  void hangDisk(boolean hang) {
    hangs = hang;
    if (!hang) {
      hung.forEach(write -> after(0, write));
      hung.clear();
    }
  }

  Map<String, byte[]> backUp() {
    return host.disk().copy();
  }

  /** Stops the member, and gives it a disk with these files. */
  void swapDisk(Map<String, byte[]> files) {
    forget();
    host.disk().restore(files);
    host.disk().full(false);
    host.disk().broken(false);
  }

  /** Stops the member, whose disk is about to lose something. */
  void forget() {
    losePower();
    forgot.add(synced);

    swapped = true;
  }

  private long clock() {
    return host.clock().nanos();
  }

  private void after(long micros, Runnable task) {
    int then = life;
    cluster.sim.schedule(
        Duration.ofNanos(micros * 1000),
        () -> {
          if (life == then) {
            task.run();
          }
        });
  }

  private void tick() {
    input(() -> {
      after(10_000 + random.nextLong(500), this::tick);
      if (cluster.invariants.logId() != null) {
        raft.mayJoin(cluster.invariants.logId());
      }
      raft.tick(clock());
    });
  }

  void receive(Site from, Envelope envelope) {
    input(() -> raft.receive(clock(), from.name, envelope));
  }

  /** Runs one input. As on a real loop, several may come before the member settles. */
  void input(Runnable input) {
    if (paused) {
      held.add(input);
    } else if (isUp()) {
      try {
        input.run();
      } catch (RemovedException _) {
        retire();
        return;
      } catch (AbandonedHistoryException e) {
        restartOutvoted(e);
        return;
      }
      abandoned &= !raft.isStarted();
      cluster.invariants.check(this);
      if (cluster.batchesInputs && random.nextInt(4) == 0) {
        return;
      }
      raft.flush();
      cluster.invariants.check(this);
      for (DiskWrite write; (write = raft.nextWrite()) != null; ) {
        begin(write);
      }
      apply();
    }
  }

  /** Nothing that it promised counts any more, so its machine is emptied for later use. */
  private void retire() {
    cluster.invariants.onRemoved(this);
    if (cluster.invariants.members().names().contains(name)) {
      cluster.count("a member heard late of an earlier removal");
      kill();
      // Each start makes the leader begin a new round. Endless starts that take no time would keep
      // it from ever reaching the peer that tells of the removal.
      if (++lateRemovals % 20 == 0) {
        cluster.sim.schedule(Duration.ofSeconds(1), this::start);
      } else {
        start();
      }
      return;
    }
    cluster.count("a removed member stopped");
    swapDisk(Map.of());
    forgot.clear();
    synced = new Synced(Stored.EMPTY);
    joins = true;
    cluster.onRetired.accept(this);
  }

  /** It exits, and its supervisor starts it again. */
  private void restartOutvoted(AbandonedHistoryException why) {
    cluster.invariants.onOutvoted(this);
    outvoted = why.getMessage();
    abandoned = true;
    kill();
    start();
  }

  private void begin(DiskWrite write) {
    after(random.nextLong(syncMicros), () -> perform(write));
  }

  private void perform(DiskWrite write) {
    if (hangs) {
      hung.add(() -> perform(write));
      return;
    }
    Runnable report;
    try {
      journal.write(write);
      Ballot before = synced.ballot;
      EntryId newest = cluster.invariants.anchoredOn(synced);
      synced.add(write);
      cluster.invariants.onDiskChange(this, before, newest);
      noticeRecovery();
      report = () -> raft.onSynced(clock(), write);
    } catch (IOException e) {
      report = () -> raft.onFailed(clock(), write, e.getMessage());
    }
    if (random.nextInt(8) == 0) {
      try {
        journal.prepareSpare();
      } catch (IOException _) {
        cluster.count("no room for a spare");
      }
    }
    if (!stopIfTripped()) {
      Runnable done = report;
      after(random.nextLong(syncMicros), () -> input(done));
    }
  }

  /** It has made good its loss once its disk holds a commit that was proposed after its start. */
  private void noticeRecovery() {
    if (!forgot.isEmpty()) {
      Long proposal = cluster.proposals.get(cluster.invariants.newestOn(synced));
      if (proposal != null && proposal >= firstProposal) {
        forgot.clear();
      }
    }
  }

  private void apply() {
    if (raft.isStarted() && firstProposal == Long.MAX_VALUE) {
      firstProposal = cluster.proposed;
    }
    for (Committed next; (next = raft.nextCommitted()) != null; ) {
      switch (next) {
        case Committed.Entry(EntryId id, byte[] bytes) -> {
          applied = id;
          state = Invariants.next(state, bytes);
        }
        case Committed.Jump(Snapshot snapshot) -> {
          applied = snapshot.last();
          state =
              ByteBuffer.wrap(snapshot.state().toBytes())
                  .getLong(snapshot.state().length() - Long.BYTES);
        }
      }
      if (!foreign) {
        cluster.invariants.onApplied(this, applied, state);
      }
    }
    EntryId due = snapshotting || refusesSnapshots ? null : raft.snapshotDue();
    if (due != null) {
      snapshotting = true;
      byte[] bytes = new byte[Long.BYTES + random.nextInt(3 * cluster.sizes.messageBytes())];
      ByteBuffer.wrap(bytes).putLong(bytes.length - Long.BYTES, state);
      Runnable take =
          () -> {
            snapshotting = false;
            raft.onSnapshot(due, Rope.of(bytes));
          };
      after(random.nextLong(50_000), () -> input(take));
    }
  }

  @Override
  public void send(String to, Envelope envelope) {
    Site peer = cluster.sites.get(cluster.names.indexOf(to));
    cluster.invariants.onSend(this, peer, envelope.message());
    cluster.wires.send(this, peer, envelope);
  }

  @Override
  public void note(Event event, String why) {
    reasons.add(event.words() + ": " + why);
    note(event);
  }

  @Override
  public void note(Event event) {
    events.add(event);

    cluster.count(event.name());
    cluster.onEvent.accept(this, event);
  }

  @Override
  public String toString() {
    if (!isUp()) {
      return name + " is down";
    }
    Self self = raft.self();
    return "%s last %s commit %d synced %d %s"
        .formatted(name, self.log.last(), self.commit(), self.storage.synced(), raft.status());
  }
}
