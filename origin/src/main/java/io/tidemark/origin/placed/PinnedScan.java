package io.tidemark.origin.placed;

import io.tidemark.core.Decoder;
import io.tidemark.core.Digest;
import io.tidemark.core.Failures;
import io.tidemark.core.HeldChunk;
import io.tidemark.core.HeldRow;
import io.tidemark.core.MalformedException;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.io.Env;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.parts.Ask;
import io.tidemark.origin.parts.Reply;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A pinned state as a build reads it: a few shards at a time, from a server that has agreed on it,
 * or if that fails from another. Its reads block, and must not come from a loop.
 */
final class PinnedScan extends Scan {
  /** About the most rows, as text, that one question is for. A shard may have more. */
  private static final long ASKED_BYTES = 4 << 20;

  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Completes once it is closed. */
  final CompletableFuture<Void> closed = new CompletableFuture<>();

  private final Env env;
  private final PinnedState pin;
  private final List<Digest> shards;
  private final long rows;
  private final long rowBytes;

  PinnedScan(Env env, PinnedState pin, List<Reply.ShardsDigested> parts) {
    this.env = env;
    this.pin = pin;
    shards = parts.stream().flatMap(part -> part.shards().stream()).toList();
    rows = parts.stream().mapToLong(Reply.ShardsDigested::rows).sum();
    rowBytes = parts.stream().mapToLong(Reply.ShardsDigested::rowBytes).sum();
  }

  @Override
  public long version() {
    return pin.version;
  }

  @Override
  public long position() {
    return pin.position();
  }

  @Override
  public Digest digest() {
    return sum(shards.stream());
  }

  @Override
  public List<Digest> shardDigests() {
    return shards;
  }

  @Override
  public long rows() {
    return rows;
  }

  @Override
  public long rowBytes() {
    return rowBytes;
  }

  @Override
  public long shardBytes(int shard) {
    return rowBytes / Shards.COUNT;
  }

  @Override
  public Scan hideExpiredBy(long seconds) {
    throw new UnsupportedOperationException("a build takes rows as they are stored");
  }

  @Override
  public long time() {
    return 0;
  }

  @Override
  public RowChunk read(int firstShard, int endShard) {
    return hold(firstShard, endShard).spell();
  }

  @Override
  public HeldChunk hold(int firstShard, int endShard) {
    var found = new ArrayList<HeldRow>();
    for (int first = firstShard; first < endShard; first = endOfQuestion(first)) {
      found.addAll(
          fetch(new Ask.Hold(pin.id, first, Math.min(endShard, endOfQuestion(first)), List.of())));
    }
    return new HeldChunk(firstShard, endShard, found);
  }

  @Override
  public List<HeldRow> find(Iterable<byte[]> keys) {
    var byShard = new TreeMap<Integer, List<byte[]>>();
    keys.forEach(key -> byShard.computeIfAbsent(Shards.of(key), _ -> new ArrayList<>()).add(key));
    var found = new ArrayList<HeldRow>();
    while (!byShard.isEmpty()) {
      int first = byShard.firstKey();
      Map<Integer, List<byte[]>> some = byShard.headMap(endOfQuestion(first));
      found.addAll(
          fetch(
              new Ask.Hold(
                  pin.id,
                  first,
                  endOfQuestion(first),
                  some.values().stream().flatMap(List::stream).toList())));
      some.clear();
    }
    return found;
  }

  private int endOfQuestion(int first) {
    return Math.clamp(
        first + ASKED_BYTES / (1 + shardBytes(first)),
        first + 1,
        Placement.firstShardOf(Placement.partOfShard(first) + 1));
  }

  private List<HeldRow> fetch(Ask.Hold ask) {
    int part = Placement.partOfShard(ask.firstShard());
    Throwable failure = new NotReadyException("no server has it");
    try {
      for (ServerLink server :
          onLoop(() -> CompletableFuture.completedFuture(pin.of(part).servers()))) {
        try {
          return checked(ask, onLoop(() -> server.ask(ask, Reply.Held.class)));
        } catch (ExecutionException | TimeoutException | MalformedException e) {
          failure = e;
        }
      }
    } catch (ExecutionException | TimeoutException e) {
      failure = e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure = e;
    }
    throw new UncheckedIOException(
        new IOException(Failures.describe(failure) + ": try again", failure));
  }

  private <T> T onLoop(Supplier<CompletableFuture<T>> work)
      throws ExecutionException, TimeoutException, InterruptedException {
    return CompletableFuture.supplyAsync(work, env.loop())
        .thenCompose(result -> result)
        .get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  /** A build may copy whole shards into a new version, where nothing else would notice a fault. */
  private List<HeldRow> checked(Ask.Hold ask, Reply.Held answer) {
    List<HeldRow> found = HeldChunk.unpack(answer.chunk()).rows();
    Decoder.require(
        !ask.keys().isEmpty()
            || sum(found.stream().map(HeldRow::digest))
                .equals(sum(shards.subList(ask.firstShard(), ask.endShard()).stream())),
        "a table server's rows do not add up");
    return found;
  }

  private static Digest sum(Stream<Digest> digests) {
    return digests.reduce(Digest.ZERO, Digest::plus);
  }

  @Override
  public void close() {
    closed.complete(null);
  }
}
