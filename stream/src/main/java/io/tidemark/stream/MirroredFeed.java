package io.tidemark.stream;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Tick;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An origin's feed as seen from another loop, whose readers may then take as long as they like
 * without holding up the stream. Waking that loop costs more than a small batch does, so while
 * those keep coming it takes several at a time.
 */
public final class MirroredFeed implements Feed {
  private static final Duration REST = Duration.ofMillis(20);

  /** So many changes are worth a wake-up. */
  private static final int MANY_CHANGES = 200;

  private static final int WINDOW_BYTES = 1 << 20;

  /** The feed as it stood after one change. */
  private record News(
      long head,
      @Nullable Batch newest,
      @Nullable Catalog catalog,
      @Nullable Tick tick,
      List<StateDigest> digests) {}

  private final OriginFeed feed;
  private final Env source;
  private final Env env;
  private final Queue<News> unread = new ConcurrentLinkedQueue<>();

  /** Whether the readers' loop is going to look anyway. */
  private final AtomicBoolean lookDue = new AtomicBoolean();

  // On the feed's loop.
  private @Nullable Tick sentTick;
  private long sentHead;
  private Runnable stopCopying = () -> {};

  // On the readers' loop.
  private final Live live;
  private long head;
  private List<StateDigest> digests = List.of();

  /**
   * @param source the feed's
   * @param env the readers'
   */
  public MirroredFeed(OriginFeed feed, Env source, Env env) {
    this.feed = feed;
    this.source = source;
    this.env = env;
    live = new Live(feed.live().window().another(env.clock(), WINDOW_BYTES));
    source
        .loop()
        .execute(() -> {
          stopCopying = feed.listen(this::copy);
          copy();
        });
  }

  /** Stops following the feed. Safe on any thread. */
  public void close() {
    source.loop().execute(() -> stopCopying.run());
  }

  private void copy() {
    long newHead = feed.head();
    Tick tick = feed.tickAt(newHead);
    unread.add(
        new News(
            newHead, feed.live().window().newest(), feed.catalog(), tick, feed.agreedDigests()));
    // Whoever needs the table to be current commits a tick first.
    boolean urgent = !Objects.equals(tick, sentTick) || newHead - sentHead >= MANY_CHANGES;
    if (newHead == sentHead && !lookDue.get()) {
      // With no batch, there is no run of them to wait for.
      sentTick = tick;
      env.loop().execute(this::takeUnread);
      return;
    }
    boolean idle = lookDue.compareAndSet(false, true);
    if (idle || urgent) {
      sentTick = tick;
      sentHead = newHead;
      env.loop().execute(idle ? this::look : this::takeUnread);
    }
  }

  private void look() {
    if (unread.isEmpty()) {
      lookDue.set(false);
      if (unread.isEmpty() || !lookDue.compareAndSet(false, true)) {
        return;
      }
    }
    env.loop().schedule(REST, this::look);
    takeUnread();
  }

  private void takeUnread() {
    for (News news; (news = unread.poll()) != null; ) {
      head = news.head;
      digests = news.digests;
      if (news.newest != null && news.newest.through() != live.head()) {
        keep(news.newest);
      }
      if (news.catalog != null) {
        live.catalog(news.catalog);
      }
      if (news.tick != null) {
        live.tick(news.tick);
      }
    }
    live.changed();
  }

  private void keep(Batch batch) {
    if (batch.after() != live.head()) {
      live.window().jump(batch.after(), batch.chainBefore());
    }
    live.window().append(batch);
  }

  private <T> CompletableFuture<T> ask(Supplier<CompletableFuture<T>> question) {
    return LocalFeed.onLoop(source, question).whenCompleteAsync((_, _) -> {}, env.loop());
  }

  @Override
  public @Nullable Catalog catalog() {
    return live.catalog();
  }

  @Override
  public long head() {
    return head;
  }

  @Override
  public CompletableFuture<List<Batch>> read(long after) {
    List<Batch> kept = live.window().read(after, head, Batches.READ_BYTES);
    return !kept.isEmpty() && kept.getFirst().after() == after
        ? CompletableFuture.completedFuture(kept)
        : ask(() -> feed.read(after));
  }

  @Override
  public @Nullable Tick tickAt(long position) {
    return live.tickAt(position);
  }

  @Override
  public List<StateDigest> agreedDigests() {
    return digests;
  }

  @Override
  public CompletableFuture<ShardDigests> shardDigests(long version) {
    return ask(() -> feed.shardDigests(version));
  }

  @Override
  public String upstream() {
    return feed.upstream();
  }

  @Override
  public Runnable listen(Runnable listener) {
    return live.listen(listener);
  }
}
