package io.tidemark.simkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The event queue, and the hosts that share it. */
public final class Simulation {
  private record Event(long nanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> queue = new PriorityQueue<>();
  private final Map<String, SimHost> hosts = new LinkedHashMap<>();
  private final List<Runnable> checks = new ArrayList<>();
  private final SimNetwork network = new SimNetwork(this);
  private long nanos;
  private long scheduled;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  /** The host of this name, which is made on first use. */
  public SimHost host(String name) {
    return hosts.computeIfAbsent(name, _ -> new SimHost(this, name));
  }

  /** The hosts, in the order they were made. */
  public List<SimHost> hosts() {
    return List.copyOf(hosts.values());
  }

  /** Partitions and delays. */
  public SimNetwork network() {
    return network;
  }

  public RandomGenerator random() {
    return random;
  }

  /** True time since the start, which no host can read. */
  public long nanos() {
    return nanos;
  }

  /** How many events have been scheduled; equal in two runs of one seed. */
  public long events() {
    return scheduled;
  }

  /** Runs a task outside any host, after a stretch of true time. */
  public void schedule(Duration delay, Runnable task) {
    at(nanos + delay.toNanos(), task);
  }

  /** Runs a task outside any host again and again, with this pause before each run. */
  public void every(Duration pause, Runnable task) {
    schedule(
        pause,
        () -> {
          task.run();
          every(pause, task);
        });
  }

  /** Adds an invariant, which throws to end the run. */
  public void afterEachEvent(Runnable check) {
    checks.add(check);
  }

  public void runFor(Duration time) {
    tryUntil(() -> false, time);
  }

  /** Runs until the condition holds, and throws {@link AssertionError} if the limit comes first. */
  public void runUntil(BooleanSupplier condition, Duration limit) {
    if (!tryUntil(condition, limit)) {
      throw new AssertionError("still waiting after " + limit + ", " + this);
    }
  }

  /** Runs until the future is done, and returns its value or throws as {@code join} does. */
  public <T> T await(CompletableFuture<T> future, Duration limit) {
    runUntil(future::isDone, limit);
    return future.join();
  }

  /** Runs until the condition holds or the limit has passed, and says whether it holds. */
  public boolean tryUntil(BooleanSupplier condition, Duration limit) {
    long end = nanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Event next = queue.peek();
      if (next == null || next.nanos > end) {
        nanos = end;
        return condition.getAsBoolean();
      }
      queue.remove();
      nanos = next.nanos;
      try {
        next.task.run();
        checks.forEach(Runnable::run);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(e + ", " + this, e);
      }
    }
    return true;
  }

  @Override
  public String toString() {
    return "seed " + seed + " at " + Duration.ofNanos(nanos);
  }

  void at(long when, Runnable task) {
    queue.add(new Event(Math.max(when, nanos), scheduled++, task));
  }

  RandomGenerator splitRandom() {
    return random.split();
  }

  @Nullable SimHost hostAt(String address) {
    return hosts.get(address.substring(0, Math.max(0, address.lastIndexOf(':'))));
  }
}
