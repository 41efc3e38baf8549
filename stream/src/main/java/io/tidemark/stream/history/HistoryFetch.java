package io.tidemark.stream.history;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One question, put to a node's sources in turn until one answers. The best source is asked at
 * once, and again whenever another becomes the best, so a frozen parent holds a question up no
 * longer than it holds up the stream. A busy source is waited for rather than passed over, as
 * passing it would spread its load. An answer that keeps coming is waited for, however slowly.
 */
final class HistoryFetch {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final long ARRIVING_NANOS = Duration.ofMillis(400).toNanos();
  private static final long HEDGE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long DEADLINE_NANOS = Duration.ofSeconds(10).toNanos();

  /** An answer that gives what was asked for. */
  record Reply(Node from, HistoryResponse.Answer answer) {}

  /** Every source has a gap there, or there is no source. */
  static final class MissingEverywhere extends IOException {
    private static final long serialVersionUID = 1;

    /** Where the first source has the log again. */
    final long through;

    final int sources;

    MissingEverywhere(String message, long through, int sources) {
      super(message);
      this.through = through;
      this.sources = sources;
    }
  }

  private final Env env;
  private final Supplier<List<Node>> sources;
  private final BiConsumer<Node, Consumer<HistoryResponse.Answer>> ask;
  private final Connections connections;
  private final CompletableFuture<Reply> result = new CompletableFuture<>();
  private final Set<Node> asked = new HashSet<>();
  private final long startNanos;
  private long askedNanos;
  private int unanswered;
  private int missing;
  private long missingThrough = Long.MAX_VALUE;
  private String refusal = "no parent is connected";

  private HistoryFetch(
      Env env,
      Supplier<List<Node>> sources,
      BiConsumer<Node, Consumer<HistoryResponse.Answer>> ask,
      Connections connections) {
    this.env = env;
    this.connections = connections;
    this.sources = sources;
    this.ask = ask;
    this.startNanos = env.clock().nanos();
  }

  static CompletableFuture<Reply> run(
      Env env,
      Supplier<List<Node>> sources,
      BiConsumer<Node, Consumer<HistoryResponse.Answer>> ask,
      Connections connections) {
    var errand = new HistoryFetch(env, sources, ask, connections);
    errand.look();
    return errand.result;
  }

  private void look() {
    step();
    if (!result.isDone()) {
      env.loop().schedule(LOOK_EVERY, this::look);
    }
  }

  private void step() {
    if (result.isDone()) {
      return;
    }
    long now = env.clock().nanos();
    List<Node> nodes = sources.get();
    Node next = nodes.stream().filter(node -> !asked.contains(node)).findFirst().orElse(null);
    long movedNanos = Math.max(startNanos, connections.progressNanos());
    if (now - movedNanos > DEADLINE_NANOS) {
      result.completeExceptionally(new IOException("no source answered in time"));
    } else if (next == null && unanswered == 0) {
      result.completeExceptionally(
          missing == asked.size()
              ? new MissingEverywhere(refusal, missingThrough, missing)
              : new IOException(refusal));
    } else if (next != null
        && (unanswered == 0
            || (next.equals(nodes.getFirst()) && !isArriving(now))
            || isLate(now))) {
      asked.add(next);
      unanswered++;
      send(next);
    }
  }

  /** Whether the answer may be queued behind another on a slow link, as a second one would be. */
  private boolean isArriving(long now) {
    // A relay has many questions open, and progress on the others says nothing of this one.
    return connections.role() == Role.SUBSCRIBER
        && connections.progressNanos() > Math.max(askedNanos, now - ARRIVING_NANOS);
  }

  /** A second answer would share the link with one that is coming, so that gets longer. */
  private boolean isLate(long now) {
    boolean coming =
        asked.stream().anyMatch(node -> connections.heardNanos(node) > now - HEDGE_NANOS);
    return now - askedNanos > (coming ? DEADLINE_NANOS : HEDGE_NANOS);
  }

  private void send(Node node) {
    askedNanos = env.clock().nanos();
    ask.accept(node, answer -> onAnswer(node, answer));
  }

  private void onAnswer(Node node, HistoryResponse.Answer answer) {
    switch (answer) {
      case HistoryResponse.Busy busy ->
          env.loop()
              .schedule(
                  env.jitter(Duration.ofMillis(busy.retryMillis())),
                  () -> {
                    if (!result.isDone()) {
                      send(node);
                    }
                  });
      case HistoryResponse.Unavailable unavailable -> onRefusal(node, unavailable.reason());
      case HistoryResponse.Missing gap -> {
        missing++;
        missingThrough = Math.min(missingThrough, gap.through());
        onRefusal(node, "it lacks the log through position " + gap.through());
      }
      case HistoryResponse.Log _,
          HistoryResponse.Fragmented _,
          HistoryResponse.Sealed _,
          HistoryResponse.Digests _,
          HistoryResponse.Dropped _ ->
          result.complete(new Reply(node, answer));
    }
  }

  private void onRefusal(Node node, String reason) {
    unanswered--;
    refusal = node.name() + ": " + reason;
    step();
  }
}
