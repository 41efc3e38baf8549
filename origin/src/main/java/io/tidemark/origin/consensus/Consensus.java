package io.tidemark.origin.consensus;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.Status;
import io.tidemark.core.Cursors;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.FieldWriter;
import io.tidemark.core.Node;
import io.tidemark.core.SourcePast;
import io.tidemark.core.StateDigest;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.consensus.peers.PeerClocks;
import io.tidemark.origin.consensus.peers.PeerLinks;
import io.tidemark.origin.consensus.peers.PeerRequest;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.Gate;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.ReplicatedState;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.ledger.Source;
import io.tidemark.origin.writes.LeaderClock;
import io.tidemark.origin.writes.TableChecks;
import io.tidemark.origin.writes.WriterQueues;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.history.LostLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One origin's share in the log: it takes writes and commands, and gives the feed every committed
 * batch, its own ticks and the agreed digests. Safe on any thread.
 */
public final class Consensus {
  private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration TICK_DEADLINE = Duration.ofSeconds(1);
  private static final Duration COMMAND_DEADLINE = Duration.ofSeconds(5);

  private final ConsensusOptions options;
  private final Env env;
  private final TableChecks tables;
  private final OriginFeed feed;
  private final ReplicatedState control;
  private final long clockId;
  private final CatchUp catchUp;
  private final Applier applier;
  private final PeerLinks links;
  private final PeerClocks wallClocks;
  private final Replication replication;
  private final DiskRoom room;
  private final WriterQueues queues;
  private final Succession succession;
  private final HealthGate healthGate;
  private final Router router;
  private final Proofs proofs;
  private final Membership membership;
  private final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();
  private volatile Predicate<String> isReady = _ -> false;

  private volatile boolean closed;
  private List<?> announced = List.of();
  private @Nullable String knownLeader;

  /**
   * The threads that a member runs on, all as urgent as the stream's. They may be one and the same.
   *
   * @param raft routes, batches, replicates and applies. Its workers sync the journal
   * @param checks checks writes against the table
   * @param heavy applies the entries that are too large for Raft's loop
   */
  public record Loops(Env raft, Env checks, Loop heavy) {}

  /** Does nothing yet. {@code journal} is a folder of its own, on the same volume as the log. */
  public Consensus(
      ConsensusOptions options,
      Loops loops,
      Disk journal,
      HighWater highWater,
      OriginFeed feed,
      ReplicatedState control,
      TableChecks tables) {
    this.options = options;
    this.env = loops.raft;
    this.tables = tables;
    this.feed = feed;
    this.control = control;
    clockId = env.random().nextLong();
    catchUp = new CatchUp(feed, () -> membership().others());
    var clocks = new MemberClocks(env.clock(), clockId);
    var lane = new ApplyLane(env.loop(), loops.heavy);
    applier = new Applier(this::members, control, feed, catchUp, clockId, clocks, lane);
    links = new PeerLinks(env, peer -> membership().addressOf(peer));
    wallClocks = new PeerClocks(env.clock(), links, () -> membership().otherVoters());
    replication =
        new Replication(
            env,
            lane,
            journal,
            options,
            applier,
            feed.through(),
            highWater,
            new LeaderClock(env.clock(), () -> members().voters().size(), wallClocks::readings),
            this::review);
    room = new DiskRoom(env, journal, options.reserveBytes());
    queues =
        new WriterQueues(
            env.clock(),
            loops.checks.loop(),
            loops.checks.workers(),
            tables,
            applier,
            replication::propose);
    succession =
        new Succession(
            options.self().name(), name -> isReady.test(name), applier::hasTable, applier::hasRoom);
    healthGate = new HealthGate(options.self().name(), () -> members().names().size());
    membership =
        new Membership(
            env.loop(),
            options.self().name(),
            replication.raft(),
            links,
            name -> isReady.test(name),
            feed,
            applier::member);
    router =
        new Router(
            env, options.self().name(), links, this::leaderName, replication::applied, this::lead);
    proofs =
        new Proofs(
            applier, clocks, env.clock(), clockId, proof -> router.submit(proof, TICK_DEADLINE));
  }

  /** The newest that this member has heard of. */
  public Members members() {
    return replication.status().members();
  }

  public Membership membership() {
    return membership;
  }

  /** Takes a proposal as the leader. */
  private CompletableFuture<Outcome> lead(Proposal proposal) {
    return proposal instanceof Proposal.Save save && isLeader()
        ? queues.submit(save)
        : replication.propose(proposal);
  }

  /** Followers know of a new leader a moment before it can take their proposals, so those wait. */
  private CompletableFuture<Outcome> forwarded(Proposal proposal, EntryId sendersLast) {
    if (!replication.raft().holds(sendersLast)) {
      // A sender of another history would take the answer as proof that its own state is current.
      return CompletableFuture.completedFuture(Router.NO_LEADER);
    }
    return options.self().name().equals(replication.status().leader()) && !router.isDirect()
        ? router.submit(proposal, COMMAND_DEADLINE)
        : lead(proposal);
  }

  /** This member counts only once it can take proposals. */
  private @Nullable String leaderName() {
    String name = replication.status().leader();
    return options.self().name().equals(name) && !isLeader() ? null : name;
  }

  /**
   * Returns at once. The member then waits for its peers, joins Raft and catches up.
   *
   * @param ready whether a peer has lately said that it is ready, and so is fit to lead
   */
  public void start(Predicate<String> ready) {
    isReady = ready;
    options
        .startWithout()
        .forEach(name ->
            LOG.warn(
                "Starting without {}: saved writes that only it still holds will be lost", name));
    env.loop()
        .execute(() -> {
          Applier.rehearse();
          links.listen(this::answer);
          replication.raft().start();
          tick();
        });
  }

  private CompletableFuture<Consumer<FieldWriter>> answer(PeerRequest request) {
    return switch (request) {
      case PeerRequest.AskTime _ ->
          CompletableFuture.completedFuture(out -> out.uint(1, env.clock().wallMillis()));
      case PeerRequest.Change change -> {
        boolean begun = membership.begin(change.next());
        yield CompletableFuture.completedFuture(out -> out.bool(1, begun));
      }
      case PeerRequest.Forward forward ->
          forwarded(forward.proposal(), forward.applied()).thenApply(outcome -> outcome::write);
    };
  }

  private void tick() {
    if (closed) {
      return;
    }
    env.loop().schedule(TICK, this::tick);
    links.dropSilent();
    room.look();
    review();
    if (replication.status().started() && !failed().isDone()) {
      yieldIfUnfit();
      router.submit(beat(), TICK_DEADLINE);
      proofs.restate();
      replication.raiseMark();
      wallClocks.askIfDue();
      long lastTick = applier.lastTickNanos(options.self().name());
      catchUp.holdBack(healthGate.review(sick(), lastTick, env.clock().nanos()));
    }
  }

  private @Nullable String sickness() {
    return sick().get(options.self().name());
  }

  private void yieldIfUnfit() {
    Predicate<String> heirs =
        succession.heirs(isLeader(), caughtUp(), queues.lacksTable(), room.isLow());
    if (heirs != null) {
      handOver(heirs);
    }
  }

  private Proposal beat() {
    var digests = new ArrayList<StateDigest>();
    applier.marks().forEach(mark -> digests.addAll(tables.digestsAt(mark)));
    return new Proposal.Beat(options.self(), clockId, env.clock().nanos(), room.isLow(), digests);
  }

  private void review() {
    String leader = replication.status().leader();
    if (!closed && !Objects.equals(leader, knownLeader)) {
      LOG.info(
          "Leader {} -> {} at position {}",
          Objects.requireNonNullElse(knownLeader, "none"),
          Objects.requireNonNullElse(leader, "none"),
          head());
      knownLeader = leader;
    }
    membership.review();
    router.review();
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
    replication.raft().onLinkDelay(listener);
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
    return commit(beat());
  }

  private CompletableFuture<byte[]> commit(Proposal proposal) {
    if (Status.HUNG_DISK.equals(sickness()) && !caughtUp()) {
      // Builds, exports and their polls all pass here, and would wait for the disk for ever.
      return CompletableFuture.failedFuture(
          new IOException("this origin is out of service: " + Status.HUNG_DISK));
    }
    CompletableFuture<byte[]> answer =
        submit(proposal, COMMAND_DEADLINE)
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
                COMMAND_DEADLINE.multipliedBy(2),
                () -> answer.completeExceptionally(new TimeoutException()));
    answer.whenCompleteAsync((_, _) -> limit.cancel(), env.loop());
    return answer;
  }

  public CompletableFuture<Outcome> submit(Proposal proposal, Duration deadline) {
    return router.submit(proposal, deadline);
  }

  /** Fails if this member cannot go on, and its process should exit. Never completes otherwise. */
  public CompletableFuture<Void> failed() {
    return replication.raft().failed();
  }

  /** A deposed leader may believe so for a moment longer: nothing safe may rest on this. */
  public boolean isLeader() {
    return replication.isLeader();
  }

  public @Nullable Node leader() {
    String name = replication.status().leader();
    return name == null ? null : applier.member(name);
  }

  /** Whether this member has seen the head since it started, and holds all of the retained log. */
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
    return sickness == null && room.isLow()
        ? "the disk is nearly full; writes are refused unless a majority of origins has room"
        : sickness;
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

  public Proofs proofs() {
    return proofs;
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
  Status status() {
    return replication.status();
  }

  /** If this member leads, passes that to one of these. Completes within about half a second. */
  public CompletableFuture<Boolean> handOver(Predicate<String> heirs) {
    return replication.raft().handOver(heirs);
  }

  /** Hands over, to a ready member if it can, and stops. The loops must run until it completes. */
  public CompletableFuture<Void> close() {
    closed = true;
    return handOver(isReady)
        .thenCompose(done -> done ? CompletableFuture.completedFuture(true) : handOver(_ -> true))
        .thenCompose(_ -> stop());
  }

  /** Stops as if the process had died. */
  CompletableFuture<Void> stop() {
    closed = true;
    env.loop()
        .execute(() -> {
          router.close();
          links.close();
        });
    return replication.raft().close();
  }
}
