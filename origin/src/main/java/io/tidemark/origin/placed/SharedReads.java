package io.tidemark.origin.placed;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.origin.tables.ReadState;
import io.tidemark.origin.writes.WantedRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Reads of a placed table at an origin. Those that come while a pin of their parts is being made
 * share the next, so slow servers are asked for fewer pins, and not for more. On the loop.
 */
final class SharedReads {
  /** A pin that waits for a frozen server holds up the next for no longer. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(200);

  private record Read(List<WantedRow> rows, long atLeast, CompletableFuture<ReadState> result) {}

  private final Env env;
  private final Servers servers;
  private final LongSupplier live;

  /** It has an entry for the parts of each pin that is being made. */
  private final Map<Set<Integer>, List<Read>> waiting = new HashMap<>();

  SharedReads(Env env, Servers servers, LongSupplier live) {
    this.env = env;
    this.servers = servers;
    this.live = live;
  }

  CompletableFuture<ReadState> read(List<WantedRow> rows, long atLeast) {
    Set<Integer> parts =
        rows.isEmpty()
            ? Set.of(0)
            : rows.stream().map(RowFinder::partOf).collect(Collectors.toSet());
    var read = new Read(rows, atLeast, new CompletableFuture<>());
    List<Read> queue = waiting.get(parts);
    if (queue == null) {
      pin(parts, List.of(read));
    } else {
      queue.add(read);
    }
    return read.result;
  }

  private void pin(Set<Integer> parts, List<Read> reads) {
    if (reads.isEmpty()) {
      return;
    }
    waiting.put(parts, new ArrayList<>());
    var made = new CompletableFuture<Void>();
    Loop.Timer timer = env.loop().schedule(LONGEST_WAIT, () -> made.complete(null));
    made.thenRun(() -> {
      timer.cancel();
      pin(parts, Objects.requireNonNull(waiting.remove(parts)));
    });
    long atLeast = reads.stream().mapToLong(Read::atLeast).max().orElseThrow();
    PinnedState.use(
            env,
            servers,
            new PinnedState.Wish(live.getAsLong(), parts, atLeast, true, null, List.of()),
            pin -> {
              made.complete(null);
              return CompletableFuture.allOf(
                  reads.stream()
                      .map(read -> answer(read, pin))
                      .toArray(CompletableFuture<?>[]::new));
            })
        .whenComplete((_, failure) -> {
          made.complete(null);
          if (failure != null) {
            reads.forEach(read -> read.result.completeExceptionally(failure));
          }
        });
  }

  /** A read that fails, as for its size, fails no other. */
  private static CompletableFuture<?> answer(Read read, PinnedState pin) {
    return PinnedRows.read(pin, read.rows)
        .handle((rows, failure) ->
            failure == null
                ? read.result.complete(rows)
                : read.result.completeExceptionally(failure));
  }
}
