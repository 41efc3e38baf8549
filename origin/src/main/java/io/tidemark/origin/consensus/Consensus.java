package io.tidemark.origin.consensus;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.write.Copy;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.directory.RateLimits;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.ledger.Activity;
import io.tidemark.origin.ledger.Gate;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.ReplicatedState;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.ledger.Restrictions;
import io.tidemark.origin.ledger.Source;
import io.tidemark.origin.ledger.StandbyState;
import io.tidemark.origin.writes.EntryBatcher;
import io.tidemark.origin.writes.Headroom;
import io.tidemark.origin.writes.LeaderClock;
import io.tidemark.origin.writes.Promotion;
import io.tidemark.origin.writes.RateCaps;
import io.tidemark.origin.writes.TableChecks;
import io.tidemark.origin.writes.WriterQueues;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.OriginLoad;
import io.tidemark.stream.history.LostLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One origin's share in one table's log: it takes writes and commands, and gives the feed every
 * committed batch, its own ticks and the agreed digests. Safe on any thread.
 */
public final class Consensus {
  /**
   * A journal keeps the entries since its last snapshot but one, and the file that they start in.
   */
  public static final int RENEWALS_TO_FORGET = 3;

  private final RaftGroup group;
  private final long number;
  private final ConsensusOptions options;
  private final Env env;
  private final TableChecks tables;
  private final OriginFeed feed;
  private final ReplicatedState control;
  private final InheritedTickets tickets;
  private final CatchUp catchUp;
  private final Applier applier;
  private final Replication replication;
  private final TableSlot.Opened opened;
  private final EntryBatcher proposer;
  private final DiskReserve room;
  private final WriterQueues queues;
  private volatile Function<byte[], @Nullable Promotion> promotions = _ -> null;
  private final RateCaps caps;
  private final LeaderTransfer succession;
  private final Forwarder forwarder;
  private final Proofs proofs;
  private final Membership membership;
  private final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();
  private volatile Predicate<String> isReady = _ -> false;
  private volatile Consumer<Duration> linkListener = _ -> {};
  private volatile BooleanSupplier votersHoldTime = () -> false;
  private List<?> announced = List.of();

  /**
   * The threads that a member runs on, all as urgent as the stream's. They may be one and the same.
   *
   * @param raft routes, batches, replicates and applies. Its workers sync the journal
   * @param checks checks writes against the table
   * @param heavy applies the entries that are too large for Raft's loop
   */
  public record Loops(Env raft, Env checks, Loop heavy) {}

  /**
   * For the default table, with a new group. Does nothing yet. {@code journal} is a folder of its
   * own, on the same volume as the log.
   */
  public Consensus(
      ConsensusOptions options,
      Loops loops,
      Disk journal,
      HighWater highWater,
      OriginFeed feed,
      ReplicatedState control,
      TableChecks tables) {
    this(
        new RaftGroup(options, loops.raft, journal, highWater),
        TableDefinition.DEFAULT,
        loops,
        feed,
        control,
        tables);
  }

  /** For the table of this number. Does nothing yet. */
  public Consensus(
      RaftGroup group,
      long number,
      Loops loops,
      OriginFeed feed,
      ReplicatedState control,
      TableChecks tables) {
    this.group = group;
    this.number = number;
    this.tables = tables;
    this.feed = feed;
    this.control = control;
    tickets = new InheritedTickets(control);
    options = group.options;
    env = group.env;
    replication = group.replication;
    room = group.room;
    membership = group.membership;
    catchUp = new CatchUp(feed, membership::others);
    var lane = new ApplyLane(env.loop(), loops.heavy);
    applier = new Applier(this::members, control, feed, catchUp, group.clockId, group.clocks, lane);
    proposer = replication.newProposer(number);
    opened = new TableSlot.Opened(lane, applier, proposer, feed.through());
    queues =
        new WriterQueues(
            env.clock(),
            loops.checks.loop(),
            loops.checks.workers(),
            tables,
            applier,
            proposal -> proposer.submit(proposal, () -> needsTime(proposal)),
            group.writeMemory);
    caps = new RateCaps(env.clock());
    succession =
        new LeaderTransfer(
            options.self().name(), name -> isReady.test(name), applier::hasTable, applier::hasRoom);
    forwarder = group.forwarderOf(number, loops.heavy, this::lead);
    proofs =
        new Proofs(
            applier,
            group.clocks,
            env.clock(),
            group.clockId,
            proof -> submit(proof, RaftGroup.TICK_DEADLINE));
  }

  public RaftGroup group() {
    return group;
  }

  Applier applier() {
    return applier;
  }

  Forwarder forwarder() {
    return forwarder;
  }

  /** The newest that this member has heard of. */
  public Members members() {
    return replication.status().members();
  }

  public Membership membership() {
    return membership;
  }

  /** Whether it has to wait while the time is in doubt. */
  private boolean needsTime(Proposal proposal) {
    return switch (proposal) {
      case Proposal.Save save ->
          save.parts().stream()
              .flatMap(part -> part.changes().stream())
              .anyMatch(change ->
                  applier.hasDeadlines() || change.ttl() != 0 || change.tags().hasDeadlines());
      // The step that ends the doubt would come off its lifetime.
      case Proposal.Command command -> group.clock.mayStep() && control.takesCut(command.bytes());
      default -> false;
    };
  }

  /** Whether it is a step of a restore or a takeover. */
  private static boolean beginsHold(Proposal proposal) {
    return switch (proposal) {
      case Proposal.Ticketed order -> beginsHold(order.proposal());
      case Proposal.StartRestore start -> !start.id().equals(Copy.SEED);
      case Proposal.Retire retire -> retire.source().equals(Copy.SOURCE);
      default -> false;
    };
  }

  /** Says how to tell whether the voters know {@link Proposal.AllowHeldTime}. */
  public void holdsTimeWhile(BooleanSupplier test) {
    votersHoldTime = test;
  }

  /** Says how to tell what the table takes of a host, for its limit of size. It must not block. */
  public void measureBy(Supplier<Optional<Headroom.Size>> size) {
    applier.measureBy(size);
  }

  /** Says how to tell the commands that make a build live. It gives null for any other. */
  public void promotesBy(Function<byte[], @Nullable Promotion> finder) {
    promotions = finder;
  }

  /**
   * Ends the tickets that may have lapsed in an outage, ahead of whatever this table's queue takes
   * next. Returns whether there were any.
   */
  boolean endLapsedTickets() {
    List<byte[]> ends =
        isLeader() ? tickets.ends(wallMillis(), group.clock.missedMillis()) : List.of();
    ends.forEach(end -> proposer.submit(new Proposal.Command(end)));
    return !ends.isEmpty();
  }

  /** Takes a proposal as the leader. */
  private CompletableFuture<Outcome> lead(Proposal proposal) {
    if (proposal instanceof Proposal.Sweep sweep && isLeader()) {
      return queues.sweep(sweep);
    }
    endLapsedTickets();
    Outcome.Refused takenOver = refusalAfterTakeover(proposal);
    if (takenOver != null) {
      return CompletableFuture.completedFuture(takenOver);
    }
    if (beginsHold(proposal) && !applier.has(Features.RELEASE_5) && votersHoldTime.getAsBoolean()) {
      proposer.submit(new Proposal.AllowHeldTime());
    }
    Promotion promotion =
        proposal instanceof Proposal.Command command ? promotions.apply(command.bytes()) : null;
    if (promotion != null) {
      long term = term();
      return isLeader()
          ? queues.promote(promotion, proposal, () -> isLeader() && term() == term)
          : CompletableFuture.completedFuture(Router.NO_LEADER);
    }
    if (!(proposal instanceof Proposal.Save sent) || !isLeader()) {
      return proposer.submit(proposal, () -> needsTime(proposal));
    }
    Proposal.Save save = Restrictions.sparingErasures(control.restrictions(), sent);
    RateLimits limits = limits();
    // A retry of a saved write adds nothing. The ledger is not asked while that would block.
    return limits.equals(RateLimits.NONE) || (!applier.isBusy() && applier.isSpent(save.claim()))
        ? queues.submit(save)
        : caps.submit(save, limits, queues::submit);
  }

  /**
   * For a followed table's commit, which the ledger judges only under {@code release-5-1}, and for
   * a proof that would make a table in use wait for its follower again.
   */
  private Outcome.@Nullable Refused refusalAfterTakeover(Proposal proposal) {
    if (!applier.hasTakenOver() || !isLeader()) {
      return null;
    }
    return switch (proposal) {
      case Proposal.Command command when control.commitsCopy(command.bytes()) ->
          applier.standby().refusalToCopy();
      case Proposal.Proof proof when proof.feed().equals(Copy.SOURCE) ->
          applier.standby().refusalToResume();
      default -> null;
    };
  }

  /**
   * Runs what a new leader would otherwise link while the fleet waits, and a {@link
   * io.tidemark.origin.writes.WarmUp} does not reach. The write is only looked at.
   */
  public void rehearse(Proposal.Save save) {
    var _ = applier.isSpent(save.claim());
    var _ = applier.isNext(save.claim());
    var _ = applier.keptRefusal(save);
    var _ = applier.shortOfDisk();
    env.loop().execute(group::rehearse);
  }

  /** Takes the shortest time between frames that any origin is asked for; 0 if none is. */
  public void onAsked(int millis) {
    proposer.suit(millis);
  }

  public int askedMillis() {
    return proposer.askedMillis();
  }

  public RateLimits limits() {
    return replication.directory().limitsOf(number);
  }

  /** For a table that is being closed. */
  public void releaseMemory() {
    queues.close();
  }

  /**
   * Returns at once. The member then waits for its peers, joins Raft and catches up.
   *
   * @param ready whether a peer has lately said that it is ready, and so is fit to lead
   */
  public void start(Predicate<String> ready) {
    isReady = ready;
    if (number == TableDefinition.DEFAULT) {
      group.add(number, this, opened);
      group.start(ready);
    } else {
      env.loop().execute(() -> group.add(number, this, opened));
    }
  }

  void peers(List<Node> others) {
    feed.peers(others);
  }

  /** See {@link CatchUp#holdBack}. */
  void holdBack(@Nullable String reason) {
    catchUp.holdBack(reason);
  }

  private @Nullable String sickness() {
    return sick().get(options.self().name());
  }

  void yieldIfUnfit() {
    Predicate<String> heirs =
        succession.heirs(isLeader(), caughtUp(), queues.lacksTable(), room.isLow());
    if (heirs != null) {
      String waiting = waitingFor();
      handOver(
          heirs,
          waiting != null
              ? "it is waiting for " + waiting
              : room.isLow() ? "its disk is nearly full" : "writes wait for its table");
    }
  }

  /** Whether this member would have no reason to hand the lead back. */
  boolean isAsFitAs(String leader) {
    return caughtUp()
        && !room.isLow()
        && (applier.hasTable(group.options.self().name()) || !applier.hasTable(leader));
  }

  /** The recent positions at which digests are voted on. */
  public List<Long> marks() {
    return applier.marks();
  }

  /** Its tables' digests at the recent marks. */
  List<StateDigest> digests() {
    var digests = new ArrayList<StateDigest>();
    applier.marks().forEach(mark -> digests.addAll(tables.digestsAt(mark)));
    return digests;
  }

  void review() {
    forwarder.review();
    List<?> now = List.of(Optional.ofNullable(leader()), isLeader(), term(), membership.urls());
    if (!now.equals(announced)) {
      announced = now;
      leaderListeners.forEach(Runnable::run);
    }
  }

  /**
   * Calls the listener, which must not block, whenever {@link #leader}, {@link #isLeader}, {@link
   * #term} or {@link Membership#urls} has changed.
   */
  public void onLeaderChange(Runnable listener) {
    leaderListeners.add(listener);
  }

  /** See {@link io.tidemark.consensus.RaftDriver#onLinkDelay}. */
  public void onLinkDelay(Consumer<Duration> listener) {
    linkListener = listener;
  }

  OriginLoad load() {
    return feed.load();
  }

  void linkDelay(Duration delay) {
    linkListener.accept(delay);
  }

  /** Raft's term, which rises with each election. */
  public long term() {
    return replication.status().term();
  }

  /**
   * Has every member apply a command, and completes with its answer once this one has. It may be
   * applied twice. A failure, which comes within seconds, leaves the outcome unknown.
   */
  public CompletableFuture<byte[]> propose(byte[] command) {
    return commit(new Proposal.Command(command));
  }

  /** Completes once this member has applied all that was saved before the call. */
  public CompletableFuture<?> current() {
    return commit(group.beat(digests()));
  }

  private CompletableFuture<byte[]> commit(Proposal proposal) {
    if (RaftStatus.HUNG_DISK.equals(sickness()) && !caughtUp()) {
      // Builds, exports and their polls all pass here, and would wait for the disk for ever.
      return CompletableFuture.failedFuture(
          new IOException("this origin is out of service: " + RaftStatus.HUNG_DISK));
    }
    CompletableFuture<byte[]> answer =
        submit(proposal, RaftGroup.COMMAND_DEADLINE)
            .thenCompose(outcome -> {
              if (outcome instanceof Outcome.Answered answered) {
                return applier
                    .applied(answered.index())
                    .thenApplyAsync(_ -> answered.answer(), env.loop());
              }
              throw new DeclinedException((Outcome.Refused) outcome);
            });
    Loop.Timer limit =
        env.loop()
            .schedule(
                RaftGroup.COMMAND_DEADLINE.multipliedBy(2),
                () -> answer.completeExceptionally(new TimeoutException()));
    answer.whenCompleteAsync((_, _) -> limit.cancel(), env.loop());
    return answer;
  }

  public CompletableFuture<Outcome> submit(Proposal proposal, Duration deadline) {
    return forwarder.submit(proposal, deadline);
  }

  /** Fails if this member cannot go on, and its process should exit. Never completes otherwise. */
  public CompletableFuture<Void> failed() {
    return replication.raft().failed();
  }

  /** A deposed leader may believe so for a moment longer: nothing safe may rest on this. */
  public boolean isLeader() {
    return replication.leads(number);
  }

  public @Nullable Node leader() {
    String name = replication.status().leader();
    return name == null ? null : applier.member(name);
  }

  /** Whether this member has seen the head since it started, and holds its tables' log. */
  public boolean caughtUp() {
    return catchUp.isCaughtUp();
  }

  /** What keeps this member from being caught up, in words; null once it is. */
  public @Nullable String waitingFor() {
    if (caughtUp()) {
      return null;
    }
    if (room.isLow() && sickness() != null) {
      return "room on its disk, which is full";
    }
    String peers = replication.status().waitingFor();
    String loss = loss();
    return peers != null
        ? peers
        : loss != null ? "its log to be put back (" + loss + ")" : catchUp.waitingFor();
  }

  /** A stretch of the retained log that no origin has, or null. */
  public @Nullable LostLog lostLog() {
    LostLog lost = feed.lost();
    return lost != null
            && lost.peers() == membership.others().size()
            && lost.through() > control.logAfter()
        ? lost
        : null;
  }

  private @Nullable String loss() {
    LostLog lost = lostLog();
    return lost == null
        ? null
        : "positions %d to %d are damaged or missing in log/ on every origin"
            .formatted(lost.after() + 1, lost.through());
  }

  /** Trouble with this member's disk or links, in words, or null. */
  public @Nullable String problem() {
    String sickness = Optional.ofNullable(sickness()).orElseGet(this::loss);
    LeaderClock clock = group.clock;
    if (sickness == null
        && isLeader()
        && (clock.mayStep() || (clock.isInDoubt() && applier.hasDeadlines()))) {
      return "tables with deadlines take no writes and go stale, because " + clock.doubt();
    }
    return sickness == null && room.isLow()
        ? "the disk is nearly full; writes are refused unless a majority of origins has room"
        : sickness;
  }

  public boolean isDiskLow() {
    return room.isLow();
  }

  /** What this member's disk has free above its reserve. */
  public long spareBytes() {
    return room.spareBytes();
  }

  /** What this member's disk has for a fresh snapshot. */
  public long cutBytes() {
    return room.cutBytes();
  }

  /** What ails each member that this one finds sick. A leader knows the most. */
  public Map<String, String> sick() {
    return replication.status().sick();
  }

  /** The last position applied here. */
  public long head() {
    return applier.head();
  }

  /** The ledger's time, which never falls: see {@link LeaderClock}. */
  public long wallMillis() {
    return applier.wallMillis();
  }

  /** The log's time, by which tags expire. It never falls. */
  public long unixMillis() {
    return applier.unixMillis();
  }

  /** Whether the table has deadlines, and the time is in doubt. */
  public boolean lacksTime() {
    return applier.lacksTime();
  }

  /** Whether writes are still dated by a former log's time. */
  public boolean isTimeHeld() {
    return applier.heldSeconds() != 0;
  }

  /** Whether the ledger goes by the rules of {@code release-5} for that, enabled or not. */
  public boolean mayHoldTime() {
    return applier.mayHoldTime();
  }

  /** Whether the log has a restore or a takeover from less than this long ago. */
  public boolean hasRecoveredWithin(Duration span) {
    long millis = applier.recoveredMillis();
    return millis != 0 && unixMillis() - millis < span.toMillis();
  }

  /** Whether a write that came this long ago would still wait for a follower. */
  public boolean awaitsFollower(Duration since) {
    return applier.isCopyBehind(env.clock().nanos() - since.toNanos());
  }

  /** The number of a writer's last write that was applied here; 0 if there is none. */
  public long lastSeq(String writer) {
    return applier.lastSeq(writer);
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#cursors}. */
  public Cursors cursors(int fingerprints) {
    return applier.cursors(fingerprints);
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#history}. */
  public EpochHistory history() {
    return applier.history();
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#liveState}. */
  public CapturedState liveState() {
    return applier.liveState();
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#cursorsAfter}. */
  public Cursors cursorsAfter(Consumer<Gate> commit) {
    return applier.cursorsAfter(commit);
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#bookmarks}. */
  public Cursors bookmarks(boolean finishedToo) {
    return applier.bookmarks(finishedToo);
  }

  /** Null unless the log starts from a state of another. */
  public @Nullable RestorePoint seed() {
    return applier.seed();
  }

  /** It may wait for a large entry. */
  public StandbyState standby() {
    return applier.standby();
  }

  /** How far it has copied a followed log; -1 if it has followed none. */
  public long copied() {
    return applier.offset(Copy.SOURCE);
  }

  public Proofs proofs() {
    return proofs;
  }

  public List<Activity.Tally> activity() {
    return applier.activity();
  }

  public List<Source> sources() {
    return applier.sources();
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#starts}. */
  public Map<String, SourcePast> starts() {
    return applier.starts();
  }

  /** See {@link io.tidemark.origin.ledger.Ledger#lastChanges}. */
  public Map<String, Long> lastChanges() {
    return applier.lastChanges();
  }

  /** Null until an entry is applied. */
  public @Nullable UUID logId() {
    return applier.logId();
  }

  /** See {@link io.tidemark.consensus.RaftDriver#renew}. */
  public void renewJournal() {
    replication.raft().renew();
  }

  /** Raft's own view. */
  RaftStatus status() {
    return replication.status();
  }

  /** If this member leads, passes that to one of these. Completes within about half a second. */
  public CompletableFuture<Boolean> handOver(Predicate<String> heirs, String why) {
    return replication.raft().handOver(heirs, why);
  }

  /**
   * For the default table it stops the whole group, handing over to a ready member if it can. The
   * loops must run until it completes.
   */
  public CompletableFuture<Void> close() {
    if (number == TableDefinition.DEFAULT) {
      return group.close();
    }
    return CompletableFuture.runAsync(
        () -> {
          group.remove(number);
          forwarder.close();
          proposer.onDeposed();
        },
        env.loop());
  }

  /** Stops as if the process had died. */
  CompletableFuture<Void> stop() {
    return group.stop();
  }
}
