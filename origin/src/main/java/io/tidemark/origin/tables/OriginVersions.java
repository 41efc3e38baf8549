package io.tidemark.origin.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Failures;
import io.tidemark.core.Features;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.consensus.DeclinedException;
import io.tidemark.origin.control.Builder;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.ErasureTimes;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Pinned;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Tenures;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.fleet.Continuity;
import io.tidemark.origin.fleet.Peers;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.replica.ExactState;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@link Versions} on a real origin.
 *
 * @param wallMillis the log's clock
 * @param process see {@link ChunkKeeper#process}
 */
public record OriginVersions(
    ControlState state,
    CommandSender proposer,
    TableRows tables,
    Bulk bulk,
    Peers peers,
    LostTables lost,
    ErasureTimes erasureTimes,
    LongSupplier wallMillis,
    Env env,
    String process)
    implements Versions {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration REPLICATION_LIFETIME = Duration.ofMinutes(10);

  /** The longest that a commit waits for the first table to load: well inside its chunks' hold. */
  private static final Duration FIRST_LOAD = REPLICATION_LIFETIME.dividedBy(2);

  /** How long a damaged copy is given to be made good, by a peer or by a disk that recovers. */
  private static final Duration REPAIR = Duration.ofSeconds(20);

  /** The others may have dropped a retired version, and will not load it again. */
  private static final Duration KEPT_PATIENCE = Duration.ofSeconds(2);

  /**
   * Origins stage the build whose hold was renewed last. A builder renews after this long, and then
   * after twice as long each time: so it outlasts a dead rival, and of two living ones one
   * finishes.
   */
  private static final Duration FIRST_TURN = Duration.ofSeconds(5);

  /** Time enough to load or copy the largest table. */
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  @Override
  public CompletableFuture<Long> sync() {
    return proposer.sync();
  }

  @Override
  public @Nullable Catalog catalog() {
    return state.applied().catalog();
  }

  @Override
  public VersionHistory history() {
    return state.control().history();
  }

  @Override
  public CompletableFuture<Hold> hold(
      String name, Hold.Kind kind, long position, long version, Duration lifetime) {
    return take(
        new Command.TakeHold(name, kind, position, version, List.of(), lifetime.toMillis()));
  }

  @Override
  public CompletableFuture<Hold> holdForWork(
      String name, long position, List<ChunkId> read, Duration lifetime) {
    List<ChunkId> elsewhere = tables.held().isAll() ? List.of() : read;
    return take(
        new Command.TakeHold(
            name, Hold.Kind.PUBLISH, position, Hold.NO_VERSION, elsewhere, lifetime.toMillis()));
  }

  @Override
  public CompletableFuture<Hold> holdChains(
      String name, long position, List<ChunkId> read, Duration lifetime) {
    Hold.Kind kind =
        state.features().contains(Features.RELEASE_5_1) ? Hold.Kind.CHAINS : Hold.Kind.PUBLISH;
    return take(
        new Command.TakeHold(name, kind, position, Hold.NO_VERSION, read, lifetime.toMillis()));
  }

  @Override
  public boolean keeps(List<ChunkId> manifests) {
    Control control = state.control();
    Set<ChunkId> kept = control.committedManifests();
    control.past().manifests().forEach(kept::add);
    return kept.containsAll(manifests);
  }

  @Override
  public long lastingSpareBytes() {
    return peers.lastingSpareBytes();
  }

  private CompletableFuture<Hold> take(Command.TakeHold hold) {
    return proposer
        .propose(hold)
        .thenApply(_ ->
            state
                .control()
                .holds()
                .get(hold.name())
                .orElseThrow(() ->
                    new NotAllowedException(
                        "hold_expired", "the hold ended as soon as it was taken")));
  }

  @Override
  public CompletableFuture<Void> release(String name) {
    return proposer.propose(new Command.Release(name)).thenAccept(_ -> {});
  }

  @Override
  public boolean isLost(ChunkId manifest) {
    return lost.contains(manifest) || tables.isLostElsewhere(manifest);
  }

  @Override
  public long adoptedMillis() {
    return state.control().adoption().openedMillis();
  }

  @Override
  public Continuity continuity() {
    return peers.continuity();
  }

  @Override
  public Duration logRetention() {
    return erasureTimes.retention();
  }

  @Override
  public long spareBytes() {
    return peers.spareBytes();
  }

  @Override
  public List<Hold> holds() {
    return state.control().holds().all();
  }

  @Override
  public Past past() {
    return state.control().past();
  }

  @Override
  public Tenures tenures() {
    return state.applied().tenures();
  }

  @Override
  public boolean canExtend(long version) {
    return !hasLostChain(version)
        && history()
            .get(version)
            .map(Published::chain)
            .filter(chain ->
                chain.deltas().size() < VersionChain.MAX_DELTAS && !holdsErased(chain.snapshot()))
            .isPresent();
  }

  /** A version may yet be retired, and is then kept for a whole retention with this snapshot. */
  boolean holdsErased(Transfer snapshot) {
    long now = wallMillis.getAsLong();
    long since = state.control().erasures().firstAfter(snapshot.position()).orElse(now);
    return now - since > erasureTimes.snapshot().toMillis();
  }

  @Override
  public boolean isAlone() {
    return peers.isAlone();
  }

  @Override
  public boolean isInMemory(long version) {
    return tables.hasLoaded(version);
  }

  @Override
  public boolean isKnownToFit(long version) {
    return tables.counts(version).filter(counts -> counts.misfits() == 0).isPresent();
  }

  @Override
  public CompletableFuture<Scan> scan(long version, long atLeast) {
    return exactState(version, atLeast).thenApply(ExactState::scan);
  }

  CompletableFuture<ExactState> exactState(long version, long atLeast) {
    var confirmation =
        new DigestAgreement<ExactState>(
            digest ->
                confirm(
                    digest, hasLostChain(version) ? Peers.Quorum.UNOPPOSED : Peers.Quorum.MAJORITY),
            env,
            exact -> exact.scan().close());
    long keptDeadline = nanos() + KEPT_PATIENCE.toNanos();
    return poll(
            "version " + version + " to load and be confirmed by a majority",
            () -> {
              if (!OriginTables.isWanted(version, state.control())
                  && (!isInMemory(version) || nanos() > keptDeadline)) {
                throw moved("version %d is no longer in service".formatted(version));
              }
              return confirmation.attempt(
                  () -> pinned(version),
                  exact ->
                      Optional.of(digestOf(exact)).filter(digest -> digest.position() >= atLeast));
            })
        .whenComplete((_, _) -> confirmation.close());
  }

  /** As {@link #scan} at the head, for a placed table. A caller that gives up cancels it. */
  public CompletableFuture<Pinned> pin(long version, List<Builder> readers) {
    var result = new CompletableFuture<Pinned>();
    this.<Pinned>poll(
            "the table servers to load version " + version + " and agree on it",
            () -> {
              if (result.isDone() || !OriginTables.isWanted(version, state.control())) {
                throw moved("version %d is no longer in service".formatted(version));
              }
              return tables
                  .pin(version, readers)
                  .thenApply(pinned -> {
                    if (pinned.isEmpty()) {
                      requireWhole(version);
                    }
                    return pinned;
                  });
            })
        .whenComplete((pinned, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (!result.complete(pinned)) {
            pinned.close();
          }
        });
    return result;
  }

  /** Table servers have agreed on a state before it gets here. */
  private CompletableFuture<Boolean> confirm(StateDigest digest, Peers.Quorum quorum) {
    return tables.held().isAll()
        ? peers.confirm(digest, quorum, DigestAgreement.OPEN_FOR)
        : completedFuture(true);
  }

  private CompletableFuture<Optional<ExactState>> pinned(long version) {
    return tables
        .scan(version)
        .thenApply(exact -> {
          if (exact.isEmpty()) {
            requireWhole(version);
          }
          return exact;
        });
  }

  private static StateDigest digestOf(ExactState exact) {
    return new StateDigest(exact.scan().version(), exact.scan().position(), exact.scan().digest());
  }

  private void requireWhole(long version) {
    if (hasLostChain(version)) {
      throw new NotAllowedException(
          TABLE_LOST,
          "version %d cannot be loaded, as its snapshot is damaged on every origin that answers: see 'tidemark check', or roll back"
              .formatted(version));
    }
  }

  private static NotAllowedException moved(String what) {
    return new NotAllowedException("version_moved", what + ": try again");
  }

  @Override
  public CompletableFuture<Staged> staged(long number, Transfer delta) {
    var confirmation =
        new DigestAgreement<Staged>(digest -> confirm(digest, Peers.Quorum.MAJORITY), env, _ -> {});
    Runnable keepTurn = turnOf(delta);
    CompletableFuture<Staged> result =
        poll(
            "a majority of the origins to stage version " + number,
            () -> {
              if (history().next() != number) {
                throw moved("version %d was published meanwhile".formatted(number));
              }
              keepTurn.run();
              return confirmation.attempt(
                  () -> tables.staged(number, delta), staged -> Optional.of(staged.next()));
            });
    result.whenComplete((_, _) -> confirmation.close());
    return result;
  }

  @Override
  public Shipment onTrialHere(Shipment shipment) {
    return tables.held().isAll() ? shipment.triedBy(process) : shipment;
  }

  @Override
  public CompletableFuture<?> tried(long number, Transfer link) {
    Runnable keepTurn = turnOf(link);
    return poll(
        "this origin to load version " + number,
        () -> {
          boolean over =
              tables.hasStaged(link.manifest())
                  || history().next() != number
                  || !state.control().releases().queued().isEmpty()
                  // It may be waiting beside a table that never loads, and be the remedy for that.
                  || history().inService().stream().anyMatch(each -> hasLostChain(each.number()));
          if (!over) {
            keepTurn.run();
          }
          return completedFuture(Optional.of(number).filter(_ -> over));
        });
  }

  /** Is run while a build waits to be staged. Renews its hold, and throws if it never will be. */
  private Runnable turnOf(Transfer link) {
    long start = nanos();
    var renewAt = new AtomicLong(start + FIRST_TURN.toNanos());
    return () -> {
      Hold own =
          holds().stream()
              .filter(hold -> carries(hold, link))
              .findAny()
              .orElseThrow(() ->
                  moved(
                      link.base() == 0
                          ? "the new snapshot was let go"
                          : "version %d was stored afresh meanwhile".formatted(link.base())));
      if (nanos() >= renewAt.get()) {
        renewAt.set(nanos() + Math.min(2 * (nanos() - start), FIRST_LOAD.toNanos()));
        var _ = proposer.propose(carrying(own.name(), own.manifests(), link.base()));
      }
      requireWhole(link.base());
    };
  }

  private static boolean carries(Hold hold, Transfer link) {
    return hold.manifests().contains(link.manifest())
        && (link.base() == 0 || (hold.chain() != null && hold.chain().canTake(link)));
  }

  @Override
  public CompletableFuture<?> sendAhead(Shipment shipment, List<ChunkId> instalments) {

    String name = shipment.holdOf(instalments.size());
    CompletableFuture<?> taken =
        instalments.isEmpty()
            ? completedFuture(null)
            : proposer.propose(carrying(name, instalments, Hold.NO_VERSION));
    return taken.thenCompose(_ ->
        CompletableFuture.allOf(
            holds().stream()
                .filter(
                    hold -> Shipment.listsInstalments(hold) && Shipment.of(hold).equals(shipment))
                .filter(hold -> !hold.name().equals(name))
                .map(hold -> release(hold.name()))
                .toArray(CompletableFuture[]::new)));
  }

  private static Command carrying(String name, List<ChunkId> manifests, long base) {
    return new Command.TakeHold(
        name, Hold.Kind.REPLICATION, Hold.HEAD, base, manifests, REPLICATION_LIFETIME.toMillis());
  }

  @Override
  public CompletableFuture<Void> replicate(Shipment shipment, List<ChunkId> manifests, long base) {
    Command take = carrying(shipment.name(), manifests, base);
    var renewAt = new AtomicLong();
    var intactAt = new AtomicLong(nanos());
    return poll(
            "a majority of the origins to store the chunks",
            () -> {
              if (manifests.stream().noneMatch(id -> bulk.isIncomplete(id, tables.held()))) {
                intactAt.set(nanos());
              } else if (nanos() - intactAt.get() > REPAIR.toNanos()) {
                throw new UncheckedIOException(
                    new IOException(
                        "this origin's disk damaged the table before a majority had it: try again"));
              }
              if (manifests.stream().anyMatch(tables::isLostElsewhere)) {
                throw new UncheckedIOException(
                    new IOException(
                        "a table server lost its chunks before a majority had them: try again"));
              }
              CompletableFuture<?> held = completedFuture(null);
              if (nanos() >= renewAt.get()) {
                renewAt.set(nanos() + REPLICATION_LIFETIME.toNanos() / 10);
                held = proposer.propose(take).thenCompose(_ -> sendAhead(shipment, List.of()));
              }
              return held.thenApply(_ -> {
                requireWhole(base);
                var all = new ArrayList<>(manifests);
                state
                    .control()
                    .holds()
                    .get(shipment.name())
                    .ifPresent(hold -> all.addAll(hold.versionManifests()));
                return Optional.of(all).filter(this::isDurable);
              });
            })
        .thenAccept(_ -> {});
  }

  private boolean isDurable(Collection<ChunkId> manifests) {
    return peers.durable(manifests) && tables.isDurableElsewhere(manifests);
  }

  @Override
  public CompletableFuture<?> trial(Terms terms, Premises premises) {
    return proposer.propose(new Command.Trial(terms, premises));
  }

  @Override
  public CompletableFuture<Published> commit(
      NewVersion version, @Nullable Premises premises, @Nullable String ticket) {
    return proposer
        .under(ticket)
        .propose(new Command.Commit(version, premises))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(explained(failure)))
        .thenApply(_ ->
            history()
                .withId(version.terms().id())
                .or(() -> history().get(version.number()))
                .orElseThrow())
        .thenCompose(this::awaitMajority);
  }

  /** The leader itself turns down a first version that is not known to fit. */
  private static Throwable explained(Throwable failure) {
    if (Failures.cause(failure) instanceof DeclinedException declined) {
      if (declined.refusal().equals(Promotions.MISFIT)) {
        return new NotAllowedException("change_does_not_fit", Promotions.MISFIT.message());
      } else if (declined.refusal().equals(Promotions.NOT_YET)) {
        return new NotAllowedException(NOT_LOADED, Promotions.NOT_YET.message());
      }
    }
    return failure;
  }

  /** Whether a logged change has been found not to fit a build that has yet to go live. */
  boolean hasMisfit(Published version) {
    return Promotions.isOnTrial(version) && tables.anomalies(version.number()).orElse(0) > 0;
  }

  /** Fails unless such a build fits every change up to a position. Any other version passes. */
  CompletableFuture<?> awaitFit(long number, long position) {
    return poll(
        "version " + number + " to be checked",
        () -> {
          Published version = history().get(number).filter(Promotions::isOnTrial).orElse(null);
          if (version == null) {
            return completedFuture(Optional.of(position));
          }
          Optional<VersionCounts> counts = tables.counts(number);
          if (hasMisfit(version) || !OriginTables.isWanted(number, state.control())) {
            throw moved("version %d is not known to fit the log".formatted(number));
          }
          return completedFuture(
              counts.map(VersionCounts::position).filter(through -> through >= position));
        });
  }

  /** The voters may have changed between the last count and the commit. */
  private CompletableFuture<Published> awaitMajority(Published version) {
    return poll(
        "a majority of the origins to store the committed version",
        () -> {
          var kept = new ArrayList<>(version.manifests());
          kept.retainAll(state.control().committedManifests());
          kept.removeIf(this::isLost);
          return completedFuture(
              Optional.of(version).filter(_ -> kept.isEmpty() || isDurable(kept)));
        });
  }

  @Override
  public CompletableFuture<?> preload(long number, long position) {
    if (history().live().isPresent()) {
      return completedFuture(null);
    }
    long deadline = nanos() + FIRST_LOAD.toNanos();
    var confirmation =
        new DigestAgreement<ExactState>(
            digest -> confirm(digest, Peers.Quorum.LEADER), env, exact -> exact.scan().close());
    return sync()
        .thenCompose(head ->
            poll(
                "the leader to load the first table",
                () -> {
                  if (head == position || history().live().isPresent() || nanos() > deadline) {
                    return completedFuture(Optional.of(number));
                  } else if (!tables.held().isAll()) {
                    return completedFuture(Optional.of(number).filter(tables::hasLoaded));
                  }
                  return confirmation
                      .attempt(() -> pinned(number), exact -> Optional.of(digestOf(exact)))
                      .thenApply(loaded -> {
                        loaded.ifPresent(exact -> exact.scan().close());
                        return loaded.map(_ -> number);
                      });
                }))
        .whenComplete((_, _) -> confirmation.close());
  }

  private long nanos() {
    return env.clock().nanos();
  }

  /** Tries until there is a value, or an attempt fails. */
  private <T> CompletableFuture<T> poll(
      String what, Supplier<CompletableFuture<Optional<T>>> attempt) {
    var result = new CompletableFuture<T>();
    poll(what, attempt, nanos() + PATIENCE.toNanos(), result);
    return result;
  }

  private <T> void poll(
      String what,
      Supplier<CompletableFuture<Optional<T>>> attempt,
      long deadline,
      CompletableFuture<T> result) {
    completedFuture(null)
        .thenCompose(_ -> attempt.get())
        .whenComplete((value, failure) -> {
          if (failure != null) {
            result.completeExceptionally(Failures.cause(failure));
          } else if (value.isPresent()) {
            result.complete(value.get());
          } else if (nanos() > deadline) {
            result.completeExceptionally(new TimeoutException("gave up waiting for " + what));
          } else if (!result.isCancelled()) {
            env.loop().schedule(POLL, () -> poll(what, attempt, deadline, result));
          }
        });
  }
}
