package io.tidemark.client;

import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.core.Shards;
import io.tidemark.core.TableName;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.Row;
import io.tidemark.store.Scan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;

/**
 * A copy of one or more tables in this process's memory, kept current by background threads.
 *
 * {@snippet :
 * try (var table = Subscriber.builder().origins(origins).directory(dir).zone("east-1a").start()) {
 *   table.awaitReady(Duration.ofMinutes(10));
 *   try (View view = table.view()) {
 *     Row row = view.get(userId);
 *   }
 * }
 * }
 *
 * <p>It holds the table {@code default} unless it is given {@linkplain SubscriberBuilder#tables
 * others}, which {@link #table} reaches. Its own readiness covers them all. Its own views, scans
 * and positions are those of {@code default}, and throw {@link NotHeldException} if it lacks that.
 *
 * <p>Every method is safe on any thread. Keep one subscriber for the life of the process: it moves
 * from version to version by itself. It never exits or stalls its host. When it is cut off it goes
 * on serving its last state, and {@link View#staleness()} says how old that is.
 */
public sealed interface Subscriber extends AutoCloseable permits TableSubscriber, TableSet {
  static SubscriberBuilder builder() {
    return new SubscriberBuilder();
  }

  /**
   * Reads in place the tables that an agent on this machine {@linkplain SubscriberBuilder#share
   * shares} in a folder, with no thread, socket or copy. Each table is ready once the agent has
   * served it, and stays so while the agent is down or is replaced. It cannot be watched.
   *
   * <p>The agent cannot see its views. So one expires when the agent's view lifetime has passed, or
   * a second while memory is short, even if no row has changed.
   *
   * @throws java.io.UncheckedIOException if the folder has a table that cannot be read
   */
  static Subscriber attach(Path folder) {
    return new AttachedSubscriber(
        new SharedFolder(folder.toAbsolutePath()), TableName.DEFAULT, null);
  }

  /** The names of its tables, in the order in which they were given. */
  List<String> tables();

  /**
   * One of its tables, as a subscriber of that alone. Keep it or look it up for each read. It lives
   * as long as this one, and closing it does nothing.
   *
   * @throws NotHeldException if it is not among {@link #tables}
   */
  Subscriber table(String name);

  /**
   * Pins the current state, for any number of reads on one thread. Takes no lock, and allocates two
   * small objects: keep the view and {@link View#reopen} it to allocate nothing.
   *
   * @throws io.tidemark.store.NotReadyException before it is {@linkplain #isReady ready}, while it
   *     is drained, and after it is closed
   * @throws NotHeldException while the table is {@linkplain #isDropped dropped}
   */
  View view();

  /**
   * Whether it serves. It becomes ready when it has a whole version and has caught up, or has one
   * and could reach no fresh source for 30 seconds, or only origins with another log. It then stays
   * ready, however stale.
   *
   * <p>A host with no memory for two versions is the exception. It is drained for a rewrite: this
   * turns false, views go on working for the {@linkplain SubscriberBuilder#drainNotice notice}, and
   * then throw until the new version is loaded. Have the load balancer's check ask here.
   */
  boolean isReady();

  /**
   * Whether an operator has dropped the table, or all of its tables. The rows are then gone from
   * this host, which stays ready by its other tables. If the name is used again, it loads that
   * table, and this holds until it is ready.
   */
  boolean isDropped();

  /**
   * Waits until it is ready.
   *
   * @throws TimeoutException saying what it is still waiting for
   * @throws IllegalStateException if it is closed first
   */
  void awaitReady(Duration timeout) throws InterruptedException, TimeoutException;

  /**
   * Waits until it is ready and views show the change at this position, such as one that a {@link
   * Writer} has just saved.
   *
   * @throws TimeoutException saying how far it has come
   * @throws IllegalStateException if it is closed first
   */
  void awaitPosition(long position, Duration timeout) throws InterruptedException, TimeoutException;

  /**
   * Captures the current state, to go through every row that it holds at leisure. Unlike a view it
   * has no lifetime, and holds only the rows that it has yet to pass. It expires only if changes
   * need that memory under the cap. It waits a moment for the table's writer, and must be closed.
   *
   * <p>An attached reader's scan is held by the agent, and expires if that stops.
   *
   * @throws io.tidemark.store.NotReadyException as {@link #view} does, and if it is attached while
   *     no agent is ready
   * @throws io.tidemark.store.DivergedException while any part of the table awaits repair
   */
  Scan scan();

  /**
   * Visits each key and its row, which is valid during the call. Each shard is read in a view of
   * its own, so no key comes twice, but the rows are not of one state. Throws as views do.
   */
  default void forEachRow(BiConsumer<byte[], Row> visitor) {
    try (View view = view()) {
      for (int shard = 0; shard < Shards.COUNT; shard++) {
        view.reopen().forEachRow(shard, visitor);
      }
    }
  }

  /**
   * As {@link #scan}, with where the sources and named writers stand in that state.
   *
   * @throws NotHeldException if it holds only a slice of the table
   * @throws UnsupportedOperationException if it is attached
   */
  Capture capture();

  /**
   * Watches the rows whose keys start with this text: all of one state, and then each that changes.
   * It may be called before the table is ready. On a slice it covers the rows that are held.
   *
   * @throws UnsupportedOperationException if it is {@linkplain #attach attached}: ask the agent
   */
  default Watch watch(String keyPrefix) {
    return watch(WatchOptions.prefix(keyPrefix));
  }

  /** As {@link #watch(String)}, with more choices. */
  Watch watch(WatchOptions options);

  /** That of {@code default}, or of its only table. */
  Status status();

  /** Counts this process's lookups in the table, for the same table as {@link #status}. */
  Reads reads();

  /** Leaves the fleet and frees its tables' memory. Open views expire. */
  @Override
  void close();
}
