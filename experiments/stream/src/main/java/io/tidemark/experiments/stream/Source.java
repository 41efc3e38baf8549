package io.tidemark.experiments.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Change;
import io.tidemark.core.Node;
import io.tidemark.core.Write;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import io.tidemark.simkit.LogHead;
import io.tidemark.stream.OriginFeed;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A trial's origin: the rig's changes on schedule, in a batch every beat, and a tick every 100. */
final class Source implements AutoCloseable {
  private final Plan plan;
  private final Transport transport;

  Source(Plan plan) throws IOException {
    this.plan = plan;
    Node self = plan.origin();
    transport = plan.transport(self.address());
    var disk = new FileDisk(plan.dir.resolve(self.name()));
    var bulk = new Bulk(transport.bulkEnv(), disk.folder("chunks"), self, BulkSettings.defaults());
    Env source = transport.newEnv("source");
    var logs = new ArrayList<TableLog>();
    for (Plan.Table table : plan.tables()) {
      Env env = transport.tables().open(table.name()).env(transport.streamEnv());
      env.network().belongTo(plan.catalog().logId());
      Disk folder = disk.folder(table.name().value());
      var feed = new OriginFeed(env, folder, self, bulk, StreamSettings.defaults());
      feed.catalog(plan.catalog());
      feed.serving(true);
      var log = new TableLog(table, feed);
      // Like writers that know nothing of each other, the tables are out of step.
      Duration beat = plan.harder ? Duration.ofNanos(9_700_000 + 70_000L * logs.size()) : Plan.BEAT;
      source.every(beat, () -> log.save(source.clock()));
      logs.add(log);
    }
    source.every(Duration.ofMillis(100), () -> logs.forEach(log -> log.tick(source.clock())));
  }

  private final class TableLog {
    private final Workload workload = new Workload(System.nanoTime(), 1_000_000);
    private final LogHead head = new LogHead();
    private final Plan.Table table;
    private final OriginFeed feed;

    TableLog(Plan.Table table, OriginFeed feed) {
      this.table = table;
      this.feed = feed;
    }

    void save(Clock clock) {
      var changes = new ArrayList<Change>();
      for (long now = clock.nanos(); dueNanos(head.position() + changes.size() + 1) <= now; ) {
        changes.add(Changes.of(workload, head.position() + changes.size()));
      }
      if (!changes.isEmpty()) {
        feed.append(head.append(clock.wallMillis(), List.of(Write.of(changes))));
      }
    }

    private long dueNanos(long position) {
      return plan.dueNanos(Math.round(position * (plan.rate / table.rate())));
    }

    void tick(Clock clock) {
      feed.tick(head.tick(clock.nanos()));
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
