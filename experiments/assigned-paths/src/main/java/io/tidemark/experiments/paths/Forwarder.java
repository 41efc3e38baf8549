package io.tidemark.experiments.paths;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends chunks down their trees, a few at a time so that the link's queue stays short. */
final class Forwarder {
  static final int FAN_OUT = Integer.getInteger("paths.fanOut", 3);
  private static final int UNDER_WAY = Integer.getInteger("paths.underWay", 12);
  private static final int UNDER_WAY_TO_ONE = 4;

  private record Job(String address, Message.Chunk chunk) {}

  private static final class Outlet {
    final Deque<Job> unconfirmed = new ArrayDeque<>();
    @Nullable Link link;
    boolean dead;
  }

  private final Env env;
  private final Map<String, Outlet> outlets = new HashMap<>();
  private final List<Job> queue = new ArrayList<>();
  private final AtomicLong bytesSent = new AtomicLong();
  private int underWay;

  Forwarder(Env env) {
    this.env = env;
  }

  long bytesSent() {
    return bytesSent.get();
  }

  int backlog() {
    return queue.size();
  }

  /** Deals the chunk's onward nodes into so many subtrees, and sends it to the root of each. */
  void forward(Message.Chunk chunk, int subtrees) {
    split(chunk, subtrees);
    pump();
  }

  private void split(Message.Chunk chunk, int subtrees) {
    List<String> nodes = chunk.onward().stream().filter(address -> !outlet(address).dead).toList();
    for (int first = 0; first < Math.min(subtrees, nodes.size()); first++) {
      var below = new ArrayList<String>();
      for (int i = first + subtrees; i < nodes.size(); i += subtrees) {
        below.add(nodes.get(i));
      }
      queue.add(
          new Job(
              nodes.get(first),
              new Message.Chunk(chunk.table(), chunk.index(), below, chunk.bytes())));
    }
  }

  private void pump() {
    for (Iterator<Job> jobs = queue.iterator(); jobs.hasNext() && underWay < UNDER_WAY; ) {
      Job job = jobs.next();
      Outlet outlet = outlet(job.address);
      if (outlet.unconfirmed.size() < UNDER_WAY_TO_ONE) {
        jobs.remove();
        if (outlet.link == null) {
          outlet.link =
              env.network()
                  .connect(
                      job.address,
                      Plane.BULK,
                      new Listener(_ -> confirmed(outlet), () -> died(job.address)));
        }
        byte[] frame = job.chunk.toBytes();
        outlet.link.send(frame);
        bytesSent.addAndGet(frame.length);
        outlet.unconfirmed.add(job);
        underWay++;
      }
    }
  }

  private void confirmed(Outlet outlet) {
    outlet.unconfirmed.remove();
    underWay--;
    pump();
  }

  /** Passes over a dead node, to those that were below it. */
  private void died(String address) {
    Outlet outlet = outlet(address);
    outlet.dead = true;
    underWay -= outlet.unconfirmed.size();
    var orphaned = new ArrayList<>(outlet.unconfirmed);
    outlet.unconfirmed.clear();
    queue.stream().filter(job -> job.address.equals(address)).forEach(orphaned::add);
    queue.removeIf(job -> job.address.equals(address));
    orphaned.forEach(job -> split(job.chunk, 1));
    pump();
  }

  private Outlet outlet(String address) {
    return outlets.computeIfAbsent(address, _ -> new Outlet());
  }
}
