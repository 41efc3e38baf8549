package io.tidemark.server.routes;

import io.tidemark.api.write.WriteSize;
import io.tidemark.core.Limits;
import io.tidemark.core.Write;
import io.tidemark.origin.consensus.peers.Router;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Takes writes in. Each counts against its port's memory as it is once parsed, which can be 50
 * times its body. Safe on any thread.
 */
public final class WriteIntake {
  /** No change is shorter in JSON than a delete of the empty key. */
  private static final int MIN_JSON_BYTES = "{'op':'delete','key':''}".length();

  private static final int MIN_BINARY_BYTES = 3;

  /** What the objects of a parsed change or part take, besides its bytes. */
  private static final long ITEM_BYTES = 160;

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** The rest lasts this many times as long as the refused write took to parse. */
  private static final int REST_FACTOR = 8;

  /** What callers are told to wait. */
  private static final long MAX_REST_NANOS = 1_000_000_000;

  private final Function<Proposal.Save, CompletableFuture<Outcome>> saver;
  private final LongSupplier clock;
  private final LargeWrites large;

  public WriteIntake(Function<Proposal.Save, CompletableFuture<Outcome>> saver) {
    this(saver, System::nanoTime, PATIENCE);
  }

  WriteIntake(
      Function<Proposal.Save, CompletableFuture<Outcome>> saver,
      LongSupplier clock,
      Duration patience) {
    this.saver = saver;
    this.clock = clock;
    this.large = new LargeWrites(clock, patience);
  }

  /**
   * Is told one body's size as it arrives, and throws if the line is full when that first shows it
   * to be large, so that it need not be kept. It judges only once: a slow body would otherwise need
   * the line to have room at every moment of its upload.
   */
  LongConsumer roomCheck() {
    var judged = new AtomicBoolean();
    return bodyBytes -> {
      if (bodyBytes >= LargeWrites.LARGE_BYTES && !judged.getAndSet(true) && large.isFull()) {
        throw WriteRoutes.error(Router.BUSY);
      }
    };
  }

  /**
   * Holds the most that parsing can take before it begins, and then only what it did take.
   *
   * @param hold takes more of the port's memory or gives some back, and throws if there is no room
   */
  CompletableFuture<Outcome> submit(
      byte[] body, boolean json, LongConsumer hold, Function<byte[], Proposal.Save> parser) {
    Supplier<Proposal.Save> parse =
        () -> {
          long most = mostBytes(body, json);
          hold.accept(most);
          Proposal.Save save = parser.apply(body);
          hold.accept(Math.min(0, parsedBytes(save) - most));
          return save;
        };
    return body.length < LargeWrites.LARGE_BYTES
        ? saver.apply(parse.get())
        : inTurn(body.length, parse);
  }

  /**
   * Large writes that are parsed only to be refused would take the cores from those that could be
   * saved. So after a refusal none is parsed for a while.
   */
  private CompletableFuture<Outcome> inTurn(int bodyBytes, Supplier<Proposal.Save> parse) {
    if (!large.awaitTurn(bodyBytes)) {
      return CompletableFuture.completedFuture(Router.BUSY);
    }
    try {
      long began = clock.getAsLong();
      Proposal.Save save = parse.get();
      long bytes = parsedBytes(save);
      CompletableFuture<Outcome> outcome = saver.apply(save);
      long restNanos = Math.min(REST_FACTOR * (clock.getAsLong() - began), MAX_REST_NANOS);
      large.addUnderWay(bytes);
      return outcome.whenComplete((ended, _) -> {
        if (Router.BUSY.equals(ended) || Router.UNKNOWN.equals(ended)) {
          large.rest(restNanos);
        }
        large.addUnderWay(-bytes);
      });
    } finally {
      large.endTurn();
    }
  }

  private static long parsedBytes(Proposal.Save save) {
    return save.weight() + ITEM_BYTES * (Write.count(save.parts()) + save.parts().size());
  }

  /** The most that parsing this body can take. */
  static long mostBytes(byte[] body, boolean json) {
    long items =
        json
            ? Math.min(body.length / MIN_JSON_BYTES, Limits.WRITE_CHANGES)
            : Math.min(body.length / MIN_BINARY_BYTES, WriteSize.MAX_ITEMS);
    // The changes' bytes are there twice while their fingerprint is taken.
    return 2L * Math.min(body.length, Limits.BATCH_BYTES) + items * ITEM_BYTES;
  }
}
