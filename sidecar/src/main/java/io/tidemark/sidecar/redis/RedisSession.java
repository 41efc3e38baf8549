package io.tidemark.sidecar.redis;

import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.ViewExpiredException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection's place in a transaction, and the replies that its failures get. */
final class RedisSession {
  private record Queued(RedisCommand command, List<byte[]> words) {}

  /** What the words of a queued command cost beside their bytes. */
  private static final int WORD_OVERHEAD_BYTES = 32;

  private final ReplyBuffer out;
  private final Answers answers;
  private @Nullable List<Queued> transaction;
  private long queuedBytes;
  private boolean spoiled;

  RedisSession(TableChoice choice, ReplyBuffer out) {
    this.out = out;
    this.answers = new Answers(choice, out);
  }

  /** Replies to a command, and tells whether the connection stays open. */
  boolean handle(List<byte[]> words) {
    int start = out.size();
    Answers.Settings before = answers.settings();
    try {
      RedisCommand command = RedisCommand.of(words);
      dispatch(command, words);
      return command != RedisCommand.QUIT;
    } catch (Refusal e) {
      refuse(start, before, "", e);
    } catch (NotHeldException e) {
      refuse(start, before, "NOTHELD ", e);
    } catch (NotReadyException e) {
      refuse(start, before, "LOADING ", e);
    } catch (DivergedException | ViewExpiredException e) {
      refuse(start, before, "TRYAGAIN ", e);
    } finally {
      answers.release();
    }
    return true;
  }

  /** The memory that an open transaction takes. */
  long heldBytes() {
    return transaction == null ? 0 : Math.min(queuedBytes, Requests.MAX_BYTES);
  }

  /**
   * Brings the rows of a pipeline's commands into the cache. Each is still answered from its own
   * view.
   */
  void readAhead(List<List<byte[]>> commands) {
    if (commands.size() < 2) {
      return;
    }
    try {
      answers.readAhead(
          commands.stream().filter(words -> words.size() > 1).map(words -> words.get(1)).toList());
    } catch (Refusal
        | NotHeldException
        | NotReadyException
        | DivergedException
        | ViewExpiredException e) {
      // The command that it concerns will say so.
    } finally {
      answers.release();
    }
  }

  private void refuse(int start, Answers.Settings before, String code, RuntimeException reason) {
    spoiled = true;
    answers.restore(before);
    out.truncate(start);
    out.error(code + reason.getMessage());
  }

  private void dispatch(RedisCommand command, List<byte[]> words) {
    List<Queued> queued = transaction;
    if (queued == null && command == RedisCommand.MULTI) {
      transaction = new ArrayList<>();
      queuedBytes = 0;
      spoiled = false;
      out.status("OK");
    } else if (queued == null || command == RedisCommand.MULTI || command == RedisCommand.QUIT) {
      answers.answer(command, words);
    } else if (command == RedisCommand.DISCARD) {
      transaction = null;
      out.status("OK");
    } else if (command == RedisCommand.EXEC) {
      transaction = null;
      execute(queued);
    } else {
      words.forEach(word -> queuedBytes += word.length + WORD_OVERHEAD_BYTES);
      if (queuedBytes > Requests.MAX_BYTES) {
        throw new Refusal("ERR the transaction is too large");
      }
      queued.add(new Queued(command, words));
      out.status("QUEUED");
    }
  }

  private void execute(List<Queued> queued) {
    if (spoiled) {
      throw new Refusal("EXECABORT Transaction discarded because of previous errors.");
    }
    out.array(queued.size());
    queued.forEach(next -> answers.answer(next.command(), next.words()));
  }
}
