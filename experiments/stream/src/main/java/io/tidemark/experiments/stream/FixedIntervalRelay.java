package io.tidemark.experiments.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Node;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.stream.Directory;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.history.HistoryServer;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.tree.Children;
import io.tidemark.stream.tree.Uplink;
import java.time.Duration;

/**
 * The losing way to batch: a relay that sends what is new on a fixed beat, however long it has been
 * idle and however many children it has. It is the product's parts with a timer to wake them.
 */
final class FixedIntervalRelay {
  private final Env env;
  private final Children children;
  private final long intervalNanos;
  private boolean news;

  FixedIntervalRelay(
      Env env, Bulk bulk, Disk disk, Node self, Directory directory, Duration interval) {
    StreamSettings settings = StreamSettings.defaults().withFrames(Duration.ZERO, Duration.ZERO);
    var uplink = new Uplink(env, disk, self, directory, bulk, settings);
    Live live = uplink.live();
    this.env = env;
    this.intervalNanos = interval.toNanos();
    this.children = new Children(env, self, live, uplink::isRooted, uplink::pass, settings);
    env.loop()
        .execute(() -> {
          uplink.feed(children);
          live.listen(() -> news = true);
          children.listen();
          new HistoryServer(
                  env, live, uplink.history(), null, uplink.history()::shardDigests, settings)
              .listen();
          uplink.start();
          beat();
        });
  }

  private void beat() {
    env.loop()
        .schedule(
            Duration.ofNanos(intervalNanos - env.clock().nanos() % intervalNanos), this::beat);
    if (news) {
      news = false;
      children.wake();
    }
  }
}
