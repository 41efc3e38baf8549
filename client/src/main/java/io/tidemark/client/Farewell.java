package io.tidemark.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.bulk.Bulk;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Follower;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leaves the fleet's count for a subscriber that has no life with a parent to say it through. */
final class Farewell {
  private static final Logger log = LoggerFactory.getLogger(Farewell.class);
  private static final long LOOK_MILLIS = 10;

  /** What to tell a table's origins, with the node and the settings of {@code speaker}. */
  private record Words(TableName table, Directory directory, Health health, Supervisor speaker) {}

  private Farewell() {}

  static void say(FleetSubscriber.Options options, List<Supervisor> tables) {
    try {
      var words = new ArrayList<Words>();
      for (Supervisor table : tables) {
        Health health = table.status().health().with(table.leftBehind());
        words.add(new Words(table.options().name(), table.directory(), health, table));
      }
      deliver(options, words);
    } catch (RuntimeException | OutOfMemoryError e) {
      warn(e);
    }
  }

  /** For tables whose files an earlier process left to its readers, and this one has deleted. */
  static void sayOfDeleted(
      FleetSubscriber.Options options, Supervisor speaker, List<TableName> tables) {
    var words = new ArrayList<Words>();
    for (TableName table : tables) {
      var directory =
          new HttpDirectory(
              options.origins().given(), options.relays(), options.credentials(), table);
      words.add(new Words(table, directory, Incarnation.WITHOUT_TABLE, speaker));
    }
    deliver(options, words);
  }

  /** Joins each tree with no table, port or disk. Gives up after {@link Supervisor#LEAVE_TIME}. */
  private static void deliver(FleetSubscriber.Options options, List<Words> tables) {
    if (tables.isEmpty()) {
      return;
    }
    long deadline = System.nanoTime() + Supervisor.LEAVE_TIME.toNanos();
    var failed = new CompletableFuture<Throwable>();
    var disk = new WithheldDisk(new FileDisk(options.directory()), () -> false);
    try (var transport = new Transport(null, options.credentials(), failed::complete)) {
      var joining = new ArrayList<Follower>();
      tables.forEach(table -> joining.add(join(transport, disk, table)));
      var leaving = new ArrayList<CompletableFuture<Void>>();
      while (!joining.isEmpty() && !failed.isDone() && System.nanoTime() - deadline < 0) {
        Thread.sleep(LOOK_MILLIS);
        joining.removeIf(each -> each.upstream() != null && leaving.add(each.announceLeaving()));
      }
      CompletableFuture.allOf(leaving.toArray(CompletableFuture<?>[]::new))
          .completeOnTimeout(null, deadline - System.nanoTime(), NANOSECONDS)
          .join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      warn(e);
    }
  }

  private static void warn(Throwable failure) {
    log.warn("could not leave the fleet's count: {}", failure.toString());
  }

  private static Follower join(Transport transport, Disk disk, Words words) {
    Node node = words.speaker().status().node();
    var settings = words.speaker().options().settings();
    TableScope scope = transport.tables().open(words.table());
    Env env = scope.env(transport.streamEnv());
    var bulk =
        new Bulk(scope.env(transport.bulkEnv()), disk.folder("chunks"), node, settings.bulk());
    var follower =
        new Follower(env, disk.folder("log"), node, words.directory(), bulk, settings.stream());
    // In this order, as a report that did not say that it leaves would enrol it.
    var _ = follower.announceLeaving();
    env.loop().execute(() -> follower.report(words::health));
    return follower;
  }
}
