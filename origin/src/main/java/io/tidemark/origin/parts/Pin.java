package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.core.version.Manifest;
import io.tidemark.origin.control.Placement;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.OriginReplica;
import io.tidemark.replica.SnapshotWriter;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A table server's share in one state of several parts, which an origin reads, digests or has
 * written as a snapshot. On the stream's loop.
 */
final class Pin {
  /** A part goes on by itself after this, as its origin may have frozen. */
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  private static final Duration LONGEST_REACH = Duration.ofSeconds(3);

  /** The view is null unless the state is to be read, and is of the served version. */
  private record State(ExactState exact, @Nullable TableView view) {
    void close() {
      exact.scan().close();
      Optional.ofNullable(view).ifPresent(TableView::close);
    }
  }

  private final Env env;
  private final Map<Integer, HeldPart> paused = new TreeMap<>();
  private final Map<Integer, Loop.Timer> leases = new TreeMap<>();
  private final Map<Integer, State> states = new ConcurrentSkipListMap<>();
  private final Chunks.Writer writer;
  private long version;
  private boolean closed;

  Pin(Env env, Bulk bulk) {
    this.env = env;
    writer = bulk.writeShare();
  }

  /**
   * It stops at the end of the log, and not where the rows stand. Otherwise pauses that overlap
   * would keep the part there for good.
   */
  ServerReply pause(HeldPart part, long ofVersion) {
    version = ofVersion;
    Table table = replica(part).table();
    paused.put(part.index, part);
    long stop = Math.max(table.position(), part.feed.head());
    part.stopAt(this, stop);
    leases.put(part.index, env.loop().schedule(LONGEST_PAUSE, () -> part.release(this)));
    try (TableView view = table.newView().open()) {
      return new ServerReply.Paused(stop, view.time());
    }
  }

  private OriginReplica replica(HeldPart part) {
    return part.tables
        .holding(version)
        .orElseThrow(() -> new NotReadyException("it has not loaded version " + version));
  }

  CompletableFuture<ServerReply> reach(Ask.Reach ask) {
    HeldPart part = paused.get(ask.part());
    if (part == null) {
      throw new NotReadyException("it has not paused");
    }
    Objects.requireNonNull(leases.get(part.index)).cancel();
    part.stopAt(this, ask.position());
    return Polling.until(env, LONGEST_REACH, () -> pinIfThere(part, ask))
        .whenComplete((_, _) -> part.release(this));
  }

  private Optional<ServerReply> pinIfThere(HeldPart part, Ask.Reach ask) {
    OriginReplica replica = replica(part);
    Table table = replica.table();
    if (closed || table.position() > ask.position()) {
      throw new NotReadyException("it has gone past position " + ask.position());
    }
    ExactState exact = table.position() == ask.position() ? replica.scan(version) : null;
    if (exact == null) {
      return Optional.empty();
    }
    states.put(
        part.index,
        new State(
            exact,
            ask.seconds() != Ask.Reach.NO_READS && table.version() == version
                ? table.newView().openAt(ask.seconds())
                : null));
    Digest staged =
        ask.staged() == null
            ? null
            : part.tables
                .stagedDigest(ask.staged(), ask.position())
                .orElseThrow(() -> new NotReadyException("it has not staged the build there"));
    return Optional.of(new ServerReply.Reached(exact.scan().digest(), exact.chain(), staged));
  }

  private State state(int part) {
    return Optional.ofNullable(states.get(part))
        .orElseThrow(() -> new NotReadyException("it has not pinned that state"));
  }

  ServerReply read(Ask.Read ask) {
    TableView view = state(ask.part()).view();
    if (view == null) {
      throw new NotReadyException("it does not serve version " + version);
    }
    return HeldPart.find(view, ask.rows());
  }

  ServerReply digestShards(int part) {
    Scan scan = state(part).exact().scan();
    return new ServerReply.ShardsDigested(
        scan.shardDigests().subList(Placement.firstShardOf(part), Placement.firstShardOf(part + 1)),
        scan.rows(),
        scan.rowBytes());
  }

  /** For a build. Safe on any thread. */
  Scan scan(int part) {
    return state(part).exact().scan();
  }

  /** One part after another, so that a server spends one core on it, as an origin does. */
  CompletableFuture<ServerReply> write(List<Long> parts) {
    states.forEach((part, state) -> {
      if (!parts.contains((long) part)) {
        state.close();
      }
    });
    var written = new PartWriter(writer);
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (long each : parts) {
      int part = (int) each;
      ExactState exact = state(part).exact();
      exact.scan().within(Placement.firstShardOf(part), Placement.firstShardOf(part + 1));
      done = done.thenCompose(_ -> SnapshotWriter.write(env, exact, written, 1));
    }
    return done.thenApply(_ -> new ServerReply.Written(written.manifests()));
  }

  CompletableFuture<ServerReply> seal(byte[] manifest) {
    return env.offload(() -> new ServerReply.Sealed(writer.finish(Manifest.fromBytes(manifest))));
  }

  void close() {
    closed = true;
    leases.values().forEach(Loop.Timer::cancel);
    paused.values().forEach(part -> part.release(this));
    states.values().forEach(State::close);
    env.workers().execute(writer::close);
  }
}
