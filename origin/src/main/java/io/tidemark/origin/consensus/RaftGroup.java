package io.tidemark.origin.consensus;

import io.tidemark.consensus.RaftDriver;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.HeapShare;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.consensus.peers.PeerClocks;
import io.tidemark.origin.consensus.peers.PeerLinks;
import io.tidemark.origin.consensus.peers.PeerRequest;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.directory.DirectoryCommand;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.directory.TableDirectory;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.writes.LeaderClock;
import io.tidemark.origin.writes.WriteMemory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What all of an origin's tables share: the members, Raft and its journal, the clocks and the
 * ticks. Each table has a {@link Consensus} on it. Safe on any thread.
 */
public final class RaftGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);
  private static final Duration TICK = Duration.ofMillis(100);
  static final Duration TICK_DEADLINE = Duration.ofSeconds(1);
  static final Duration COMMAND_DEADLINE = Duration.ofSeconds(5);

  /** Digests that have not changed are stated again at every so many ticks. */
  private static final int RESTATE_TICKS = 20;

  /** How long a new leader waits for the others' clocks. */
  private static final int UNDATED_TICKS = 50;

  /** Whoever keeps the named tables' folders. Called on Raft's loop. */
  public interface Keeper {
    void onDirectory(TableDirectory directory);

    /** Whether the disk held any of their folders at the start. */
    boolean foundFolders();
  }

  final ConsensusOptions options;
  final Env env;
  final long clockId;
  final MemberClocks clocks;
  final LeaderClock clock;
  final Replication replication;
  final DiskReserve room;
  final WriteMemory writeMemory = new WriteMemory(HeapShare.heapBytes());
  final Membership membership;

  /** For ticks and the group's own requests. The clocks keep them open. */
  private final PeerLinks links;

  /** For the default table's writes. They are kept open too, so an election costs no dialling. */
  private final PeerLinks writeLinks;

  private final PeerClocks wallClocks;
  private final HealthGate healthGate;
  private final Forwarder forwarder;
  private final Map<Long, Consensus> tables = new ConcurrentSkipListMap<>();
  private volatile @Nullable Keeper keeper;
  private volatile Predicate<String> isReady = _ -> false;
  private volatile Predicate<String> mayClaimFrom = _ -> true;
  private volatile boolean closed;

  // On Raft's loop.
  private final Map<Long, List<StateDigest>> stated = new HashMap<>();
  private @Nullable String knownLeader;
  private final LeadClaim claim = new LeadClaim();
  private long ticks;
  private int undatedTicks;
  private @Nullable CompletableFuture<Void> awaitedTick;

  /** Does nothing yet. {@code journal} is a folder of its own, on the same volume as the logs. */
  RaftGroup(ConsensusOptions options, Env env, Disk journal, HighWater highWater) {
    this.options = options;
    this.env = env;
    clockId = env.random().nextLong();
    clocks = new MemberClocks(env.clock(), clockId);
    links = newLinks();
    writeLinks = newLinks();
    wallClocks =
        new PeerClocks(env.clock(), links, () -> membership().otherVoters(), this::onClockHeard);
    clock =
        new LeaderClock(
            env.clock(), () -> status().members().voters().size(), wallClocks::readings);
    replication = new Replication(env, journal, options, highWater, clock, new Changes());
    room = new DiskReserve(env, journal, options.reserveBytes());
    healthGate = new HealthGate(self(), () -> status().members().names().size());
    membership =
        new Membership(
            env.loop(),
            self(),
            options.readdress(),
            replication.raft(),
            links,
            name -> isReady.test(name),
            others -> tables.values().forEach(table -> table.peers(others)),
            name -> defaultTable().applier().member(name));
    forwarder = forwarderOf(TableDefinition.DIRECTORY, env.loop(), this::lead);
  }

  /** A time that is in doubt may take a lapsed ticket for an open one. */
  private CompletableFuture<Outcome> lead(Proposal proposal) {
    boolean ticketed =
        proposal instanceof Proposal.Command
            && DirectoryCommand.of(proposal) instanceof DirectoryCommand.Ticketed;
    if (ticketed && defaultTable().endLapsedTickets()) {
      return CompletableFuture.completedFuture(Router.BUSY);
    }
    return replication.directoryProposer().submit(proposal, () -> clock.mayStep() && ticketed);
  }

  private PeerLinks newLinks() {
    return new PeerLinks(env, peer -> membership().addressOf(peer));
  }

  Forwarder forwarderOf(
      long table, Loop heavy, Function<Proposal, CompletableFuture<Outcome>> lead) {
    PeerLinks own =
        table == TableDefinition.DIRECTORY
            ? links
            : table == TableDefinition.DEFAULT ? writeLinks : newLinks();
    return new Forwarder(env, self(), table, replication, own, links, heavy, lead);
  }

  private String self() {
    return options.self().name();
  }

  private Membership membership() {
    return membership;
  }

  private RaftStatus status() {
    return replication.status();
  }

  private Consensus defaultTable() {
    return Objects.requireNonNull(tables.get(TableDefinition.DEFAULT));
  }

  /** On Raft's loop, or before that has started. */
  void add(long number, Consensus table, TableSlot.Opened opened) {
    tables.put(number, table);
    replication.open(number, opened);
  }

  /** On Raft's loop. */
  void remove(long number) {
    tables.remove(number);
    stated.remove(number);
  }

  /** To be called before the start. */
  public void keptBy(Keeper named) {
    keeper = named;
  }

  /** A preferred member asks only a leader that passes this test to make way. */
  public void claimsLeadOnlyFrom(Predicate<String> leaders) {
    mayClaimFrom = leaders;
  }

  /** To be called before the start. */
  public void measureDowntime(Downtime by) {
    replication.measureDowntime(by);
  }

  /** See {@link LeaderClock#compareWith}. */
  public void onFleetClocks(long[] readings) {
    env.loop().execute(() -> replication.onFleetClocks(readings));
  }

  /** As far as this member has applied the log. */
  public TableDirectory directory() {
    return replication.directory();
  }

  /**
   * Completes once {@link #directory} shows the command. A refusal is a {@link DeclinedException}.
   */
  public CompletableFuture<?> change(DirectoryCommand command) {
    return forwarder
        .submit(command.toProposal(), COMMAND_DEADLINE)
        .thenCompose(outcome -> {
          if (outcome instanceof Outcome.Refused refused) {
            throw new DeclinedException(refused);
          }
          return defaultTable().current();
        });
  }

  /**
   * Completes once {@link #directory} shows all that was done before the call. Any number of
   * callers within 20 ms share one entry, as a whole fleet may ask for a table that is gone.
   */
  public CompletableFuture<?> nextTick() {
    return CompletableFuture.completedFuture(this)
        .thenComposeAsync(
            _ -> {
              if (awaitedTick == null) {
                awaitedTick =
                    env.after(TICK.dividedBy(5))
                        .thenCompose(_ -> {
                          awaitedTick = null;
                          return defaultTable().current().thenRun(() -> {});
                        });
              }
              return awaitedTick;
            },
            env.loop());
  }

  void start(Predicate<String> ready) {
    isReady = ready;
    replication.raft().runBeside(new SubscriberStrain(defaultTable().load(), env.clock()));
    replication
        .raft()
        .onLinkDelay(delay -> tables.values().forEach(table -> table.linkDelay(delay)));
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
          CompletableFuture.completedFuture(
              out -> out.uint(1, env.clock().wallMillis()).uint(2, clock.sureMillis()));
      case PeerRequest.Change change -> {
        boolean begun = membership.begin(change.next());
        yield CompletableFuture.completedFuture(out -> out.bool(1, begun));
      }
      case PeerRequest.HandOver asked -> {
        if (!options.preferredLeader()) {
          replication
              .raft()
              .handOver(isReady.and(asked.heir()::equals), "a preferred leader is back");
        }
        yield CompletableFuture.completedFuture(_ -> {});
      }
      case PeerRequest.Forward forward -> forwarded(forward).thenApply(outcome -> outcome::write);
    };
  }

  private CompletableFuture<Outcome> forwarded(PeerRequest.Forward forward) {
    Optional<Forwarder> to =
        forward.table() == TableDefinition.DIRECTORY
            ? Optional.of(forwarder)
            : Optional.ofNullable(tables.get(forward.table())).map(Consensus::forwarder);
    return to.map(table -> table.receive(forward.proposal(), forward.applied()))
        .orElseGet(() -> CompletableFuture.completedFuture(Router.NO_LEADER));
  }

  /** Takes a tick of its own as if a peer had forwarded it, which only a leader would save. */
  void rehearse() {
    replication.rehearse();
    var _ = wallClocks.readings();
    PeerRequest sent =
        new PeerRequest.Forward(
            TableDefinition.DEFAULT,
            beat(defaultTable().digests()).toBytes(),
            replication.applied());
    PeerRequest read = FieldReader.of(FieldWriter.toBytes(sent::write)).oneOf(PeerRequest::read);
    answer(Objects.requireNonNull(read)).thenAccept(FieldWriter::toBytes);
    var _ = FieldWriter.toBytes(new Outcome.Answered(0, new byte[0])::write);
  }

  private void tick() {
    if (closed) {
      return;
    }
    env.loop().schedule(TICK, this::tick);
    forwarder.dropSilent();
    tables.values().forEach(table -> table.forwarder().dropSilent());
    room.look();
    review();
    if (status().started() && !replication.raft().failed().isDone()) {
      tables.values().forEach(Consensus::yieldIfUnfit);
      if (options.preferredLeader()) {
        claimLead();
      }
      if (directory().tables().isEmpty() && !replication.isInsideEntry()) {
        // It then shares an entry, and so a sync, with the table's writes.
        defaultTable().submit(beat(defaultTable().digests()), TICK_DEADLINE);
        stated.clear();
      } else {
        beatForAll();
      }
      tables.values().forEach(table -> table.proofs().restate());
      replication.raiseMark();
      replication.noteTime();
      seekClocks();
      if (wallClocks.askIfDue()) {
        membership
            .otherVoters()
            .forEach(peer -> writeLinks.call(peer, new PeerRequest.AskTime(), answer -> answer));
      }
      long lastTick = defaultTable().applier().lastTickNanos(self());
      String unfit = healthGate.review(status().sick(), lastTick, env.clock().nanos());
      tables.values().forEach(table -> table.holdBack(unfit));
    }
  }

  private void onClockHeard(long sureMillis) {
    clock.vouch(sureMillis);
    replication.setClock();
  }

  /** A leader that hears too few clocks can save nothing, and another may hear more. */
  private void seekClocks() {
    undatedTicks = replication.awaitsClocks() ? undatedTicks + 1 : 0;
    if (undatedTicks > UNDATED_TICKS) {
      undatedTicks = 0;
      replication.raft().handOver(_ -> true, "it hears too few clocks");
    } else if (undatedTicks > 0) {
      wallClocks.ask();
    }
  }

  private void claimLead() {
    String leader = status().leader();
    boolean fit =
        leader != null
            && !status().sick().containsKey(self())
            && mayClaimFrom.test(leader)
            && tables.values().stream().allMatch(table -> table.isAsFitAs(leader));
    if (claim.isDue(self().equals(leader), fit) && leader != null) {
      links.call(leader, new PeerRequest.HandOver(self()), answer -> answer);
    }
  }

  Proposal.Beat beat(List<StateDigest> digests) {
    return new Proposal.Beat(options.self(), clockId, env.clock().nanos(), room.isLow(), digests);
  }

  /** An idle table adds nearly nothing to it. */
  private void beatForAll() {
    ticks++;
    var news = new TreeMap<Long, List<StateDigest>>();
    tables.forEach((number, table) -> {
      List<StateDigest> now = table.digests();
      if (!now.equals(stated.put(number, now)) || (ticks + number) % RESTATE_TICKS == 0) {
        news.put(number, now);
      }
    });
    forwarder
        .submit(new DirectoryCommand.Beat(beat(List.of()), news).toProposal(), TICK_DEADLINE)
        .thenAccept(outcome -> {
          if (outcome instanceof Outcome.Refused) {
            env.loop().execute(stated::clear);
          }
        });
  }

  private void review() {
    String leader = status().leader();
    if (!closed && !Objects.equals(leader, knownLeader)) {
      LOG.info(
          "Leader {} -> {} at position {}",
          Objects.requireNonNullElse(knownLeader, "none"),
          Objects.requireNonNullElse(leader, "none"),
          defaultTable().head());
      knownLeader = leader;
    }
    membership.review();
    forwarder.review();
    tables.values().forEach(Consensus::review);
  }

  /** Hands over, to a ready member if it can, and stops. */
  CompletableFuture<Void> close() {
    closed = true;
    RaftDriver raft = replication.raft();
    return raft.handOver(isReady, "it is stopping")
        .thenCompose(done ->
            done
                ? CompletableFuture.completedFuture(true)
                : raft.handOver(_ -> true, "it is stopping"))
        .thenCompose(_ -> stop());
  }

  CompletableFuture<Void> stop() {
    closed = true;
    env.loop()
        .execute(() -> {
          forwarder.close();
          tables.values().forEach(table -> table.forwarder().close());
        });
    return replication.raft().close();
  }

  private final class Changes implements Replication.Listener {
    @Override
    public void onChange() {
      review();
    }

    @Override
    public void onLevel(long table) {
      if (table == TableDefinition.DEFAULT) {
        review();
      } else {
        Optional.ofNullable(tables.get(table)).ifPresent(Consensus::review);
      }
    }

    @Override
    public void onDirectory(TableDirectory directory) {
      Optional.ofNullable(keeper).ifPresent(named -> named.onDirectory(directory));
    }

    @Override
    public boolean foundNamedTables() {
      Keeper named = keeper;
      return named != null && named.foundFolders();
    }
  }
}
