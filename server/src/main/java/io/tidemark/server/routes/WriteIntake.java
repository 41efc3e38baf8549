package io.tidemark.server.routes;

import io.tidemark.api.write.WriteSize;
import io.tidemark.core.Limits;
import io.tidemark.core.Write;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Takes writes in. Each counts against its port's memory as it is once parsed, which can be 50
 * times its body. Safe on any thread.
 */
public final class WriteIntake {
  /** No change is shorter in JSON than a delete of the empty key. */
  private static final int LEAST_JSON_BYTES = "{'op':'delete','key':''}".length();

  private static final int LEAST_BINARY_BYTES = 3;

  /** What the objects of a parsed change or part take, besides its bytes. */
  private static final long ITEM_BYTES = 160;

  /** Such a body never comes on a connection's loop, so it may wait for its turn. */
  private static final int LARGE_BYTES = 1 << 20;

  /** The rest lasts this many times as long as the refused write took to parse. */
  private static final int REST_FACTOR = 8;

  /** What callers are told to wait. */
  private static final long MOST_REST_NANOS = 1_000_000_000;

  private final Function<Proposal.Save, CompletableFuture<Outcome>> saver;
  private final LongSupplier clock;
  private final Semaphore parsing = new Semaphore(1, true);
  private volatile long restUntilNanos;

  public WriteIntake(Function<Proposal.Save, CompletableFuture<Outcome>> saver) {
    this(saver, System::nanoTime);
  }

  WriteIntake(Function<Proposal.Save, CompletableFuture<Outcome>> saver, LongSupplier clock) {
    this.saver = saver;
    this.clock = clock;
    restUntilNanos = clock.getAsLong();
  }

  /**
   * Holds the most that parsing can take before it begins, and then only what it did take.
   *
   * @param hold takes more of the port's memory or gives some back, and throws if there is no room
   */
  CompletableFuture<Outcome> submit(
      byte[] body, boolean json, LongConsumer hold, Function<byte[], Proposal.Save> parser) {
    long most = mostBytes(body, json);
    hold.accept(most);
    Function<byte[], CompletableFuture<Outcome>> take =
        parser.andThen(save -> {
          int items = Write.count(save.parts()) + save.parts().size();
          hold.accept(Math.min(0, save.weight() + ITEM_BYTES * items - most));
          return saver.apply(save);
        });
    return body.length < LARGE_BYTES ? take.apply(body) : inTurn(body, take);
  }

  /**
   * Large writes that are parsed only to be refused would take the cores from those that could be
   * saved. So they are parsed one at a time, and after a refusal not at all for a while.
   */
  private CompletableFuture<Outcome> inTurn(
      byte[] body, Function<byte[], CompletableFuture<Outcome>> take) {
    parsing.acquireUninterruptibly();
    try {
      long began = clock.getAsLong();
      if (began - restUntilNanos < 0) {
        return CompletableFuture.completedFuture(Router.BUSY);
      }
      CompletableFuture<Outcome> outcome = take.apply(body);
      long restNanos = Math.min(REST_FACTOR * (clock.getAsLong() - began), MOST_REST_NANOS);
      return outcome.whenComplete((ended, _) -> {
        if (Router.BUSY.equals(ended) || Router.UNKNOWN.equals(ended)) {
          restUntilNanos = clock.getAsLong() + restNanos;
        }
      });
    } finally {
      parsing.release();
    }
  }

  /** The most that parsing this body can take. */
  static long mostBytes(byte[] body, boolean json) {
    long items =
        json
            ? Math.min(body.length / LEAST_JSON_BYTES, Limits.WRITE_CHANGES)
            : Math.min(body.length / LEAST_BINARY_BYTES, WriteSize.MOST_ITEMS);
    // The changes' bytes are there twice while their fingerprint is taken.
    return 2L * Math.min(body.length, Limits.BATCH_BYTES) + items * ITEM_BYTES;
  }
}
