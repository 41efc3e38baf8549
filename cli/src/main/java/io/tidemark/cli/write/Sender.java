package io.tidemark.cli.write;

import io.tidemark.cli.Failure;
import io.tidemark.cli.Replies;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Sends lines as writes, each only after the one before is saved. So whatever goes wrong, what is
 * saved is the start of the input, and the error says where it ends.
 */
final class Sender {
  private final Writer writer;
  private final long writeBytes;
  private final List<Change> changes = new ArrayList<>();
  private final List<Long> lines = new ArrayList<>();
  private long bytes;
  private long count;
  private long savedThroughLine;
  private @Nullable Saved range;

  Sender(Writer writer, long writeBytes) {
    this.writer = writer;
    this.writeBytes = writeBytes;
  }

  void add(long line, Change change) {
    if (bytes + change.size() > writeBytes) {
      flush();
    }
    changes.add(change);
    lines.add(line);
    bytes += change.size();
  }

  void flush() {
    if (changes.isEmpty()) {
      return;
    }
    try {
      Saved saved = writer.write(changes).join();
      range = new Saved(range == null ? saved.first() : range.first(), saved.last());
    } catch (CompletionException e) {
      throw new Failure(explain(Failures.cause(e)), e);
    }
    count += changes.size();
    savedThroughLine = lines.getLast();
    changes.clear();
    lines.clear();
    bytes = 0;
  }

  private String explain(Throwable failure) {
    if (!(failure instanceof RefusedException refusal)) {
      return "lines %d to %d: %s%s"
          .formatted(
              lines.getFirst(),
              lines.getLast(),
              failure.getMessage(),
              count == 0 ? "" : "; " + saved());
    }
    String problem = String.valueOf(refusal.getMessage());
    if (problem.startsWith("changes[")) {
      int change = Replies.tree(refusal.body()).path("change").asInt();
      problem =
          "line "
              + lines.get(change)
              + problem.substring(problem.indexOf(':'), problem.lastIndexOf(';'));
    }
    return problem + "; " + saved();
  }

  /** What has been saved so far, in words. */
  String saved() {
    return count == 0
        ? "nothing was saved"
        : "only the lines up to " + savedThroughLine + " were saved";
  }

  long count() {
    return count;
  }

  /** From the first position to the last. Other writers' changes may lie between. */
  @Nullable Saved range() {
    return range;
  }
}
