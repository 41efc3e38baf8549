package io.tidemark.simkit;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One life of a host's process: its loops, workers, listeners and connections. */
final class SimProcess implements Loop, Network {
  private static final class Task implements Timer, Runnable {
    private @Nullable Runnable body;

    Task(Runnable body) {
      this.body = body;
    }

    @Override
    public void cancel() {
      body = null;
    }

    @Override
    public void run() {
      if (body != null) {
        body.run();
      }
    }
  }

  private final Simulation sim;
  private final SimHost host;
  private final Map<Plane, Function<Link, Link.Receiver>> acceptors = new EnumMap<>(Plane.class);
  private final Set<SimLink> links = new LinkedHashSet<>();
  private final Deque<Runnable> held = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;
  private boolean onWorker;

  SimProcess(Simulation sim, SimHost host) {
    this.sim = sim;
    this.host = host;
  }

  Env newEnv() {
    return new Env(host.clock(), this, this::work, this, sim.splitRandom());
  }

  @Override
  public void execute(Runnable task) {
    // A worker's result arrives only once a slow disk has done what the worker asked of it.
    at(onWorker ? host.disk().doneAtNanos() : sim.nanos(), task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable body) {
    var task = new Task(body);
    at(sim.nanos() + host.clock().trueNanos(delay.toNanos()), task);
    return task;
  }

  @Override
  public Link connect(String address, Plane plane, Link.Receiver receiver) {
    var link = new SimLink(sim, this);
    link.attach(receiver);
    sim.network().connect(link, address, plane);
    return link;
  }

  @Override
  public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
    acceptors.put(plane, acceptor);
  }

  private void work(Runnable task) {
    at(
        sim.nanos() + sim.random().nextLong(host.workerDelayNanos() + 1),
        () -> {
          host.disk().beginTask();
          onWorker = true;
          try {
            task.run();
          } finally {
            onWorker = false;
          }
        });
  }

  /** Runs the task at that true time, or on waking if the process is then frozen. */
  void at(long nanos, Runnable task) {
    sim.at(
        nanos,
        () -> {
          if (paused || !held.isEmpty()) {
            held.add(task);
          } else if (alive) {
            task.run();
          }
        });
  }

  void pause() {
    paused = alive;
  }

  void resume() {
    paused = false;
    wake();
  }

  void putTimersFirst() {
    List<Runnable> others = held.stream().filter(task -> !(task instanceof Task)).toList();
    held.removeIf(task -> !(task instanceof Task));
    held.addAll(others);
  }

  private void wake() {
    sim.at(
        sim.nanos(),
        () -> {
          if (!paused && !held.isEmpty()) {
            Runnable task = held.remove();
            wake();
            task.run();
          }
        });
  }

  void end(boolean tellPeers) {
    alive = false;
    paused = false;
    held.clear();
    List.copyOf(links).forEach(link -> link.abort(tellPeers));
  }

  void cutLinks() {
    List.copyOf(links).forEach(link -> link.fail("connection reset"));
  }

  @Nullable Function<Link, Link.Receiver> acceptor(Plane plane) {
    return alive ? acceptors.get(plane) : null;
  }

  void opened(SimLink link) {
    links.add(link);
  }

  void closed(SimLink link) {
    links.remove(link);
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  SimHost host() {
    return host;
  }
}
