package io.tidemark.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.bulk.Bulk;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.stream.Directory;
import io.tidemark.stream.Follower;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leaves the fleet's count for a subscriber that has no life with a parent to say it through. */
final class Farewell {
  private static final Logger log = LoggerFactory.getLogger(Farewell.class);
  private static final long LOOK_MILLIS = 10;

  private Farewell() {}

  /** Joins the tree with no table, port or disk. Gives up after {@link Supervisor#LEAVE_TIME}. */
  static void say(FleetSubscriber.Options options, Directory directory, Status last) {
    long deadline = System.nanoTime() + Supervisor.LEAVE_TIME.toNanos();
    var failed = new CompletableFuture<Throwable>();
    var disk = new WithheldDisk(new FileDisk(options.directory()), () -> false);
    try (var transport = new Transport(null, options.credentials(), failed::complete)) {
      var settings = options.settings();
      var bulk = new Bulk(transport.bulkEnv(), disk.folder("chunks"), last.node(), settings.bulk());
      var follower =
          new Follower(
              transport.streamEnv(),
              disk.folder("log"),
              last.node(),
              directory,
              bulk,
              settings.stream());
      follower.report(last::health);
      while (follower.upstream() == null && !failed.isDone() && System.nanoTime() - deadline < 0) {
        Thread.sleep(LOOK_MILLIS);
      }
      follower
          .announceLeaving()
          .completeOnTimeout(null, deadline - System.nanoTime(), NANOSECONDS)
          .join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      log.warn("could not leave the fleet's count: {}", e.toString());
    }
  }
}
