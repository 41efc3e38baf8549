package io.tidemark.experiments.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.stream.Follower;
import io.tidemark.stream.StreamSettings;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * A trial's children: many followers in one process, each with connections of its own. When its
 * input ends it writes out how many microseconds each marked change took to reach each child.
 */
final class Crowd {
  private static final int CHILDREN_A_LOOP = 100;

  private final Plan plan;
  private final Follower follower;
  private final Clock clock;
  private final int[] micros;
  private int seen;

  private Crowd(Plan plan, Env env, Disk disk, Bulk bulk, Node self) {
    this.plan = plan;
    this.clock = env.clock();
    this.micros = new int[plan.marks()];
    Arrays.fill(micros, Integer.MAX_VALUE);
    var head = new AtomicLong();
    Env world = plan.standby == Plan.Standby.FULL ? TwoFullFeeds.around(env, head::get) : env;
    // A small window, as hundreds share this heap.
    follower =
        new Follower(
            world,
            disk,
            self,
            plan.directory(),
            bulk,
            StreamSettings.defaults().withSizes(1 << 20, 1 << 20, 1 << 17));
    follower.report(() ->
        new Health(
            Health.State.LIVE, null, 1, head.get(), 0, 0, false, 1, Health.NONE, "", Health.NONE));
    follower.listen(() -> {
      head.set(follower.head());
      note();
    });
  }

  static void main(String[] arguments) throws IOException {
    Plan plan = Plan.parse(arguments);
    Transport transport = plan.transport(null);
    // No folder can be made under a file, so the children write no log: a thousand would swamp the
    // disk.
    var noDisk = new FileDisk(Files.createFile(plan.dir.resolve("no-disk")));
    var bulk =
        new Bulk(
            transport.bulkEnv(),
            noDisk,
            new Node("crowd", Role.SUBSCRIBER, "z", "", ""),
            BulkSettings.defaults());
    List<Env> loops =
        IntStream.range(0, Math.ceilDiv(plan.children, CHILDREN_A_LOOP))
            .mapToObj(i -> withoutWorkers(transport.newEnv("crowd-" + i)))
            .toList();
    List<Crowd> children =
        IntStream.range(0, plan.children)
            .mapToObj(i ->
                new Crowd(
                    plan,
                    loops.get(i % loops.size()),
                    noDisk,
                    bulk,
                    new Node("child-" + i, Role.SUBSCRIBER, "z", "", "")))
            .toList();
    System.in.readAllBytes();
    transport.close();
    var out = new DataOutputStream(new BufferedOutputStream(System.out));
    for (Crowd child : children) {
      for (int value : child.micros) {
        out.writeInt(value);
      }
    }
    out.flush();
    System.exit(0);
  }

  /** Workers yield to loops, and while they wait, every child's unwritten log fills the heap. */
  private static Env withoutWorkers(Env env) {
    return new Env(env.clock(), env.loop(), env.loop(), env.network(), env.random());
  }

  private void note() {
    long now = clock.nanos();
    for (; seen < micros.length && plan.markedPosition(seen) <= follower.head(); seen++) {
      micros[seen] = (int) ((now - plan.dueNanos(plan.markedPosition(seen))) / 1000);
    }
  }
}
