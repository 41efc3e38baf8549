package io.tidemark.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Health;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.TableScope;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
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

  private Farewell() {}

  /** Joins each tree with no table, port or disk. Gives up after {@link Supervisor#LEAVE_TIME}. */
  static void say(FleetSubscriber.Options options, List<Supervisor> tables) {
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
      log.warn("could not leave the fleet's count: {}", e.toString());
    }
  }

  private static Follower join(Transport transport, Disk disk, Supervisor table) {
    Status last = table.status();
    var settings = table.options().settings();
    TableScope scope = transport.tables().open(table.options().name());
    var bulk =
        new Bulk(
            scope.env(transport.bulkEnv()), disk.folder("chunks"), last.node(), settings.bulk());
    var follower =
        new Follower(
            scope.env(transport.streamEnv()),
            disk.folder("log"),
            last.node(),
            table.directory(),
            bulk,
            settings.stream());
    Health health = last.health().with(table.leftBehind());
    follower.report(() -> health);
    return follower;
  }
}
