package io.tidemark.client;

import io.tidemark.api.write.Erased;
import io.tidemark.api.write.WriteSize;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.Pipeline;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import io.tidemark.core.TableName;
import io.tidemark.net.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves changes. It batches and pipelines them, finds the leader, and retries without ever saving a
 * write twice.
 *
 * {@snippet :
 * try (var writer = Writer.connect(origins)) {
 *   long position = writer.write(Change.setTags(userId, tags)).join().last();
 * }
 * }
 *
 * <p>Any number of threads may share one writer. Writes that succeed are saved in the order of
 * their calls. Every future completes on a virtual thread, in one of three ways:
 *
 * <ul>
 *   <li>{@link Saved}: the write is synced on a majority of origins.
 *   <li>{@link RefusedException}: nothing of this write was saved. Other writes are not affected.
 *   <li>{@link UnavailableException}: no origin answered within the timeout, or certificates are
 *       trusted with none, or this process ran out of memory on the way. The write may be saved or
 *       not, even later, but never in part, twice, or after a later write of this writer.
 * </ul>
 *
 * <p>A writer stays with the log that it first wrote to, and leaves it only for one that was
 * restored from it. If the origins have lost writes that they had confirmed, it logs that, and
 * refuses one later write with the code {@code writes_lost}, or else {@link #close} throws. If they
 * can no longer tell, the code is {@code writes_unverified}.
 *
 * <p>A write that nobody waits for is not lost in silence. If it fails, that is logged, and {@link
 * #close} throws. If the JVM ends with the writer open, it first waits for the writes made so far,
 * and prints what {@code close} would throw. A shutdown hook that writes must close the writer.
 */
public final class Writer implements AutoCloseable {
  private final Origins origins;
  private final Pipeline pipeline;
  private final Thread atExit;

  private Writer(Builder builder) {
    origins =
        new Origins(builder.origins, builder.credentials)
            .table(builder.table)
            .onlyLog(builder.logId);
    pipeline =
        new Pipeline(
            WriteSender.loyal(origins, builder.loading),
            builder.queueBytes,
            builder.timeout,
            builder.erased);
    // It leaves the writer open, since the program's own hooks run beside it and may still write.
    atExit = Thread.ofPlatform().name("tidemark-writer-exit").unstarted(pipeline::flush);
    unlessExiting(() -> Runtime.getRuntime().addShutdownHook(atExit));
  }

  private static void unlessExiting(Runnable changeOfHooks) {
    try {
      changeOfHooks.run();
    } catch (IllegalStateException exiting) {
      // The hooks have started, and can no longer be changed.
    }
  }

  /** A writer with the defaults, for the origins' URLs. It connects at the first write. */
  public static Writer connect(List<String> origins) {
    return builder().origins(origins).connect();
  }

  /** As {@link #connect(List)}. One argument may hold several URLs with commas between. */
  public static Writer connect(String... origins) {
    return connect(List.of(origins));
  }

  public static Builder builder() {
    return new Builder();
  }

  /** As {@link #write(List)}. */
  public CompletableFuture<Saved> write(Change... changes) {
    return write(List.of(changes));
  }

  /**
   * Saves the changes all or nothing. Returns at once unless the queue is full; then it waits for
   * room, and past the timeout the write is refused. Cancelling the future does not withdraw it.
   *
   * @throws IllegalArgumentException past 100,000 changes or 16 MiB
   * @throws IllegalStateException if the writer is closed
   */
  public CompletableFuture<Saved> write(List<Change> changes) {
    List<Change> own = List.copyOf(changes);
    var size = new WriteSize();
    for (Change change : own) {
      if (!size.add(change)) {
        throw new IllegalArgumentException(WriteSize.TOO_LARGE);
      }
    }
    return pipeline.submit(own, size.bytes());
  }

  /**
   * Waits until every write so far has its answer, which takes about the timeout at worst. An
   * interrupt does not cut that short, and stays set.
   *
   * @throws UnavailableException if any write has failed whose future was neither waited for, nor
   *     asked for its outcome, nor given a stage that takes failures. The writer is closed all the
   *     same
   */
  @Override
  public void close() {
    try (origins) {
      pipeline.close();
    } finally {
      unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(atExit));
    }
  }

  /** Sets up a {@link Writer}. */
  public static final class Builder {
    private List<String> origins = List.of();
    private @Nullable Credentials credentials;
    private TableName table = TableName.DEFAULT;
    private @Nullable UUID logId;
    private Duration timeout = WriteSender.DEFAULT_TIMEOUT;
    private Duration loading = WriteSender.DEFAULT_LOADING;
    private long queueBytes = 16 << 20;
    private Erased erased = Erased.ASK;

    private Builder() {}

    /** The origins' HTTP addresses. Give all three, so that the writer can leave a dead one. */
    public Builder origins(List<String> urls) {
      origins = List.copyOf(urls);
      return this;
    }

    /**
     * The table to write to, in place of {@code default}. Each table needs a writer of its own,
     * with its own queue and connection, so that one table's large writes hold up no other's.
     */
    public Builder table(String name) {
      table = new TableName(name);
      return this;
    }

    /**
     * A folder with {@code ca.crt}, {@code tls.crt} and {@code tls.key}, for a cluster that uses
     * TLS.
     *
     * @throws UncheckedIOException if they cannot be read
     */
    public Builder credentials(Path folder) {
      try {
        credentials = Credentials.load(folder);
        return this;
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }

    /**
     * Writes only to origins that hold this log, as {@code tidemark status} names it. By default it
     * is the one that the addresses name at the first write. A restore makes a new id.
     */
    public Builder logId(UUID id) {
      logId = id;
      return this;
    }

    /**
     * How long a write is retried in all. The default is 30 seconds, besides up to 10 minutes in
     * which the origins say that they are loading their tables, or a large write crosses a slow
     * link.
     */
    public Builder timeout(Duration limit) {
      if (!limit.isPositive() || limit.toDays() > 365) {
        throw new IllegalArgumentException("the timeout must be positive, and at most a year");
      }
      timeout = limit;
      loading = Duration.ZERO;
      return this;
    }

    /** How many bytes of writes may await their answer. The default is 16 MiB. */
    public Builder queueBytes(long bytes) {
      if (bytes <= 0) {
        throw new IllegalArgumentException("the queue must have room");
      }
      queueBytes = bytes;
      return this;
    }

    /**
     * What a restored cluster does with a change to a key that was erased after its backup. It
     * cannot tell a new change from a lost one that is sent again, so by default it refuses the
     * write, with the code {@code key_erased}. Choose {@link Erased#SAVE} for a writer that sends
     * only new changes.
     */
    public Builder erased(Erased choice) {
      erased = choice;
      return this;
    }

    /**
     * Makes the writer, which connects at the first write.
     *
     * @throws IllegalArgumentException without an origin's URL, or with a malformed one
     */
    public Writer connect() {
      return new Writer(this);
    }
  }
}
