package io.tidemark.load;

import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends lines as writes, each only after the one before is saved. So whatever goes wrong, what is
 * saved is the start of the input, and the error says where it ends. The next write's lines are
 * gathered meanwhile.
 */
public final class Sender {
  /** Small enough that the fleet's other changes are not held up behind one write. */
  static final int PIECE_BYTES = 512 << 10;

  /** Makes one write, which ends with this line. What it returns saves it, on any thread. */
  public interface Sink {
    Supplier<Saved> prepare(List<Change> changes, long lastLine);
  }

  record Line(long number, Change change) {}

  private record Flight(List<Line> lines, CompletableFuture<Saved> saved) {}

  private final Sink sink;
  private final boolean oneWrite;
  private final String advice;
  private final List<Line> lines = new ArrayList<>();
  private long bytes;
  private long count;
  private long savedThroughLine;
  private @Nullable Saved range;
  private @Nullable Flight flight;

  /**
   * @param advice added to the message when the origins give no answer
   */
  public Sender(Sink sink, boolean oneWrite, String advice) {
    this.sink = sink;
    this.oneWrite = oneWrite;
    this.advice = advice;
  }

  /** Starts again, and passes over the lines up to this one, which are saved. */
  void skipThrough(long line) {
    savedThroughLine = line;
    lines.clear();
    bytes = 0;
  }

  public void add(long line, Change change) {
    if (line > savedThroughLine) {
      if (!oneWrite && bytes + change.size() > PIECE_BYTES) {
        send(Thread::startVirtualThread);
      }
      lines.add(new Line(line, change));
      bytes += change.size();
    }
  }

  /** Returns once every line so far is saved. */
  public void flush() {
    send(Runnable::run);
    land();
  }

  private void send(Executor thread) {
    land();
    if (!lines.isEmpty()) {
      Supplier<Saved> write =
          sink.prepare(lines.stream().map(Line::change).toList(), lines.getLast().number());
      flight = new Flight(List.copyOf(lines), CompletableFuture.supplyAsync(write, thread));
      lines.clear();
      bytes = 0;
    }
  }

  private void land() {
    Flight sent = flight;
    if (sent == null) {
      return;
    }
    flight = null;
    try {
      Saved saved = Failures.join(sent.saved);
      // Positions start again after a restore.
      long first = range == null ? saved.first() : Math.min(range.first(), saved.first());
      range = new Saved(first, saved.last());
    } catch (CompletionException | RefusedException | UnavailableException e) {
      throw new Failure(explain(sent.lines, Failures.cause(e)), e);
    }
    count += sent.lines.size();
    savedThroughLine = sent.lines.getLast().number();
  }

  private String explain(List<Line> lines, Throwable failure) {
    if (!(failure instanceof RefusedException refusal)) {
      return "lines %d to %d: %s%s%s"
          .formatted(
              lines.getFirst().number(),
              lines.getLast().number(),
              failure.getMessage(),
              savedThroughLine == 0 ? "" : "; " + saved(),
              advice);
    }
    String problem = String.valueOf(refusal.getMessage());
    if (problem.startsWith("changes[")) {
      int change = Replies.tree(refusal.body()).path("change").asInt();
      problem =
          "line "
              + lines.get(change).number()
              + problem.substring(problem.indexOf(':'), problem.lastIndexOf(';'));
    }
    String choice =
        refusal.code().equals("key_erased")
            ? ". Add --erased skip to leave out such lines, or --erased save if they are newer"
            : "";
    return problem + "; " + saved() + choice;
  }

  /** What has been saved so far, in words. */
  public String saved() {
    return savedThroughLine == 0
        ? "nothing was saved"
        : "only the lines up to " + savedThroughLine + " were saved";
  }

  /** How many changes this sender has saved itself. */
  public long count() {
    return count;
  }

  /** From the first position to the last. Other writers' changes may lie between. */
  public @Nullable Saved range() {
    return range;
  }
}
