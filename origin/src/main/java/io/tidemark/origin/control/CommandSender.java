package io.tidemark.origin.control;

import io.tidemark.origin.control.ControlState.Answer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends commands through Raft from any member. Safe on any thread. */
public final class CommandSender {
  private final Function<byte[], CompletableFuture<byte[]>> raft;
  private final Executor executor;
  private @Nullable CompletableFuture<Long> nextBarrier;
  private boolean barrierInFlight;

  /** {@code raft} answers or fails within seconds. Futures complete on the executor. */
  public CommandSender(Function<byte[], CompletableFuture<byte[]>> raft, Executor executor) {
    this.raft = raft;
    this.executor = executor;
  }

  /**
   * Completes, with the head at that moment, once this origin's state shows the command's effect.
   * Fails with a {@link NotAllowedException} if it is refused.
   */
  public CompletableFuture<Long> propose(Command command) {
    return raft.apply(command.toBytes())
        .thenApply(Answer::fromBytes)
        .thenApplyAsync(
            answer -> {
              if (!answer.refusal().isEmpty()) {
                throw new NotAllowedException(answer.refusal(), answer.message());
              }
              return answer.head();
            },
            executor);
  }

  /** Proposes each once the one before it has taken effect. */
  public CompletableFuture<?> proposeInOrder(List<Command> commands) {
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (Command command : commands) {
      done = done.thenCompose(_ -> propose(command));
    }
    return done;
  }

  /** A sender whose commands are refused once the ticket has ended; this one if there is none. */
  public CommandSender under(@Nullable String ticket) {
    return ticket == null
        ? this
        : new CommandSender(
            bytes -> raft.apply(new Command.Ticketed(ticket, Command.fromBytes(bytes)).toBytes()),
            executor);
  }

  /** See {@link Versions#sync}. Callers that come while a barrier is in flight share the next. */
  public synchronized CompletableFuture<Long> sync() {
    if (nextBarrier == null) {
      nextBarrier = new CompletableFuture<>();
    }
    CompletableFuture<Long> result = nextBarrier.copy();
    sendBarrier();
    return result;
  }

  private synchronized void sendBarrier() {
    CompletableFuture<Long> barrier = nextBarrier;
    if (barrier == null || barrierInFlight) {
      return;
    }
    nextBarrier = null;
    barrierInFlight = true;
    propose(new Command.Barrier())
        .whenCompleteAsync(
            (head, failure) -> {
              barrierDone();
              if (failure == null) {
                barrier.complete(head);
              } else {
                barrier.completeExceptionally(failure);
              }
            },
            executor);
  }

  private synchronized void barrierDone() {
    barrierInFlight = false;
    sendBarrier();
  }
}
