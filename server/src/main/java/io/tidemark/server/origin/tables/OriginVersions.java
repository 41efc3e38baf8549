package io.tidemark.server.origin.tables;

import io.tidemark.core.Catalog;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Failures;
import io.tidemark.core.StateDigest;
import io.tidemark.core.io.Clock;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.Replica;
import io.tidemark.server.origin.control.Command;
import io.tidemark.server.origin.control.ControlState;
import io.tidemark.server.origin.control.History;
import io.tidemark.server.origin.control.Hold;
import io.tidemark.server.origin.control.NewVersion;
import io.tidemark.server.origin.control.Proposer;
import io.tidemark.server.origin.control.Published;
import io.tidemark.server.origin.control.RefusedException;
import io.tidemark.server.origin.control.Versions;
import io.tidemark.server.origin.fleet.Peers;
import io.tidemark.store.Scan;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * {@link Versions} on a real origin.
 *
 * @param threads on which long waits block
 */
public record OriginVersions(
    ControlState state,
    Proposer proposer,
    OriginTables tables,
    Peers peers,
    Clock clock,
    Executor threads)
    implements Versions {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration REPLICATION_LIFETIME = Duration.ofMinutes(10);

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
  public History history() {
    return state.control().history();
  }

  @Override
  public CompletableFuture<Hold> hold(
      String name, Hold.Kind kind, long position, long version, Duration lifetime) {
    return proposer
        .propose(
            new Command.TakeHold(name, kind, position, version, List.of(), lifetime.toMillis()))
        .thenApply(_ ->
            state
                .control()
                .holds()
                .get(name)
                .orElseThrow(() ->
                    new RefusedException(
                        "hold_expired", "the hold ended as soon as it was taken")));
  }

  @Override
  public CompletableFuture<Void> release(String name) {
    return proposer.propose(new Command.Release(name)).thenAccept(_ -> {});
  }

  @Override
  public List<Hold> holds() {
    return state.control().holds().all();
  }

  @Override
  public CompletableFuture<Scan> scan(long version) {
    return exactState(version).thenApply(ExactState::scan);
  }

  CompletableFuture<ExactState> exactState(long version) {
    return poll(
        "version " + version + " to load and be confirmed by a majority",
        () -> confirmedState(version));
  }

  private Optional<ExactState> confirmedState(long version) throws Exception {
    if (history().get(version).filter(known -> known.status().inService()).isEmpty()) {
      throw new RefusedException(
          "version_moved", "version %d is no longer in service: try again".formatted(version));
    }
    Replica replica = tables.sound(version).orElse(null);
    if (replica == null) {
      return Optional.empty();
    }
    ExactState exact = replica.scan().get();
    Scan scan = exact.scan();
    boolean confirmed = false;
    try {
      confirmed = peers.confirm(new StateDigest(version, scan.position(), scan.digest())).get();
      return confirmed ? Optional.of(exact) : Optional.empty();
    } finally {
      if (!confirmed) {
        scan.close();
      }
    }
  }

  @Override
  public CompletableFuture<Void> replicate(List<ChunkId> manifests) {
    String name = "copy-" + UUID.randomUUID();
    long lifetime = REPLICATION_LIFETIME.toMillis();
    var take =
        new Command.TakeHold(
            name, Hold.Kind.REPLICATION, Hold.HEAD, Hold.NO_VERSION, manifests, lifetime);
    var renewAt = new AtomicLong();
    return poll(
            "a majority of the origins to store the chunks",
            () -> {
              if (clock.nanos() >= renewAt.get()) {
                proposer.propose(take).get();
                renewAt.set(clock.nanos() + REPLICATION_LIFETIME.toNanos() / 10);
              }
              return Optional.of(manifests).filter(peers::durable);
            })
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Published> commit(NewVersion version) {
    return proposer
        .propose(new Command.Commit(version))
        .thenApply(_ ->
            history()
                .withId(version.terms().id())
                .or(() -> history().get(version.number()))
                .orElseThrow());
  }

  private <T> CompletableFuture<T> poll(String what, Callable<Optional<T>> attempt) {
    var result = new CompletableFuture<T>();
    long deadline = clock.nanos() + PATIENCE.toNanos();
    threads.execute(() -> {
      try {
        Optional<T> value = attempt.call();
        while (value.isEmpty()) {
          if (clock.nanos() > deadline) {
            throw new TimeoutException("gave up waiting for " + what);
          }
          Thread.sleep(POLL);
          value = attempt.call();
        }
        result.complete(value.get());
      } catch (Exception e) {
        result.completeExceptionally(Failures.cause(e));
      }
    });
    return result;
  }
}
