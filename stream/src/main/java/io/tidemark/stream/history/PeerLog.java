package io.tidemark.stream.history;

import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.stream.log.Fragment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches stretches of the log from other subscribers, one at a time. Those are not trusted, so it
 * stores nothing, and bounds the time and memory that one can cost.
 */
public final class PeerLog {
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration RETRY = Duration.ofMillis(50);
  private static final long STALL_NANOS = Duration.ofMillis(750).toNanos();

  /** Beyond that, a peer that trickles is given the time for its bytes at 8 Mbit/s. */
  private static final long NANOS_A_BYTE = 1000;

  /** The peer answers, and has none of the log that it was asked for. */
  public static final class NotHeldException extends IOException {
    private static final long serialVersionUID = 1;

    NotHeldException(long after) {
      super("it lacks the log after position " + after);
    }
  }

  private final Env env;
  private final Connections connections;
  private final Unfinished unfinished;

  public PeerLog(Env env, Selection selection) {
    this.env = env;
    this.connections = new Connections(env, Role.SUBSCRIBER, selection);
    this.unfinished = new Unfinished(env, selection, () -> true);
  }

  /**
   * What the peer says are the batches between two positions. It may not have them all yet.
   *
   * @param rawBytes their true length when unpacked
   * @param failures how many peers have just failed. All may be late, so each doubles the patience
   */
  public CompletableFuture<List<Batch>> fetch(
      Node peer, UUID logId, long after, long through, long rawBytes, int failures) {
    var fetch =
        new Fetch(peer, logId, after, through, rawBytes, STALL_NANOS << Math.min(failures, 2));
    fetch.ask();
    fetch.watch();
    return fetch.result;
  }

  private final class Fetch {
    final CompletableFuture<List<Batch>> result = new CompletableFuture<>();
    final List<Batch> batches = new ArrayList<>();
    final Node peer;
    final UUID logId;
    final long through;
    final long stallNanos;
    final long deadlineNanos;
    long position;
    long bytesLeft;
    boolean refused;
    long movedNanos = env.clock().nanos();

    Fetch(Node peer, UUID logId, long after, long through, long rawBytes, long stallNanos) {
      this.stallNanos = stallNanos;
      this.peer = peer;
      this.logId = logId;
      this.position = after;
      this.through = through;
      this.bytesLeft = rawBytes;
      this.deadlineNanos = movedNanos + stallNanos + rawBytes * NANOS_A_BYTE;
    }

    void ask() {
      if (!result.isDone()) {
        var question =
            new HistoryRequest.Log(position, through, false, unfinished.filled(position), false);
        connections.ask(peer, logId, question, this::onAnswer);
      }
    }

    void watch() {
      long now = env.clock().nanos();
      if (now - movedNanos > stallNanos || now > deadlineNanos) {
        fail(
            refused && batches.isEmpty()
                ? new NotHeldException(position)
                : new IOException("it is too slow"));
      } else if (!result.isDone()) {
        env.loop().schedule(LOOK_EVERY, () -> env.loop().afterInput(this::watch));
      }
    }

    void onAnswer(HistoryResponse.Answer answer) {
      if (result.isDone()) {
        return;
      }
      try {
        switch (answer) {
          case HistoryResponse.Log log -> take(log.batches());
          case HistoryResponse.Fragmented(Fragment fragment) -> {
            Batch whole = unfinished.add(fragment);
            take(whole == null ? List.of() : List.of(whole));
          }
          default -> {
            if (connections.isOpen(peer)) {
              refused = answer instanceof HistoryResponse.Unavailable;
              env.loop().schedule(RETRY, this::ask);
            } else {
              fail("its connection failed");
            }
          }
        }
      } catch (MalformedException e) {
        fail(String.valueOf(e.getMessage()));
      }
    }

    void take(List<Batch> more) {
      movedNanos = env.clock().nanos();
      for (Batch batch : more) {
        batches.add(batch);
        position = batch.through();
        bytesLeft -= Math.max(1, batch.rawLength());
      }
      if (bytesLeft < 0 || position > through) {
        fail("it sent more than there is");
      } else if (position == through) {
        result.complete(batches);
      } else {
        ask();
      }
    }

    void fail(String reason) {
      fail(new IOException(reason));
    }

    void fail(IOException failure) {
      if (!result.isDone()) {
        unfinished.clear();
        result.completeExceptionally(failure);
      }
    }
  }
}
