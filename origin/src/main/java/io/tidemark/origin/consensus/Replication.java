package io.tidemark.origin.consensus;

import io.tidemark.consensus.Machine;
import io.tidemark.consensus.RaftDriver;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.Features;
import io.tidemark.core.HeapShare;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.origin.directory.ClusterSnapshot;
import io.tidemark.origin.directory.DirectoryCommand;
import io.tidemark.origin.directory.EntryPiece;
import io.tidemark.origin.directory.Reassembly;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.directory.TableDirectory;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.LedgerRoom;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.writes.EntryBatcher;
import io.tidemark.origin.writes.LeaderClock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins each table's proposer to Raft, and gives each committed entry to its table. For Raft's
 * loop, unless a method says so.
 */
final class Replication implements Machine {
  private static final Logger LOG = LoggerFactory.getLogger(Replication.class);

  private final Env env;
  private final ConsensusOptions options;
  private final HighWater highWater;
  private final LeaderClock clock;
  private final Listener listener;
  private final RaftDriver raft;
  private final String self;
  private final FlightWindow window;
  private final TableSlot defaultSlot = new TableSlot(null);
  private final NavigableMap<Long, TableSlot> slots = new ConcurrentSkipListMap<>();
  private final EntryBatcher directoryProposer;
  private @Nullable Applier defaultApplier;
  private Reassembly reassembly = new Reassembly();
  private volatile TableDirectory directory = TableDirectory.EMPTY;
  private EntryId applied = EntryId.NONE;
  private volatile RaftStatus status;

  /** The last term for which this member has set its clock. */
  private volatile long datedTerm = -1;

  /** Until this process has led, or has run beside other voters. */
  private boolean wasDown = true;

  private @Nullable Downtime downtime;

  /** The last entry that changed the directory or a named table. */
  private long lastChange = -1;

  /** What the rest of the origin does about the log. */
  interface Listener {
    /** The status has changed. */
    void onChange();

    /** This member leads, and has applied all of this table that came before. */
    void onLevel(long table);

    void onDirectory(TableDirectory directory);

    /** Whether the disk held a named table's folder at the start. */
    boolean foundNamedTables();
  }

  Replication(
      Env env,
      Disk journal,
      ConsensusOptions options,
      HighWater highWater,
      LeaderClock clock,
      Listener listener) {
    this.env = env;
    this.options = options;
    this.highWater = highWater;
    this.clock = clock;
    this.listener = listener;
    self = options.self().name();
    window = new FlightWindow(env.clock(), this::farthestVoterNanos);
    slots.put(TableDefinition.DEFAULT, defaultSlot);
    directoryProposer = newProposer(TableDefinition.DIRECTORY);
    raft = new RaftDriver(env, journal, options.raft().fittedToHeap(HeapShare.heapBytes()), this);
    status = raft.status();
  }

  /** Safe on any thread. */
  EntryBatcher newProposer(long table) {
    return new EntryBatcher(env, new TableLog(table), clock, options.maxWriters());
  }

  /** Safe on any thread. */
  EntryBatcher directoryProposer() {
    return directoryProposer;
  }

  /** The default table is opened before Raft starts. Another may have been dropped by now. */
  void open(long number, TableSlot.Opened table) {
    if (number == TableDefinition.DEFAULT) {
      defaultApplier = table.applier();
    }
    Optional.ofNullable(slots.get(number)).ifPresent(slot -> slot.open(table));
  }

  private long farthestVoterNanos() {
    return status.members().voters().stream().mapToLong(raft::distanceNanos).max().orElse(0);
  }

  private Applier defaultTable() {
    return Objects.requireNonNull(defaultApplier);
  }

  /** The last entry that Raft has given. */
  EntryId applied() {
    return applied;
  }

  RaftDriver raft() {
    return raft;
  }

  /** Safe on any thread. */
  RaftStatus status() {
    return status;
  }

  /** Safe on any thread. */
  TableDirectory directory() {
    return directory;
  }

  /** Whether an entry is arriving in pieces. */
  boolean isInsideEntry() {
    return !reassembly.isEmpty();
  }

  /** The default table has the cluster's time, so no other is led before it. Safe on any thread. */
  boolean leads(long table) {
    RaftStatus now = status;
    TableSlot slot = table <= TableDefinition.DIRECTORY ? defaultSlot : slots.get(table);
    return datedTerm == now.term() && slot != null && slot.leads(now);
  }

  /** To be called before the start. */
  void measureDowntime(Downtime by) {
    downtime = by;
  }

  /**
   * Has a lone origin follow a clock that it may trust, and leave the time for its next process.
   */
  void noteTime() {
    if (downtime == null
        || !status.members().isOnlyVoter(self)
        || !leads(TableDefinition.DEFAULT)) {
      return;
    }
    long ledgerMillis = defaultTable().wallMillis();
    long unixMillis = clock.unixMillis(ledgerMillis);
    if (clock.isInDoubt()
        || (env.clock().wallMillis() - unixMillis > Downtime.AGREED_MILLIS
            && env.clock().isSynchronised())) {
      countDowntime(unixMillis);
    }
    if (!clock.isInDoubt()) {
      downtime.note(clock.unixMillis(ledgerMillis));
    }
  }

  /** See {@link LeaderClock#compareWith}. */
  void onFleetClocks(long[] readings) {
    if (leads(TableDefinition.DEFAULT)) {
      clock.compareWith(readings, defaultTable().wallMillis());
    }
  }

  /** Whether this member would lead, but cannot date an entry yet. */
  boolean awaitsClocks() {
    return defaultSlot.leads(status) && datedTerm != status.term();
  }

  /** Lets this member lead, if it only waited for the clocks that have now been heard. */
  void setClock() {
    long lastMillis = defaultTable().unixMillis();
    clock.follow(defaultTable().wallMillis(), lastMillis);
    if (!awaitsClocks()) {
      return;
    }
    if (clock.takeOver(defaultTable().wallMillis(), lastMillis)) {
      if (wasDown && status.members().isOnlyVoter(self)) {
        clock.doubtDowntime();
        countDowntime(lastMillis);
      }
      if (clock.isInDoubt()) {
        LOG.warn("Tables with deadlines wait, because {}", clock.doubt());
      }
      wasDown = false;
      datedTerm = status.term();
      noteTime();
      listener.onChange();
    }
  }

  private void countDowntime(long lastMillis) {
    OptionalLong end =
        downtime == null
            ? OptionalLong.of(env.clock().wallMillis())
            : downtime.endMillis(lastMillis);
    end.ifPresent(millis -> clock.reach(millis, defaultTable().wallMillis()));
  }

  @Override
  public void apply(EntryId id, byte[] entry) {
    requireOwnLog();
    applied = id;
    window.onCommitted(id.index());
    var piece = EntryPiece.of(entry);
    List<EntryPiece> whole = reassembly.add(id.term(), piece);
    TableSlot slot = slots.get(piece.table());
    if (piece.table() == TableDefinition.DIRECTORY) {
      List<Outcome> outcomes = whole.isEmpty() ? List.of() : applyToAll(id, whole);
      answer(() -> directoryProposer.onApplied(id, outcomes));
    } else if (slot != null) {
      if (piece.table() != TableDefinition.DEFAULT) {
        lastChange = id.index();
      }
      slot.apply(id, whole, this::answer);
    } else {
      reassembly.forget(piece.table());
    }
  }

  private List<Outcome> applyToAll(EntryId id, List<EntryPiece> whole) {
    Entry entry = Decoder.whole(Reassembly.join(whole), Entry::decode);
    var outcomes = new ArrayList<Outcome>();
    for (Proposal proposal : entry.proposals()) {
      DirectoryCommand command = DirectoryCommand.of(proposal);
      Outcome refusal = directory.refusal(command, entry.wallMillis());
      if (command instanceof DirectoryCommand.Beat(var beat, var digests)) {
        slots.forEach((number, slot) -> slot.tick(id.point(), entry, beat, digests.get(number)));
      } else if (refusal == null) {
        lastChange = id.index();
        adopt(directory.apply(command, id.point()));
      }
      outcomes.add(refusal != null ? refusal : new Outcome.Answered(id.index(), new byte[0]));
    }
    return outcomes;
  }

  private void adopt(TableDirectory next) {
    var dropped = new TreeSet<>(slots.tailMap(TableDefinition.DIRECTORY).keySet());
    for (TableDefinition table : next.tables()) {
      slots.computeIfAbsent(table.number(), _ -> new TableSlot(table.logId()));
      dropped.remove(table.number());
    }
    dropped.forEach(number -> Objects.requireNonNull(slots.remove(number)).onDropped());
    reassembly.held().stream()
        .map(EntryPiece::table)
        .filter(table -> table > TableDefinition.DIRECTORY && !slots.containsKey(table))
        .forEach(reassembly::forget);
    directory = next;
    levelIfLeading();
    listener.onDirectory(next);
  }

  /** With no peer to remember an entry, its callers wait until the mark does. */
  private void answer(Runnable callers) {
    if (status.members().isOnlyVoter(self)) {
      highWater.raise(reached(), callers);
    } else {
      callers.run();
    }
  }

  /** Has the mark follow what is applied. */
  void raiseMark() {
    highWater.raise(reached(), () -> {});
  }

  private HighWater.@Nullable Mark reached() {
    HighWater.Mark mark = defaultTable().reached();
    return mark == null || mark.index() >= lastChange
        ? mark
        : new HighWater.Mark(mark.logId(), lastChange, mark.head());
  }

  /** Before anything is applied, as that would replace this folder's log and sweep its tables. */
  private void requireOwnLog() {
    String objection = highWater.objection(status.logId());
    if (objection != null) {
      throw new IllegalStateException(objection);
    }
  }

  @Override
  public void restore(EntryId last, Rope state) {
    requireOwnLog();
    applied = last;
    var snapshot = ClusterSnapshot.of(state);
    lastChange = snapshot.index();
    reassembly = new Reassembly();
    snapshot.unfinished().forEach(piece -> reassembly.add(snapshot.term(), piece));
    adopt(snapshot.directory());
    snapshot
        .ledgers()
        .forEach((number, ledger) -> Objects.requireNonNull(slots.get(number)).restore(ledger));
  }

  @Override
  public CompletableFuture<Rope> snapshot() {
    if (lastChange < 0 && reassembly.isEmpty()) {
      return defaultSlot.snapshot();
    }
    var ledgers = new ConcurrentSkipListMap<Long, Rope>();
    var all =
        new ClusterSnapshot(lastChange, directory, reassembly.term(), reassembly.held(), ledgers);
    var taken = new ArrayList<CompletableFuture<?>>();
    slots.forEach((number, slot) ->
        taken.add(slot.snapshot().thenAccept(ledger -> ledgers.put(number, ledger))));
    return CompletableFuture.allOf(taken.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> all.toRope());
  }

  @Override
  public void onStatus(RaftStatus next) {
    RaftStatus before = status;
    status = next;
    wasDown &= !next.started() || next.members().voters().size() < 2;
    if (self.equals(before.leader())
        && (next.term() != before.term() || !self.equals(next.leader()))) {
      window.clear();
      directoryProposer.onDeposed();
      slots.values().forEach(TableSlot::onDeposed);
    }
    levelIfLeading();
    listener.onChange();
  }

  private void levelIfLeading() {
    RaftStatus now = status;
    if (now.leading()) {
      level(slots, now.term());
    }
  }

  private void level(Map<Long, TableSlot> tables, long term) {
    tables.forEach((number, slot) ->
        slot.level(
            term,
            this::mayLead,
            () -> {
              setClock();
              listener.onLevel(number);
            }));
  }

  /** Runs a new leader's first steps on a table that is never opened, and a window of its own. */
  void rehearse() {
    level(Map.of(TableDefinition.DEFAULT, new TableSlot(null)), 0);
    var unused = new FlightWindow(env.clock(), () -> 0);
    unused.onAppended(0, TableDefinition.DEFAULT, 1);
    unused.onCommitted(0);
  }

  /**
   * A leader has every committed entry, and the log and the mark know of no others. So if either
   * goes further, entries are lost, and to lead would give their positions to other changes.
   */
  private boolean mayLead(TableSlot.Opened table) {
    String loss = loss(table);
    if (loss != null) {
      raft.failed().completeExceptionally(new IllegalStateException(loss));
    }
    return loss == null;
  }

  private @Nullable String loss(TableSlot.Opened table) {
    // Whoever starts without a peer has agreed to lose what only that peer held.
    boolean acceptsLoss = !status.startedWithout().isEmpty();
    Applier applier = table.applier();
    if (!acceptsLoss && applier.head() < table.savedThrough()) {
      return "saved writes are missing: journal/ ends at position %d, but log/ holds changes through %d. Put the journal back, or restore a backup into empty folders"
          .formatted(applier.head(), table.savedThrough());
    }
    if (wasDown && directory.created() == 0 && listener.foundNamedTables()) {
      return "saved writes are missing: tables/ holds tables that journal/ knows nothing of. Nothing was deleted. Put the journal back, or restore a backup into empty folders";
    }
    String objection = highWater.objection(status.logId());
    return objection != null || acceptsLoss || !applier.equals(defaultApplier)
        ? objection
        : highWater.shortfall(Math.max(lastChange, applier.appliedIndex()), applier.head());
  }

  /** The log as one table's proposer sees it. */
  private final class TableLog implements EntryBatcher.Log {
    private final long table;

    TableLog(long table) {
      this.table = table;
    }

    @Override
    public boolean isLeader() {
      return leads(table);
    }

    @Override
    public LedgerRoom room() {
      return slots.size() == 1
          ? LedgerRoom.MOST
          : LedgerRoom.beside(slots.values().stream().map(TableSlot::taken).toList());
    }

    @Override
    public Iterator<byte[]> cut(byte[] entry) {
      return table != TableDefinition.DEFAULT || defaultTable().has(Features.TABLES)
          ? EntryPiece.cut(table, entry)
          : EntryBatcher.Log.super.cut(entry);
    }

    @Override
    public boolean hasRoom(boolean inPieces) {
      // A lone table's small entries are in nobody's way.
      return (directory.tables().isEmpty() && !inPieces) || window.hasRoom(table);
    }

    @Override
    public @Nullable EntryId append(byte[] entry) {
      EntryId id = raft.propose(entry);
      if (id != null) {
        window.onAppended(id.index(), table, entry.length);
      }
      return id;
    }

    @Override
    public void tellAtOnce() {
      raft.tellAtOnce();
    }

    @Override
    public @Nullable UUID offer() {
      TableSlot slot = slots.get(table);
      if (slot != null && slot.logId() != null) {
        return slot.logId();
      }
      return defaultTable().logId() == null ? status.logId() : null;
    }

    @Override
    public long wallMillis() {
      return defaultTable().wallMillis();
    }
  }
}
