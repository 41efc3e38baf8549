package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log for a thread that may block, checking that each batch follows the last.
 */
public final class BlockingReader implements Iterator<Batch> {
  private final BatchLog log;
  private final LongFunction<CompletableFuture<List<Batch>>> elsewhere;
  private final long through;
  private final ArrayDeque<Batch> ready = new ArrayDeque<>();
  private long position;
  private @Nullable Batch last;

  /** {@code elsewhere} gives the batches after a position that the disk lacks. */
  public BlockingReader(
      BatchLog log,
      LongFunction<CompletableFuture<List<Batch>>> elsewhere,
      long after,
      long through) {
    this.log = log;
    this.elsewhere = elsewhere;
    this.position = after;
    this.through = through;
  }

  @Override
  public boolean hasNext() {
    return position < through;
  }

  @Override
  public Batch next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    if (ready.isEmpty()) {
      ready.addAll(read());
    }
    Batch batch = ready.remove();
    if (last != null && !Batches.follows(batch, last)) {
      throw new UncheckedIOException(
          new IOException("the log's chain breaks at position " + position));
    }
    last = batch;
    position = batch.through();
    return batch;
  }

  private List<Batch> read() {
    String local = "it is not on this disk";
    try {
      List<Batch> batches = log.readBlocking(position, through);
      if (!batches.isEmpty()) {
        return batches;
      }
    } catch (IOException e) {
      local = String.valueOf(e.getMessage());
    }
    try {
      return elsewhere.apply(position).join();
    } catch (CompletionException e) {
      String message =
          "cannot read the log after position %d: %s, and %s"
              .formatted(position, local, Failures.describe(e));
      throw new UncheckedIOException(message, new IOException(e));
    }
  }
}
